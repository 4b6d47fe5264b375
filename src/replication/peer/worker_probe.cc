#include "replication/peer/worker_probe.h"

#include <algorithm>
#include <utility>

namespace nyala {
namespace {

/// From this utilization on, a server's own work explains its queues. Moving that work would only
/// overload another server.
constexpr double kBusyUtilization = 0.6;
/// Several of the kernel's time slices.
constexpr Duration kProbeCpuTime = std::chrono::milliseconds(10);

/// Returns the part of the elapsed time in which the thread had a CPU.
Duration consume_cpu_time(Environment& environment) {
  const MonotonicTime start_time = environment.get_loop().get_monotonic_time();
  const Executor& executor = environment.get_executor();
  const Duration end_cpu_time = executor.get_thread_cpu_time() + kProbeCpuTime;
  while (executor.get_thread_cpu_time() < end_cpu_time) {
  }
  return std::min(kProbeCpuTime, environment.get_loop().get_monotonic_time() - start_time);
}

}  // namespace

WorkerSample WorkerProbe::handle_tick(Duration elapsed_time, Duration tick_lag, bool is_slow) {
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  Duration delay = std::max(std::exchange(longest_delay_, {}), tick_lag);
  for (Probe& probe : probes_) {
    if (probe.start_time) {
      delay = std::max(delay, now - *probe.start_time);
    } else {
      start_probe(probe, is_slow && probe.priority == TaskPriority::kShortScan);
    }
  }
  const auto is_busy = [&](Duration& previous_time, Duration cpu_time, size_t thread_count) {
    return cpu_time - std::exchange(previous_time, cpu_time) >
           kBusyUtilization * static_cast<double>(thread_count) * elapsed_time;
  };
  const Executor& executor = environment_.get_executor();
  return {delay, is_busy(loop_cpu_time_, executor.get_thread_cpu_time(), 1),
          is_busy(process_cpu_time_, executor.get_process_cpu_time(), executor.get_thread_count())};
}

void WorkerProbe::start_probe(Probe& probe, bool consumes_cpu_time) {
  EventLoop& loop = environment_.get_loop();
  probe.start_time = loop.get_monotonic_time();
  environment_.get_executor().submit_task(probe.priority, [=, this, &loop, &probe] {
    const Duration run_time = consumes_cpu_time ? consume_cpu_time(environment_) : Duration();
    loop.post_task([this, &probe, end_time = loop.get_monotonic_time() - run_time] {
      longest_delay_ = std::max(longest_delay_, end_time - *std::exchange(probe.start_time, {}));
    });
  });
}

}  // namespace nyala
