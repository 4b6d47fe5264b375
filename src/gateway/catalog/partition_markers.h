// A dump has a partition's rows as data of its table, so `pg_restore --data-only --table PARTITION`
// would select nothing and succeed. A dump therefore gets a *marker* for each partition: the value
// of a sequence with its name, which only pg_dump sees. Its restore fails unless the table's rows
// are restored too. See journal/bugs/fixed/partitions/data-only-restore-has-no-rows.md.
// Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The planner step that adds the markers to the results of pg_dump's catalog queries.
PlannedStmt* plan_partition_markers(const PlannerCall& call, NextPlanner plan_next);

/// The steps that record that this session restores the rows of a table.
void record_restored_insert(const PlannerCall& call);
void record_restored_copy(const UtilityCall& call);

/// Returns false unless a setval of `relation_id` to `value` is a marker. Raises the marker's
/// error.
bool check_partition_marker(Oid relation_id, int64_t value);

}  // namespace nyala
