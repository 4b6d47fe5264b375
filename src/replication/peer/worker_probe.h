// Measures how long this server's foreground tasks wait for a CPU. Their wait for each other is
// load, not slowness, and is left out.
#pragma once

#include <array>
#include <optional>

#include "io/environment.h"
#include "replication/peer/slow_server_detector.h"

namespace nyala {

/// Thread ownership: the event loop.
class WorkerProbe {
 public:
  explicit WorkerProbe(Environment& environment) : environment_(environment) {}

  /// Returns the results since the previous call, `elapsed_time` ago, and starts the next probes.
  /// A probe also consumes CPU time if its start cannot show that other processes take the CPUs:
  /// if `is_slow`, since an idle thread gets a CPU at once, and if its pool has no idle thread.
  WorkerSample handle_tick(Duration elapsed_time, Duration tick_lag, bool is_slow);

 private:
  struct Probe {
    TaskPriority priority{};
    bool is_pending = false;
    /// The consecutive probes that have found no idle thread.
    size_t queued_count = 0;
    Duration pool_cpu_time{};
    /// The last tick at which pool_cpu_time had risen or no probe was pending.
    MonotonicTime progress_time;
  };

  /// Returns the time for which no thread of the pool has run while `probe` was pending.
  Duration measure_blocked_time(Probe& probe);
  void start_probe(Probe& probe, bool consumes_cpu_time);
  /// Returns the share of the executor's threads that `cpu_time` occupies.
  double compute_utilization(Duration cpu_time, Duration elapsed_time) const;

  Environment& environment_;
  std::array<Probe, 2> probes_{{{TaskPriority::kWrite}, {TaskPriority::kShortScan}}};
  /// Has the delays of the probes that have ended since the previous tick.
  WorkerSample sample_;
  size_t saturated_tick_count_ = 0;
  /// As of the previous tick.
  Duration loop_cpu_time_{};
  Duration process_cpu_time_{};
};

}  // namespace nyala
