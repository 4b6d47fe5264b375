// Estimates a peer's wall clock from frames whose delay is unknown. It reads no clock itself.
#pragma once

#include <optional>

#include "common/hybrid_clock.h"

namespace nyala {

/// The part of a frame header that PeerClock reads and writes. All fields count microseconds.
struct [[gnu::packed]] ClockSample {
  int64_t wall_time;
  /// The sender's monotonic time, from an origin that is random for each process.
  uint64_t send_time;
  /// The last `send_time` that the sender has received, plus the time for which it has held it.
  uint64_t echoed_time;
};

/// The echo bounds a frame's delay by a round trip, so each frame confines the peer's clock to an
/// interval. The estimate starts at the local clock and moves only as far as an interval forces it.
/// A delayed frame therefore cannot make the peer's clock look slow, which would stop the hybrid
/// clock and make the snapshot leases of that time expire early.
class PeerClock {
 public:
  /// `origin` must be the same in all calls of one process.
  ClockSample make_sample(const ClockReading& now, uint64_t origin) const;
  /// Returns a bound on the frame's delay, or nothing if the peer had not heard this process.
  std::optional<Duration> observe_sample(const ClockSample& sample, const ClockReading& now,
                                         uint64_t origin);
  /// Returns the peer's wall time minus the local monotonic time, once a round trip is complete.
  std::optional<Duration> get_offset() const { return offset_; }

 private:
  std::optional<Duration> offset_;
  /// The last received `send_time` minus the local monotonic time of its arrival.
  uint64_t echo_origin_ = 0;
};

}  // namespace nyala
