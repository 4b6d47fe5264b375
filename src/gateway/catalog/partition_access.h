// PostgreSQL's rewriter accesses the table of a partition's view as the view's owner. These steps
// replace that by the rules of a partition: only its own privileges count, and the table's policies
// apply to its user if the table forces row security. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// True if the policies of `table_id` restrict `role_id` in a partition. InvalidOid is the current
/// role.
bool has_partition_row_security(Oid table_id, Oid role_id);

/// Returns the role whose privileges on `table_id` are checked when `role_id` writes a partition.
/// The check cannot be omitted, because other steps recognize a written table by it.
Oid get_partition_writer(Oid table_id, Oid role_id);

/// The planner step. It also rejects ONLY for a table with partitions, which holds their rows.
PlannedStmt* plan_partition_access(const PlannerCall& call, NextPlanner plan_next);

/// True if `entry` is the table of a partition whose user may not read the other partitions.
bool has_hidden_statistics(const RangeTblEntry* entry);
/// Removes the indexes that have statistics of their own from such a table.
void hide_index_statistics(PlannerInfo* root, RelOptInfo* table);

}  // namespace nyala
