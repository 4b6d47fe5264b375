// One link is broken for good while every process runs. All durations are virtual time.
#include <algorithm>

#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

using Status = pb::GetClusterStatusResponse;

class BrokenLinkTest : public MasterTest {
 protected:
  void start_with_table(size_t master_count, size_t tserver_count) {
    start_cluster(master_count, tserver_count);
    table_ = create_table("events", 12);
    ASSERT_TRUE(wait_until_healthy());
    expect_progress(1s);
  }

  void set_link_broken(const std::string& first, const std::string& second, bool is_broken) {
    cluster_->get_simulation().set_link_blocked(first, second, is_broken);
    cluster_->get_simulation().set_link_blocked(second, first, is_broken);
  }

  /// Writes to every tablet, and reads the latest state of every tablet.
  void expect_progress(Duration max_duration) {
    const MonotonicTime start_time = get_time();
    const Result<Timestamp> written = insert_rows(table_, row_count_, 200);
    ASSERT_TRUE(written) << written.error().message;
    row_count_ += 200;
    EXPECT_EQ(count_rows(table_).value_or(-1), row_count_);
    EXPECT_LT(get_time() - start_time, max_duration);
  }

  size_t count_shared_tablets(const SimulatedNode& first, const SimulatedNode& second) {
    return std::ranges::count_if(check_ok(get_table("events")).tablets(), [&](const auto& tablet) {
      return std::ranges::contains(tablet.replicas(), first.get_address(), &pb::Member::address) &&
             std::ranges::contains(tablet.replicas(), second.get_address(), &pb::Member::address);
    });
  }

  [[nodiscard]] bool wait_for_problem(std::string_view text) {
    return wait_for_status(
        [&](const Status& status) {
          return std::ranges::any_of(status.problems(), [&](const auto& problem) {
            return problem.description().contains(text);
          });
        },
        10s);
  }

  [[nodiscard]] bool wait_for_no_problem() {
    return wait_for_status([](const Status& status) { return status.problems().empty(); }, 20s);
  }

  TableHandle table_;
  int64_t row_count_ = 0;
};

TEST_F(BrokenLinkTest, tablets_survive_the_loss_of_a_third_server_and_are_repaired) {
  start_with_table(1, 4);
  set_link_broken("tserver0", "tserver1", true);
  ASSERT_TRUE(wait_for_problem("a third server relays its traffic"));
  // The status is computed on request, and the metric by the next reconciliation pass.
  const SimulatedNode& master = find_leading_master();
  EXPECT_TRUE(cluster_->get_simulation().run_until(
      [&] { return master.get_metric("nyala_master_broken_links") == 1; }, 1s));
  get_tserver(2).get_machine().kill_process();
  expect_progress(4s);
  ASSERT_TRUE(wait_for_problem("under-replicated"));
  EXPECT_EQ(get_status().health().unavailable_count(), 0);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_server_status(get_tserver(2)).replica_count(), 0);
  expect_progress(4s);
}

TEST_F(BrokenLinkTest, the_status_shows_no_broken_link_of_a_server_that_has_stopped) {
  start_with_table(1, 4);
  get_tserver(0).get_machine().kill_process();
  get_tserver(1).get_machine().set_paused(true);
  EXPECT_FALSE(
      wait_for_status([](const Status& status) { return !status.broken_links().empty(); }, 5s));
}

TEST_F(BrokenLinkTest, a_master_relays_between_the_only_two_tablet_servers) {
  options_.master.replication_factor = 2;
  start_with_table(3, 2);
  set_link_broken("tserver0", "tserver1", true);
  expect_progress(6s);
  run_for(20s);
  expect_progress(1s);
}

TEST_F(BrokenLinkTest, other_masters_relay_ddl_to_the_only_tablet_server) {
  options_.master.replication_factor = 1;
  start_cluster(3, 1);
  ASSERT_TRUE(wait_until_healthy());
  set_link_broken(find_leading_master().get_host_name(), "tserver0", true);
  run_for(8s);
  create_table("first", 1);
  const MonotonicTime start_time = get_time();
  table_ = create_table("events", 1);
  EXPECT_LT(get_time() - start_time, 1s);
  expect_progress(1s);
}

TEST_F(BrokenLinkTest, other_masters_relay_ddl_if_the_leader_reaches_no_tablet_server) {
  start_with_table(3, 3);
  const std::string leader = find_leading_master().get_host_name();
  for (const char* name : {"tserver0", "tserver1", "tserver2"}) set_link_broken(leader, name, true);
  run_for(8s);
  EXPECT_TRUE(change_table(make_create_table("later", 3), 10s));
  EXPECT_TRUE(check_ok(get_table("later", 10s)).is_ready());
}

TEST_F(BrokenLinkTest, the_status_shows_tablets_without_a_connected_majority) {
  start_with_table(1, 3);
  set_link_broken("tserver0", "tserver1", true);
  ASSERT_TRUE(wait_for_problem("is broken"));
  get_tserver(2).get_machine().kill_process();
  ASSERT_TRUE(wait_for_problem("12 tablets are unavailable"));
  run_for(5s);
  const Status status = get_status();
  EXPECT_EQ(status.health().unavailable_count(), 12);
  ASSERT_EQ(status.broken_links_size(), 1);
  EXPECT_FALSE(status.broken_links(0).is_relayed());
  EXPECT_EQ(find_leading_master().get_metric("nyala_master_unavailable_tablets"), 12);
  check_ok(get_tserver(2).start_server());
  expect_progress(20s);
}

TEST_F(BrokenLinkTest, a_server_without_replicas_relays_for_a_tablet_that_lost_its_third) {
  start_with_table(1, 3);
  set_link_broken("tserver0", "tserver1", true);
  restart_with_disk(get_tserver(2), nullptr);
  expect_progress(10s);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_server_status(get_tserver(2)).replica_count(), 12);
}

TEST_F(BrokenLinkTest, replicas_leave_a_broken_link_and_stay_away_until_it_works) {
  start_with_table(1, 5);
  ASSERT_GT(count_shared_tablets(get_tserver(0), get_tserver(1)), 0);
  set_link_broken("tserver0", "tserver1", true);
  run_for(90s);
  table_ = open_table("events");
  for (int round = 0; round < 20; ++round, run_for(10s)) {
    ASSERT_EQ(count_shared_tablets(get_tserver(0), get_tserver(1)), 0);
    ASSERT_EQ(get_status().health().moving_count(), 0);
    ASSERT_EQ(get_status().broken_links_size(), 1);
  }
  expect_progress(1s);
  set_link_broken("tserver0", "tserver1", false);
  EXPECT_TRUE(wait_for_no_problem());
}

TEST_F(BrokenLinkTest, a_client_writes_and_reads_without_a_link_to_a_leader) {
  start_with_table(1, 3);
  set_link_broken("client", "tserver0", true);
  expect_progress(1250ms);
  for (int round = 0; round < 30; ++round, run_for(1s)) expect_progress(3s);
  expect_progress(100ms);
  ASSERT_TRUE(wait_for_problem("a client or master has a broken link"));
  EXPECT_GT(get_server_status(get_tserver(0)).leader_count(), 0);
  set_link_broken("client", "tserver0", false);
  EXPECT_TRUE(wait_for_no_problem());
  expect_progress(100ms);
}

TEST_F(BrokenLinkTest, a_client_and_the_master_reach_a_server_without_peers) {
  start_cluster(3, 3);
  pb::TableChange change = make_create_table("events", 1);
  change.mutable_create_table()->set_replication_factor(1);
  ASSERT_TRUE(change_table(change));
  table_ = open_table("events");
  const std::string host_name =
      std::ranges::find(cluster_->get_tservers(), table_->tablets[0].replicas[0],
                        &SimulatedNode::get_address)
          ->get_host_name();
  set_link_broken("client", host_name, true);
  expect_progress(4s);
  set_link_broken("client", host_name, false);
  run_for(30s);
  set_link_broken(find_leading_master().get_host_name(), host_name, true);
  change.mutable_truncate_table();
  EXPECT_TRUE(change_table(change, 15s));
}

TEST_F(BrokenLinkTest, a_client_and_a_server_reach_the_leading_master_through_another) {
  start_with_table(3, 3);
  const std::string leader = find_leading_master().get_host_name();
  set_link_broken(leader, "tserver0", true);
  set_link_broken(leader, "client", true);
  ASSERT_TRUE(wait_for_problem("a third server relays its traffic"));
  table_ = create_table("second", 6);
  row_count_ = 0;
  expect_progress(4s);
  run_for(60s);
  EXPECT_EQ(get_server_status(get_tserver(0)).replica_count(), 18);
  EXPECT_EQ(get_status().health().under_replicated_count(), 0);
  EXPECT_EQ(find_leading_master().get_host_name(), leader);
}

TEST_F(BrokenLinkTest, the_master_repeats_its_commands_as_soon_as_it_has_a_relay) {
  start_with_table(3, 3);
  set_link_broken(find_leading_master().get_host_name(), "tserver0", true);
  pb::TableChange change;
  change.set_table_id(table_->id.value);
  change.set_rename_table("renamed");
  ASSERT_TRUE(change_table(change));
  table_ = open_table("renamed");
  expect_progress(1300ms);
}

class MasterIsolationTest : public BrokenLinkTest, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(ServerCounts, MasterIsolationTest, testing::Values(3, 4));

TEST_P(MasterIsolationTest, a_server_that_reaches_only_its_peers_blocks_no_ddl_and_no_repair) {
  start_with_table(3, GetParam());
  run_for(5s);
  SimulatedNode& node = get_tserver(0);
  ASSERT_GT(get_server_status(node).leader_count(), 0);
  set_disconnected(node, cluster_->get_masters(), true);
  for (const Duration delay : {0s, 60s}) {
    run_for(delay);
    pb::TableChange change;
    change.set_table_name("events");
    change.mutable_truncate_table();
    ASSERT_TRUE(change_table(change, 15s));
    ASSERT_TRUE(check_ok(get_table("events", 10s)).is_ready());
    table_ = open_table("events");
    row_count_ = 0;
    expect_progress(4s);
  }
  set_disconnected(node, cluster_->get_masters(), false);
  ASSERT_TRUE(wait_for_no_problem());
  run_for(30s);
  ASSERT_GT(get_server_status(node).leader_count(), 0);

  set_disconnected(node, cluster_->get_masters(), true);
  run_for(10s);
  EXPECT_FALSE(wait_for_status(
      [](const Status& status) { return status.health().leaderless_count() > 0; }, 15s));
  run_for(40s);
  EXPECT_EQ(get_status().health().under_replicated_count(), GetParam() == 3 ? 12 : 0);
}

TEST_F(BrokenLinkTest, masters_with_a_broken_link_all_follow_the_catalog) {
  start_with_table(3, 3);
  const std::string leader = find_leading_master().get_host_name();
  set_link_broken(leader, leader == "master0" ? "master1" : "master0", true);
  ASSERT_TRUE(wait_for_problem("a third server relays its traffic"));
  EXPECT_TRUE(std::ranges::all_of(get_status().masters(), &Status::Master::is_live));
  EXPECT_TRUE(change_table(make_create_table("second", 3), 2s));
}

TEST_F(BrokenLinkTest, a_paused_server_is_not_reported_as_a_broken_link_afterwards) {
  start_with_table(1, 4);
  get_tserver(0).get_machine().set_paused(true);
  expect_progress(4s);
  run_for(10s);
  get_tserver(0).get_machine().set_paused(false);
  for (int round = 0; round < 20; ++round, run_for(500ms)) {
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      ASSERT_EQ(node.get_metric("nyala_relayed_connections"), 0);
    }
  }
  EXPECT_TRUE(wait_for_no_problem());
}

}  // namespace
}  // namespace nyala
