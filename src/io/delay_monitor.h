// The recent stalls of a real process. Internal to src/io.
#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "io/slow_event_log.h"

namespace nyala {

/// Totals since the start of the thread, and of the machine.
struct CpuDelays {
  Duration cpu_wait{};
  Duration stolen_cpu{};
};

/// Returns a function that any one thread can use to read the calling thread's CpuDelays. It needs
/// no further descriptor, and gives zeros where /proc is not readable.
std::move_only_function<CpuDelays()> open_cpu_delay_reader();

/// Implements Environment::measure_delays, and logs the stalls above the threshold. Thread-safe.
class DelayMonitor {
 public:
  /// The event loop does not report a shorter iteration or lateness.
  static constexpr Duration kMinLoopStall = std::chrono::milliseconds(1);
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(250);

  DelayMonitor(Duration log_threshold, std::move_only_function<CpuDelays()> read_cpu_delays);

  void record_loop_stall(MonotonicTime start, MonotonicTime end);
  void record_sync(MonotonicTime start, MonotonicTime end);
  /// Call it every kSampleInterval while the process is active.
  void sample_cpu_delays(MonotonicTime now);
  ProcessDelays measure_delays(MonotonicTime start, MonotonicTime now);

 private:
  struct Interval {
    MonotonicTime start;
    MonotonicTime end;
  };
  struct CpuSample {
    MonotonicTime time;
    CpuDelays delays;
  };

  // These require mutex_.
  void record_interval(std::deque<Interval>& intervals, SlowEventLog& log, Interval interval);
  void add_cpu_sample(MonotonicTime now);
  ProcessDelays sum_delays(MonotonicTime start, MonotonicTime now);

  std::mutex mutex_;
  std::move_only_function<CpuDelays()> read_cpu_delays_;
  SlowEventLog loop_log_;
  SlowEventLog sync_log_;
  /// These three are bounded, and in order of time.
  std::deque<Interval> loop_stalls_;
  std::deque<Interval> syncs_;
  std::deque<CpuSample> cpu_samples_;
};

}  // namespace nyala
