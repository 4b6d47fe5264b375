// Repair, balancing, decommissioning and maintenance.
#include <algorithm>

#include "protocol/catalog_read_methods.h"
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

class MembershipTest : public MasterTest {
 protected:
  void start_with_rows(size_t master_count, size_t tserver_count, uint32_t tablet_count) {
    start_cluster(master_count, tserver_count);
    table_ = create_table("events", tablet_count);
    check_ok(insert_rows(table_, 0, kRowCount));
  }

  bool is_within_a_tenth(uint32_t (pb::ServerStatus::*get_count)() const, double mean) {
    const CountRange range = get_count_range(get_count);
    const double tolerance = std::max(0.1 * mean, 0.999);
    return range.min >= mean - tolerance && range.max <= mean + tolerance;
  }

  [[nodiscard]] bool wait_until_balanced(double tablets_per_server) {
    return wait_for_status([&](const pb::GetClusterStatusResponse& status) {
      return status.health().moving_count() == 0 &&
             is_within_a_tenth(&pb::ServerStatus::replica_count, 3 * tablets_per_server) &&
             is_within_a_tenth(&pb::ServerStatus::leader_count, tablets_per_server);
    });
  }

  [[nodiscard]] bool wait_for_empty_server(const SimulatedNode& node) {
    return wait_for_status([&](const pb::GetClusterStatusResponse&) {
      return get_server_status(node).replica_count() == 0;
    });
  }

  static constexpr int64_t kRowCount = 2000;
  TableHandle table_;
};

TEST_F(MembershipTest, replaces_the_replicas_of_a_dead_server_after_the_grace_period) {
  start_with_rows(1, 5, 20);
  get_tserver(0).get_machine().cut_power();
  run_for(options_.master.repair_grace_period - 2s);
  EXPECT_EQ(get_server_status(get_tserver(0)).replica_count(), 12);
  EXPECT_EQ(get_status().health().moving_count(), 0);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_server_status(get_tserver(0)).replica_count(), 0);
  get_tserver(1).get_machine().cut_power();
  EXPECT_EQ(count_rows(table_), kRowCount);
}

TEST_F(MembershipTest, a_returning_server_deletes_its_replaced_replicas_and_is_refilled) {
  start_with_rows(1, 4, 20);
  get_tserver(0).get_machine().cut_power();
  ASSERT_TRUE(wait_until_healthy());
  check_ok(get_tserver(0).start_server());
  ASSERT_TRUE(wait_until_balanced(5));
  run_for(10s);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    EXPECT_EQ(node.get_metric("nyala_tablet_replicas"), get_server_status(node).replica_count());
  }
  EXPECT_EQ(count_rows(table_), kRowCount);
}

TEST_F(MembershipTest, replaces_a_server_whose_disk_hangs_and_avoids_one_whose_disk_is_full) {
  start_with_rows(1, 5, 20);
  get_tserver(0).get_machine().set_disk_hung(true);
  get_tserver(1).get_machine().set_disk_full(true);
  ASSERT_TRUE(insert_rows(table_, kRowCount, kRowCount));
  run_for(options_.replication.disk_hang_timeout + 1s);
  ASSERT_TRUE(wait_for_status([&](const pb::GetClusterStatusResponse& status) {
    const bool is_empty = std::ranges::find(status.servers(), get_tserver(0).get_address(),
                                            &pb::ServerStatus::address)
                              ->replica_count() == 0;
    EXPECT_TRUE(is_empty ||
                status.health().under_replicated_count() + status.health().moving_count() > 0);
    return is_empty;
  }));
  EXPECT_EQ(get_server_status(get_tserver(1)).replica_count(), 12);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(count_rows(table_), 2 * kRowCount);
}

TEST_F(MembershipTest, replaces_the_replicas_of_a_server_that_reaches_only_the_masters) {
  start_with_rows(1, 5, 20);
  set_disconnected(get_tserver(0), cluster_->get_tservers(), true);
  run_for(options_.master.repair_grace_period - 2s);
  EXPECT_EQ(get_status().health().moving_count(), 0);
  ASSERT_TRUE(wait_for_empty_server(get_tserver(0)));
  // The balancer tries the server again, and its learners must not block another repair.
  run_for(20s);
  get_tserver(1).get_machine().cut_power();
  EXPECT_EQ(count_rows(table_), kRowCount);
  ASSERT_TRUE(wait_for_empty_server(get_tserver(1)));

  cluster_->get_simulation().unblock_links();
  check_ok(get_tserver(1).start_server());
  EXPECT_TRUE(wait_until_balanced(4));
}

TEST_F(MembershipTest, a_server_that_cannot_flush_blocks_no_write_and_is_emptied) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  start_with_rows(1, 4, 20);
  get_tserver(0).get_machine().set_disk_full(true);
  ASSERT_TRUE(wait_until([&] { return get_tserver(0).get_metric("nyala_disk_full") == 1; }));
  const MonotonicTime start_time = get_time();
  ASSERT_TRUE(insert_rows(table_, kRowCount, kRowCount));
  EXPECT_LT(get_time() - start_time, 1500ms);
  EXPECT_TRUE(wait_for_empty_server(get_tserver(0)));

  get_tserver(0).get_machine().set_disk_full(false);
  EXPECT_TRUE(wait_until_balanced(5));
  EXPECT_EQ(count_rows(table_), 2 * kRowCount);
}

TEST_F(MembershipTest, a_full_server_that_no_longer_leads_redirects_writes_without_a_delay) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  start_with_rows(1, 4, 20);
  get_tserver(0).get_machine().set_disk_full(true);
  run_for(10s);
  ASSERT_EQ(get_tserver(0).get_metric("nyala_tablet_leaders"), 0);
  const MonotonicTime start_time = get_time();
  ASSERT_TRUE(insert_rows(table_, kRowCount, kRowCount));
  EXPECT_LT(get_time() - start_time, 500ms);
}

TEST_F(MembershipTest, reads_and_drops_continue_while_every_disk_is_full) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  start_with_rows(1, 3, 3);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_full(true);
  for (size_t count = 0; count < 1000; ++count, run_for(300ms)) {
    ASSERT_EQ(count_rows(table_, {.timeout = 2s}), kRowCount);
  }
  pb::TableChange change;
  change.set_table_name("events");
  change.mutable_drop_table();
  ASSERT_TRUE(change_table(change));
  EXPECT_TRUE(wait_until([&] { return get_tserver(0).get_metric("nyala_tablet_replicas") == 0; }));
}

TEST_F(MembershipTest, a_cluster_restarts_on_full_disks_and_serves_reads) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  start_with_rows(3, 3, 3);
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : cluster_->get_masters()) nodes.push_back(&node);
  for (SimulatedNode& node : cluster_->get_tservers()) nodes.push_back(&node);
  for (SimulatedNode* node : nodes) node->get_machine().set_disk_full(true);
  for (size_t restart = 0; restart < 3; ++restart) {
    run_for(1min);
    for (SimulatedNode* node : nodes) node->get_machine().cut_power();
    for (SimulatedNode* node : nodes) ASSERT_TRUE(node->start_server());
    ASSERT_EQ(count_rows(open_table("events")), kRowCount) << "restart=" << restart;
  }
  for (SimulatedNode* node : nodes) node->get_machine().set_disk_full(false);
  EXPECT_TRUE(insert_rows(table_, kRowCount, kRowCount));
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(MembershipTest, a_client_finds_a_leading_master_whose_address_it_lacks) {
  start_with_rows(3, 3, 1);
  SimulatedNode& follower = get_master(&find_leading_master() == &get_master(0) ? 1 : 0);
  MasterClient master_client(cluster_->create_client_environment("other"),
                             {follower.get_address()});
  EXPECT_TRUE(master_client.run_call(kListTablesMethod, {}, 1s));
}

TEST_F(MembershipTest, a_disk_that_moves_to_another_address_keeps_its_replicas) {
  start_with_rows(1, 3, 6);
  const uint64_t server_id = get_server_status(get_tserver(0)).server_id();
  get_tserver(0).get_machine().kill_process();
  SimulatedNode& moved = cluster_->add_tserver();
  restart_with_disk(moved, get_tserver(0).get_machine().save_disk());
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_server_status(moved).server_id(), server_id);
  get_tserver(1).get_machine().kill_process();
  ASSERT_TRUE(insert_rows(table_, kRowCount, kRowCount));
  EXPECT_EQ(count_rows(table_), 2 * kRowCount);
}

TEST_F(MembershipTest, repair_continues_across_master_failovers) {
  options_.master.repair_grace_period = 4s;
  options_.master.max_copies_per_server = 1;
  start_with_rows(3, 5, 40);
  get_tserver(0).get_machine().cut_power();
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(wait_for_status([](const auto& status) {
      return status.health().moving_count() > 0 || status.health().under_replicated_count() == 0;
    }));
    SimulatedNode& leader = find_leading_master();
    leader.get_machine().cut_power();
    check_ok(leader.start_server());
  }
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(count_rows(table_), kRowCount);
}

TEST_F(MembershipTest, a_master_that_was_paused_or_cut_off_moves_nothing) {
  start_with_rows(1, 5, 10);
  ASSERT_TRUE(wait_until_healthy());
  const double command_count = get_master(0).get_metric("nyala_master_commands_total");
  get_master(0).get_machine().set_paused(true);
  run_for(5min);
  get_master(0).get_machine().set_paused(false);
  run_for(10s);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    set_disconnected(node, cluster_->get_masters(), true);
  }
  run_for(5min);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    set_disconnected(node, cluster_->get_masters(), false);
    run_for(2s);
  }
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_master(0).get_metric("nyala_master_commands_total"), command_count);
}

TEST_F(MembershipTest, added_servers_receive_an_even_share_of_each_table) {
  start_with_rows(1, 4, 80);
  create_table("second", 40);
  for (int count = 0; count < 2; ++count) cluster_->add_tserver();
  ASSERT_TRUE(cluster_->wait_until_ready());
  ASSERT_TRUE(wait_until_balanced(20));
  const uint64_t new_id = get_server_status(get_tserver(5)).server_id();
  size_t second_count = 0;
  for (const pb::TabletLocation& tablet : check_ok(get_table("second")).tablets()) {
    second_count += std::ranges::count(tablet.replicas(), new_id, &pb::Member::server_id);
  }
  EXPECT_NEAR(second_count, 20, 5);
  EXPECT_EQ(count_rows(table_), kRowCount);

  run_for(30s);
  const double command_count = get_master(0).get_metric("nyala_master_commands_total");
  run_for(60s);
  EXPECT_EQ(get_master(0).get_metric("nyala_master_commands_total"), command_count);
}

TEST_F(MembershipTest, decommissioning_empties_a_server_without_reducing_replication) {
  start_with_rows(1, 4, 16);
  ASSERT_TRUE(wait_until_healthy());
  set_server_mode(get_tserver(0), pb::SERVER_MODE_DECOMMISSIONING);
  ASSERT_TRUE(wait_for_status([&](const pb::GetClusterStatusResponse& status) {
    EXPECT_EQ(status.health().under_replicated_count(), 0);
    return status.servers(0).replica_count() == 0;
  }));
  get_tserver(0).get_machine().kill_process();
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_status().servers_size(), 3);
  EXPECT_EQ(count_rows(table_), kRowCount);

  pb::SetServerModeRequest request;
  request.set_address(get_tserver(1).get_address());
  request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
  EXPECT_EQ(run_call(kSetServerModeMethod, request).error_or(Error{}).code,
            ErrorCode::kInvalidArgument);
}

TEST_F(MembershipTest, a_server_in_maintenance_keeps_its_replicas_and_gives_up_its_leaders) {
  start_with_rows(1, 4, 16);
  set_server_mode(get_tserver(0), pb::SERVER_MODE_MAINTENANCE);
  ASSERT_TRUE(wait_for_status([](const auto& status) {
    return status.servers(0).leader_count() + status.health().leaderless_count() == 0;
  }));
  get_tserver(0).get_machine().kill_process();
  run_for(10 * options_.master.repair_grace_period);
  EXPECT_EQ(get_server_status(get_tserver(0)).replica_count(), 12);
  check_ok(get_tserver(0).start_server());
  set_server_mode(get_tserver(0), pb::SERVER_MODE_ACTIVE);
  EXPECT_TRUE(wait_until_balanced(4));
}

TEST_F(MembershipTest, a_master_restarts_with_the_address_of_a_removed_one) {
  start_with_rows(4, 3, 1);
  get_master(0).get_machine().kill_process();
  run_for(3s);
  pb::RemoveMasterRequest request;
  request.set_address(get_master(0).get_address());
  ASSERT_TRUE(run_call(kRemoveMasterMethod, request));
  SimulatedNode& follower = get_master(&find_leading_master() == &get_master(1) ? 2 : 1);
  follower.get_machine().kill_process();
  check_ok(follower.start_server());
  EXPECT_TRUE(cluster_->wait_until_ready());
}

TEST_F(MembershipTest, only_a_stopped_master_can_be_removed) {
  start_cluster(3, 3);
  pb::RemoveMasterRequest request;
  request.set_address(get_master(1).get_address());
  EXPECT_EQ(run_call(kRemoveMasterMethod, request).error_or(Error{}).code,
            ErrorCode::kInvalidArgument);
  get_master(1).get_machine().kill_process();
  run_for(3s);
  ASSERT_TRUE(run_call(kRemoveMasterMethod, request));
  EXPECT_EQ(get_status().masters_size(), 2);
  check_ok(get_master(1).start_server());
  ASSERT_TRUE(cluster_->wait_until_ready());
  EXPECT_EQ(get_status().masters_size(), 3);
}

TEST_F(MembershipTest, no_removal_leaves_the_masters_without_a_majority) {
  const auto remove_master = [this](size_t index) {
    pb::RemoveMasterRequest request;
    request.set_address(get_master(index).get_address());
    return run_call(kRemoveMasterMethod, request).error_or(Error{}).code;
  };
  start_cluster(1, 3);
  EXPECT_EQ(remove_master(0), ErrorCode::kInvalidArgument);
  client_.reset();
  start_cluster(3, 3);
  get_master(0).get_machine().kill_process();
  run_for(5s);
  for (const size_t index : {1, 2}) ASSERT_EQ(remove_master(index), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_status().masters_size(), 3);
}

}  // namespace
}  // namespace nyala
