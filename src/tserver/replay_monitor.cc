#include "tserver/replay_monitor.h"

#include <algorithm>

namespace nyala {

ReplayMonitor::ReplayMonitor(std::span<const ReplicaStatus> replicas, MonotonicTime now) {
  for (const ReplicaStatus& replica : replicas)
    last_indexes_.emplace(replica.tablet_id, replica.last_index);
  observe_replicas(replicas, now);
}

void ReplayMonitor::observe_replicas(std::span<const ReplicaStatus> replicas, MonotonicTime now) {
  uint64_t entry_count = 0;
  for (const ReplicaStatus& replica : replicas) {
    const auto initial = last_indexes_.find(replica.tablet_id);
    if (initial == last_indexes_.end() ||
        (replica.state != ReplicaState::kOpening && replica.state != ReplicaState::kRunning)) {
      continue;
    }
    const LogIndex last_index = std::min(initial->second, replica.last_index);
    if (last_index > replica.applied_index + kMaxIgnoredEntryCount)
      entry_count += last_index - replica.applied_index;
  }
  if (entry_count < remaining_entry_count_) progress_time_ = now;
  remaining_entry_count_ = entry_count;
  if (entry_count == 0 || now >= progress_time_ + kMaxStallDuration) last_indexes_ = {};
}

}  // namespace nyala
