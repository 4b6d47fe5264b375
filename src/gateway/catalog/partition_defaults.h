// Each column of a partition has the stored default DEFAULT, which stands for that of its table.
// Queries of pg_attrdef show the latter. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Replaces each pg_get_expr(adbin, ...) in the outputs of `query`, but not of its subqueries.
void resolve_default_expressions(Query* query);

}  // namespace nyala
