// Smooth backpressure: the rate at which a leader admits writes under memory pressure.
#pragma once

#include <optional>

#include "common/ids.h"

namespace nyala {

/// Spaces requests so that the admitted bytes per second fall geometrically as the pressure rises
/// from kThrottlePressure to kRejectPressure. The pressure then settles where admission equals the
/// flush rate, instead of alternating between full speed and rejection. Performs no I/O.
class WriteThrottle {
 public:
  /// No request is delayed for longer.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(500);

  /// Returns the time at which the request may proceed, or nothing if it must be rejected. The
  /// times never decrease, so admitted requests stay in order.
  std::optional<MonotonicTime> admit_request(size_t size_bytes, double write_pressure,
                                             MonotonicTime now);

 private:
  MonotonicTime next_admission_time_;
};

}  // namespace nyala
