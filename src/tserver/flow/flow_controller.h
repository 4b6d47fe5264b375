// Admission, backpressure and throttling of writes. See journal/design/backpressure.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "common/ids.h"
#include "common/result.h"

namespace nyala {

/// The work that a server has yet to do.
struct Backlog {
  /// Applied writes that no flush has saved, over all tablets.
  uint64_t unflushed_bytes = 0;
  /// Each StoreStatus::merge_backlog that is not 0.
  std::map<TabletId, size_t> merge_backlogs;
  /// Entries that were committed several polls ago and are still not applied.
  uint64_t overdue_entry_count = 0;
};

/// The inputs that change between polls.
struct FlowState {
  /// That of MemoryBudget::get_write_pressure, whose scale all pressures share.
  double buffer_pressure = 0;
  /// The highest result of get_reported_percent among the peers.
  uint8_t peer_pressure_percent = 0;
  bool is_disk_full = false;
  /// The delayed requests use all their memory.
  bool is_queue_full = false;
};

/// Returns the time that writes of `size_bytes` take at the rate that `write_pressure` admits.
Duration get_throttled_duration(size_t size_bytes, double write_pressure);

/// Spaces requests so that the admitted bytes per second fall geometrically as the pressure rises
/// from kThrottlePressure to kRejectPressure. The pressure then settles where admission equals the
/// rate of the slowest stage, instead of alternating between full speed and rejection. Performs no
/// I/O and reads no clock.
class FlowController {
 public:
  /// No request is delayed for longer.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(500);
  /// Unflushed writes of this size reach kRejectPressure. The throttle starts at 70% of it, which
  /// is well above the size at which flushes become urgent.
  static constexpr uint64_t kMaxUnflushedBytes = uint64_t{1} << 30;

  /// Call it every MaintenanceOptions::poll_interval.
  void observe_backlog(const Backlog& backlog);

  /// Returns the higher of the pressures of this server's buffers and backlog.
  double get_own_pressure(const FlowState& state) const;
  /// Returns the pressure by which writes are admitted, which includes that of the peers.
  double get_write_pressure(const FlowState& state) const;
  /// Returns what this server tells its peers, since only leaders can delay a write.
  uint8_t get_reported_percent(const FlowState& state) const;

  /// Returns the time at which the request may proceed, which is at most `max_delay` from `now`.
  /// The times never decrease, so admitted requests stay in order. A rejected request uses none of
  /// the rate. Errors: kDiskFull, kResourceExhausted.
  Result<MonotonicTime> admit_request(size_t size_bytes, Duration max_delay, const FlowState& state,
                                      MonotonicTime now);
  /// Paces the writes of a tablet by its merge backlog, on the same scale. It rejects instead of
  /// delaying, because a delay would hold up the later requests for other tablets.
  /// Errors: kResourceExhausted.
  Result<void> admit_tablet_write(TabletId tablet_id, size_t size_bytes, MonotonicTime now);
  /// Paces the large writes of all tablets by ReplicaHost::get_follower_lag, in the same way.
  Result<void> admit_bulk_write(size_t size_bytes, double follower_lag, MonotonicTime now);
  /// True while overdue log entries raise the write pressure.
  bool is_apply_behind() const { return apply_pressure_ != 0; }

 private:
  struct ThrottledTablet {
    double merge_pressure = 0;
    MonotonicTime next_admission_time;
  };

  void observe_merge_backlogs(const std::map<TabletId, size_t>& merge_backlogs);

  std::map<TabletId, ThrottledTablet> throttled_tablets_;
  double backlog_pressure_ = 0;
  double apply_pressure_ = 0;
  uint64_t overdue_entry_count_ = 0;
  MonotonicTime next_admission_time_;
  MonotonicTime next_bulk_admission_time_;
};

}  // namespace nyala
