// The records of producers survive a truncation under faults, and the departure of their servers.
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/master_conversion.h"
#include "protocol/removed_producer_methods.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr uint64_t kSequenceCount = 3;

/// The parameter is the replication factor.
class RemovedRecordsTest : public ClientTest, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    cluster_options_.tserver_count = GetParam();
    CreateTable definition = make_count_table(1);
    definition.replication_factor = GetParam();
    definition.partition_schema.range_key_index = 0;
    definition.ranges = {make_range(0, 1)};
    start_cluster(definition);
  }

  /// Sends every sequence as a new process of each producer.
  void send_sequences(bool expects_delivered, uint64_t producer_count = 1) {
    restart_client();
    for (uint64_t client_id = 1; client_id <= producer_count; ++client_id) {
      session_ = client_->create_session({client_id});
      for (uint64_t sequence = 1; sequence <= kSequenceCount; ++sequence) {
        const WriteResult result =
            write_batches({make_increments(0, 1)}, {.sequence = sequence, .timeout = 30s});
        ASSERT_FALSE(result.error) << result.error.value_or(Error{}).message;
        ASSERT_TRUE(expects_delivered || !result.was_already_delivered);
      }
    }
  }

  void expect_delivered_resends(uint64_t producer_count = 1) {
    reopen_table();
    send_sequences(true, producer_count);
    EXPECT_EQ(read_counts(), Counts{});
  }

  void reopen_table() {
    table_ = check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->open_table("counts", on_result); }));
  }

  /// Commits `change`, and waits at most `timeout` for its effect.
  void start_change(pb::TableChange change, Duration timeout) {
    change.set_table_id(table_->id.value);
    pb::ChangeCatalogRequest request;
    request.set_request_id(environment_->get_random().draw_uint64());
    *request.add_changes() = std::move(change);
    std::ignore = client_->get_master_client().run_call(kChangeCatalogMethod, request, timeout);
  }

  void start_truncation(Duration timeout = 1s) {
    pb::TableChange change;
    change.mutable_truncate_table();
    start_change(change, timeout);
  }

  void set_file_errors(ErrorCode code, double probability) {
    for (SimulatedNode& node : cluster_->get_tservers()) {
      node.get_machine().set_file_errors(code, probability);
    }
  }

  void set_disks_full(bool is_full) {
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_full(is_full);
  }

  /// Stops the server for good, as soon as `nyala server decommission` would allow that.
  void decommission_server(SimulatedNode& node) {
    MasterClient& masters = client_->get_master_client();
    pb::SetServerModeRequest request;
    request.set_address(node.get_address());
    request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
    check_ok(masters.run_call(kSetServerModeMethod, request, 1min));
    const auto is_empty = [&](const pb::ServerStatus& server) {
      return server.address() == node.get_address() && !server.has_timestamp_replica() &&
             server.replica_count() + server.uncopied_archive_count() == 0;
    };
    const MonotonicTime deadline = get_time() + 2min;
    while (std::ranges::none_of(
        check_ok(masters.run_call(kGetClusterStatusMethod, {}, 1min)).servers(), is_empty)) {
      ASSERT_LT(get_time(), deadline);
      get_simulation().run_for(20ms);
    }
    node.get_machine().kill_process();
  }
};

TEST_P(RemovedRecordsTest, survive_a_truncation_before_the_first_report_of_their_tablet) {
  pb::TableChange drop;
  *drop.mutable_drop_range() = convert_to_message(make_range(0, 1));
  change_table(drop);
  const std::string master_name = cluster_->get_masters()[0].get_host_name();
  for (SimulatedNode& node : cluster_->get_tservers()) {
    get_simulation().set_link_blocked(node.get_host_name(), master_name, true);
  }
  pb::TableChange addition;
  *addition.mutable_add_range() = convert_to_message(make_range(0, 1));
  start_change(addition, 100ms);
  send_sequences(false);
  start_truncation(200ms);
  get_simulation().unblock_links();
  expect_delivered_resends();
}

TEST_P(RemovedRecordsTest, survive_a_truncation_on_full_disks) {
  send_sequences(false);
  set_disks_full(true);
  // Only the old tablet has files, since the new one is created without space.
  const auto has_old_replica = [](const SimulatedNode& node) {
    return node.get_metric("nyala_disk_bytes") > 0;
  };
  get_simulation().run_for(2s);
  ASSERT_TRUE(std::ranges::any_of(cluster_->get_tservers(), has_old_replica));
  start_truncation();
  get_simulation().run_for(9s);
  ASSERT_TRUE(std::ranges::none_of(cluster_->get_tservers(), has_old_replica));
  set_disks_full(false);
  get_simulation().run_for(1s);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  expect_delivered_resends();
}

TEST_P(RemovedRecordsTest, survive_truncations_with_file_errors) {
  for (uint64_t producer_count = 1; producer_count <= 12; ++producer_count) {
    send_sequences(true, producer_count);
    set_file_errors(producer_count % 2 == 0 ? ErrorCode::kIoError : ErrorCode::kResourceExhausted,
                    0.4);
    start_truncation();
    get_simulation().run_for(producer_count % 3 == 0 ? 30s : 5s);
    set_file_errors(ErrorCode::kIoError, 0);
    expect_delivered_resends(producer_count);
  }
}

TEST_P(RemovedRecordsTest, survive_the_decommissioning_of_all_their_servers) {
  // The archive has several chunks.
  constexpr uint64_t kProducerCount = 3000;
  send_sequences(false, kProducerCount);
  start_truncation(10s);
  for (size_t index = 0; index < GetParam(); ++index) {
    cluster_->add_tserver();
    get_simulation().run_for(2s);
    decommission_server(cluster_->get_tservers()[index]);
  }
  expect_delivered_resends(kProducerCount);
}

INSTANTIATE_TEST_SUITE_P(ReplicationFactors, RemovedRecordsTest, testing::Values(1, 3));

using ReplicatedRecordsTest = RemovedRecordsTest;

TEST_P(ReplicatedRecordsTest, survive_a_truncation_after_a_report_of_an_empty_log) {
  pb::TableChange drop;
  *drop.mutable_drop_range() = convert_to_message(make_range(0, 1));
  change_table(drop);
  auto& nodes = cluster_->get_tservers();
  const auto count_elections = [](const SimulatedNode& node) {
    return node.get_metric("nyala_raft_elections_won_total");
  };
  const std::array election_counts{count_elections(nodes[0]), count_elections(nodes[1])};
  const auto has_won_election = [&](size_t index) {
    return count_elections(nodes[index]) > election_counts[index];
  };
  const auto set_send_delay = [&](Duration delay) {
    for (const SimulatedNode& node : nodes) {
      get_simulation().set_send_delay(node.get_host_name(), delay, 1);
    }
  };
  nodes[2].get_machine().kill_process();
  set_send_delay(15ms);
  pb::TableChange addition;
  *addition.mutable_add_range() = convert_to_message(make_range(0, 1));
  start_change(addition, 10ms);
  wait_until([&] { return has_won_election(0) || has_won_election(1); });
  // The first append is lost, so the follower reports its leader before it has an entry.
  const std::string leader_name = nodes[has_won_election(0) ? 0 : 1].get_host_name();
  get_simulation().reset_connections(leader_name);
  get_simulation().run_for(1s);
  set_send_delay(0ms);
  send_sequences(false);

  // The masters do not hear the leader, and server 2 never hears of the tablet.
  get_simulation().set_link_blocked(leader_name, cluster_->get_masters()[0].get_host_name(), true);
  for (const size_t index : {0, 1}) {
    get_simulation().set_link_blocked(nodes[index].get_host_name(), nodes[2].get_host_name(), true);
  }
  get_simulation().run_for(5s);
  start_truncation();
  check_ok(nodes[2].start_server());
  get_simulation().run_for(5s);
  get_simulation().unblock_links();
  expect_delivered_resends();
}

TEST_P(ReplicatedRecordsTest, survive_the_loss_of_one_disk_after_another) {
  send_sequences(false);
  start_truncation(10s);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().kill_process();
    node.get_machine().restore_disk(nullptr);
    check_ok(node.start_server());
    get_simulation().run_for(30s);
  }
  expect_delivered_resends();
}

INSTANTIATE_TEST_SUITE_P(ReplicationFactors, ReplicatedRecordsTest, testing::Values(3));

/// The replicas fail for a minute of a truncation, while their servers run.
class FailedReplicaRecordsTest : public RemovedRecordsTest {
 protected:
  void SetUp() override {
    cluster_options_.replica_directories = {"/disk1"};
    RemovedRecordsTest::SetUp();
    send_sequences(false);
    set_mount_states(MountState::kFailed);
    get_simulation().run_for(10s);
    start_truncation();
    get_simulation().run_for(1min);
  }

  void set_mount_states(MountState state) {
    for (SimulatedNode& node : cluster_->get_tservers())
      node.get_machine().set_mount_state("/disk1", state);
  }

  pb::RecoverTabletsResponse recover_tablets(bool accepts_data_loss) {
    pb::RecoverTabletsRequest request;
    request.set_accepts_data_loss(accepts_data_loss);
    return check_ok(client_->get_master_client().run_call(kRecoverTabletsMethod, request, 1min));
  }
};

TEST_P(FailedReplicaRecordsTest, survive_until_the_disks_work_again) {
  set_mount_states(MountState::kHealthy);
  expect_delivered_resends();
}

TEST_P(FailedReplicaRecordsTest, are_given_up_only_by_a_recovery) {
  ASSERT_EQ(recover_tablets(true).tablets_size(), 1);
  get_simulation().run_for(5s);
  EXPECT_EQ(recover_tablets(false).tablets_size(), 0);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().kill_process();
    node.get_machine().restore_mount("/disk1", nullptr);
  }
  set_mount_states(MountState::kHealthy);
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  pb::TableChange addition;
  *addition.mutable_add_range() = convert_to_message(make_range(1, 2));
  change_table(addition);
  reopen_table();
  restart_client();
  session_ = client_->create_session({1});
  EXPECT_EQ(write_batches({make_increments(0, 1)}, {.sequence = 1}).outcomes,
            std::vector{RowOutcome::kUnknown});
  // The range that was not removed has lost no records.
  auto blocked_session = std::exchange(session_, client_->create_session({2}));
  EXPECT_FALSE(write_batches({make_increments(1, 2)}, {.sequence = 1}).error);
  EXPECT_EQ(read_counts(), make_counts(1, 2, 1));
  pb::RecoverTabletsRequest request;
  request.set_accepts_resends(true);
  check_ok(client_->get_master_client().run_call(kRecoverTabletsMethod, request, 1min));
  session_ = std::move(blocked_session);
  for (uint64_t sequence = 1; sequence <= kSequenceCount; ++sequence) {
    const WriteResult result = write_batches({make_increments(0, 1)}, {.sequence = sequence});
    EXPECT_FALSE(result.error || result.was_already_delivered);
    // Only the first write needs the masters.
    for (SimulatedNode& node : cluster_->get_masters()) node.get_machine().set_paused(true);
  }
  for (SimulatedNode& node : cluster_->get_masters()) node.get_machine().set_paused(false);
  restart_client();
  session_ = client_->create_session({3});
  const WriteResult result = write_batches({make_increments(0, 1)}, {.sequence = 1});
  EXPECT_FALSE(result.error || result.was_already_delivered);
}

INSTANTIATE_TEST_SUITE_P(ReplicationFactors, FailedReplicaRecordsTest, testing::Values(1, 3));

/// The master's image has a truncation, but not its records. The parameter is the time in ms from
/// their saving to the loss of that master.
class MissedRecordsTest : public ClientTest, public testing::WithParamInterface<int> {};

TEST_P(MissedRecordsTest, let_no_resend_apply_after_a_recovery_of_the_masters) {
  cluster_options_.master_count = 1;
  start_cluster(make_count_table(1));
  session_ = client_->create_session({1});
  ASSERT_FALSE(write_batches({make_increments(0, 1)}, {.sequence = 1}).error);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(true);
  pb::ChangeCatalogRequest request;
  request.set_request_id(environment_->get_random().draw_uint64());
  request.add_changes()->set_table_id(table_->id.value);
  request.mutable_changes(0)->mutable_truncate_table();
  std::ignore = client_->get_master_client().run_call(kChangeCatalogMethod, request, 1s);
  SimulatedNode& master = cluster_->get_masters().front();
  const auto image = master.get_machine().save_disk();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(false);
  pb::GetRemovedProducerRequest lookup;
  lookup.set_table_id(table_->id.value);
  lookup.set_client_id(1);
  const auto is_saved = [&] {
    return check_ok(client_->get_master_client().run_call(kGetRemovedProducerMethod, lookup, 1min))
               .highest_sequence() != 0;
  };
  for (int count = 0; !is_saved(); ++count, get_simulation().run_for(1ms)) ASSERT_LT(count, 60'000);
  get_simulation().run_for(std::chrono::milliseconds(GetParam()));
  master.get_machine().cut_power();
  master.get_machine().restore_disk(image);
  cluster_->get_master_options().recovery_incarnation = 2;
  check_ok(master.start_server());
  get_simulation().run_for(1min);
  pb::RecoverTabletsRequest recovery;
  recovery.set_accepts_data_loss(true);
  check_ok(client_->get_master_client().run_call(kRecoverTabletsMethod, recovery, 1min));
  restart_client();
  table_ = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->open_table("counts", on_result); }));
  session_ = client_->create_session({1});
  write_batches({make_increments(0, 1)}, {.sequence = 1});
  EXPECT_EQ(read_counts(), Counts{});
}

// About 20 ms separate the drop of the replicas from the retirement of their ID.
INSTANTIATE_TEST_SUITE_P(Delays, MissedRecordsTest, testing::Range(0, 600, 12));

using DiscardedWriteTest = ClientTest;

TEST_F(DiscardedWriteTest, a_resend_gets_the_outcomes_from_a_replica_whose_disk_was_not_full) {
  cluster_options_.tserver_count = 3;
  cluster_options_.tserver.memory_limit_bytes = 32 << 20;
  cluster_options_.replica_directories = {"/disk1"};
  start_cluster(make_count_table(1));
  SimulatedNode& follower = find_node(table_->tablets[0].replicas[1]);
  ASSERT_NE(&follower, &find_leader(0));
  get_simulation().run_for(5s);
  // The follower logs the write, but cannot apply it after the chunks that it cannot stage.
  follower.get_machine().set_mount_state("/disk1", MountState::kFull);
  auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(2, 700'000)));
  check_ok(run_operation<void>([&](auto on_result) { transaction->stage_writes(on_result); }));
  get_simulation().run_for(1s);
  const auto send_rows = [&] {
    session_ = client_->create_session({1});
    return write_batches({make_increments(0, 2)}, {.sequence = 1});
  };
  const WriteResult first_result = send_rows();
  ASSERT_FALSE(first_result.error);
  change_table(make_truncation());
  get_simulation().run_for(5s);
  follower.get_machine().set_mount_state("/disk1", MountState::kHealthy);
  get_simulation().run_for(30s);

  for (const SimulatedNode& node : cluster_->get_tservers()) {
    if (&node != &follower) get_simulation().set_send_delay(node.get_host_name(), 20ms, 1);
  }
  transaction.reset();
  restart_client();
  const WriteResult result = send_rows();
  ASSERT_EQ(result.error.value_or(Error{}).message, "");
  EXPECT_EQ(result.outcomes, first_result.outcomes);
  EXPECT_EQ(read_counts(), Counts{});
}

using TruncationDrainTest = ClientTest;

TEST_F(TruncationDrainTest, queued_writes_are_not_sent_again_to_the_truncated_tablet) {
  constexpr int64_t kSubmissionCount = 50;
  start_cluster(make_count_table(1));
  increment_rows(0, 1);
  change_table(make_truncation());
  const uint64_t retry_count = client_->get_statistics().write_retry_count;
  const WriteBatch batch = make_increments(0, 1);
  for (int64_t index = 0; index < kSubmissionCount; ++index) {
    check_ok(session_->submit_write(table_, {&batch, 1}, {},
                                    [](const WriteResult& result) { EXPECT_FALSE(result.error); }));
  }
  wait_until([&] { return session_->get_unfinished_count() == 0; });
  EXPECT_LT(client_->get_statistics().write_retry_count - retry_count, kSubmissionCount * 3 / 2);
  EXPECT_EQ(read_counts(), make_counts(0, 1, kSubmissionCount));
}

TEST_F(TruncationDrainTest, slow_deletions_do_not_mark_a_tablet_as_undrained) {
  start_cluster(make_count_table(12));
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_delay(100ms);
  MasterClient& masters = client_->get_master_client();
  pb::ChangeCatalogRequest truncation;
  truncation.set_request_id(1);
  truncation.add_changes()->set_table_id(table_->id.value);
  truncation.mutable_changes(0)->mutable_truncate_table();
  check_ok(masters.run_call(kChangeCatalogMethod, truncation, 60s));

  for (const TabletRoute& tablet : table_->tablets) {
    pb::LocateTabletsRequest request;
    request.set_deleted_home_id(tablet.id.value);
    // For an undrained home, the masters list every tablet.
    EXPECT_EQ(check_ok(masters.run_call(kLocateTabletsMethod, request, 5s)).tablets_size(), 0);
  }
}

}  // namespace
}  // namespace nyala
