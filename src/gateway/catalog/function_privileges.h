// Enforces EXECUTE on the built-in functions that PostgreSQL's executor never calls, because Nyala
// replaces them or sends them to the tablet servers.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// Checks the expressions of a write after their SQL functions were inlined. Requires PostgreSQL
/// mode.
void check_write_functions(List* expressions, PlannedStmt* planned);

/// kDefault holds for every role, and the others for the current one.
enum class AggregatePrivileges : uint8_t { kDefault, kGranted, kDenied };

/// Examines the built-in aggregates of all query levels, also those that the planner will find to
/// be unused. Requires PostgreSQL mode.
AggregatePrivileges get_aggregate_privileges(Query* query);

/// Hook steps, which require PostgreSQL mode. The first checks a query level once it has the bodies
/// of the SQL functions that the planner has inlined, and lacks the expressions that are unused.
void check_planned_functions(PlannerInfo* root);
/// Checks the built-in function that `function_id` replaces, if any.
void check_replaced_function(Oid function_id);
void invalidate_function_privileges(int cache_id);

}  // namespace nyala
