// Enforces EXECUTE on the built-in functions that PostgreSQL's executor never calls, because Nyala
// replaces them or sends them to the tablet servers.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Checks the expressions of a write after their SQL functions were inlined. Requires PostgreSQL
/// mode.
void check_write_functions(List* expressions, PlannedStmt* planned);

/// Call it after the planner hooks that rewrite a query.
void install_function_privilege_checks();

}  // namespace nyala
