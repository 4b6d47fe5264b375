// Applies entries of the DDL log to the local catalog. Requires C++ mode, in the catalog worker.
#pragma once

#include <functional>

namespace nyala {

namespace pb {
class DdlEntry;
}

/// Runs `function` in a transaction of its own.
void run_transaction(const std::function<void()>& function);

/// Returns once the local catalog includes `entry`, retrying after a transient error.
///
/// Queries queue behind a waiting lock request, so each attempt waits only briefly. After 30 s, the
/// sessions that still block the entry are terminated, as on a PostgreSQL standby. That bounds how
/// long a gateway keeps, for example, a revoked privilege.
void replay_entry(const pb::DdlEntry& entry);

}  // namespace nyala
