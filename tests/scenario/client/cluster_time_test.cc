// Events that must not expire a snapshot.
#include "protocol/master_conversion.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

class ClusterTimeTest : public ClientTest {
 protected:
  /// The table has one replica, so no election follows the fault.
  void expect_lease_survives(void (SimulatedMachine::*set_fault)(bool)) {
    CreateTable definition = make_count_table(1);
    definition.replication_factor = 1;
    definition.history_window = 10s;
    cluster_options_.tserver_count = 1;
    cluster_options_.tserver.maintenance.max_unflushed_age = 1s;
    start_cluster(definition);
    const Timestamp timestamp = increment_rows(0, 30);
    const auto lease = client_->schedule_lease({table_}, timestamp);
    get_simulation().run_for(10s);
    SimulatedMachine& machine = find_leader(0).get_machine();
    increment_rows(0, 30);
    (machine.*set_fault)(true);
    get_simulation().run_for(5min);
    (machine.*set_fault)(false);
    for (int round = 0; round < 20; ++round, get_simulation().run_for(10s)) increment_rows(0, 30);
    EXPECT_EQ(read_counts({Snapshot{timestamp}}), make_counts(0, 30, 1));
  }
};

TEST_F(ClusterTimeTest, a_lease_survives_a_pause_of_its_leader) {
  expect_lease_survives(&SimulatedMachine::set_paused);
}

TEST_F(ClusterTimeTest, a_lease_survives_a_full_disk) {
  expect_lease_survives(&SimulatedMachine::set_disk_full);
}

TEST_F(ClusterTimeTest, a_restarted_single_voter_takes_the_time_of_its_peers) {
  start_cluster();
  CreateTable definition = make_count_table(30);
  definition.name = "scratch";
  definition.replication_factor = 1;
  check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->create_table(definition, on_result); }));
  const Timestamp timestamp = increment_rows(0, 30);
  SimulatedNode& node = cluster_->get_tservers()[0];
  node.get_machine().kill_process();
  node.get_machine().set_wall_clock_offset(1h);
  get_simulation().set_send_delay(node.get_host_name(), 50ms, 1);
  check_ok(node.start_server());
  get_simulation().run_for(5s);
  EXPECT_LT(increment_rows(0, 30), add_duration(timestamp, 1min));
}

TEST_F(ClusterTimeTest, a_restarted_server_without_peers_takes_the_time_of_the_others) {
  CreateTable definition = make_count_table(4);
  definition.replication_factor = 1;
  start_cluster(definition);
  const Timestamp timestamp = increment_rows(0, 30);
  SimulatedNode& node = find_leader(0);
  node.get_machine().kill_process();
  node.get_machine().set_wall_clock_offset(1h);
  check_ok(node.start_server());
  EXPECT_LT(increment_rows(0, 30), add_duration(timestamp, 1min));
  EXPECT_EQ(read_counts({Snapshot{timestamp}}), make_counts(0, 30, 1));
}

TEST_F(ClusterTimeTest, a_resend_applies_once_after_a_start_with_clocks_before_2020) {
  const auto restart_servers = [this](Duration offset) {
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
    for (SimulatedNode& node : cluster_->get_tservers()) {
      node.get_machine().set_wall_clock_offset(offset);
      check_ok(node.start_server());
    }
  };
  // A table without ranges has no tablet, so the cluster has no time yet.
  CreateTable definition = make_count_table(1);
  definition.partition_schema.range_key_index = 0;
  definition.ranges.clear();
  start_cluster(definition);
  restart_servers(-std::chrono::years(27));
  pb::TableChange change;
  *change.mutable_add_range() = convert_to_message(make_range(0, 10));
  change_table(change);
  table_ = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->open_table("counts", on_result); }));
  for (int round = 0; round < 2; ++round) {
    session_ = client_->create_session({42});
    EXPECT_FALSE(write_batches({make_increments(0, 1)}, {.sequence = 1}).error);
    restart_servers({});
    get_simulation().run_for(10s);
  }
  EXPECT_EQ(read_counts(), make_counts(0, 1, 1));
}

}  // namespace
}  // namespace nyala
