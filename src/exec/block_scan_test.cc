// Tests when the scan cache hits. The differential and storage model tests cover random plans and
// histories.
#include "exec/block_scan.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/check.h"
#include "exec/expression_builder.h"
#include "exec/testing/reference_evaluator.h"
#include "exec/testing/scan_driver.h"

namespace nyala::testing {
namespace {

using enum ExpressionKind;
using namespace std::chrono_literals;

constexpr int64_t kRowCount = 6400;
constexpr Type kInteger{TypeKind::kInt64};

class BlockScanTest : public ::testing::Test {
 protected:
  enum ColumnIndex : uint8_t { kTime, kRegion, kStatus, kAmount };

  BlockScanTest() {
    table_.schema = make_schema({kInteger, {TypeKind::kText}, kInteger, kInteger});
    for (int64_t row = 0; row < kRowCount; ++row) {
      table_.rows.push_back({row, fmt::format("region {}", row % 5), row % 3, row * 7 % 1000});
    }
    create_cache(1 << 20);
  }

  void create_cache(size_t limit_bytes) {
    cache_.emplace(ScanCacheOptions{.limit_bytes = limit_bytes, .entry_row_count = 400});
  }

  Expression get_column(ColumnIndex index) const {
    return make_column_reference(table_.schema.columns[index]);
  }

  ScanPlan make_plan(std::vector<Expression> conjuncts = {}) const {
    return {.filter = make_predicate(kAnd, std::move(conjuncts)),
            .projections = {get_column(kStatus)},
            .aggregates = {{AggregateKind::kCount}, {AggregateKind::kSum, get_column(kAmount)}},
            .is_aggregation = true};
  }

  /// Compares the result with the reference, and returns the number of rows that entries supplied.
  uint64_t count_cached_rows(const ScanPlan& plan) {
    ScanCounters counters;
    std::vector<Row> rows = check_ok(
        run_scan(plan, table_, {.seed = ++seed_, .block_scan = {{&layout_, &*cache_, &counters}}}));
    std::vector<Row> expected = execute_reference(plan, table_.rows).rows;
    std::ranges::sort(rows);
    std::ranges::sort(expected);
    EXPECT_EQ(expected, rows);
    pruned_block_count_ = counters.pruned_block_count;
    return counters.cached_row_count;
  }

  /// The first scan is recorded, and the second builds the entries.
  void fill_cache(const ScanPlan& plan) {
    EXPECT_EQ(0, count_cached_rows(plan));
    EXPECT_EQ(0, count_cached_rows(plan));
  }

  void change_row(size_t row) {
    table_.rows[row][kAmount] = static_cast<int64_t>(seed_);
    layout_.change_times[row / layout_.block_row_count] = layout_.snapshot + 1;
    advance_snapshot(1ms);
  }

  void advance_snapshot(Duration duration) {
    layout_.snapshot = add_duration(layout_.snapshot, duration);
  }

  Table table_;
  BlockLayout layout_{.tablet_count = 4, .snapshot = make_timestamp(1000s)};
  std::optional<ScanCache> cache_;
  uint64_t seed_ = 0;
  uint64_t pruned_block_count_ = 0;
};

TEST_F(BlockScanTest, hits_with_another_window_and_other_constants) {
  const auto make_dashboard = [&](int64_t first_time, std::vector<Value> regions) {
    return make_plan({make_comparison(kGreaterOrEqual, get_column(kTime), first_time),
                      make_predicate(kIn, {get_column(kRegion)}, std::move(regions))});
  };
  fill_cache(make_dashboard(3201, {"region 1", "region 2"}));
  EXPECT_EQ(3190, count_cached_rows(make_dashboard(3205, {"region 0", "region 3", "region 4"})));
  EXPECT_EQ(320, pruned_block_count_);
  EXPECT_EQ(3190, count_cached_rows(make_dashboard(15, {"region 2"})));
  // The token bucket spreads the build of the older rows over two scans.
  EXPECT_GT(count_cached_rows(make_dashboard(15, {"region 3"})), 3190);
  EXPECT_EQ(6380, count_cached_rows(make_dashboard(15, {"region 4", "region 9"})));
  EXPECT_LT(count_cached_rows(make_dashboard(3215, {"region 2"})), 3190);
}

TEST_F(BlockScanTest, rebuilds_an_entry_after_a_change_without_the_recent_block) {
  const ScanPlan plan = make_plan();
  fill_cache(plan);
  EXPECT_EQ(kRowCount, count_cached_rows(plan));
  change_row(1234);
  EXPECT_LT(count_cached_rows(plan), kRowCount - 10);
  EXPECT_EQ(kRowCount - 10, count_cached_rows(plan));
  advance_snapshot(cache_->get_options().min_block_age);
  EXPECT_EQ(kRowCount - 10, count_cached_rows(plan));
  EXPECT_EQ(kRowCount, count_cached_rows(plan));
}

TEST_F(BlockScanTest, does_not_serve_a_snapshot_before_the_last_change) {
  const ScanPlan plan = make_plan();
  const Table old_table = table_;
  const Timestamp old_snapshot = layout_.snapshot;
  change_row(0);
  advance_snapshot(1min);
  fill_cache(plan);
  EXPECT_EQ(kRowCount, count_cached_rows(plan));
  const Table new_table = std::exchange(table_, old_table);
  const Timestamp new_snapshot = std::exchange(layout_.snapshot, old_snapshot);
  for (int round = 0; round < 3; ++round) EXPECT_LT(count_cached_rows(plan), kRowCount);
  table_ = new_table;
  layout_.snapshot = new_snapshot;
  count_cached_rows(plan);
}

TEST_F(BlockScanTest, ignores_errors_of_rows_that_the_scan_does_not_select) {
  ScanPlan plan = make_plan({make_comparison(kEqual, get_column(kStatus), int64_t{2})});
  plan.aggregates[1].argument =
      make_operation(kDivide, kInteger, {get_column(kAmount), get_column(kStatus)});
  for (int round = 0; round < 4; ++round) count_cached_rows(plan);
  EXPECT_EQ(kRowCount, count_cached_rows(plan));
  plan.filter = make_comparison(kEqual, get_column(kStatus), int64_t{0});
  for (int round = 0; round < 4; ++round) {
    const auto result = run_scan(plan, table_, {.block_scan = {{&layout_, &*cache_}}});
    ASSERT_FALSE(result);
    EXPECT_EQ(ErrorCode::kDivisionByZero, result.error().code);
  }
}

TEST_F(BlockScanTest, keeps_the_constants_of_a_column_with_many_values_in_the_key) {
  layout_.block_row_count = 200;
  const ScanPlan plan = make_plan({make_comparison(kEqual, get_column(kAmount), int64_t{497})});
  for (int round = 0; round < 4; ++round) count_cached_rows(plan);
  EXPECT_EQ(kRowCount, count_cached_rows(plan));
  EXPECT_EQ(0, count_cached_rows(
                   make_plan({make_comparison(kEqual, get_column(kAmount), int64_t{498})})));
}

TEST_F(BlockScanTest, stores_nothing_for_plans_that_do_not_repeat_or_opt_out) {
  layout_.block_row_count = 200;
  for (int64_t amount = 100; amount < 120; ++amount) {
    EXPECT_EQ(0,
              count_cached_rows(make_plan({make_comparison(kLess, get_column(kAmount), amount)})));
  }
  ScanPlan plan = make_plan();
  plan.allows_scan_cache = false;
  for (int round = 0; round < 3; ++round) EXPECT_EQ(0, count_cached_rows(plan));
  EXPECT_EQ(0, cache_->get_size_bytes());
}

TEST_F(BlockScanTest, combines_distinct_counts_without_growing_their_bitmaps) {
  ScanPlan plan = make_plan();
  plan.aggregates.push_back(
      {.kind = AggregateKind::kCountDistinct, .argument = get_column(kAmount)});
  fill_cache(plan);
  const size_t initial_bytes = cache_->get_size_bytes();
  for (int round = 0; round < 100; ++round) EXPECT_EQ(kRowCount, count_cached_rows(plan));
  EXPECT_LE(cache_->get_size_bytes(), initial_bytes);
}

TEST_F(BlockScanTest, stores_no_entry_that_lists_a_value_per_row) {
  for (Row& row : table_.rows) row[kRegion] = fmt::format("{:0400}", std::get<int64_t>(row[kTime]));
  create_cache(64 << 20);
  ScanPlan plan = make_plan();
  plan.aggregates.push_back(
      {.kind = AggregateKind::kCountDistinct, .argument = get_column(kRegion)});
  for (int round = 0; round < 4; ++round) EXPECT_LT(count_cached_rows(plan), 400);
}

TEST_F(BlockScanTest, stays_within_its_limit_and_evicts_only_idle_plans) {
  table_.rows.resize(400);
  constexpr size_t kLimitBytes = 64 << 10;
  create_cache(kLimitBytes);
  const auto make_numbered_plan = [&](int64_t number) {
    ScanPlan plan = make_plan();
    plan.projections.push_back(make_constant({TypeKind::kText}, std::string(2000 + number, 'a')));
    return plan;
  };
  constexpr int64_t kPlanCount = 30;
  for (int64_t number = 0; number < kPlanCount; ++number) {
    fill_cache(make_numbered_plan(number));
    EXPECT_LE(cache_->get_size_bytes(), kLimitBytes);
  }
  EXPECT_EQ(400, count_cached_rows(make_numbered_plan(0)));
  const ScanPlan last_plan = make_numbered_plan(kPlanCount - 1);
  EXPECT_EQ(0, count_cached_rows(last_plan));
  for (uint64_t round = 0; round < 2 * ScanCache::kMaxIdleLookupCount; ++round) {
    count_cached_rows(last_plan);
  }
  EXPECT_EQ(400, count_cached_rows(last_plan));
  EXPECT_LE(cache_->get_size_bytes(), kLimitBytes);
}

TEST(ScanCacheTest, limits_the_builds_of_a_plan_that_never_hits) {
  constexpr uint64_t kScanRowCount = 1 << 20;
  constexpr uint64_t kScanCount = 1000;
  ScanCache cache({.limit_bytes = 1 << 20});
  cache.find_plan("key");
  const exec::PlanLookup lookup = cache.find_plan("key");
  uint64_t built_row_count = 0;
  for (uint64_t scan = 0; scan < kScanCount; ++scan) {
    built_row_count += cache.start_build(*lookup.plan, {.missed_row_count = kScanRowCount}).value();
    EXPECT_FALSE(cache.start_build(*lookup.plan, {.missed_row_count = 1}));
    ScanCache::finish_build(*lookup.plan);
  }
  EXPECT_GT(built_row_count, 2 * kScanRowCount);
  EXPECT_LT(built_row_count, kScanCount * kScanRowCount / 50);
}

}  // namespace
}  // namespace nyala::testing
