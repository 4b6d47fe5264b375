#include "tablet/tablet_state.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "common/lease_limits.h"
#include "protocol/read_write_set.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr ColumnId kKeyColumn{1};
constexpr ColumnId kCountColumn{2};
constexpr Duration kHistoryWindow = 10s;

/// With `alter_columns`, returns the second version.
TabletDescriptor make_descriptor(
    const std::function<void(std::vector<ColumnSchema>&)>& alter_columns = nullptr) {
  Schema schema{.columns = {{kKeyColumn, "key", {}, false}, {kCountColumn, "count"}},
                .key_columns = {kKeyColumn}};
  if (alter_columns) {
    schema.version = 2;
    alter_columns(schema.columns);
  }
  return {.table_id = TableId{5},
          .schema = std::make_shared<const Schema>(schema),
          .history_window = kHistoryWindow,
          .key_types = schema.get_key_types()};
}

/// Returns an upsert that adds one to the count of `key`.
std::string encode_increment(int64_t key) {
  WriteBatch batch{.spec = {.assignments = {{kCountColumn, UpdateAction::kIncrement}}},
                   .rows = {1, {Column({}), Column({})}}};
  batch.rows.columns[0].append_int64(key);
  batch.rows.columns[1].append_int64(1);
  std::string operations;
  OperationEncoder(batch).append_run(operations, std::array{uint32_t{0}});
  return operations;
}

class TabletStateTest : public testing::Test {
 protected:
  TabletStateTest() {
    check_ok(TabletState::create_state(*storage_, environment_.get_file_system(), "/tablet",
                                       make_descriptor()));
    reopen_state();
  }

  void reopen_state() {
    state_.reset();
    state_ =
        check_ok(TabletState::open_state(*storage_, environment_.get_file_system(), "/tablet"));
  }

  void flush_and_reopen_state() {
    check_ok(state_->begin_flush().run_flush());
    reopen_state();
  }

  CommandResult apply_command(const TabletCommand& command, Duration delay = 1ms) {
    now_ = add_duration(now_, delay);
    const LogEntry entry{Term{1}, state_->get_summary().applied_index + 1, now_,
                         EntryKind::kCommand, encode_command(command)};
    CommandResult result;
    EXPECT_TRUE(check_ok(state_->apply_entry(entry, ApplyMode::kMayBlock, result)));
    return result;
  }

  CommandResult apply_increment(uint64_t sequence, Duration delay = 1ms) {
    const WriteIdentity identity{ClientId{1}, sequence, sequence, 0, now_};
    return apply_command(WriteCommand{identity, 1, encode_increment(7)}, delay);
  }

  const std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({});
  Environment& environment_ = simulation_->get_machine("server").start_process([] {});
  const std::unique_ptr<StorageContext> storage_ = StorageContext::create_context(environment_, {});
  std::optional<TabletState> state_;
  Timestamp now_ = make_timestamp(1'800'000'000s);
};

TEST_F(TabletStateTest, detects_a_duplicate_after_a_flush_and_a_restart) {
  const TabletWriteResult first = check_ok(apply_increment(1));
  EXPECT_EQ(first.outcomes, RowOutcomes{RowOutcome::kInserted});
  flush_and_reopen_state();
  const TabletWriteResult retry = check_ok(apply_increment(1));
  EXPECT_EQ(retry.commit_timestamp, first.commit_timestamp);
  EXPECT_EQ(retry.outcomes, first.outcomes);
  EXPECT_EQ(state_->get_summary().applied_row_count, 0);
}

TEST_F(TabletStateTest, loses_an_unflushed_write_together_with_its_retry_record) {
  check_ok(apply_increment(1));
  reopen_state();
  EXPECT_EQ(state_->get_summary().applied_index, LogIndex{});
  EXPECT_EQ(check_ok(apply_increment(1)).commit_timestamp, now_);
}

TEST_F(TabletStateTest, rejects_a_write_whose_column_was_dropped_after_its_validation) {
  check_ok(apply_increment(1));
  const TabletDescriptor altered = make_descriptor([](auto& columns) { columns.pop_back(); });
  check_ok(apply_command(AlterCommand{altered}));
  check_ok(apply_command(AlterCommand{make_descriptor()}));
  flush_and_reopen_state();
  EXPECT_EQ(encode_descriptor(*state_->get_descriptor()), encode_descriptor(altered));
  EXPECT_EQ(check_ok(apply_increment(1)).status, WriteStatus::kApplied);
  EXPECT_EQ(apply_increment(2).error().code, ErrorCode::kSchemaMismatch);
}

TEST_F(TabletStateTest, keeps_a_leased_snapshot_until_the_lease_expires) {
  const Timestamp unleased = check_ok(apply_increment(1)).commit_timestamp;
  const Timestamp leased = check_ok(apply_increment(2)).commit_timestamp;
  check_ok(apply_increment(3));
  check_ok(apply_command(LeaseCommand{1, leased, 60s}));
  check_ok(apply_increment(4, 3 * kHistoryWindow));
  flush_and_reopen_state();
  EXPECT_TRUE(state_->get_store()->open_snapshot(leased));
  EXPECT_EQ(state_->get_store()->open_snapshot(unleased).error().code, ErrorCode::kSnapshotTooOld);
  EXPECT_EQ(apply_command(LeaseCommand{2, unleased, 60s}).error().code, ErrorCode::kSnapshotTooOld);

  check_ok(apply_command(LeaseCommand{1, leased, 60s}));
  check_ok(apply_command(AdvanceTimeCommand{}, 59s));
  flush_and_reopen_state();
  EXPECT_TRUE(state_->get_store()->open_snapshot(leased));

  check_ok(apply_command(AdvanceTimeCommand{}, 2s));
  flush_and_reopen_state();
  EXPECT_EQ(state_->get_store()->open_snapshot(leased).error().code, ErrorCode::kSnapshotTooOld);
  EXPECT_EQ(apply_command(LeaseCommand{1, leased, 60s}).error().code, ErrorCode::kSnapshotTooOld);
}

TEST_F(TabletStateTest, releases_a_lease_and_bounds_their_number) {
  for (uint64_t lease_id = 0; lease_id < kMaxLeaseCount; ++lease_id) {
    check_ok(apply_command(LeaseCommand{lease_id, now_, 60s}));
  }
  EXPECT_EQ(apply_command(LeaseCommand{UINT64_MAX, now_, 60s}).error().code,
            ErrorCode::kLimitExceeded);
  // An explicit lease, as a backup takes, has reserved capacity.
  check_ok(apply_command(LeaseCommand{UINT64_MAX & ~kScheduledLeaseBit, now_, 60s}));
  check_ok(apply_command(LeaseCommand{.lease_id = UINT64_MAX & ~kScheduledLeaseBit}));
  check_ok(apply_command(LeaseCommand{.lease_id = 3}));
  EXPECT_TRUE(apply_command(LeaseCommand{UINT64_MAX, now_, 60s}));
}

TEST_F(TabletStateTest, bounds_the_number_of_explicit_leases) {
  uint64_t lease_id = 0;
  for (size_t count = 0; count < kMaxLeaseCount + kReservedLeaseCount; ++count) {
    check_ok(apply_command(LeaseCommand{lease_id += 2 * kScheduledLeaseBit, now_, 60s}));
  }
  EXPECT_EQ(apply_command(LeaseCommand{0, now_, 60s}).error().code, ErrorCode::kLimitExceeded);
}

class TabletTransactionTest : public TabletStateTest {
 protected:
  using enum TransactionState;
  using enum TransactionStep;

  /// A checked group that increments `key`.
  static SharedBytes encode_checked_group(int64_t key) {
    std::string groups;
    append_group(groups,
                 {.allowed_outcomes = OutcomeSet{RowOutcome::kInserted, RowOutcome::kUpdated},
                  .operations = encode_increment(key)});
    return SharedBytes(std::move(groups));
  }

  /// `timestamp` is that of TransactionHeader.
  CommandReply apply_step(TransactionStep step, TransactionId id, Timestamp timestamp,
                          TabletStep tablet_step = {}) {
    tablet_step.schema_version = 1;
    return check_ok(apply_command(TransactionCommand{
        {.step = step, .id = id, .attempt_time = now_, .timestamp = timestamp, .first_sequence = 1},
        std::move(tablet_step)}));
  }

  TransactionReply prepare_increment(TransactionId id, Timestamp age, int64_t key) {
    return *apply_step(kPrepare, id, age, {.operations = encode_checked_group(key)}).transaction;
  }

  std::vector<DeferredResult> execute_blocked_work() {
    std::vector<DeferredResult> results;
    size_t remaining_bytes = SIZE_MAX;
    check_ok(state_->execute_blocked_work(ApplyMode::kMayBlock, remaining_bytes, results));
    return results;
  }

  void reopen_without_staging_file() {
    check_ok(environment_.get_file_system().remove_path(
        "/tablet/" + state_->get_transactions().list_staging_files().at(0).get_name()));
    reopen_state();
  }

  static constexpr TransactionId kFirstId{ClientId{11}, 1};
  static constexpr TransactionId kSecondId{ClientId{12}, 1};
};

class SlicedApplyTest : public TabletTransactionTest {
 protected:
  static constexpr int64_t kRowCount = 20;
  static constexpr ColumnId kTextColumn{3};

  SlicedApplyTest() {
    const TabletDescriptor altered = make_descriptor([](auto& columns) {
      columns.push_back({.id = kTextColumn,
                         .name = "text",
                         .type = {TypeKind::kText},
                         .default_value = std::string(1 << 20, 'x')});
    });
    check_ok(apply_command(AlterCommand{altered}));
    // A row that is applied twice would have another outcome.
    for (int64_t key = 0; key < kRowCount; ++key) {
      operations_ += encode_increment(key) + encode_increment(key / 2);
      expected_outcomes_.insert(expected_outcomes_.end(),
                                {RowOutcome::kInserted, RowOutcome::kUpdated});
    }
  }

  /// Restarts after each slice.
  void finish_slices() {
    size_t slice_count = 0;
    for (; state_->has_executable_work(); ++slice_count) {
      ASSERT_LT(slice_count, kRowCount);
      EXPECT_LT(state_->get_store()->get_status().buffer_bytes, 8 << 20);
      flush_and_reopen_state();
      EXPECT_EQ(state_->get_summary().first_unexecuted_time, now_);
      state_->get_store()->start_slice();
      execute_blocked_work();
    }
    EXPECT_GE(slice_count, 3);
    EXPECT_EQ(state_->get_store()->get_status().row_count_bound, kRowCount);
  }

  std::string operations_;
  RowOutcomes expected_outcomes_;
};

TEST_F(SlicedApplyTest, applies_each_row_of_a_native_write_once) {
  const WriteCommand write{{ClientId{1}, 1, 1, 0, now_}, 2, operations_};
  ASSERT_TRUE(check_ok(apply_command(write)).is_deferred);
  finish_slices();
  const Timestamp write_time = now_;
  const CommandReply reply = check_ok(apply_command(write));
  EXPECT_EQ(reply.outcomes, expected_outcomes_);
  EXPECT_EQ(reply.commit_timestamp, write_time);
}

TEST_F(SlicedApplyTest, applies_each_row_of_a_transaction_once) {
  std::string groups;
  append_group(groups, {.operations = operations_});
  append_group(groups, {.operations = encode_increment(0)});
  expected_outcomes_.push_back(RowOutcome::kUpdated);
  TransactionCommand command{{.step = kExecute, .id = kFirstId, .attempt_time = now_},
                             {.schema_version = 2, .operations = SharedBytes(std::move(groups))}};
  command.header.reports_row_outcomes = true;
  check_ok(apply_command(command));
  finish_slices();
  EXPECT_EQ(check_ok(apply_command(command)).transaction->outcomes, expected_outcomes_);
}

TEST_F(TabletTransactionTest, executes_with_the_tombstones_of_its_vote) {
  TabletDescriptor descriptor =
      make_descriptor([](auto& columns) { columns[1].is_nullable = false; });
  Schema schema = *descriptor.schema;
  schema.version_column = kCountColumn;
  schema.tombstone_retention = 1s;
  descriptor.schema = std::make_shared<const Schema>(schema);
  check_ok(apply_command(AlterCommand{descriptor}));
  // Enough tombstones of version 5 to make a merge due once they have expired.
  WriteBatch deletions{{OperationKind::kDelete, {{kCountColumn}}},
                       {kMaxBlockRows, {Column({}), Column({})}}};
  std::vector<uint32_t> rows;
  for (uint32_t key = 0; key < kMaxBlockRows; ++key) {
    deletions.rows.columns[0].append_int64(key);
    deletions.rows.columns[1].append_int64(5);
    rows.push_back(key);
  }
  std::string operations;
  OperationEncoder(deletions).append_run(operations, rows);
  check_ok(apply_command(WriteCommand{{ClientId{1}, 1, 1, 0, now_}, 2, operations}));

  const Timestamp commit_time = add_duration(now_, 3s);
  std::string groups;
  append_group(groups, {.allowed_outcomes = OutcomeSet{RowOutcome::kSkipped},
                        .operations = encode_increment(7)});
  const CommandReply vote = check_ok(apply_command(TransactionCommand{
      {.step = kPrepare, .id = kFirstId, .attempt_time = now_, .min_commit_time = commit_time},
      {.schema_version = 2, .operations = SharedBytes(std::move(groups))}}));
  ASSERT_EQ(vote.transaction->state, kPrepared);
  const auto count_rows_after_maintenance = [this] {
    check_ok(apply_command(AdvanceTimeCommand{}, 2s));
    check_ok(state_->begin_flush().run_flush());
    check_ok(state_->get_store()->run_compaction());
    flush_and_reopen_state();
    return state_->get_store()->get_status().row_count_bound;
  };
  EXPECT_EQ(count_rows_after_maintenance(), kMaxBlockRows);
  now_ = commit_time;
  apply_step(kCommit, kFirstId, commit_time);
  flush_and_reopen_state();
  execute_blocked_work();
  EXPECT_EQ(count_rows_after_maintenance(), 0);
}

TEST_F(TabletTransactionTest, a_prepare_blocks_only_the_work_from_its_min_commit_time_on) {
  const Timestamp min_commit_time = add_duration(now_, 10ms);
  std::string groups;
  append_group(groups, {.operations = encode_increment(7)});
  check_ok(apply_command(TransactionCommand{
      {.step = kPrepare, .id = kFirstId, .attempt_time = now_, .min_commit_time = min_commit_time},
      {.schema_version = 1, .operations = SharedBytes(std::move(groups))}}));
  const Timestamp prepare_time = now_;
  flush_and_reopen_state();
  EXPECT_EQ(state_->get_summary().first_undecided_time, prepare_time);
  EXPECT_EQ(state_->get_summary().first_unexecuted_time, min_commit_time);

  check_ok(apply_increment(1));
  EXPECT_EQ(execute_blocked_work().at(0).result->commit_timestamp, now_);
  check_ok(apply_increment(2, 8ms));
  ASSERT_EQ(now_, min_commit_time);
  EXPECT_FALSE(state_->has_executable_work());

  const TransactionCommand early_commit{
      {.step = kCommit, .id = kFirstId, .attempt_time = now_, .timestamp = min_commit_time - 1}};
  EXPECT_EQ(apply_command(early_commit).error_or(Error{}).code, ErrorCode::kInvalidArgument);
  apply_step(kCommit, kFirstId, min_commit_time);
  EXPECT_EQ(execute_blocked_work().size(), 2);
}

TEST_F(TabletTransactionTest, answers_a_blocked_mark_after_the_votes_that_it_missed_are_decided) {
  const auto make_step = [](std::string_view operations) {
    std::string groups;
    append_group(groups, {.operations = operations});
    return TabletStep{.operations = SharedBytes(std::move(groups))};
  };
  WriteBatch mark{.spec = {.kind = OperationKind::kUpdate,
                           .mark = {.action = MarkAction::kMarkValues, .owner_id = 1}},
                  .rows = {1, {Column({})}}};
  mark.rows.columns[0].append_int64(2);
  std::string mark_operations;
  OperationEncoder(mark).append_run(mark_operations, std::array{uint32_t{0}});
  constexpr TransactionId kMarkId{ClientId{13}, 1};

  const Timestamp blocking_time = prepare_increment(kFirstId, now_, 1).timestamp;
  ASSERT_TRUE(apply_step(kExecute, kMarkId, now_, make_step(mark_operations)).is_deferred);
  const LogIndex mark_index = state_->get_summary().applied_index;
  const TransactionReply vote =
      *apply_step(kPrepare, kSecondId, now_, make_step(encode_increment(2))).transaction;
  ASSERT_EQ(vote.state, kPrepared);
  apply_step(kCommit, kFirstId, blocking_time);
  EXPECT_FALSE(std::ranges::contains(execute_blocked_work(), mark_index, &DeferredResult::index));

  flush_and_reopen_state();
  ASSERT_TRUE(apply_step(kExecute, kMarkId, now_, make_step(mark_operations)).is_deferred);
  const LogIndex retry_index = state_->get_summary().applied_index;
  apply_step(kCommit, kSecondId, vote.timestamp);
  EXPECT_TRUE(std::ranges::contains(execute_blocked_work(), retry_index, &DeferredResult::index));
  EXPECT_EQ(apply_step(kExecute, kMarkId, now_, make_step(mark_operations)).transaction->state,
            kCommitted);
}

class CommutingIncrementTest : public TabletTransactionTest {
 protected:
  static constexpr TransactionId kThirdId{ClientId{13}, 1};

  /// An upsert of key 7.
  static std::string encode_upsert(int64_t value, UpdateAction action = UpdateAction::kIncrement) {
    WriteBatch batch{{.assignments = {{kCountColumn, action}}}, {1, {Column({}), Column({})}}};
    batch.rows.columns[0].append_int64(7);
    batch.rows.columns[1].append_int64(value);
    std::string operations;
    OperationEncoder(batch).append_run(operations, std::array{uint32_t{0}});
    return operations;
  }

  static TabletStep make_step(const OperationGroup& group) {
    std::string groups;
    append_group(groups, group);
    return {.operations = SharedBytes(std::move(groups))};
  }

  TransactionReply prepare_amount(TransactionId id, int64_t amount, bool commutes = true) {
    const OutcomeSet outcomes{RowOutcome::kInserted, RowOutcome::kUpdated};
    return *apply_step(kPrepare, id, now_,
                       make_step({0, outcomes, encode_upsert(amount), commutes}))
                .transaction;
  }

  CommandReply write_natively(const std::string& operations) {
    ++sequence_;
    return check_ok(
        apply_command(WriteCommand{{ClientId{1}, sequence_, sequence_, 0, now_}, 1, operations}));
  }

  static void expect_failed_bound(const TransactionReply& vote) {
    EXPECT_EQ(vote.state, kAborted);
    EXPECT_EQ(vote.error.value_or(Error{}).code, ErrorCode::kConflict);
    EXPECT_TRUE(vote.is_contended);
    EXPECT_FALSE(vote.rejection);
  }

  int64_t read_count() {
    const std::string columns = encode_returned_columns({{kCountColumn}});
    const TransactionId id{ClientId{99}, ++sequence_};
    apply_step(kExecute, id, now_,
               make_step({.operations = encode_upsert(0), .returned_columns = columns}));
    execute_blocked_work();
    flush_and_reopen_state();
    const CommandReply retry = apply_step(kExecute, id, now_);
    ByteReader reader(retry.transaction->returned_values);
    return std::get<int64_t>(read_value(reader));
  }

  uint64_t sequence_ = 0;
};

TEST_F(CommutingIncrementTest, prepares_increments_together_up_to_the_limit_of_the_type) {
  write_natively(encode_upsert(INT64_MAX - 10));
  ASSERT_EQ(prepare_amount(kFirstId, 4).state, kPrepared);
  flush_and_reopen_state();
  const TransactionReply vote = prepare_amount(kSecondId, 6);
  ASSERT_EQ(vote.state, kPrepared);
  expect_failed_bound(prepare_amount(kThirdId, 1));
  apply_step(kAbort, kThirdId, now_);
  EXPECT_FALSE(prepare_amount({kThirdId.coordinator_id, 2}, 0, false).is_contended);

  apply_step(kCommit, kSecondId, vote.timestamp);
  apply_step(kCommit, kFirstId, now_);
  execute_blocked_work();
  EXPECT_EQ(read_count(), INT64_MAX);
  EXPECT_EQ(prepare_amount({kThirdId.coordinator_id, 3}, 1).rejection.value().outcome,
            RowOutcome::kOverflow);
}

TEST_F(CommutingIncrementTest, does_not_count_on_an_undecided_decrement) {
  write_natively(encode_upsert(INT64_MIN + 5));
  ASSERT_EQ(prepare_amount(kFirstId, 5).state, kPrepared);
  expect_failed_bound(prepare_amount(kSecondId, -6));
}

TEST_F(CommutingIncrementTest, bounds_an_unchecked_assignment_of_the_same_cell) {
  const auto prepare_assignment = [&](TransactionId id, int64_t value) {
    return *apply_step(kPrepare, id, now_,
                       make_step({.operations = encode_upsert(value, UpdateAction::kSet)}))
                .transaction;
  };
  ASSERT_EQ(prepare_amount(kFirstId, 5).state, kPrepared);
  EXPECT_EQ(prepare_assignment(kSecondId, INT64_MAX - 5).state, kPrepared);
  expect_failed_bound(prepare_assignment(kThirdId, INT64_MAX - 4));
}

TEST_F(CommutingIncrementTest, parks_a_write_behind_only_the_votes_that_have_not_counted_it) {
  write_natively(encode_upsert(INT64_MAX - 10));
  const Timestamp first_time = prepare_amount(kFirstId, 4).timestamp;
  ASSERT_TRUE(write_natively(encode_upsert(3)).is_deferred);
  flush_and_reopen_state();
  expect_failed_bound(prepare_amount(kThirdId, 4));
  apply_step(kAbort, kThirdId, now_);
  ASSERT_EQ(prepare_amount(kSecondId, 3).state, kPrepared);
  // Before either transaction, this write would make that one overflow.
  ASSERT_TRUE(write_natively(encode_upsert(6)).is_deferred);
  const LogIndex last_write_index = state_->get_summary().applied_index;

  apply_step(kCommit, kFirstId, first_time);
  execute_blocked_work();
  EXPECT_EQ(state_->get_transactions().get_queue().get_parked_work().size(), 1);
  apply_step(kCommit, kSecondId, now_ + 1);
  const std::vector<DeferredResult> results = execute_blocked_work();
  ASSERT_EQ(results.back().index, last_write_index);
  EXPECT_EQ(results.back().result->outcomes, RowOutcomes{RowOutcome::kOverflow});
  EXPECT_EQ(read_count(), INT64_MAX);
}

TEST_F(TabletTransactionTest, does_not_let_younger_votes_starve_a_parked_write) {
  const Timestamp prepare_time = prepare_increment(kFirstId, now_, 1).timestamp;
  const WriteIdentity identity{ClientId{1}, 1, 1, 0, now_};
  check_ok(apply_command(WriteCommand{identity, 1, encode_increment(1) + encode_increment(2)}));
  const LogIndex write_index = state_->get_summary().applied_index;

  // If this vote passed, overlapping votes could keep one of the two keys locked forever.
  const Timestamp age = add_duration(now_, 1us);
  ASSERT_EQ(prepare_increment(kSecondId, age, 2).state, kAborted);
  ReadWriteSet read_write_set;
  read_write_set.add_groups(encode_checked_group(2).get_view());
  const TabletStep reservation{.operations = SharedBytes(read_write_set.encode_read_write_set())};
  EXPECT_TRUE(apply_step(kAbort, kSecondId, age, reservation).transaction->is_contended);

  apply_step(kCommit, kFirstId, prepare_time);
  EXPECT_TRUE(std::ranges::contains(execute_blocked_work(), write_index, &DeferredResult::index));
  EXPECT_EQ(prepare_increment({kSecondId.coordinator_id, 2}, age, 2).state, kPrepared);
}

TEST_F(TabletTransactionTest, a_commit_with_ddl_rejects_the_stale_work_that_waited_for_it) {
  const Timestamp write_time = check_ok(apply_increment(1)).commit_timestamp;
  flush_and_reopen_state();
  TransactionHeader ddl{.step = kPrepare,
                        .id = kFirstId,
                        .attempt_time = now_,
                        .is_decided_in_catalog = true,
                        .locks_all_keys = true,
                        .min_write_versions = {{make_descriptor().table_id, 2}}};
  const TransactionReply vote = *check_ok(apply_command(TransactionCommand{ddl})).transaction;
  EXPECT_EQ(vote.last_write_time, write_time);
  EXPECT_TRUE(check_ok(apply_increment(2)).is_deferred);
  check_ok(apply_command(
      TransactionCommand{{.step = kExecute,
                          .id = kSecondId,
                          .attempt_time = now_,
                          .applied_catalog_time = Timestamp{}},
                         {.schema_version = 1, .operations = encode_checked_group(2)}}));
  flush_and_reopen_state();

  ddl.step = kCommit;
  ddl.timestamp = vote.timestamp;
  ddl.min_write_versions.clear();
  check_ok(apply_command(TransactionCommand{ddl}));
  EXPECT_EQ(execute_blocked_work().back().result.error_or(Error{}).code,
            ErrorCode::kSchemaMismatch);
  const TransactionReply rejection = *apply_step(kExecute, kSecondId, {}).transaction;
  EXPECT_EQ(rejection.error.value_or(Error{}).code, ErrorCode::kStaleCatalog);
  EXPECT_EQ(rejection.timestamp, vote.timestamp);
}

TEST_F(TabletTransactionTest, accepts_a_vote_that_is_older_than_a_parked_write) {
  const Timestamp age = now_;
  prepare_increment(kFirstId, age, 1);
  const WriteIdentity identity{ClientId{1}, 1, 1, 0, now_};
  check_ok(apply_command(WriteCommand{identity, 1, encode_increment(1) + encode_increment(2)}));
  EXPECT_EQ(prepare_increment(kSecondId, age, 2).state, kPrepared);
}

// The leader starts a recovery only after last_index has been constant for a timeout.
TEST_F(TabletTransactionTest, does_not_count_an_ignored_commit_as_activity) {
  const Timestamp prepare_time = prepare_increment(kFirstId, now_, 1).timestamp;
  apply_step(kFence, kFirstId, {});
  const LogIndex fence_index = state_->get_summary().applied_index;
  EXPECT_EQ(apply_step(kCommit, kFirstId, prepare_time).transaction->state, kPrepared);
  EXPECT_EQ(state_->get_transactions().list_unresolved({}).at(0).last_index, fence_index);
}

TEST_F(TabletTransactionTest, reports_only_decisions_after_it_has_discarded_writes) {
  const Timestamp commit_time = prepare_increment(kFirstId, now_, 1).timestamp;
  apply_step(kCommit, kFirstId, commit_time);
  state_->discard_later_writes();
  EXPECT_EQ(execute_blocked_work().at(0).result.error_or(Error{}).code, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(apply_increment(2).error_or(Error{}).code, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(apply_step(kFence, kFirstId, {}).transaction->state, kCommitted);
  EXPECT_EQ(state_->get_store()->get_status().row_count_bound, 0);
  EXPECT_EQ(state_->get_summary().first_unexecuted_time, commit_time);

  // A prepare is held without its dry run, so neither it nor its repetition may report a vote.
  const TransactionCommand prepare{
      {.step = kPrepare, .id = {ClientId{13}, 1}, .attempt_time = now_},
      {.schema_version = 1, .operations = encode_checked_group(2)}};
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(apply_command(prepare).error_or(Error{}).code, ErrorCode::kOutcomeUnknown);
  }
  EXPECT_EQ(apply_step(kFence, prepare.header.id, {}).transaction->state, kPrepared);

  // The coordinator of a commit in one round would answer its client after that vote.
  const TransactionCommand timely_prepare{
      {.step = kPrepare,
       .id = {ClientId{14}, 1},
       .attempt_time = now_,
       .min_commit_time = add_duration(now_, 100ms),
       .is_one_round = true},
      {.schema_version = 1, .operations = encode_checked_group(3)}};
  const TransactionCommand pin{
      {.step = kFence, .id = timely_prepare.header.id, .attempt_time = now_, .is_one_round = true}};
  for (const TransactionCommand* command : {&timely_prepare, &timely_prepare, &pin})
    EXPECT_EQ(apply_command(*command).error_or(Error{}).code, ErrorCode::kOutcomeUnknown);

  const StateSummary summary = state_->get_summary();
  LogEntry entry;
  entry.index = summary.applied_index + 1;
  entry.timestamp = summary.log_time + 1;
  entry.kind = EntryKind::kCommand;
  entry.payload = encode_command(
      TransactionCommand{{.step = kPrepare, .id = kSecondId, .attempt_time = now_},
                         {.schema_version = 1, .operations = encode_checked_group(1)},
                         /*holds_rejected_work=*/false});
  CommandResult result;
  EXPECT_EQ(state_->apply_entry(entry, ApplyMode::kMayBlock, result).error_or(Error{}).code,
            ErrorCode::kDiskFull);
}

TEST_F(TabletTransactionTest, saves_the_writes_that_have_passed_a_staged_commit) {
  apply_step(kStage, kFirstId, now_, {.operations = encode_checked_group(1)});
  const Timestamp commit_time =
      apply_step(kPrepare, kFirstId, now_, {.staged_chunk_count = 1}).transaction->timestamp;
  apply_step(kCommit, kFirstId, commit_time);
  EXPECT_TRUE(execute_blocked_work().empty());
  EXPECT_EQ(check_ok(apply_increment(1)).outcomes, RowOutcomes{RowOutcome::kInserted});
  EXPECT_EQ(check_ok(apply_increment(2)).outcomes, RowOutcomes{RowOutcome::kUpdated});
  const WriteIdentity identity{ClientId{1}, 3, 3, 0, now_};
  EXPECT_TRUE(
      check_ok(apply_command(WriteCommand{identity, 1, encode_increment(1) + encode_increment(7)}))
          .is_deferred);
  EXPECT_TRUE(state_->get_summary().awaits_backlog);
  flush_and_reopen_state();
  EXPECT_EQ(state_->get_store()->get_status().row_count_bound, 0);
  EXPECT_EQ(state_->get_summary().first_unexecuted_time, commit_time);
  EXPECT_TRUE(execute_blocked_work().empty());
  std::vector<DeferredResult> results;
  check_ok(state_->run_background_work(results));
  EXPECT_EQ(execute_blocked_work().at(0).result->outcomes, RowOutcomes(2, RowOutcome::kUpdated));
  EXPECT_EQ(state_->get_summary().first_unexecuted_time, kMaxTimestamp);
}

TEST_F(TabletTransactionTest, repeats_an_early_dry_run_after_a_write_to_its_keys) {
  std::string groups;
  append_group(groups, {.allowed_outcomes = OutcomeSet{RowOutcome::kInserted},
                        .operations = encode_increment(1)});
  StagedSummary summary;
  summary.add_groups(groups);
  ReadWriteSet keys;
  keys.add_all_keys(/*is_checked=*/true, summary.keys);
  const Timestamp older_age = now_;
  apply_step(kStage, kFirstId, now_, {.operations = SharedBytes(std::move(groups))});
  const TransactionCommand reservation{{.step = kAbort,
                                        .id = kFirstId,
                                        .attempt_time = now_,
                                        .timestamp = now_,
                                        .first_sequence = 1,
                                        .keeps_staged_chunks = true},
                                       {.operations = SharedBytes(keys.encode_read_write_set())}};
  EXPECT_TRUE(check_ok(apply_command(reservation)).transaction->is_contended);
  std::vector<DeferredResult> results;
  check_ok(state_->run_background_work(results));
  EXPECT_FALSE(check_ok(apply_command(reservation)).transaction->is_contended);

  apply_step(kExecute, kSecondId, older_age, {.operations = encode_checked_group(1)});
  EXPECT_EQ(execute_blocked_work().size(), 1);
  const CommandReply vote = apply_step(kPrepare, {kFirstId.coordinator_id, 2},
                                       reservation.header.timestamp, {.staged_chunk_count = 1});
  EXPECT_EQ(vote.transaction->rejection.value().outcome, RowOutcome::kUpdated);
}

TEST_F(TabletTransactionTest, a_prepare_with_ddl_locks_the_keys_outside_its_reserved_interval) {
  StagedSummary summary;
  summary.add_groups(encode_checked_group(1).get_view());
  ReadWriteSet keys;
  keys.add_all_keys(/*is_checked=*/true, summary.keys);
  apply_step(kStage, kFirstId, now_, {.operations = encode_checked_group(1)});
  TransactionHeader header{.step = kAbort,
                           .id = kFirstId,
                           .attempt_time = now_,
                           .timestamp = now_,
                           .first_sequence = 1,
                           .keeps_staged_chunks = true};
  header.is_decided_in_catalog = header.locks_all_keys = true;
  check_ok(apply_command(
      TransactionCommand{header, {.operations = SharedBytes(keys.encode_read_write_set())}}));
  header.step = kPrepare;
  ++header.id.sequence;
  const CommandReply vote = check_ok(
      apply_command(TransactionCommand{header, {.schema_version = 1, .staged_chunk_count = 1}}));
  ASSERT_EQ(vote.transaction->state, kPrepared);
  EXPECT_EQ(prepare_increment(kSecondId, now_, 2).state, kAborted);
}

TEST_F(TabletTransactionTest, keeps_the_record_of_a_late_prepare_between_its_slices) {
  // Only these chunks keep the record, and the prepare discards them for its other first_sequence.
  const Timestamp attempt_time = now_;
  apply_step(kStage, kFirstId, now_, {.operations = encode_checked_group(1)});
  LogEntry entry;
  entry.index = state_->get_summary().applied_index + 1;
  entry.timestamp = add_duration(now_, 2 * kRetryWindow);
  entry.kind = EntryKind::kCommand;
  entry.payload = encode_command(TransactionCommand{
      {.step = kPrepare, .id = kFirstId, .attempt_time = attempt_time, .first_sequence = 2},
      {.schema_version = 1, .operations = encode_checked_group(1)}});
  TabletStore& store = *state_->get_store();
  store.observe_slice_time();
  simulation_->run_for(1s);
  CommandResult result;
  ASSERT_FALSE(check_ok(state_->apply_entry(entry, ApplyMode::kMayBlock, result)));
  store.start_slice();
  ASSERT_TRUE(check_ok(state_->apply_entry(entry, ApplyMode::kMayBlock, result)));
  EXPECT_EQ(result->transaction->state, kPrepared);
  EXPECT_FALSE(state_->get_summary().running_work);
}

TEST_F(TabletTransactionTest, replays_an_aborted_transaction_without_its_staging_file) {
  for (const bool is_prepared_first : {false, true}) {
    const TransactionId id = is_prepared_first ? kFirstId : kSecondId;
    const auto finish_prepare = [&] {
      apply_step(kStage, id, now_,
                 {.staged_chunk_count = 1, .operations = encode_checked_group(2)});
      apply_step(kPrepare, id, now_, {.staged_chunk_count = 2});
    };
    apply_step(kStage, id, now_, {.operations = encode_checked_group(1)});
    if (is_prepared_first) finish_prepare();
    flush_and_reopen_state();
    const std::string path =
        "/tablet/" + state_->get_transactions().list_staging_files().at(0).get_name();
    const auto has_file = [&] {
      return environment_.get_file_system().open_file(path, OpenMode::kRead).has_value();
    };
    const LogIndex index = state_->get_summary().applied_index;
    state_->remove_aborted_chunks(std::array{AbortedBody{id.coordinator_id, 1, index},
                                             AbortedBody{id.coordinator_id, 2, index + 3}});
    EXPECT_TRUE(has_file());
    state_->remove_aborted_chunks(std::array{AbortedBody{id.coordinator_id, 1, index + 3}});
    EXPECT_FALSE(has_file());

    reopen_state();
    if (!is_prepared_first) finish_prepare();
    flush_and_reopen_state();
    EXPECT_NE(state_->get_summary().first_undecided_time, kMaxTimestamp);
    EXPECT_EQ(apply_step(kAbort, id, now_).transaction->state, kAborted);
    EXPECT_FALSE(state_->get_summary().has_open_transactions);
  }
}

TEST_F(TabletTransactionTest, fails_if_a_commit_needs_a_missing_staging_file) {
  apply_step(kStage, kFirstId, now_, {.operations = encode_checked_group(1)});
  flush_and_reopen_state();
  reopen_without_staging_file();
  apply_step(kPrepare, kFirstId, now_, {.staged_chunk_count = 1});
  apply_step(kCommit, kFirstId, now_);
  std::vector<DeferredResult> results;
  size_t remaining_bytes = SIZE_MAX;
  EXPECT_EQ(state_->execute_blocked_work(ApplyMode::kMayBlock, remaining_bytes, results)
                .error_or(Error{})
                .code,
            ErrorCode::kCorruption);
}

// An earlier leader has voted yes, and another participant may have the commit.
TEST_F(TabletTransactionTest, reports_no_abort_to_a_fenced_commit_without_its_staging_file) {
  apply_step(kStage, kFirstId, now_, {.operations = encode_checked_group(1)});
  flush_and_reopen_state();
  reopen_without_staging_file();
  apply_step(kPrepare, kFirstId, now_, {.staged_chunk_count = 1});
  apply_step(kFence, kFirstId, {});
  EXPECT_EQ(apply_step(kCommit, kFirstId, now_).transaction->state, kPrepared);
}

TEST_F(TabletTransactionTest, lists_aborted_chunks_after_a_flush_and_a_restart) {
  apply_step(kStage, kFirstId, now_, {.operations = encode_checked_group(1)});
  apply_step(kAbort, kFirstId, now_);
  flush_and_reopen_state();
  const StateSummary summary = state_->get_summary();
  ASSERT_NE(summary.aborted_bodies, nullptr);
  ASSERT_EQ(summary.aborted_bodies->size(), 1);
  EXPECT_EQ(summary.aborted_bodies->front().coordinator_id, kFirstId.coordinator_id);
  EXPECT_EQ(summary.aborted_bodies->front().first_sequence, 1);
  EXPECT_EQ(summary.aborted_bodies->front().abort_index, summary.applied_index);
}

// A lagging follower would discard chunks from which it still has to compute the vote.
TEST_F(TabletTransactionTest, lists_no_aborted_chunks_that_an_earlier_version_has_prepared) {
  apply_step(kStage, kFirstId, now_, {.operations = encode_checked_group(1)});
  check_ok(apply_command(TransactionCommand{
      {.step = kPrepare, .id = kFirstId, .attempt_time = now_, .first_sequence = 1},
      {.schema_version = 1, .staged_chunk_count = 1},
      /*holds_rejected_work=*/false}));
  flush_and_reopen_state();
  apply_step(kAbort, kFirstId, now_);
  EXPECT_EQ(state_->get_summary().aborted_bodies, nullptr);
}

TEST_F(TabletTransactionTest, keeps_a_staging_file_that_is_created_during_a_flush) {
  SimulatedMachine& machine = simulation_->get_machine("server");
  machine.set_disk_full(true);
  apply_step(kStage, kFirstId, now_, {.operations = encode_checked_group(1)});
  machine.set_disk_full(false);
  StateFlush flush = state_->begin_flush();
  apply_step(kStage, kFirstId, now_,
             {.staged_chunk_count = 1, .operations = encode_checked_group(2)});
  check_ok(flush.run_flush());

  apply_step(kExecute, kFirstId, now_, {.staged_chunk_count = 2});
  const TransactionReply reply = *check_ok(execute_blocked_work().at(0).result).transaction;
  EXPECT_EQ(reply.outcome_counts.at(std::to_underlying(RowOutcome::kInserted)), 2);
}

TEST_F(TabletTransactionTest, rejects_an_unchecked_row_that_a_new_column_can_make_too_large) {
  const TabletDescriptor descriptor = make_descriptor([](auto& columns) {
    for (uint32_t id = 3; id <= 5; ++id) {
      columns.push_back({ColumnId{id}, fmt::format("text{}", id), {TypeKind::kText}});
    }
  });
  check_ok(apply_command(AlterCommand{descriptor}));

  WriteBatch batch{.spec = {.assignments = {{ColumnId{3}}}},
                   .rows = {1, {Column({}), Column({TypeKind::kText})}}};
  batch.rows.columns[0].append_int64(1);
  batch.rows.columns[1].append_bytes(std::string(1 << 20, 'x'));
  std::string operations;
  OperationEncoder(batch).append_run(operations, std::array{uint32_t{0}});
  std::string groups;
  append_group(groups, {.operations = operations});
  const TransactionReply reply =
      *apply_step(kPrepare, kFirstId, now_, {.operations = SharedBytes(groups)}).transaction;
  ASSERT_EQ(reply.state, kAborted);
  EXPECT_EQ(reply.error.value().code, ErrorCode::kSchemaMismatch);
}

TEST(TabletDescriptor, rejects_a_key_of_another_tablet) {
  TabletDescriptor descriptor = make_descriptor();
  descriptor.partition_schema.bucket_count = 4;
  for (int64_t key = 0; key < 20; ++key) {
    int accepting_bucket_count = 0;
    for (uint32_t bucket = 0; bucket < 4; ++bucket) {
      descriptor.partition.bucket = bucket;
      accepting_bucket_count +=
          validate_tablet_operations(descriptor, encode_increment(key)) ? 1 : 0;
    }
    EXPECT_EQ(accepting_bucket_count, 1);
  }
}

TEST(TabletCommand, accepts_a_mutation_only_if_it_is_a_valid_command) {
  Random random(1);
  const std::string operations(100, 'x');
  const std::vector<TabletCommand> commands{WriteCommand{{ClientId{1}, 5, 4, 4}, 1, operations},
                                            AlterCommand{make_descriptor()},
                                            LeaseCommand{1, Timestamp{9}, 1s}};
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string payload;
    append_command(payload, commands[random.draw_below(commands.size())]);
    if (random.draw_bool(0.5)) payload = std::string(compress_payload(payload).get_view());
    payload[random.draw_below(payload.size())] = static_cast<char>(random.draw_uint64());
    if (random.draw_bool(0.3)) payload.resize(random.draw_below(payload.size()));
    std::string scratch;
    if (const Result<TabletCommand> command = decode_command(payload, scratch)) {
      EXPECT_TRUE(decode_command(encode_command(*command).get_view(), scratch));
    }
  }
}

TEST(TabletCommand, a_compressed_payload_decodes_as_the_original) {
  const std::string operations(10'000, 'x');
  const SharedBytes payload = encode_command(WriteCommand{{ClientId{1}, 5, 4, 4}, 1, operations});
  const SharedBytes compressed = compress_payload(payload.get_view());
  EXPECT_LT(compressed.get_size(), 100);
  EXPECT_EQ(get_uncompressed_size(compressed.get_view()), payload.get_size());
  std::string scratch;
  EXPECT_EQ(encode_command(decode_command(compressed.get_view(), scratch).value()).get_view(),
            payload.get_view());
}

}  // namespace
}  // namespace nyala
