// Applies entries of the DDL log to the local catalog. Requires C++ mode, in the catalog worker.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

namespace nyala {

namespace pb {
class DdlEntry;
}

/// Runs `function` in a transaction of its own.
void run_transaction(const std::function<void()>& function);

/// After an entry has been blocked this long, the gateway lets the masters evict it.
inline constexpr std::chrono::seconds kMaxReplayDelay{60};

enum class ReplayOutcome : uint8_t {
  kApplied,
  kDelayed,
  /// The entry keeps failing, as on a full disk, and the gateway has stopped serving.
  kFailed,
};

/// Makes one attempt. Unless the local catalog then includes `entry`, it has paused briefly, and
/// must be called again. The watchdog (replay_watchdog.h) bounds its waits for locks. `on_progress`
/// runs after each step, unless the entry has been failing for long.
ReplayOutcome replay_entry(const pb::DdlEntry& entry, const std::function<void()>& on_progress);
/// Runs the `on_progress` of the running replay_entry, if any.
void report_replay_step();

}  // namespace nyala
