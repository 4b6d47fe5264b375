// What a client notices of a failed or slow server. All durations are virtual time.
#include <algorithm>

#include "client/routing/avoidance_table.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr size_t kServerCount = 8;
constexpr size_t kTabletCount = 40;
constexpr int64_t kRowCount = 400;

class FailoverTest : public ClientTest {
 protected:
  struct Stalls {
    Duration with_replica{};
    /// Of the tablets that have no replica on the failed server.
    Duration without_replica{};
  };

  void SetUp() override {
    cluster_options_.tserver_count = kServerCount;
    start_cluster(make_count_table(kTabletCount));
    increment_rows(0, kRowCount);
    get_simulation().run_for(5s);
  }

  /// Writes to every tablet every 20 ms, and injects the fault into the leader of tablet 0.
  Stalls measure_stalls(const std::function<void(SimulatedMachine&)>& inject_fault) {
    SimulatedNode& node = find_leader(0);
    const TableHandle routes = client_->get_current_routes(table_);
    std::vector<WriteBatch> batches;
    for (size_t index = 0; index < kTabletCount; ++index) {
      batches.push_back(make_increments(find_key(index), find_key(index) + 1));
    }
    get_simulation().schedule_task(500ms, [&] { inject_fault(node.get_machine()); });
    Stalls stalls;
    for (size_t round = 0; round < 125; ++round, get_simulation().run_for(20ms)) {
      for (size_t index = 0; index < kTabletCount; ++index) {
        Duration& stall = std::ranges::contains(routes->tablets[index].replicas, node.get_address())
                              ? stalls.with_replica
                              : stalls.without_replica;
        auto on_result = [&, start_time = get_time()](const WriteResult& result) {
          EXPECT_FALSE(result.error);
          stall = std::max(stall, get_time() - start_time);
        };
        check_ok(session_->submit_write(table_, {&batches[index], 1}, {}, on_result));
      }
    }
    wait_until([&] { return session_->get_unfinished_count() == 0; });
    return stalls;
  }

  Duration measure_scan(ScanPlan plan, ScanOptions options = {}) {
    const MonotonicTime start_time = get_time();
    check_ok(collect_rows(std::move(plan), std::move(options)));
    return get_time() - start_time;
  }

  ScanPlan make_point_plan() const {
    ScanPlan plan = make_plan();
    append_key_column(plan.keys.emplace().emplace_back(), find_key(0));
    return plan;
  }

  const ScanPlan count_plan_{.aggregates = {{}}, .is_aggregation = true};
};

TEST_F(FailoverTest, a_crash_stalls_only_its_tablets_and_only_briefly) {
  const Stalls stalls = measure_stalls([](SimulatedMachine& machine) { machine.kill_process(); });
  EXPECT_LT(stalls.with_replica, 50ms);
  EXPECT_LT(stalls.without_replica, 20ms);
}

TEST_F(FailoverTest, an_unresponsive_failure_stalls_only_its_tablets_for_about_a_second) {
  const Stalls stalls = measure_stalls([](SimulatedMachine& machine) { machine.cut_power(); });
  EXPECT_LT(stalls.with_replica, 1s);
  EXPECT_LT(stalls.without_replica, 20ms);
}

TEST_F(FailoverTest, scans_alone_follow_leaderships_that_move) {
  SimulatedNode& node = find_leader(0);
  node.get_machine().kill_process();
  get_simulation().run_for(5s);
  measure_scan(count_plan_);
  get_simulation().run_for(5s);
  check_ok(node.start_server());
  for (size_t count = 0; count < 30; ++count, get_simulation().run_for(150ms)) {
    measure_scan(count_plan_);
  }
  EXPECT_EQ(client_->get_current_routes(table_)->tablets[0].replicas[0], node.get_address());
}

TEST_F(FailoverTest, the_choice_of_the_latest_snapshot_does_not_wait_for_a_paused_leader) {
  const Timestamp commit_timestamp = increment_rows(0, kRowCount);
  find_leader(0).get_machine().set_paused(true);
  const auto scanner = client_->open_scanner(table_, count_plan_);
  check_ok(read_batch(*scanner));
  EXPECT_LE(scanner->get_timing().snapshot_choice,
            2 * cluster_options_.simulation.max_network_delay);
  EXPECT_GE(scanner->get_timestamp(), commit_timestamp);
}

TEST_F(FailoverTest, the_latest_snapshot_waits_for_at_most_one_election) {
  const Timestamp commit_timestamp = increment_rows(0, kRowCount);
  find_leader(0).get_machine().set_paused(true);
  const MonotonicTime start_time = get_time();
  EXPECT_GE(get_latest_snapshot().timestamp, commit_timestamp);
  EXPECT_LT(get_time() - start_time, 1s);
}

TEST_F(FailoverTest, a_scan_soon_after_another_needs_no_raft_round) {
  measure_scan(count_plan_);
  get_simulation().run_for(50ms);
  for (const SimulatedNode& source : cluster_->get_tservers()) {
    for (const SimulatedNode& target_node : cluster_->get_tservers()) {
      get_simulation().set_link_blocked(source.get_host_name(), target_node.get_host_name(), true);
    }
  }
  EXPECT_LT(measure_scan(count_plan_), 5ms);
}

TEST_F(FailoverTest, scans_avoid_a_slow_server_that_answers_pings) {
  SimulatedMachine& machine = find_leader(0).get_machine();
  machine.set_executor_delay(3s);
  for (const ScanPlan& plan : {count_plan_, make_plan(), make_point_plan()}) {
    restart_client();
    // The first scan waits for the server's verdict, and the later clients ask for it after 100 ms.
    EXPECT_LT(measure_scan(plan), plan.is_aggregation ? 850ms : 150ms);
    EXPECT_LT(measure_scan(plan), 100ms);
  }
}

TEST_F(FailoverTest, a_slow_server_delays_one_scan_of_the_clients_that_share_a_table) {
  const auto avoidance_table = std::make_unique<AvoidanceTable>();
  client_options_.avoidance_table = avoidance_table.get();
  find_leader(0).get_machine().set_executor_delay(3s);
  for (const bool is_first : {true, false}) {
    restart_client();
    EXPECT_LT(measure_scan(count_plan_), is_first ? 850ms : 15ms);
    EXPECT_EQ(client_->get_statistics().hedged_tablet_count != 0, is_first);
  }
  client_options_.avoidance_table = nullptr;
  restart_client();
}

TEST_F(FailoverTest, a_brief_delay_of_the_scan_threads_moves_no_scan) {
  SimulatedNode& node = find_leader(0);
  measure_scan(count_plan_);
  node.get_machine().set_executor_delay(50ms);
  EXPECT_LT(measure_scan(count_plan_), 60ms);
  node.get_machine().set_executor_delay(0ms);
  get_simulation().run_for(100ms);
  const auto count_rows = [&] {
    return node.get_metric("nyala_scanned_rows_total") +
           node.get_metric("nyala_scan_cache_hit_rows_total");
  };
  const double row_count = count_rows();
  measure_scan(count_plan_);
  EXPECT_GT(count_rows(), row_count);
  EXPECT_EQ(client_->get_statistics().hedged_tablet_count, 0);
}

TEST_F(FailoverTest, a_scan_names_the_server_and_the_stage_that_delayed_it) {
  SimulatedNode& node = find_leader(0);
  node.get_machine().set_executor_delay(10ms);
  const auto scanner = client_->open_scanner(table_, count_plan_);
  const MonotonicTime start_time = get_time();
  check_ok(read_batch(*scanner));
  const ScanTiming& timing = scanner->get_timing();
  EXPECT_EQ(timing.last_server, node.get_address());
  EXPECT_GE(timing.queue_wait, 10ms);
  EXPECT_GT(timing.snapshot_choice, 0ms);
  EXPECT_LT(std::chrono::abs(get_time() - start_time - timing.get_total_time()), 100us);
}

TEST_F(FailoverTest, an_old_snapshot_is_read_from_the_last_replica_without_a_leader) {
  const Snapshot snapshot{increment_rows(0, kRowCount)};
  increment_rows(0, kRowCount);
  get_simulation().run_for(1s);
  const TableHandle routes = client_->get_current_routes(table_);
  const std::vector<Address>& replicas = routes->tablets[0].replicas;
  // A server that has seen a later fetch needs no majority of the timestamp tablet either.
  measure_scan(count_plan_);
  find_node(replicas[0]).get_machine().cut_power();
  find_node(replicas[1]).get_machine().cut_power();
  EXPECT_LT(measure_scan(make_point_plan(), {snapshot}), 500ms);
}

TEST_F(FailoverTest, a_tablet_is_not_reissued_to_a_replica_that_is_still_reading_it) {
  const Snapshot snapshot{increment_rows(0, 1)};
  auto& servers = cluster_->get_tservers();
  for (SimulatedNode& node : servers) node.get_machine().set_executor_delay(20s);
  const auto scanner = client_->open_scanner(table_, make_point_plan(), {snapshot});
  for (size_t turn = 0; turn < 3 * servers.size(); ++turn) {
    const std::string& host_name = servers[turn % servers.size()].get_host_name();
    get_simulation().set_link_blocked(host_name, "client", true);
    get_simulation().run_for(600ms);
    get_simulation().set_link_blocked(host_name, "client", false);
  }
  EXPECT_EQ(client_->get_statistics().hedged_tablet_count, 2);
}

TEST_F(FailoverTest, a_read_times_out_if_all_replicas_are_silent) {
  const Snapshot snapshot{increment_rows(0, 1)};
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
  for (const ScanPlan& plan : {make_point_plan(), make_plan()}) {
    std::optional<Result<ScanResult>> result;
    client_->collect_rows(table_, plan, {snapshot},
                          [&](Result<ScanResult> value) { result = std::move(value); });
    get_simulation().run_for(client_options_.default_timeout - 1s);
    ASSERT_FALSE(result);
    get_simulation().run_for(15s);
    ASSERT_TRUE(result);
    EXPECT_EQ(get_error_code(*result), ErrorCode::kTimedOut);
  }
}

TEST_F(FailoverTest, no_read_is_reissued_when_every_server_is_slow) {
  constexpr size_t kReadCount = 200;
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_executor_delay(400ms);
  for (size_t count = 0; count < kReadCount; ++count) measure_scan(make_point_plan());
  EXPECT_EQ(client_->get_statistics().hedged_tablet_count, 0);
}

}  // namespace
}  // namespace nyala
