// Snapshot leases against a low watermark, which keeps every version since the oldest open scan.
// journal/design/history-retention.md discusses the results.
//
// One dense tablet takes ten minutes of writes while five-minute scans overlap. The watermark is
// the real store with a history window that reaches back to the oldest scan.
#include <benchmark/benchmark.h>

#include "../micro/shipment_stores.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr StoreShape kShape{1, 625'000, 21};
constexpr Duration kWindow = 60s;
constexpr Duration kScanDuration = 300s;
constexpr Duration kFlushInterval = 30s;

void retain_history(benchmark::State& state, bool uses_leases, Duration scan_interval) {
  for (auto iteration : state) {
    ShipmentStores server(kShape);
    server.prepare_rows();
    workload::EventGenerator generator = server.create_generator(1.0 / 15, false);
    const auto plan = server.compile_status_board(0);
    std::vector<Timestamp> scans;
    double peak_history_bytes = 0;
    double peak_scan_time = 0;
    double peak_repeated_scan_time = 0;
    std::vector<double> fresh_scan_times;
    double flush_time = 0;
    size_t batch = 0;
    for (Duration elapsed = 0s; elapsed < 2 * kScanDuration; elapsed += kFlushInterval) {
      std::erase_if(
          scans, [&](Timestamp scan) { return add_duration(scan, kScanDuration) <= server.now; });
      if (elapsed % scan_interval == 0s) scans.push_back(server.now);
      const Duration oldest_age =
          get_physical_time(server.now) - get_physical_time(scans.front()) + kFlushInterval;
      server.stores[0]->set_history_policy(uses_leases
                                               ? HistoryPolicy{kWindow, scans}
                                               : HistoryPolicy{std::max(kWindow, oldest_age)});
      for (auto count = kFlushInterval / ShipmentStores::kBatchInterval; count > 0; --count) {
        server.apply_entries(server.encode_events(generator.generate_batch(batch++)));
      }
      flush_time += server.run_maintenance();
      peak_history_bytes =
          std::max(peak_history_bytes, server.sum_status(&StoreStatus::history_bytes));
      peak_scan_time = std::max(peak_scan_time, server.scan_stores(plan, scans.front()));
      peak_repeated_scan_time =
          std::max(peak_repeated_scan_time, server.scan_stores(plan, scans.front()));
      fresh_scan_times.push_back(server.scan_stores(plan, server.now));
    }
    state.counters = {
        {"peak_history_bytes", peak_history_bytes},
        {"peak_old_scan_ms", peak_scan_time / 1e6},
        {"repeated_old_scan_ms", peak_repeated_scan_time / 1e6},
        {"fresh_scan_ms", get_median(fresh_scan_times) / 1e6},
        {"flush_ns", flush_time / static_cast<double>(batch * kShape.batch_row_count)}};
  }
}

BENCHMARK_CAPTURE(retain_history, one_lease, true, kScanDuration)->Iterations(1);
BENCHMARK_CAPTURE(retain_history, ten_leases, true, kScanDuration / 10)->Iterations(1);
BENCHMARK_CAPTURE(retain_history, watermark, false, kScanDuration)->Iterations(1);

}  // namespace
}  // namespace nyala
