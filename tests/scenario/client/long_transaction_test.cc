// Transactions whose dry run or execution takes long, against a simulated cluster.
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using enum RowOutcome;

/// The parameter is the number of tablets.
class LongTransactionTest : public ClientTest, public testing::WithParamInterface<uint32_t> {
 protected:
  LongTransactionTest() {
    cluster_options_.tserver_count = 3;
    cluster_options_.simulation.executor_thread_count = 1;
    cluster_options_.replication.max_unapplied_bytes = 1 << 20;
    cluster_options_.tserver.maintenance.max_unflushed_age = 1min;
    client_options_.max_tablet_write_bytes = 256 << 10;
    start_cluster(make_count_table(GetParam()));
  }

  void start_slow_commit(Duration task_duration, CommitOptions options = {}) {
    transaction_ = client_->create_transaction();
    check_ok(transaction_->add_writes(table_, make_increments(0, row_count_)));
    check_ok(run_operation<void>([&](auto on_result) { transaction_->stage_writes(on_result); }));
    // A flush saves the staged chunks. A restart would otherwise replay each in a slow task.
    get_simulation().run_for(100s);
    set_task_duration(task_duration);
    transaction_->commit_writes(
        std::move(options), [this](Result<CommitResult> result) { result_ = std::move(result); });
  }

  void set_task_duration(Duration duration) {
    for (SimulatedNode& node : cluster_->get_tservers()) {
      node.get_machine().set_executor_delay(duration);
    }
  }

  Result<CommitResult> wait_for_result() {
    wait_until([&] { return result_.has_value(); });
    set_task_duration(0s);
    return *result_;
  }

  void expect_commit() {
    const Result<CommitResult> result = wait_for_result();
    ASSERT_TRUE(result) << format_as(result.error());
    EXPECT_EQ(result->outcome_counts.get_count(kInserted), row_count_);
  }

  /// A task executes about 30,000.
  int64_t row_count_ = 800'000;
  std::unique_ptr<Transaction> transaction_;
  std::optional<Result<CommitResult>> result_;
};

INSTANTIATE_TEST_SUITE_P(, LongTransactionTest, testing::Values(1, 6));

TEST_P(LongTransactionTest, commits_although_its_work_outlasts_its_timeout_and_the_retry_window) {
  row_count_ = 2'400'000;
  start_slow_commit(1800ms, {.timeout = 20s});
  const MonotonicTime start_time = get_time();
  expect_commit();
  // Three leaders work in parallel.
  EXPECT_GT(get_time() - start_time, kRetryWindow / std::min(GetParam(), 3U));
}

TEST_P(LongTransactionTest, delays_no_write_and_no_read_of_other_keys) {
  increment_rows(-100, -90);
  start_slow_commit(20ms);
  const MonotonicTime start_time = get_time();
  const auto other_transaction = client_->create_transaction();
  ColumnBatch read_keys = make_increments(-100, -90).rows;
  read_keys.columns.pop_back();
  Duration max_duration{};
  int64_t round_count = 0;
  for (; !result_; ++round_count) {
    const MonotonicTime round_time = get_time();
    increment_rows(-10, 0);
    check_ok(other_transaction->add_writes(table_, make_increments(-10, 0), {kUpdated}));
    check_ok(other_transaction->add_writes(table_, make_increments(row_count_, row_count_ + 10)));
    const CommitResult committed = check_ok(run_operation<CommitResult>(
        [&](auto on_result) { other_transaction->commit_writes({}, on_result); }));
    ASSERT_EQ(committed.outcome_counts.get_count(kUpdated), round_count == 0 ? 10 : 20);
    const ScanResult read = check_ok(run_operation<ScanResult>([&](auto on_result) {
      client_->get_rows(table_, read_keys, std::vector{kCountColumn}, {}, on_result);
    }));
    ASSERT_EQ(read.batches.at(0).row_count, 10);
    max_duration = std::max(max_duration, get_time() - round_time);
  }
  EXPECT_LT(max_duration, 500ms);
  EXPECT_GT(get_time() - start_time, 3s);
  expect_commit();
  Counts expected = make_counts(0, row_count_, 1);
  expected.merge(make_counts(-100, -90, 1));
  expected.merge(make_counts(-10, 0, 2 * round_count));
  expected.merge(make_counts(row_count_, row_count_ + 10, round_count));
  EXPECT_TRUE(check_ok(read_counts()) == expected);
}

TEST_P(LongTransactionTest, extends_its_timeout_by_at_most_the_given_duration) {
  start_slow_commit(1800ms, {.timeout = 5s, .max_timeout_extension = 5s});
  const MonotonicTime start_time = get_time();
  EXPECT_FALSE(wait_for_result());
  EXPECT_LT(get_time() - start_time, 16s);
}

TEST_P(LongTransactionTest, times_out_when_its_work_stalls) {
  start_slow_commit(1s, {.timeout = 10s});
  get_simulation().run_for(10s);
  set_task_duration(1h);
  const MonotonicTime start_time = get_time();
  EXPECT_FALSE(wait_for_result());
  EXPECT_LT(get_time() - start_time, 35s);
}

TEST_P(LongTransactionTest, leaves_the_log_memory_to_other_tables_also_after_a_restart) {
  CreateTable definition = make_count_table(6);
  definition.name = "other";
  row_count_ = 2'400'000;
  const TableHandle other_table = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->create_table(definition, on_result); }));
  start_slow_commit(1s);
  const auto has_started_execution = [&] {
    return cluster_->get_tservers()[0].get_metric("nyala_max_rowsets") != 0;
  };
  wait_until(has_started_execution);
  // These writes and their repetitions would fill max_unapplied_bytes.
  const auto blocked_session = client_->create_session();
  check_ok(blocked_session->submit_write(table_, std::vector{make_increments(0, 500'000)},
                                         {.timeout = 10s}, [](const auto&) {}));
  get_simulation().run_for(5s);
  table_ = other_table;
  increment_rows(0, 100);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().kill_process();
    check_ok(node.start_server());
  }
  increment_rows(0, 100);
  EXPECT_FALSE(result_);
  set_task_duration(0s);
  expect_commit();
}

class UnorderedTransactionTest : public ClientTest {
 protected:
  static WriteBatch make_inserts(std::span<const int64_t> keys) {
    WriteBatch batch = make_increments(0, 0);
    batch.spec = {OperationKind::kInsert, {{kCountColumn}}};
    batch.rows.row_count = keys.size();
    for (const int64_t key : keys) {
      batch.rows.columns[0].append_int64(key);
      batch.rows.columns[1].append_int64(1);
    }
    return batch;
  }

  static std::vector<int64_t> make_unordered_keys(int64_t key_count) {
    std::vector<int64_t> keys(key_count);
    for (int64_t index = 0; index < key_count; ++index)
      keys[index] = index * 1'327'217'885 % (1L << 31);
    return keys;
  }

  CommitResult commit_batch(const WriteBatch& batch, OutcomeSet allowed_outcomes) {
    const auto transaction = client_->create_transaction();
    check_ok(transaction->add_writes(table_, batch, allowed_outcomes));
    return check_ok(run_operation<CommitResult>([&](auto on_result) {
      transaction->commit_writes({.reports_row_outcomes = true}, on_result);
    }));
  }
};

TEST_F(UnorderedTransactionTest, does_not_outrun_the_merges) {
  cluster_options_.tserver.storage.max_rowset_row_count = 2048;
  cluster_options_.tserver.maintenance.flush_threshold_bytes = 100 << 10;
  client_options_.max_tablet_write_bytes = 128 << 10;
  start_cluster(make_count_table(1));
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_executor_delay(100ms);
  EXPECT_FALSE(commit_batch(make_inserts(make_unordered_keys(300'000)), {kInserted}).rejected_row);
  // Without the merges, 147 rowsets overlap.
  EXPECT_GT(find_leader(0).get_metric("nyala_compactions_total"), 10);
}

// It cannot transfer its leadership, and no slow follower delays the staging for it.
TEST_F(UnorderedTransactionTest, does_not_outrun_the_merges_of_a_sole_voter) {
  cluster_options_.tserver.storage.max_rowset_row_count = 2048;
  cluster_options_.tserver.maintenance.flush_threshold_bytes = 100 << 10;
  client_options_.max_tablet_write_bytes = 128 << 10;
  CreateTable definition = make_count_table(1);
  definition.replication_factor = 1;
  start_cluster(definition);
  find_leader(0).get_machine().set_executor_delay(100ms);
  EXPECT_FALSE(commit_batch(make_inserts(make_unordered_keys(300'000)), {kInserted}).rejected_row);
  EXPECT_GT(find_leader(0).get_metric("nyala_compactions_total"), 10);
}

TEST_F(UnorderedTransactionTest, commits_if_only_its_leader_is_slow) {
  cluster_options_.tserver.storage.max_rowset_row_count = 2048;
  cluster_options_.tserver.maintenance.flush_threshold_bytes = 100 << 10;
  client_options_.max_tablet_write_bytes = 128 << 10;
  start_cluster(make_count_table(1));
  find_leader(0).get_machine().set_executor_delay(100ms);
  EXPECT_FALSE(commit_batch(make_inserts(make_unordered_keys(300'000)), {kInserted}).rejected_row);
  EXPECT_EQ(check_ok(read_counts()).size(), 300'000);
}

TEST_F(UnorderedTransactionTest, does_not_outrun_the_flushes) {
  cluster_options_.tserver.memory_limit_bytes = 128 << 20;
  cluster_options_.tserver.maintenance.max_bytes_per_second = 1'000'000;
  CreateTable definition = make_count_table(1);
  definition.replication_factor = 1;
  start_cluster(definition);
  EXPECT_FALSE(commit_batch(make_increments(0, 4'000'000), {kInserted}).rejected_row);
  EXPECT_GT(find_leader(0).get_metric("nyala_flushes_total"), 1);
  EXPECT_EQ(find_leader(0).get_metric("nyala_apply_suspensions_total"), 0);
}

TEST_F(UnorderedTransactionTest, reports_outcomes_and_the_rejection_in_the_order_of_its_rows) {
  cluster_options_.tserver.memory_limit_bytes = 32 << 20;
  start_cluster(make_count_table(1));
  // These repeated keys exceed the memory of one pass.
  std::vector<int64_t> keys = make_unordered_keys(100'000);
  keys.append_range(std::vector(keys.rbegin(), keys.rend()));
  const WriteBatch batch = make_inserts(keys);
  std::string first_duplicate_key;
  append_row_key(first_duplicate_key, batch.rows, 1, 100'000);
  EXPECT_EQ(commit_batch(batch, {kInserted}).rejected_row.value().key, first_duplicate_key);

  std::vector expected(100'000, kInserted);
  expected.resize(keys.size(), kDuplicateKey);
  EXPECT_TRUE(
      std::ranges::equal(commit_batch(batch, {kInserted, kDuplicateKey}).outcomes, expected));
}

}  // namespace
}  // namespace nyala
