// While a change scan evaluates a policy, the transaction's time is that of a snapshot. These hook
// steps make the other clocks agree with it. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Replaces clock_timestamp() and statement_timestamp() by now().
PlannedStmt* plan_with_policy_clock(const PlannerCall& call, NextPlanner plan_next);
/// True if the planner must not inline the function, because that step would miss its body.
bool may_need_policy_clock(Oid function_id);
/// Raises SQLSTATE 0A000 for a call of a clock that has not been replaced.
void check_policy_clock(Oid function_id);

}  // namespace nyala
