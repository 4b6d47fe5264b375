// Gives one tablet server its share of the portal's traffic in the `full` profile: every request of
// six gateways, and a sixtieth of the rows and writes. Prints one line per second.
//
// Usage: server_share CLUSTER_DIRECTORY ROWS QUERIES_PER_SECOND SECONDS [KINDS [ROUND_MS [LIMIT]]]
// The cluster has one server, which `nyala bench --indexes --phase load` has loaded with ROWS rows.
// KINDS has "o" for customer_open, "s" for customer_summary and "c" for find_by_code.
// LIMIT is that of customer_open. With 2, a view loads as many rows as one of 60 servers supplies.
#include <algorithm>
#include <chrono>
#include <deque>
#include <mutex>
#include <thread>

#include "client/blocking_client.h"
#include "common/check.h"
#include "exec/expression_builder.h"
#include "workload/operations.h"
#include "workload/queries.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum ExpressionKind;
using Clock = std::chrono::steady_clock;
using workload::QueryKind;

constexpr uint64_t kServerCount = 60;
constexpr size_t kGatewayCount = 6;
constexpr size_t kSessionsPerGateway = 133;
constexpr std::array kKinds{QueryKind::kCustomerOpen, QueryKind::kCustomerSummary,
                            QueryKind::kFindByCode};
constexpr std::string_view kKindLetters = "osc";
constexpr Duration kWriteInterval = 4ms;

struct Run {
  ConnectOptions connect_options;
  workload::Dataset dataset;
  double queries_per_second = 0;
  std::string_view kind_letters;
  /// The queries of this interval start together, as the rounds of 60 servers would make them.
  Duration round_interval{};
  uint64_t open_limit = 0;
  Clock::time_point start_time;
  Clock::time_point end_time;

  std::atomic<uint64_t> next_shipment_id;
  std::atomic<uint64_t> view_hit_count = 0;
  std::atomic<uint64_t> call_count = 0;
  std::atomic<uint64_t> error_count = 0;
  std::mutex mutex;
  /// In milliseconds, by kind, since the last line.
  std::array<std::vector<double>, kKinds.size()> latencies;
};

struct Connection {
  explicit Connection(const ConnectOptions& options)
      : environment(check_ok(
            create_real_environment({.credentials_directory = options.credentials_directory}))),
        client(*environment, options.client) {
    client.open_table("shipments", [this](const Result<TableHandle>& opened) {
      table = check_ok(Result<TableHandle>(opened));
    });
    NYALA_CHECK(environment->get_loop().run_until([this] { return table != nullptr; }, 1min));
  }
  void wait_until(Clock::time_point time) const {
    environment->get_loop().run_until([] { return false; },
                                      std::max(time - Clock::now(), Duration()));
  }

  const std::unique_ptr<Environment> environment;
  Client client;
  TableHandle table;
};

ScanPlan draw_code_lookup(const Run& run, const Schema& schema, Random& random) {
  const uint64_t rank =
      workload::ZipfDistribution(kServerCount * run.dataset.get_recent_row_count())
          .get_rank(random.draw_fraction());
  const uint64_t position = kServerCount * run.next_shipment_id - 1 - rank;
  // The rows of the other servers have IDs beyond the table.
  const workload::Query query{.kind = QueryKind::kFindByCode,
                              .shipment_id = position % kServerCount == 0 ? position / kServerCount
                                                                          : position + (1UL << 40)};
  ScanPlan plan = check_ok(make_projection_plan(schema, {}));
  plan.filter = make_comparison(kEqual, make_column_reference(*schema.find_column("tracking_code")),
                                workload::get_query_parameters(query, run.dataset)[0]);
  return plan;
}

ScanPlan draw_plan(const Run& run, const Schema& schema, QueryKind kind, Random& random) {
  if (kind == QueryKind::kFindByCode) return draw_code_lookup(run, schema, random);
  const auto get_column = [&](std::string_view name) {
    return make_column_reference(*schema.find_column(name));
  };
  const workload::Query query =
      workload::draw_query(kind, run.dataset, run.next_shipment_id, random);
  const Expression status = get_column("status");
  ScanPlan plan{.filter = make_predicate(
                    kAnd, {make_comparison(kGreaterOrEqual, get_column("created_at"),
                                           run.dataset.get_creation_time(query.first_recent_id)),
                           make_comparison(kEqual, get_column("customer_id"), query.customer_id)})};
  if (kind == QueryKind::kCustomerOpen) {
    plan.filter->arguments.push_back(make_comparison(kNotEqual, status, "delivered"));
    plan.projections = {get_column("eta"), get_column("shipment_id"), get_column("tracking_code"),
                        status, get_column("destination_city")};
    plan.sort_keys = {{0}, {1}};
    plan.limit = run.open_limit;
  } else {
    plan.projections = {status};
    plan.aggregates = {{}, {AggregateKind::kSum, get_column("charge")}};
    plan.is_aggregation = true;
  }
  return plan;
}

void run_gateway(Run& run, size_t gateway_index) {
  Connection connection(run.connect_options);
  Random random(gateway_index + Clock::now().time_since_epoch().count());
  const double round_query_count = run.queries_per_second / kGatewayCount *
                                   std::chrono::duration<double>(run.round_interval).count();
  // The due times of the queries that wait for a session.
  std::deque<Clock::time_point> due_times;
  size_t running_count = 0;
  double due_count = 0;
  ClientStatistics previous;
  const auto start_query = [&](size_t index, Clock::time_point due_time,
                               std::optional<Snapshot> snapshot) {
    connection.client.collect_rows(
        connection.table, draw_plan(run, connection.table->schema, kKinds[index], random),
        {.snapshot = std::move(snapshot)}, [&, index, due_time](const Result<ScanResult>& result) {
          --running_count;
          run.error_count += result ? 0 : 1;
          const std::scoped_lock lock(run.mutex);
          run.latencies[index].push_back((Clock::now() - due_time) / 1.0ms);
        });
  };
  for (auto time = run.start_time + run.round_interval * gateway_index / kGatewayCount;
       time < run.end_time; time += run.round_interval) {
    connection.wait_until(time);
    for (due_count += round_query_count; due_count >= 1; --due_count) due_times.push_back(time);
    // As a gateway would reject them.
    for (; !due_times.empty() && due_times.front() + 1s < time; ++run.error_count)
      due_times.pop_front();
    std::vector<std::move_only_function<void(const Snapshot&)>> lookups;
    for (; !due_times.empty() && running_count < kSessionsPerGateway; due_times.pop_front()) {
      const size_t index = random.draw_below(kKinds.size());
      if (!run.kind_letters.contains(kKindLetters[index])) continue;
      ++running_count;
      if (kKinds[index] == QueryKind::kFindByCode) {
        lookups.emplace_back(std::bind_front(start_query, index, due_times.front()));
      } else {
        start_query(index, due_times.front(), std::nullopt);
      }
    }
    // A client does not batch the lookups of the latest snapshot if one server has all tablets.
    if (!lookups.empty()) {
      connection.client.get_latest_snapshot(
          std::array{SnapshotTarget{connection.table}},
          [lookups = std::move(lookups)](Result<Snapshot> snapshot) mutable {
            for (auto& start_lookup : lookups) start_lookup(check_ok(auto(snapshot)));
          });
    }
    const ClientStatistics statistics = connection.client.get_statistics();
    run.view_hit_count += statistics.view_hit_count - previous.view_hit_count;
    run.call_count += statistics.call_count - previous.call_count;
    previous = statistics;
  }
}

void run_writer(Run& run) {
  constexpr uint64_t kBatchRowCount = 17;
  Connection connection(run.connect_options);
  const workload::WriteMixOptions options{.batch_row_count = kBatchRowCount,
                                          .active_row_count = 18'000'000 / kServerCount};
  workload::EventGenerator generator(run.dataset, options, 0, 1);
  const auto session = connection.client.create_session();
  uint64_t batch_index = 0;
  while (generator.get_next_shipment_id(batch_index * kBatchRowCount) < run.next_shipment_id)
    ++batch_index;
  for (auto time = run.start_time; time < run.end_time; time += kWriteInterval, ++batch_index) {
    connection.wait_until(time);
    const auto batches = workload::make_write_batches(run.dataset, connection.table->schema,
                                                      generator.generate_batch(batch_index));
    check_ok(session->submit_write(connection.table, batches, {}, [](const WriteResult&) {}));
    run.next_shipment_id = generator.get_next_shipment_id((batch_index + 1) * kBatchRowCount);
  }
}

/// An earlier run has inserted rows, and only later operations pass the guards of its updates.
uint64_t read_next_shipment_id(const ConnectOptions& options) {
  const auto client = check_ok(BlockingClient::create_client(options));
  const TableHandle table = check_ok(client->open_table("shipments"));
  const ScanPlan plan{.projections = {make_column_reference(table->schema.columns[0])},
                      .sort_keys = {{.is_descending = true}},
                      .limit = 1};
  return check_ok(client->collect_rows(table, plan)).batches.at(0).columns[0].get_int64(0) + 1;
}

void print_line(Run& run, Duration elapsed_time) {
  std::unique_lock lock(run.mutex);
  auto latencies = std::exchange(run.latencies, {});
  lock.unlock();
  fmt::print("{:3} s", elapsed_time / 1s);
  for (size_t index = 0; index < kKinds.size(); ++index) {
    std::vector<double>& samples = latencies[index];
    const size_t count = samples.size();
    if (samples.empty()) samples.push_back(0);
    std::ranges::sort(samples);
    fmt::print("  {}: {:5} {:6.1f}/{:<6.1f}", kKindLetters[index], count, samples[count / 2],
               samples[count * 99 / 100]);
  }
  fmt::println("  view_answers={} calls={} errors={}", run.view_hit_count.exchange(0),
               run.call_count.exchange(0), run.error_count.exchange(0));
  std::fflush(stdout);
}

}  // namespace
}  // namespace nyala

int main(int argument_count, char** arguments) {
  using namespace nyala;
  if (argument_count < 5) {
    fmt::println(stderr,
                 "usage: server_share CLUSTER_DIRECTORY ROWS QUERIES_PER_SECOND SECONDS "
                 "[KINDS [ROUND_MS [LIMIT]]]");
    return EXIT_FAILURE;
  }
  const ConnectOptions connect_options = check_ok(read_cluster_directory(arguments[1]));
  const uint64_t next_shipment_id = read_next_shipment_id(connect_options);
  const Clock::time_point start_time = Clock::now() + 500ms;
  Run run{.connect_options = connect_options,
          .dataset = {1, std::stoull(arguments[2])},
          .queries_per_second = std::stod(arguments[3]),
          .kind_letters = argument_count > 5 ? arguments[5] : kKindLetters,
          .round_interval = 1ms * (argument_count > 6 ? std::stoi(arguments[6]) : 6),
          .open_limit = argument_count > 7 ? std::stoull(arguments[7]) : 2,
          .start_time = start_time,
          .end_time = start_time + 1s * std::stoi(arguments[4]),
          .next_shipment_id = next_shipment_id};
  run.connect_options.client.views.limit_bytes = size_t{4} << 30;
  std::vector<std::jthread> threads;
  threads.emplace_back(run_writer, std::ref(run));
  for (size_t index = 0; index < kGatewayCount; ++index)
    threads.emplace_back(run_gateway, std::ref(run), index);
  for (auto time = start_time + 1s; time <= run.end_time; time += 1s) {
    std::this_thread::sleep_until(time);
    print_line(run, time - start_time);
  }
}
