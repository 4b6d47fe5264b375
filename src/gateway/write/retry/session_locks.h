// Undoes the changes that an aborted attempt of a statement made to session-level advisory locks,
// which no rollback undoes. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// The hook step that lists the locks before the first use of an advisory lock function. PostgreSQL
/// reports a function when it prepares an expression, at least once per transaction.
void save_session_locks(Oid function_id);

/// Makes the session hold each lock as often as before the first attempt. It can wait for a lock.
void restore_session_locks();

}  // namespace nyala
