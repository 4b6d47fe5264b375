// Tests when views answer scans. The differential and storage model tests cover random plans and
// histories.
#include "exec/view_cache.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/check.h"
#include "exec/expression_builder.h"
#include "exec/testing/reference_evaluator.h"
#include "exec/testing/scan_driver.h"

namespace nyala::testing {
namespace {

using enum AggregateKind;
using enum ExpressionKind;
using namespace std::chrono_literals;

constexpr int64_t kRowCount = 3000;
constexpr Type kInteger{TypeKind::kInt64};

class ViewCacheTest : public ::testing::Test {
 protected:
  enum ColumnIndex : uint8_t { kTime, kRegion, kStatus, kAmount };

  ViewCacheTest() {
    table_.schema = make_schema({kInteger, {TypeKind::kText}, kInteger, kInteger});
    add_rows(kRowCount);
    views_.emplace(ViewCacheOptions{.limit_bytes = 32 << 20, .margin_row_count = 64});
  }

  void add_rows(int64_t end_row) {
    for (auto row = std::ssize(table_.rows); row < end_row; ++row) {
      table_.rows.push_back({row, fmt::format("region {}", row % 5), row % 3, row * 7 % 1000});
    }
  }

  Expression get_column(ColumnIndex index) const {
    return make_column_reference(table_.schema.columns[index]);
  }

  ScanPlan make_plan(std::vector<Expression> conjuncts = {}) const {
    return {.filter = make_predicate(kAnd, std::move(conjuncts)),
            .projections = {get_column(kStatus)},
            .aggregates = {{kCount}, {kSum, get_column(kAmount)}, {kCount, get_column(kAmount)}},
            .is_aggregation = true};
  }

  ScanPlan make_window(int64_t time, ExpressionKind kind = kGreaterOrEqual) const {
    return make_plan({make_comparison(kind, get_column(kTime), time),
                      make_predicate(kIn, {get_column(kRegion)},
                                     {"region 2", fmt::format("region {}", 3 + time % 3)})});
  }

  Result<std::vector<Row>> run_plan(const ScanPlan& plan) {
    return run_scan(plan, table_,
                    {.seed = seed_, .block_scan = {{&layout_, nullptr, &counters_, &*views_}}});
  }

  /// Compares the result with the reference, and returns true if a view supplied it.
  bool is_hit(const ScanPlan& plan) {
    std::vector<Row> rows = check_ok(run_plan(plan));
    std::vector<Row> expected = execute_reference(plan, table_.rows).rows;
    std::ranges::sort(rows);
    std::ranges::sort(expected);
    EXPECT_EQ(expected, rows);
    return counters_.cached_row_count != 0;
  }

  /// Returns the number of scans before the first hit, up to 100.
  int count_misses(const ScanPlan& plan) {
    int miss_count = 0;
    while (miss_count < 100 && !is_hit(plan)) ++miss_count;
    return miss_count;
  }

  void update_cells(size_t first_row, size_t end_row, ColumnIndex column, const Value& value) {
    std::map<size_t, Row> rows;
    for (size_t row = first_row; row < end_row; ++row)
      (rows[row] = table_.rows[row])[column] = value;
    update_rows(rows, table_, layout_);
  }
  void update_cell(size_t row, ColumnIndex column, const Value& value) {
    update_cells(row, row + 1, column, value);
  }

  void expect_update(const ScanPlan& plan, uint64_t row_version_count) {
    EXPECT_TRUE(is_hit(plan));
    EXPECT_EQ(row_version_count, counters_.corrected_row_count);
  }

  uint64_t seed_ = 1;
  Table table_;
  BlockLayout layout_{.block_row_count = 200, .snapshot = make_timestamp(1000s)};
  std::optional<ViewCache> views_;
  /// Of the last scan.
  ScanCounters counters_;
};

TEST_F(ViewCacheTest, updates_counts_and_sums_as_groups_appear_and_disappear) {
  const ScanPlan plan = make_plan({make_predicate(kIn, {get_column(kRegion)}, {"region 0"})});
  EXPECT_EQ(4, count_misses(plan));
  const std::vector<std::pair<ColumnIndex, Value>> updates{
      {kAmount, int64_t{-5}}, {kStatus, int64_t{7}}, {kAmount, {}}, {kAmount, int64_t{0}},
      {kRegion, "region 1"},  {kRegion, "region 0"}, {kStatus, {}}, {kStatus, int64_t{1}}};
  for (const auto& [column, value] : updates) {
    update_cell(1235, column, value);
    expect_update(plan, 2);
    expect_update(plan, 0);
  }
}

TEST_F(ViewCacheTest, retracts_from_sums_that_exceed_64_bits) {
  EXPECT_EQ(4, count_misses(make_plan()));
  for (const int64_t amount : {INT64_MAX, INT64_MIN, int64_t{1}}) {
    update_cells(0, 9, kAmount, amount);
    expect_update(make_plan(), 18);
  }
}

TEST_F(ViewCacheTest, follows_a_bound_in_both_directions_while_rows_cross_it) {
  for (const ExpressionKind kind : {kLess, kLessOrEqual, kGreater, kGreaterOrEqual}) {
    EXPECT_LE(count_misses(make_window(1600, kind)), 4);
    for (const int64_t time : {1601, 1603, 1602, 1620, 1700, 1695, 1800, 1650, 1560, 1600}) {
      update_cell(time, kAmount, time);
      update_cell(time + 5, kTime, time - 1);
      update_cell(time + 6, kTime, {});
      EXPECT_TRUE(is_hit(make_window(time, kind))) << time;
    }
  }
}

TEST_F(ViewCacheTest, follows_a_bound_that_every_block_overlaps) {
  views_.emplace(ViewCacheOptions{.limit_bytes = 32 << 20, .margin_row_count = 1});
  for (int64_t row = 0; row < kRowCount; ++row) table_.rows[row][kTime] = row * 1001 % kRowCount;
  EXPECT_EQ(4, count_misses(make_window(1500)));
  for (int64_t time = 1501; time < 1520; ++time) EXPECT_TRUE(is_hit(make_window(time))) << time;
}

TEST_F(ViewCacheTest, gives_distant_windows_separate_views) {
  EXPECT_EQ(4, count_misses(make_window(100)));
  for (int64_t step = 0; step < 20; ++step) EXPECT_TRUE(is_hit(make_window(100 + step)));
  EXPECT_EQ(1, count_misses(make_window(2500)));
  for (int64_t step = 1; step < 4; ++step) {
    expect_update(make_window(119 + step), 1);
    expect_update(make_window(2500 + step), 1);
  }
}

TEST_F(ViewCacheTest, lets_a_rare_view_apply_the_steps_of_a_frequent_one) {
  ScanPlan rare_plan = make_plan();
  rare_plan.projections = {get_column(kRegion)};
  EXPECT_EQ(4, count_misses(make_plan()));
  EXPECT_EQ(4, count_misses(rare_plan));
  for (int64_t amount = 1; amount <= 5; ++amount) {
    update_cell(7, kAmount, amount);
    expect_update(make_plan(), 2);
  }
  expect_update(rare_plan, 10);
}

TEST_F(ViewCacheTest, is_built_again_once_every_candidate_for_an_extreme_is_retracted) {
  ScanPlan plan = make_plan();
  plan.aggregates = {{kMin, get_column(kTime)}, {kMax, get_column(kTime)}};
  EXPECT_EQ(4, count_misses(plan));
  for (size_t row = 0; row < 20; ++row) {
    update_cell(row, kTime, {});
    update_cell(kRowCount - 1 - row, kTime, int64_t{1000});
    expect_update(plan, 4);
  }
  update_cells(0, 500, kTime, {});
  EXPECT_EQ(1, count_misses(plan));
}

TEST_F(ViewCacheTest, retracts_the_extremes_that_several_workers_have_found) {
  ScanPlan plan = make_plan();
  plan.projections.clear();
  plan.aggregates.push_back({kMax, get_column(kAmount)});
  table_.rows.resize(400);
  const Table initial_table = table_;
  for (seed_ = 1; seed_ <= 6; ++seed_) {
    table_ = initial_table;
    layout_ = {.block_row_count = 50, .rowset_block_count = 2, .snapshot = layout_.snapshot};
    // At the lower limit, a part is too large after its first block.
    views_.emplace(ViewCacheOptions{.limit_bytes = size_t{seed_ % 2 == 0 ? 64u : 1u} << 19});
    EXPECT_EQ(4, count_misses(plan));
    int hit_count = 0;
    for (; hit_count < 100 && is_hit(plan); ++hit_count) {
      const auto row = std::ranges::max_element(
          table_.rows, {}, [](const Row& values) { return std::get<int64_t>(values[kAmount]); });
      update_cell(row - table_.rows.begin(), kAmount, int64_t{-1});
    }
    EXPECT_EQ(64, hit_count) << "seed=" << seed_;
  }
}

TEST_F(ViewCacheTest, shares_a_running_build_and_drops_it_if_a_worker_is_abandoned) {
  views_.emplace(
      ViewCacheOptions{.limit_bytes = 32 << 20, .first_build_scan = 1, .min_shared_row_count = 0});
  TableHistory history(table_, layout_);
  VersionedRows* const tablet = &history;
  const auto answer_scan = [&](ScanPlan plan) {
    return views_->answer_scan(*check_ok(compile_scan_plan(std::move(plan), table_.schema)),
                               {{&tablet, 1}, table_.schema.version, layout_.snapshot},
                               std::array{TabletId{1}}, /*may_prune_groups=*/true);
  };
  const ViewCache::Lookup lookup = answer_scan(make_plan());
  ASSERT_NE(nullptr, lookup.build_worker);
  EXPECT_EQ(lookup.build, answer_scan(make_plan()).build);
  EXPECT_EQ(nullptr, answer_scan(make_window(5)).build);
  auto other_worker = lookup.build->add_worker(2);
  ASSERT_NE(nullptr, other_worker);
  EXPECT_EQ(nullptr, lookup.build->add_worker(2));
  EXPECT_FALSE(other_worker->run_step(1));
  while (!lookup.build_worker->run_step()) continue;
  EXPECT_FALSE(answer_scan(make_plan()).is_complete);
  EXPECT_TRUE(lookup.build->add_waiter([] {}));
  other_worker.reset();
  EXPECT_FALSE(lookup.build->add_waiter([] {}));
  EXPECT_FALSE(is_hit(make_plan()));
  EXPECT_EQ(0, views_->get_size_bytes());
}

TEST_F(ViewCacheTest, serves_a_snapshot_that_only_another_view_has_long_passed) {
  EXPECT_EQ(4, count_misses(make_plan()));
  EXPECT_EQ(4, count_misses(make_window(0)));
  update_cell(77, kAmount, int64_t{-1});
  const auto earlier_state = std::pair(layout_.snapshot, table_.rows);
  layout_.snapshot = add_duration(layout_.snapshot, 1s);
  update_cell(77, kAmount, int64_t{-2});
  EXPECT_TRUE(is_hit(make_window(0)));
  std::tie(layout_.snapshot, table_.rows) = earlier_state;
  expect_update(make_plan(), 2);
}

TEST_F(ViewCacheTest, retracts_a_distinct_value_only_with_its_last_row) {
  const ScanPlan plan{
      .aggregates = {{kCountDistinct, get_column(kRegion)}, {kCountDistinct, get_column(kStatus)}},
      .is_aggregation = true};
  EXPECT_EQ(4, count_misses(plan));
  update_cells(0, 512, kStatus, int64_t{-900});
  expect_update(plan, 1024);
  for (const size_t end_row : {256, 511, 512}) {
    update_cells(0, end_row, kStatus, {});
    EXPECT_TRUE(is_hit(plan));
  }
  update_cells(0, kRowCount, kRegion, "other");
  EXPECT_TRUE(is_hit(plan));
}

TEST_F(ViewCacheTest, serves_an_earlier_snapshot_only_if_it_is_recent) {
  const ScanPlan plan = make_plan();
  EXPECT_EQ(4, count_misses(plan));
  Table other_table = table_;
  Timestamp other_snapshot = layout_.snapshot;
  const auto swap_snapshots = [&] {
    std::swap(table_, other_table);
    std::swap(layout_.snapshot, other_snapshot);
  };
  update_cell(77, kAmount, int64_t{-1});
  for (int round = 0; round < 4; ++round, swap_snapshots()) expect_update(plan, 2);
  layout_.snapshot = add_duration(layout_.snapshot, 1s);
  for (int round = 0; round < 4; ++round, swap_snapshots()) EXPECT_EQ(round % 2 == 0, is_hit(plan));
}

TEST_F(ViewCacheTest, serves_a_snapshot_inside_a_step_in_which_a_row_changed_back) {
  const ScanPlan plan = make_plan();
  EXPECT_EQ(4, count_misses(plan));
  const Value amount = table_.rows[77][kAmount];
  update_cell(77, kAmount, int64_t{-1});
  Table other_table = table_;
  Timestamp other_snapshot = layout_.snapshot;
  update_cell(77, kAmount, amount);
  for (const uint64_t row_version_count : {0, 2, 2, 2}) {
    expect_update(plan, row_version_count);
    std::swap(table_, other_table);
    std::swap(layout_.snapshot, other_snapshot);
  }
}

TEST_F(ViewCacheTest, builds_and_serves_views_with_snapshots_in_any_order) {
  table_.rows.resize(400);
  Random random(1);
  for (int64_t amount = 0; amount < 60; ++amount) {
    update_cell(195 + random.draw_below(10), random.draw_bool(0.5) ? kAmount : kStatus, amount % 2);
  }
  int hit_count = 0;
  for (int round = 0; round < 200; ++round) {
    std::tie(layout_.snapshot, table_.rows) = *std::next(
        layout_.history.begin(), 1 + round / 4 + static_cast<int>(random.draw_below(10)));
    const auto time = static_cast<int64_t>(195 + random.draw_below(10));
    hit_count +=
        is_hit(round < 50 || random.draw_bool(0.5) ? make_plan() : make_window(time)) ? 1 : 0;
  }
  EXPECT_EQ(192, hit_count);
}

TEST_F(ViewCacheTest, drops_its_views_if_the_changes_are_unknown) {
  EXPECT_EQ(4, count_misses(make_plan()));
  table_.rows[3][kAmount] = int64_t{-1};
  layout_.snapshot = add_duration(layout_.snapshot, 1s);
  EXPECT_FALSE(is_hit(make_plan()));
  EXPECT_EQ(0, views_->get_size_bytes());
  // The view had one hit, so its plan has few tokens.
  EXPECT_EQ(59, count_misses(make_plan()));
}

TEST_F(ViewCacheTest, raises_the_error_of_an_updated_row_only_while_it_exists) {
  ScanPlan plan = make_plan();
  plan.aggregates[1].argument =
      make_operation(kAdd, kInteger, {get_column(kAmount), get_column(kTime)});
  EXPECT_EQ(4, count_misses(plan));
  update_cell(5, kAmount, INT64_MAX);
  const auto result = run_plan(plan);
  ASSERT_FALSE(result);
  EXPECT_EQ(ErrorCode::kNumericOverflow, result.error().code);
  update_cell(5, kAmount, int64_t{1});
  EXPECT_LT(count_misses(plan), 100);
}

TEST_F(ViewCacheTest, keeps_constants_in_the_key_if_slices_fail_or_are_too_many) {
  ScanPlan plan = make_plan({make_comparison(kEqual, get_column(kStatus), int64_t{2})});
  plan.aggregates[1].argument =
      make_operation(kDivide, kInteger, {get_column(kAmount), get_column(kStatus)});
  EXPECT_EQ(9, count_misses(plan));
  add_rows(9000);
  views_.emplace(ViewCacheOptions{.limit_bytes = 32 << 20});
  EXPECT_EQ(9, count_misses(make_plan({make_comparison(kEqual, get_column(kTime), int64_t{7})})));
}

TEST_F(ViewCacheTest, stores_nothing_for_plans_that_do_not_repeat_or_opt_out) {
  for (int64_t amount = 100; amount < 120; ++amount) {
    EXPECT_FALSE(is_hit(make_plan({make_comparison(kNotEqual, get_column(kAmount), amount)})));
  }
  ScanPlan plan = make_plan();
  plan.allows_scan_cache = false;
  for (int round = 0; round < 6; ++round) EXPECT_FALSE(is_hit(plan));
  EXPECT_EQ(0, views_->get_size_bytes());
}

TEST_F(ViewCacheTest, stays_within_its_limit_and_evicts_only_idle_views) {
  constexpr size_t kLimitBytes = 256 << 10;
  constexpr int64_t kPlanCount = 30;
  table_.rows.resize(20);
  views_.emplace(ViewCacheOptions{.limit_bytes = kLimitBytes, .first_build_scan = 1});
  const auto make_numbered_plan = [&](int64_t number) {
    return make_plan({make_comparison(kNotEqual, get_column(kAmount), number)});
  };
  for (int64_t number = 0; number < kPlanCount; ++number) {
    EXPECT_FALSE(is_hit(make_numbered_plan(number)));
    EXPECT_LE(views_->get_size_bytes(), kLimitBytes);
  }
  EXPECT_TRUE(is_hit(make_numbered_plan(0)));
  const ScanPlan last_plan = make_numbered_plan(kPlanCount - 1);
  EXPECT_EQ(100, count_misses(last_plan));
  for (uint64_t round = 0; round < ViewCache::kMinIdleLookupCount; ++round) is_hit(last_plan);
  EXPECT_TRUE(is_hit(last_plan));
  EXPECT_LE(views_->get_size_bytes(), kLimitBytes);
}

}  // namespace
}  // namespace nyala::testing
