// Decides whether a statement runs as distributed queries, and which of its subtrees do. Requires
// PostgreSQL mode.
#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/postgres/hook_calls.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// Plans a copy of a query. `is_distributed` asks for a plan in which no scan is repeated.
using QueryPlanner = absl::FunctionRef<PlannedStmt*(Query*, bool is_distributed)>;

/// Returns a plan with NyalaQuery nodes if the gateway would otherwise process many rows.
PlannedStmt* plan_best_placement(const PlannerCall& call, QueryPlanner plan_query);

/// Keeps the expressions among the group keys that the planner has dropped as redundant. It would
/// compute them from the columns of one row of the group, but the servers choose each column
/// separately. Call it while the paths of a query level's tables are built.
void restore_group_expressions(PlannerInfo* root);

}  // namespace nyala
