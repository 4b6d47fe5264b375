// PostgreSQL expects a function of a column to have as many values as the column, so that grouping
// by day seems to leave a group per row. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// Lowers the row counts of the pushed paths of `groups`, if a key is date_trunc of a column, its
/// date, or width_bucket with the bounds of a subquery.
void estimate_bucket_groups(PlannerInfo* root, const RelOptInfo* input, RelOptInfo* groups);

}  // namespace nyala
