// The hybrid logical clock of one server. It reads no clock itself. Not thread-safe.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <vector>

#include "common/ids.h"

namespace nyala {

struct ClockReading {
  std::chrono::microseconds wall_time;
  MonotonicTime monotonic_time;

  /// Constant while the wall clock does not jump.
  Duration get_offset() const { return wall_time - monotonic_time.time_since_epoch(); }
};

/// Follows the monotonic clock, and slews toward a target: the wall clock, kept within
/// kMaxWallClockSkew of the median of the peers' wall clocks. So timestamps measure elapsed time,
/// except across a step. See journal/design/cluster-time.md.
///
/// A new clock reads the target until it is synchronized: by a peer that already is, or else by its
/// first issue_timestamp.
class HybridClock {
 public:
  static constexpr Duration kMaxWallClockSkew = std::chrono::milliseconds(100);
  /// The clock gains at most 1% on the monotonic clock and loses at most 10%, plus this much.
  static constexpr Duration kMaxSlewBurst = std::chrono::milliseconds(250);
  /// The clock stands at an observed timestamp that is less far ahead, and otherwise continues from
  /// it. Continuing from every timestamp would accumulate the margins of clock upper bounds and
  /// promises.
  static constexpr Duration kMaxLead = std::chrono::seconds(1);

  /// Returns a timestamp above every issued or observed one.
  Timestamp issue_timestamp(const ClockReading& reading) {
    if (!offset_) set_offset(get_target_offset(reading), reading);
    return last_timestamp_ = std::max(last_timestamp_ + 1, get_physical_timestamp(reading));
  }
  /// Returns the current time without advancing the clock.
  Timestamp peek_timestamp(const ClockReading& reading) const {
    return std::max(last_timestamp_, get_physical_timestamp(reading));
  }
  /// Like peek_timestamp, but without the lead of an observed timestamp.
  Timestamp get_physical_timestamp(const ClockReading& reading) const;
  void observe_timestamp(Timestamp timestamp, const ClockReading& reading);
  /// Returns the greatest issued or observed timestamp.
  Timestamp get_last_timestamp() const { return last_timestamp_; }
  /// The number of times that an observed timestamp moved the synchronized clock by over kMaxLead.
  uint64_t get_step_count() const { return step_count_; }

  bool is_synchronized() const { return offset_.has_value(); }
  /// Adopts the time of a synchronized peer, which read `peer_time` at most `max_delay` ago. Does
  /// nothing if is_synchronized().
  void synchronize_with_peer(Timestamp peer_time, Duration max_delay, const ClockReading& reading);
  /// Sets the target and slews toward it, so call it periodically. `peer_offsets` holds, for each
  /// peer, its wall time minus the local monotonic time at which that was received.
  void set_peer_offsets(std::vector<Duration> peer_offsets, const ClockReading& reading);

 private:
  Duration get_target_offset(const ClockReading& reading) const;
  /// Continues from the last timestamp instead, if that would be more than kMaxLead ahead.
  void set_offset(Duration offset, const ClockReading& reading);
  void slew_offset(const ClockReading& reading);

  Timestamp last_timestamp_;
  /// Physical time minus monotonic time.
  std::optional<Duration> offset_;
  std::optional<Duration> median_offset_;
  uint64_t step_count_ = 0;
  /// Token buckets: how far the offset may move now.
  Duration forward_credit_ = kMaxSlewBurst;
  Duration backward_credit_ = kMaxSlewBurst;
  MonotonicTime slew_time_;
};

}  // namespace nyala
