// Corrects PostgreSQL's estimates of joins on several columns. It multiplies their selectivities,
// so it expects about one row from a join on a composite primary key. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// Declares a foreign key to `table` from each relation that is equated with all columns of its
/// composite primary key. The planner uses foreign keys only for estimates.
void add_implied_foreign_keys(PlannerInfo* root, RelOptInfo* table);

}  // namespace nyala
