// Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Memoize evaluates the outer operands of all join conditions before it reads a row, so none can
/// guard another. Above a scan of a Nyala table, this replaces those that can fail by their
/// columns.
void replace_failing_memoize_keys(RelOptInfo* join);

}  // namespace nyala
