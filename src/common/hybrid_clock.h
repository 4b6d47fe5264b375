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

/// Follows the wall clock, but stays within kMaxWallClockSkew of the median of its peers' wall
/// clocks. A wrong wall clock has to be contained here, because an issued timestamp must be adopted
/// by every server that sees it.
class HybridClock {
 public:
  static constexpr Duration kMaxWallClockSkew = std::chrono::milliseconds(100);

  /// Returns a timestamp above every issued or observed one.
  Timestamp issue_timestamp(const ClockReading& reading) {
    return last_timestamp_ = std::max(last_timestamp_ + 1, get_physical_timestamp(reading));
  }
  /// Returns the current time without advancing the clock.
  Timestamp peek_timestamp(const ClockReading& reading) const {
    return std::max(last_timestamp_, get_physical_timestamp(reading));
  }
  void observe_timestamp(Timestamp timestamp) {
    last_timestamp_ = std::max(last_timestamp_, timestamp);
  }
  /// Returns the greatest issued or observed timestamp.
  Timestamp get_last_timestamp() const { return last_timestamp_; }

  /// `peer_offsets` holds, for each peer, its wall time minus the local monotonic time at which
  /// that was received. If it is empty, the local wall clock is trusted.
  void set_peer_offsets(std::vector<Duration> peer_offsets, const ClockReading& reading);

 private:
  Timestamp get_physical_timestamp(const ClockReading& reading) const;

  Timestamp last_timestamp_;
  std::optional<Duration> median_offset_;
};

}  // namespace nyala
