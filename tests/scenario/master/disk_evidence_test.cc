// Disks against which evidence exists: refuted images, copies, and lost metadata files.
#include <algorithm>

#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/sequence_methods.h"
#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

class DiskEvidenceTest : public DiskTest {
 protected:
  /// Restores the first `server_count` servers to a state before the last 100 rows. No witness has
  /// saved a later position.
  void restore_servers(size_t server_count) {
    run_for(3s);
    kill_masters();
    std::vector<std::shared_ptr<const DiskImage>> images;
    for (SimulatedNode& node : cluster_->get_tservers()) {
      images.push_back(node.get_machine().save_disk());
    }
    add_rows();
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
    for (size_t index = 0; index < server_count; ++index) {
      get_tserver(index).get_machine().restore_disk(images[index]);
    }
    for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
    check_ok(get_master(0).start_server());
  }
};

TEST_F(DiskEvidenceTest, a_single_voter_serves_after_a_reboot_but_waits_with_a_refuted_image) {
  start_cluster(1, 1);
  table_ = create_replicated_table("events", 1);
  add_rows();
  SimulatedNode& node = get_tserver(0);
  reboot_machine(node);
  EXPECT_EQ(count_rows(table_), row_count_);

  restore_servers(1);
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  node.get_machine().kill_process();
  check_ok(node.start_server());
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  reboot_machine(node);
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  EXPECT_EQ(get_status().waiting_replicas_size(), 2);
  EXPECT_EQ(trust_disk(node), 2);
  EXPECT_EQ(count_rows(table_), 100);
}

TEST_F(DiskEvidenceTest, a_lost_write_survives_a_reboot_before_the_replicas_start) {
  start_cluster(1, 1);
  table_ = create_replicated_table("events", 1);
  restore_servers(1);
  reboot_machine(get_tserver(0));
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  EXPECT_EQ(get_status().waiting_replicas_size(), 2);
}

TEST_F(DiskEvidenceTest, a_refuted_image_does_not_recreate_a_single_replica_empty) {
  start_cluster(1, 1);
  run_for(3s);
  const auto image = get_tserver(0).get_machine().save_disk();
  table_ = create_replicated_table("events", 1);
  add_rows();
  kill_masters();
  restart_with_disk(get_tserver(0), image);
  check_ok(get_master(0).start_server());
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
}

TEST_F(DiskEvidenceTest, two_refuted_voters_of_three_wait_for_the_operator) {
  start_with_rows(1);
  get_tserver(2).get_machine().kill_process();
  restore_servers(2);
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  EXPECT_EQ(trust_disk(get_tserver(0)), 5);
  EXPECT_EQ(count_rows(table_), 100);
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(DiskEvidenceTest, two_refuted_voters_of_five_catch_up) {
  start_cluster(1, 5);
  table_ = create_replicated_table("events", 5);
  restore_servers(2);
  EXPECT_EQ(count_rows(table_), row_count_);
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(DiskEvidenceTest, an_old_copy_is_rejected_after_the_disk_has_run_on_another_machine) {
  start_with_rows(1);
  SimulatedNode& node = get_tserver(1);
  const uint64_t old_id = get_server_status(node).server_id();
  kill_masters();
  node.get_machine().kill_process();
  SimulatedNode& second_machine = cluster_->add_tserver();
  restart_with_disk(second_machine, node.get_machine().save_disk());
  run_for(10s);
  // The client does not know the second machine, so that must not lead.
  second_machine.get_server()->prepare_shutdown([] {});
  run_for(5s);
  get_tserver(2).get_machine().kill_process();
  add_rows();
  get_tserver(0).get_machine().kill_process();
  second_machine.get_machine().kill_process();

  // The restarts raise the old copy's incarnation and WAL position above those that server 2 knows.
  check_ok(get_master(0).start_server());
  for (int start_count = 0; start_count < 100; ++start_count) {
    node.get_machine().kill_process();
    check_ok(node.start_server());
    run_for(3s);
  }
  check_ok(get_tserver(2).start_server());
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  ASSERT_FALSE(node.get_machine().is_running());
  check_ok(node.start_server());
  check_ok(get_tserver(0).start_server());
  expect_rebuilt(node, old_id);
}

/// With the parameter, the new voters cannot write their `witness` files.
class LaterVoterTest : public DiskEvidenceTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(WitnessFaults, LaterVoterTest, testing::Bool());

TEST_P(LaterVoterTest, an_old_copy_is_rejected_by_voters_that_joined_after_the_move) {
  options_.master.repair_grace_period = 1h;
  start_cluster(1, 5);
  table_ = create_replicated_table("events", 5);
  // A majority can commit before server 2 has created the replica that its copy needs.
  ASSERT_TRUE(wait_until_healthy());
  add_rows();
  SimulatedNode& node = get_tserver(2);
  kill_masters();
  node.get_machine().kill_process();
  SimulatedNode& second_machine = cluster_->add_tserver();
  restart_with_disk(second_machine, node.get_machine().save_disk());
  run_for(10s);
  second_machine.get_machine().kill_process();

  // The new identities of servers 3 and 4 never run at the same time as the second machine.
  check_ok(get_master(0).start_server());
  for (const size_t index : {3, 4}) {
    restart_with_disk(get_tserver(index), nullptr);
    if (GetParam()) {
      run_for(200ms);
      get_tserver(index).get_machine().set_unwritable_path("witness");
    }
    run_for(30s);
  }
  kill_masters();
  for (const size_t index : {3, 4}) get_tserver(index).get_machine().kill_process();
  for (const size_t index : {3, 4}) get_tserver(index).get_machine().set_unwritable_path({});
  check_ok(second_machine.start_server());
  run_for(10s);
  second_machine.get_server()->prepare_shutdown([] {});
  run_for(5s);
  add_rows();
  for (const size_t index : {0, 1, 5}) get_tserver(index).get_machine().kill_process();

  for (const size_t index : {2, 3, 4}) check_ok(get_tserver(index).start_server());
  EXPECT_EQ(count_rows(table_, {.timeout = 20s}).value_or(row_count_), row_count_);
  for (const size_t index : {0, 1}) check_ok(get_tserver(index).start_server());
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(DiskEvidenceTest, a_voter_with_a_damaged_witness_file_elects_no_leader_with_an_old_copy) {
  start_with_rows(1);
  SimulatedNode& node = get_tserver(1);
  SimulatedNode& witness = get_tserver(2);
  kill_masters();
  node.get_machine().kill_process();
  SimulatedNode& second_machine = cluster_->add_tserver();
  restart_with_disk(second_machine, node.get_machine().save_disk());
  run_for(10s);
  second_machine.get_server()->prepare_shutdown([] {});
  run_for(5s);
  witness.get_machine().kill_process();
  add_rows();
  get_tserver(0).get_machine().kill_process();
  second_machine.get_machine().kill_process();

  ASSERT_TRUE(witness.get_machine().corrupt_file("witness"));
  check_ok(witness.start_server());
  // It writes a new file while it waits for a peer, so the second start finds no damage.
  run_for(5s);
  witness.get_machine().kill_process();
  check_ok(witness.start_server());
  check_ok(node.start_server());
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  node.get_machine().kill_process();
  check_ok(second_machine.start_server());
  check_ok(get_tserver(0).start_server());
  check_ok(get_master(0).start_server());
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(DiskEvidenceTest, the_copy_of_a_running_server_joins_as_a_new_one) {
  options_.master.balance_delay = 1h;
  start_with_rows(1);
  run_for(5s);
  SimulatedNode& original = get_tserver(0);
  const uint64_t server_id = get_server_status(original).server_id();
  for (const bool is_copy_stale : {true, false}) {
    const auto image = original.get_machine().save_disk();
    if (is_copy_stale) add_rows();
    SimulatedNode& copy = cluster_->add_tserver();
    restart_with_disk(copy, image);
    run_for(20s);
    ASSERT_TRUE(original.get_machine().is_running());
    EXPECT_EQ(get_server_status(original).server_id(), server_id);
    EXPECT_EQ(get_server_status(original).replica_count(), 4);
    EXPECT_TRUE(get_server_status(copy).is_live());
    EXPECT_EQ(get_server_status(copy).replica_count(), 0);
  }
}

TEST_F(DiskEvidenceTest, the_copy_of_a_running_server_without_peers_joins_as_a_new_one) {
  options_.master.balance_delay = 1h;
  start_cluster(1, 1);
  table_ = create_replicated_table("events", 1);
  SimulatedNode& original = get_tserver(0);
  const uint64_t server_id = get_server_status(original).server_id();
  for (const bool restarts_master : {false, true}) {
    add_rows();
    run_for(20s);
    if (restarts_master) {
      kill_masters();
      check_ok(get_master(0).start_server());
    }
    SimulatedNode& copy = cluster_->add_tserver();
    restart_with_disk(copy, original.get_machine().save_disk());
    run_for(20s);
    ASSERT_TRUE(original.get_machine().is_running());
    EXPECT_EQ(get_server_status(original).server_id(), server_id);
    EXPECT_TRUE(get_server_status(copy).is_live());
    EXPECT_EQ(get_server_status(copy).replica_count(), 0);
  }

  // A directory that moves keeps its identity, once the operator confirms the move.
  original.get_machine().kill_process();
  SimulatedNode& moved = cluster_->add_tserver();
  restart_with_disk(moved, original.get_machine().save_disk());
  run_for(10s);
  ASSERT_EQ(trust_disk(moved), 2);
  run_for(5s);
  EXPECT_EQ(get_server_status(moved).server_id(), server_id);
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(DiskEvidenceTest, a_rejected_copy_does_not_outdate_the_next_start_of_its_original) {
  options_.master.balance_delay = 1h;
  start_with_rows(1);
  SimulatedNode& original = get_tserver(0);
  const uint64_t server_id = get_server_status(original).server_id();
  for (const int start_count : {1, 2}) {
    run_for(20s);
    // A start that reaches nobody raises the copy's incarnation once more.
    SimulatedNode& copy = cluster_->add_tserver();
    set_disconnected(copy, cluster_->get_tservers(), true);
    restart_with_disk(copy, original.get_machine().save_disk());
    if (start_count == 2) reboot_machine(copy);
    cluster_->get_simulation().unblock_links();
    run_for(20s);
    reboot_machine(original);
    run_for(20s);
    ASSERT_EQ(get_server_status(original).server_id(), server_id);
  }
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(DiskEvidenceTest, a_copy_that_never_started_does_not_outdate_its_stopped_original) {
  options_.master.balance_delay = 1h;
  start_with_rows(1);
  SimulatedNode& original = get_tserver(0);
  const uint64_t server_id = get_server_status(original).server_id();
  original.get_machine().kill_process();
  kill_masters();
  run_for(5s);
  // The copy presents its claim to the peers, and ends while it waits for the masters.
  SimulatedNode& copy = cluster_->add_tserver();
  restart_with_disk(copy, original.get_machine().save_disk());
  run_for(500ms);
  copy.get_machine().kill_process();
  check_ok(get_master(0).start_server());
  check_ok(original.start_server());
  run_for(20s);
  EXPECT_EQ(get_server_status(original).server_id(), server_id);
}

TEST_F(DiskEvidenceTest, the_copy_of_a_running_master_takes_a_new_identity) {
  start_with_rows(3);
  get_master(2).get_machine().kill_process();
  run_for(10s);
  const uint64_t original_id = get_master_id(get_master(1));
  restart_with_disk(get_master(2), get_master(1).get_machine().save_disk());
  ASSERT_TRUE(cluster_->wait_until_ready());
  EXPECT_EQ(get_master_id(get_master(1)), original_id);
  EXPECT_NE(get_master_id(get_master(2)), original_id);
  EXPECT_EQ(get_status().problems_size(), 0);
  reboot_machine(get_master(1));
  ASSERT_TRUE(cluster_->wait_until_ready());
  EXPECT_EQ(get_master_id(get_master(1)), original_id);
}

TEST_F(DiskEvidenceTest, masters_that_were_all_restored_and_rebooted_do_not_serve) {
  start_with_rows(3);
  std::vector<std::shared_ptr<const DiskImage>> images;
  for (SimulatedNode& node : cluster_->get_masters())
    images.push_back(node.get_machine().save_disk());
  // A reservation of sequence values does not change the catalog version.
  pb::UpdateSequenceRequest reservation;
  reservation.mutable_expected()->set_sequence_id(1);
  reservation.set_new_value(1000);
  ASSERT_TRUE(check_ok(run_call(kUpdateSequenceMethod, reservation)).is_updated());
  run_for(5s);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
  for (size_t index = 0; index < images.size(); ++index) {
    get_master(index).get_machine().cut_power();
    restart_with_disk(get_master(index), images[index]);
  }
  EXPECT_FALSE(run_call(kUpdateSequenceMethod, reservation, 20s));
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  EXPECT_FALSE(run_call(kUpdateSequenceMethod, reservation, 20s));
}

TEST_F(DiskEvidenceTest, a_single_master_with_a_damaged_identity_keeps_its_catalog) {
  start_with_rows(1);
  const uint64_t cluster_id = get_status().cluster_id();
  kill_masters();
  // Some of the flipped bits are in the reserve file.
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(get_master(0).get_machine().corrupt_file("identity"));
  }
  check_ok(get_master(0).start_server());
  ASSERT_TRUE(cluster_->wait_until_ready());
  ASSERT_EQ(get_status().cluster_id(), cluster_id);
  EXPECT_EQ(count_rows(open_table("events")), row_count_);
}

TEST_F(DiskEvidenceTest, a_server_with_a_damaged_fence_file_does_not_vote_without_the_masters) {
  start_with_rows(1);
  kill_masters();
  get_tserver(0).get_machine().kill_process();
  get_tserver(1).get_machine().kill_process();
  for (int count = 0; count < 5000; ++count) {
    ASSERT_TRUE(get_tserver(1).get_machine().corrupt_file("fence"));
  }
  check_ok(get_tserver(1).start_server());
  EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
  check_ok(get_master(0).start_server());
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(DiskEvidenceTest, a_new_cluster_rejects_the_clients_of_its_predecessor) {
  start_with_rows(1);
  restart_with_disk(get_master(0), nullptr);
  for (SimulatedNode& node : cluster_->get_tservers()) restart_with_disk(node, nullptr);
  // This table gets the IDs of the old one.
  pb::ChangeCatalogRequest request;
  request.set_request_id(1);
  *request.add_changes() = make_create_table("salaries", 4);
  MasterClient new_client(cluster_->create_client_environment("new"),
                          cluster_->get_master_addresses());
  ASSERT_TRUE(new_client.run_call(kChangeCatalogMethod, request, 60s));
  EXPECT_FALSE(insert_rows(table_, 1000, 1));
  EXPECT_FALSE(count_rows(table_, {.timeout = 5s}));
  const auto tables = run_call(kListTablesMethod, {}, 5s);
  ASSERT_FALSE(tables);
  EXPECT_TRUE(tables.error().message.contains("belongs to cluster"));
}

TEST_F(DiskEvidenceTest, a_copy_waits_after_an_unrecorded_removal_and_a_higher_factor) {
  start_cluster(1, 5);
  // They remain the timestamp voters, and get no other replica.
  for (SimulatedNode& node : cluster_->get_tservers())
    set_server_mode(node, pb::SERVER_MODE_MAINTENANCE);
  add_tservers(2);
  table_ = create_replicated_table("events", 2);
  run_for(10s);
  const size_t leader_index = get_tserver(5).get_metric("nyala_tablet_leaders") == 1 ? 5 : 6;
  SimulatedNode& original = get_tserver(leader_index);
  SimulatedNode& removed = get_tserver(11 - leader_index);
  const auto set_replication_factor = [&](uint32_t replication_factor) {
    pb::TableChange change;
    change.set_table_name("events");
    change.set_set_replication_factor(replication_factor);
    std::ignore = change_table(change, 200ms);
  };
  original.get_machine().set_disk_delay(500ms);
  set_replication_factor(1);
  run_for(200ms);
  kill_masters();
  run_for(3s);
  original.get_machine().set_disk_delay({});
  removed.get_machine().kill_process();
  const auto image = original.get_machine().save_disk();
  add_rows();
  original.get_machine().kill_process();

  check_ok(get_master(0).start_server());
  for (size_t index = 0; index < 5; ++index)
    set_server_mode(get_tserver(index), pb::SERVER_MODE_ACTIVE);
  set_replication_factor(3);
  SimulatedNode& copy = cluster_->add_tserver();
  restart_with_disk(copy, image);
  run_for(20s);
  EXPECT_EQ(get_status().waiting_replicas_size(), 1);
  client_.emplace(cluster_->create_client_environment("reader"),
                  ClientOptions{.master_addresses = cluster_->get_master_addresses()});
  EXPECT_FALSE(count_rows(open_table("events"), {.timeout = 20s}));
  check_ok(original.start_server());
  EXPECT_EQ(count_rows(open_table("events")), row_count_);
}

}  // namespace
}  // namespace nyala
