#include "gateway/monitoring/scan_thread_metrics.h"

#include "client/shared_client.h"

namespace nyala {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(250);

/// The task of each timer.
struct Sampler {
  void start_timer() {
    start_time = environment.get_loop().get_monotonic_time();
    environment.get_loop().start_timer(kSampleInterval,
                                       [sampler = *this] mutable { sampler.take_sample(); });
  }

  void take_sample() {
    const Duration interval = environment.get_loop().get_monotonic_time() - start_time;
    metrics.loop_delays.record_latency(interval - kSampleInterval);
    const Duration previous_cpu_time =
        std::exchange(cpu_time, environment.get_executor().get_thread_cpu_time());
    gauges.cpu_ratio = std::chrono::duration<double>(cpu_time - previous_cpu_time) / interval;
    const ScanLoad load = client.get_scan_load();
    gauges.scan_count = load.scan_count;
    gauges.waiting_read_count = load.waiting_read_count;
    const ClientStatistics previous = std::exchange(statistics, client.get_scan_statistics());
    // A new coordinator starts at 0.
    if (statistics.call_count >= previous.call_count &&
        statistics.hedged_tablet_count >= previous.hedged_tablet_count) {
      metrics.call_count += statistics.call_count - previous.call_count;
      metrics.hedged_tablet_count += statistics.hedged_tablet_count - previous.hedged_tablet_count;
    }
    start_timer();
  }

  Environment& environment;
  const SharedClient& client;
  ScanThreadMetrics& metrics;
  ScanThreadMetrics::Gauges& gauges;
  MonotonicTime start_time;
  Duration cpu_time{};
  ClientStatistics statistics;
};

}  // namespace

void start_scan_thread_sampler(Environment& environment, const SharedClient& client,
                               ScanThreadMetrics& metrics, size_t thread_index) {
  Sampler{environment, client, metrics, metrics.threads[thread_index % metrics.threads.size()]}
      .start_timer();
}

}  // namespace nyala
