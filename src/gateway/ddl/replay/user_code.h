// The catalog worker is authenticated as the superuser, so it runs no code that a user has written.
// Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// True for a user-defined function, and for a built-in one that runs a query or changes a setting.
bool can_run_user_code(Oid function_id);

/// The hook step that rejects those built-in functions in the catalog worker.
void check_replayed_function(Oid function_id);

/// True if this process must not inline or call the function.
bool is_suppressed_function(Oid function_id);
/// The hook step that makes a call of such a function return NULL. Only a statement that an earlier
/// version has accepted reaches such a call, by folding constants for rows that the worker lacks.
void suppress_function_call(FmgrInfo* function);

}  // namespace nyala
