// Plans the scan of one Nyala relation. Requires PostgreSQL mode.
#pragma once

#include "gateway/context/statement_context.h"
#include "gateway/postgres.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// True if `relation` is a base relation that scans a Nyala table.
bool is_nyala_table(PlannerInfo* root, RelOptInfo* relation);

/// Sets the size from the masters' statistics, and leaves the primary key's index, which is empty,
/// as a proof of uniqueness only.
void set_table_estimates(Oid relation_id, RelOptInfo* table);

/// Replaces all paths by a NyalaScan and by its variants that take values from outer rows.
void replace_table_paths(PlannerInfo* root, RelOptInfo* table, ScanPlanningOptions options);

/// Returns null if `table` has none.
const IndexOptInfo* find_primary_key(const RelOptInfo* table);
/// True if the columns of `table` in `condition` are some of its primary key.
bool is_key_condition(const RestrictInfo* condition, const RelOptInfo* table);

}  // namespace nyala
