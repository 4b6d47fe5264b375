// Reads past the capacity of each resource, and reads that are slow for other reasons.
#include <list>

#include "client/admission/read_admission.h"
#include "client/query.h"
#include "client/shared_client.h"
#include "exec/expression_builder.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using client_internal::ReadAdmission;

constexpr int64_t kRowCount = 600;
constexpr Duration kMaxRejectionTime = 250ms;
/// An overload is detected, and its backlog has ended, within this time.
constexpr Duration kSettlingTime = 2s;
constexpr Duration kMeasuredTime = 3s;

/// Open-loop reads of one kind, and their outcomes.
struct Load {
  double rate = 0;
  /// Returns the number of rows.
  std::function<void(Callback<size_t>)> start_read;
  size_t expected_row_count = 0;

  double due_count = 0;
  size_t running_count = 0;
  size_t completed_count = 0;
  size_t rejected_count = 0;
  size_t max_running_count = 0;
  Duration max_latency{};
  Duration max_rejection_time{};
};

size_t count_rows(const std::vector<ColumnBatch>& batches) {
  size_t row_count = 0;
  for (const ColumnBatch& batch : batches) row_count += batch.row_count;
  return row_count;
}

class AdmissionTest : public ClientTest {
 protected:
  AdmissionTest() {
    cluster_options_.tserver_count = 3;
    client_options_.views.min_row_count = 0;
  }
  void SetUp() override {
    CreateTable definition = make_count_table(6);
    definition.schema.columns[1].is_indexed = true;
    start_cluster(definition);
    increment_rows(0, kRowCount);
    increment_rows(0, 1);
  }

  /// With a `cpu_share` below 1, the threads wait for the disk in the rest of their time.
  void set_task_times(Duration task_time, double cpu_share = 1) {
    for (SimulatedNode& node : cluster_->get_tservers())
      node.get_machine().set_scan_task_time(task_time, cpu_share);
  }

  Expression get_column(size_t index) const {
    return make_column_reference(table_->schema.columns[index]);
  }
  /// It returns 2 rows.
  ScanPlan make_aggregation(bool allows_cache) const {
    return {.projections = {get_column(1)},
            .aggregates = {{}},
            .is_aggregation = true,
            .allows_scan_cache = allows_cache};
  }
  ScanPlan make_lookup(size_t column_index, int64_t value) const {
    ScanPlan plan = make_plan();
    plan.filter = make_comparison(ExpressionKind::kEqual, get_column(column_index), value);
    return plan;
  }

  Load& add_scans(double rate, const ScanPlan& plan, size_t row_count,
                  const ScanOptions& options = {}) {
    const auto start_scan = [this, plan, options](Callback<size_t> on_done) {
      client_->collect_rows(
          table_, plan, options, [on_done = std::move(on_done)](Result<ScanResult> result) mutable {
            on_done(result.transform([](const auto& rows) { return count_rows(rows.batches); }));
          });
    };
    return loads_.emplace_back(rate, start_scan, row_count);
  }

  void start_read(Load& load) {
    load.max_running_count = std::max(load.max_running_count, ++load.running_count);
    load.start_read([this, &load, start_time = get_time()](const Result<size_t>& row_count) {
      --load.running_count;
      ++(row_count ? load.completed_count : load.rejected_count);
      Duration& max_time = row_count ? load.max_latency : load.max_rejection_time;
      max_time = std::max(max_time, get_time() - start_time);
      if (row_count) {
        EXPECT_EQ(*row_count, load.expected_row_count);
      } else {
        EXPECT_EQ(row_count.error().code, ErrorCode::kResourceExhausted)
            << row_count.error().message;
      }
    });
  }

  /// Keeps at most `pool_size` reads of each load running.
  void run_loads(Duration duration, size_t pool_size = SIZE_MAX) {
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;
         get_simulation().run_for(1ms)) {
      for (Load& load : loads_) {
        for (load.due_count += load.rate / 1000; load.due_count >= 1; --load.due_count) {
          if (load.running_count < pool_size) start_read(load);
        }
      }
    }
  }

  void finish_loads() {
    wait_until([&] {
      return std::ranges::all_of(loads_, [](const Load& load) { return load.running_count == 0; });
    });
  }

  void reset_outcomes(Load& load) const {
    load = {load.rate, load.start_read, load.expected_row_count, 0, load.running_count};
  }

  /// Returns the reads per second of a pool of connections that is too small for a rejection.
  double measure_capacity(Load& load, size_t pool_size = ReadAdmission::kSmallBacklogCount - 1) {
    load.rate = 10'000;
    run_loads(500ms, pool_size);
    load.completed_count = 0;
    run_loads(2s, pool_size);
    const double capacity = static_cast<double>(load.completed_count) / 2;
    finish_loads();
    EXPECT_EQ(load.rejected_count, 0);
    get_simulation().run_for(10s);
    return capacity;
  }

  /// Offers three times the capacity, and then half of it.
  void check_overload(Load& load, double capacity, Duration max_latency) {
    load.rate = 3 * capacity;
    run_loads(kSettlingTime);
    reset_outcomes(load);
    run_loads(kMeasuredTime);
    EXPECT_GE(load.completed_count, 0.9 * capacity * (kMeasuredTime / 1s));
    EXPECT_LE(load.completed_count, 1.2 * capacity * (kMeasuredTime / 1s));
    EXPECT_LE(load.max_rejection_time, kMaxRejectionTime);
    EXPECT_LE(load.max_latency, max_latency);
    load.rate = capacity / 2;
    run_loads(1s);
    reset_outcomes(load);
    run_loads(1s);
    finish_loads();
    EXPECT_EQ(load.rejected_count, 0);
  }

  std::list<Load> loads_;
};

TEST_F(AdmissionTest, rejects_the_scans_past_the_cpu_time_of_the_servers) {
  set_task_times(8ms);
  Load& scans = add_scans(0, make_aggregation(/*allows_cache=*/false), 2);
  check_overload(scans, measure_capacity(scans), 500ms);
}

TEST_F(AdmissionTest, rejects_scans_at_a_given_snapshot_only_if_the_caller_allows_it) {
  set_task_times(8ms);
  const Snapshot snapshot = get_latest_snapshot();
  const ScanPlan plan = make_aggregation(/*allows_cache=*/false);
  Load& scans = add_scans(0, plan, 2, {.snapshot = snapshot, .may_reject = true});
  const double capacity = measure_capacity(scans);
  const Load& exports = add_scans(20, plan, 2, {.snapshot = snapshot});
  check_overload(scans, capacity - 20, 600ms);
  EXPECT_EQ(exports.rejected_count, 0);
}

TEST_F(AdmissionTest, rejects_the_row_streams_past_the_capacity) {
  set_task_times(2ms);
  Load& streams = add_scans(0, make_plan(), kRowCount);
  check_overload(streams, measure_capacity(streams), 600ms);
}

TEST_F(AdmissionTest, rejects_the_distributed_queries_past_the_capacity) {
  set_task_times(4ms);
  const QueryOptions options{.snapshot = get_latest_snapshot(), .may_reject = true};
  const QueryPlan plan{{{TableNode{0, make_aggregation(/*allows_cache=*/false)}}}};
  const auto start_query = [&](Callback<size_t> on_done) {
    client_->run_query(
        {table_}, plan, options,
        [on_done = std::move(on_done)](Result<QueryResult> result) mutable {
          on_done(result.transform([](const auto& rows) { return count_rows(rows.batches); }));
        });
  };
  Load& queries = loads_.emplace_back(0, start_query, 2);
  check_overload(queries, measure_capacity(queries), 600ms);
}

TEST_F(AdmissionTest, rejects_lookups_that_wait_for_the_disk_and_not_the_reads_beside_them) {
  const Load& dashboards = add_scans(20, make_aggregation(/*allows_cache=*/true), 2);
  const Load& point_reads = add_scans(200, make_lookup(0, 7), 1);
  ScanPlan plan = make_lookup(1, 2);
  plan.aggregates = {{}};
  plan.is_aggregation = true;
  plan.allows_scan_cache = false;
  Load& lookups = add_scans(1000, plan, 1);
  run_loads(1s);
  set_task_times(1ms, /*cpu_share=*/0.1);
  run_loads(2 * kSettlingTime);
  EXPECT_EQ(dashboards.rejected_count + point_reads.rejected_count, 0);
  for (Load& load : loads_) reset_outcomes(load);
  run_loads(kMeasuredTime);
  finish_loads();
  EXPECT_GT(lookups.completed_count, 50 * (kMeasuredTime / 1s));
  EXPECT_GT(lookups.rejected_count, 800 * (kMeasuredTime / 1s));
  EXPECT_LE(lookups.max_rejection_time, kMaxRejectionTime);
  EXPECT_LT(lookups.max_running_count, 64);
  EXPECT_EQ(dashboards.rejected_count + point_reads.rejected_count, 0);
  EXPECT_LT(dashboards.max_latency, 500ms);
  EXPECT_LT(point_reads.max_latency, 500ms);
}

TEST_F(AdmissionTest, the_rounds_of_a_view_pass_a_backlog_of_other_scans) {
  Load& dashboards = add_scans(20, make_aggregation(/*allows_cache=*/true), 2);
  run_loads(1s);
  set_task_times(2ms);
  Load& scans = add_scans(0, make_aggregation(/*allows_cache=*/false), 2);
  std::list<Client> clients;
  for (size_t count = 0; count < 16; ++count) {
    Client& client = clients.emplace_back(*environment_, client_options_);
    for (size_t index = 0; index < 32; ++index)
      client.collect_rows(table_, make_aggregation(/*allows_cache=*/false), {}, [](const auto&) {});
  }
  run_loads(10ms);
  start_read(scans);
  reset_outcomes(dashboards);
  run_loads(200ms);
  finish_loads();
  EXPECT_GT(scans.max_latency, 200ms);
  EXPECT_GT(dashboards.completed_count, 0);
  EXPECT_LT(dashboards.max_latency, 50ms);
}

TEST_F(AdmissionTest, rejects_no_combined_lookups_for_a_delay_that_they_do_not_cause) {
  Load& lookups = add_scans(400, make_lookup(1, 2), 1);
  run_loads(1s);
  find_leader(0).get_machine().set_executor_delay(200ms);
  run_loads(2 * kSettlingTime);
  finish_loads();
  EXPECT_GT(lookups.max_latency, 200ms);
  EXPECT_EQ(lookups.rejected_count, 0);
}

TEST_F(AdmissionTest, rejects_the_combined_lookups_past_the_capacity) {
  get_simulation().set_bandwidth("client", 2e5);
  ScanPlan plan = make_lookup(1, 1);
  plan.limit = 10;
  Load& lookups = add_scans(3000, plan, 10);
  run_loads(kSettlingTime);
  reset_outcomes(lookups);
  run_loads(kSettlingTime);
  finish_loads();
  EXPECT_GT(lookups.rejected_count, lookups.completed_count);
  EXPECT_LE(lookups.max_rejection_time, kMaxRejectionTime);
  EXPECT_LT(lookups.max_latency, 1s);
}

TEST_F(AdmissionTest, rejects_the_scans_whose_responses_the_client_cannot_receive) {
  get_simulation().set_bandwidth("client", 2e6);
  ScanPlan plan = make_plan();
  plan.limit = kRowCount;
  Load& scans = add_scans(0, plan, kRowCount);
  check_overload(scans, measure_capacity(scans), 600ms);
}

TEST_F(AdmissionTest, rejects_the_scans_past_the_capacity_of_their_view) {
  get_simulation().get_machine("client").set_scan_task_time(50ms, /*cpu_share=*/1);
  Load& scans = add_scans(1000, make_aggregation(/*allows_cache=*/true), 2);
  run_loads(kSettlingTime, ReadAdmission::kSmallBacklogCount);
  // A task of the view answers up to 32 scans.
  scans.rate = 3 * 32 * 20;
  run_loads(kSettlingTime);
  reset_outcomes(scans);
  run_loads(kMeasuredTime);
  finish_loads();
  EXPECT_GT(scans.rejected_count, scans.completed_count);
  EXPECT_GT(scans.completed_count, 0.7 * 32 * 20 * (kMeasuredTime / 1s));
  EXPECT_LE(scans.max_rejection_time, kMaxRejectionTime);
  EXPECT_LT(scans.max_latency, 1s);
}

TEST_F(AdmissionTest, rejects_the_scans_that_pile_up_during_the_build_of_their_view) {
  set_task_times(8ms);
  SimulatedMachine& machine = get_simulation().get_machine("client");
  machine.set_executor_delay(2s);
  Load& scans = add_scans(1000, make_aggregation(/*allows_cache=*/true), 2);
  run_loads(1500ms);
  EXPECT_GT(scans.rejected_count, 1000);
  EXPECT_LT(scans.running_count, 64);
  machine.set_executor_delay(0s);
  set_task_times(0s);
  run_loads(kSettlingTime);
  reset_outcomes(scans);
  run_loads(1s);
  finish_loads();
  EXPECT_EQ(scans.rejected_count, 0);
}

TEST_F(AdmissionTest, limits_the_row_streams_of_all_clients_of_a_shared_client_together) {
  set_task_times(2ms);
  const double capacity = measure_capacity(add_scans(0, make_plan(), kRowCount));
  loads_.clear();
  std::optional<SharedClient> shared_client;
  SimulatedMachine& machine = get_simulation().get_machine("shared");
  shared_client.emplace(machine.start_process([&] { shared_client.reset(); }), client_options_);
  check_ok(shared_client->start_listening("shared:1"));
  client_options_.shared_client = {"shared:1", "shared:1", {"shared:1"}};
  // Each client runs one read at a time, as a session does.
  std::list<Client> clients;
  std::vector<Client*> idle_clients;
  const auto start_stream = [&](Callback<size_t> on_done) {
    if (idle_clients.empty())
      idle_clients.push_back(&clients.emplace_back(*environment_, client_options_));
    Client* const client = idle_clients.back();
    idle_clients.pop_back();
    client->collect_rows(
        table_, make_plan(), {},
        [&, client, on_done = std::move(on_done)](Result<ScanResult> result) mutable {
          idle_clients.push_back(client);
          on_done(result.transform([](const auto& rows) { return count_rows(rows.batches); }));
        });
  };
  check_overload(loads_.emplace_back(0, start_stream, kRowCount), capacity, 600ms);
  clients.clear();
  machine.kill_process();
}

TEST_F(AdmissionTest, clients_that_each_run_one_scan_wait_before_their_snapshots) {
  set_task_times(8ms);
  const ScanPlan plan = make_aggregation(/*allows_cache=*/false);
  const double capacity = measure_capacity(add_scans(0, plan, 2));
  const auto client_count = static_cast<size_t>(capacity);
  std::list<Client> clients;
  std::map<Client*, std::unique_ptr<Scanner>> scanners;
  size_t completed_count = 0;
  Duration queue_wait{};
  std::function<void(Client&)> repeat_scan = [&](Client& client) {
    scanners[&client] = client.open_scanner(table_, plan, {});
    scanners[&client]->read_batch([&](const Result<std::optional<ColumnBatch>>& batch) {
      EXPECT_EQ(check_ok(batch)->row_count, 2);
      ++completed_count;
      queue_wait += scanners[&client]->get_timing().queue_wait;
      environment_->get_loop().post_task([&] { repeat_scan(client); });
    });
  };
  while (clients.size() < client_count)
    repeat_scan(clients.emplace_back(*environment_, client_options_));
  get_simulation().run_for(8s);
  completed_count = 0;
  queue_wait = {};
  get_simulation().run_for(4s);
  EXPECT_GE(completed_count, 0.9 * capacity * 4);
  // Each client gets one scan per second.
  EXPECT_LT(queue_wait / completed_count, 300ms);
  repeat_scan = [](Client&) {};
  get_simulation().run_for(4s);
  scanners.clear();
}

TEST_F(AdmissionTest, rejects_nothing_when_a_server_or_all_of_them_stall) {
  set_task_times(1ms);
  add_scans(500, make_aggregation(/*allows_cache=*/false), 2);
  add_scans(300, make_aggregation(/*allows_cache=*/true), 2);
  add_scans(300, make_lookup(1, 2), 1);
  add_scans(300, make_lookup(0, 7), 1);
  run_loads(500ms);
  for (const size_t paused_count : {1, 3}) {
    const auto nodes = cluster_->get_tservers() | std::views::take(paused_count);
    for (SimulatedNode& node : nodes) node.get_machine().set_paused(true);
    run_loads(1s);
    for (SimulatedNode& node : nodes) node.get_machine().set_paused(false);
    run_loads(2s);
  }
  find_leader(0).get_machine().cut_power();
  run_loads(2s);
  finish_loads();
  for (const Load& load : loads_) EXPECT_EQ(load.rejected_count, 0);
}

TEST_F(AdmissionTest, rejects_nothing_of_a_burst_or_of_a_small_pool_on_slow_servers) {
  set_task_times(20ms);
  Load& scans = add_scans(1000, make_aggregation(/*allows_cache=*/false), 2);
  for (size_t count = 0; count < 500; ++count) start_read(scans);
  finish_loads();
  set_task_times(500ms);
  run_loads(20s, ReadAdmission::kSmallBacklogCount);
  finish_loads();
  EXPECT_GT(client_->get_statistics().delayed_scan_count, 0);
  EXPECT_EQ(scans.rejected_count, 0);
}

TEST_F(AdmissionTest, does_not_lower_a_limit_for_slow_scans_that_ran_alone) {
  Load& scans = add_scans(0, make_aggregation(/*allows_cache=*/false), 2);
  for (const Duration task_time : {0ms, 1000ms, 1000ms, 1000ms}) {
    set_task_times(task_time);
    start_read(scans);
    finish_loads();
  }
  for (size_t count = 0; count < 16; ++count) start_read(scans);
  finish_loads();
  EXPECT_EQ(client_->get_statistics().delayed_scan_count, 0);
}

TEST_F(AdmissionTest, reports_an_outage_to_the_waiting_scans_within_their_timeout) {
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
  const MonotonicTime start_time = get_time();
  size_t pending_count = 200;
  for (size_t count = pending_count; count > 0; --count) {
    client_->collect_rows(table_, make_aggregation(/*allows_cache=*/false), {},
                          [&](const Result<ScanResult>& result) {
                            EXPECT_EQ(get_error_code(result), ErrorCode::kTimedOut);
                            --pending_count;
                          });
  }
  wait_until([&] { return pending_count == 0; });
  EXPECT_LT(get_time() - start_time, client_options_.default_timeout + 2s);
}

TEST_F(AdmissionTest, releases_the_permits_of_cancelled_scans) {
  const ScanPlan plan = make_aggregation(/*allows_cache=*/false);
  std::vector<std::unique_ptr<Scanner>> scanners;
  for (size_t count = 0; count < 200; ++count)
    scanners.push_back(client_->open_scanner(table_, plan, {}));
  const uint64_t delayed_count = client_->get_statistics().delayed_scan_count;
  ASSERT_GT(delayed_count, 0);
  scanners.clear();
  EXPECT_TRUE(collect_rows(plan));
  EXPECT_EQ(client_->get_statistics().delayed_scan_count, delayed_count);
}

}  // namespace
}  // namespace nyala
