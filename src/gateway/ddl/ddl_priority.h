// A gateway runs one DDL transaction at a time, and every role may begin one, as by changing its
// own password. So a session that waits for the DDL lock can have a holder of lower priority ended.
// Requires C++ mode.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

namespace nyala {

/// Publishes the session's priority and its wait while `acquire_lock` runs.
void wait_with_priority(absl::FunctionRef<void()> acquire_lock);
/// Declares that the session's DDL uses a privilege on a table, as TRUNCATE does.
void record_privileged_ddl();

/// Returns the processes that have kept a waiter of higher priority from the lock for too long.
/// `list_blockers` takes and returns process IDs.
std::vector<int> list_outranked_holders(absl::FunctionRef<std::vector<int>(int)> list_blockers);

}  // namespace nyala
