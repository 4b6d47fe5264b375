// Distributed queries: their rows under every way of moving data, and their failures.
#include "client/query.h"

#include <gtest/gtest-spi.h>

#include "exec/expression_builder.h"
#include "exec/query/query_validation.h"
#include "protocol/query_protocol.h"
#include "scenario/client/client_fixture.h"
#include "support/harness/random_queries.h"

namespace nyala {
namespace {

constexpr Type kInteger{TypeKind::kInt64};
/// Every stage keeps its output on the servers, and every join is partitioned.
constexpr QueryThresholds kExchangeThresholds{
    .inline_bytes = 0, .single_task_bytes = 0, .broadcast_row_count = 0, .client_row_count = 0};

class RandomQueryTest : public ClientTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(RandomQueryTest, returns_the_rows_of_a_single_task) {
  const uint64_t seed = GetParam();
  cluster_options_.simulation.seed = seed;
  cluster_options_.tserver_count = std::array{1, 3, 3, 4, 7}[seed % 5];
  CreateTable unused_table = make_count_table(1);
  unused_table.replication_factor = 1;
  start_cluster(unused_table);
  Random random(seed);
  const std::vector<RandomQueryTable> tables = make_query_tables(random);
  std::vector<TableHandle> handles;
  std::vector<SnapshotTarget> targets;
  for (RandomQueryTable table : tables) {
    table.definition.replication_factor = cluster_options_.tserver_count == 1 ? 1 : 3;
    table_ = check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->create_table(table.definition, on_result); }));
    ASSERT_FALSE(write_batches({table.rows}).error);
    targets.push_back({handles.emplace_back(table_)});
  }
  const Snapshot snapshot = check_ok(run_operation<Snapshot>(
      [&](auto on_result) { client_->get_latest_snapshot(targets, on_result); }));
  for (size_t index = 0; index < 150; ++index) {
    if (index >= 50 && index % 20 == 10) {
      // The splits finish during later queries, whose snapshot and routes precede them.
      check_ok(run_operation<void>([&](auto on_result) {
        client_->set_tablet_count(handles[index / 20 % handles.size()]->name, index / 10,
                                  on_result);
      }));
    }
    if (index >= 50) get_simulation().run_for(100ms);
    const RandomQuery query = draw_query(tables, random);
    const Result<void> checked =
        run_operation<QueryResult>([&](auto on_result) {
          client_->run_query(handles, query.plan,
                             {.snapshot = snapshot, .thresholds = query.thresholds}, on_result);
        }).and_then(std::bind_front(check_query_result, std::cref(query)));
    ASSERT_TRUE(checked) << "query " << index << ": " << checked.error().message;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomQueryTest, testing::Range<uint64_t>(0, 10));

class QueryTest : public ClientTest {
 protected:
  void load_table(int64_t row_count, CreateTable definition = make_count_table(6)) {
    start_cluster(std::move(definition));
    row_count_ = row_count;
    for (int64_t key = 0; key < row_count; key += 10'000) {
      increment_rows(key, std::min(key + 10'000, row_count));
    }
    options_.snapshot = get_latest_snapshot();
  }

  /// Joins each key with the key `distance` above it, and counts the distinct keys that match.
  QueryPlan make_join_plan(int64_t distance = 1) const {
    const Expression key = make_input_reference(0, kInteger);
    const Expression next_key = distance == 0
                                    ? key
                                    : make_operation(ExpressionKind::kAdd, kInteger,
                                                     {key, make_constant(kInteger, distance)});
    const auto row_count = static_cast<double>(row_count_);
    return {{{TableNode{0, {.projections = {key}}}, {}, row_count / 4},
             {TableNode{0, {.projections = {next_key}}}, {}, row_count / 4},
             {JoinNode{.keys = {{0, 0}}, .output_indexes = {0}}, {0, 1}, row_count},
             {SelectNode{
                  {.aggregates = {{AggregateKind::kCountDistinct, key}}, .is_aggregation = true}},
              {2},
              1}}};
  }

  /// The same with eight more columns in each input.
  QueryPlan make_wide_join_plan() const {
    QueryPlan plan = make_join_plan();
    for (const NodeIndex index : {0, 1}) {
      for (int64_t factor = 1; factor <= 8; ++factor) {
        std::get<TableNode>(plan.nodes[index].operation)
            .plan.projections.push_back(make_operation(
                ExpressionKind::kMultiply, kInteger,
                {make_input_reference(0, kInteger), make_constant(kInteger, factor << 32)}));
      }
    }
    return plan;
  }

  OperationId start_query(QueryPlan plan) {
    result_.reset();
    return client_->run_query({table_}, std::move(plan), options_,
                              [this](Result<QueryResult> result) { result_ = std::move(result); });
  }
  Result<QueryResult> wait_for_result() {
    wait_until([&] { return result_.has_value(); });
    return *result_;
  }
  Result<QueryResult> run_query(QueryPlan plan) {
    start_query(std::move(plan));
    return wait_for_result();
  }
  static int64_t get_count(const QueryResult& result) {
    return result.batches.at(0).columns.at(0).get_int64(0);
  }
  double sum_scan_memory() {
    get_simulation().run_for(1s);
    double size_bytes = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      size_bytes += node.get_metric("nyala_scan_memory_bytes");
    }
    return size_bytes;
  }
  /// Returns how long the query takes without a fault.
  Duration measure_query() {
    const MonotonicTime start_time = get_time();
    check_ok(run_query(make_join_plan()));
    return get_time() - start_time;
  }

  void kill_masters() {
    for (SimulatedNode& master : cluster_->get_masters()) master.get_machine().kill_process();
  }
  Result<SharedBytes> run_task_with_source(const Address& source) {
    RpcClient rpc_client(*environment_);
    const RunTaskRequest request{.inputs = {{.sources = {{source}}}}};
    return run_operation<SharedBytes>([&](auto on_result) {
      rpc_client.send_call(cluster_->get_tservers()[0].get_address(), kRunTaskMethod,
                           encode_message(request), 1min, on_result);
    });
  }

  int64_t row_count_ = 0;
  QueryOptions options_{.thresholds = kExchangeThresholds};
  std::optional<Result<QueryResult>> result_;
};

TEST_F(QueryTest, reads_its_snapshot_and_reports_its_stages) {
  load_table(1000);
  increment_rows(1000, 2000);
  const QueryResult result = check_ok(run_query(make_join_plan()));
  EXPECT_EQ(get_count(result), 999);
  EXPECT_EQ(result.attempt_count, 1U);
  EXPECT_EQ(result.stages.front().output_row_count, 1000U);
  EXPECT_GT(result.stages.front().task_count, 1U);
  EXPECT_EQ(result.stages.back().node_index, 3U);
  EXPECT_EQ(sum_scan_memory(), 0);
}

TEST_F(QueryTest, joins_on_hashed_columns_without_exchanging_the_second_input) {
  load_table(1000);
  const size_t exchanged_stage_count = check_ok(run_query(make_join_plan())).stages.size();
  const QueryResult result = check_ok(run_query(make_join_plan(0)));
  EXPECT_EQ(get_count(result), 1000);
  EXPECT_LT(result.stages.size(), exchanged_stage_count);
}

TEST_F(QueryTest, small_query_takes_one_call_per_server_and_table) {
  load_table(1000);
  options_.thresholds = {};
  const uint64_t call_count = client_->get_statistics().call_count;
  EXPECT_EQ(get_count(check_ok(run_query(make_join_plan()))), 999);
  EXPECT_LE(client_->get_statistics().call_count - call_count, 2 * cluster_options_.tserver_count);
}

TEST_F(QueryTest, survives_the_death_of_a_server_at_any_time) {
  load_table(1000);
  const Duration duration = measure_query();
  uint32_t max_attempt_count = 0;
  for (int step = 0; step < 12; ++step) {
    restart_client();
    SimulatedNode& node = cluster_->get_tservers()[step % cluster_options_.tserver_count];
    start_query(make_join_plan());
    get_simulation().run_for(duration * step / 12);
    step % 2 == 0 ? node.get_machine().kill_process() : node.get_machine().cut_power();
    const QueryResult result = check_ok(wait_for_result());
    EXPECT_EQ(get_count(result), 999) << "step=" << step;
    max_attempt_count = std::max(max_attempt_count, result.attempt_count);
    check_ok(node.start_server());
    get_simulation().run_for(3s);
  }
  EXPECT_GT(max_attempt_count, 1U);
}

TEST_F(QueryTest, avoids_a_server_that_is_paused_at_any_time) {
  load_table(1000);
  const Duration duration = measure_query();
  for (int step = 0; step < 8; ++step) {
    restart_client();
    SimulatedMachine& machine =
        cluster_->get_tservers()[step % cluster_options_.tserver_count].get_machine();
    start_query(make_join_plan());
    get_simulation().run_for(duration * step / 8);
    machine.set_paused(true);
    EXPECT_EQ(get_count(check_ok(wait_for_result())), 999) << "step=" << step;
    machine.set_paused(false);
    get_simulation().run_for(1s);
  }
}

TEST_F(QueryTest, an_attempt_with_stale_routes_does_not_use_up_the_timeout) {
  cluster_options_.master.split_tablet_retention = 0s;
  load_table(1000);
  client_options_.default_timeout = 500ms;
  restart_client();
  check_ok(run_query(make_join_plan()));
  pb::TableChange change;
  change.set_set_tablet_count(12);
  change_table(change);
  get_simulation().run_for(10s);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().set_paused(true);
    get_simulation().schedule_task(500ms, [&] { node.get_machine().set_paused(false); });
  }
  const Result<QueryResult> result = run_query(make_join_plan());
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_GT(result->attempt_count, 1);
  EXPECT_EQ(get_count(*result), 999);
}

// journal/bugs/open/query-repeats-stages-for-stale-route.md
TEST_F(QueryTest, known_bug_a_stale_route_repeats_all_stages) {
  cluster_options_.master.split_tablet_retention = 0s;
  load_table(1000);
  ASSERT_EQ(check_ok(run_query(make_join_plan())).attempt_count, 1);
  pb::TableChange change;
  change.set_set_tablet_count(7);
  change_table(change);
  get_simulation().run_for(10s);
  const QueryResult result = check_ok(run_query(make_join_plan()));
  EXPECT_EQ(get_count(result), 999);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.attempt_count, 1), "attempt_count");
}

TEST_F(QueryTest, computes_equal_scans_once) {
  load_table(1000);
  QueryPlan plan = make_join_plan();
  plan.nodes.resize(3);
  plan.nodes[1].estimated_row_count = 1e6;
  plan.nodes[2].estimated_row_count = 1e6;
  plan.nodes.push_back(plan.nodes[0]);
  plan.nodes.push_back({plan.nodes[2].operation, {2, 3}, 1e6});
  const QueryResult result = check_ok(run_query(plan));
  EXPECT_EQ(result.stages.back().output_row_count, 999U);
  EXPECT_EQ(std::ranges::count_if(result.stages,
                                  [](const StageStatistics& stage) {
                                    return stage.node_index == 0 || stage.node_index == 3;
                                  }),
            1);
}

TEST_F(QueryTest, limit_without_an_order_does_not_wait_for_the_other_tasks) {
  load_table(1000);
  QueryPlan plan = make_join_plan();
  plan.nodes.resize(1);
  check_ok(run_query(plan));
  plan.nodes.push_back({SortNode{.offset = 2, .limit = 5}, {0}, 5});
  const QueryResult result = check_ok(run_query(plan));
  EXPECT_GT(result.stages.front().task_count, 1U);
  EXPECT_EQ(result.stages.front().output_row_count, 7U);
  EXPECT_EQ(result.stages.back().output_row_count, 5U);
  EXPECT_EQ(sum_scan_memory(), 0);
}

TEST_F(QueryTest, cancellation_frees_the_outputs) {
  load_table(1000);
  Duration duration = measure_query();
  for (int step = 0; step < 8;) {
    const OperationId id = start_query(make_join_plan());
    get_simulation().run_for(duration * step / 12);
    if (result_) {
      // The simulator delays tasks at random, so this run was shorter than the measured one.
      ASSERT_EQ(get_count(check_ok(*result_)), 999);
      duration = duration * step / 12;
      continue;
    }
    ++step;
    client_->cancel_operation(id);
    EXPECT_EQ(get_error_code(wait_for_result()), ErrorCode::kCancelled);
    EXPECT_EQ(sum_scan_memory(), 0);
  }
}

TEST_F(QueryTest, outputs_of_a_vanished_client_expire) {
  load_table(1000);
  const Duration duration = measure_query();
  start_query(make_join_plan());
  get_simulation().run_for(duration / 2);
  restart_client();
  EXPECT_GT(sum_scan_memory(), 0);
  get_simulation().run_for(kOutputRetention);
  EXPECT_EQ(sum_scan_memory(), 0);
}

TEST_F(QueryTest, spills_and_divides_what_exceeds_the_memory_limit) {
  cluster_options_.tserver.memory_limit_bytes = 32 << 20;
  load_table(100'000);
  options_.thresholds = {};
  const QueryPlan plan = make_wide_join_plan();
  const QueryResult result = check_ok(run_query(plan));
  EXPECT_EQ(get_count(result), row_count_ - 1);
  EXPECT_TRUE(std::ranges::any_of(result.stages, &StageStatistics::spilled_bytes));
  EXPECT_EQ(sum_scan_memory(), 0);
}

TEST_F(QueryTest, idle_servers_take_the_queued_tasks_of_a_busy_one) {
  cluster_options_.tserver.memory_limit_bytes = 32 << 20;
  load_table(100'000);
  options_.thresholds = {};
  const auto get_cpu_seconds = [](const SimulatedNode& node) {
    return node.get_metric("nyala_scan_cpu_seconds_total");
  };
  SimulatedNode& busy_node = cluster_->get_tservers().front();
  busy_node.get_machine().set_executor_delay(10ms);
  const QueryResult result = check_ok(run_query(make_wide_join_plan()));
  EXPECT_EQ(get_count(result), row_count_ - 1);
  EXPECT_LT(get_cpu_seconds(busy_node), 0.75 * get_cpu_seconds(cluster_->get_tservers().back()));
}

TEST_F(QueryTest, concurrent_scans_wait_for_their_memory) {
  constexpr size_t kScanCount = 24;
  cluster_options_.tserver.memory_limit_bytes = 32 << 20;
  load_table(100'000);
  const Expression sparse_key = make_operation(
      ExpressionKind::kMultiply, kInteger,
      {make_input_reference(0, kInteger), make_constant(kInteger, int64_t{1} << 32)});
  size_t finished_count = 0;
  for (size_t index = 0; index < kScanCount; ++index) {
    client_->collect_rows(table_,
                          {.projections = {sparse_key},
                           .aggregates = {{AggregateKind::kCount}},
                           .is_aggregation = true,
                           .allows_scan_cache = false},
                          {.snapshot = options_.snapshot}, [&](Result<ScanResult> result) {
                            EXPECT_EQ(check_ok(std::move(result)).batches.at(0).row_count,
                                      row_count_);
                            ++finished_count;
                          });
  }
  wait_until([&] { return finished_count == kScanCount; });
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    EXPECT_EQ(node.get_metric("nyala_rejected_scans_total"), 0);
  }
  EXPECT_EQ(sum_scan_memory(), 0);
}

TEST_F(QueryTest, reports_errors_without_another_attempt) {
  load_table(100);
  QueryPlan plan = make_join_plan();
  Expression& key = std::get<TableNode>(plan.nodes[1].operation).plan.projections[0];
  key = make_operation(ExpressionKind::kDivide, kInteger, {key, make_input_reference(0, kInteger)});
  EXPECT_EQ(get_error_code(run_query(plan)), ErrorCode::kDivisionByZero);
  std::get<TableNode>(plan.nodes[1].operation).table_index = 1;
  EXPECT_EQ(get_error_code(run_query(plan)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(run_query({})), ErrorCode::kInvalidArgument);
  options_.max_result_bytes = 100;
  EXPECT_EQ(get_error_code(run_query({{make_join_plan().nodes[0]}})), ErrorCode::kLimitExceeded);
}

TEST_F(QueryTest, rejects_a_snapshot_before_a_truncation_that_its_routes_lack) {
  load_table(100);
  change_table(make_truncation());
  EXPECT_EQ(get_error_code(run_query(make_join_plan())), ErrorCode::kSnapshotTooOld);
}

TEST_F(QueryTest, server_fetches_only_from_servers_of_its_cluster) {
  load_table(1);
  Environment& other_environment = cluster_->create_client_environment("other");
  RpcServer other_server(other_environment);
  bool is_called = false;
  other_server.register_handler(kFetchOutputMethod, PeerRole::kReadOnly,
                                [&](const SharedBytes&, const RpcResponder&) { is_called = true; });
  check_ok(other_server.start_listening("other:1"));
  const SharedBytes response = check_ok(run_task_with_source("other:1"));
  EXPECT_EQ(check_ok(decode_message<RunTaskResponse>(response)).failed_source, "other:1");
  EXPECT_FALSE(is_called);
}

TEST_F(QueryTest, servers_without_a_common_tablet_exchange_rows_while_the_masters_are_down) {
  cluster_options_.tserver_count = 7;
  CreateTable definition = make_count_table(14);
  definition.replication_factor = 1;
  load_table(1000, definition);
  // Heartbeats list the servers about twice a minute.
  get_simulation().run_for(1min);
  options_.snapshot = get_latest_snapshot();
  kill_masters();
  EXPECT_EQ(run_query(make_join_plan()).transform(get_count).value_or(0), 999);
}

TEST_F(QueryTest, servers_that_cannot_fetch_from_each_other_are_unavailable) {
  cluster_options_.tserver_count = 9;
  load_table(1000, make_count_table(3));
  kill_masters();
  // A restart loses the list of servers.
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().kill_process();
    check_ok(node.start_server());
    get_simulation().run_for(3s);
  }
  const Result<QueryResult> result = run_query(make_join_plan());
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable) << result.error().message;
}

}  // namespace
}  // namespace nyala
