// Plans the writes to Nyala tables, and rejects the forms that cannot be honored.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The hook step. It also marks any plan that calls functions which can read or write. Requires
/// PostgreSQL mode.
PlannedStmt* plan_writes(const PlannerCall& call, NextPlanner plan_next);

}  // namespace nyala
