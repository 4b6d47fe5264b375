// What secondary indexes cost the writes, and what they save a lookup, in CPU time of one thread.
// Each benchmark runs one scenario once and reports its figures as counters.
#include <benchmark/benchmark.h>

#include <set>

#include "exec/block_scan.h"
#include "shipment_stores.h"

namespace nyala {
namespace {

/// Returns the median CPU nanoseconds of reading all columns of the row with a tracking code.
double measure_lookups(ShipmentStores& server, const std::set<uint64_t>& deleted_ids,
                       size_t lookup_count, bool does_row_exist) {
  const ColumnSchema& code_column = *server.schema.find_column("tracking_code");
  ScanPlan plan;
  for (const ColumnSchema& column : server.schema.columns) {
    plan.projections.push_back(make_column_reference(column));
  }
  std::vector<double> times;
  while (times.size() < lookup_count) {
    const uint64_t id = server.random.draw_below(server.dataset.get_initial_row_count());
    if (deleted_ids.contains(id)) continue;
    workload::TextBuffer buffer;
    std::string code(std::get<std::string_view>(
        server.dataset.generate_value(code_column.id.value - 1, id, 0, buffer)));
    if (!does_row_exist) code += '!';
    plan.filter = make_comparison(ExpressionKind::kEqual, make_column_reference(code_column), code);
    const auto compiled = check_ok(compile_scan_plan(plan, server.schema));
    ScanExecutor executor(compiled);
    times.push_back(measure_nanoseconds([&] {
      exec::DirectoryList directories;
      for (const auto& store : server.stores) {
        directories.push_back(check_ok(store->open_snapshot(server.now))->open_directory({}));
      }
      BlockScan scan(compiled, std::move(directories), {});
      BlockScan::Worker worker(scan);
      while (!check_ok(worker.run_step(executor, 32))) {
      }
    }));
    NYALA_CHECK(executor.take_rows().row_count == (does_row_exist ? 1 : 0), "code={}", code);
  }
  return get_median(times);
}

void index_columns(ShipmentStores& server, std::span<const std::string_view> names) {
  for (ColumnSchema& column : server.schema.columns) {
    column.is_indexed = std::ranges::contains(names, column.name);
  }
  ++server.schema.version;
  for (const auto& store : server.stores) store->alter_schema(server.schema);
}

void load_write_and_look_up(benchmark::State& state, const std::vector<std::string_view>& names) {
  constexpr size_t kBatchCount = 4000;
  constexpr size_t kBatchesPerFlush = 1000;
  const size_t lookup_count = std::ranges::contains(names, "tracking_code") ? 3000 : 5;
  for (auto iteration : state) {
    ShipmentStores server({8, 625'000, 250});
    index_columns(server, names);
    const auto row_count = static_cast<double>(server.dataset.get_initial_row_count());
    state.counters["insert_ns"] = server.load_rows() / row_count;
    state.counters["flush_ns"] = server.run_maintenance() / row_count;
    state.counters["disk_per_row"] = server.sum_status(&StoreStatus::disk_bytes) / row_count;

    workload::EventGenerator generator = server.create_generator(1.0 / 15, false);
    double apply_time = 0, flush_time = 0;
    std::set<uint64_t> deleted_ids;
    for (size_t batch = 1; batch <= kBatchCount; ++batch) {
      const std::vector<workload::Event> events = generator.generate_batch(batch - 1);
      for (const workload::Event& event : events) {
        if (event.kind == workload::EventKind::kDelete) deleted_ids.insert(event.shipment_id);
      }
      apply_time += server.apply_entries(server.encode_events(events));
      if (batch % kBatchesPerFlush == kBatchesPerFlush / 2) flush_time += server.run_maintenance();
    }
    const auto write_count = static_cast<double>(kBatchCount * server.shape.batch_row_count);
    state.counters["write_apply_ns"] = apply_time / write_count;
    state.counters["write_flush_ns"] = flush_time / write_count;

    state.counters["rowsets"] = server.sum_status(&StoreStatus::rowset_count);
    state.counters["hit_us"] = measure_lookups(server, deleted_ids, lookup_count, true) / 1000;
    state.counters["miss_us"] = measure_lookups(server, deleted_ids, lookup_count, false) / 1000;
    server.context->set_block_cache_limit(4 << 20);
    state.counters["uncached_hit_us"] =
        measure_lookups(server, deleted_ids, lookup_count, true) / 1000;
    state.counters["uncached_miss_us"] =
        measure_lookups(server, deleted_ids, lookup_count, false) / 1000;

    index_columns(server, {});
    server.run_maintenance();
    index_columns(server, names);
    state.counters["build_ns"] = server.run_maintenance() / row_count;
  }
}

BENCHMARK_CAPTURE(load_write_and_look_up, none, {})->Iterations(1);
BENCHMARK_CAPTURE(load_write_and_look_up, unique_code, {"tracking_code"})->Iterations(1);
BENCHMARK_CAPTURE(load_write_and_look_up, updated_time, {"eta"})->Iterations(1);

}  // namespace
}  // namespace nyala
