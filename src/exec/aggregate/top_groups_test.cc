#include "exec/aggregate/top_groups.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>

#include "exec/expression_builder.h"
#include "exec/scan_executor.h"
#include "exec/scan_merger.h"
#include "exec/testing/random_cursor.h"
#include "exec/testing/reference_evaluator.h"
#include "exec/testing/scan_driver.h"

namespace nyala::testing {
namespace {

using enum AggregateKind;

constexpr Type kBigint{TypeKind::kInt64};
constexpr Type kText{TypeKind::kText};

enum TestColumn : uint8_t { kNumberKey, kTextKey, kAmount, kRealAmount };

Expression make_column(const Table& table, TestColumn column) {
  return make_column_reference(table.schema.columns[column]);
}

/// Key k has a weight of about 1 / k, and key 2 is NULL. The amounts of a key are NULL with the
/// probability `null_fraction`, and otherwise at least min_amount.
Table make_skewed_table(size_t row_count, int64_t min_amount, double null_fraction,
                        Random& random) {
  Table table{make_schema({kBigint, kText, kBigint, {TypeKind::kFloat64}})};
  while (table.rows.size() < row_count) {
    const auto key = static_cast<int64_t>(std::pow(row_count, random.draw_fraction()));
    const int64_t amount = min_amount + static_cast<int64_t>(random.draw_below(100));
    Row& row = table.rows.emplace_back(
        Row{key, fmt::format("key_{}", key % 50), amount, static_cast<double>(amount)});
    if (key == 2) row[kNumberKey] = row[kTextKey] = {};
    if (random.draw_bool(null_fraction)) row[kAmount] = row[kRealAmount] = {};
  }
  return table;
}

ScanPlan make_top_plan(const Table& table, std::vector<Aggregate> aggregates, uint64_t limit) {
  return {.projections = {make_column(table, kNumberKey), make_column(table, kTextKey)},
          .aggregates = std::move(aggregates),
          .is_aggregation = true,
          .sort_keys = {{2, true}, {0}},
          .limit = limit,
          .allows_group_pruning = true};
}

ScanExecutor scan_rows(const ScanPlan& plan, const Schema& schema, std::span<const Row> rows) {
  ScanExecutor executor(compile_scan_plan(plan, schema).value());
  RandomCursor cursor(schema, rows, 1, true);
  executor.consume_blocks(cursor).value();
  return executor;
}

/// Merges the pruned results of the halves of `table`, and adds their size to `size_bytes`.
ScanMerger merge_pruned_halves(const ScanPlan& plan, const Table& table, size_t& size_bytes) {
  ScanMerger merger(plan);
  const std::span rows = table.rows;
  for (const auto half : {rows.first(rows.size() / 2), rows.subspan(rows.size() / 2)}) {
    ScanExecutor executor = scan_rows(plan, table.schema, half);
    executor.prune_groups(exec::PruningMode::kWhenSkewed);
    const std::string partial_result = executor.take_partial_result();
    size_bytes += partial_result.size();
    merger.add_partial_result(partial_result).value();
  }
  return merger;
}

TEST(TopGroupsTest, pruned_results_agree_with_reference) {
  Random random(1);
  for (int iteration = 0; iteration < 600; ++iteration) {
    const Table table = make_skewed_table(20 + random.draw_below(600),
                                          draw_element(std::array{0, -20, -50}, random),
                                          draw_element(std::array{0.0, 0.02, 0.6}, random), random);
    const Expression amount = make_column(table, kAmount);
    const std::vector<Aggregate> ranked_aggregates{
        {}, {kCount, amount}, {kSum, amount}, {kSum, make_column(table, kRealAmount)}};
    ScanPlan plan = make_top_plan(table,
                                  {draw_element(ranked_aggregates, random),
                                   {},
                                   {kCountDistinct, amount},
                                   {kCountDistinct, make_column(table, kTextKey)},
                                   {kMin, amount},
                                   {kMax, make_column(table, kTextKey)}},
                                  1 + random.draw_below(6));
    plan.sort_keys[0].has_nulls_first = random.draw_bool(0.5);
    std::vector<Row> expected = execute_reference(plan, table.rows).rows;
    expected.resize(std::min<size_t>(expected.size(), *plan.limit));
    // A floating-point sum is followed by its tolerance, but these sums are exact.
    for (Row& row : expected) row.resize(plan.projections.size() + plan.aggregates.size());
    ASSERT_TRUE(run_scan(plan, table, {random()}).value() == expected) << "iteration=" << iteration;
  }
}

TEST(TopGroupsTest, evenly_spread_skew_needs_one_round_and_few_groups) {
  Random random(2);
  const Table table = make_skewed_table(60'000, 0, 0, random);
  const ScanPlan plan = make_top_plan(table, {{}}, 5);
  size_t size_bytes = 0;
  EXPECT_FALSE(merge_pruned_halves(plan, table, size_bytes).plan_next_round(plan));
  EXPECT_LT(size_bytes, 4000);
}

TEST(TopGroupsTest, second_round_reads_only_the_candidates) {
  Random random(3);
  Table table = make_skewed_table(60'000, 0, 0, random);
  // The first half has too little of key 1 to keep it.
  const Row rare_row{int64_t{1}, "key_1", {}, {}};
  const Row other_row{int64_t{3}, "key_3", {}, {}};
  for (Row& row : std::span(table.rows).first(30'000)) {
    if (row[kNumberKey] == rare_row[kNumberKey]) row = other_row;
  }
  table.rows[0] = rare_row;
  const ScanPlan plan = make_top_plan(table, {{}}, 5);
  size_t size_bytes = 0;
  const auto next_plan = merge_pruned_halves(plan, table, size_bytes).plan_next_round(plan);
  ASSERT_TRUE(next_plan);
  EXPECT_LT(execute_reference(*next_plan, table.rows).rows.size(), 20);
}

TEST(TopGroupsTest, uniform_groups_are_not_pruned) {
  Table table{make_schema({kBigint, kText})};
  for (int64_t row = 0; row < 40'000; ++row) table.rows.push_back({row % 5000, "key"});
  const ScanPlan plan = make_top_plan(table, {{}}, 5);
  size_t size_bytes = 0;
  EXPECT_FALSE(merge_pruned_halves(plan, table, size_bytes).plan_next_round(plan));
  EXPECT_GT(size_bytes, 2 * 5000);
}

TEST(TopGroupsTest, groups_are_selected_by_tablet_only_if_the_keys_determine_it) {
  Table table{make_schema({kBigint, kText, kBigint})};
  table.schema.key_columns = {ColumnId{1}, ColumnId{3}};
  const ScanPlan plan = make_top_plan(table, {{}}, 5);
  EXPECT_TRUE(can_select_groups_by_tablet(plan, table.schema, {.hash_column_count = 1}));
  EXPECT_FALSE(can_select_groups_by_tablet(plan, table.schema, {.hash_column_count = 2}));
  EXPECT_FALSE(can_select_groups_by_tablet(plan, table.schema,
                                           {.hash_column_count = 1, .range_key_index = 1}));
}

}  // namespace
}  // namespace nyala::testing
