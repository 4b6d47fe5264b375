// The tablet stores of a server with 1 TB under a memory limit of 12 GiB, scaled down: every limit
// has the same size per block. Figures are in CPU time of one thread. Needs 1 GB under TMPDIR.
#include <benchmark/benchmark.h>

#include <map>

#include "shipment_stores.h"

namespace nyala {
namespace {

/// Such a server has 3.8 million blocks of 70-byte rows, 9 GiB for its cache and buffers, of which
/// 30% make a flush due, and at most 256 MiB of unflushed writes.
constexpr size_t kMemoryBytesPerBlock = 2500;
constexpr size_t kBufferBytesPerBlock = 750;
constexpr size_t kUnflushedBytesPerBlock = 70;

constexpr size_t kRowCount = 16'000'000;
constexpr size_t kBlockCount = kRowCount / kPreferredBlockRows;
constexpr size_t kBatchRowCount = 128;
/// At 12,500 updates a second, each block of that server gets one in this time.
constexpr Duration kTimePerUpdateOfBlock = std::chrono::seconds(300);

/// Updates rows that are drawn uniformly from the whole table, and flushes as a tablet server does.
class ScatteredUpdates {
 public:
  explicit ScatteredUpdates(size_t tablet_count)
      : server({tablet_count, kRowCount / tablet_count, kBatchRowCount},
               {.block_cache_bytes = kBlockCount * kMemoryBytesPerBlock}) {
    std::vector<std::string_view> names;
    for (const size_t index : get_written_columns(server.dataset, workload::EventKind::kTelemetry))
      names.push_back(workload::get_shipment_columns()[index].name);
    names.append_range(std::array<std::string_view, 3>{"created_at", "region", "weight_kg"});
    server.prepare_columns(names);
    server.context->set_dirty_page_limit(kBlockCount * kBufferBytesPerBlock / 2);
  }

  /// Returns the figures per update, with `prefix` before their names.
  benchmark::UserCounters run_updates(const std::string& prefix, size_t updates_per_block,
                                      bool evicts_page_cache) {
    constexpr size_t kBatchesPerEviction = 8;
    const size_t batch_count = updates_per_block * kBlockCount / kBatchRowCount;
    std::map<std::string, double> increases;
    for (const char* name :
         {"file_reads", "directory_loads", "flush_bytes", "run_bytes", "flush_undo_bytes"}) {
      increases[name] = server.get_counter_value(name);
    }
    double apply_time = 0, flush_time = 0, logged_bytes = 0;
    for (size_t batch = 0; batch < batch_count; ++batch) {
      if (evicts_page_cache && batch % kBatchesPerEviction == 0) server.evict_page_cache();
      const TabletEntries entries = server.encode_events(draw_events());
      for (size_t index = 0; index < entries.size(); ++index) {
        unflushed_bytes_[index] += entries[index].size();
        logged_bytes += static_cast<double>(entries[index].size());
      }
      server.now = add_duration(
          server.now, kTimePerUpdateOfBlock * kBatchRowCount / static_cast<int64_t>(kBlockCount));
      apply_time += server.apply_entries(entries);
      flush_time += measure_nanoseconds([&] { run_due_flushes(); });
    }
    const auto count = static_cast<double>(batch_count * kBatchRowCount);
    for (auto& [name, value] : increases) value = server.get_counter_value(name) - value;
    return {{prefix + "apply_ns", apply_time / count},
            {prefix + "flush_ns", flush_time / count},
            {prefix + "reads", increases["file_reads"] / count},
            {prefix + "directory_loads", increases["directory_loads"] / count},
            {prefix + "amplification", increases["flush_bytes"] / logged_bytes},
            {prefix + "of_runs", increases["run_bytes"] / logged_bytes},
            {prefix + "of_undo", increases["flush_undo_bytes"] / logged_bytes}};
  }

  /// Returns the time per row of a scan of the updated columns, after which the due flushes run.
  double measure_scan() {
    const double time = server.scan_stores(server.compile_status_board(0), server.now);
    for (const auto& store : server.stores) {
      if (store->get_status().cleanup_score >= 1) check_ok(store->begin_flush({})->run_flush());
    }
    return time / kRowCount;
  }

  /// Compares the version of every row with that of its last update.
  void check_rows() const {
    const auto plan = check_ok(compile_scan_plan(
        {.projections = {server.make_column("shipment_id"), server.make_column("event_seq")}},
        server.schema));
    const ColumnBatch rows = server.execute_plan(plan, server.now).take_rows();
    NYALA_CHECK(rows.row_count == kRowCount, "row_count={}", rows.row_count);
    for (size_t row = 0; row < rows.row_count; ++row) {
      const int64_t id = rows.columns[0].get_int64(row);
      NYALA_CHECK(rows.columns[1].get_int64(row) == versions_[id], "shipment_id={}", id);
    }
  }

  ShipmentStores server;

 private:
  std::vector<workload::Event> draw_events() {
    std::vector<workload::Event> events(kBatchRowCount);
    for (workload::Event& event : events) {
      event = {.shipment_id = static_cast<uint32_t>(server.random.draw_below(kRowCount)),
               .version = ++last_version_,
               .kind = workload::EventKind::kTelemetry};
      versions_[event.shipment_id] = event.version;
    }
    return events;
  }

  void run_due_flushes() {
    const auto get_buffer_bytes = [&] { return server.context->get_memory_usage().buffer_bytes; };
    while (get_buffer_bytes() >= kBlockCount * kBufferBytesPerBlock ||
           std::ranges::fold_left(unflushed_bytes_, size_t{0}, std::plus()) >=
               kBlockCount * kUnflushedBytesPerBlock) {
      const auto largest = std::ranges::max_element(unflushed_bytes_);
      check_ok(server.stores[largest - unflushed_bytes_.begin()]->begin_flush({})->run_flush());
      *largest = 0;
    }
    server.context->set_block_cache_limit(kBlockCount * kMemoryBytesPerBlock - get_buffer_bytes());
  }

  std::vector<size_t> unflushed_bytes_ = std::vector<size_t>(server.stores.size());
  std::vector<uint32_t> versions_ = std::vector<uint32_t>(kRowCount);
  uint32_t last_version_ = 0;
};

/// Runs four phases from the kernel's page cache, a short one without it, and then scans.
void update_scattered_rows(benchmark::State& state) {
  constexpr size_t kPhaseCount = 4;
  constexpr size_t kColdUpdatesPerBlock = 8;
  constexpr size_t kScanCount = 6;
  for (auto iteration : state) {
    ScatteredUpdates updates(state.range(0));
    for (size_t phase = 1; phase <= kPhaseCount; ++phase) {
      state.counters.merge(
          updates.run_updates(fmt::format("{}_", phase), state.range(1) / kPhaseCount, false));
    }
    state.counters["disk_mb"] = updates.server.sum_status(&StoreStatus::disk_bytes) / 1e6;
    state.counters.merge(updates.run_updates("cold_", kColdUpdatesPerBlock, true));
    updates.check_rows();
    updates.measure_scan();
    state.counters["second_scan_ns"] = updates.measure_scan();
    for (size_t count = 2; count < kScanCount; ++count)
      state.counters["last_scan_ns"] = updates.measure_scan();
  }
}

// The arguments are the number of tablets and of updates per block.
BENCHMARK(update_scattered_rows)->Args({4, 40})->Args({4, 400})->Args({1, 1200})->Iterations(1);

}  // namespace
}  // namespace nyala
