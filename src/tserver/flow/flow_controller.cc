#include "tserver/flow/flow_controller.h"

#include <algorithm>
#include <cmath>

#include "tserver/flow/memory_budget.h"

#include "tablet/tablet_command.h"

namespace nyala {
namespace {

constexpr double kMaxBytesPerSecond = 512e6;
constexpr double kMinBytesPerSecond = 512e3;
/// A merge backlog of this size has a pressure of 1. Random keys alone keep it below 20.
constexpr size_t kMaxMergeBacklog = 48;
/// The limit for merges, slow applies and peers. A leader still admits 1 MB/s, so that neither one
/// tablet nor a minority of servers can stop all writes.
constexpr double kMaxIndirectPressure = 0.97;
/// A throttled tablet may be this far ahead of its rate, which covers a client's retry delay.
constexpr Duration kMaxTabletBurst = std::chrono::milliseconds(250);
/// Between these lags of a follower, the rate of bulk writes falls from 512 to 5 MB/s.
constexpr double kMinFollowerLag = 0.125;
constexpr double kMaxFollowerLag = 0.375;
constexpr double kMaxFollowerLagPressure = 0.9;
/// One step changes the admitted rate by about 12%.
constexpr double kApplyPressureStep = 0.005;
/// Overdue entries that shrink at least to this share per poll need no help from the throttle.
constexpr double kMaxRemainingShare = 0.995;

Duration get_admission_interval(size_t size_bytes, double write_pressure) {
  return std::min(get_throttled_duration(size_bytes, write_pressure), FlowController::kMaxDelay);
}

}  // namespace

Duration get_throttled_duration(size_t size_bytes, double write_pressure) {
  if (write_pressure < kThrottlePressure) return {};
  const double fraction = (std::min(write_pressure, kRejectPressure) - kThrottlePressure) /
                          (kRejectPressure - kThrottlePressure);
  const double bytes_per_second =
      kMaxBytesPerSecond * std::pow(kMinBytesPerSecond / kMaxBytesPerSecond, fraction);
  const std::chrono::duration<double> interval(static_cast<double>(size_bytes) / bytes_per_second);
  return std::chrono::duration_cast<Duration>(interval);
}

void FlowController::observe_backlog(const Backlog& backlog) {
  // The trend and not the size, because a server that catches up after a restart is far behind and
  // yet no reason to slow writers.
  const bool is_falling_behind = static_cast<double>(backlog.overdue_entry_count) >
                                 kMaxRemainingShare * static_cast<double>(overdue_entry_count_);
  overdue_entry_count_ = backlog.overdue_entry_count;
  if (is_falling_behind) {
    apply_pressure_ = std::clamp(apply_pressure_ + 2 * kApplyPressureStep, kThrottlePressure,
                                 kMaxIndirectPressure);
  } else {
    apply_pressure_ =
        apply_pressure_ > kThrottlePressure ? apply_pressure_ - kApplyPressureStep : 0;
  }
  observe_merge_backlogs(backlog.merge_backlogs);
  const double flush_pressure = static_cast<double>(backlog.unflushed_bytes) / kMaxUnflushedBytes;
  backlog_pressure_ = std::max(apply_pressure_, flush_pressure);
}

void FlowController::observe_merge_backlogs(const std::map<TabletId, size_t>& merge_backlogs) {
  auto previous_tablets = std::exchange(throttled_tablets_, {});
  for (const auto& [tablet_id, merge_backlog] : merge_backlogs) {
    const double pressure =
        std::min(static_cast<double>(merge_backlog) / kMaxMergeBacklog, kMaxIndirectPressure);
    if (pressure < kThrottlePressure) continue;
    throttled_tablets_[tablet_id] = {pressure, previous_tablets[tablet_id].next_admission_time};
  }
}

Result<void> FlowController::admit_tablet_write(TabletId tablet_id, size_t size_bytes,
                                                MonotonicTime now) {
  const auto entry = throttled_tablets_.find(tablet_id);
  if (entry == throttled_tablets_.end()) return {};
  auto& [merge_pressure, next_admission_time] = entry->second;
  if (next_admission_time - now > kMaxTabletBurst) {
    return make_error(ErrorCode::kResourceExhausted,
                      "writes exceed the merge rate: tablet_id={} merge_pressure={:.2f}", tablet_id,
                      merge_pressure);
  }
  // The throttled tablets share the merge threads, and therefore the rate.
  next_admission_time =
      std::max(now, next_admission_time) +
      get_admission_interval(size_bytes * throttled_tablets_.size(), merge_pressure);
  return {};
}

Result<void> FlowController::admit_bulk_write(size_t size_bytes, double follower_lag,
                                              MonotonicTime now) {
  if (size_bytes < kMinBulkEntryBytes || follower_lag < kMinFollowerLag) return {};
  if (next_bulk_admission_time_ - now > kMaxTabletBurst) {
    return make_error(ErrorCode::kResourceExhausted,
                      "large writes exceed the rate of a follower: follower_lag={:.2f}",
                      follower_lag);
  }
  const double excess = (follower_lag - kMinFollowerLag) / (kMaxFollowerLag - kMinFollowerLag);
  const double pressure =
      std::lerp(kThrottlePressure, kMaxFollowerLagPressure, std::min(excess, 1.0));
  next_bulk_admission_time_ =
      std::max(now, next_bulk_admission_time_) + get_admission_interval(size_bytes, pressure);
  return {};
}

double FlowController::get_own_pressure(const FlowState& state) const {
  return std::max(state.buffer_pressure, backlog_pressure_);
}

double FlowController::get_write_pressure(const FlowState& state) const {
  return std::max(get_own_pressure(state),
                  std::min(state.peer_pressure_percent / 100.0, kMaxIndirectPressure));
}

uint8_t FlowController::get_reported_percent(const FlowState& state) const {
  const double pressure = std::min(get_own_pressure(state), kRejectPressure);
  // Fewer writes do not help a server whose disk is full.
  if (pressure < kThrottlePressure || state.is_disk_full) return 0;
  return static_cast<uint8_t>(std::lround(100 * pressure));
}

Result<MonotonicTime> FlowController::admit_request(size_t size_bytes, Duration max_delay,
                                                    const FlowState& state, MonotonicTime now) {
  if (state.is_disk_full) {
    return make_error(ErrorCode::kDiskFull, "the tablet server's disk is full");
  }
  const double pressure = get_write_pressure(state);
  const MonotonicTime admission_time = std::max(now, next_admission_time_);
  if (pressure >= kRejectPressure || state.is_queue_full ||
      admission_time - now > std::min(max_delay, kMaxDelay)) {
    return make_error(ErrorCode::kResourceExhausted,
                      "writes exceed the maintenance rate: write_pressure={:.2f} delay_ms={}",
                      pressure, (admission_time - now) / std::chrono::milliseconds(1));
  }
  next_admission_time_ = admission_time + get_admission_interval(size_bytes, pressure);
  return admission_time;
}

}  // namespace nyala
