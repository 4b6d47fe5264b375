// The creation, repair and replacement of the timestamp tablet.
#include <algorithm>

#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

class TimestampTabletTest : public DiskTest {
 protected:
  uint64_t get_tablet_id() { return get_status().timestamp_tablet().tablet_id(); }

  bool has_problem(std::string_view text) {
    return std::ranges::any_of(get_status().problems(), [&](const auto& problem) {
      return problem.is_critical() && problem.description().contains(text);
    });
  }

  Result<pb::SetServerModeResponse> approve_stop(const SimulatedNode& node) {
    pb::SetServerModeRequest request;
    request.set_address(node.get_address());
    request.set_mode(pb::SERVER_MODE_MAINTENANCE);
    request.set_approves_stop(true);
    return run_call(kSetServerModeMethod, request);
  }

  Result<pb::RecoverTabletsResponse> replace_voters() {
    pb::RecoverTabletsRequest request;
    request.set_replaces_timestamp_voters(true);
    return run_call(kRecoverTabletsMethod, request);
  }

  /// Servers 0 to 4 are the voters, and servers 5 and 6 each have the only replica of one table.
  std::array<TableHandle, 2> start_with_separate_voters() {
    options_.master.balance_delay = 1h;
    start_cluster(1, 5);
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      set_server_mode(node, pb::SERVER_MODE_MAINTENANCE);
    }
    std::array<TableHandle, 2> tables;
    for (size_t index = 0; index < tables.size(); ++index) {
      add_tservers(1);
      tables[index] = create_replicated_table(fmt::format("table{}", index), 1);
      check_ok(insert_rows(tables[index], 0, 1));
    }
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      set_server_mode(node, pb::SERVER_MODE_ACTIVE);
    }
    return tables;
  }
};

TEST_F(TimestampTabletTest, grows_and_shrinks_with_the_cluster) {
  constexpr std::array kVoterCounts = {1, 2, 3, 3, 5, 5};
  start_cluster(1, 1);
  table_ = create_replicated_table("events", 1);
  for (size_t index = 1; index < kVoterCounts.size(); ++index) {
    add_tservers(1);
    EXPECT_EQ(list_timestamp_voters().size(), kVoterCounts[index]);
    add_rows();
  }
  for (size_t index = 0; index + 1 < kVoterCounts.size(); ++index) {
    set_server_mode(get_tserver(index), pb::SERVER_MODE_DECOMMISSIONING);
    ASSERT_TRUE(wait_until_healthy());
    EXPECT_FALSE(get_server_status(get_tserver(index)).has_timestamp_replica());
    get_tserver(index).get_machine().cut_power();
    EXPECT_EQ(list_timestamp_voters().size(), kVoterCounts[kVoterCounts.size() - index - 2]);
    add_rows();
  }
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(TimestampTabletTest, decommissioned_voters_leave_although_another_has_failed) {
  start_cluster(1, 5);
  get_tserver(0).get_machine().cut_power();
  run_for(5s);
  for (const size_t index : {1, 2, 3}) {
    set_server_mode(get_tserver(index), pb::SERVER_MODE_DECOMMISSIONING);
  }
  for (const size_t index : {1, 2, 3}) {
    ASSERT_TRUE(wait_for_status([&](const auto&) {
      return !get_server_status(get_tserver(index)).has_timestamp_replica();
    }));
    get_tserver(index).get_machine().cut_power();
  }
  EXPECT_TRUE(insert_rows(create_replicated_table("events", 1), 0, 1));
}

TEST_F(TimestampTabletTest, a_decommissioned_voter_that_is_down_stays_while_tables_need_it) {
  options_.master.balance_delay = 1h;
  start_cluster(1, 3);
  table_ = create_table("events", 2);
  add_rows();
  add_tservers(1);
  get_tserver(3).get_machine().kill_process();
  run_for(3 * options_.master.repair_grace_period);
  set_server_mode(get_tserver(0), pb::SERVER_MODE_DECOMMISSIONING);
  get_tserver(0).get_machine().kill_process();
  run_for(3 * options_.master.repair_grace_period);
  get_tserver(1).get_machine().cut_power();
  check_ok(get_tserver(0).start_server());
  run_for(10s);
  EXPECT_TRUE(insert_rows(table_, 1000, 1));
}

TEST_F(TimestampTabletTest, a_decommissioned_server_that_tables_need_replaces_a_failed_voter) {
  start_cluster(1, 4);
  table_ = create_table("events", 8);
  const std::vector<SimulatedNode*> voters = list_timestamp_voters();
  for (SimulatedNode& node : cluster_->get_tservers()) {
    if (std::ranges::contains(voters, &node)) continue;
    voters[0]->get_machine().kill_process();
    set_server_mode(node, pb::SERVER_MODE_DECOMMISSIONING);
    run_for(3 * options_.master.repair_grace_period);
    EXPECT_TRUE(std::ranges::contains(list_timestamp_voters(), &node));
  }
  EXPECT_FALSE(std::ranges::contains(list_timestamp_voters(), voters[0]));
}

TEST_F(TimestampTabletTest, survives_the_loss_of_all_of_its_first_voters) {
  start_cluster(1, 8);
  table_ = create_table("events", 8);
  const uint64_t tablet_id = get_tablet_id();
  for (SimulatedNode* node : list_timestamp_voters()) {
    node->get_machine().cut_power();
    add_rows();
    ASSERT_TRUE(wait_until_healthy());
  }
  EXPECT_EQ(list_timestamp_voters().size(), 3);
  EXPECT_EQ(get_tablet_id(), tablet_id);
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(TimestampTabletTest, a_failed_voter_of_three_counts_again_without_the_masters) {
  start_cluster(1, 3);
  table_ = create_table("events", 2);
  get_tserver(0).get_machine().kill_process();
  run_for(3 * options_.master.repair_grace_period);
  kill_masters();
  check_ok(get_tserver(0).start_server());
  run_for(10s);
  get_tserver(1).get_machine().cut_power();
  add_rows();
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(TimestampTabletTest, servers_that_are_no_voters_restart_without_the_masters) {
  start_cluster(1, 5);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    set_server_mode(node, pb::SERVER_MODE_MAINTENANCE);
  }
  add_tservers(3);
  table_ = create_table("events", 2);
  run_for(1s);
  kill_masters();
  for (const size_t index : {5, 6, 7}) reboot_machine(get_tserver(index));
  add_rows();
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(TimestampTabletTest, the_status_shows_missing_voters_without_any_table) {
  start_cluster(1, 3);
  EXPECT_EQ(get_status().problems_size(), 0);
  get_tserver(0).get_machine().kill_process();
  run_for(5s);
  EXPECT_EQ(get_status().health().under_replicated_count(), 1);
  EXPECT_FALSE(has_problem("timestamp tablet"));
  get_tserver(1).get_machine().kill_process();
  run_for(5s);
  EXPECT_EQ(get_status().health().unavailable_count(), 1);
  EXPECT_TRUE(has_problem("timestamp tablet"));
}

TEST_F(TimestampTabletTest, maintenance_leaves_a_majority_of_the_voters) {
  start_cluster(1, 2);
  EXPECT_EQ(approve_stop(get_tserver(0)).error_or(Error{}).code, ErrorCode::kInvalidArgument);
  add_tservers(3);
  for (const size_t index : {0, 1}) EXPECT_TRUE(approve_stop(get_tserver(index)));
  EXPECT_EQ(approve_stop(get_tserver(2)).error_or(Error{}).code, ErrorCode::kConflict);
}

TEST_F(TimestampTabletTest, its_successor_waits_for_the_clock_of_every_server_that_is_not_lost) {
  const std::array<TableHandle, 2> tables = start_with_separate_voters();
  const uint64_t old_id = get_tablet_id();
  set_server_mode(get_tserver(5), pb::SERVER_MODE_MAINTENANCE);
  const Timestamp early_timestamp = check_ok(insert_rows(tables[0], 1, 1));
  // Only server 5 and the lost voters see a commit that is an hour ahead of all other clocks.
  kill_masters();
  for (const size_t index : {3, 4, 6}) get_tserver(index).get_machine().kill_process();
  for (const size_t index : {0, 1, 2}) {
    get_tserver(index).get_machine().kill_process();
    get_tserver(index).get_machine().set_wall_clock_offset(1h);
    check_ok(get_tserver(index).start_server());
  }
  run_for(30s);
  const Timestamp last_timestamp = check_ok(insert_rows(tables[0], 2, 1));
  ASSERT_GT(last_timestamp, add_duration(early_timestamp, 30min));
  for (const size_t index : {0, 1, 2, 5}) get_tserver(index).get_machine().kill_process();
  for (const size_t index : {3, 4, 6}) check_ok(get_tserver(index).start_server());
  check_ok(get_master(0).start_server());
  client_.emplace(cluster_->create_client_environment("writer"),
                  ClientOptions{.master_addresses = cluster_->get_master_addresses()});
  run_for(40s);

  EXPECT_TRUE(run_tablet_recovery(false).has_timestamp_tablet());
  EXPECT_EQ(get_tablet_id(), old_id);
  EXPECT_EQ(run_tablet_recovery().timestamp_tablet().awaited_address(),
            get_tserver(5).get_address());
  EXPECT_GT(get_tablet_id(), old_id);
  EXPECT_FALSE(insert_rows(tables[1], 1, 1));
  EXPECT_TRUE(has_problem(get_tserver(5).get_address()));
  check_ok(get_tserver(5).start_server());
  EXPECT_GT(check_ok(insert_rows(tables[1], 2, 1)), last_timestamp);
  EXPECT_EQ(count_rows(tables[0]), 3);
}

TEST_F(TimestampTabletTest, one_of_two_lastingly_slow_voters_is_replaced) {
  start_cluster(1, 9);
  table_ = create_table("events", 27);
  const std::vector<SimulatedNode*> voters = list_timestamp_voters();
  for (const size_t index : {0, 1}) voters[index]->get_machine().set_disk_delay(30ms);
  for (int count = 0; count < 120; ++count, run_for(250ms)) add_rows();
  const std::vector<SimulatedNode*> new_voters = list_timestamp_voters();
  EXPECT_EQ(new_voters.size(), 5);
  EXPECT_EQ(std::ranges::count(new_voters, voters[0]) + std::ranges::count(new_voters, voters[1]),
            1);
}

TEST_F(TimestampTabletTest, voters_are_replaced_within_the_grace_period_and_may_return) {
  const std::array<TableHandle, 2> tables = start_with_separate_voters();
  const uint64_t old_id = get_tablet_id();
  EXPECT_FALSE(check_ok(replace_voters()).has_timestamp_tablet());
  const Timestamp timestamp = check_ok(insert_rows(tables[0], 1, 1));
  for (const size_t index : {0, 1, 2}) get_tserver(index).get_machine().cut_power();
  run_for(5s);
  EXPECT_TRUE(run_tablet_recovery(false).is_timestamp_tablet_unavailable());
  EXPECT_EQ(get_tablet_id(), old_id);
  EXPECT_TRUE(check_ok(replace_voters()).has_timestamp_tablet());
  EXPECT_GT(check_ok(insert_rows(tables[1], 1, 1)), timestamp);
  for (const size_t index : {0, 1, 2}) check_ok(get_tserver(index).start_server());
  ASSERT_TRUE(wait_until_healthy());
  for (const TableHandle& table : tables) EXPECT_EQ(count_rows(table), 2);
}

TEST_F(TimestampTabletTest, voters_are_not_replaced_while_another_tablet_has_no_majority) {
  start_with_separate_voters();
  const uint64_t old_id = get_tablet_id();
  for (const size_t index : {0, 1, 2, 5}) get_tserver(index).get_machine().cut_power();
  run_for(5s);
  EXPECT_EQ(run_tablet_recovery(false).unavailable_tablet_count(), 1);
  const auto response = replace_voters();
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kConflict);
  EXPECT_EQ(get_tablet_id(), old_id);
}

// Voter 0 leads a tablet, and it and a client reach only the former majority.
TEST_F(TimestampTabletTest, replaced_voters_that_still_run_lose_no_write) {
  options_.master.balance_delay = 1h;
  start_cluster(1, 5);
  for (size_t index = 1; index < 5; ++index)
    set_server_mode(get_tserver(index), pb::SERVER_MODE_MAINTENANCE);
  add_tservers(2);
  table_ = create_table("events", 6);
  add_rows();
  Client isolated_client(
      cluster_->create_client_environment("isolated"),
      {.master_addresses = cluster_->get_master_addresses(), .default_timeout = 20s});
  const auto session = isolated_client.create_session();
  std::vector<int64_t> acknowledged_keys;
  const auto write_key = [&](int64_t key) {
    WriteBatch batch{.rows = {.row_count = 1, .columns = {Column({})}}};
    batch.rows.columns[0].append_int64(key);
    check_ok(session->submit_write(table_, {&batch, 1}, {}, [&, key](const WriteResult& result) {
      if (!result.error) acknowledged_keys.push_back(key);
    }));
    run_for(100ms);
  };
  for (int64_t key = 1000; key < 1020; ++key) write_key(key);
  ASSERT_EQ(acknowledged_keys.size(), 20);
  const std::set<std::string> isolated_hosts{"isolated", "tserver0", "tserver1", "tserver2"};
  for (const std::string& inner : isolated_hosts) {
    for (const char* outer :
         {"client", "master0", "tserver3", "tserver4", "tserver5", "tserver6"}) {
      cluster_->get_simulation().set_link_blocked(inner, outer, true);
      cluster_->get_simulation().set_link_blocked(outer, inner, true);
    }
  }
  run_for(5s);
  ASSERT_TRUE(check_ok(replace_voters()).has_timestamp_tablet());
  add_rows();
  for (int64_t key = 2000; key < 2020; ++key) write_key(key);
  run_for(30s);
  EXPECT_EQ(acknowledged_keys.size(), 20);
  cluster_->get_simulation().unblock_links();
  run_for(10s);
  EXPECT_GE(check_ok(count_rows(table_)), row_count_ + 20);
}

TEST_F(TimestampTabletTest, trusted_disks_resume_after_a_power_loss_without_a_voter_and_a_master) {
  options_.trusts_disk_after_reboot = true;
  start_with_rows(3);
  for (auto* nodes : {&cluster_->get_masters(), &cluster_->get_tservers()}) {
    for (SimulatedNode& node : *nodes) node.get_machine().cut_power();
  }
  for (const size_t index : {1, 2}) {
    check_ok(get_master(index).start_server());
    check_ok(get_tserver(index).start_server());
  }
  add_rows();
  EXPECT_EQ(count_rows(table_), row_count_);
  EXPECT_EQ(get_status().waiting_replicas_size(), 0);
}

TEST_F(TimestampTabletTest, a_trusted_disk_still_waits_if_the_boot_record_contradicts_it) {
  options_.trusts_disk_after_reboot = true;
  start_with_rows(1);
  restore_recent_image(/*reboots=*/false);
  run_for(10s);
  EXPECT_FALSE(count_rows(table_, {.timeout = 5s}));
  check_ok(get_tserver(0).start_server());
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(TimestampTabletTest, lost_voters_return_with_the_only_replicas_of_other_tablets) {
  options_.master.balance_delay = 1h;
  start_cluster(1, 1);
  table_ = create_replicated_table("events", 1);
  add_rows();
  add_tservers(2);
  for (const size_t index : {0, 1}) get_tserver(index).get_machine().cut_power();
  run_for(40s);
  ASSERT_TRUE(run_tablet_recovery().has_timestamp_tablet());
  EXPECT_TRUE(insert_rows(create_replicated_table("notes", 1), 0, 1));
  for (const size_t index : {0, 1}) check_ok(get_tserver(index).start_server());
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(list_timestamp_voters().size(), 3);
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(TimestampTabletTest, returned_servers_serve_no_latest_snapshot_below_their_commits) {
  options_.master.balance_delay = 1h;
  start_cluster(1, 3);
  pb::TableChange change = make_create_table("events", 3);
  change.mutable_create_table()->set_history_window_ms(600'000);
  check_ok(change_table(change));
  table_ = open_table("events");
  add_tservers(2);
  add_rows();
  run_for(1s);
  // Only the servers that will be lost see a commit that is ahead of all other clocks.
  kill_masters();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  for (const size_t index : {0, 1, 2}) {
    get_tserver(index).get_machine().set_wall_clock_offset(80s);
    check_ok(get_tserver(index).start_server());
  }
  run_for(30s);
  add_rows();
  for (const size_t index : {0, 1, 2}) get_tserver(index).get_machine().kill_process();
  for (const size_t index : {3, 4}) check_ok(get_tserver(index).start_server());
  check_ok(get_master(0).start_server());
  client_.emplace(cluster_->create_client_environment("reader"),
                  ClientOptions{.master_addresses = cluster_->get_master_addresses()});
  run_for(40s);
  ASSERT_TRUE(run_tablet_recovery().has_timestamp_tablet());
  const TableHandle notes = create_replicated_table("notes", 1);
  check_ok(insert_rows(notes, 0, 1));
  // The client learns the new voters.
  client_->confirm_generation(notes, [](const Result<void>& confirmed) { check_ok(confirmed); });
  run_for(1s);

  // No heartbeat response or fetch passes the returned clocks on to the new voters.
  for (const size_t index : {3, 4}) {
    for (const size_t returned_index : {0, 1, 2}) {
      cluster_->get_simulation().set_link_blocked(get_tserver(returned_index).get_host_name(),
                                                  get_tserver(index).get_host_name(), true);
    }
    set_disconnected(get_tserver(index), cluster_->get_masters(), true);
  }
  for (const size_t index : {0, 1, 2}) check_ok(get_tserver(index).start_server());
  run_for(10s);
  table_ = open_table("events");
  EXPECT_EQ(count_rows(table_, {.timeout = 5s}).value_or(row_count_), row_count_);
  kill_masters();
  cluster_->get_simulation().unblock_links();
  EXPECT_EQ(count_rows(table_), row_count_);
}

/// The parameter is true if the returned server has lost its `fence` file.
class ReturnedServerTest : public TimestampTabletTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(FenceFile, ReturnedServerTest, testing::Bool());

TEST_P(ReturnedServerTest, a_replica_serves_no_snapshot_below_commits_from_a_returned_server) {
  options_.master.balance_delay = 1h;
  start_cluster(1, 1);
  pb::TableChange change = make_create_table("events", 1);
  change.mutable_create_table()->set_replication_factor(1);
  change.mutable_create_table()->set_history_window_ms(600'000);
  check_ok(change_table(change));
  table_ = open_table("events");
  add_tservers(4);
  add_rows();
  run_for(1s);
  // Only the servers that will be lost see a commit that is ahead of all other clocks.
  kill_masters();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  for (const size_t index : {0, 1, 2}) {
    get_tserver(index).get_machine().set_wall_clock_offset(200s);
    check_ok(get_tserver(index).start_server());
  }
  run_for(30s);
  add_rows();
  for (const size_t index : {0, 1, 2}) get_tserver(index).get_machine().kill_process();
  for (const size_t index : {3, 4}) check_ok(get_tserver(index).start_server());
  check_ok(get_master(0).start_server());
  client_.emplace(cluster_->create_client_environment("reader"),
                  ClientOptions{.master_addresses = cluster_->get_master_addresses()});
  run_for(40s);
  ASSERT_TRUE(run_tablet_recovery().has_timestamp_tablet());
  const SnapshotTarget target{create_replicated_table("notes", 1)};
  check_ok(insert_rows(target.table, 0, 1));
  // Equals the fetch of a scan whose requests are delayed.
  Snapshot snapshot;
  client_->get_latest_snapshot({&target, 1}, [&](const Result<Snapshot>& fetched) {
    snapshot = {.timestamp = fetched.value().timestamp, .issued = fetched.value().issued};
  });
  ASSERT_TRUE(wait_until([&] { return snapshot.issued != nullptr; }));

  // The replica moves to a server that has adopted the new timestamp tablet below that commit.
  if (GetParam()) {
    ASSERT_TRUE(get_tserver(0).get_machine().corrupt_file("fence"));
  }
  check_ok(get_tserver(0).start_server());
  run_for(10s);
  set_server_mode(get_tserver(0), pb::SERVER_MODE_DECOMMISSIONING);
  ASSERT_TRUE(wait_until([&] { return get_server_status(get_tserver(0)).replica_count() == 0; }));
  table_ = open_table("events");
  ASSERT_EQ(count_rows(table_), row_count_);
  get_tserver(0).get_machine().kill_process();
  for (const bool restarts : {false, true}) {
    if (restarts) {
      for (const size_t index : {3, 4}) get_tserver(index).get_machine().kill_process();
      for (const size_t index : {3, 4}) check_ok(get_tserver(index).start_server());
    }
    const auto row_count = count_rows(table_, {.snapshot = snapshot});
    ASSERT_FALSE(row_count) << "restarts=" << restarts << " row_count=" << *row_count;
    EXPECT_EQ(row_count.error().code, ErrorCode::kSnapshotNotConfirmed);
    // A held snapshot is read by its timestamp alone.
    const ScanOptions options{.snapshot = Snapshot{snapshot.timestamp}};
    EXPECT_EQ(count_rows(table_, options).error_or(Error{}).code, ErrorCode::kSnapshotNotConfirmed);
  }
}

TEST_F(TimestampTabletTest, a_damaged_fence_file_rejects_no_earlier_snapshot) {
  start_cluster(1, 1);
  table_ = create_replicated_table("events", 1);
  add_rows();
  const SnapshotTarget target{table_};
  Snapshot snapshot;
  client_->get_latest_snapshot(
      {&target, 1}, [&](const Result<Snapshot>& fetched) { snapshot = fetched.value(); });
  ASSERT_TRUE(wait_until([&] { return snapshot.issued != nullptr; }));
  get_tserver(0).get_machine().kill_process();
  ASSERT_TRUE(get_tserver(0).get_machine().corrupt_file("fence"));
  check_ok(get_tserver(0).start_server());
  EXPECT_EQ(count_rows(table_, {.snapshot = snapshot}), row_count_);
}

TEST_F(TimestampTabletTest, a_restart_without_a_saved_route_rejects_no_earlier_snapshot) {
  start_cluster(1, 1);
  table_ = create_replicated_table("events", 1);
  add_rows();
  const SnapshotTarget target{table_};
  Snapshot snapshot;
  client_->get_latest_snapshot(
      {&target, 1}, [&](const Result<Snapshot>& fetched) { snapshot = fetched.value(); });
  ASSERT_TRUE(wait_until([&] { return snapshot.issued != nullptr; }));
  check_ok(get_tserver(0).get_file_system().remove_path("/data/fence"));
  get_tserver(0).get_machine().kill_process();
  check_ok(get_tserver(0).start_server());
  EXPECT_EQ(count_rows(table_, {.snapshot = snapshot}), row_count_);
}

TEST_F(TimestampTabletTest, a_damaged_single_replica_is_replaced) {
  start_cluster(1, 1);
  table_ = create_replicated_table("events", 1);
  add_rows();
  get_tserver(0).get_machine().kill_process();
  ASSERT_TRUE(get_tserver(0).get_machine().corrupt_file("timestamp-tablet"));
  check_ok(get_tserver(0).start_server());
  run_for(10s);
  ASSERT_TRUE(run_tablet_recovery().has_timestamp_tablet());
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(TimestampTabletTest, its_replacement_survives_a_crash_at_any_time) {
  for (Duration delay{}; delay < 1200ms && !HasFailure(); delay += 5ms + delay / 4) {
    SCOPED_TRACE(delay);
    client_.reset();
    start_cluster(3, 5);
    table_ = create_replicated_table("events", 5);
    const Timestamp last_timestamp = check_ok(insert_rows(table_, 0, 1));
    run_for(1s);
    for (const size_t index : {0, 1, 2}) get_tserver(index).get_machine().cut_power();
    run_for(40s);
    SimulatedNode& master = find_leading_master();
    run_tablet_recovery();
    run_for(delay);
    for (SimulatedNode* node : {&master, &get_tserver(3), &get_tserver(4)}) reboot_machine(*node);
    run_for(10s);
    run_tablet_recovery();
    EXPECT_GT(insert_rows(table_, 1, 1).value_or(Timestamp{}), last_timestamp);
    EXPECT_EQ(count_rows(table_), 2);
  }
}

}  // namespace
}  // namespace nyala
