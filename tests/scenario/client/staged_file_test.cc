// Large transactions whose commits attach files, and each way in which they execute rows instead.
#include "exec/expression_builder.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using enum RowOutcome;

WriteBatch make_inserts(int64_t first_key, int64_t end_key) {
  WriteBatch batch = make_increments(first_key, end_key);
  batch.spec = {.kind = OperationKind::kInsert, .assignments = {{kCountColumn}}};
  return batch;
}

class StagedFileTest : public ClientTest {
 protected:
  static constexpr int64_t kRowCount = 20'000;

  StagedFileTest() {
    cluster_options_.tserver_count = 3;
    cluster_options_.tserver.min_load_file_bytes = 100;
    cluster_options_.tserver.storage.rows_per_block = 512;
    cluster_options_.tserver.storage.max_rowset_row_count = 4096;
    client_options_.max_tablet_write_bytes = 4000;
    client_options_.max_transaction_buffer_bytes = 10'000;
  }

  void stage_rows(const WriteBatch& batch) {
    if (transaction_ == nullptr) transaction_ = client_->create_transaction();
    check_ok(transaction_->add_writes(table_, batch));
    check_ok(run_operation<void>([&](auto on_result) { transaction_->stage_writes(on_result); }));
  }

  void start_commit(CommitOptions options = {}) {
    result_.reset();
    transaction_->commit_writes(
        std::move(options), [this](Result<CommitResult> result) { result_ = std::move(result); });
  }

  Result<CommitResult> wait_for_result() {
    wait_until([&] { return result_.has_value(); });
    return *result_;
  }

  CommitResult commit_rows(CommitOptions options = {}) {
    start_commit(std::move(options));
    return check_ok(wait_for_result());
  }

  double sum_metric(const std::string& name) {
    double sum = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) sum += node.get_metric(name);
    return sum;
  }
  double count_built_rows() { return sum_metric("nyala_load_staged_rows_total"); }
  double count_attached_bytes() { return sum_metric("nyala_storage_attached_bytes_total"); }

  size_t count_load_files() {
    size_t count = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      for (std::vector<std::string> paths{"/data"}; !paths.empty();) {
        const std::string path = std::move(paths.back());
        paths.pop_back();
        for (const std::string& name : node.get_file_system().list_directory(path).value_or({})) {
          count += name.starts_with("load-") ? 1 : 0;
          paths.push_back(fmt::format("{}/{}", path, name));
        }
      }
    }
    return count;
  }

  void expect_counts(const Counts& expected) {
    EXPECT_TRUE(check_ok(read_counts()) == expected);
    EXPECT_TRUE(check_ok(read_counts({.replica_preference = ReplicaPreference::kFollower})) ==
                expected);
  }

  std::unique_ptr<Transaction> transaction_;
  std::optional<Result<CommitResult>> result_;
};

TEST_F(StagedFileTest, attaches_inserts_at_one_timestamp_and_removes_the_files) {
  start_cluster(make_count_table(2));
  stage_rows(make_inserts(0, kRowCount));
  get_simulation().run_for(1s);
  EXPECT_GT(count_load_files(), 0);
  const Snapshot earlier = get_latest_snapshot();
  const CommitResult result = commit_rows({.reports_row_outcomes = true});
  EXPECT_EQ(result.outcome_counts.get_count(kInserted), kRowCount);
  EXPECT_EQ(std::ranges::count(result.outcomes, kInserted), kRowCount);
  expect_counts(make_counts(0, kRowCount, 1));
  EXPECT_TRUE(check_ok(read_counts({.snapshot = earlier})).empty());
  EXPECT_GE(count_built_rows(), kRowCount);
  EXPECT_GT(count_attached_bytes(), 0);
  get_simulation().run_for(1s);
  EXPECT_EQ(count_load_files(), 0);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  expect_counts(make_counts(0, kRowCount, 1));
}

// Executing these rows takes 12 tasks, and more beside a writer.
TEST_F(StagedFileTest, delays_a_scan_for_a_few_tasks) {
  constexpr int64_t kLargeRowCount = 400'000;
  constexpr Duration kTaskDuration = 50ms;
  cluster_options_.tserver.storage = {};
  client_options_ = {};
  start_cluster(make_count_table(1));
  stage_rows(make_inserts(0, kLargeRowCount));
  for (SimulatedNode& node : cluster_->get_tservers())
    node.get_machine().set_executor_delay(kTaskDuration);
  start_commit();
  ScanPlan plan = make_plan();
  plan.filter = make_comparison(ExpressionKind::kLess, plan.projections[0], int64_t{20});
  Duration max_duration{};
  while (!result_) {
    const MonotonicTime start_time = get_time();
    check_ok(collect_rows(plan));
    max_duration = std::max(max_duration, get_time() - start_time);
  }
  EXPECT_EQ(check_ok(*result_).outcome_counts.get_count(kInserted), kLargeRowCount);
  EXPECT_LT(max_duration, 8 * kTaskDuration);
}

TEST_F(StagedFileTest, executes_the_rows_of_a_file_whose_key_is_in_use_at_the_commit) {
  start_cluster(make_count_table(1));
  stage_rows(make_increments(0, kRowCount));
  // Its file is valid by itself, and has a key of an earlier one.
  stage_rows(make_increments(10, 11));
  stage_rows(make_increments(kRowCount, 2 * kRowCount));
  get_simulation().run_for(1s);
  increment_rows(9000, 9001);
  increment_rows(14'000, 14'001);
  WriteBatch deletion = make_increments(14'000, 14'001);
  deletion.spec = {.kind = OperationKind::kDelete};
  deletion.rows.columns.pop_back();
  ASSERT_FALSE(write_batches({deletion}).error);

  const CommitResult result = commit_rows();
  EXPECT_EQ(result.outcome_counts.get_count(kInserted), 2 * kRowCount - 1);
  EXPECT_EQ(result.outcome_counts.get_count(kUpdated), 2);
  Counts expected = make_counts(0, 2 * kRowCount, 1);
  expected[10] = expected[9000] = 2;
  expect_counts(expected);
  EXPECT_GT(count_attached_bytes(), 0);
}

TEST_F(StagedFileTest, rejects_a_key_that_two_files_have) {
  start_cluster(make_count_table(1));
  stage_rows(make_inserts(0, kRowCount));
  stage_rows(make_inserts(10, 11));
  const CommitResult result = commit_rows();
  ASSERT_TRUE(result.rejected_row);
  EXPECT_EQ(result.rejected_row->outcome, kDuplicateKey);
  EXPECT_GT(count_built_rows(), kRowCount);
  expect_counts({});
  get_simulation().run_for(1s);
  EXPECT_EQ(count_load_files(), 0);
}

TEST_F(StagedFileTest, executes_the_rows_after_a_schema_change) {
  start_cluster(make_count_table(1));
  stage_rows(make_inserts(0, kRowCount));
  get_simulation().run_for(1s);
  ASSERT_GT(count_built_rows(), 0);
  pb::TableChange change;
  change.mutable_add_column()->set_name("added");
  change.mutable_add_column()->set_is_nullable(true);
  ByteWriter writer(*change.mutable_add_column()->mutable_type());
  write_type(writer, {TypeKind::kText});
  change_table(change);
  EXPECT_EQ(commit_rows().outcome_counts.get_count(kInserted), kRowCount);
  EXPECT_EQ(count_attached_bytes(), 0);
  expect_counts(make_counts(0, kRowCount, 1));
}

// A flush can fall between two files, and the restarted replica executes the rest as rows.
TEST_F(StagedFileTest, applies_each_row_once_whenever_a_server_loses_power) {
  constexpr int64_t kRoundRowCount = 1500;
  cluster_options_.simulation.injects_faults = true;
  cluster_options_.tserver.storage.rows_per_block = 128;
  cluster_options_.tserver.storage.max_rowset_row_count = 256;
  cluster_options_.tserver.maintenance.poll_interval = 1ms;
  cluster_options_.tserver.maintenance.max_unflushed_age = 1ms;
  client_options_.max_tablet_write_bytes = 500;
  start_cluster(make_count_table(1));
  int64_t end_key = 0;
  double attached_bytes = 0;
  for (size_t round = 0; round < 30; ++round, end_key += kRoundRowCount) {
    stage_rows(make_increments(end_key, end_key + kRoundRowCount));
    get_simulation().run_for(100ms);
    SimulatedNode& node = cluster_->get_tservers()[round % 3];
    node.get_machine().cut_power_after(1 + 2 * round);
    EXPECT_EQ(commit_rows().outcome_counts.get_count(kInserted), kRoundRowCount);
    attached_bytes += count_attached_bytes();
    if (node.get_machine().is_running()) node.get_machine().cut_power();
    check_ok(node.start_server());
    ASSERT_TRUE(cluster_->wait_until_ready());
    get_simulation().run_for(2s);
  }
  EXPECT_GT(attached_bytes, 0);
  expect_counts(make_counts(0, end_key, 1));
}

}  // namespace
}  // namespace nyala
