// Tests when views answer scans. The differential and storage model tests cover random plans and
// histories, and tests/scenario/client/view_test.cc the client's part.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "common/check.h"
#include "exec/expression_builder.h"
#include "exec/testing/byte_mutation.h"
#include "exec/testing/reference_evaluator.h"
#include "exec/testing/table_directory.h"
#include "exec/testing/view_tester.h"
#include "exec/view/view_builder.h"

namespace nyala::testing {
namespace {

using enum AggregateKind;
using enum ExpressionKind;

constexpr int64_t kRowCount = 3000;
constexpr Type kInteger{TypeKind::kInt64};

class ViewTest : public ::testing::Test {
 protected:
  enum ColumnIndex : uint8_t { kTime, kRegion, kStatus, kAmount, kWeight };

  ViewTest() {
    table_.schema =
        make_schema({kInteger, {TypeKind::kText}, kInteger, kInteger, {TypeKind::kFloat64}});
    for (int64_t row = 0; row < kRowCount; ++row) {
      table_.rows.push_back(
          {row, fmt::format("region {}", row % 5), row % 3, row * 7 % 1000, 0.25});
    }
    restart_tester();
  }

  void restart_tester(exec::ViewOptions options = {32 << 20, 64}, uint64_t seed = 1) {
    tester_.emplace(table_, options, seed);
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

  /// The ten rows of a region with the lowest amounts.
  ScanPlan make_first_rows(int region, int64_t min_time = 0) const {
    return {
        .filter = make_predicate(
            kAnd, {make_comparison(kGreaterOrEqual, get_column(kTime), min_time),
                   make_comparison(kEqual, get_column(kRegion), fmt::format("region {}", region)),
                   make_comparison(kNotEqual, get_column(kStatus), int64_t{2})}),
        .projections = {get_column(kAmount), get_column(kTime), get_column(kStatus)},
        .sort_keys = {{0}, {1, /*is_descending=*/true}},
        .limit = 10};
  }

  /// Returns true if the view has an answer, which it compares with the reference.
  bool is_hit(const ScanPlan& plan) {
    std::optional<std::vector<Row>> rows = tester_->run_scan(plan);
    if (!rows) return false;
    std::vector<Row> expected = execute_reference(plan, table_.rows).rows;
    expected.resize(std::min<uint64_t>(expected.size(), plan.limit.value_or(SIZE_MAX)));
    if (plan.sort_keys.empty()) {
      std::ranges::sort(*rows);
      std::ranges::sort(expected);
    }
    EXPECT_EQ(expected, *rows);
    return true;
  }

  void update_cells(size_t first_row, size_t end_row, ColumnIndex column, const Value& value) {
    for (size_t row = first_row; row < end_row; ++row) table_.rows[row][column] = value;
    tester_->replace_rows(table_.rows);
  }
  void update_cell(size_t row, ColumnIndex column, const Value& value) {
    update_cells(row, row + 1, column, value);
  }

  Table table_;
  std::optional<ViewTester> tester_;
};

TEST_F(ViewTest, updates_counts_and_sums_as_groups_appear_and_disappear) {
  const ScanPlan plan = make_plan({make_predicate(kIn, {get_column(kRegion)}, {"region 0"})});
  EXPECT_TRUE(is_hit(plan));
  const std::vector<std::pair<ColumnIndex, Value>> updates{
      {kAmount, int64_t{-5}}, {kStatus, int64_t{7}}, {kAmount, {}}, {kAmount, int64_t{0}},
      {kRegion, "region 1"},  {kRegion, "region 0"}, {kStatus, {}}, {kStatus, int64_t{1}}};
  for (const auto& [column, value] : updates) {
    update_cell(1235, column, value);
    EXPECT_TRUE(is_hit(plan));
  }
  EXPECT_EQ(1, tester_->build_count);
}

TEST_F(ViewTest, sends_the_unchanged_values_of_an_updated_row_once) {
  EXPECT_TRUE(is_hit(make_window(0)));
  update_cells(0, kRowCount, kAmount, int64_t{5});
  EXPECT_TRUE(is_hit(make_window(0)));
  // Two bytes for the time and for the old amount, and one for the region and for the status.
  EXPECT_LT(tester_->step_bytes, 7 * kRowCount);
}

TEST_F(ViewTest, counts_rows_without_reading_a_column) {
  const ScanPlan plan{.aggregates = {{kCount}}, .is_aggregation = true};
  for (const size_t row_count : {3000, 2000, 0}) {
    table_.rows.resize(row_count);
    tester_->replace_rows(table_.rows);
    EXPECT_TRUE(is_hit(plan));
  }
  EXPECT_EQ(1, tester_->build_count);
}

TEST_F(ViewTest, retracts_from_sums_that_exceed_64_bits) {
  update_cells(20, 29, kAmount, INT64_MAX);
  EXPECT_TRUE(is_hit(make_plan()));
  for (const int64_t amount : {INT64_MAX, INT64_MIN, int64_t{1}}) {
    update_cells(0, 25, kAmount, amount);
    EXPECT_TRUE(is_hit(make_plan()));
  }
  EXPECT_EQ(1, tester_->build_count);
}

TEST_F(ViewTest, leaves_no_rounding_error_of_a_retracted_floating_point_value) {
  const ScanPlan plan{.aggregates = {{kSum, get_column(kWeight)}}, .is_aggregation = true};
  const auto read_sum = [&] { return std::get<double>(tester_->run_scan(plan).value()[0][0]); };
  update_cell(1, kWeight, 1e250);
  EXPECT_EQ(1e250, read_sum());
  update_cell(2, kWeight, 1e-200);
  update_cell(1, kWeight, 0.25);
  update_cell(2, kWeight, 0.25);
  EXPECT_EQ(750, read_sum());
  update_cells(0, kRowCount, kWeight, -0.0);
  EXPECT_TRUE(std::signbit(read_sum()));
  update_cell(5, kWeight, 0.0);
  EXPECT_FALSE(std::signbit(read_sum()));
  EXPECT_EQ(1, tester_->build_count);
  update_cell(5, kWeight, std::nan(""));
  EXPECT_EQ(std::nullopt, tester_->run_scan(plan));
}

TEST_F(ViewTest, keeps_the_precision_of_a_variance_with_a_large_mean) {
  const ScanPlan plan{.aggregates = {{kSquaredDeviation, get_column(kWeight)}},
                      .is_aggregation = true};
  const auto read_value = [&] { return std::get<double>(tester_->run_scan(plan).value()[0][0]); };
  EXPECT_EQ(0, read_value());
  update_cell(1, kWeight, 1e100);
  update_cells(0, kRowCount, kWeight, 1e15);
  tester_->omits_steps = true;
  update_cells(0, kRowCount / 2, kWeight, 1e15 + 0.25);
  EXPECT_EQ(kRowCount / 64.0, read_value());
  EXPECT_EQ(1, tester_->build_count);
}

TEST_F(ViewTest, retracts_the_extremes_of_strings) {
  ScanPlan plan = make_plan();
  plan.aggregates = {{kMin, get_column(kRegion)}, {kMax, get_column(kRegion)}};
  for (int64_t row = 0; row < kRowCount; ++row)
    table_.rows[row][kRegion] = fmt::format("{:04}", row);
  restart_tester();
  for (size_t row_count = 0; row_count < 500; row_count += 50) {
    tester_->omits_steps = row_count == 100;
    update_cells(0, row_count, kRegion, {});
    update_cells(kRowCount - row_count, kRowCount, kRegion, "1500");
    EXPECT_TRUE(is_hit(plan));
  }
  update_cell(7, kRegion, "");
  EXPECT_TRUE(is_hit(plan));
  EXPECT_EQ(1, tester_->build_count);
}

TEST_F(ViewTest, follows_a_bound_in_both_directions_while_rows_cross_it) {
  for (const ExpressionKind kind : {kLess, kLessOrEqual, kGreater, kGreaterOrEqual}) {
    restart_tester({32 << 20, 256});
    for (const int64_t time : {1600, 1601, 1603, 1602, 1620, 1700, 1695, 1800, 1650, 1560, 1600}) {
      update_cell(time, kAmount, time);
      update_cell(time + 5, kTime, time - 1);
      update_cell(time + 6, kTime, {});
      EXPECT_TRUE(is_hit(make_window(time, kind))) << time;
    }
    EXPECT_EQ(1, tester_->build_count);
  }
}

TEST_F(ViewTest, loads_the_margin_of_a_steady_bound_ahead_of_it_in_bounded_memory) {
  size_t early_bytes = 0;
  for (int64_t time = 0; time < kRowCount; time += 3) {
    update_cell(std::min(time + 40, kRowCount - 1), kAmount, time);
    EXPECT_TRUE(is_hit(make_window(time))) << time;
    if (time < 900) early_bytes = std::max(early_bytes, tester_->get_view_bytes());
  }
  EXPECT_EQ(1, tester_->awaited_load_count);
  EXPECT_LE(tester_->get_view_bytes(), early_bytes * 3 / 2);
}

TEST_F(ViewTest, advances_a_bound_between_scans_and_can_still_return_to_the_last_one) {
  EXPECT_TRUE(is_hit(make_window(100)));
  for (int64_t time = 100; time < 1000; time += 5) {
    update_cell(time + 20, kAmount, time);
    tester_->advance_bounds(std::array{time});
    EXPECT_TRUE(time % 100 != 0 || is_hit(make_window(time - 3))) << time;
  }
  // The window has stopped, so the view stops once its margin is half full.
  for (int64_t time = 1000; time < 2000; time += 5) tester_->advance_bounds(std::array{time});
  EXPECT_TRUE(is_hit(make_window(897)));
  EXPECT_EQ(1, tester_->awaited_load_count);
}

TEST_F(ViewTest, takes_the_part_of_an_offered_load_that_extends_its_margin) {
  EXPECT_TRUE(is_hit(make_window(100)));
  for (const exec::Bounds values : {exec::Bounds{500, 600}, {90, 130}, {120, 200}, {202, 300}}) {
    tester_->offer_margin({get_column(kTime), values, values.min, /*is_rising=*/true, 1000});
    update_cell(125, kAmount, values.min);
    EXPECT_TRUE(is_hit(make_window(100)));
  }
  tester_->defers_loads = true;
  EXPECT_TRUE(is_hit(make_window(201)));
  EXPECT_TRUE(is_hit(make_window(90)));
}

TEST_F(ViewTest, catches_up_by_reading_only_the_changed_blocks) {
  ScanPlan plan = make_window(300);
  plan.aggregates.append_range(
      std::vector<Aggregate>{{kMax, get_column(kAmount)}, {kCountDistinct, get_column(kAmount)}});
  tester_->omits_steps = true;
  EXPECT_TRUE(is_hit(plan));
  for (size_t first_row = 0; first_row < 2800; first_row += 140) {
    tester_->built_row_count = 0;
    update_cells(first_row, first_row + 100, kAmount, static_cast<int64_t>(2800 - first_row));
    EXPECT_LE(tester_->built_row_count, 4 * (1 + kRowCount / 20));
    EXPECT_TRUE(is_hit(plan));
  }
  EXPECT_EQ(1, tester_->build_count);
}

TEST_F(ViewTest, follows_a_bound_that_every_block_overlaps) {
  for (int64_t row = 0; row < kRowCount; ++row) table_.rows[row][kTime] = row * 1001 % kRowCount;
  restart_tester({32 << 20, 1});
  for (int64_t time = 1500; time < 1520; ++time) EXPECT_TRUE(is_hit(make_window(time))) << time;
}

TEST_F(ViewTest, loads_a_margin_again_after_it_has_had_too_many_changes) {
  for (const int64_t time : {100, 110, 120}) EXPECT_TRUE(is_hit(make_window(time)));
  for (int64_t amount = 0; amount < 40; ++amount) update_cells(100, 200, kAmount, amount);
  for (const int64_t time : {130, 110}) EXPECT_TRUE(is_hit(make_window(time)));
  EXPECT_EQ(1, tester_->build_count);
}

TEST_F(ViewTest, declines_a_distant_window_and_still_serves_its_own) {
  EXPECT_TRUE(is_hit(make_window(100)));
  EXPECT_FALSE(is_hit(make_window(2500)));
  EXPECT_TRUE(tester_->was_too_far);
  EXPECT_TRUE(is_hit(make_window(101)));
  EXPECT_EQ(1, tester_->build_count);
}

TEST_F(ViewTest, retracts_the_extremes_of_several_servers_until_no_candidate_is_left) {
  ScanPlan plan = make_plan();
  plan.projections.clear();
  plan.aggregates = {{kMin, get_column(kTime)}, {kMax, get_column(kTime)}};
  const Table initial_table = table_;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    table_ = initial_table;
    restart_tester({32 << 20, 64}, seed);
    for (size_t row_count = 15; row_count < 256; row_count += 16) {
      EXPECT_TRUE(is_hit(plan));
      EXPECT_EQ(row_count - 15 > 192, tester_->get_aggregate_view().needs_refresh()) << row_count;
      update_cells(0, row_count, kTime, {});
      update_cells(kRowCount - row_count, kRowCount, kTime, int64_t{1000});
    }
    EXPECT_TRUE(is_hit(plan));
    EXPECT_FALSE(tester_->failure);
    update_cell(255, kTime, {});
    EXPECT_EQ(ErrorCode::kUnavailable, tester_->failure.value().code);
    EXPECT_TRUE(is_hit(plan));
  }
}

TEST_F(ViewTest, retracts_a_distinct_value_only_with_its_last_row) {
  const ScanPlan plan{
      .aggregates = {{kCountDistinct, get_column(kRegion)}, {kCountDistinct, get_column(kStatus)}},
      .is_aggregation = true};
  update_cells(0, 512, kStatus, int64_t{-900});
  for (const size_t end_row : {0, 256, 511, 512}) {
    update_cells(0, end_row, kStatus, {});
    EXPECT_TRUE(is_hit(plan));
  }
  update_cells(1, kRowCount, kRegion, "other");
  EXPECT_TRUE(is_hit(plan));
  update_cell(0, kRegion, "other");
  EXPECT_TRUE(is_hit(plan));
  EXPECT_EQ(1, tester_->build_count);
}

TEST_F(ViewTest, serves_every_value_of_slicing_columns_with_many_values) {
  for (int64_t row = 0; row < kRowCount; ++row) table_.rows[row][kRegion] = std::to_string(row / 2);
  restart_tester();
  for (int64_t row = 0; row < kRowCount + 200; row += 97) {
    update_cell(row % kRowCount, kRegion, std::to_string(row));
    const std::string region = std::to_string(row);
    EXPECT_TRUE(is_hit(make_plan(
        {make_predicate(kIn, {get_column(kRegion)}, {region, region, std::to_string(row / 2)}),
         make_comparison(kEqual, get_column(kAmount), row * 7 % 1000)})));
  }
  EXPECT_EQ(1, tester_->build_count);
}

TEST_F(ViewTest, finds_the_top_groups_with_their_ties_and_nulls) {
  for (const bool has_nulls_first : {false, true}) {
    const ScanPlan plan{.projections = {get_column(kTime)},
                        .aggregates = {{kSum, get_column(kAmount)}},
                        .is_aggregation = true,
                        .sort_keys = {{1, /*is_descending=*/true, has_nulls_first}, {0}},
                        .limit = 4};
    EXPECT_TRUE(is_hit(plan));
    update_cells(10, 12, kAmount, {});
    EXPECT_TRUE(is_hit(plan));
    update_cells(500, 510, kAmount, INT64_MAX - 1);
    update_cell(509, kAmount, INT64_MAX);
    EXPECT_TRUE(is_hit(plan));
  }
}

TEST_F(ViewTest, fails_if_an_updated_row_has_an_error) {
  ScanPlan plan = make_plan();
  plan.aggregates[1].argument =
      make_operation(kAdd, kInteger, {get_column(kAmount), get_column(kTime)});
  EXPECT_TRUE(is_hit(plan));
  update_cell(5, kAmount, INT64_MAX);
  EXPECT_EQ(ErrorCode::kNumericOverflow, tester_->failure.value().code);
  EXPECT_FALSE(is_hit(plan));
  update_cell(5, kAmount, int64_t{1});
  EXPECT_TRUE(is_hit(plan));
}

TEST_F(ViewTest, loads_the_first_rows_of_each_slice_once_and_then_follows_their_changes) {
  for (int64_t row = 0; row < 300; ++row) {
    update_cell(row, row % 4 == 0 ? kStatus : kAmount, row % 4 == 0 ? row % 3 : -row);
    if (row % 7 == 0) update_cell(row / 2, kRegion, fmt::format("region {}", row % 5));
    EXPECT_TRUE(is_hit(make_first_rows(row % 6)));
  }
  EXPECT_EQ(6, tester_->awaited_load_count);
}

TEST_F(ViewTest, applies_the_changes_during_the_load_of_first_rows) {
  tester_->defers_loads = true;
  EXPECT_FALSE(is_hit(make_first_rows(0)));
  update_cell(0, kAmount, int64_t{500});
  update_cell(15, kAmount, int64_t{-1});
  update_cell(15, kAmount, int64_t{-2});
  EXPECT_TRUE(is_hit(make_first_rows(0)));
}

TEST_F(ViewTest, loads_more_first_rows_once_a_bound_has_passed_them_or_widens) {
  for (int64_t time = 0; time < kRowCount; time += 50)
    EXPECT_TRUE(is_hit(make_first_rows(1, time)));
  const size_t load_count = tester_->awaited_load_count;
  EXPECT_LE(load_count, 4);
  EXPECT_TRUE(is_hit(make_first_rows(1, 0)));
  EXPECT_EQ(load_count + 1, tester_->awaited_load_count);
}

TEST_F(ViewTest, evicts_the_least_recently_used_slices_of_first_rows) {
  constexpr size_t kLimitBytes = 100 << 10;
  for (int64_t row = 0; row < kRowCount; ++row) {
    table_.rows[row][kRegion] = fmt::format("region {}", row % 100);
  }
  restart_tester({kLimitBytes});
  for (int region = 1; region < 100; ++region) {
    EXPECT_TRUE(is_hit(make_first_rows(0)));
    EXPECT_TRUE(is_hit(make_first_rows(region)));
    EXPECT_LE(tester_->get_view_bytes(), kLimitBytes);
  }
  EXPECT_EQ(100, tester_->awaited_load_count);
  EXPECT_TRUE(is_hit(make_first_rows(1)));
  EXPECT_EQ(101, tester_->awaited_load_count);
}

TEST_F(ViewTest, rejects_or_accepts_mutated_states_and_changes_without_a_crash) {
  ScanPlan plan = make_plan({make_comparison(kEqual, get_column(kRegion), "region 1")});
  plan.aggregates.append_range(std::vector<Aggregate>{{kSum, get_column(kWeight)},
                                                      {kMax, get_column(kAmount)},
                                                      {kMin, get_column(kRegion)},
                                                      {kSquaredDeviation, get_column(kWeight)},
                                                      {kCountDistinct, get_column(kAmount)}});
  table_.rows.resize(12);
  const auto view_plan = exec::ViewPlan::create_plan(plan, /*allows_slicing=*/true);
  const BlockLayout layout;
  exec::DirectoryList directories;
  directories.push_back(std::make_unique<TableDirectory>(table_, layout, 0, 1));
  exec::ViewBuilder builder(
      check_ok(compile_scan_plan(exec::AggregateView(*view_plan, {}).start_build(), table_.schema)),
      std::move(directories), 1 << 20);
  ASSERT_TRUE(check_ok(exec::ViewBuilder::Worker(builder).run_step(100)));
  const std::vector<Expression> columns = view_plan->list_columns();
  ColumnBatch rows{.row_count = table_.rows.size()};
  for (const Expression& column : columns) {
    Column& values = rows.columns.emplace_back(column.type);
    for (const Row& row : table_.rows)
      values.append_value(view_value(row[column.column.value - 1]));
  }
  std::string changes;
  ByteWriter writer(changes);
  exec::write_changed_rows(
      writer,
      {.removed_rows = rows, .added_rows = rows, .updates = {{0, 0}, {1, 1}, {2, 3}, {5, 5}}});
  Random random(1);
  int error_count = 0;
  for (int round = 0; round < 3000; ++round) {
    const auto view = std::make_unique<exec::AggregateView>(*view_plan, exec::ViewOptions{4 << 20});
    const auto step = exec::decode_change_step(
        std::array{SharedBytes(round % 2 == 0 ? mutate_bytes(changes, random) : changes)}, columns);
    const std::string state = builder.encode_result();
    const bool is_accepted =
        step &&
        view->add_build_result(round % 2 == 0 ? state : mutate_bytes(state, random),
                               /*is_reversed=*/round % 8 == 1) &&
        view->apply_steps(std::array{&*step}) && view->answer_scan(*view_plan);
    error_count += is_accepted ? 0 : 1;
  }
  EXPECT_GT(error_count, 1000);
}

}  // namespace
}  // namespace nyala::testing
