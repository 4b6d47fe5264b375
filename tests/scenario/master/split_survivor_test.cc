// A server misses a split, and the servers that have the successors lose their disks.
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

/// The parameter is the time between the split and the loss.
class SplitSurvivorTest : public MasterTest, public testing::WithParamInterface<Duration> {
 protected:
  /// Returns the survivor, which is down.
  SimulatedNode& miss_split() {
    start_cluster(1, 3);
    table_ = create_table("events", 1);
    check_ok(insert_rows(table_, 0, 100));
    run_for(5s);
    std::vector<SimulatedNode*> followers;
    for (SimulatedNode& node : cluster_->get_tservers()) {
      if (node.get_metric("nyala_tablet_leaders") == 0) followers.push_back(&node);
    }
    // The survivor is prepared first, and has these rows only in its log.
    followers[1]->get_machine().set_paused(true);
    client_->set_tablet_count("events", 2, [](const Result<void>&) {});
    // The timestamp tablet may need a new leader first.
    run_for(2s);
    check_ok(insert_rows(table_, 100, 100));
    followers[0]->get_machine().kill_process();
    followers[1]->get_machine().set_paused(false);
    NYALA_CHECK(
        wait_for_status([](const auto& status) { return status.health().tablet_count() == 2; }));
    // The client learns of the split.
    EXPECT_EQ(count_rows(table_), 200);
    run_for(GetParam());
    return *followers[0];
  }

  TableHandle table_;
};

INSTANTIATE_TEST_SUITE_P(Delays, SplitSurvivorTest, testing::Values(1s, 10min));

TEST_P(SplitSurvivorTest, a_recovery_splits_the_survivors_parent_again) {
  SimulatedNode& survivor = miss_split();
  for (SimulatedNode& node : cluster_->get_tservers()) {
    if (&node != &survivor) restart_with_disk(node, nullptr);
  }
  check_ok(survivor.start_server());
  run_for(5min);
  // The command repeats its request in the same way.
  for (int count = 0; run_tablet_recovery().tablets_size() != 0; ++count) {
    ASSERT_LT(count, 100);
    run_for(100ms);
    if (count != 1) continue;
    get_master(0).get_machine().kill_process();
    check_ok(get_master(0).start_server());
  }
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(count_rows(table_), 200);
  check_ok(insert_rows(table_, 200, 100));
  run_for(3min);
  EXPECT_EQ(get_count_range(&pb::ServerStatus::replica_count).max, 2);
  survivor.get_machine().kill_process();
  EXPECT_EQ(count_rows(table_), 300);
}

TEST_P(SplitSurvivorTest, a_recovery_creates_only_the_successor_that_is_lost) {
  options_.master.balance_delay = 1h;
  options_.master.repair_grace_period = 1h;
  options_.master.max_copies_per_server = 1;
  SimulatedNode& survivor = miss_split();
  std::vector<SimulatedNode*> lost_nodes;
  for (SimulatedNode& node : cluster_->get_tservers()) {
    if (&node != &survivor) lost_nodes.push_back(&node);
  }
  add_tservers(1);
  table_ = open_table("events");
  // The survivor lacks these rows, of which about half are in each successor.
  check_ok(insert_rows(table_, 200, 100));
  // The added server gets one successor, and is too slow to get the other.
  cluster_->get_simulation().set_send_delay(get_tserver(3).get_host_name(), 100ms, 1);
  set_server_mode(*lost_nodes[0], pb::SERVER_MODE_DECOMMISSIONING);
  ASSERT_TRUE(
      wait_until([this] { return get_tserver(3).get_metric("nyala_tablet_replicas") == 1; }));
  for (SimulatedNode* node : lost_nodes) restart_with_disk(*node, nullptr);
  check_ok(survivor.start_server());
  run_for(1min);
  for (int count = 0; run_tablet_recovery().tablets_size() != 0; ++count) {
    ASSERT_LT(count, 100);
    run_for(100ms);
  }
  ASSERT_TRUE(wait_until_healthy());
  const int64_t row_count = check_ok(count_rows(table_));
  EXPECT_GT(row_count, 220);
  EXPECT_LT(row_count, 280);
  run_for(3min);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().kill_process();
    EXPECT_EQ(count_rows(table_), row_count);
    check_ok(node.start_server());
    ASSERT_TRUE(wait_until_healthy());
  }
}

TEST_P(SplitSurvivorTest, the_parent_is_deleted_once_the_server_has_the_successors) {
  check_ok(miss_split().start_server());
  run_for(3min);
  for (SimulatedNode& node : cluster_->get_tservers())
    EXPECT_EQ(node.get_metric("nyala_tablet_replicas"), 2);
}

TEST_P(SplitSurvivorTest, the_parent_is_deleted_once_the_server_is_replaced) {
  miss_split();
  cluster_->add_tserver();
  run_for(3min);
  EXPECT_EQ(get_count_range(&pb::ServerStatus::replica_count).max, 2);
}

}  // namespace
}  // namespace nyala
