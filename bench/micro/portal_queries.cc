// The CPU time of the portal's queries on one server of a profile, during its writes, on one
// thread. A sample of them also runs with the index alone, and the answers must agree.
#include <benchmark/benchmark.h>

#include <map>
#include <numeric>

#include "exec/block_scan.h"
#include "shipment_stores.h"
#include "storage/clustered_copies.h"
#include "workload/queries.h"

namespace nyala {
namespace {

using enum ExpressionKind;
using workload::QueryKind;

constexpr size_t kComparisonInterval = 50;
const std::vector<std::string_view> kLoadedColumns{
    "shipment_id", "status",      "destination_city", "tracking_code", "created_at",
    "eta",         "customer_id", "event_seq",        "charge"};

struct Scenario {
  StoreShape shape;
  double active_share = 0;
  double queries_per_second = 0;
  bool is_scattered = false;
  /// Otherwise customers have the same skew as their rows.
  bool has_uniform_customers = false;
};

ScanPlan make_plan(const ShipmentStores& server, const workload::Query& query) {
  const auto get_column = [&](std::string_view name) { return server.make_column(name); };
  ScanPlan plan;
  if (query.kind == QueryKind::kFindByCode) {
    plan.filter = make_comparison(kEqual, get_column("tracking_code"),
                                  workload::get_query_parameters(query, server.dataset)[0]);
    for (const ColumnSchema& column : server.schema.columns) {
      plan.projections.push_back(make_column_reference(column));
    }
    return plan;
  }
  const Expression status = get_column("status");
  plan.filter = make_predicate(
      kAnd, {make_comparison(kGreaterOrEqual, get_column("created_at"),
                             server.dataset.get_creation_time(query.first_recent_id)),
             make_comparison(kEqual, get_column("customer_id"), query.customer_id)});
  if (query.kind == QueryKind::kCustomerOpen) {
    plan.filter->arguments.push_back(make_comparison(kNotEqual, status, "delivered"));
    plan.projections = {get_column("eta"), get_column("shipment_id"), get_column("tracking_code"),
                        status, get_column("destination_city")};
    plan.sort_keys = {{0}, {1}};
    plan.limit = 50;
  } else {
    plan.projections = {status};
    plan.aggregates = {{}, {AggregateKind::kSum, get_column("charge")}};
    plan.is_aggregation = true;
  }
  return plan;
}

/// `copies` may be null. Returns the partial result.
std::string run_scan(const ShipmentStores& server, const std::shared_ptr<const CompiledPlan>& plan,
                     Timestamp timestamp, ClusteredCopies* copies) {
  exec::DirectoryList directories;
  for (const auto& store : server.stores) {
    directories.push_back(check_ok(store->open_snapshot(timestamp))->open_directory({}));
  }
  std::optional<exec::BlockSelection> selection;
  if (copies != nullptr) selection = copies->substitute_blocks({}, *plan, directories).selection;
  BlockScan scan(plan, std::move(directories), {.selection = selection ? &*selection : nullptr});
  ScanExecutor executor(plan);
  for (BlockScan::Worker worker(scan); !check_ok(worker.run_step(executor, 32));) continue;
  return executor.take_partial_result();
}

/// CPU nanoseconds. The last two are of the same queries.
struct QuerySamples {
  std::vector<double> times;
  std::vector<double> compared_times;
  std::vector<double> index_times;
};

void run_query(ShipmentStores& server, const workload::Query& query, Timestamp snapshot,
               ClusteredCopies& copies, QuerySamples& samples) {
  const ScanPlan source = make_plan(server, query);
  const auto plan = check_ok(compile_scan_plan(source, server.schema));
  std::string actual;
  samples.times.push_back(
      measure_nanoseconds([&] { actual = run_scan(server, plan, snapshot, &copies); }));
  if (samples.times.size() % kComparisonInterval != 0) return;
  std::string expected;
  samples.compared_times.push_back(samples.times.back());
  samples.index_times.push_back(
      measure_nanoseconds([&] { expected = run_scan(server, plan, snapshot, nullptr); }));
  NYALA_CHECK(finalize_rows(source, actual) == finalize_rows(source, expected));
}

void print_samples(std::string_view title, std::map<QueryKind, QuerySamples> samples_by_kind) {
  const auto get_mean = [](const std::vector<double>& times) {
    return std::reduce(times.begin(), times.end()) / static_cast<double>(times.size()) / 1e3;
  };
  fmt::println("{:<18}{:>8}{:>10}{:>10}{:>10}{:>10}{:>10}", title, "count", "index us", "compared",
               "mean", "p50", "p99");
  for (auto& [kind, samples] : samples_by_kind) {
    std::vector<double>& times = samples.times;
    std::ranges::sort(times);
    fmt::println("{:<18}{:>8}{:>10.0f}{:>10.0f}{:>10.0f}{:>10.0f}{:>10.0f}", kind, times.size(),
                 get_mean(samples.index_times), get_mean(samples.compared_times), get_mean(times),
                 get_median(times) / 1e3, times[times.size() * 99 / 100] / 1e3);
  }
}

void run_portal(benchmark::State& state, const Scenario& scenario) {
  constexpr size_t kWarmUpQueryCount = 3000;
  constexpr size_t kQueryCount = 30'000;
  ShipmentStores server(scenario.shape);
  for (ColumnSchema& column : server.schema.columns) {
    column.is_indexed = column.name == "customer_id" || column.name == "tracking_code";
  }
  server.create_stores(server.schema);
  server.prepare_columns(kLoadedColumns);
  const auto copies = ClusteredCopies::create_copies(*server.context, {.limit_bytes = 1536 << 20});
  workload::EventGenerator generator =
      server.create_generator(scenario.active_share, scenario.is_scattered);
  const double queries_per_batch =
      scenario.queries_per_second * std::chrono::duration<double>(server.kBatchInterval).count();
  for (auto iteration : state) {
    std::map<QueryKind, QuerySamples> samples;
    Timestamp snapshot = server.now;
    for (size_t index = 0, batch_count = 0; index < kQueryCount; ++index) {
      if (index == kWarmUpQueryCount) print_samples("warm-up", std::exchange(samples, {}));
      while (static_cast<double>(batch_count) * queries_per_batch <= static_cast<double>(index)) {
        snapshot = server.now;
        server.apply_entries(server.encode_events(generator.generate_batch(batch_count++)));
      }
      const QueryKind kind = workload::draw_query_kind(workload::QueryMix::kPortal, server.random);
      workload::Query query = workload::draw_query(
          kind, server.dataset,
          generator.get_next_shipment_id(batch_count * server.shape.batch_row_count),
          server.random);
      if (scenario.has_uniform_customers) {
        query.customer_id =
            workload::get_customer_id(server.random.draw_below(workload::kCustomerCount));
      }
      run_query(server, query, snapshot, *copies, samples[kind]);
    }
    print_samples("afterwards", std::move(samples));
    state.counters["copy_bytes"] = static_cast<double>(copies->get_size_bytes());
  }
}

/// The tablets that one server leads. `full` needs about 5 GB of memory and 3 GB of disk.
constexpr StoreShape kFull{50, 1'000'000, 17};
constexpr StoreShape kDense{8, 625'000, 167};

BENCHMARK_CAPTURE(run_portal, full, {kFull, 0.006, 10'000})->Iterations(1);
BENCHMARK_CAPTURE(run_portal, full_scattered, {kFull, 0.006, 10'000, true})->Iterations(1);
BENCHMARK_CAPTURE(run_portal, full_uniform, {kFull, 0.006, 10'000, false, true})->Iterations(1);
BENCHMARK_CAPTURE(run_portal, dense_5000, {kDense, 2.0 / 30, 5000})->Iterations(1);
BENCHMARK_CAPTURE(run_portal, dense_300, {kDense, 2.0 / 30, 300})->Iterations(1);

}  // namespace
}  // namespace nyala
