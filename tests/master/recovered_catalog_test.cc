// Tablet servers that return after a recovery of the masters, with changes that the survivor
// missed.
#include "master_fixture.h"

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

  void recover_tablets() {
    run_for(40s);
    pb::RecoverTabletsRequest request;
    request.set_accepts_data_loss(true);
    ASSERT_GT(check_ok(run_call(kRecoverTabletsMethod, request)).tablets_size(), 0);
  }

  TableHandle create_unreplicated_table(const std::string& name, uint32_t bucket_count) {
    pb::TableChange change = make_create_table(name, bucket_count);
    change.mutable_create_table()->set_replication_factor(1);
    check_ok(change_table(change));
    return open_table(name);
  }

  void expect_rows_after_return(const TableHandle& table) {
    check_ok(insert_rows(table, 100, 1000));
    set_site_running(0, true);
    ASSERT_TRUE(wait_until_healthy());
    client_.emplace(cluster_->create_client_environment("reader"),
                    ClientOptions{.master_addresses = cluster_->get_master_addresses()});
    EXPECT_EQ(count_rows(open_table(table->name)), 1000);
  }

  void start_without_second_site() {
    start_cluster(3, 6);
    run_for(1s);
    set_site_running(1, false);
  }
};

TEST_F(RecoveredCatalogTest, a_new_table_gets_no_id_of_a_missed_one) {
  start_without_second_site();
  get_master(1).get_machine().kill_process();
  write_missed_rows(create_table("missed", 3));
  recover_masters();
  expect_rows_after_return(create_table("events", 3));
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

TEST_P(AbandonedServersTest, that_the_surviving_master_never_knew_are_refused) {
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
  EXPECT_NE(get_server_status(get_tserver(1)).server_id(), lost_id);
  check_ok(get_tserver(0).start_server());
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(count_rows(table), 100);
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

TEST_F(RecoveredCatalogTest, missed_members_of_a_recovered_tablet_keep_their_other_replicas) {
  start_cluster(3, 5);
  const auto set_modes = [&](std::initializer_list<size_t> indexes, pb::ServerMode mode) {
    for (const size_t index : indexes) set_server_mode(get_tserver(index), mode);
    run_for(5s);
  };
  set_modes({0, 1, 2}, pb::SERVER_MODE_MAINTENANCE);
  const TableHandle notes = create_unreplicated_table("notes", 2);
  check_ok(insert_rows(notes, 0, 100));
  for (const size_t index : {3, 4}) get_tserver(index).get_machine().kill_process();
  set_modes({0, 1, 2}, pb::SERVER_MODE_ACTIVE);
  const TableHandle events = create_table("events", 1);
  run_for(1s);

  // Master 1 and server 0 miss that servers 3 and 4 become a majority of the group.
  get_master(1).get_machine().kill_process();
  get_tserver(0).get_machine().kill_process();
  for (int64_t key = -100; key < 0; ++key) check_ok(insert_rows(events, key, 1));
  for (const size_t index : {3, 4}) check_ok(get_tserver(index).start_server());
  run_for(60s);
  get_tserver(1).get_machine().kill_process();
  run_for(60s);
  for (const size_t index : {3, 4}) {
    ASSERT_EQ(get_tserver(index).get_metric("nyala_tablet_replicas"), 2);
  }
  for (const size_t index : {2, 3, 4}) get_tserver(index).get_machine().kill_process();
  check_ok(get_tserver(0).start_server());
  start_recovery();
  recover_tablets();
  client_.emplace(cluster_->create_client_environment("writer"),
                  ClientOptions{.master_addresses = cluster_->get_master_addresses()});
  check_ok(insert_rows(open_table("events"), 0, 30));

  get_tserver(0).get_machine().kill_process();
  for (const size_t index : {3, 4}) check_ok(get_tserver(index).start_server());
  run_for(10s);
  EXPECT_EQ(count_rows(open_table("notes")), 100);
  check_ok(get_tserver(0).start_server());
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(count_rows(open_table("events")), 30);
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
}

TEST_F(RecoveredCatalogTest, a_server_that_returns_after_the_flag_is_removed_stops_no_master) {
  start_without_second_site();
  get_master(1).get_machine().kill_process();
  for (const char* name : {"first", "second", "third"}) create_table(name, 1);
  recover_masters();
  for (const size_t index : {0, 2}) restart_with_disk(get_master(index), nullptr);
  ASSERT_TRUE(cluster_->wait_until_ready());
  get_master(1).get_machine().kill_process();
  check_ok(get_master(1).start_server());
  expect_rows_after_return(create_table("events", 3));
  for (const SimulatedNode& master : cluster_->get_masters()) EXPECT_TRUE(master.get_server());
}

}  // namespace
}  // namespace nyala
