#include "io/file/disk_watchdog.h"

#include <algorithm>

#include "common/check.h"

namespace nyala {

DiskWatchdog::OperationId DiskWatchdog::begin_operation() {
  NYALA_CHECK(state_ == IsolationState::kActive, "state={}", std::to_underlying(state_));
  start_polls_.emplace_hint(start_polls_.end(), ++last_id_, poll_count_);
  return last_id_;
}

void DiskWatchdog::end_operation(OperationId id) {
  start_polls_.erase(id);
  if (state_ != IsolationState::kActive && !has_pending_operation())
    state_ = IsolationState::kResumable;
}

void DiskWatchdog::count_poll() {
  if (!has_pending_operation()) return;
  ++poll_count_;
  if (has_reached_limit(kHangLimits)) {
    state_ = IsolationState::kHung;
  } else if (state_ == IsolationState::kActive && has_reached_limit(kSuspensionLimits)) {
    state_ = IsolationState::kSuspended;
  }
}

void DiskWatchdog::resume_disk() {
  NYALA_CHECK(state_ == IsolationState::kResumable, "state={}", std::to_underlying(state_));
  state_ = IsolationState::kActive;
}

bool DiskWatchdog::has_reached_limit(PollLimits limits) const {
  const uint64_t start_poll = start_polls_.begin()->second;
  return poll_count_ - std::max(start_poll, progress_poll_) >= limits.without_progress ||
         poll_count_ - start_poll >= limits.per_operation;
}

}  // namespace nyala
