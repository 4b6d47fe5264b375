// What a secondary index costs the writes of the tablet store, and what it saves a lookup, in CPU
// time of one thread. Each benchmark runs one scenario once and reports its figures as counters.
#include <benchmark/benchmark.h>

#include "shipment_stores.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

void create_index(ShipmentStores& server, std::string_view column_name) {
  for (ColumnSchema& column : server.schema.columns) column.is_indexed = column.name == column_name;
  for (const auto& store : server.stores) store->alter_schema(server.schema);
}

/// Loads the table, and then runs 90 s of the write mix in log time with a flush every 30 s.
void write_with_index(benchmark::State& state, std::string_view column_name) {
  constexpr size_t kBatchesPerFlush = 30s / ShipmentStores::kBatchInterval;
  constexpr size_t kBatchCount = 3 * kBatchesPerFlush;
  for (auto iteration : state) {
    ShipmentStores server(kDenseShape);
    create_index(server, column_name);
    const auto row_count = static_cast<double>(server.dataset.get_initial_row_count());
    state.counters["insert_ns"] = server.load_rows() / row_count;
    state.counters["first_flush_ns"] = server.run_maintenance() / row_count;
    state.counters["disk_per_row"] = server.sum_status(&StoreStatus::disk_bytes) / row_count;

    const double loaded_bytes = server.get_counter_value("flush_bytes");
    workload::EventGenerator generator = server.create_generator(1.0 / 15, false);
    double apply_time = 0, flush_time = 0;
    for (size_t batch = 1; batch <= kBatchCount; ++batch) {
      apply_time += server.apply_entries(server.encode_events(generator.generate_batch(batch - 1)));
      if (batch % kBatchesPerFlush == 0) flush_time += server.run_maintenance();
    }
    const auto write_count = static_cast<double>(kBatchCount * kDenseShape.batch_row_count);
    state.counters["apply_ns"] = apply_time / write_count;
    state.counters["flush_ns"] = flush_time / write_count;
    state.counters["flushed_per_write"] =
        (server.get_counter_value("flush_bytes") - loaded_bytes) / write_count;
  }
}

/// Returns the median time to find one tracking code.
double measure_lookups(ShipmentStores& server, size_t lookup_count) {
  const Expression column = server.make_column("tracking_code");
  const ColumnBatch codes =
      server
          .execute_plan(check_ok(compile_scan_plan({.projections = {column}}, server.schema)),
                        server.now)
          .take_rows();
  std::vector<double> times(lookup_count);
  for (double& time : times) {
    const Value code =
        copy_value(codes.columns[0].get_value(server.random.draw_below(codes.row_count)));
    const ScanPlan plan{.filter = make_comparison(ExpressionKind::kEqual, column, code),
                        .projections = {server.make_column("status")}};
    time = measure_nanoseconds([&] {
      ScanExecutor executor(check_ok(compile_scan_plan(plan, server.schema)));
      const IndexFilter filter = derive_index_filter(plan.filter, server.schema);
      for (const auto& store : server.stores) {
        const auto snapshot =
            check_ok(check_ok(store->open_snapshot(server.now))->apply_indexes(filter));
        check_ok(executor.consume_blocks(*snapshot->open_cursor()));
      }
      NYALA_CHECK(executor.take_rows().row_count == 1);
    });
  }
  return get_median(times);
}

void look_up_codes(benchmark::State& state) {
  for (auto iteration : state) {
    ShipmentStores server(kDenseShape);
    server.prepare_rows();
    state.counters["cached_scan_ns"] = measure_lookups(server, 5);
    server.context->set_block_cache_limit(8 << 20);
    state.counters["uncached_scan_ns"] = measure_lookups(server, 3);
    create_index(server, "tracking_code");
    state.counters["build_ns"] =
        server.run_maintenance() / static_cast<double>(server.dataset.get_initial_row_count());
    state.counters["lookup_ns"] = measure_lookups(server, 201);
  }
}

BENCHMARK(look_up_codes)->Iterations(1);
BENCHMARK_CAPTURE(write_with_index, none, "")->Iterations(1);
BENCHMARK_CAPTURE(write_with_index, never_updated, "tracking_code")->Iterations(1);
BENCHMARK_CAPTURE(write_with_index, often_updated, "eta")->Iterations(1);

}  // namespace
}  // namespace nyala
