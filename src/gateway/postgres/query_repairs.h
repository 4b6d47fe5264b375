// Repairs the query trees on which PostgreSQL 18.6 crashes. A crash ends every session of the
// gateway, and any role can write these queries. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The parser takes each constant that equals a GROUP BY item for a reference to it, even one that
/// it has generated itself where only a constant is valid. This puts those constants back.
void restore_generated_constants(Query* query);
/// Does that in the catalog row of a policy that was just created or altered. The planner adds
/// policies to the functions that it inlines, and no hook follows.
void repair_stored_policy(Oid policy_id);
/// True if the planner must not inline the function, because no hook would see its query.
bool may_need_query_repair(Oid function_id);

/// The planner's hook step for all repairs.
PlannedStmt* repair_query(const PlannerCall& call, NextPlanner plan_next);

}  // namespace nyala
