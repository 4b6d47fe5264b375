// Decides how many threads heavy work may use beside light work.
#pragma once

#include <cstddef>

#include "common/ids.h"

namespace nyala {

/// Heavy work gets the CPU time that the rest of the process leaves of kTargetUtilization, and at
/// least kMinHeavyShare. Thread priorities alone do not suffice: a container that has used its
/// quota stops all its threads until the period ends, and a thread that wakes needs an idle CPU to
/// start at once. Performs no I/O and reads no clock.
class CpuBudget {
 public:
  static constexpr double kTargetUtilization = 0.875;
  static constexpr double kMinHeavyShare = 0.125;

  struct Sample {
    Duration elapsed_time{};
    /// The CPU time of the process in that interval, and the part that heavy work has used.
    Duration process_time{};
    Duration heavy_time{};
    /// At the end of the interval.
    bool has_waiting_steps = false;
  };

  explicit CpuBudget(size_t cpu_count) : cpu_count_(static_cast<double>(cpu_count)) {}

  /// Returns the limit until the next sample. It alternates between the two integers next to the
  /// budget, of which the lower may be 0. It is higher while the running steps leave the budget
  /// unused, as when they wait for a disk, and others wait for their threads.
  size_t add_sample(const Sample& sample);

 private:
  const double cpu_count_;
  /// A moving average of the CPUs that everything else uses.
  double other_cpu_count_ = 0;
  /// The budget that heavy work has not used, in seconds. It is negative after an excess.
  double credit_seconds_ = 0;
  /// The threads that the limit has in addition to the budget.
  double blocked_thread_count_ = 0;
};

}  // namespace nyala
