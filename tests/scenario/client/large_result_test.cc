// Scans whose partial results are large, and samples of blocks.
#include <gtest/gtest.h>

#include "exec/expression_builder.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr Type kInteger{TypeKind::kInt64};
constexpr int64_t kRowCount = 600'000;

class LargeResultTest : public ClientTest {
 protected:
  void load_table(uint32_t tablet_count = 2) {
    start_cluster(make_count_table(tablet_count));
    for (int64_t key = 0; key < kRowCount; key += 50'000) increment_rows(key, key + 50'000);
  }

  /// Distinct for each key, and too sparse for a bitmap.
  Expression make_sparse_value() const {
    return make_operation(ExpressionKind::kMultiply, kInteger,
                          {make_column_reference(table_->schema.columns[0]),
                           make_constant(kInteger, int64_t{1'000'000'007})});
  }
  ScanPlan make_distinct_count() const {
    return {.aggregates = {{AggregateKind::kCountDistinct, make_sparse_value()}},
            .is_aggregation = true};
  }
  ScanPlan make_grouping() const {
    return {.projections = {make_sparse_value()},
            .aggregates = {{AggregateKind::kCount}},
            .is_aggregation = true};
  }
  static std::vector<int64_t> list_first_column(const ScanResult& result) {
    std::vector<int64_t> values;
    for (const ColumnBatch& batch : result.batches) {
      for (size_t row = 0; row < batch.row_count; ++row) {
        values.push_back(batch.columns[0].get_int64(row));
      }
    }
    return values;
  }
};

TEST_F(LargeResultTest, distinct_values_do_not_reach_the_client) {
  // The values alone have 4.8 MB.
  client_options_.max_merge_bytes = 100'000;
  load_table();
  const Snapshot snapshot = get_latest_snapshot();
  const Timestamp commit_time = increment_rows(kRowCount, kRowCount + 5);

  const ScanResult latest = check_ok(collect_rows(make_distinct_count()));
  EXPECT_EQ(list_first_column(latest), std::vector{kRowCount + 5});
  EXPECT_GE(latest.timestamp, commit_time);
  const ScanResult earlier = check_ok(collect_rows(make_distinct_count(), {.snapshot = snapshot}));
  EXPECT_EQ(list_first_column(earlier), std::vector{kRowCount});
  EXPECT_EQ(earlier.timestamp, snapshot.timestamp);
}

TEST_F(LargeResultTest, only_a_small_distinct_count_gets_a_view) {
  load_table();
  const Expression key = make_column_reference(table_->schema.columns[0]);
  // A view takes a byte for each group and key.
  for (const auto& [group_count, has_view] : {std::pair<int64_t, bool>(2, true), {40, false}}) {
    const ScanPlan plan{
        .projections = {make_operation(ExpressionKind::kModulo, kInteger,
                                       {key, make_constant(kInteger, group_count)})},
        .aggregates = {{AggregateKind::kCountDistinct, key}},
        .is_aggregation = true};
    const uint64_t hit_count = client_->get_statistics().view_hit_count;
    for (int count = 0; count < 8; ++count, get_simulation().run_for(200ms)) {
      check_ok(collect_rows(plan));
    }
    EXPECT_EQ(client_->get_statistics().view_hit_count > hit_count, has_view) << group_count;
  }
}

TEST_F(LargeResultTest, server_stops_at_the_bound_of_the_caller) {
  load_table();
  ScanPlan plan = make_distinct_count();
  plan.max_result_bytes = 100'000;
  EXPECT_EQ(get_error_code(collect_rows(plan)), ErrorCode::kLimitExceeded);
  plan.max_result_bytes = 100'000'000;
  EXPECT_EQ(list_first_column(check_ok(collect_rows(plan))), std::vector{kRowCount});
}

TEST_F(LargeResultTest, returns_all_groups_unless_they_exceed_max_group_count) {
  load_table(/*tablet_count=*/1);
  ScanPlan plan = make_grouping();
  plan.max_group_count = kRowCount;
  std::vector<int64_t> values = list_first_column(check_ok(collect_rows(plan)));
  std::ranges::sort(values);
  ASSERT_EQ(values.size(), kRowCount);
  for (int64_t key = 0; key < kRowCount; ++key) ASSERT_EQ(values[key], key * 1'000'000'007);
  plan.max_group_count = kRowCount - 1;
  EXPECT_EQ(get_error_code(collect_rows(plan)), ErrorCode::kLimitExceeded);
}

TEST_F(LargeResultTest, deep_page_keeps_its_order) {
  constexpr int64_t kLimit = 500'000;
  load_table();
  ScanPlan plan = make_plan();
  plan.sort_keys = {{.output_index = 0, .is_descending = true}};
  plan.limit = kLimit;
  const std::vector<int64_t> keys = list_first_column(check_ok(collect_rows(plan)));
  ASSERT_EQ(keys.size(), kLimit);
  for (int64_t index = 0; index < kLimit; ++index) ASSERT_EQ(keys[index], kRowCount - 1 - index);
}

TEST_F(LargeResultTest, timeout_also_ends_the_distributed_query) {
  load_table();
  for (SimulatedNode& node : cluster_->get_tservers()) {
    get_simulation().set_bandwidth(node.get_host_name(), 1e5);
  }
  const MonotonicTime start_time = get_time();
  EXPECT_EQ(get_error_code(collect_rows(make_distinct_count(), {.timeout = 500ms})),
            ErrorCode::kTimedOut);
  EXPECT_LT(get_time() - start_time, 600ms);
}

TEST_F(LargeResultTest, sample_reads_its_share_of_the_blocks) {
  load_table();
  ScanPlan plan = make_plan();
  plan.block_sampling_factor = 10;
  std::vector<int64_t> keys = list_first_column(check_ok(collect_rows(plan)));
  EXPECT_NEAR(keys.size(), kRowCount / 10, kRowCount / 30);
  std::ranges::sort(keys);
  EXPECT_EQ(std::ranges::adjacent_find(keys), keys.end());
  EXPECT_LT(keys.front(), kRowCount / 4);
  EXPECT_GT(keys.back(), kRowCount / 4 * 3);

  plan.block_sampling_factor = 0;
  EXPECT_EQ(get_error_code(collect_rows(plan)), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace nyala
