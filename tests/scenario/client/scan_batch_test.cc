// Concurrent index lookups share a fetch and one request per server.
#include <ranges>

#include "exec/expression_builder.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

/// The keys below this have a count of their own, which is the key plus 2.
constexpr int64_t kRareCount = 8;
constexpr int64_t kRowCount = 3000;

class ScanBatchTest : public ClientTest {
 protected:
  void load_table(uint32_t tablet_count = 12) {
    CreateTable definition = make_count_table(tablet_count);
    definition.schema.columns[1].is_indexed = true;
    start_cluster(definition);
    increment_rows(0, kRowCount);
    for (int64_t key = 0; key < kRareCount; ++key) increment_rows(key, kRareCount);
    check_ok(collect_rows(make_lookup(2)));
  }

  ScanPlan make_lookup(int64_t count) const {
    ScanPlan plan = make_plan();
    plan.filter = make_comparison(ExpressionKind::kEqual, plan.projections[1], count);
    return plan;
  }

  /// The result appears in results_ under `index`.
  OperationId start_scan(int64_t index, ScanPlan plan, ScanOptions options = {}) {
    return client_->collect_rows(
        table_, std::move(plan), std::move(options),
        [this, index](Result<ScanResult> result) { results_[index] = std::move(result); });
  }

  void start_rare_lookups(const ScanOptions& options = {}) {
    results_.clear();
    for (int64_t key = 0; key < kRareCount; ++key) start_scan(key, make_lookup(key + 2), options);
  }

  Counts wait_for_rows(int64_t index) {
    wait_until([&] { return results_.contains(index); });
    Counts counts;
    for (const ColumnBatch& batch : check_ok(results_[index]).batches) add_rows(counts, batch);
    return counts;
  }

  void check_rare_lookups() {
    for (int64_t key = 0; key < kRareCount; ++key)
      ASSERT_EQ(wait_for_rows(key), make_counts(key, key + 1, key + 2));
  }

  uint64_t count_calls(const std::function<void()>& run_scans) {
    const uint64_t call_count = client_->get_statistics().call_count;
    run_scans();
    return client_->get_statistics().call_count - call_count;
  }

  std::map<int64_t, Result<ScanResult>> results_;
};

TEST_F(ScanBatchTest, concurrent_lookups_take_the_calls_of_one) {
  load_table();
  const uint64_t lone_call_count = count_calls([&] { check_ok(collect_rows(make_lookup(2))); });
  EXPECT_EQ(count_calls([&] { start_rare_lookups(), check_rare_lookups(); }), lone_call_count);
  const Snapshot snapshot = get_latest_snapshot();
  increment_rows(0, kRowCount);
  EXPECT_EQ(count_calls([&] { start_rare_lookups({.snapshot = snapshot}), check_rare_lookups(); }),
            cluster_options_.tserver_count);
}

TEST_F(ScanBatchTest, lookups_leave_a_leader_with_a_long_queue_until_that_is_short_again) {
  load_table();
  const auto measure_lookups = [&] {
    const MonotonicTime start_time = get_time();
    start_rare_lookups();
    check_rare_lookups();
    return get_time() - start_time;
  };
  const auto count_lookup_calls = [&] { return count_calls([&] { measure_lookups(); }); };
  const uint64_t call_count = count_lookup_calls();
  SimulatedNode& leader = find_leader(0);
  leader.get_machine().set_executor_delay(40ms);
  for (int round = 0; round < 2; ++round) EXPECT_GE(measure_lookups(), 40ms);
  for (int round = 0; round < 5; ++round) EXPECT_LT(measure_lookups(), 20ms);
  leader.get_machine().set_executor_delay(0ms);
  get_simulation().run_for(2s);
  EXPECT_GE(count_lookup_calls(), call_count);
}

TEST_F(ScanBatchTest, slow_rounds_are_fewer) {
  cluster_options_.tserver_count = 12;
  load_table(48);
  const auto count_calls_of_lookups = [&](Duration delay) {
    for (SimulatedNode& node : cluster_->get_tservers())
      node.get_machine().set_executor_delay(delay);
    results_.clear();
    return count_calls([&] {
      constexpr int64_t kLookupCount = 300;
      for (int64_t index = 0; index < kLookupCount; ++index) {
        start_scan(index, make_lookup(2));
        get_simulation().run_for(2ms);
      }
      for (int64_t index = 0; index < kLookupCount; ++index)
        EXPECT_EQ(wait_for_rows(index), make_counts(0, 1, 2));
    });
  };
  const uint64_t normal_call_count = count_calls_of_lookups(0ms);
  EXPECT_LT(count_calls_of_lookups(150ms), normal_call_count * 5 / 6);
}

TEST_F(ScanBatchTest, aggregations_of_several_values_share_requests) {
  load_table();
  const Snapshot snapshot = get_latest_snapshot();
  const uint64_t call_count = count_calls([&] {
    for (int64_t key = 0; key < kRareCount; ++key) {
      ScanPlan plan = make_lookup(key + 2);
      plan.projections.pop_back();
      plan.aggregates = {{}};
      plan.is_aggregation = true;
      start_scan(key, plan, {.snapshot = snapshot, .allows_views = false});
    }
    for (int64_t key = 0; key < kRareCount; ++key)
      EXPECT_EQ(wait_for_rows(key), make_counts(key, key + 1, 1));
  });
  EXPECT_EQ(call_count, cluster_options_.tserver_count);
}

TEST_F(ScanBatchTest, combined_lookups_return_their_own_rows_up_to_their_limit) {
  load_table();
  // The count 1 is frequent, and so can fill the limit of the combined plan. No row has 100.
  for (const std::vector<int64_t>& counts :
       {std::vector<int64_t>{2, 3, 3, 100}, {1, 2, 3, 100}, {2, 1, 1}}) {
    for (const uint64_t limit : {0, 1, 2, 500}) {
      results_.clear();
      for (const auto [index, count] : std::views::enumerate(counts)) {
        ScanPlan plan = make_lookup(count);
        plan.limit = limit;
        start_scan(index, plan);
      }
      for (const auto [index, count] : std::views::enumerate(counts)) {
        const Counts rows = wait_for_rows(index);
        const uint64_t match_count = count == 1 ? kRowCount - kRareCount : count != 100;
        ASSERT_EQ(rows.size(), std::min(match_count, limit)) << count;
        for (const auto& [key, actual_count] : rows) ASSERT_EQ(actual_count, count) << key;
        for (const ColumnBatch& batch : results_[index]->batches)
          ASSERT_EQ(batch.columns.size(), 2);
      }
    }
  }
}

TEST_F(ScanBatchTest, omitted_combined_lookup_is_repeated_as_one_plan) {
  load_table();
  const Snapshot snapshot = get_latest_snapshot();
  const uint64_t call_count = count_calls([&] {
    // The rows with the count 1 make each server's result too large for a batch.
    for (int64_t count = 1; count <= kRareCount; ++count) {
      ScanPlan plan = make_lookup(count);
      plan.projections.resize(100, auto(plan.projections[0]));
      plan.limit = 1000;
      start_scan(count, plan, {.snapshot = snapshot});
    }
    start_scan(-1, make_lookup(2), {.snapshot = snapshot});
    EXPECT_EQ(wait_for_rows(-1), make_counts(0, 1, 2));
    EXPECT_EQ(wait_for_rows(1).size(), 1000);
    for (int64_t count = 2; count <= kRareCount; ++count)
      EXPECT_EQ(wait_for_rows(count), make_counts(count - 2, count - 1, count));
  });
  EXPECT_EQ(call_count, 2 * cluster_options_.tserver_count);
}

TEST_F(ScanBatchTest, lookups_with_other_conditions_are_not_combined) {
  load_table();
  for (int64_t key = 0; key < kRareCount; ++key) {
    ScanPlan plan = make_lookup(key + 2);
    plan.filter = make_predicate(ExpressionKind::kAnd,
                                 {*plan.filter, make_comparison(ExpressionKind::kNotEqual,
                                                                plan.projections[0], key / 2 * 2)});
    start_scan(key, plan);
  }
  for (int64_t key = 0; key < kRareCount; ++key)
    EXPECT_EQ(wait_for_rows(key), make_counts(key, key + key % 2, key + 2));
}

TEST_F(ScanBatchTest, lookups_are_sent_alone_at_version_6) {
  cluster_options_.cluster_version = 6;
  load_table();
  EXPECT_GE(count_calls([&] { start_rare_lookups(), check_rare_lookups(); }),
            kRareCount * cluster_options_.tserver_count);
}

TEST_F(ScanBatchTest, lookup_sees_a_write_that_a_running_round_precedes) {
  load_table();
  find_leader(0).get_machine().set_executor_delay(5ms);
  for (int64_t count = 2; count < 30; ++count) {
    start_rare_lookups();
    get_simulation().run_for(count * 50us);
    const Timestamp commit_timestamp = increment_rows(kRowCount - 1, kRowCount);
    start_scan(-1, make_lookup(count));
    ASSERT_TRUE(wait_for_rows(-1).contains(kRowCount - 1));
    ASSERT_GE(results_[-1]->timestamp, commit_timestamp);
    wait_until([&] { return results_.size() == kRareCount + 1; });
  }
}

TEST_F(ScanBatchTest, errors_cancellations_and_large_results_stay_with_their_plan) {
  load_table();
  ScanPlan failing_plan = make_lookup(1);
  const Expression key = failing_plan.projections[0];
  failing_plan.projections = {make_operation(ExpressionKind::kDivide, key.type,
                                             {key, make_constant(key.type, int64_t{0})})};
  for (Duration delay = 0s; delay < 5ms; delay += 250us) {
    start_rare_lookups();
    start_scan(-1, failing_plan);
    start_scan(-2, make_lookup(1));
    const OperationId cancelled_id = start_scan(-3, make_lookup(3));
    get_simulation().run_for(delay);
    client_->cancel_operation(cancelled_id);
    check_rare_lookups();
    ASSERT_EQ(wait_for_rows(-2), make_counts(kRareCount, kRowCount, 1));
    wait_until([&] { return results_.size() == kRareCount + 3; });
    ASSERT_EQ(get_error_code(results_[-1]), ErrorCode::kDivisionByZero);
  }
}

TEST_F(ScanBatchTest, batch_continues_on_other_replicas_and_after_a_split) {
  load_table();
  check_ok(run_operation<void>(
      [&](auto on_result) { client_->set_tablet_count(table_->name, 24, on_result); }));
  for (int step = 0; step < 100; ++step) {
    start_rare_lookups();
    check_rare_lookups();
    get_simulation().run_for(200ms);
  }
  ASSERT_EQ(client_->get_newest_table(table_)->tablets.size(), 24);
  SimulatedNode& leader = find_leader(0);
  start_rare_lookups();
  leader.get_machine().kill_process();
  check_rare_lookups();
}

}  // namespace
}  // namespace nyala
