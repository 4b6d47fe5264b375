// The operator's recovery from the permanent loss of a majority.
#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

class RecoveryTest : public DiskTest {
 protected:
  /// Restarts a master that is in its first incarnation.
  Result<void> recover_master(SimulatedNode& master) {
    if (master.get_machine().is_running()) master.get_machine().kill_process();
    cluster_->get_master_options().recovery_incarnation = 2;
    Result<void> started = master.start_server();
    cluster_->get_master_options().recovery_incarnation.reset();
    return started;
  }
};

TEST_F(RecoveryTest, restarts_tablets_from_a_survivor_and_fences_the_lost_servers) {
  start_cluster(1, 3);
  const TableHandle table = create_table("events", 6);
  ASSERT_TRUE(insert_rows(table, 0, 100));
  run_for(1s);
  const uint64_t lost_id = get_server_status(get_tserver(1)).server_id();
  // The survivor misses membership changes and writes.
  get_tserver(0).get_machine().kill_process();
  ASSERT_TRUE(insert_rows(table, 100, 100));
  set_server_mode(get_tserver(1), pb::SERVER_MODE_MAINTENANCE);
  run_for(5s);
  set_server_mode(get_tserver(1), pb::SERVER_MODE_ACTIVE);
  get_tserver(1).get_machine().kill_process();
  get_tserver(2).get_machine().kill_process();
  check_ok(get_tserver(0).start_server());
  run_for(10s);
  EXPECT_EQ(run_tablet_recovery().tablets_size(), 0);

  run_for(options_.master.repair_grace_period);
  EXPECT_EQ(run_tablet_recovery(false).tablets_size(), 6);
  EXPECT_FALSE(count_rows(table, {.timeout = 5s}));
  EXPECT_EQ(run_tablet_recovery().tablets(0).survivor_address(), get_tserver(0).get_address());
  EXPECT_EQ(count_rows(table), 100);

  check_ok(get_tserver(1).start_server());
  check_ok(get_tserver(2).start_server());
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_NE(get_server_status(get_tserver(1)).server_id(), lost_id);
  get_tserver(0).get_machine().kill_process();
  EXPECT_EQ(count_rows(table), 100);
}

TEST_F(RecoveryTest, prefers_a_later_term_to_a_longer_log) {
  start_cluster(1, 5);
  table_ = create_replicated_table("events", 5);
  add_rows();
  std::vector<SimulatedNode*> followers;
  SimulatedNode* old_leader = nullptr;
  for (SimulatedNode& node : cluster_->get_tservers()) {
    (get_server_status(node).leader_count() > 0 ? old_leader : followers.emplace_back()) = &node;
  }
  ASSERT_NE(old_leader, nullptr);
  for (SimulatedNode* node : followers) node->get_machine().set_paused(true);
  {
    Client writer(cluster_->create_client_environment("writer"),
                  {.master_addresses = cluster_->get_master_addresses()});
    std::vector<std::unique_ptr<WriteSession>> sessions;
    for (int64_t key = -30; key < 0; ++key, run_for(5ms)) {
      WriteBatch batch{.rows = {.row_count = 1, .columns = {Column({})}}};
      batch.rows.columns[0].append_int64(key);
      sessions.push_back(writer.create_session());
      ASSERT_TRUE(sessions.back()->submit_write(table_, {&batch, 1}, {}, [](const auto&) {}));
    }
  }
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  for (SimulatedNode* node : followers) check_ok(node->start_server());
  add_rows();
  run_for(1s);
  followers.pop_back();
  for (SimulatedNode* node : followers) node->get_machine().kill_process();
  run_for(2s);
  check_ok(old_leader->start_server());
  run_for(options_.master.repair_grace_period + 5s);
  EXPECT_NE(run_tablet_recovery().tablets(0).survivor_address(), old_leader->get_address());
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(RecoveryTest, restarts_a_tablet_from_a_learner) {
  start_cluster(1, 1);
  table_ = create_replicated_table("events", 1);
  add_rows();
  const SimulatedNode& learner = cluster_->add_tserver();
  ASSERT_TRUE(cluster_->wait_until_ready());
  set_server_mode(get_tserver(0), pb::SERVER_MODE_DECOMMISSIONING);
  while (check_ok(get_table("events")).tablets(0).replicas_size() < 2) run_for(1ms);
  // No master can order the promotion.
  kill_masters();
  run_for(10s);
  get_tserver(0).get_machine().cut_power();
  check_ok(get_master(0).start_server());
  run_for(options_.master.repair_grace_period + 10s);
  EXPECT_EQ(run_tablet_recovery().tablets(0).survivor_address(), learner.get_address());
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(RecoveryTest, the_survivor_rejects_the_lost_servers_while_the_masters_are_down) {
  start_cluster(1, 3);
  table_ = create_table("events", 6);
  add_rows();
  for (const size_t index : {0, 1}) get_tserver(index).get_machine().kill_process();
  run_for(options_.master.repair_grace_period + 5s);
  ASSERT_EQ(run_tablet_recovery().tablets_size(), 6);
  run_for(5s);
  kill_masters();
  for (const size_t index : {0, 1}) check_ok(get_tserver(index).start_server());
  run_for(20s);
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(get_tserver(index).get_metric("nyala_tablet_replicas"), 0);
  }
}

TEST_F(RecoveryTest, waits_for_a_voter_that_is_down_for_maintenance) {
  start_cluster(1, 3);
  table_ = create_table("events", 1);
  add_rows();
  set_server_mode(get_tserver(2), pb::SERVER_MODE_MAINTENANCE);
  run_for(5s);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  run_for(options_.master.repair_grace_period + 5s);
  EXPECT_EQ(run_tablet_recovery().tablets(0).awaited_address(), get_tserver(2).get_address());
  check_ok(get_tserver(2).start_server());
  run_for(options_.master.repair_grace_period + 5s);
  EXPECT_EQ(run_tablet_recovery().tablets(0).survivor_address(), get_tserver(2).get_address());
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(RecoveryTest, a_table_without_survivors_can_be_truncated) {
  start_cluster(1, 3);
  create_table("events", 2);
  for (SimulatedNode& node : cluster_->get_tservers()) restart_with_disk(node, nullptr);
  run_for(5s);
  EXPECT_EQ(run_tablet_recovery().tablets(0).survivor_address(), "");
  pb::TableChange truncation;
  truncation.set_table_name("events");
  truncation.mutable_truncate_table();
  const auto truncated = change_table(truncation);
  ASSERT_FALSE(truncated);
  EXPECT_EQ(truncated.error().code, ErrorCode::kTimedOut);
  EXPECT_TRUE(run_tablet_recovery().tablets(0).is_dropped());
  EXPECT_EQ(count_rows(open_table("events")), 0);
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(RecoveryTest, a_truncation_waits_for_replaced_disks_until_they_are_abandoned) {
  start_cluster(1, 3);
  create_table("events", 2);
  for (const size_t index : {0, 1}) restart_with_disk(get_tserver(index), nullptr);
  run_for(5s);
  pb::TableChange truncation;
  truncation.set_table_name("events");
  truncation.mutable_truncate_table();
  const auto truncated = change_table(truncation);
  ASSERT_FALSE(truncated);
  EXPECT_EQ(truncated.error().code, ErrorCode::kTimedOut);
  ASSERT_EQ(run_tablet_recovery().tablets_size(), 2);
  EXPECT_TRUE(insert_rows(open_table("events"), 0, 10));
}

TEST_F(RecoveryTest, a_truncation_drops_tablets_that_only_one_server_has_created) {
  start_cluster(1, 3);
  add_timestamp_servers();
  for (const size_t index : {1, 2}) get_tserver(index).get_machine().kill_process();
  ASSERT_TRUE(change_table(make_create_table("events", 2)));
  ASSERT_EQ(get_server_status(get_tserver(0)).replica_count(), 2);
  pb::TableChange truncation;
  truncation.set_table_name("events");
  truncation.mutable_truncate_table();
  ASSERT_FALSE(change_table(truncation, 2s));
  check_ok(get_tserver(1).start_server());
  restart_with_disk(get_tserver(2), nullptr);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_TRUE(insert_rows(open_table("events"), 0, 10));
}

TEST_F(RecoveryTest, a_drop_does_not_wait_for_a_replica_whose_creation_has_failed) {
  start_cluster(1, 3);
  add_timestamp_servers();
  get_tserver(2).get_machine().kill_process();
  get_tserver(1).get_machine().set_copy_on_write(true);
  get_tserver(1).get_machine().set_disk_full(true);
  ASSERT_TRUE(change_table(make_create_table("events", 2)));
  ASSERT_EQ(get_server_status(get_tserver(1)).replica_count(), 2);
  pb::TableChange truncation;
  truncation.set_table_name("events");
  truncation.mutable_truncate_table();
  ASSERT_FALSE(change_table(truncation, 500ms));
  get_tserver(1).get_machine().set_disk_full(false);
  restart_with_disk(get_tserver(2), nullptr);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_TRUE(insert_rows(open_table("events"), 0, 10));
}

TEST_F(RecoveryTest, one_master_continues_alone_and_gives_up_the_changes_that_it_missed) {
  start_cluster(3, 3);
  const TableHandle table = create_table("events", 2);
  ASSERT_TRUE(insert_rows(table, 0, 100));
  run_for(1s);  // A follower that no majority needs gets its entries at the next tick.
  get_master(2).get_machine().kill_process();
  const TableHandle lost_table = create_table("lost", 2);
  get_master(0).get_machine().kill_process();
  get_master(1).get_machine().kill_process();
  restart_with_disk(get_master(0), nullptr);

  ASSERT_TRUE(recover_master(get_master(2)));
  restart_with_disk(get_master(1), nullptr);
  ASSERT_TRUE(cluster_->wait_until_ready());
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_status().masters_size(), 3);
  EXPECT_EQ(get_table("lost").error().code, ErrorCode::kNotFound);
  EXPECT_GT(create_table("new", 2)->id, lost_table->id + 2);
  EXPECT_EQ(count_rows(open_table("events")), 100);
  EXPECT_EQ(recover_master(get_master(2)).error_or(Error{}).code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace nyala
