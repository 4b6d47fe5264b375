// One clock of a simulated machine. Internal to src/sim.
#pragma once

#include <algorithm>

#include "common/ids.h"

namespace nyala::sim {

/// A continuous, piecewise linear function of the simulation's true time, with which it agrees
/// until the first set_drift.
class DriftingClock {
 public:
  static constexpr int64_t kPpmPerUnit = 1'000'000;
  static constexpr int64_t kStoppedPpm = -kPpmPerUnit;

  /// From `true_time` on, the clock gains `drift_ppm` microseconds per second. Requires `drift_ppm`
  /// >= kStoppedPpm.
  void set_drift(MonotonicTime true_time, int64_t drift_ppm) {
    base_reading_ = read_time(true_time);
    base_true_time_ = true_time;
    rate_ppm_ = kPpmPerUnit + drift_ppm;
  }

  MonotonicTime read_time(MonotonicTime true_time) const {
    return base_reading_ + scale_duration(true_time - base_true_time_, rate_ppm_, kPpmPerUnit, 0);
  }

  /// Returns the first true time since set_drift at which the clock has reached `reading`.
  MonotonicTime find_true_time(MonotonicTime reading) const {
    if (reading <= base_reading_) return base_true_time_;
    if (rate_ppm_ == 0) return MonotonicTime::max();
    return base_true_time_ +
           scale_duration(reading - base_reading_, kPpmPerUnit, rate_ppm_, rate_ppm_ - 1);
  }

 private:
  /// Returns (duration * factor + addend) / divisor, limited so that a time can be added to it.
  static Duration scale_duration(Duration duration, int64_t factor, int64_t divisor,
                                 int64_t addend) {
    if (factor == divisor) return duration;
    const __int128_t count = (__int128_t{duration.count()} * factor + addend) / divisor;
    return Duration(static_cast<int64_t>(std::min<__int128_t>(count, INT64_MAX / 2)));
  }

  MonotonicTime base_true_time_;
  MonotonicTime base_reading_;
  int64_t rate_ppm_ = kPpmPerUnit;
};

}  // namespace nyala::sim
