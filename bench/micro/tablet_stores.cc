// The cost of the tablet store alone, with the real scan executor, in CPU time of one thread.
// Each benchmark runs one scenario once and reports its figures as counters.
#include <benchmark/benchmark.h>

#include "common/data/key_encoding.h"
#include "shipment_stores.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

double measure_scans(ShipmentStores& server, const std::shared_ptr<const CompiledPlan>& plan) {
  std::vector<double> times(21);
  for (double& time : times) time = server.scan_stores(plan, server.now);
  return get_median(times);
}

double measure_point_reads(ShipmentStores& server, size_t read_count = 20'000) {
  std::vector<ColumnId> columns;
  for (const ColumnSchema& column : server.schema.columns) columns.push_back(column.id);
  return measure_nanoseconds([&] {
           for (size_t count = 0; count < read_count; ++count) {
             std::string key;
             append_key_column(key, static_cast<int64_t>(server.random.draw_below(
                                        server.dataset.get_initial_row_count())));
             TabletStore& store = *server.stores[server.get_tablet_index(key)];
             const auto cursor = check_ok(store.open_snapshot(server.now))
                                     ->open_cursor({.keys = {&key, 1}, .columns = columns});
             NYALA_CHECK(check_ok(cursor->advance_block()) != 0);
             benchmark::DoNotOptimize(check_ok(cursor->read_visible_rows()));
             for (const ColumnSchema& column : server.schema.columns) {
               benchmark::DoNotOptimize(check_ok(cursor->read_column(column.id, {})));
             }
           }
         }) /
         static_cast<double>(read_count);
}

void load_and_read(benchmark::State& state, StoreShape shape) {
  for (auto iteration : state) {
    ShipmentStores server(shape);
    const auto row_count = static_cast<double>(server.dataset.get_initial_row_count());
    state.counters["insert_ns"] = server.load_rows() / row_count;
    state.counters["memory_per_row"] = server.sum_status(&StoreStatus::buffer_bytes) / row_count;
    state.counters["flush_ns"] = server.run_maintenance() / row_count;
    state.counters["disk_per_row"] = server.sum_status(&StoreStatus::disk_bytes) / row_count;
    measure_point_reads(server);
    state.counters["point_read_ns"] = measure_point_reads(server);
    const auto empty_plan = server.compile_status_board(2 * server.dataset.get_initial_row_count());
    state.counters["pruned_tablet_ns"] = measure_scans(server, empty_plan) / shape.tablet_count;
    server.context->set_block_cache_limit(1 << 20);
    state.counters["uncached_scan_ns"] =
        measure_scans(server, server.compile_status_board(0)) / row_count;
  }
}

/// Runs 90 s of writes in log time with a flush every 30 s. A snapshot lags by one batch.
void write_and_scan(benchmark::State& state, StoreShape shape, double active_share,
                    bool is_scattered) {
  constexpr size_t kBatchesPerFlush = 30s / ShipmentStores::kBatchInterval;
  constexpr size_t kBatchCount = 3 * kBatchesPerFlush;
  constexpr size_t kBatchesPerScan = 250;
  for (auto iteration : state) {
    ShipmentStores server(shape);
    server.prepare_rows();
    const uint64_t row_count = server.dataset.get_initial_row_count();
    const uint64_t recent_count = server.dataset.get_recent_row_count();
    const auto add_scan_times = [&](uint64_t end_id, Timestamp timestamp, auto& recent, auto& all) {
      recent.push_back(
          server.scan_stores(server.compile_status_board(end_id - recent_count), timestamp) /
          recent_count);
      all.push_back(server.scan_stores(server.compile_status_board(0), timestamp) / end_id);
    };
    std::vector<double> quiet_recent, quiet_all, busy_recent, busy_all;
    while (quiet_all.size() < 31) add_scan_times(row_count, server.now, quiet_recent, quiet_all);

    const double loaded_bytes = server.get_counter_value("flush_bytes");
    workload::EventGenerator generator = server.create_generator(active_share, is_scattered);
    double apply_time = 0, maintenance_time = 0, written_bytes = 0;
    for (size_t batch = 1; batch <= kBatchCount; ++batch) {
      const TabletEntries entries = server.encode_events(generator.generate_batch(batch - 1));
      for (const std::string& entry : entries) written_bytes += static_cast<double>(entry.size());
      const Timestamp previous_time = server.now;
      apply_time += server.apply_entries(entries);
      if (batch % kBatchesPerScan == 0) {
        add_scan_times(generator.get_next_shipment_id(batch * shape.batch_row_count), previous_time,
                       busy_recent, busy_all);
      }
      if (batch % kBatchesPerFlush == 0) maintenance_time += server.run_maintenance();
    }
    const auto operation_count = static_cast<double>(kBatchCount * shape.batch_row_count);
    state.counters = {
        {"apply_ns", apply_time / operation_count},
        {"flush_ns", maintenance_time / operation_count},
        {"recent_quiet_ns", get_median(quiet_recent)},
        {"recent_busy_ns", get_median(busy_recent)},
        {"all_quiet_ns", get_median(quiet_all)},
        {"all_busy_ns", get_median(busy_all)},
        {"undo_per_write", server.get_counter_value("flush_undo_bytes") / operation_count},
        {"write_amplification", (server.get_counter_value("flush_bytes") - loaded_bytes +
                                 server.get_counter_value("merge_bytes")) /
                                    written_bytes}};
  }
}

/// Inserts in random key order, which is what makes merges necessary.
void load_random_keys(benchmark::State& state) {
  for (auto iteration : state) {
    ShipmentStores server({1, 4'000'000, 100});
    std::vector<workload::Event> events(server.dataset.get_initial_row_count());
    for (uint32_t id = 0; id < events.size(); ++id) events[id].shipment_id = id;
    std::ranges::shuffle(events, server.random);
    server.stores[0]->set_history_policy({.window = 0s});
    double apply_time = 0, maintenance_time = 0;
    for (size_t first = 0; first < events.size(); first += 1000) {
      apply_time +=
          server.apply_entries(server.encode_events(std::span(events).subspan(first, 1000)));
      if ((first + 1000) % 200'000 == 0) maintenance_time += server.run_maintenance();
    }
    const auto row_count = static_cast<double>(events.size());
    state.counters = {{"insert_ns", apply_time / row_count},
                      {"maintenance_ns", maintenance_time / row_count},
                      {"flushed_per_row", server.get_counter_value("flush_bytes") / row_count},
                      {"merged_per_row", server.get_counter_value("merge_bytes") / row_count}};
  }
}

/// Inserts random keys of `kind` into a table of 4 columns, until it is 20 times the cache. The
/// figures are those of the last quarter of the rows.
void insert_uncached(benchmark::State& state, TypeKind kind) {
  constexpr size_t kCacheBytes = 6 << 20;
  constexpr size_t kRowCount = 4'000'000;
  // As under a low memory limit, so that one rowset is not larger than the cache.
  constexpr size_t kRowsetRowCount = 65'536;
  constexpr size_t kMeasuredRowCount = kRowCount / 4;
  constexpr size_t kBatchRowCount = 100;
  constexpr size_t kRowsPerFlush = 100'000;
  constexpr Type kInteger{TypeKind::kInt64};
  const Type key_type{kind};
  for (auto iteration : state) {
    ShipmentStores server(
        {1, kRowCount, kBatchRowCount},
        {.block_cache_bytes = kCacheBytes, .max_rowset_row_count = kRowsetRowCount});
    server.create_stores({.columns = {{{1}, "key", key_type, false},
                                      {{2}, "a", kInteger},
                                      {{3}, "b", kInteger},
                                      {{4}, "c", kInteger}},
                          .key_columns = {{1}}});
    server.stores[0]->set_history_policy({.window = 0s});
    double apply_time = 0, maintenance_time = 0, read_count = 0;
    for (size_t first_row = 0; first_row < kRowCount; first_row += kBatchRowCount) {
      if (first_row == kRowCount - kMeasuredRowCount)
        apply_time = maintenance_time = read_count = 0;
      WriteBatch batch{{.kind = OperationKind::kInsert, .assignments = {{{2}}, {{3}}, {{4}}}},
                       {kBatchRowCount,
                        {Column(key_type), Column(kInteger), Column(kInteger), Column(kInteger)}}};
      for (size_t row = 0; row < kBatchRowCount; ++row) {
        const std::array words{server.random(), server.random()};
        batch.rows.columns[0].append_bytes(
            kind == TypeKind::kUuid
                ? std::string(reinterpret_cast<const char*>(words.data()), sizeof words)
                : fmt::format("user-{:016x}@example.com", words[0]));
        for (Column& column : std::span(batch.rows.columns).subspan(1)) {
          column.append_int64(static_cast<int64_t>(server.random() >> 24));
        }
      }
      read_count -= server.get_counter_value("file_reads");
      apply_time += server.apply_entries(server.encode_batches({&batch, 1}));
      read_count += server.get_counter_value("file_reads");
      if (first_row % kRowsPerFlush == 0) maintenance_time += server.run_maintenance();
    }
    NYALA_CHECK(server.sum_status(&StoreStatus::row_count_bound) == kRowCount);
    state.counters = {{"insert_ns", apply_time / kMeasuredRowCount},
                      {"maintenance_ns", maintenance_time / kMeasuredRowCount},
                      {"reads_per_insert", read_count / kMeasuredRowCount},
                      {"disk_per_row", server.sum_status(&StoreStatus::row_bytes) / kRowCount}};
  }
}

/// Updates rows all over a table that is far larger than the cache and the write buffers. As a
/// tablet server does, it flushes the largest buffer whenever all of them reach their limit.
void write_uncached(benchmark::State& state, double active_share, bool is_scattered) {
  constexpr size_t kCacheBytes = 16 << 20;
  constexpr size_t kBufferBytes = 16 << 20;
  constexpr size_t kBatchCount = 8000;
  for (auto iteration : state) {
    ShipmentStores server(kDenseShape, {.block_cache_bytes = kCacheBytes});
    server.prepare_rows();
    server.context->set_dirty_page_limit(kBufferBytes / 2);
    const double loaded_bytes = server.get_counter_value("flush_bytes");
    workload::EventGenerator generator = server.create_generator(active_share, is_scattered);
    double apply_time = 0, flush_time = 0, written_bytes = 0;
    for (size_t batch = 0; batch < kBatchCount; ++batch) {
      const TabletEntries entries = server.encode_events(generator.generate_batch(batch));
      for (const std::string& entry : entries) written_bytes += static_cast<double>(entry.size());
      apply_time += server.apply_entries(entries);
      while (server.context->get_memory_usage().buffer_bytes >= kBufferBytes) {
        const auto& largest = *std::ranges::max_element(
            server.stores, {}, [](const auto& store) { return store->get_status().buffer_bytes; });
        flush_time += measure_nanoseconds([&] { check_ok(largest->begin_flush({})->run_flush()); });
      }
    }
    const auto operation_count = static_cast<double>(kBatchCount * kDenseShape.batch_row_count);
    state.counters = {
        {"apply_ns", apply_time / operation_count},
        {"flush_ns", flush_time / operation_count},
        {"loads_per_write", server.get_counter_value("page_loads") / operation_count},
        {"cells_per_write", server.get_counter_value("cell_reads") / operation_count},
        {"lists_per_write", server.get_counter_value("page_list_loads") / operation_count},
        {"reads_per_write", server.get_counter_value("file_reads") / operation_count},
        {"deferred_share", server.get_counter_value("deferred_writes") / operation_count},
        {"write_amplification",
         (server.get_counter_value("flush_bytes") - loaded_bytes) / written_bytes}};
  }
}

/// Reads a table that is 30 times the cache, and that the kernel's page cache lacks.
void read_cold(benchmark::State& state) {
  constexpr size_t kCacheBytes = 16 << 20;
  constexpr size_t kPointReadCount = 200;
  for (auto iteration : state) {
    ShipmentStores server(kDenseShape, {.block_cache_bytes = kCacheBytes});
    server.prepare_rows();
    const auto measure_cold = [&](const std::string& name, double count, auto function) {
      server.evict_page_cache();
      const double read_count = server.get_counter_value("file_reads");
      const auto start = std::chrono::steady_clock::now();
      state.counters[name + "_cpu_ns"] = measure_nanoseconds(function) / count;
      const Duration elapsed = std::chrono::steady_clock::now() - start;
      state.counters[name + "_wall_ns"] = static_cast<double>(elapsed.count()) / count;
      state.counters[name + "_reads"] =
          (server.get_counter_value("file_reads") - read_count) / count;
    };
    std::ranges::fill(server.stores, nullptr);
    measure_cold("open", 1, [&] { server.open_stores(); });
    state.counters["pinned_per_kb"] = 1000 * server.sum_status(&StoreStatus::metadata_bytes) /
                                      server.sum_status(&StoreStatus::disk_bytes);
    const auto plan = server.compile_status_board(0);
    const auto row_count = static_cast<double>(server.dataset.get_initial_row_count());
    measure_cold("scan", row_count, [&] { server.scan_stores(plan, server.now); });
    state.counters["decoding_scan_ns"] = measure_scans(server, plan) / row_count;
    measure_cold("point", kPointReadCount, [&] { measure_point_reads(server, kPointReadCount); });
    measure_point_reads(server, 6000);
    state.counters["decoding_point_ns"] = measure_point_reads(server, 3000);
    workload::EventGenerator generator = server.create_generator(1.0 / 15, true);
    const TabletEntries entries = server.encode_events(generator.generate_batch(0));
    measure_cold("write", kDenseShape.batch_row_count, [&] { server.apply_entries(entries); });
  }
}

BENCHMARK(read_cold)->Iterations(1);
BENCHMARK_CAPTURE(write_uncached, scattered, 1.0 / 15, true)->Iterations(1);
BENCHMARK_CAPTURE(write_uncached, most, 0.6, false)->Iterations(1);
BENCHMARK_CAPTURE(write_uncached, newest, 1.0 / 15, false)->Iterations(1);
BENCHMARK_CAPTURE(load_and_read, dense, kDenseShape)->Iterations(1);
BENCHMARK_CAPTURE(load_and_read, wide, kWideShape)->Iterations(1);
BENCHMARK_CAPTURE(insert_uncached, uuid, TypeKind::kUuid)->Iterations(1);
BENCHMARK_CAPTURE(insert_uncached, text, TypeKind::kText)->Iterations(1);
BENCHMARK(load_random_keys)->Iterations(1);
BENCHMARK_CAPTURE(write_and_scan, dense_newest, kDenseShape, 1.0 / 15, false)->Iterations(1);
BENCHMARK_CAPTURE(write_and_scan, dense_few, kDenseShape, 0.006, false)->Iterations(1);
BENCHMARK_CAPTURE(write_and_scan, dense_scattered, kDenseShape, 1.0 / 15, true)->Iterations(1);
BENCHMARK_CAPTURE(write_and_scan, dense_most, kDenseShape, 0.6, false)->Iterations(1);
BENCHMARK_CAPTURE(write_and_scan, wide_newest, kWideShape, 1.0 / 15, false)->Iterations(1);

}  // namespace
}  // namespace nyala
