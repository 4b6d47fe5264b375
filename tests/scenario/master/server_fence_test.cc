// Servers that were given up or taken over, and that keep running without reaching any master.
#include "protocol/heartbeat_methods.h"
#include "raft/recovery_epoch.h"
#include "scenario/master/disk_fixture.h"
#include "server/fence/fence_store.h"

namespace nyala {
namespace {

class ServerFenceTest : public DiskTest {
 protected:
  static constexpr size_t kVoterCount = 5;

  /// Creates a table with 100 rows on servers that are no timestamp voters.
  void start_with_data_servers(uint32_t replication_factor) {
    options_.master.balance_delay = 1h;
    start_cluster(1, kVoterCount);
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      set_server_mode(node, pb::SERVER_MODE_MAINTENANCE);
    }
    add_tservers(replication_factor);
    table_ = create_replicated_table("events", replication_factor);
    add_rows();
    run_for(1s);
  }

  SimulatedNode& get_data_server(size_t index) { return get_tserver(kVoterCount + index); }

  /// Leaves the first `server_count` data servers connected only to each other and to the client.
  void isolate_data_servers(size_t server_count) {
    for (size_t index = 0; index < server_count; ++index) {
      set_disconnected(get_data_server(index), cluster_->get_masters(), true);
      set_disconnected(get_data_server(index), cluster_->get_tservers(), true);
    }
    for (size_t pair = 0; pair < server_count * server_count; ++pair) {
      cluster_->get_simulation().set_link_blocked(
          get_data_server(pair / server_count).get_host_name(),
          get_data_server(pair % server_count).get_host_name(), false);
    }
    run_for(options_.master.repair_grace_period + 10s);
  }

  Result<pb::DdlEntry> drop_table() {
    pb::TableChange drop;
    drop.set_table_name("events");
    drop.mutable_drop_table();
    return change_table(drop);
  }

  /// Responses to earlier calls still arrive.
  void block_calls_to_master(const SimulatedNode& node) {
    cluster_->get_simulation().set_link_blocked(node.get_host_name(), get_master(0).get_host_name(),
                                                true);
  }

  /// Must precede the start of another cluster.
  void reset_fixture() {
    client_.reset();
    row_count_ = 0;
  }

  void expect_no_service() {
    EXPECT_FALSE(count_rows(table_, {.timeout = 20s}));
    EXPECT_FALSE(insert_rows(table_, row_count_, 1));
  }
};

TEST_F(ServerFenceTest, an_abandoned_majority_serves_nothing_without_masters_and_survivor) {
  start_with_data_servers(3);
  isolate_data_servers(2);
  ASSERT_EQ(run_tablet_recovery().tablets(0).survivor_address(), get_data_server(2).get_address());
  ASSERT_TRUE(
      wait_until([&] { return get_data_server(2).get_metric("nyala_tablet_leaders") > 0; }));
  kill_masters();
  get_data_server(2).get_machine().cut_power();
  // The voters then have the record only from their disks.
  for (size_t index = 0; index < kVoterCount; ++index) reboot_machine(get_tserver(index));
  cluster_->get_simulation().unblock_links();
  expect_no_service();
}

TEST_F(ServerFenceTest, a_recovery_waits_until_the_timestamp_tablet_has_the_fence) {
  start_with_data_servers(3);
  isolate_data_servers(2);
  for (const size_t index : {0, 1, 2}) get_tserver(index).get_machine().set_paused(true);
  run_tablet_recovery();
  run_for(20s);
  EXPECT_EQ(get_data_server(2).get_metric("nyala_tablet_leaders"), 0);
  get_tserver(0).get_machine().set_paused(false);
  EXPECT_TRUE(
      wait_until([&] { return get_data_server(2).get_metric("nyala_tablet_leaders") > 0; }));
}

TEST_F(ServerFenceTest, a_server_that_was_wrongly_declared_lost_does_not_serve_its_dropped_table) {
  start_with_data_servers(1);
  const TableHandle notes = create_replicated_table("notes", 1);
  check_ok(insert_rows(notes, 0, 10));
  isolate_data_servers(1);
  ASSERT_TRUE(declare_server_lost(get_data_server(0), /*accepts_data_loss=*/false));
  ASSERT_TRUE(drop_table());
  kill_masters();
  cluster_->get_simulation().unblock_links();
  expect_no_service();

  check_ok(get_master(0).start_server());
  EXPECT_EQ(count_rows(notes), 10);
  expect_no_service();
}

TEST_F(ServerFenceTest, a_registration_does_not_lift_a_fence_that_is_applied_in_its_batch) {
  start_with_data_servers(1);
  SimulatedNode& server = get_data_server(0);
  server.get_machine().kill_process();
  run_for(5s);
  // The registration and the declaration both wait for the WAL write of an earlier entry.
  get_master(0).get_machine().set_disk_hung(true);
  cluster_->add_tserver();
  run_for(100ms);
  check_ok(server.start_server());
  run_for(100ms);
  block_calls_to_master(server);
  cluster_->get_simulation().schedule_task(
      100ms, [this] { get_master(0).get_machine().set_disk_hung(false); });
  ASSERT_TRUE(declare_server_lost(server, /*accepts_data_loss=*/false));
  run_for(options_.master.repair_grace_period + 10s);
  ASSERT_TRUE(drop_table());
  expect_no_service();
}

TEST_F(ServerFenceTest, a_drop_does_not_skip_a_lost_server_whose_registration_is_committing) {
  size_t drop_count = 0;
  for (Duration delay{}; delay < 1s && !HasFailure(); delay += 50ms) {
    SCOPED_TRACE(delay);
    reset_fixture();
    start_with_data_servers(1);
    SimulatedNode& server = get_data_server(0);
    server.get_machine().kill_process();
    run_for(options_.master.repair_grace_period + 10s);
    ASSERT_TRUE(declare_server_lost(server, /*accepts_data_loss=*/false));
    run_for(1s);
    get_master(0).get_machine().set_disk_delay(100ms);
    Simulation& simulation = cluster_->get_simulation();
    simulation.schedule_task(delay, [&] { check_ok(server.start_server()); });
    simulation.schedule_task(delay + 50ms, [&] { block_calls_to_master(server); });
    if (!drop_table()) continue;
    ++drop_count;
    kill_masters();
    expect_no_service();
  }
  EXPECT_GT(drop_count, 0);
}

TEST_F(ServerFenceTest, a_returned_server_stays_fenced_until_its_dropped_replica_is_deleted) {
  for (Duration delay{}; delay < 1s && !HasFailure(); delay += 50ms) {
    SCOPED_TRACE(delay);
    reset_fixture();
    start_with_data_servers(1);
    // A peer lets the server restart without the masters.
    add_tservers(1);
    check_ok(insert_rows(create_replicated_table("notes", 2), 0, 1));
    SimulatedNode& server = get_data_server(0);
    server.get_machine().kill_process();
    run_for(options_.master.repair_grace_period + 10s);
    ASSERT_TRUE(declare_server_lost(server, /*accepts_data_loss=*/false));
    ASSERT_TRUE(drop_table());
    server.get_machine().set_disk_delay(100ms);
    check_ok(server.start_server());
    run_for(delay);
    kill_masters();
    server.get_machine().kill_process();
    server.get_machine().set_disk_delay({});
    check_ok(server.start_server());
    expect_no_service();
  }
}

TEST_F(ServerFenceTest, a_drop_waits_for_a_learner_whose_promotion_the_masters_may_have_missed) {
  for (Duration delay{}; delay < 1s && !HasFailure(); delay += 30ms) {
    SCOPED_TRACE(delay);
    reset_fixture();
    start_with_data_servers(1);
    add_tservers(1);
    get_data_server(1).get_machine().set_disk_delay(50ms);
    set_server_mode(get_data_server(0), pb::SERVER_MODE_DECOMMISSIONING);
    while (get_server_status(get_data_server(1)).replica_count() == 0) run_for(5ms);
    run_for(delay);
    for (const size_t index : {0, 1}) block_calls_to_master(get_data_server(index));
    if (get_server_status(get_data_server(0)).replica_count() == 0) break;
    run_for(options_.master.repair_grace_period + 10s);
    ASSERT_TRUE(declare_server_lost(get_data_server(0), /*accepts_data_loss=*/false));
    if (!drop_table()) {
      ASSERT_TRUE(declare_server_lost(get_data_server(1), /*accepts_data_loss=*/false));
      --last_request_id_;
      ASSERT_TRUE(drop_table());
    }
    kill_masters();
    expect_no_service();
  }
}

TEST_F(ServerFenceTest, a_majority_of_the_voters_is_declared_lost_only_with_the_flag) {
  start_cluster(1, 3);
  for (const size_t index : {0, 1}) get_tserver(index).get_machine().kill_process();
  EXPECT_TRUE(declare_server_lost(get_tserver(0), /*accepts_data_loss=*/false));
  EXPECT_FALSE(declare_server_lost(get_tserver(1), /*accepts_data_loss=*/false));
  run_for(60s);
  EXPECT_EQ(list_timestamp_voters().size(), 3);
  EXPECT_TRUE(declare_server_lost(get_tserver(1)));
  EXPECT_TRUE(insert_rows(create_replicated_table("events", 1), 0, 1));
  EXPECT_EQ(list_timestamp_voters(), std::vector{&get_tserver(2)});
}

TEST_F(ServerFenceTest, a_lost_majority_of_the_voters_stops_once_it_reaches_a_surviving_one) {
  options_.master.balance_delay = 1h;
  start_cluster(1, 2);
  table_ = create_replicated_table("events", 2);
  add_tservers(1);
  add_rows();
  for (const size_t index : {0, 1}) {
    set_disconnected(get_tserver(index), cluster_->get_masters(), true);
  }
  set_disconnected(get_tserver(2), cluster_->get_tservers(), true);
  run_for(options_.master.repair_grace_period + 10s);
  ASSERT_TRUE(run_tablet_recovery().has_timestamp_tablet());
  ASSERT_TRUE(drop_table());
  kill_masters();
  cluster_->get_simulation().unblock_links();
  run_for(10s);
  expect_no_service();
}

TEST_F(ServerFenceTest, a_log_from_before_a_recovery_does_not_lead_in_the_recovered_term) {
  start_cluster(1, 0);
  const FenceStore store(cluster_->create_client_environment("store"), nullptr);
  const Term recovered_term{kRecoveryTermGap + 2};
  EXPECT_FALSE(store.may_lead({TabletId{5}, 3, recovered_term, Term{7}}));
  EXPECT_TRUE(store.may_lead({TabletId{5}, 3, recovered_term, recovered_term}));
  // Elections alone can pass the boundary of an epoch.
  EXPECT_TRUE(store.may_lead({TabletId{5}, 3, recovered_term, recovered_term - 5}));
}

TEST_F(ServerFenceTest, a_fenced_server_leaves_its_leaderships_to_the_other_replicas) {
  start_with_data_servers(3);
  table_ = create_table("notes", 6);
  row_count_ = 0;
  set_disconnected(get_data_server(0), cluster_->get_masters(), true);
  ASSERT_TRUE(declare_server_lost(get_data_server(0)));
  // Before the masters have changed the preferred leaders.
  run_for(100ms);
  kill_masters();
  add_rows();
  EXPECT_EQ(count_rows(table_), row_count_);
  run_for(20s);
  EXPECT_EQ(get_data_server(0).get_metric("nyala_tablet_leaders"), 0);
}

TEST_F(ServerFenceTest, the_original_of_a_trusted_copy_serves_nothing_without_the_masters) {
  start_with_data_servers(1);
  get_data_server(0).get_machine().set_paused(true);
  SimulatedNode& copy = cluster_->add_tserver();
  restart_with_disk(copy, get_data_server(0).get_machine().save_disk());
  run_for(20s);
  ASSERT_EQ(trust_disk(copy), 1);
  ASSERT_TRUE(wait_until([&] { return copy.get_metric("nyala_tablet_leaders") > 0; }));
  kill_masters();
  copy.get_machine().cut_power();
  get_data_server(0).get_machine().set_paused(false);
  expect_no_service();
}

TEST_F(ServerFenceTest, a_copy_waits_for_an_original_that_fetches_through_proxies) {
  start_with_data_servers(1);
  add_tservers(kMaxDirectFetcherCount);
  // Such a server is no proxy itself.
  set_server_mode(get_data_server(0), pb::SERVER_MODE_MAINTENANCE);
  run_for(3s);
  const pb::ServerStatus original = get_server_status(get_data_server(0));
  set_disconnected(get_data_server(0), cluster_->get_masters(), true);
  add_rows();
  run_for(20s);

  pb::RegisterServerRequest copy;
  copy.set_address(original.address());
  copy.set_is_disk_unproven(true);
  copy.mutable_claim()->set_server_id(original.server_id());
  copy.mutable_claim()->set_incarnation(original.incarnation() + 1);
  copy.mutable_claim()->set_wal_position(UINT64_MAX);
  EXPECT_EQ(check_ok(run_call(kRegisterServerMethod, copy)).live_address(), original.address());
}

TEST_F(ServerFenceTest, only_the_single_voters_of_a_rebooted_server_wait_for_the_masters) {
  start_with_data_servers(3);
  const TableHandle notes = create_replicated_table("notes", 1);
  check_ok(insert_rows(notes, 0, 10));
  kill_masters();
  for (const size_t index : {0, 1, 2}) reboot_machine(get_data_server(index));
  run_for(10s);
  // A start with the boot record's proof does not end the wait.
  for (const size_t index : {0, 1, 2}) {
    get_data_server(index).get_machine().kill_process();
    check_ok(get_data_server(index).start_server());
  }
  add_rows();
  EXPECT_FALSE(insert_rows(notes, 10, 1));
  check_ok(get_master(0).start_server());
  EXPECT_TRUE(insert_rows(notes, 11, 1));
}

}  // namespace
}  // namespace nyala
