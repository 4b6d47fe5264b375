// Decides the IsolationState of one disk, for the real and the simulated file system.
#pragma once

#include <absl/container/btree_map.h>

#include "io/disk_isolation.h"

namespace nyala {

/// It counts polls instead of time, so a pause of the process does not count against the disk.
/// Not thread-safe.
class DiskWatchdog {
 public:
  using OperationId = uint64_t;

  /// While an operation is pending, a state is entered at either limit.
  struct PollLimits {
    /// Since the last record_progress.
    uint64_t without_progress = 0;
    /// Since the oldest operation began, because a device may lose a single request.
    uint64_t per_operation = 0;
  };
  static constexpr PollLimits kSuspensionLimits{.without_progress = 10, .per_operation = 30};
  static constexpr PollLimits kHangLimits{.without_progress = 45, .per_operation = 300};
  static constexpr std::chrono::seconds kPollInterval{1};

  IsolationState get_state() const { return state_; }
  bool has_pending_operation() const { return !start_polls_.empty(); }

  /// Requires kActive.
  OperationId begin_operation();
  void end_operation(OperationId id);
  /// The device has completed a request, which may be of another process.
  void record_progress() { progress_poll_ = poll_count_; }
  /// Call it once per kPollInterval while an operation is pending.
  void count_poll();
  /// Requires kResumable.
  void resume_disk();

 private:
  bool has_reached_limit(PollLimits limits) const;

  IsolationState state_ = IsolationState::kActive;
  uint64_t poll_count_ = 0;
  uint64_t progress_poll_ = 0;
  OperationId last_id_ = 0;
  /// The poll_count_ at which each pending operation began.
  absl::btree_map<OperationId, uint64_t> start_polls_;
};

}  // namespace nyala
