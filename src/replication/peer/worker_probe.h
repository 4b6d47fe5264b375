// Measures how long this server's foreground tasks wait for a thread and for a CPU.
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
  /// A slow server has no reads, and an idle thread gets a CPU at once even on a saturated machine.
  /// So if `is_slow`, a probe also consumes CPU time.
  WorkerSample handle_tick(Duration elapsed_time, Duration tick_lag, bool is_slow);

 private:
  struct Probe {
    TaskPriority priority{};
    /// Set while it is pending.
    std::optional<MonotonicTime> start_time;
  };

  void start_probe(Probe& probe, bool consumes_cpu_time);

  Environment& environment_;
  std::array<Probe, 2> probes_{{{TaskPriority::kWrite}, {TaskPriority::kShortScan}}};
  Duration longest_delay_{};
  /// As of the previous tick.
  Duration loop_cpu_time_{};
  Duration process_cpu_time_{};
};

}  // namespace nyala
