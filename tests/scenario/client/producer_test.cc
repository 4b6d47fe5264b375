// Producers that resend after a restart, and lifetimes under wrong wall clocks.
#include <gmock/gmock.h>

#include "client/write/write_features.h"
#include "common/data/hidden_key.h"
#include "common/version_gate.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/master_conversion.h"
#include "scenario/client/client_fixture.h"
#include "sim/simulated_disk.h"

namespace nyala {
namespace {

using testing::Each;

class ProducerTest : public ClientTest {
 protected:
  void restart_producer() {
    restart_client();
    session_ = client_->create_session({42});
  }

  WriteResult increment_key(int64_t key, uint64_t sequence) {
    return write_batches({make_increments(key, key + 1)}, {.sequence = sequence, .timeout = 20s});
  }

  void set_clock_offsets(Duration offset, size_t server_count) {
    for (size_t index = 0; index < server_count; ++index) {
      cluster_->get_tservers()[index].get_machine().set_wall_clock_offset(offset);
    }
  }

  void truncate_table() {
    pb::TableChange change;
    change.mutable_truncate_table();
    change_table(change);
  }

  void reopen_table() {
    table_ = check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->open_table("counts", on_result); }));
  }

  void reboot_tablet_servers() {
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
    for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  }

  Duration get_clock_error(Timestamp timestamp) {
    return get_physical_time(timestamp) - environment_->get_loop().get_wall_time();
  }
};

TEST_F(ProducerTest, a_skipped_sequence_applies_or_is_an_error) {
  start_cluster();
  restart_producer();
  const int64_t key = find_key(0);
  const int64_t other_key = find_key(1);
  for (const uint64_t sequence : {1, 4, 5}) ASSERT_FALSE(increment_key(key, sequence).error);
  restart_producer();
  EXPECT_TRUE(increment_key(key, 1).was_already_delivered);
  const WriteResult fenced = increment_key(key, 2);
  EXPECT_FALSE(fenced.was_already_delivered);
  EXPECT_THAT(fenced.outcomes, Each(RowOutcome::kNotApplied));
  EXPECT_EQ(fenced.error.value_or(Error{}).code, ErrorCode::kConflict);
  EXPECT_FALSE(increment_key(other_key, 3).error);
  EXPECT_TRUE(increment_key(key, 4).was_already_delivered);
  EXPECT_EQ(read_counts(), (Counts{{key, 3}, {other_key, 1}}));
}

TEST_F(ProducerTest, other_rows_under_a_used_sequence_are_an_error_on_every_tablet) {
  start_cluster();
  restart_producer();
  for (const uint64_t sequence : {1, 2}) ASSERT_FALSE(increment_key(0, sequence).error);
  reboot_tablet_servers();
  for (int64_t key = 1; key < 30; ++key) {
    restart_producer();
    for (const uint64_t sequence : {1, 2}) {
      const WriteResult result = increment_key(key, sequence);
      EXPECT_THAT(result.outcomes, Each(RowOutcome::kNotApplied));
      EXPECT_EQ(result.error.value_or(Error{}).code, ErrorCode::kInvalidArgument);
    }
  }
  EXPECT_EQ(read_counts(), make_counts(0, 1, 2));
}

TEST_F(ProducerTest, a_sequence_that_timed_out_unsent_applies_after_a_restart) {
  start_cluster();
  restart_producer();
  ASSERT_FALSE(increment_key(0, 1).error);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(true);
  EXPECT_THAT(increment_key(0, 2).outcomes, Each(RowOutcome::kUnknown));
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(false);
  restart_producer();
  for (const uint64_t sequence : {1, 2, 3}) EXPECT_FALSE(increment_key(0, sequence).error);
  EXPECT_EQ(read_counts(), make_counts(0, 1, 3));
}

TEST_F(ProducerTest, a_resend_that_times_out_is_unknown_and_can_be_repeated) {
  start_cluster();
  restart_producer();
  ASSERT_FALSE(increment_key(0, 1).error);
  restart_producer();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  for (const uint64_t sequence : {1, 2}) {
    EXPECT_THAT(increment_key(0, sequence).outcomes, Each(RowOutcome::kUnknown));
  }
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  const WriteBatch batch = make_increments(0, 1);
  for (const uint64_t sequence : {1, 2, 3}) {
    ASSERT_TRUE(
        session_->submit_write(table_, {&batch, 1}, {.sequence = sequence},
                               [](const WriteResult& result) { EXPECT_FALSE(result.error); }));
  }
  EXPECT_EQ(get_error_code(session_->submit_write(table_, {&batch, 1}, {.sequence = 2}, nullptr)),
            ErrorCode::kInvalidArgument);
  wait_until([&] { return session_->get_unfinished_count() == 0; });
  EXPECT_EQ(read_counts(), make_counts(0, 1, 3));
}

TEST_F(ProducerTest, a_resend_may_divide_its_rows_into_other_batches) {
  start_cluster();
  restart_producer();
  const WriteResult first = write_batches({make_increments(0, 50)}, {.sequence = 1});
  restart_producer();
  const WriteResult second =
      write_batches({make_increments(0, 20), make_increments(20, 50)}, {.sequence = 1});
  EXPECT_EQ(second.commit_timestamps, first.commit_timestamps);
  EXPECT_EQ(read_counts(), make_counts(0, 50, 1));
}

TEST_F(ProducerTest, a_resend_with_another_row_order_or_part_size_is_unknown) {
  start_cluster();
  restart_producer();
  ASSERT_FALSE(write_batches({make_increments(0, 50)}, {.sequence = 1}).error);
  restart_producer();
  EXPECT_THAT(
      write_batches({make_increments(20, 50), make_increments(0, 20)}, {.sequence = 1}).outcomes,
      Each(RowOutcome::kUnknown));
  client_options_.max_tablet_write_bytes = 40;
  restart_producer();
  EXPECT_THAT(write_batches({make_increments(0, 50)}, {.sequence = 1}).outcomes,
              Each(RowOutcome::kUnknown));
  EXPECT_EQ(read_counts(), make_counts(0, 50, 1));
}

TEST_F(ProducerTest, a_resend_does_not_apply_again_after_truncations) {
  start_cluster();
  restart_producer();
  const WriteResult first = increment_key(0, 1);
  ASSERT_FALSE(first.error);
  for (const uint64_t sequence : {2, 3}) {
    truncate_table();
    // The first round has the handle of the old tablets.
    restart_producer();
    EXPECT_EQ(increment_key(0, 1).commit_timestamps, first.commit_timestamps);
    EXPECT_FALSE(increment_key(1, sequence).error);
    EXPECT_EQ(read_counts(), make_counts(1, 2, 1));
    truncate_table();
    cluster_->get_masters()[0].get_machine().kill_process();
    check_ok(cluster_->get_masters()[0].start_server());
    reopen_table();
  }
}

TEST_F(ProducerTest, a_truncation_turns_no_new_sequence_into_a_resend) {
  start_cluster();
  restart_producer();
  const WriteBatch batch = make_increments(0, 50);
  bool is_stopped = false;
  std::function<void(const WriteResult&)> submit_next = [&](const WriteResult& result) {
    EXPECT_FALSE(result.error);
    EXPECT_FALSE(result.was_already_delivered);
    if (!is_stopped) check_ok(session_->submit_write(table_, {&batch, 1}, {}, submit_next));
  };
  for (int index = 0; index < 3; ++index) submit_next({});
  for (int round = 0; round < 3; ++round) truncate_table();
  is_stopped = true;
  wait_until([&] { return session_->get_unfinished_count() == 0; });
}

TEST_F(ProducerTest, a_resend_does_not_apply_again_in_a_range_that_was_added_again) {
  CreateTable definition = make_count_table(2);
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(0, 10), make_range(10, 20)};
  start_cluster(definition);
  restart_producer();
  ASSERT_FALSE(increment_key(15, 1).error);
  ASSERT_FALSE(increment_key(5, 3).error);
  pb::TableChange change;
  *change.mutable_drop_range() = convert_to_message(make_range(0, 10));
  change_table(change);
  *change.mutable_add_range() = convert_to_message(make_range(3, 8));
  change_table(change);
  reopen_table();
  restart_producer();
  for (const uint64_t sequence : {1, 2}) EXPECT_FALSE(increment_key(15, sequence).error);
  EXPECT_THAT(increment_key(5, 3).outcomes, Each(RowOutcome::kInserted));
  EXPECT_FALSE(increment_key(6, 4).error);
  EXPECT_EQ(read_counts(), (Counts{{6, 1}, {15, 2}}));
}

TEST_F(ProducerTest, a_removed_tablet_answers_like_a_current_one_without_any_one_server) {
  start_cluster();
  restart_producer();
  const int64_t key = find_key(0);
  const int64_t other_key = find_key(1);
  for (const uint64_t sequence : {1, 4, 5}) ASSERT_FALSE(increment_key(key, sequence).error);
  truncate_table();
  reopen_table();
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().kill_process();
    restart_producer();
    EXPECT_TRUE(increment_key(key, 1).was_already_delivered);
    EXPECT_EQ(increment_key(key, 2).error.value_or(Error{}).code, ErrorCode::kConflict);
    EXPECT_FALSE(increment_key(other_key, 3).error);
    EXPECT_EQ(increment_key(other_key, 4).error.value_or(Error{}).code,
              ErrorCode::kInvalidArgument);
    EXPECT_EQ(read_counts(), (Counts{{other_key, 1}}));
    check_ok(node.start_server());
    get_simulation().run_for(3s);
  }
}

TEST_F(ProducerTest, a_resend_does_not_wait_for_an_archive_whose_server_has_left) {
  CreateTable definition = make_count_table(1);
  definition.replication_factor = 1;
  start_cluster(definition);
  restart_producer();
  ASSERT_FALSE(increment_key(0, 1).error);
  SimulatedNode& node = find_leader(0);
  truncate_table();
  pb::SetServerModeRequest request;
  request.set_address(node.get_address());
  request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
  check_ok(client_->get_master_client().run_call(kSetServerModeMethod, request, 1min));
  get_simulation().run_for(30s);
  node.get_machine().kill_process();
  restart_producer();
  EXPECT_NE(increment_key(0, 1).error.value_or(Error{}).code, ErrorCode::kTimedOut);
  EXPECT_FALSE(increment_key(1, 2).error);
  EXPECT_EQ(read_counts(), (Counts{{1, 1}}));
}

TEST_F(ProducerTest, a_resend_waits_for_the_only_archive_while_its_leaving_server_restarts) {
  CreateTable definition = make_count_table(1);
  definition.replication_factor = 1;
  start_cluster(definition);
  restart_producer();
  ASSERT_FALSE(increment_key(0, 1).error);
  SimulatedNode& node = find_leader(0);
  pb::SetServerModeRequest request;
  request.set_address(node.get_address());
  // The new tablet is placed on another server, and nothing is copied.
  request.set_mode(pb::SERVER_MODE_MAINTENANCE);
  check_ok(client_->get_master_client().run_call(kSetServerModeMethod, request, 1min));
  truncate_table();
  node.get_machine().kill_process();
  request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
  check_ok(client_->get_master_client().run_call(kSetServerModeMethod, request, 1min));
  get_simulation().schedule_task(2 * cluster_options_.master.liveness_timeout,
                                 [&] { check_ok(node.start_server()); });
  restart_producer();
  const WriteResult result = increment_key(0, 1);
  ASSERT_EQ(result.error.value_or(Error{}).message, "");
  EXPECT_EQ(read_counts(), Counts{});
}

TEST_F(ProducerTest, a_step_of_time_expires_no_record_of_a_removed_tablet) {
  start_cluster();
  restart_producer();
  for (const uint64_t sequence : {1, 2}) ASSERT_FALSE(increment_key(0, sequence).error);
  truncate_table();
  set_clock_offsets(std::chrono::years(1), cluster_->get_tservers().size());
  reboot_tablet_servers();
  session_ = client_->create_session({43});
  ASSERT_FALSE(increment_key(0, 1).error);
  truncate_table();
  restart_producer();
  EXPECT_TRUE(increment_key(0, 1).was_already_delivered);
  EXPECT_EQ(read_counts(), Counts{});
}

TEST_F(ProducerTest, a_resend_collects_its_outcomes_from_ranges_that_were_joined) {
  CreateTable definition = make_count_table(1);
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(0, 10), make_range(10, 20), make_range(20, 30)};
  start_cluster(definition);
  restart_producer();
  ASSERT_FALSE(write_batches({make_increments(10, 30)}, {.sequence = 1}).error);
  pb::TableChange change;
  for (const KeyRange& range : {make_range(10, 20), make_range(20, 30)}) {
    *change.mutable_drop_range() = convert_to_message(range);
    change_table(change);
  }
  EXPECT_THAT(increment_key(15, 2).outcomes, Each(RowOutcome::kNotApplied));
  for (const KeyRange& range : {make_range(10, 25), make_range(25, 30)}) {
    *change.mutable_add_range() = convert_to_message(range);
    change_table(change);
  }
  reopen_table();
  restart_producer();
  EXPECT_THAT(write_batches({make_increments(10, 30)}, {.sequence = 1}).outcomes,
              Each(RowOutcome::kSkipped));
  EXPECT_FALSE(increment_key(15, 2).error);
  EXPECT_EQ(read_counts(), (Counts{{15, 1}}));
}

TEST_F(ProducerTest, a_binding_follows_a_truncation_of_ranges_that_were_added_out_of_order) {
  CreateTable definition = make_count_table(1);
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(10, 20)};
  start_cluster(definition);
  pb::TableChange change;
  *change.mutable_add_range() = convert_to_message(make_range(0, 10));
  change_table(change);
  reopen_table();
  restart_producer();
  truncate_table();
  ASSERT_FALSE(increment_key(15, 1).error);
  reopen_table();
  restart_producer();
  EXPECT_EQ(increment_key(5, 1).error.value_or(Error{}).code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(read_counts(), (Counts{{15, 1}}));
}

TEST_F(ProducerTest, bindings_survive_the_drops_of_the_oldest_ranges) {
  CreateTable definition = make_count_table(1);
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(0, 1), make_range(1, 2), make_range(2, 3), make_range(3, 4)};
  start_cluster(definition);
  restart_producer();
  const auto expect_rejection = [this](uint64_t sequence) {
    EXPECT_EQ(increment_key(3, sequence).error.value_or(Error{}).code, ErrorCode::kInvalidArgument);
  };
  for (const int64_t key : {0, 1}) {
    const uint64_t sequence = key + 1;
    ASSERT_FALSE(increment_key(2, sequence).error);
    pb::TableChange change;
    *change.mutable_drop_range() = convert_to_message(make_range(key, key + 1));
    change_table(change);
    // The first attempt has the handle with the dropped range.
    restart_producer();
    expect_rejection(sequence);
    expect_rejection(sequence);
    EXPECT_FALSE(increment_key(2, sequence).error);
  }
  EXPECT_EQ(read_counts(), (Counts{{2, 2}}));
}

class DamagedRecordsTest : public ProducerTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(IsCopied, DamagedRecordsTest, testing::Bool());

TEST_P(DamagedRecordsTest, are_found_before_the_other_replicas_are_gone) {
  constexpr uint64_t kProducerCount = 1000;
  cluster_options_.tserver_count = 3;
  cluster_options_.tserver.maintenance.max_unflushed_age = 60s;
  if (!GetParam()) cluster_options_.tserver.maintenance.scrub_interval = 10s;
  start_cluster(make_count_table(1));
  const auto send_sequence = [this](uint64_t sequence) {
    for (uint64_t client_id = 1; client_id <= kProducerCount; ++client_id) {
      session_ = client_->create_session({client_id});
      ASSERT_FALSE(increment_key(0, sequence).error);
    }
  };
  send_sequence(1);
  get_simulation().run_for(100s);
  // Copies prefer a follower as their source.
  SimulatedNode& follower =
      cluster_->get_tservers()[&find_leader(0) == &cluster_->get_tservers()[0] ? 1 : 0];
  ASSERT_TRUE(follower.get_machine().corrupt_file("producers-"));
  const auto read_record_files = [](SimulatedNode& node) {
    std::vector<std::string> files;
    const auto image = node.get_machine().save_disk();
    for (const auto& [path, contents] : image->entries) {
      if (path.contains("producers-")) files.push_back(contents.value_or(""));
    }
    return files;
  };
  const std::vector<std::string> damaged_files = read_record_files(follower);
  ASSERT_EQ(damaged_files.size(), 1);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    if (&node == &follower) continue;
    if (GetParam()) {
      node.get_machine().kill_process();
      node.get_machine().restore_disk(nullptr);
      check_ok(node.start_server());
    }
    get_simulation().run_for(120s);
    EXPECT_FALSE(read_record_files(node) == damaged_files);
  }
  EXPECT_TRUE(GetParam() || read_record_files(follower) != damaged_files);
  send_sequence(2);
  EXPECT_EQ(read_counts(), make_counts(0, 1, 2 * kProducerCount));
}

TEST_F(ProducerTest, a_write_in_flight_survives_a_step_of_time) {
  start_cluster();
  increment_rows(0, 50);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(true);
  get_simulation().schedule_task(100ms, [this] {
    set_clock_offsets(192h, cluster_->get_tservers().size());
    reboot_tablet_servers();
  });
  increment_rows(0, 50);
  EXPECT_EQ(read_counts(), make_counts(0, 50, 2));
}

struct ClockJump {
  Duration offset;
  bool reboots = false;
};

class ClockJumpTest : public ProducerTest, public testing::WithParamInterface<ClockJump> {
 protected:
  void SetUp() override {
    cluster_options_.tserver_count = 3;
    start_cluster();
  }

  /// Sets the clocks of two servers wrong for 5 seconds, during which every tablet is written.
  void run_clock_jump() {
    const auto producer = std::exchange(session_, client_->create_session());
    set_clock_offsets(GetParam().offset, 2);
    if (GetParam().reboots) reboot_tablet_servers();
    get_simulation().run_for(5s);
    increment_rows(100, 150);
    set_clock_offsets({}, 2);
  }
};

INSTANTIATE_TEST_SUITE_P(Offsets, ClockJumpTest,
                         testing::Values(ClockJump{192h}, ClockJump{24h}, ClockJump{-192h},
                                         ClockJump{192h, true}, ClockJump{-192h, true}));

TEST_P(ClockJumpTest, expires_no_record_of_a_producer) {
  restart_producer();
  const std::vector<WriteBatch> batches = {make_increments(100, 150)};
  for (const uint64_t sequence : {1, 2}) write_batches(batches, {.sequence = sequence});
  run_clock_jump();
  restart_producer();
  for (const uint64_t sequence : {1, 2}) {
    EXPECT_FALSE(write_batches(batches, {.sequence = sequence}).error);
  }
  EXPECT_EQ(read_counts(), make_counts(100, 150, 3));
}

TEST_P(ClockJumpTest, does_not_stop_the_expiry_of_history) {
  run_clock_jump();
  const Timestamp first = increment_rows(0, 50);
  if (!GetParam().reboots) {
    EXPECT_LT(std::chrono::abs(get_clock_error(first)), 1s);
  }
  get_simulation().run_for(80s);
  EXPECT_GT(increment_rows(0, 50), add_duration(first, 70s));
  EXPECT_EQ(get_error_code(read_counts({Snapshot{first}})), ErrorCode::kSnapshotTooOld);
}

TEST_P(ClockJumpTest, expires_no_lease) {
  const Timestamp timestamp = increment_rows(0, 50);
  const auto lease = check_ok(run_operation<std::unique_ptr<SnapshotLease>>(
      [&](auto on_result) { client_->acquire_lease({table_}, timestamp, on_result); }));
  get_simulation().run_for(90s);
  increment_rows(0, 50);
  run_clock_jump();
  get_simulation().run_for(90s);
  EXPECT_EQ(read_counts({Snapshot{timestamp}}), make_counts(0, 50, 1));
}

TEST_F(ProducerTest, cluster_time_is_wall_time_again_after_days_of_downtime) {
  start_cluster();
  increment_rows(0, 50);
  set_clock_offsets(72h, cluster_->get_tservers().size());
  reboot_tablet_servers();
  get_simulation().run_for(5s);
  EXPECT_LT(std::chrono::abs(get_clock_error(increment_rows(0, 50)) - 72h), 1s);
}

/// The parameter is true for a table with a hidden key.
class FingerprintFormatTest : public ProducerTest, public testing::WithParamInterface<bool> {
 protected:
  /// Inserts the keys from `first_key` to 20 as a restarted producer.
  WriteResult send_rows(bool is_tagged, uint64_t sequence, int64_t first_key = 0) {
    ProgramVersion program = get_build_version();
    if (!is_tagged) program.postponed_features = {{UINT8_MAX, kTaggedFingerprintsFeature.name}};
    const std::string host_name = fmt::format("producer{}", ++host_count_);
    get_simulation().get_machine(host_name).install_program(program);
    environment_ = &cluster_->create_client_environment(host_name);
    restart_producer();
    reopen_table();
    WriteBatch batch = make_increments(first_key, 20);
    batch.spec = {.kind = OperationKind::kInsert, .assignments = {{kCountColumn}}};
    if (GetParam()) batch.spec.assignments = {{kKeyColumn}, {kCountColumn}};
    return write_batches({batch}, {.sequence = sequence});
  }

  size_t host_count_ = 0;
};

TEST_P(FingerprintFormatTest, a_resend_matches_the_record_of_the_other_format) {
  CreateTable definition = make_count_table(2);
  if (GetParam()) {
    definition.schema.key_columns.clear();
    add_hidden_key(definition.schema);
    definition.partition_schema.hash_column_count = kHiddenKeyColumns.size();
  }
  start_cluster(definition);
  for (uint64_t sequence = 0; const bool is_tagged : {false, true}) {
    const WriteResult first = send_rows(is_tagged, ++sequence);
    ASSERT_FALSE(first.error);
    const WriteResult resent = send_rows(!is_tagged, sequence);
    EXPECT_FALSE(resent.error);
    EXPECT_EQ(resent.commit_timestamps, first.commit_timestamps);
    EXPECT_THAT(send_rows(is_tagged, sequence, 1).outcomes, Each(RowOutcome::kNotApplied));
    EXPECT_THAT(send_rows(!is_tagged, sequence, 1).outcomes, Each(RowOutcome::kUnknown));
    if (!GetParam()) {
      WriteBatch deletion = make_increments(0, 20);
      deletion.spec = {.kind = OperationKind::kDelete};
      deletion.rows.columns.pop_back();
      ASSERT_FALSE(write_batches({deletion}, {.sequence = ++sequence}).error);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Keys, FingerprintFormatTest, testing::Bool());

}  // namespace
}  // namespace nyala
