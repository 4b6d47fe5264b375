#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

class HotCounterTest : public ClientTest {
 protected:
  /// Commits `batches` at once, each in a transaction of its own.
  std::vector<Result<CommitResult>> commit_concurrently(const std::vector<WriteBatch>& batches,
                                                        std::vector<ColumnId> columns = {}) {
    std::vector<std::unique_ptr<Transaction>> transactions;
    std::vector<Result<CommitResult>> results;
    for (const WriteBatch& batch : batches) {
      Transaction& transaction = *transactions.emplace_back(client_->create_transaction());
      check_ok(transaction.add_writes(table_, batch));
      transaction.commit_writes({.returned_columns = columns}, [&](Result<CommitResult> result) {
        results.push_back(std::move(result));
      });
    }
    wait_until([&] { return results.size() == batches.size(); });
    return results;
  }
};

TEST_F(HotCounterTest, commits_increments_of_the_same_rows_without_a_retry) {
  start_cluster();
  std::vector<WriteBatch> batches;
  for (int index = 0; index < 50; ++index) {
    // With one tablet, and with all.
    batches.push_back(make_increments(0, 1));
    batches.push_back(make_increments(0, 30));
  }
  for (const auto& result : commit_concurrently(batches)) ASSERT_FALSE(result.value().rejected_row);
  EXPECT_EQ(client_->get_statistics().commit_retry_count, 0);
  Counts expected = make_counts(0, 30, 50);
  expected[0] = 100;
  EXPECT_EQ(check_ok(read_counts()), expected);
}

// The schedule of KnownBugTest.commits_of_the_same_rows_time_out_behind_a_lossy_link.
TEST_F(HotCounterTest, commits_increments_of_the_same_rows_behind_a_lossy_link) {
  client_options_.default_timeout = 2s;
  start_cluster();
  get_simulation().set_send_delay("client", 30ms, 0.3);
  for (const auto& result : commit_concurrently(std::vector(100, make_increments(0, 30))))
    ASSERT_FALSE(result.value().rejected_row);
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 30, 100));
}

TEST_F(HotCounterTest, rejects_exactly_the_increments_that_overflow) {
  start_cluster();
  WriteBatch large_increment = make_increments(5, 6);
  large_increment.rows.columns[1] = Column(Type{});
  large_increment.rows.columns[1].append_int64(INT64_MAX - 20);
  write_batches({large_increment});
  size_t overflow_count = 0;
  for (const auto& result : commit_concurrently(std::vector(50, make_increments(0, 30)))) {
    const auto& rejected = result.value().rejected_row;
    overflow_count += rejected && rejected->outcome == RowOutcome::kOverflow;
  }
  EXPECT_EQ(overflow_count, 30);
  Counts expected = make_counts(0, 30, 20);
  expected[5] = INT64_MAX;
  EXPECT_EQ(check_ok(read_counts()), expected);
}

TEST_F(HotCounterTest, returns_each_value_once_across_a_failover) {
  start_cluster();
  const int64_t key = find_key(0);
  increment_rows(key, key + 1);
  int64_t last_value = 1;
  for (Duration delay = 0ms; delay < 10ms; delay += 1ms) {
    SimulatedNode& leader = cluster_->get_tservers()[delay / 1ms % 4];
    get_simulation().schedule_task(delay, [&] { leader.get_machine().kill_process(); });
    std::vector<int64_t> values;
    for (const auto& result :
         commit_concurrently(std::vector(20, make_increments(key, key + 1)), {kCountColumn})) {
      values.push_back(std::get<int64_t>(result.value().returned_values.at(0)));
    }
    std::ranges::sort(values);
    for (const int64_t value : values) ASSERT_EQ(value, ++last_value);
    get_simulation().run_for(10ms);
    check_ok(leader.start_server());
    get_simulation().run_for(10s);
  }
}

TEST_F(HotCounterTest, returns_columns_only_for_one_row_and_existing_columns) {
  start_cluster();
  EXPECT_EQ(get_error_code(commit_concurrently({make_increments(0, 2)}, {kCountColumn})[0]),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(commit_concurrently({make_increments(0, 1)}, {ColumnId{9}})[0]),
            ErrorCode::kSchemaMismatch);
  EXPECT_EQ(check_ok(read_counts()), Counts{});
}

TEST_F(HotCounterTest, locks_the_rows_and_returns_none_at_cluster_version_6) {
  cluster_options_.cluster_version = 6;
  start_cluster();
  for (const auto& result : commit_concurrently(std::vector(10, make_increments(0, 30))))
    ASSERT_FALSE(result.value().rejected_row);
  EXPECT_GT(client_->get_statistics().commit_retry_count, 0);
  EXPECT_EQ(get_error_code(commit_concurrently({make_increments(0, 1)}, {kCountColumn})[0]),
            ErrorCode::kUnsupported);
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 30, 10));
}

}  // namespace
}  // namespace nyala
