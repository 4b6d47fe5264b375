// Enforces EXECUTE on the built-in functions that PostgreSQL's executor never calls, because Nyala
// replaces them or sends them to the tablet servers.
#pragma once

namespace nyala {

/// Call it after the planner hooks that rewrite a query.
void install_function_privilege_checks();

}  // namespace nyala
