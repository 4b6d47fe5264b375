// Tells when a restarted server has applied the log that it started with.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "replication/replica_host.h"

namespace nyala {

/// Reads and writes wait for the replay of their tablet, which takes a key lookup for each
/// unflushed write. So a server is not ready before that. Not thread-safe.
class ReplayMonitor {
 public:
  /// A replay that has applied nothing for this long waits for something else, such as a majority.
  static constexpr Duration kMaxStallDuration = std::chrono::seconds(2);
  /// A replica's last entries take little time, and may not be committed.
  static constexpr uint64_t kMaxIgnoredEntryCount = 16;

  /// `replicas` are as the WAL has recovered them.
  ReplayMonitor(std::span<const ReplicaStatus> replicas, MonotonicTime now);

  /// Stays true once observe_replicas has found the replay complete or stalled.
  bool has_finished() const { return last_indexes_.empty(); }
  void observe_replicas(std::span<const ReplicaStatus> replicas, MonotonicTime now);

 private:
  absl::flat_hash_map<TabletId, LogIndex> last_indexes_;
  uint64_t remaining_entry_count_ = UINT64_MAX;
  MonotonicTime progress_time_;
};

}  // namespace nyala
