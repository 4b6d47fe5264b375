// Stops PostgreSQL from planning each execution of a prepared query where that changes nothing.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// PostgreSQL makes five custom plans, and then uses the generic plan only if its estimated cost is
/// lower. With a range condition it rarely is, although a scan translates its parameters anew in
/// each execution. So a generic plan that has the same nodes as all five gets their lowest cost.
PlannedStmt* adjust_generic_cost(const PlannerCall& call, NextPlanner plan_next);

}  // namespace nyala
