// Keeps the planner from trusting the constraints that stored rows can violate. A cached plan may
// run at a snapshot from before a CHECK or a materialized view's unique index, and a native client
// can ignore a CHECK. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

PlannedStmt* plan_without_constraint_exclusion(const PlannerCall& call, NextPlanner plan_next);
/// Requires a Nyala relation. A primary key remains, because adding one rewrites the table.
void hide_unique_indexes(Oid relation_id, RelOptInfo* table);

}  // namespace nyala
