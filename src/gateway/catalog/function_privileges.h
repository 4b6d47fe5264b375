// Enforces EXECUTE on the built-in functions that PostgreSQL's executor never calls, because Nyala
// replaces them or sends them to the tablet servers.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Checks the expressions of a write after their SQL functions were inlined. Requires PostgreSQL
/// mode.
void check_write_functions(List* expressions, PlannedStmt* planned);

/// kDefault holds for every role, and the others for the current one.
enum class AggregatePrivileges : uint8_t { kDefault, kGranted, kDenied };

/// Examines the built-in aggregates of all query levels, also those that the planner will find to
/// be unused. Requires PostgreSQL mode.
AggregatePrivileges get_aggregate_privileges(Query* query);

void install_function_privilege_checks();

}  // namespace nyala
