// How many reads of one class may run at a time. See journal/design/overload-control.md.
#pragma once

#include <cstddef>

#include "common/ids.h"

namespace nyala::client_internal {

/// Follows the queueing delay of the reads that end, whichever resource has caused it. By Little's
/// law, reads that took `latency` with a delay of `delay` would have the same throughput and the
/// target delay at a concurrency that is `1 + (target - delay) / latency` times theirs.
///
/// Performs no I/O and reads no clock.
class ConcurrencyLimit {
 public:
  struct Sample {
    /// The running reads when this one started, including itself.
    size_t running_count = 0;
    Duration latency{};
    /// The part of `latency` that a lower concurrency could have avoided.
    Duration delay{};
    Duration target_delay{};
  };

  /// One read keeps the servers busy during the round trips of the other.
  static constexpr size_t kMinLimit = 2;
  static constexpr size_t kMaxLimit = 4096;
  /// The limit changes with the means of the samples of at least this long.
  static constexpr Duration kInterval = std::chrono::milliseconds(50);
  static constexpr Duration kMinCongestionTime = std::chrono::milliseconds(500);
  /// After this long without congestion, the limit is at least the initial one.
  static constexpr Duration kRecoveryTime = std::chrono::seconds(5);

  explicit ConcurrencyLimit(size_t initial_limit)
      : initial_limit_(initial_limit), limit_(initial_limit) {}

  size_t get_limit() const { return limit_; }
  /// True from two intervals above the target until all of kMinCongestionTime are below half of
  /// it. Without samples, as during an outage, it does not change.
  bool is_congested() const { return is_congested_; }
  /// Call it before the first read after a pause. See kRecoveryTime.
  void end_old_congestion(MonotonicTime now);
  /// `running_count` is that of `now`.
  void add_sample(const Sample& sample, size_t running_count, MonotonicTime now);
  /// For a cause of congestion that is known before any read has ended.
  void set_congested(size_t max_limit, MonotonicTime now);

 private:
  void finish_interval(size_t running_count, MonotonicTime now);

  const size_t initial_limit_;
  size_t limit_;
  bool is_congested_ = false;
  MonotonicTime last_congestion_time_;
  /// The previous interval's mean delay, divided by its target.
  double previous_delay_ratio_ = 0;
  MonotonicTime interval_start_time_;
  size_t sample_count_ = 0;
  Sample sum_;
};

}  // namespace nyala::client_internal
