// The CPU time of the benchmark's queries on one server of a profile, during its writes,
// on one thread. It compares plain cursors, a BlockScan, and one with a scan cache at the
// same snapshots, and checks that their answers agree. It needs about 3 GB of memory.
#include <benchmark/benchmark.h>

#include <map>
#include <numeric>

#include "exec/block_scan.h"
#include "shipment_stores.h"
#include "workload/queries.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum ExpressionKind;
using enum AggregateKind;
using workload::QueryKind;

/// The tablets that one server leads.
struct Profile {
  StoreShape shape;
  double active_share = 0;
};

/// A sixtieth of 3 billion rows and of 250,000 writes per second.
constexpr Profile kFull{{50, 1'000'000, 17}, 0.006};
/// A sixth and a sixtieth of 30 million rows, of which 2 million are active.
constexpr Profile kDense{{8, 625'000, 167}, 2.0 / 30};
constexpr Profile kWide{{50, 10'000, 17}, 2.0 / 30};

Expression make_country_lookup(const ShipmentStores& server) {
  constexpr auto kDepotCount = static_cast<int64_t>(workload::kDepotCount);
  std::vector<Value> values(2 * kDepotCount);
  for (int64_t depot = 0; depot < kDepotCount; ++depot) {
    values[depot] = depot + 1;
    values[kDepotCount + depot] = fmt::format("country {}", depot % 20);
  }
  return make_operation(kLookup, {TypeKind::kText}, {server.make_column("depot_id")}, values);
}

ScanPlan make_plan(const ShipmentStores& server, const workload::Query& query) {
  const auto get_column = [&](std::string_view name) { return server.make_column(name); };
  const Expression status = get_column("status");
  const Expression eta = get_column("eta");
  const Expression promised_at = get_column("promised_at");
  const Expression is_open = make_comparison(kNotEqual, status, "delivered");
  ScanPlan plan{.filter = make_predicate(kAnd, {}), .is_aggregation = true};
  std::vector<Expression>& conjuncts = plan.filter->arguments;
  if (query.kind != QueryKind::kAllTime) {
    conjuncts.push_back(make_comparison(kGreaterOrEqual, get_column("created_at"),
                                        server.dataset.get_creation_time(query.first_recent_id)));
  }
  if (query.kind == QueryKind::kLateByHour) {
    constexpr int64_t kHour = std::chrono::microseconds(1h).count();
    const Expression delay =
        make_operation(kCast, {TypeKind::kInt64},
                       {make_operation(kSubtract, {TypeKind::kInterval}, {eta, promised_at})});
    conjuncts.push_back(make_predicate(kGreater, {eta, promised_at}));
    plan.projections = {get_column("carrier"), make_operation(kDateBin, promised_at.type,
                                                              {promised_at}, {kHour, int64_t{0}})};
    plan.aggregates = {{}, {kSum, delay}, {kCount, delay}};
  } else if (query.kind == QueryKind::kTopCustomers) {
    conjuncts.push_back(is_open);
    plan.projections = {get_column("customer_id")};
    plan.aggregates = {{kSum, get_column("charge")}};
    plan.sort_keys = {{1, true}, {0}};
    plan.limit = 20;
  } else if (query.kind == QueryKind::kCustomerOpen) {
    conjuncts.push_back(make_comparison(kEqual, get_column("customer_id"), query.customer_id));
    conjuncts.push_back(is_open);
    plan.projections = {eta, get_column("shipment_id"), status, get_column("carrier")};
    plan.is_aggregation = false;
    plan.sort_keys = {{0}, {1}};
    plan.limit = 50;
  } else if (query.kind == QueryKind::kDepotJoin) {
    plan.projections = {make_country_lookup(server)};
    plan.aggregates = {{}, {kCountDistinct, get_column("truck_id")}};
  } else {
    std::vector<Value> regions;
    for (const uint8_t index : query.region_indexes)
      regions.emplace_back(std::string(workload::kRegions[index]));
    conjuncts.push_back(make_predicate(kIn, {get_column("region")}, regions));
    plan.projections = {status};
    plan.aggregates = {{}, {kSum, get_column("weight_kg")}, {kMax, eta}};
  }
  return plan;
}

struct ScanOutcome {
  std::string partial_result;
  ScanCounters counters;
};

ScanOutcome run_block_scan(const ShipmentStores& server,
                           const std::shared_ptr<const CompiledPlan>& plan, Timestamp timestamp,
                           ScanCache* cache) {
  const RowSelection selection{.is_descending = prefers_descending_order(get_scan_plan(*plan))};
  exec::DirectoryList directories;
  for (const auto& store : server.stores) {
    directories.push_back(check_ok(store->open_snapshot(timestamp))->open_directory(selection));
  }
  BlockScan scan(plan, std::move(directories),
                 {.cache = cache, .is_descending = selection.is_descending});
  ScanExecutor executor(plan);
  for (BlockScan::Worker worker(scan); !check_ok(worker.run_step(executor, 32));) continue;
  ScanCounters counters = scan.get_counters();
  counters.scanned_row_count += executor.get_counters().scanned_row_count;
  return {executor.take_partial_result(), counters};
}

double get_mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

/// CPU nanoseconds, and the rows of the scans with a cache.
struct QuerySamples {
  std::vector<double> cached_times;
  /// These three are of the same queries.
  std::vector<double> compared_cached_times;
  std::vector<double> uncached_times;
  std::vector<double> cursor_times;
  double hit_row_count = 0;
  double scanned_row_count = 0;
};

enum class Parameters : uint8_t {
  kBenchmark,
  /// A further conjunct has a new constant in each query.
  kUnique,
  /// The recent rows start at a random one of the newest third.
  kRandomWindow,
  kPruningAll,
};

struct Scenario {
  double queries_per_second = 0;
  Duration duration{};
  Parameters parameters = Parameters::kBenchmark;
  bool is_scattered = false;
  /// One query in this many also runs without the cache.
  size_t comparison_interval = 1;
};

class DashboardServer {
 public:
  explicit DashboardServer(const Profile& profile) : profile_(profile), server_(profile.shape) {
    server_.prepare_columns({"shipment_id", "status", "region", "carrier", "created_at",
                             "promised_at", "eta", "truck_id", "customer_id", "depot_id",
                             "weight_kg", "event_seq", "charge"});
  }

  /// The first fifth of the time fills the cache, and is not measured.
  std::map<QueryKind, QuerySamples> run_scenario(const Scenario& scenario) {
    constexpr size_t kBatchesPerFlush = 30s / ShipmentStores::kBatchInterval;
    const double queries_per_batch =
        scenario.queries_per_second * std::chrono::duration<double>(server_.kBatchInterval).count();
    workload::EventGenerator generator =
        server_.create_generator(profile_.active_share, scenario.is_scattered);
    ScanCache cache({.limit_bytes = size_t{192} << 20});
    std::map<QueryKind, QuerySamples> samples;
    const size_t batch_count = scenario.duration / ShipmentStores::kBatchInterval;
    double due_query_count = 0;
    for (size_t batch = 0; batch < batch_count; ++batch, ++batch_index_) {
      if (batch == batch_count / 5) samples.clear();
      const Timestamp snapshot = server_.now;
      server_.apply_entries(server_.encode_events(generator.generate_batch(batch_index_)));
      if (batch_index_ % kBatchesPerFlush == 0) server_.run_maintenance();
      const uint64_t next_id =
          generator.get_next_shipment_id(batch_index_ * server_.shape.batch_row_count);
      for (due_query_count += queries_per_batch; due_query_count >= 1; --due_query_count) {
        const QueryKind kind =
            workload::draw_query_kind(workload::QueryMix::kDashboard, server_.random);
        if (kind == QueryKind::kTrack) continue;
        const bool is_compared =
            samples[kind].cached_times.size() % scenario.comparison_interval == 0;
        run_query(draw_plan(kind, scenario.parameters, next_id), snapshot, cache, is_compared,
                  samples[kind]);
      }
    }
    cache_bytes = cache.get_size_bytes();
    return samples;
  }

  size_t cache_bytes = 0;

 private:
  ScanPlan draw_plan(QueryKind kind, Parameters parameters, uint64_t next_id) {
    workload::Query query = workload::draw_query(kind, server_.dataset, next_id, server_.random);
    if (parameters == Parameters::kRandomWindow) {
      query.first_recent_id = next_id - server_.random.draw_below(next_id / 3);
    } else if (parameters == Parameters::kPruningAll) {
      query = {.region_indexes = query.region_indexes, .first_recent_id = 2 * next_id};
    }
    ScanPlan plan = make_plan(server_, query);
    if (parameters == Parameters::kUnique) {
      plan.filter->arguments.push_back(
          make_comparison(kNotEqual, server_.make_column("weight_kg"), ++unique_weight_));
    }
    return plan;
  }

  void run_query(const ScanPlan& source, Timestamp snapshot, ScanCache& cache, bool is_compared,
                 QuerySamples& samples) {
    const auto plan = check_ok(compile_scan_plan(source, server_.schema));
    ScanOutcome cached;
    std::string uncached_result;
    std::string cursor_result;
    std::vector<std::function<void()>> runs{[&] {
      samples.cached_times.push_back(
          measure_nanoseconds([&] { cached = run_block_scan(server_, plan, snapshot, &cache); }));
    }};
    if (is_compared) {
      runs.emplace_back([&] {
        samples.uncached_times.push_back(measure_nanoseconds([&] {
          uncached_result = run_block_scan(server_, plan, snapshot, nullptr).partial_result;
        }));
      });
      runs.emplace_back([&] {
        samples.cursor_times.push_back(measure_nanoseconds(
            [&] { cursor_result = server_.execute_plan(plan, snapshot).take_partial_result(); }));
      });
    }
    // The first run leaves data in the processor's caches for the others.
    std::ranges::shuffle(runs, server_.random);
    for (const auto& run : runs) run();
    samples.hit_row_count += static_cast<double>(cached.counters.cached_row_count);
    samples.scanned_row_count += static_cast<double>(cached.counters.scanned_row_count);
    if (!is_compared) return;
    samples.compared_cached_times.push_back(samples.cached_times.back());
    const auto expected = finalize_rows(source, cursor_result);
    NYALA_CHECK(finalize_rows(source, cached.partial_result) == expected);
    NYALA_CHECK(finalize_rows(source, uncached_result) == expected);
  }

  const Profile profile_;
  ShipmentStores server_;
  size_t batch_index_ = 0;
  int64_t unique_weight_ = 1000;
};

/// Returns the server of the previous scenario, if that has the same profile.
DashboardServer& load_server(const Profile* profile) {
  static const Profile* loaded_profile = nullptr;
  static std::optional<DashboardServer> server;
  if (std::exchange(loaded_profile, profile) != profile) server.emplace(*profile);
  return *server;
}

void run_dashboards(benchmark::State& state, const Profile* profile, Scenario scenario) {
  DashboardServer& server = load_server(profile);
  for (auto iteration : state) {
    fmt::println("{:<16}{:>8}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}", "CPU us", "count",
                 "cursors", "no cache", "compared", "cache", "p50", "p99", "hit rate");
    for (auto& [kind, samples] : server.run_scenario(scenario)) {
      std::vector<double>& times = samples.cached_times;
      std::ranges::sort(times);
      const double row_count = std::max(1.0, samples.hit_row_count + samples.scanned_row_count);
      fmt::println("{:<16}{:>8}{:>10.0f}{:>10.0f}{:>10.0f}{:>10.0f}{:>10.0f}{:>10.0f}{:>10.3f}",
                   kind, times.size(), get_mean(samples.cursor_times) / 1e3,
                   get_mean(samples.uncached_times) / 1e3,
                   get_mean(samples.compared_cached_times) / 1e3, get_mean(times) / 1e3,
                   get_median(times) / 1e3, times[times.size() * 99 / 100] / 1e3,
                   samples.hit_row_count / row_count);
    }
    state.counters["cache_bytes"] = static_cast<double>(server.cache_bytes);
  }
}

// The scenarios of a profile share one table, and the scattered one changes it for those that
// follow.
BENCHMARK_CAPTURE(run_dashboards, pruning_all, &kFull, {100, 2s, Parameters::kPruningAll})
    ->Iterations(1);
BENCHMARK_CAPTURE(run_dashboards, rate_20, &kFull, {20, 60s, Parameters::kBenchmark, false, 8})
    ->Iterations(1);
BENCHMARK_CAPTURE(run_dashboards, rate_600, &kFull, {600, 10s, Parameters::kBenchmark, false, 50})
    ->Iterations(1);
BENCHMARK_CAPTURE(run_dashboards, unique, &kFull, {20, 20s, Parameters::kUnique})->Iterations(1);
BENCHMARK_CAPTURE(run_dashboards, random_window, &kFull,
                  {20, 40s, Parameters::kRandomWindow, false, 3})
    ->Iterations(1);
BENCHMARK_CAPTURE(run_dashboards, scattered, &kFull, {20, 40s, Parameters::kBenchmark, true, 2})
    ->Iterations(1);
BENCHMARK_CAPTURE(run_dashboards, dense_100, &kDense, {100, 10s, Parameters::kBenchmark, false, 10})
    ->Iterations(1);
BENCHMARK_CAPTURE(run_dashboards, dense_4000, &kDense,
                  {4000, 3s, Parameters::kBenchmark, false, 100})
    ->Iterations(1);
BENCHMARK_CAPTURE(run_dashboards, dense_scattered, &kDense,
                  {4000, 2s, Parameters::kBenchmark, true, 100})
    ->Iterations(1);
BENCHMARK_CAPTURE(run_dashboards, wide_100, &kWide, {100, 10s, Parameters::kBenchmark, false, 10})
    ->Iterations(1);
BENCHMARK_CAPTURE(run_dashboards, wide_1000, &kWide,
                  {1000, 10s, Parameters::kBenchmark, false, 100})
    ->Iterations(1);
BENCHMARK_CAPTURE(run_dashboards, wide_scattered, &kWide,
                  {1000, 10s, Parameters::kBenchmark, true, 100})
    ->Iterations(1);

}  // namespace
}  // namespace nyala
