#include <gmock/gmock.h>

#include <algorithm>
#include <ranges>

#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using testing::Each;
using testing::ElementsAre;

class ClientWriteTest : public ClientTest {
 protected:
  /// Submits increments of [first_key, end_key) every 5 ms for `duration`, without waiting, and
  /// returns the greatest latency.
  Duration run_pipelined_increments(int64_t first_key, int64_t end_key, Duration duration) {
    const WriteBatch batch = make_increments(first_key, end_key);
    Duration max_latency{};
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      auto on_result = [&, start_time = get_time()](const WriteResult& result) {
        EXPECT_FALSE(result.error);
        max_latency = std::max(max_latency, get_time() - start_time);
      };
      check_ok(session_->submit_write(table_, {&batch, 1}, {}, on_result));
      ++submission_count_;
      get_simulation().run_for(5ms);
    }
    wait_until([&] { return session_->get_unfinished_count() == 0; });
    return max_latency;
  }

  void schedule_fault(Task fault) { get_simulation().schedule_task(100ms, std::move(fault)); }

  int64_t submission_count_ = 0;
};

TEST_F(ClientWriteTest, reports_outcomes_in_submission_order) {
  start_cluster();
  WriteBatch inserts = make_increments(1, 4);
  inserts.spec = {OperationKind::kInsert, {{kCountColumn}}};
  WriteBatch deletes = make_increments(3, 5);
  deletes.spec = {OperationKind::kDelete};
  deletes.rows.columns.pop_back();

  const WriteResult result =
      write_batches({make_increments(0, 2), inserts, make_increments(0, 0), deletes});
  using enum RowOutcome;
  EXPECT_THAT(result.outcomes, ElementsAre(kInserted, kInserted, kDuplicateKey, kInserted,
                                           kInserted, kDeleted, kNotFound));
  EXPECT_EQ(result.max_commit_timestamp, std::ranges::max(result.commit_timestamps));
  EXPECT_EQ(read_counts(), make_counts(0, 3, 1));
}

TEST_F(ClientWriteTest, sends_nothing_if_one_batch_is_invalid) {
  start_cluster();
  std::vector<WriteBatch> batches = {make_increments(0, 5), make_increments(5, 6)};
  batches[1].rows.columns[0].set_null(0);
  EXPECT_EQ(get_error_code(session_->submit_write(table_, batches, {}, nullptr)),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(session_->get_unfinished_count(), 0);
  EXPECT_EQ(read_counts(), Counts{});
}

TEST_F(ClientWriteTest, sends_one_call_per_server_for_concurrent_sessions) {
  start_cluster(make_count_table(24));
  increment_rows(0, 500);
  const uint64_t previous_call_count = client_->get_statistics().call_count;
  const WriteBatch batch = make_increments(0, 500);
  int result_count = 0;
  for (int index = 0; index < 10; ++index) {
    check_ok(client_->create_session()->submit_write(table_, {&batch, 1}, {},
                                                     [&](const WriteResult&) { ++result_count; }));
  }
  wait_until([&] { return result_count == 10; });
  EXPECT_EQ(client_->get_statistics().call_count - previous_call_count, kTimestampVoterCount + 4);
  EXPECT_EQ(read_counts(), make_counts(0, 500, 11));
}

TEST_F(ClientWriteTest, splits_a_large_submission_and_keeps_its_order) {
  client_options_.max_tablet_write_bytes = 100;
  start_cluster(make_count_table(1));
  WriteBatch batch{{.assignments = {{kCountColumn}}}, {200, {Column(Type{}), Column(Type{})}}};
  for (int64_t row = 0; row < 200; ++row) {
    batch.rows.columns[0].append_int64(7);
    batch.rows.columns[1].append_int64(row);
  }
  const WriteResult result = write_batches({batch});
  EXPECT_TRUE(std::ranges::is_sorted(result.commit_timestamps));
  EXPECT_LT(result.commit_timestamps.front(), result.commit_timestamps.back());
  EXPECT_EQ(read_counts(), (Counts{{7, 199}}));
}

TEST_F(ClientWriteTest, rejects_submissions_while_the_buffer_is_full) {
  client_options_.max_buffered_write_bytes = 1000;
  start_cluster();
  const WriteBatch batch = make_increments(0, 1000);
  check_ok(session_->submit_write(table_, {&batch, 1}, {}, [](const WriteResult&) {}));
  EXPECT_EQ(get_error_code(session_->submit_write(table_, {&batch, 1}, {}, nullptr)),
            ErrorCode::kResourceExhausted);
  wait_until([&] { return client_->has_write_capacity(); });
  increment_rows(0, 1000);
}

TEST_F(ClientWriteTest, fails_over_quickly_after_a_crash_without_the_master) {
  start_cluster();
  SimulatedNode& leader = find_leader(0);
  cluster_->get_masters()[0].get_machine().kill_process();
  table_ = check_ok(decode_table(encode_table(*table_)));
  restart_client();
  // The promises of the client's first calls expire. The next tests have current ones.
  run_pipelined_increments(0, 50, 1s);
  schedule_fault([&] { leader.get_machine().kill_process(); });
  EXPECT_LT(run_pipelined_increments(0, 50, 1s), 100ms);
  EXPECT_EQ(read_counts(), make_counts(0, 50, submission_count_));
}

// The crash comes 100 ms into a promise of 200 ms, whose rest adds to the 100 ms of the last test.
TEST_F(ClientWriteTest, a_failover_without_the_master_waits_for_the_rest_of_a_promise) {
  start_cluster();
  SimulatedNode& leader = find_leader(0);
  cluster_->get_masters()[0].get_machine().kill_process();
  table_ = check_ok(decode_table(encode_table(*table_)));
  restart_client();
  schedule_fault([&] { leader.get_machine().kill_process(); });
  EXPECT_LT(run_pipelined_increments(0, 50, 1s), 200ms);
  EXPECT_EQ(read_counts(), make_counts(0, 50, submission_count_));
}

TEST_F(ClientWriteTest, a_failover_after_a_read_waits_only_for_the_promised_time) {
  start_cluster();
  get_simulation().run_for(1s);
  EXPECT_EQ(read_counts(), Counts{});
  find_leader(0).get_machine().kill_process();
  EXPECT_LT(run_pipelined_increments(0, 50, 1s), 250ms);
  EXPECT_EQ(read_counts(), make_counts(0, 50, submission_count_));
}

TEST_F(ClientWriteTest, fails_over_after_an_unresponsive_failure) {
  start_cluster();
  schedule_fault([&leader = find_leader(0)] { leader.get_machine().cut_power(); });
  EXPECT_LT(run_pipelined_increments(0, 50, 3s), 1500ms);
  EXPECT_EQ(read_counts(), make_counts(0, 50, submission_count_));
}

TEST_F(ClientWriteTest, applies_once_when_responses_are_lost) {
  start_cluster();
  for (Duration delay = 0s; delay < 1s; delay += 37ms) {
    get_simulation().schedule_task(delay, [&] { get_simulation().reset_connections("client"); });
  }
  run_pipelined_increments(0, 50, 1s);
  EXPECT_GT(client_->get_statistics().write_retry_count, 0);
  EXPECT_EQ(read_counts(), make_counts(0, 50, submission_count_));
}

TEST_F(ClientWriteTest, keeps_writing_to_other_tablets_while_one_has_no_majority) {
  cluster_options_.tserver_count = 12;
  cluster_options_.master.copyset_width = 10;
  start_cluster(make_count_table(60));
  // Finds two tablets with one leader and different followers, and stops those of the first.
  find_leader(0);
  const std::vector<TabletRoute> tablets = client_->get_current_routes(table_)->tablets;
  const auto indexes = std::views::iota(size_t{0}, tablets.size());
  const auto pairs = std::views::cartesian_product(indexes, indexes);
  const auto pair = std::ranges::find_if(pairs, [&](const auto& candidate) {
    const auto& first = tablets[std::get<0>(candidate)].replicas;
    const auto& second = tablets[std::get<1>(candidate)].replicas;
    return first[0] == second[0] && !std::ranges::is_permutation(first, second);
  });
  ASSERT_TRUE(pair != pairs.end());
  const auto [stalled_index, healthy_index] = *pair;
  for (const Address& address : tablets[stalled_index].replicas | std::views::drop(1)) {
    find_node(address).get_machine().set_paused(true);
  }

  const WriteBatch stalled_batch =
      make_increments(find_key(stalled_index), find_key(stalled_index) + 1);
  check_ok(client_->create_session()->submit_write(table_, {&stalled_batch, 1}, {},
                                                   [](const WriteResult&) {}));
  const int64_t key = find_key(healthy_index);
  EXPECT_LT(run_pipelined_increments(key, key + 1, 3s), 300ms);
}

TEST_F(ClientWriteTest, distinguishes_unknown_from_not_applied) {
  cluster_options_.tserver_count = 3;
  start_cluster(make_count_table(1));
  increment_rows(0, 1);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(true);
  const WriteResult unanswered = write_batches({make_increments(0, 2)}, {.timeout = 1s});
  EXPECT_THAT(unanswered.outcomes, Each(RowOutcome::kUnknown));
  EXPECT_EQ(unanswered.error->code, ErrorCode::kTimedOut);

  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  get_simulation().run_for(1s);
  const WriteResult rejected = write_batches({make_increments(0, 2)}, {.timeout = 1s});
  EXPECT_THAT(rejected.outcomes, Each(RowOutcome::kNotApplied));
  EXPECT_THAT(rejected.error->message, testing::HasSubstr("UNAVAILABLE"));
}

TEST_F(ClientWriteTest, cancellation_before_sending_applies_nothing) {
  start_cluster();
  const WriteBatch batch = make_increments(0, 10);
  const WriteResult result = check_ok(run_operation<WriteResult>([&](auto on_result) {
    check_ok(session_->submit_write(table_, {&batch, 1}, {}, on_result));
    session_->cancel_writes();
  }));
  EXPECT_THAT(result.outcomes, Each(RowOutcome::kNotApplied));
  EXPECT_EQ(result.error->code, ErrorCode::kCancelled);
  EXPECT_EQ(read_counts(), Counts{});
}

TEST_F(ClientWriteTest, restarted_producer_applies_each_sequence_once) {
  client_options_.max_tablet_write_bytes = 100;
  start_cluster();
  const std::vector<WriteBatch> batches = {make_increments(0, 100)};
  session_ = client_->create_session({42});
  write_batches(batches, {.sequence = 10});
  const WriteResult original = write_batches(batches, {.sequence = 20});

  get_simulation().run_for(5min);
  restart_client();
  session_ = client_->create_session({42});
  EXPECT_TRUE(write_batches(batches, {.sequence = 10}).was_already_delivered);
  EXPECT_EQ(write_batches(batches, {.sequence = 20}).commit_timestamps, original.commit_timestamps);
  EXPECT_EQ(get_error_code(session_->submit_write(table_, batches, {.sequence = 20}, nullptr)),
            ErrorCode::kInvalidArgument);
  write_batches(batches);
  EXPECT_EQ(read_counts(), make_counts(0, 100, 3));
}

TEST_F(ClientWriteTest, writes_after_an_idle_period_longer_than_the_retry_window) {
  start_cluster();
  increment_rows(0, 20);
  get_simulation().run_for(5min);
  increment_rows(0, 20);
  EXPECT_EQ(read_counts(), make_counts(0, 20, 2));
}

TEST_F(ClientWriteTest, reports_a_dropped_column) {
  start_cluster();
  pb::TableChange change;
  change.set_drop_column("count");
  change_table(change);
  const WriteResult result = write_batches({make_increments(0, 10)});
  EXPECT_THAT(result.outcomes, Each(RowOutcome::kNotApplied));
  EXPECT_EQ(result.error->code, ErrorCode::kSchemaMismatch);
}

TEST_F(ClientWriteTest, an_old_handle_writes_to_the_new_tablets_after_a_truncation) {
  start_cluster();
  increment_rows(0, 20);
  pb::TableChange change;
  change.mutable_truncate_table();
  change_table(change);
  run_pipelined_increments(10, 30, 200ms);
  EXPECT_EQ(read_counts(), make_counts(10, 30, submission_count_));
}

TEST_F(ClientWriteTest, reports_a_dropped_table) {
  start_cluster();
  check_ok(run_operation<void>([&](auto on_result) { client_->drop_table("counts", on_result); }));
  get_simulation().run_for(2s);
  EXPECT_EQ(write_batches({make_increments(0, 10)}).error->code, ErrorCode::kNotFound);
  EXPECT_EQ(get_error_code(read_counts()), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace nyala
