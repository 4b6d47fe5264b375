// Balancing by size and write rate, its control by the operator, and changes of the replication
// factor.
#include <algorithm>

#include "protocol/placement_methods.h"
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

using ServerUsage = pb::GetBalanceStatusResponse::Server;

class BalancingTest : public MasterTest {
 protected:
  void set_paused(bool is_paused) {
    pb::SetBalancingRequest request;
    request.set_is_paused(is_paused);
    check_ok(run_call(kSetBalancingMethod, request));
  }

  /// Creates 24 tables of one tablet with balancing paused, and returns those with a replica on
  /// the first server.
  std::vector<TableHandle> create_colocated_tables() {
    options_.master.usage_averaging_period = 10s;
    options_.tserver.maintenance.max_unflushed_age = 1s;
    start_cluster(1, 6);
    set_paused(true);
    std::vector<TableHandle> tables;
    for (int index = 0; index < 24; ++index) {
      const std::string name = fmt::format("table{}", index);
      TableHandle table = create_table(name, 1);
      if (has_replica(name, get_tserver(0).get_address())) tables.push_back(std::move(table));
    }
    return tables;
  }

  bool has_replica(const std::string& table_name, const Address& address) {
    return std::ranges::contains(check_ok(get_table(table_name)).tablets(0).replicas(), address,
                                 &pb::Member::address);
  }

  /// Returns the highest value of a server, divided by the mean.
  double measure_imbalance(double (ServerUsage::*get_value)() const) {
    const auto status = check_ok(run_call(kGetBalanceStatusMethod));
    const auto values = status.servers() | std::views::transform(get_value);
    return std::ranges::max(values) * status.servers_size() /
           std::ranges::fold_left(values, 0.0, std::plus());
  }

  void expect_no_commands(const std::function<void()>& run_workload) {
    const double command_count = get_master(0).get_metric("nyala_master_commands_total");
    run_workload();
    EXPECT_EQ(get_master(0).get_metric("nyala_master_commands_total"), command_count);
  }

  Result<pb::DdlEntry> set_replication_factor(uint32_t replication_factor) {
    pb::TableChange change;
    change.set_table_name("events");
    change.set_set_replication_factor(replication_factor);
    return change_table(change);
  }

  void restart_node(SimulatedNode& node) {
    node.get_machine().kill_process();
    check_ok(node.start_server());
  }
};

TEST_F(BalancingTest, evens_out_the_bytes_of_servers_with_equally_many_replicas) {
  constexpr int64_t kRowCount = 5000;
  options_.master.min_balance_scale.disk_bytes = 1;
  const std::vector<TableHandle> tables = create_colocated_tables();
  for (const TableHandle& table : tables) ASSERT_TRUE(insert_rows(table, 0, kRowCount));
  run_for(60s);
  ASSERT_GT(measure_imbalance(&ServerUsage::disk_bytes), 1.5);
  set_paused(false);
  run_for(60s);
  EXPECT_LT(measure_imbalance(&ServerUsage::disk_bytes), 1.2);
  expect_no_commands([&] { run_for(60s); });
  for (const TableHandle& table : tables) EXPECT_EQ(count_rows(table), kRowCount);
}

TEST_F(BalancingTest, evens_out_the_write_rates_while_the_writes_continue) {
  options_.master.min_balance_scale.write_bytes_per_second = 1;
  const std::vector<TableHandle> tables = create_colocated_tables();
  int64_t row_count = 0;
  const auto write_for_a_minute = [&] {
    for (int step = 0; step < 120; ++step, row_count += 20, run_for(500ms)) {
      for (const TableHandle& table : tables) ASSERT_TRUE(insert_rows(table, row_count, 20));
    }
  };
  write_for_a_minute();
  ASSERT_GT(measure_imbalance(&ServerUsage::write_bytes_per_second), 1.5);
  set_paused(false);
  write_for_a_minute();
  EXPECT_LT(measure_imbalance(&ServerUsage::write_bytes_per_second), 1.25);
  expect_no_commands(write_for_a_minute);
  for (const TableHandle& table : tables) EXPECT_EQ(count_rows(table), row_count);
}

TEST_F(BalancingTest, a_move_outlasts_the_slow_leadership_transfer_of_its_source) {
  options_.master.replication_factor = 1;
  start_cluster(1, 3);
  create_table("events", 12);
  set_paused(true);
  add_tservers(1);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_delay(100ms);
  set_paused(false);
  run_for(60s);
  EXPECT_EQ(get_server_status(get_tserver(3)).replica_count(), 3);
  expect_no_commands([&] { run_for(60s); });
}

TEST_F(BalancingTest, a_pause_outlasts_the_masters_and_delays_no_repair) {
  start_cluster(3, 3);
  create_table("events", 8);
  set_paused(true);
  for (SimulatedNode& master : cluster_->get_masters()) restart_node(master);
  add_tservers(1);
  run_for(60s);
  EXPECT_EQ(get_server_status(get_tserver(3)).replica_count(), 0);
  get_tserver(0).get_machine().cut_power();
  run_for(10s);
  ASSERT_TRUE(wait_until_healthy());
  check_ok(get_tserver(0).start_server());
  run_for(60s);
  EXPECT_EQ(get_server_status(get_tserver(0)).replica_count(), 0);
  set_paused(false);
  run_for(60s);
  EXPECT_EQ(get_server_status(get_tserver(0)).replica_count(), 6);
}

TEST_F(BalancingTest, a_requested_move_finishes_although_the_leading_master_restarts) {
  start_cluster(3, 3);
  const TableHandle table = create_table("events", 1);
  ASSERT_TRUE(insert_rows(table, 0, 1000));
  add_tservers(1);
  pb::MoveReplicaRequest request;
  request.set_tablet_id(check_ok(get_table("events")).tablets(0).tablet_id());
  request.set_source_address(get_tserver(0).get_address());
  request.set_target_address(get_tserver(3).get_address());
  for (int delay_ms = 1; delay_ms < 300; delay_ms += 1 + delay_ms / 2) {
    // The first request records the source, and the second one starts the move.
    for (const Duration delay : {100ms, delay_ms * 1ms}) {
      ASSERT_FALSE(check_ok(run_call(kMoveReplicaMethod, request)).is_finished());
      run_for(delay);
    }
    restart_node(find_leading_master());
    for (int count = 0; !check_ok(run_call(kMoveReplicaMethod, request)).is_finished(); ++count) {
      ASSERT_LT(count, 300);
      run_for(200ms);
    }
    EXPECT_FALSE(has_replica("events", request.source_address()));
    EXPECT_TRUE(has_replica("events", request.target_address()));
    std::swap(*request.mutable_source_address(), *request.mutable_target_address());
  }
  EXPECT_EQ(count_rows(table), 1000);
}

TEST_F(BalancingTest, every_change_of_the_replication_factor_keeps_the_rows_across_a_restart) {
  start_cluster(1, 5);
  const TableHandle table = create_table("events", 10);
  int64_t row_count = 0;
  for (const uint32_t replication_factor : {5, 1, 3, 2, 4, 1, 5}) {
    ASSERT_TRUE(set_replication_factor(replication_factor));
    for (int step = 0; step < 20; ++step, row_count += 50) {
      if (step == 2) restart_node(get_tserver(replication_factor - 1));
      ASSERT_TRUE(insert_rows(table, row_count, 50));
    }
    ASSERT_TRUE(wait_until_healthy());
    for (const pb::TabletLocation& tablet : check_ok(get_table("events")).tablets()) {
      EXPECT_EQ(tablet.replicas_size(), replication_factor);
    }
    EXPECT_EQ(count_rows(table), row_count);
  }
  for (const uint32_t replication_factor : {0, 6}) {
    EXPECT_EQ(set_replication_factor(replication_factor).error_or(Error{}).code,
              ErrorCode::kInvalidArgument);
  }
}

TEST_F(BalancingTest, a_lower_replication_factor_removes_the_replica_that_is_down) {
  // The insert then lasts until the failure is known, and the change must follow that.
  options_.replication.max_takeover_burst = 0;
  start_cluster(1, 3);
  const TableHandle table = create_table("events", 6);
  get_tserver(0).get_machine().cut_power();
  ASSERT_TRUE(insert_rows(table, 0, 1000));
  ASSERT_TRUE(set_replication_factor(1));
  run_for(20s);
  EXPECT_EQ(get_server_status(get_tserver(0)).replica_count(), 0);
  EXPECT_EQ(get_status().health().moving_count(), 0);
  EXPECT_EQ(count_rows(table), 1000);
}

}  // namespace
}  // namespace nyala
