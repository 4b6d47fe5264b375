#include "replication/peer/worker_probe.h"

#include <algorithm>
#include <utility>

namespace nyala {
namespace {

/// From this utilization on, a server's own work explains its queues. Moving that work would only
/// overload another server.
constexpr double kBusyUtilization = 0.6;
/// From this one on, the workers also preempt the event loop.
constexpr double kSaturatedUtilization = 0.85;
/// A shorter wait of all threads can be one for a mutex or a file of this server.
constexpr Duration kMinBlockedTime = std::chrono::milliseconds(200);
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
  const Executor& executor = environment_.get_executor();
  const auto take_increase = [](Duration& previous_time, Duration cpu_time) {
    return cpu_time - std::exchange(previous_time, cpu_time);
  };
  const Duration loop_time = take_increase(loop_cpu_time_, executor.get_thread_cpu_time());
  const double utilization = compute_utilization(
      take_increase(process_cpu_time_, executor.get_process_cpu_time()), elapsed_time);
  WorkerSample sample = std::exchange(sample_, {});
  const bool is_loop_busy = loop_time > kBusyUtilization * elapsed_time;
  const bool is_busy = is_loop_busy || utilization > kBusyUtilization;
  // The work that has queued during a pause can saturate one tick.
  saturated_tick_count_ =
      is_loop_busy || utilization > kSaturatedUtilization ? saturated_tick_count_ + 1 : 0;
  sample.loop_load = {
      .busy_period = environment_.get_loop().take_longest_busy_period(),
      .utilization = std::min(1.0, 1.0 * loop_time / std::max(elapsed_time, Duration(1))),
      .is_saturated = saturated_tick_count_ > 1};
  sample.delay = std::max(sample.delay, tick_lag);
  sample.unexplained_delay =
      is_busy ? Duration()
              : std::max(sample.unexplained_delay, tick_lag - sample.loop_load.busy_period);
  for (Probe& probe : probes_) {
    if (const Duration blocked_time = measure_blocked_time(probe);
        blocked_time >= kMinBlockedTime) {
      sample.delay = std::max(sample.delay, blocked_time);
      sample.unexplained_delay = std::max(sample.unexplained_delay, blocked_time);
    }
    if (probe.is_pending) continue;
    start_probe(probe, probe.priority == TaskPriority::kShortScan &&
                           (is_slow || (probe.queued_count > 1 && !is_busy)));
  }
  return sample;
}

Duration WorkerProbe::measure_blocked_time(Probe& probe) {
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  const Duration cpu_time = environment_.get_executor().get_pool_cpu_time(probe.priority);
  if (std::exchange(probe.pool_cpu_time, cpu_time) != cpu_time || !probe.is_pending) {
    probe.progress_time = now;
  }
  return now - probe.progress_time;
}

void WorkerProbe::start_probe(Probe& probe, bool consumes_cpu_time) {
  EventLoop& loop = environment_.get_loop();
  probe.is_pending = true;
  environment_.get_executor().submit_probe(
      probe.priority, [=, this, &loop, &probe, start_time = loop.get_monotonic_time(),
                       start_cpu_time = process_cpu_time_](Duration queue_time) {
        const Duration run_time = consumes_cpu_time ? consume_cpu_time(environment_) : Duration();
        const Duration elapsed_time = loop.get_monotonic_time() - start_time;
        const Duration delay = elapsed_time - queue_time - run_time;
        // A burst of work can be too short to make its tick busy.
        const bool is_explained =
            compute_utilization(environment_.get_executor().get_process_cpu_time() - start_cpu_time,
                                elapsed_time) > kBusyUtilization;
        loop.post_task([=, this, &probe] {
          probe.is_pending = false;
          probe.queued_count = queue_time == Duration() ? 0 : probe.queued_count + 1;
          sample_.delay = std::max(sample_.delay, delay);
          if (!is_explained) sample_.unexplained_delay = std::max(sample_.unexplained_delay, delay);
        });
      });
}

double WorkerProbe::compute_utilization(Duration cpu_time, Duration elapsed_time) const {
  return cpu_time / (static_cast<double>(environment_.get_executor().get_thread_count()) *
                     std::max(elapsed_time, Duration(1)));
}

}  // namespace nyala
