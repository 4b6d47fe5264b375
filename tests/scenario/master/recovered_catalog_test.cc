// Tablet servers that return after a recovery of the masters, with changes that the survivor
// missed.
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

class RecoveredCatalogTest : public MasterTest {
 protected:
  /// Each site has three tablet servers.
  void set_site_running(size_t site_index, bool is_running) {
    for (size_t index = 3 * site_index; index < 3 * site_index + 3; ++index) {
      SimulatedNode& node = get_tserver(index);
      is_running ? check_ok(node.start_server()) : node.get_machine().kill_process();
    }
    run_for(5s);
  }

  /// Writes 30 rows on site 0, and raises the membership indexes of their tablets.
  void write_missed_rows(const TableHandle& table) {
    check_ok(insert_rows(table, 0, 30));
    for (const pb::ServerMode mode : {pb::SERVER_MODE_MAINTENANCE, pb::SERVER_MODE_ACTIVE}) {
      set_server_mode(get_tserver(0), mode);
      run_for(5s);
    }
  }

  void start_recovery() {
    for (const size_t index : {0, 2}) get_master(index).get_machine().kill_process();
    cluster_->get_master_options().recovery_incarnation = 2;
    check_ok(get_master(1).start_server());
    cluster_->get_master_options().recovery_incarnation.reset();
  }

  /// Recovers from master 1 and site 1.
  void recover_masters() {
    set_site_running(0, false);
    start_recovery();
    set_site_running(1, true);
  }

  void replace_timestamp_tablet() {
    run_for(40s);
    ASSERT_TRUE(run_tablet_recovery().has_timestamp_tablet());
  }

  void recover_tablets() {
    run_for(40s);
    ASSERT_GT(run_tablet_recovery().tablets_size(), 0);
  }

  TableHandle create_unreplicated_table(const std::string& name, uint32_t bucket_count) {
    pb::TableChange change = make_create_table(name, bucket_count);
    change.mutable_create_table()->set_replication_factor(1);
    check_ok(change_table(change));
    return open_table(name);
  }

  /// Creates a tablet with five replicas, and kills server 0, which stays a member.
  TableHandle start_with_lagging_survivor() {
    start_cluster(3, 5);
    pb::TableChange change = make_create_table("events", 1);
    change.mutable_create_table()->set_replication_factor(5);
    check_ok(change_table(change));
    const TableHandle table = open_table("events");
    run_for(1s);
    set_server_mode(get_tserver(0), pb::SERVER_MODE_MAINTENANCE);
    get_tserver(0).get_machine().kill_process();
    return table;
  }

  /// The new client has no cached routes.
  void replace_client(const std::string& host_name) {
    client_.emplace(cluster_->create_client_environment(host_name),
                    ClientOptions{.master_addresses = cluster_->get_master_addresses()});
  }

  void set_isolated(size_t tserver_index, bool is_isolated) {
    set_disconnected(get_tserver(tserver_index), cluster_->get_masters(), is_isolated);
    set_disconnected(get_tserver(tserver_index), cluster_->get_tservers(), is_isolated);
  }

  void expect_rows_after_return(const TableHandle& table) {
    check_ok(insert_rows(table, 100, 1000));
    set_site_running(0, true);
    ASSERT_TRUE(wait_until_healthy());
    replace_client("reader");
    EXPECT_EQ(count_rows(open_table(table->name)), 1000);
  }

  /// Site 0 then has all timestamp voters.
  void start_without_second_site() {
    start_cluster(3, 3);
    add_tservers(3);
    run_for(1s);
    set_site_running(1, false);
    ASSERT_TRUE(wait_until_healthy());
  }
};

TEST_F(RecoveredCatalogTest, a_new_table_gets_no_id_of_a_missed_one) {
  start_without_second_site();
  get_master(1).get_machine().kill_process();
  write_missed_rows(create_table("missed", 3));
  recover_masters();
  replace_timestamp_tablet();
  expect_rows_after_return(create_table("events", 3));
}

// A heartbeat can arrive between the survivor's election and its record of the recovery.
TEST_F(RecoveredCatalogTest,
       a_missed_range_loses_its_records_whenever_the_first_heartbeat_arrives) {
  for (options_.simulation.seed = 1; options_.simulation.seed <= 20; ++options_.simulation.seed) {
    client_.reset();
    start_cluster(3, 9);
    pb::TableChange change = make_create_table("events", 1);
    change.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
    *change.mutable_create_table()->add_ranges() = make_range(10, 20);
    check_ok(change_table(change));
    run_for(1s);
    get_master(1).get_machine().kill_process();
    *change.mutable_add_range() = make_range(0, 10);
    check_ok(change_table(change));
    run_for(1s);
    start_recovery();
    run_for(5s);
    ASSERT_EQ(run_tablet_recovery(false).lost_record_tables_size(), 1)
        << "seed=" << options_.simulation.seed;
  }
}

TEST_F(RecoveredCatalogTest, tablets_whose_placement_was_missed_keep_their_rows) {
  start_without_second_site();
  create_table("events", 12);
  // The new tablets of a truncation are placed once the old ones are dropped.
  set_site_running(0, false);
  pb::TableChange truncation;
  truncation.set_table_name("events");
  truncation.mutable_truncate_table();
  ASSERT_FALSE(change_table(truncation, 2s));
  get_master(1).get_machine().kill_process();
  set_site_running(0, true);
  write_missed_rows(open_table("events"));
  recover_masters();
  set_site_running(0, true);
  ASSERT_TRUE(wait_until_healthy());
  run_for(30s);
  EXPECT_EQ(count_rows(open_table("events")), 30);
}

TEST_F(RecoveredCatalogTest, a_dead_voter_that_the_survivor_never_knew_is_removed) {
  start_cluster(3, 3);
  const TableHandle table = create_table("events", 8);
  // The survivor need not be in the majority for the table.
  run_for(1s);
  get_master(1).get_machine().kill_process();
  SimulatedNode& unknown_node = cluster_->add_tserver();
  run_for(30s);
  ASSERT_GT(get_server_status(unknown_node).replica_count(), 0);
  unknown_node.get_machine().kill_process();
  start_recovery();
  ASSERT_TRUE(wait_until_healthy());
  get_tserver(0).get_machine().kill_process();
  EXPECT_TRUE(insert_rows(table, 0, 100));
}

/// The parameter restarts the surviving replica, which then reports an earlier membership.
class AbandonedServersTest : public RecoveredCatalogTest,
                             public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Restarts, AbandonedServersTest, testing::Bool());

TEST_P(AbandonedServersTest, that_the_surviving_master_never_knew_are_rejected) {
  start_cluster(3, 3);
  const TableHandle table = create_table("events", 1);
  run_for(1s);
  get_master(1).get_machine().kill_process();
  for (const size_t index : {1, 2}) {
    restart_with_disk(get_tserver(index), nullptr);
    run_for(30s);
  }
  const uint64_t lost_id = get_server_status(get_tserver(1)).server_id();
  for (const size_t index : {1, 2}) get_tserver(index).get_machine().kill_process();
  if (GetParam()) {
    get_tserver(0).get_machine().kill_process();
    check_ok(get_tserver(0).start_server());
  }
  start_recovery();
  run_for(40s);
  pb::RecoverTabletsRequest request;
  request.set_accepts_data_loss(true);
  const pb::RecoverTabletsResponse response = check_ok(run_call(kRecoverTabletsMethod, request));
  ASSERT_EQ(response.tablets_size(), 1);
  for (const auto& server : response.lost_servers()) EXPECT_NE(server.address(), "");
  check_ok(insert_rows(table, 0, 100));

  get_tserver(0).get_machine().kill_process();
  for (const size_t index : {1, 2}) check_ok(get_tserver(index).start_server());
  run_for(10s);
  for (const size_t index : {1, 2}) {
    EXPECT_EQ(get_tserver(index).get_metric("nyala_tablet_replicas"), 0);
  }
  // Otherwise the masters may not have learned its ID, and have fenced only its replica.
  if (!GetParam()) {
    EXPECT_NE(get_server_status(get_tserver(1)).server_id(), lost_id);
  }
  check_ok(get_tserver(0).start_server());
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(count_rows(table), 100);
}

/// Servers 1 and 2 are a majority that the recovered master has missed, and server 0 is the
/// survivor. With the parameter, the two reboot, and learn the survivor's term from their disk
/// checks.
class AbandonedGroupTest : public RecoveredCatalogTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster(3, 3);
    add_tservers(1);
    set_server_mode(get_tserver(3), pb::SERVER_MODE_MAINTENANCE);
    const TableHandle table = create_table("events", 1);
    run_for(1s);
    get_master(1).get_machine().kill_process();
    for (const size_t index : {1, 2}) {
      restart_with_disk(get_tserver(index), nullptr);
      run_for(30s);
    }
    for (const size_t index : {1, 2})
      set_disconnected(get_tserver(index), cluster_->get_masters(), true);
    for (const size_t index : {0, 3}) {
      set_disconnected(get_tserver(index), cluster_->get_tservers(), true);
    }
    for (const size_t index : {0, 3}) {
      cluster_->get_simulation().set_link_blocked(get_tserver(index).get_host_name(),
                                                  get_tserver(3 - index).get_host_name(), false);
    }
    // The survivor then reports an earlier membership, and is not told to reject servers 1 and 2.
    get_tserver(0).get_machine().kill_process();
    for (int64_t key = -20; key < 0; ++key) check_ok(insert_rows(table, key, 1));
    check_ok(get_tserver(0).start_server());
    start_recovery();
    recover_tablets();
  }

  void reconnect_group() {
    for (const size_t index : {1, 2}) {
      if (!GetParam()) break;
      get_tserver(index).get_machine().cut_power();
      check_ok(get_tserver(index).start_server());
    }
    cluster_->get_simulation().unblock_links();
    run_for(30s);
  }

  void restart_stopped_nodes() {
    check_ok(get_master(1).start_server());
    run_for(30s);
    for (SimulatedNode& node : cluster_->get_tservers()) {
      if (!node.get_server()) check_ok(node.start_server());
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Reboots, AbandonedGroupTest, testing::Bool());

TEST_P(AbandonedGroupTest, does_not_depose_the_survivor) {
  ASSERT_TRUE(
      wait_for_status([](const auto& status) { return status.health().unavailable_count() == 0; }));
  replace_client("writer");
  check_ok(insert_rows(open_table("events"), 0, 100));

  get_master(1).get_machine().kill_process();
  // Without the new timestamp tablet, the group cannot fetch the fence record.
  get_tserver(3).get_machine().kill_process();
  reconnect_group();
  EXPECT_EQ(get_tserver(0).get_metric("nyala_tablet_leaders"), 1);
  restart_stopped_nodes();
  ASSERT_TRUE(wait_until_healthy());
  replace_client("reader");
  EXPECT_EQ(count_rows(open_table("events")), 100);
}

TEST_P(AbandonedGroupTest, does_not_continue_after_an_interrupted_recovery) {
  get_master(1).get_machine().kill_process();
  reconnect_group();
  restart_stopped_nodes();
  run_for(30s);
  run_tablet_recovery();
  ASSERT_TRUE(wait_until_healthy());
  replace_client("writer");
  const TableHandle table = open_table("events");
  check_ok(insert_rows(table, 0, 100));

  // Each start applies the fence record again.
  get_tserver(0).get_machine().kill_process();
  for (const size_t index : {1, 2}) {
    get_tserver(index).get_machine().kill_process();
    check_ok(get_tserver(index).start_server());
  }
  EXPECT_GE(count_rows(table).value_or(0), 100);
}

TEST_F(RecoveredCatalogTest, an_unknown_majority_is_fenced_without_reaching_a_master) {
  options_.master.balance_delay = 1h;
  start_cluster(3, 3);
  add_timestamp_servers();
  create_table("events", 1);
  add_tservers(2);
  run_for(1s);
  get_master(1).get_machine().kill_process();
  for (const size_t index : {0, 1, 2}) {
    get_tserver(index).get_machine().kill_process();
    run_for(60s);
  }
  for (const size_t index : {6, 7}) {
    ASSERT_EQ(get_tserver(index).get_metric("nyala_tablet_replicas"), 1);
    set_disconnected(get_tserver(index), cluster_->get_masters(), true);
  }
  check_ok(get_tserver(0).start_server());
  start_recovery();
  recover_tablets();
  run_for(5s);
  EXPECT_EQ(get_tserver(0).get_metric("nyala_tablet_leaders"), 1);
  for (const size_t index : {6, 7}) {
    EXPECT_EQ(get_tserver(index).get_metric("nyala_tablet_replicas"), 0);
  }
}

TEST_F(RecoveredCatalogTest, a_recovery_from_a_second_survivor_fences_the_missed_first_one) {
  options_.master.balance_delay = 1h;
  options_.master.replication_factor = 5;
  start_cluster(3, 5);
  add_timestamp_servers();
  const TableHandle table = create_table("events", 1);
  add_tservers(2);
  run_for(1s);
  get_master(1).get_machine().kill_process();
  for (const size_t index : {2, 3, 4}) get_tserver(index).get_machine().kill_process();
  run_for(40s);
  const size_t first_index =
      run_tablet_recovery().tablets(0).survivor_address() == get_tserver(1).get_address();
  SimulatedNode& second_survivor = get_tserver(1 - first_index);
  second_survivor.get_machine().kill_process();
  run_for(30s);
  check_ok(insert_rows(table, -100, 100));
  for (const size_t index : {first_index, 8UZ, 9UZ})
    get_tserver(index).get_machine().kill_process();

  start_recovery();
  check_ok(second_survivor.start_server());
  recover_tablets();
  run_for(1s);
  replace_client("writer");
  check_ok(insert_rows(open_table("events"), 0, 30));
  for (const size_t index : {8, 9}) check_ok(get_tserver(index).start_server());
  run_for(30s);
  second_survivor.get_machine().kill_process();
  EXPECT_EQ(count_rows(open_table("events")), 30);
}

TEST_F(RecoveredCatalogTest, a_surviving_learner_keeps_its_replica_without_its_witness_file) {
  start_cluster(3, 3);
  check_ok(insert_rows(create_table("events", 1), 0, 100));
  SimulatedNode& survivor = cluster_->add_tserver();
  run_for(5s);
  set_server_mode(get_tserver(0), pb::SERVER_MODE_DECOMMISSIONING);
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::any_of(cluster_->get_tservers(), [](const SimulatedNode& node) {
      return node.get_metric("nyala_copy_sent_bytes_total") > 0;
    });
  }));
  // No master remains to promote the learner.
  for (SimulatedNode& master : cluster_->get_masters()) master.get_machine().kill_process();
  run_for(5s);
  for (const size_t index : {0, 1, 2}) get_tserver(index).get_machine().kill_process();
  start_recovery();
  recover_tablets();
  survivor.get_machine().kill_process();
  ASSERT_TRUE(survivor.get_machine().corrupt_file("witness"));
  check_ok(survivor.start_server());
  run_for(10s);
  run_tablet_recovery();
  replace_client("reader");
  EXPECT_EQ(count_rows(open_table("events")), 100);
}

TEST_F(RecoveredCatalogTest, a_recovered_tablet_is_copied_to_a_tombstone_of_its_abandoned_group) {
  const TableHandle table = start_with_lagging_survivor();
  // Server 1 is removed at an index beyond the end of the survivor's log.
  for (int64_t key = 0; key < 100; ++key) check_ok(insert_rows(table, key, 1));
  cluster_->add_tserver();
  set_isolated(1, true);
  run_for(60s);
  set_isolated(1, false);
  ASSERT_TRUE(wait_until([&] { return get_tserver(1).get_metric("nyala_tablet_replicas") == 0; }));
  for (const size_t index : {2, 3, 4, 5}) get_tserver(index).get_machine().kill_process();
  check_ok(get_tserver(0).start_server());
  recover_tablets();
  set_server_mode(get_tserver(0), pb::SERVER_MODE_ACTIVE);
  for (size_t count = 0; count < 3; ++count) cluster_->add_tserver();
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(RecoveredCatalogTest, a_diverged_replica_is_discarded_after_it_adopts_the_recovered_term) {
  const TableHandle table = start_with_lagging_survivor();
  for (int64_t key = -100; key < 0; ++key) check_ok(insert_rows(table, key, 1));
  // Server 1 gets a membership index beyond the end of the survivor's log.
  for (const size_t index : {1, 2, 3, 4}) {
    for (const pb::ServerMode mode : {pb::SERVER_MODE_MAINTENANCE, pb::SERVER_MODE_ACTIVE}) {
      set_server_mode(get_tserver(index), mode);
      run_for(5s);
    }
  }
  // It flushes the rows, so that a truncation of its log does not remove them.
  run_for(5min);
  cluster_->add_tserver();
  get_tserver(1).get_machine().cut_power();
  run_for(60s);
  for (const size_t index : {2, 3, 4, 5}) get_tserver(index).get_machine().kill_process();
  check_ok(get_tserver(0).start_server());
  set_server_mode(get_tserver(0), pb::SERVER_MODE_ACTIVE);
  recover_tablets();
  run_for(5s);

  // Server 1 verifies its disk with the survivor before a master has its report.
  for (SimulatedNode& master : cluster_->get_masters()) master.get_machine().kill_process();
  check_ok(get_tserver(1).start_server());
  run_for(30s);
  for (SimulatedNode& master : cluster_->get_masters()) check_ok(master.start_server());
  for (size_t count = 0; count < 3; ++count) cluster_->add_tserver();
  ASSERT_TRUE(wait_until_healthy());

  replace_client("writer");
  const TableHandle recovered_table = open_table("events");
  for (int64_t key = 0; key < 30; ++key) check_ok(insert_rows(recovered_table, key, 1));
  for (const size_t index : {0, 6, 7, 8})
    set_server_mode(get_tserver(index), pb::SERVER_MODE_MAINTENANCE);
  ASSERT_TRUE(wait_until([&] { return get_tserver(1).get_metric("nyala_tablet_leaders") == 1; }));
  EXPECT_EQ(count_rows(recovered_table), 30);
}

TEST_F(RecoveredCatalogTest, a_leftover_replica_of_a_recovered_tablet_costs_no_other_replica) {
  start_cluster(3, 4);
  const TableHandle notes = create_unreplicated_table("notes", 4);
  check_ok(insert_rows(notes, 0, 100));
  const TableHandle events = create_table("events", 4);
  run_for(1s);
  const uint64_t server_id = get_server_status(get_tserver(0)).server_id();
  get_tserver(0).get_machine().kill_process();
  run_for(60s);
  get_master(1).get_machine().kill_process();
  for (const size_t index : {1, 2}) get_tserver(index).get_machine().kill_process();
  start_recovery();
  recover_tablets();
  check_ok(insert_rows(events, 0, 100));

  check_ok(get_tserver(0).start_server());
  run_for(30s);
  EXPECT_EQ(get_server_status(get_tserver(0)).server_id(), server_id);
  EXPECT_EQ(count_rows(events), 100);
}

/// Servers 3 and 4 become a majority of the tablet of "events", which master 1 and server 0 miss.
/// With the parameter, master 1 also misses their restart, so that they have to register again.
class MissedMembersTest : public RecoveredCatalogTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster(3, 5);
    const auto set_modes = [&](std::initializer_list<size_t> indexes, pb::ServerMode mode) {
      for (const size_t index : indexes) set_server_mode(get_tserver(index), mode);
      run_for(5s);
    };
    set_modes({0, 1, 2}, pb::SERVER_MODE_MAINTENANCE);
    const TableHandle notes = create_unreplicated_table("notes", 2);
    check_ok(insert_rows(notes, 0, 100));
    for (const size_t index : {3, 4}) {
      GetParam() ? get_tserver(index).get_machine().kill_process() : set_isolated(index, true);
    }
    set_modes({0, 1, 2}, pb::SERVER_MODE_ACTIVE);
    ASSERT_TRUE(wait_for_status(
        [](const auto& status) { return status.timestamp_tablet().members_size() == 3; }));
    events_ = create_table("events", 1);
    run_for(1s);
    get_master(1).get_machine().kill_process();
  }

  void move_replicas() {
    get_tserver(0).get_machine().kill_process();
    for (int64_t key = -100; key < 0; ++key) check_ok(insert_rows(events_, key, 1));
    for (const size_t index : {3, 4}) {
      GetParam() ? check_ok(get_tserver(index).start_server()) : set_isolated(index, false);
    }
    run_for(60s);
    get_tserver(1).get_machine().kill_process();
    run_for(60s);
    for (const size_t index : {3, 4}) {
      ASSERT_EQ(get_tserver(index).get_metric("nyala_tablet_replicas"), 2);
    }
    get_tserver(2).get_machine().kill_process();
  }

  /// Recovers the masters and the tablet, and writes 30 rows.
  void recover_cluster() {
    check_ok(get_tserver(0).start_server());
    start_recovery();
    recover_tablets();
    replace_client("writer");
    check_ok(insert_rows(open_table("events"), 0, 30));
  }

  void expect_recovered_rows() {
    run_for(30s);
    ASSERT_TRUE(wait_until_healthy());
    replace_client("reader");
    EXPECT_EQ(count_rows(open_table("events")), 30);
    get_tserver(0).get_machine().kill_process();
    EXPECT_EQ(count_rows(open_table("events")), 30);
  }

  TableHandle events_;
};

INSTANTIATE_TEST_SUITE_P(Restarts, MissedMembersTest, testing::Bool());

TEST_P(MissedMembersTest, missed_members_of_a_recovered_tablet_keep_their_other_replicas) {
  move_replicas();
  for (const size_t index : {3, 4}) get_tserver(index).get_machine().kill_process();
  recover_cluster();

  get_tserver(0).get_machine().kill_process();
  for (const size_t index : {3, 4}) check_ok(get_tserver(index).start_server());
  run_for(10s);
  for (const size_t index : {3, 4}) {
    EXPECT_EQ(get_tserver(index).get_metric("nyala_tablet_replicas"), 1);
  }
  check_ok(get_tserver(0).start_server());
  EXPECT_EQ(count_rows(open_table("notes")), 100);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(count_rows(open_table("events")), 30);
}

TEST_P(MissedMembersTest, do_not_replace_the_recovered_group_after_a_partition) {
  move_replicas();
  for (const size_t index : {3, 4}) set_isolated(index, true);
  recover_cluster();
  for (const size_t index : {3, 4}) set_isolated(index, false);
  expect_recovered_rows();
}

TEST_P(MissedMembersTest, stop_serving_after_a_partition_while_the_survivor_is_down) {
  move_replicas();
  for (const size_t index : {3, 4}) set_isolated(index, true);
  recover_cluster();
  run_for(1s);
  get_tserver(0).get_machine().kill_process();
  get_master(1).get_machine().kill_process();
  check_ok(get_master(1).start_server());
  for (const size_t index : {3, 4}) set_isolated(index, false);
  run_for(30s);
  for (const size_t index : {3, 4}) {
    EXPECT_EQ(get_tserver(index).get_metric("nyala_tablet_replicas"), 1);
  }
  check_ok(get_tserver(0).start_server());
  expect_recovered_rows();
}

TEST_P(MissedMembersTest, do_not_replace_the_recovered_group_with_the_vote_of_a_tombstone) {
  move_replicas();
  get_tserver(3).get_machine().kill_process();
  set_isolated(4, true);
  recover_cluster();
  // Without a leader, the recovered group does not copy to server 3.
  get_tserver(0).get_machine().kill_process();
  check_ok(get_tserver(3).start_server());
  run_for(10s);
  ASSERT_EQ(get_tserver(3).get_metric("nyala_tablet_replicas"), 1);
  get_master(1).get_machine().kill_process();
  set_isolated(4, false);
  run_for(30s);
  get_tserver(4).get_machine().kill_process();
  check_ok(get_master(1).start_server());
  for (const size_t index : {0, 4}) check_ok(get_tserver(index).start_server());
  expect_recovered_rows();
}

TEST_P(MissedMembersTest, do_not_replace_the_recovered_group_after_a_repeated_recovery_count) {
  const auto image = get_master(1).get_machine().save_disk();
  start_recovery();
  run_for(10s);
  move_replicas();
  for (const size_t index : {3, 4}) get_tserver(index).get_machine().kill_process();
  get_master(1).get_machine().kill_process();
  get_master(1).get_machine().restore_disk(image);
  recover_cluster();
  for (const size_t index : {3, 4}) check_ok(get_tserver(index).start_server());
  expect_recovered_rows();
}

TEST_F(RecoveredCatalogTest, no_replica_is_deleted_after_a_missed_recovery_of_its_tablet) {
  start_without_second_site();
  const TableHandle table = create_table("events", 1);
  run_for(1s);
  set_server_mode(get_tserver(0), pb::SERVER_MODE_MAINTENANCE);
  get_tserver(0).get_machine().kill_process();
  for (int64_t key = -100; key < 0; ++key) check_ok(insert_rows(table, key, 1));
  // The recorded membership index passes the end of the surviving replica's log.
  for (const size_t index : {1, 2, 0}) {
    for (const pb::ServerMode mode : {pb::SERVER_MODE_MAINTENANCE, pb::SERVER_MODE_ACTIVE}) {
      set_server_mode(get_tserver(index), mode);
      run_for(5s);
    }
  }
  get_master(1).get_machine().kill_process();
  for (const size_t index : {1, 2}) get_tserver(index).get_machine().kill_process();
  check_ok(get_tserver(0).start_server());
  run_for(40s);
  pb::RecoverTabletsRequest request;
  request.set_accepts_data_loss(true);
  ASSERT_EQ(check_ok(run_call(kRecoverTabletsMethod, request)).tablets_size(), 1);
  set_site_running(1, true);
  ASSERT_TRUE(wait_until_healthy());
  check_ok(insert_rows(table, 0, 100));

  start_recovery();
  run_for(60s);
  double replica_count = 0;
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    replica_count += node.get_metric("nyala_tablet_replicas");
  }
  EXPECT_EQ(replica_count, 3);
  ASSERT_TRUE(wait_until_healthy());
  replace_client("reader");
  EXPECT_EQ(count_rows(open_table("events")), 100);
}

TEST_F(RecoveredCatalogTest, a_repeated_request_does_not_fence_a_restarted_tablet) {
  start_cluster(3, 3);
  const TableHandle table = create_table("events", 2);
  check_ok(insert_rows(table, 0, 100));
  run_for(1s);
  get_master(1).get_machine().kill_process();
  for (const size_t index : {1, 2}) get_tserver(index).get_machine().kill_process();
  start_recovery();
  run_for(40s);
  // `nyala recover` repeats its request too. Some arrive before the survivor has logged its term.
  get_tserver(0).get_machine().set_disk_delay(300ms);
  while (!run_tablet_recovery().tablets().empty()) run_for(2ms);
  run_for(10s);
  EXPECT_EQ(get_status().health().leaderless_count(), 0);
  EXPECT_EQ(count_rows(table), 100);
}

TEST_F(RecoveredCatalogTest, a_server_that_returns_after_the_flag_is_removed_stops_no_master) {
  start_without_second_site();
  get_master(1).get_machine().kill_process();
  for (const char* name : {"first", "second", "third"}) create_table(name, 1);
  recover_masters();
  replace_timestamp_tablet();
  for (const size_t index : {0, 2}) restart_with_disk(get_master(index), nullptr);
  ASSERT_TRUE(cluster_->wait_until_ready());
  get_master(1).get_machine().kill_process();
  check_ok(get_master(1).start_server());
  expect_rows_after_return(create_table("events", 3));
  for (const SimulatedNode& master : cluster_->get_masters()) EXPECT_TRUE(master.get_server());
}

}  // namespace
}  // namespace nyala
