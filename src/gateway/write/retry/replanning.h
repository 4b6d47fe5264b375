// Replaces the plan of an autocommit write that concurrent DDL has stale.
// Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Like wait_for_visible_ddl, for a transaction that has released locks which blocked the DDL.
/// `was_blocking` adds wait_for_running_replay.
void wait_for_unblocked_ddl(bool was_blocking = false);

/// True if the replay of an entry of the DDL log waits for this backend.
bool is_blocking_replay();
/// Lets the entry that the gateway is applying pass, before the backend takes its locks again.
void wait_for_running_replay();

/// Releases the locks of `query`, waits until the gateway has applied the DDL that they blocked,
/// and starts `query` again with a new plan. `query` must be the statement of ActivePortal, and the
/// transaction must have no changes. Returns false if the statement cannot be repeated, in which
/// case the caller must raise an error.
bool replan_write(QueryDesc* query);

}  // namespace nyala
