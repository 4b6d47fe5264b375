// Rewrites of a query, before it is planned, that let the tablet servers do more of its work. They
// keep its results and errors. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Applies the following to every level of `statement`, in place.
void rewrite_for_pushdown(Query* statement);

/// If `query` aggregates a UNION ALL, aggregates each branch first.
void aggregate_union_branches(Query* query);

}  // namespace nyala
