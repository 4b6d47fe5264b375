// Starts and registrations while the server that could refute them is unresponsive.
#include "protocol/sequence_methods.h"
#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

class UnresponsiveWitnessTest : public DiskTest {
 protected:
  using Images = std::vector<std::shared_ptr<const DiskImage>>;

  Images save_master_images(size_t master_count) {
    Images images;
    for (size_t index = 0; index < master_count; ++index) {
      images.push_back(get_master(index).get_machine().save_disk());
    }
    return images;
  }

  void reboot_masters_with(const Images& images) {
    for (size_t index = 0; index < images.size(); ++index) {
      get_master(index).get_machine().cut_power();
      restart_with_disk(get_master(index), images[index]);
    }
  }

  /// Returns true if the masters grant the first block of a sequence.
  bool reserve_first_block() {
    pb::UpdateSequenceRequest request;
    request.mutable_expected()->set_sequence_id(1);
    request.set_new_value(1000);
    const auto response = run_call(kUpdateSequenceMethod, request, 30s);
    return response && response->is_updated();
  }

  void start_with_single_replica(size_t tserver_count) {
    options_.master.balance_delay = options_.master.repair_grace_period = 1h;
    start_cluster(1, 1);
    table_ = create_replicated_table("events", 1);
    while (cluster_->get_tservers().size() < tserver_count) cluster_->add_tserver();
    ASSERT_TRUE(cluster_->wait_until_ready());
    if (tserver_count > 1) create_table("replicated", 1);
    add_rows();
    run_for(5s);
  }

  SimulatedNode& start_copy_of_paused_server() {
    get_tserver(0).get_machine().set_paused(true);
    SimulatedNode& copy = cluster_->add_tserver();
    restart_with_disk(copy, get_tserver(0).get_machine().save_disk());
    run_for(30s);
    return copy;
  }
};

TEST_F(UnresponsiveWitnessTest, a_restored_master_waits_for_the_servers_that_saw_its_changes) {
  start_cluster(1, 3);
  get_tserver(2).get_machine().kill_process();
  run_for(5s);
  const Images images = save_master_images(1);
  ASSERT_TRUE(reserve_first_block());
  run_for(5s);
  for (const size_t index : {0, 1}) get_tserver(index).get_machine().kill_process();
  reboot_masters_with(images);
  check_ok(get_tserver(2).start_server());
  cluster_->add_tserver();
  EXPECT_FALSE(reserve_first_block());
  const auto status = run_call(kGetClusterStatusMethod, {}, 5s);
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.contains(get_tserver(0).get_address()));

  check_ok(get_tserver(0).start_server());
  EXPECT_FALSE(reserve_first_block());
  EXPECT_EQ(trust_disk(get_master(0)), 0);
  EXPECT_FALSE(reserve_first_block());
}

TEST_F(UnresponsiveWitnessTest, an_empty_or_restored_disk_does_not_vouch_for_a_restored_master) {
  for (const bool is_empty : {true, false}) {
    client_.reset();
    start_cluster(1, 3);
    get_tserver(2).get_machine().kill_process();
    run_for(5s);
    const Images images = save_master_images(1);
    const auto server_image = is_empty ? nullptr : get_tserver(0).get_machine().save_disk();
    ASSERT_TRUE(reserve_first_block());
    for (const size_t index : {0, 1}) get_tserver(index).get_machine().cut_power();
    restart_with_disk(get_tserver(0), server_image);
    reboot_masters_with(images);
    check_ok(get_tserver(2).start_server());
    EXPECT_FALSE(run_call(kReadSequencesMethod));
  }
}

TEST_F(UnresponsiveWitnessTest, a_restored_master_detects_changes_that_only_newer_servers_logged) {
  start_cluster(1, 3);
  run_for(5s);
  const Images images = save_master_images(1);
  add_tservers(3);
  for (const size_t index : {0, 1, 2}) {
    set_server_mode(get_tserver(index), pb::SERVER_MODE_DECOMMISSIONING);
  }
  while (std::ranges::any_of(std::array{0, 1, 2}, [&](size_t index) {
    return get_server_status(get_tserver(index)).has_timestamp_replica();
  })) {
    run_for(10ms);
  }
  for (const size_t index : {0, 1, 2}) get_tserver(index).get_machine().cut_power();
  ASSERT_TRUE(reserve_first_block());
  for (const size_t index : {3, 4, 5}) get_tserver(index).get_machine().cut_power();
  reboot_masters_with(images);
  for (const size_t index : {0, 1, 2}) {
    // Whether this file has the positions from the last heartbeat responses depends on timing.
    ASSERT_TRUE(get_tserver(index).get_machine().corrupt_file("witness"));
    check_ok(get_tserver(index).start_server());
  }
  EXPECT_FALSE(run_call(kReadSequencesMethod));
}

TEST_F(UnresponsiveWitnessTest, rebooted_masters_need_only_a_majority_of_the_timestamp_voters) {
  start_cluster(3, 3);
  add_tservers(5);
  for (size_t index = 3; index < 8; ++index) get_tserver(index).get_machine().cut_power();
  for (SimulatedNode& master : cluster_->get_masters()) reboot_machine(master);
  EXPECT_TRUE(reserve_first_block());
}

TEST_F(UnresponsiveWitnessTest, after_a_power_loss_the_masters_need_only_the_timestamp_voters) {
  start_cluster(3, 8);
  const std::vector<SimulatedNode*> voters = list_timestamp_voters();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
  for (SimulatedNode& master : cluster_->get_masters()) reboot_machine(master);
  for (SimulatedNode* node : voters) check_ok(node->start_server());
  EXPECT_TRUE(reserve_first_block());
}

TEST_F(UnresponsiveWitnessTest, a_lagging_master_does_not_vouch_for_a_restored_majority) {
  start_cluster(3, 3);
  set_disconnected(get_master(2), cluster_->get_masters(), true);
  run_for(10s);
  const Images images = save_master_images(2);
  ASSERT_TRUE(reserve_first_block());
  run_for(5s);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  for (const size_t index : {0, 1}) get_master(index).get_machine().cut_power();
  // The frames that the partition held back would reveal the later positions.
  cluster_->get_simulation().reset_connections(get_master(2).get_host_name());
  cluster_->get_simulation().unblock_links();
  reboot_masters_with(images);
  EXPECT_FALSE(reserve_first_block());
}

TEST_F(UnresponsiveWitnessTest, images_of_the_masters_from_just_before_a_change_are_rejected) {
  start_cluster(3, 3);
  run_for(5s);
  const Images images = save_master_images(3);
  ASSERT_TRUE(reserve_first_block());
  for (SimulatedNode& node : cluster_->get_tservers()) reboot_machine(node);
  reboot_masters_with(images);
  EXPECT_FALSE(reserve_first_block());
}

TEST_F(UnresponsiveWitnessTest, a_rebooted_master_does_not_wait_for_a_decommissioned_server) {
  start_cluster(1, 4);
  set_server_mode(get_tserver(3), pb::SERVER_MODE_DECOMMISSIONING);
  get_tserver(3).get_machine().cut_power();
  run_for(1s);
  reboot_machine(get_master(0));
  EXPECT_TRUE(reserve_first_block());
}

TEST_F(UnresponsiveWitnessTest, a_rebooted_master_does_not_wait_for_the_identity_of_a_mount_point) {
  start_cluster(1, 3);
  get_tserver(0).get_machine().kill_process();
  for (const auto& disk : Images{nullptr, get_tserver(0).get_machine().save_disk()}) {
    restart_with_disk(get_tserver(0), disk);
    run_for(5s);
  }
  reboot_machine(get_master(0));
  EXPECT_TRUE(reserve_first_block());
}

TEST_F(UnresponsiveWitnessTest,
       the_copy_of_a_paused_single_voter_waits_and_then_joins_as_a_new_server) {
  start_with_single_replica(1);
  const uint64_t server_id = get_server_status(get_tserver(0)).server_id();
  const SimulatedNode& copy = start_copy_of_paused_server();
  const pb::GetClusterStatusResponse status = get_status();
  ASSERT_EQ(status.waiting_replicas_size(), 2);
  EXPECT_EQ(status.waiting_replicas(0).address(), copy.get_address());

  kill_masters();
  get_tserver(0).get_machine().set_paused(false);
  add_rows();
  check_ok(get_master(0).start_server());
  run_for(20s);
  EXPECT_EQ(count_rows(open_table("events")), row_count_);
  EXPECT_EQ(get_server_status(get_tserver(0)).server_id(), server_id);
  EXPECT_TRUE(get_server_status(copy).is_live());
}

TEST_F(UnresponsiveWitnessTest, raft_peers_do_not_admit_the_copy_of_a_single_voter) {
  start_with_single_replica(3);
  kill_masters();
  EXPECT_FALSE(start_copy_of_paused_server().get_server()->is_ready());
  set_disconnected(get_tserver(0), cluster_->get_tservers(), true);
  get_tserver(0).get_machine().set_paused(false);
  EXPECT_FALSE(insert_rows(table_, row_count_, 1));
  cluster_->get_simulation().unblock_links();
  add_rows();
  check_ok(get_master(0).start_server());
  run_for(20s);
  EXPECT_EQ(count_rows(open_table("events")), row_count_);
}

TEST_F(UnresponsiveWitnessTest, a_server_that_was_declared_lost_does_not_serve_its_dropped_table) {
  options_.master.balance_delay = 1h;
  start_cluster(1, 1);
  table_ = create_replicated_table("events", 1);
  cluster_->add_tserver();
  cluster_->add_tserver();
  ASSERT_TRUE(cluster_->wait_until_ready());
  create_table("replicated", 1);
  add_rows();
  cluster_->add_tserver();
  ASSERT_TRUE(cluster_->wait_until_ready());
  get_tserver(0).get_machine().kill_process();
  ASSERT_TRUE(declare_server_lost(get_tserver(0), /*accepts_data_loss=*/false));
  pb::TableChange drop = make_create_table("events", 1);
  drop.mutable_drop_table();
  check_ok(change_table(drop));

  kill_masters();
  check_ok(get_tserver(0).start_server());
  EXPECT_FALSE(insert_rows(table_, row_count_, 1));
}

TEST_F(UnresponsiveWitnessTest, a_disk_that_was_not_mounted_does_not_serve_its_dropped_table) {
  start_with_single_replica(3);
  get_tserver(0).get_machine().kill_process();
  const auto disk = get_tserver(0).get_machine().save_disk();
  restart_with_disk(get_tserver(0), nullptr);
  pb::TableChange drop = make_create_table("events", 1);
  drop.mutable_drop_table();
  check_ok(change_table(drop));
  kill_masters();
  restart_with_disk(get_tserver(0), disk);
  EXPECT_FALSE(insert_rows(table_, row_count_, 1));
}

TEST_F(UnresponsiveWitnessTest,
       no_tablet_moves_to_empty_mount_points_while_others_wait_for_the_disks) {
  start_cluster(1, 3);
  add_tservers(3);
  table_ = create_table("events", 24);
  add_rows();
  Images disks;
  for (size_t index = 3; index < 6; ++index) {
    get_tserver(index).get_machine().kill_process();
    disks.push_back(get_tserver(index).get_machine().save_disk());
    restart_with_disk(get_tserver(index), nullptr);
  }
  run_for(60s);
  const TableHandle newer_table = create_table("newer", 24);
  ASSERT_TRUE(insert_rows(newer_table, 0, 100));
  for (size_t index = 0; index < 3; ++index)
    restart_with_disk(get_tserver(3 + index), disks[index]);
  EXPECT_EQ(count_rows(open_table("events")), row_count_);
  EXPECT_EQ(count_rows(newer_table), 100);
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(UnresponsiveWitnessTest, the_operator_reaches_a_waiting_server_across_a_broken_link) {
  start_with_rows(1);
  get_tserver(0).get_machine().cut_power();
  reboot_machine(get_tserver(1));
  run_for(10s);
  EXPECT_EQ(trust_disk(get_tserver(2)), 0);
  cluster_->get_simulation().set_link_blocked("admin", get_tserver(1).get_host_name(), true);
  EXPECT_EQ(trust_disk(get_tserver(1)), 5);
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(UnresponsiveWitnessTest, a_majority_of_the_masters_restarts_with_removed_ones_in_its_flags) {
  start_cluster(5, 3);
  for (const size_t index : {3, 4}) {
    get_master(index).get_machine().kill_process();
    run_for(5s);
    pb::RemoveMasterRequest request;
    request.set_address(get_master(index).get_address());
    check_ok(run_call(kRemoveMasterMethod, request));
  }
  run_for(5s);
  kill_masters();
  for (const size_t index : {0, 1}) check_ok(get_master(index).start_server());
  EXPECT_TRUE(reserve_first_block());
}

TEST_F(UnresponsiveWitnessTest, a_new_tablet_prefers_a_restarting_server_to_long_dead_ones) {
  start_cluster(1, 3);
  add_tservers(9);
  for (size_t index = 3; index < 12; ++index) get_tserver(index).get_machine().cut_power();
  run_for(60s);
  for (size_t index = 0; index < 3; ++index) {
    get_tserver(index).get_machine().kill_process();
    run_for(5s);
    create_table(fmt::format("table{}", index), 1);
    EXPECT_EQ(get_server_status(get_tserver(index)).replica_count(), index + 1);
    check_ok(get_tserver(index).start_server());
    ASSERT_TRUE(wait_until_healthy());
  }
}

}  // namespace
}  // namespace nyala
