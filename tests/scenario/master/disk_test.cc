// Servers that return with an empty, old, damaged or foreign disk.
#include <algorithm>

#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

TEST_F(DiskTest, an_honest_restart_keeps_the_identity) {
  start_with_rows(1);
  const pb::ServerStatus before = get_server_status(get_tserver(0));
  for (int count = 0; count < 20; ++count) {
    get_tserver(0).get_machine().cut_power();
    check_ok(get_tserver(0).start_server());
    run_for(count * 3ms);
    if (count % 5 == 0) add_rows();
  }
  ASSERT_TRUE(wait_until_healthy());
  const pb::ServerStatus after = get_server_status(get_tserver(0));
  EXPECT_EQ(after.server_id(), before.server_id());
  EXPECT_GT(after.incarnation(), before.incarnation());
}

TEST_F(DiskTest, an_empty_disk_is_rebuilt_without_a_grace_period) {
  start_with_rows(1);
  const uint64_t old_id = get_server_status(get_tserver(2)).server_id();
  restart_with_disk(get_tserver(2), nullptr);
  expect_rebuilt(get_tserver(2), old_id);
}

TEST_F(DiskTest, an_image_from_an_earlier_incarnation_is_rebuilt) {
  start_with_rows(1);
  SimulatedNode& node = get_tserver(2);
  const uint64_t old_id = get_server_status(node).server_id();
  const auto image = node.get_machine().save_disk();
  restart_with_disk(node, image);
  ASSERT_TRUE(wait_until_healthy());
  const uint64_t current_id = get_server_status(node).server_id();
  restart_with_disk(node, image);
  expect_rebuilt(node, current_id);
  EXPECT_NE(get_server_status(node).server_id(), old_id);
}

TEST_F(DiskTest, starts_without_witnesses_do_not_advance_the_incarnation) {
  start_with_rows(1);
  SimulatedNode& node = get_tserver(2);
  const uint64_t incarnation = get_server_status(node).incarnation();
  set_disconnected(node, cluster_->get_masters(), true);
  set_disconnected(node, cluster_->get_tservers(), true);
  for (int count = 0; count < 5; ++count, run_for(5s)) {
    node.get_machine().cut_power();
    check_ok(node.start_server());
  }
  cluster_->get_simulation().unblock_links();
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_server_status(node).incarnation(), incarnation + 1);
}

TEST_F(DiskTest, the_masters_alone_detect_an_old_image) {
  start_with_rows(3);
  SimulatedNode& node = get_tserver(2);
  const uint64_t old_id = get_server_status(node).server_id();
  const auto image = node.get_machine().save_disk();
  add_rows();
  run_for(2s);
  find_leading_master().get_machine().cut_power();
  set_disconnected(node, cluster_->get_tservers(), true);
  restart_with_disk(node, image);
  run_for(10s);
  EXPECT_NE(get_server_status(node).server_id(), old_id);
  cluster_->get_simulation().unblock_links();
  expect_rebuilt(node, old_id);
}

TEST_F(DiskTest, an_old_image_does_not_outvote_an_acknowledged_write) {
  start_with_rows(1);
  kill_masters();
  get_tserver(1).get_machine().kill_process();
  const auto image = get_tserver(2).get_machine().save_disk();
  add_rows();
  // Only server 0 has the write now, and only it knows that server 2 acknowledged it.
  restart_with_disk(get_tserver(2), image);
  run_for(3s);
  get_tserver(0).get_machine().kill_process();
  check_ok(get_tserver(1).start_server());
  check_ok(get_master(0).start_server());
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  check_ok(get_tserver(0).start_server());
  EXPECT_EQ(count_rows(table_), row_count_);
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(DiskTest, the_tablet_servers_restart_without_the_masters) {
  start_with_rows(1);
  const uint64_t server_id = get_server_status(get_tserver(0)).server_id();
  kill_masters();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  add_rows();
  EXPECT_EQ(count_rows(table_), row_count_);

  check_ok(get_master(0).start_server());
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_server_status(get_tserver(0)).server_id(), server_id);
}

TEST_F(DiskTest, an_old_server_and_a_lagging_one_wait_for_the_masters_or_the_intact_one) {
  start_with_rows(1);
  const auto image = get_tserver(1).get_machine().save_disk();
  get_tserver(0).get_machine().kill_process();
  add_rows();
  run_for(3s);
  kill_masters();
  get_tserver(2).get_machine().kill_process();
  restart_with_disk(get_tserver(1), image);
  check_ok(get_tserver(0).start_server());
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));

  check_ok(get_tserver(2).start_server());
  EXPECT_EQ(count_rows(table_), row_count_);
  check_ok(get_master(0).start_server());
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(DiskTest, the_masters_learn_from_a_peer_what_was_written_while_they_were_down) {
  start_with_rows(1);
  kill_masters();
  get_tserver(0).get_machine().kill_process();
  const auto image = get_tserver(1).get_machine().save_disk();
  add_rows();
  get_tserver(1).get_machine().kill_process();
  check_ok(get_master(0).start_server());
  run_for(5s);
  // The catalog alone now knows that server 1 has acknowledged more than its image holds.
  get_tserver(2).get_machine().kill_process();
  get_master(0).get_machine().cut_power();
  check_ok(get_master(0).start_server());
  restart_with_disk(get_tserver(1), image);
  check_ok(get_tserver(0).start_server());
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));

  check_ok(get_tserver(2).start_server());
  EXPECT_EQ(count_rows(table_), row_count_);
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(DiskTest, a_killed_server_restarts_while_the_masters_and_a_peer_are_down) {
  start_with_rows(1);
  const uint64_t server_id = get_server_status(get_tserver(1)).server_id();
  kill_masters();
  get_tserver(2).get_machine().cut_power();
  add_rows();
  get_tserver(1).get_machine().kill_process();
  run_for(60s);
  check_ok(get_tserver(1).start_server());
  add_rows();
  EXPECT_EQ(count_rows(table_), row_count_);

  check_ok(get_master(0).start_server());
  check_ok(get_tserver(2).start_server());
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_server_status(get_tserver(1)).server_id(), server_id);
}

TEST_F(DiskTest, a_peer_that_was_cut_off_does_not_vouch_for_an_old_image) {
  start_with_rows(1);
  kill_masters();
  set_disconnected(get_tserver(0), cluster_->get_tservers(), true);
  run_for(1s);
  const auto image = get_tserver(1).get_machine().save_disk();
  add_rows();
  run_for(2s);
  get_tserver(1).get_machine().cut_power();
  get_tserver(2).get_machine().cut_power();
  restart_with_disk(get_tserver(1), image);
  get_tserver(1).get_machine().kill_process();
  // The frames that the partition held back would reveal the later position.
  cluster_->get_simulation().reset_connections(get_tserver(0).get_host_name());
  cluster_->get_simulation().unblock_links();
  run_for(5s);  // Its connections are rejected now, which says nothing about the time before.
  check_ok(get_tserver(1).start_server());
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));

  check_ok(get_tserver(2).start_server());
  EXPECT_EQ(count_rows(table_), row_count_);
}

class RecentImageTest : public DiskTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Reboots, RecentImageTest, testing::Bool());

TEST_P(RecentImageTest, waits_for_the_voter_that_has_the_writes) {
  start_with_rows(1);
  kill_masters();
  restore_recent_image(GetParam());
  check_ok(get_master(0).start_server());
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  const pb::GetClusterStatusResponse status = get_status();
  EXPECT_EQ(status.health().unavailable_count(), 4);
  ASSERT_EQ(status.waiting_replicas_size(), 5);
  EXPECT_EQ(status.waiting_replicas(0).address(), get_tserver(1).get_address());
  EXPECT_EQ(status.waiting_replicas(0).table_name(), "events");

  check_ok(get_tserver(0).start_server());
  EXPECT_EQ(count_rows(table_), row_count_);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_status().waiting_replicas_size(), 0);
}

TEST_P(RecentImageTest, still_waits_after_a_kill_in_the_same_boot) {
  start_with_rows(1);
  kill_masters();
  restore_recent_image(GetParam());
  run_for(10s);
  get_tserver(1).get_machine().kill_process();
  check_ok(get_tserver(1).start_server());
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
}

TEST_P(RecentImageTest, does_not_vote_for_a_shorter_log_than_it_has_been_told_of) {
  start_with_rows(1);
  kill_masters();
  restore_recent_image(GetParam());
  // Server 0 has forgotten the position of server 1, and responds, but cannot win an election.
  for (const auto& [source, target] : {std::pair(0, 2), std::pair(2, 0)}) {
    cluster_->get_simulation().set_link_blocked(get_tserver(source).get_host_name(),
                                                get_tserver(target).get_host_name(), true);
  }
  check_ok(get_tserver(0).start_server());
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_P(RecentImageTest, does_not_recreate_a_tablet_that_is_newer_than_the_image) {
  start_with_rows(1);
  const auto image = get_tserver(1).get_machine().save_disk();
  get_tserver(2).get_machine().kill_process();
  const TableHandle newer_table = create_table("newer", 2);
  kill_masters();
  ASSERT_TRUE(insert_rows(newer_table, 0, 5));
  get_tserver(0).get_machine().kill_process();
  if (GetParam()) get_tserver(1).get_machine().cut_power();
  restart_with_disk(get_tserver(1), image);
  check_ok(get_tserver(2).start_server());
  check_ok(get_master(0).start_server());
  EXPECT_FALSE(count_rows(newer_table, {.timeout = 20s}));
  check_ok(get_tserver(0).start_server());
  EXPECT_EQ(count_rows(newer_table), 5);
}

TEST_P(RecentImageTest, of_a_master_waits_for_the_master_that_has_the_change) {
  start_with_rows(3);
  get_master(0).get_machine().kill_process();
  ASSERT_TRUE(change_table(make_create_table("older", 1)));
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  const auto image = get_master(2).get_machine().save_disk();
  // Without a tablet server, the change commits and is not acknowledged.
  ASSERT_FALSE(change_table(make_create_table("newer", 1), 2s));
  ASSERT_TRUE(get_table("newer"));
  get_master(1).get_machine().kill_process();
  if (GetParam()) get_master(2).get_machine().cut_power();
  restart_with_disk(get_master(2), image);
  check_ok(get_master(0).start_server());
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  EXPECT_FALSE(run_call(kListTablesMethod, {}, 20s));
  check_ok(get_master(1).start_server());
  EXPECT_TRUE(get_table("newer"));
}

TEST_F(DiskTest, a_rebooted_server_with_a_dead_peer_waits_until_the_operator_trusts_it) {
  start_with_rows(1);
  get_tserver(0).get_machine().cut_power();
  add_rows();
  reboot_machine(get_tserver(1));
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  EXPECT_EQ(trust_disk(get_tserver(1)), 5);
  EXPECT_EQ(count_rows(table_), row_count_);

  get_tserver(1).get_machine().kill_process();
  check_ok(get_tserver(1).start_server());
  add_rows();
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(DiskTest, a_dead_peer_delays_only_the_tablets_that_it_shares) {
  options_.master.repair_grace_period = 1h;
  start_cluster(1, 6);
  create_table("events", 24);
  ASSERT_TRUE(wait_until_healthy());
  const pb::GetTableResponse table = check_ok(get_table("events"));
  const auto has_replica = [&](const pb::TabletLocation& tablet, size_t index) {
    return std::ranges::contains(tablet.replicas(), get_tserver(index).get_address(),
                                 &pb::Member::address);
  };
  std::vector<uint64_t> shared_ids;
  for (const pb::TabletLocation& tablet : table.tablets()) {
    if (has_replica(tablet, 0) && has_replica(tablet, 1)) shared_ids.push_back(tablet.tablet_id());
  }
  ASSERT_GT(shared_ids.size(), 0);
  ASSERT_LT(shared_ids.size(), get_server_status(get_tserver(1)).replica_count());
  get_tserver(0).get_machine().cut_power();
  reboot_machine(get_tserver(1));
  run_for(10s);
  const pb::GetClusterStatusResponse status = get_status();
  std::vector<uint64_t> waiting_ids;
  for (const auto& replica : status.waiting_replicas()) waiting_ids.push_back(replica.tablet_id());
  std::erase(waiting_ids, status.timestamp_tablet().tablet_id());
  EXPECT_EQ(waiting_ids, shared_ids);
  EXPECT_EQ(status.health().leaderless_count(), shared_ids.size());
}

TEST_F(DiskTest, a_rebooted_server_of_five_waits_for_all_of_the_others) {
  options_.master.repair_grace_period = 1h;
  start_cluster(1, 5);
  pb::TableChange change = make_create_table("events", 2);
  change.mutable_create_table()->set_replication_factor(5);
  ASSERT_TRUE(change_table(change));
  table_ = open_table("events");
  add_rows();
  get_tserver(0).get_machine().cut_power();
  reboot_machine(get_tserver(1));
  run_for(10s);
  EXPECT_EQ(get_status().waiting_replicas_size(), 3);
  add_rows();
  get_tserver(2).get_machine().cut_power();
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  check_ok(get_tserver(0).start_server());
  check_ok(get_tserver(2).start_server());
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(DiskTest, a_server_that_has_rebooted_creates_tablets_while_a_peer_is_down) {
  start_with_rows(1);
  reboot_machine(get_tserver(1));
  run_for(10s);
  get_tserver(0).get_machine().cut_power();
  EXPECT_TRUE(insert_rows(create_table("newer", 2), 0, 5));
}

TEST_F(DiskTest, a_truncation_completes_after_a_power_loss_with_one_replica_dropped) {
  start_with_rows(1);
  pb::ChangeCatalogRequest request;
  request.set_request_id(++last_request_id_);
  pb::TableChange& change = *request.add_changes();
  change.set_table_name("events");
  change.mutable_truncate_table();
  client_->get_master_client().send_call(kChangeCatalogMethod, request, 1s, [](const auto&) {});
  // Only server 1 gets the drop commands.
  set_disconnected(get_tserver(0), cluster_->get_masters(), true);
  get_tserver(2).get_machine().set_paused(true);
  run_for(2500ms);
  cluster_->get_simulation().unblock_links();
  for (SimulatedNode& node : cluster_->get_tservers()) reboot_machine(node);
  reboot_machine(get_master(0));
  EXPECT_TRUE(check_ok(get_table("events", 30s)).is_ready());
}

TEST_F(DiskTest, an_image_of_a_full_disk_does_not_reopen_closed_timestamps) {
  start_with_rows(1);
  const Timestamp start = check_ok(insert_rows(table_, 100, 1));
  kill_masters();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_full(true);
  run_for(2min);
  std::vector<std::shared_ptr<const DiskImage>> images;
  for (SimulatedNode& node : cluster_->get_tservers()) {
    images.push_back(node.get_machine().save_disk());
  }
  // Only the clock upper bound files change until the read.
  run_for(20s);
  ASSERT_EQ(count_rows(table_), 101);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().kill_process();
    node.get_machine().set_disk_full(false);
    node.get_machine().set_wall_clock_offset(-1h);
  }
  for (size_t index = 0; index < 3; ++index) restart_with_disk(get_tserver(index), images[index]);
  EXPECT_GT(check_ok(insert_rows(table_, 101, 1)), add_duration(start, 2min + 20s));
}

TEST_F(DiskTest, a_damaged_identity_is_rebuilt) {
  start_with_rows(1);
  SimulatedNode& node = get_tserver(2);
  const uint64_t old_id = get_server_status(node).server_id();
  node.get_machine().kill_process();
  ASSERT_TRUE(node.get_machine().corrupt_file("identity"));
  check_ok(node.start_server());
  expect_rebuilt(node, old_id);
}

TEST_F(DiskTest, a_damaged_wal_is_kept_until_the_rebuild_is_complete) {
  start_with_rows(1);
  SimulatedNode& node = get_tserver(2);
  const uint64_t old_id = get_server_status(node).server_id();
  const std::string old_directory = fmt::format("replicas-{:016x}", old_id);
  node.get_machine().kill_process();
  for (int count = 0; count < 5000; ++count) {
    ASSERT_TRUE(node.get_machine().corrupt_file(old_directory + "/wal"));
  }
  set_disconnected(node, cluster_->get_tservers(), true);
  check_ok(node.start_server());
  run_for(60s);
  EXPECT_TRUE(node.get_machine().corrupt_file(old_directory));
  cluster_->get_simulation().unblock_links();
  ASSERT_TRUE(wait_until_healthy());
  run_for(10s);
  EXPECT_FALSE(node.get_machine().corrupt_file(old_directory));
  expect_rebuilt(node, old_id);
}

TEST_F(DiskTest, disks_that_were_unmounted_by_mistake_return_with_their_data) {
  start_with_rows(1);
  std::vector<std::shared_ptr<const DiskImage>> images;
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  for (SimulatedNode& node : cluster_->get_tservers()) {
    images.push_back(node.get_machine().save_disk());
    restart_with_disk(node, nullptr);
  }
  run_for(60s);
  EXPECT_EQ(get_status().health().unavailable_count(), 4);
  for (size_t index = 0; index < images.size(); ++index) {
    restart_with_disk(get_tserver(index), images[index]);
  }
  EXPECT_EQ(count_rows(table_), row_count_);
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(DiskTest, each_master_is_replaced_after_an_empty_or_old_disk) {
  start_with_rows(3);
  for (const bool is_empty : {true, false}) {
    for (SimulatedNode& master : cluster_->get_masters()) {
      const uint64_t old_id = get_master_id(master);
      const auto image = is_empty ? nullptr : master.get_machine().save_disk();
      // Without one follower, the change needs `master`, so its image is certainly stale.
      const SimulatedNode& leader = find_leading_master();
      const SimulatedNode& follower = *std::ranges::find_if(
          cluster_->get_masters(),
          [&](const SimulatedNode& node) { return &node != &master && &node != &leader; });
      set_disconnected(follower, cluster_->get_masters(), true);
      ASSERT_TRUE(change_table(make_create_table(fmt::format("table{}", last_request_id_), 1)));
      set_disconnected(follower, cluster_->get_masters(), false);
      restart_with_disk(master, image);
      ASSERT_TRUE(cluster_->wait_until_ready());
      EXPECT_NE(get_master_id(master), old_id);
      EXPECT_EQ(get_status().masters_size(), 3);
    }
  }
  EXPECT_EQ(check_ok(run_call(kListTablesMethod)).tables_size(), 7);
  EXPECT_EQ(count_rows(open_table("events")), row_count_);
}

TEST_F(DiskTest, an_old_master_and_a_lagging_one_wait_for_the_intact_one) {
  start_with_rows(3);
  for (const bool are_tablet_servers_down : {false, true}) {
    run_for(5s);
    const auto image = get_master(2).get_machine().save_disk();
    const uint64_t old_id = get_master_id(get_master(2));
    get_master(0).get_machine().kill_process();
    const std::string name = fmt::format("table{}", last_request_id_);
    ASSERT_TRUE(insert_rows(create_table(name, 2), 0, 5));
    if (are_tablet_servers_down) {
      run_for(3s);
      for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
    }
    get_master(1).get_machine().kill_process();
    restart_with_disk(get_master(2), image);
    check_ok(get_master(0).start_server());
    run_for(20s);
    if (are_tablet_servers_down) {
      for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
    }
    EXPECT_FALSE(run_call(kListTablesMethod, {}, 20s));

    check_ok(get_master(1).start_server());
    ASSERT_TRUE(cluster_->wait_until_ready());
    ASSERT_TRUE(get_table(name));
    EXPECT_EQ(count_rows(open_table(name)), 5);
    EXPECT_NE(get_master_id(get_master(2)), old_id);
  }
}

TEST_F(DiskTest, a_majority_restarts_after_every_process_was_killed) {
  start_with_rows(3);
  const uint64_t master_id = get_master_id(get_master(1));
  kill_masters();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  for (size_t index = 1; index < 3; ++index) {
    check_ok(get_master(index).start_server());
    check_ok(get_tserver(index).start_server());
  }
  ASSERT_TRUE(cluster_->wait_until_ready());
  EXPECT_EQ(count_rows(open_table("events")), row_count_);
  EXPECT_EQ(get_master_id(get_master(1)), master_id);
}

TEST_F(DiskTest, all_machines_restart_after_a_power_loss) {
  start_with_rows(3);
  for (SimulatedNode& node : cluster_->get_masters()) reboot_machine(node);
  for (SimulatedNode& node : cluster_->get_tservers()) reboot_machine(node);
  ASSERT_TRUE(cluster_->wait_until_ready());
  EXPECT_EQ(count_rows(open_table("events")), row_count_);
}

TEST_F(DiskTest, a_majority_restarts_after_a_power_loss_once_the_operator_trusts_it) {
  start_with_rows(3);
  const uint64_t master_id = get_master_id(get_master(1));
  get_master(0).get_machine().cut_power();
  get_tserver(0).get_machine().cut_power();
  for (size_t index = 1; index < 3; ++index) {
    reboot_machine(get_master(index));
    reboot_machine(get_tserver(index));
  }
  const auto response = run_call(kListTablesMethod, {}, 20s);
  ASSERT_FALSE(response);
  EXPECT_TRUE(response.error().message.contains("trust-disk"));
  for (size_t index = 1; index < 3; ++index) {
    EXPECT_EQ(trust_disk(get_master(index)), 1);
    EXPECT_EQ(trust_disk(get_tserver(index)), 5);
  }
  ASSERT_TRUE(cluster_->wait_until_ready());
  EXPECT_EQ(count_rows(open_table("events")), row_count_);
  EXPECT_EQ(get_master_id(get_master(1)), master_id);
}

TEST_F(DiskTest, an_empty_first_master_creates_no_cluster_while_the_others_are_down) {
  start_with_rows(3);
  const uint64_t cluster_id = get_status().cluster_id();
  kill_masters();
  restart_with_disk(get_master(0), nullptr);
  EXPECT_FALSE(run_call(kGetClusterStatusMethod, {}, 30s));
  check_ok(get_master(1).start_server());
  check_ok(get_master(2).start_server());
  ASSERT_TRUE(cluster_->wait_until_ready());
  EXPECT_EQ(get_status().cluster_id(), cluster_id);
}

TEST_F(DiskTest, a_single_master_with_an_old_catalog_stops_and_deletes_nothing) {
  start_with_rows(1);
  const auto image = get_master(0).get_machine().save_disk();
  const TableHandle newer_table = create_table("newer", 2);
  ASSERT_TRUE(insert_rows(newer_table, 0, 5));
  restart_with_disk(get_master(0), image);
  EXPECT_FALSE(change_table(make_create_table("conflicting", 2), 20s));
  EXPECT_FALSE(run_call(kListTablesMethod, {}, 20s));

  // It passes its disk check only after a reboot, if the operator excuses the tablet servers.
  get_master(0).get_machine().cut_power();
  set_disconnected(get_master(0), cluster_->get_tservers(), true);
  restart_with_disk(get_master(0), image);
  cluster_->add_tserver();
  EXPECT_FALSE(run_call(kListTablesMethod, {}, 20s));
  ASSERT_EQ(trust_disk(get_master(0)), 1);
  ASSERT_TRUE(run_call(kListTablesMethod));
  cluster_->get_simulation().unblock_links();
  run_for(10s);
  EXPECT_FALSE(change_table(make_create_table("conflicting", 2), 20s));
  EXPECT_FALSE(get_master(0).get_machine().is_running());
  EXPECT_EQ(count_rows(newer_table), 5);
}

TEST_F(DiskTest, a_server_rejects_the_masters_of_another_cluster) {
  start_with_rows(1);
  restart_with_disk(get_master(0), nullptr);
  run_for(60s);
  MasterClient new_client(cluster_->create_client_environment("new"),
                          cluster_->get_master_addresses());
  EXPECT_EQ(check_ok(new_client.run_call(kGetClusterStatusMethod, {}, 5s)).servers_size(), 0);
  EXPECT_EQ(count_rows(table_), row_count_);
  get_tserver(0).get_machine().kill_process();
  check_ok(get_tserver(0).start_server());
  EXPECT_TRUE(wait_until([&] { return !get_tserver(0).get_machine().is_running(); }));
}

TEST_F(DiskTest, a_tablet_server_rejects_the_directory_of_a_master) {
  start_with_rows(1);
  get_tserver(0).get_machine().kill_process();
  get_tserver(0).get_machine().restore_disk(get_master(0).get_machine().save_disk());
  EXPECT_EQ(get_tserver(0).start_server().error_or(Error{}).code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace nyala
