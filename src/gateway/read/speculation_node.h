// The NyalaSpeculation node, the root of a plan that may raise errors which its statement does not
// have. It runs that plan to its end, and after an error runs the statement's ordinary plan
// instead. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

extern const CustomScanMethods kSpeculationMethods;

/// True if `statement` can run twice, and past the rows that its client fetches.
bool allows_speculation(Query* statement);

/// Requires two plans of a statement that allows_speculation. Unless `is_aggregation`, a large
/// result also causes the fallback, which can stream it.
PlannedStmt* add_speculation_node(PlannedStmt* speculative, PlannedStmt* fallback,
                                  bool is_aggregation);

/// Returns the fallback if `planned` has the node, and otherwise `planned`.
PlannedStmt* remove_speculation(PlannedStmt* planned);

}  // namespace nyala
