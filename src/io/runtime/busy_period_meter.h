// Finds the longest period in which a thread has hardly left its CPU. Internal to src/io.
#pragma once

#include <algorithm>
#include <utility>

#include "common/ids.h"

namespace nyala {

/// Reads no clock. Not thread-safe.
class BusyPeriodMeter {
 public:
  bool is_sample_due(MonotonicTime now) const { return now - sample_time_ >= kSampleInterval; }

  /// `cpu_time` is the thread's total at `now`.
  void add_sample(MonotonicTime now, Duration cpu_time) {
    const Duration elapsed_time = now - std::exchange(sample_time_, now);
    // The previous sample may be that of another thread.
    const Duration used_time =
        std::clamp(cpu_time - std::exchange(cpu_time_, cpu_time), Duration(), elapsed_time);
    current_period_ = used_time + (2 * used_time >= elapsed_time ? current_period_ : Duration());
    longest_period_ = std::max(longest_period_, current_period_);
  }

  /// Returns the CPU time of the longest period with a sample since the previous call.
  Duration take_longest_period() { return std::exchange(longest_period_, {}); }

 private:
  /// A sample costs a system call.
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(1);

  MonotonicTime sample_time_;
  Duration cpu_time_{};
  Duration current_period_{};
  Duration longest_period_{};
};

}  // namespace nyala
