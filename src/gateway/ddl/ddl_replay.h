// Applies entries of the DDL log to the local catalog. Requires C++ mode, in the catalog worker.
#pragma once

#include <functional>

namespace nyala {

namespace pb {
class DdlEntry;
}

/// Runs `function` in a transaction of its own.
void run_transaction(const std::function<void()>& function);

/// Makes one attempt, and returns true if the local catalog includes `entry`. Otherwise it has
/// paused briefly, and must be called again.
///
/// Queries queue behind a waiting lock request, so each attempt waits only briefly. After 3 s, the
/// transactions that still block the entry are ended, as on a PostgreSQL standby. `on_progress`
/// runs after each step, unless the entry has been failing for long.
bool replay_entry(const pb::DdlEntry& entry, const std::function<void()>& on_progress);

}  // namespace nyala
