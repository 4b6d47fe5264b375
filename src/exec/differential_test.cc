// Compares the executor and the merger with the reference evaluator on random plans and tables.
#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <ranges>
#include <utility>

#include "common/data/type_categories.h"
#include "exec/expression/comparison_kinds.h"
#include "exec/expression_builder.h"
#include "exec/plan/plan_validation.h"
#include "exec/testing/plan_generator.h"
#include "exec/testing/reference_evaluator.h"
#include "exec/testing/scan_driver.h"
#include "exec/testing/view_tester.h"

namespace nyala::testing {
namespace {

std::string format_value(const Value& value) {
  if (const auto* number = std::get_if<double>(&value); number && std::isnan(*number)) return "NaN";
  return std::visit(
      []<class T>(const T& typed_value) -> std::string {
        if constexpr (std::is_same_v<T, std::monostate>) {
          return "NULL";
        } else if constexpr (std::is_same_v<T, std::string>) {
          return fmt::format("{:?}", typed_value);
        } else {
          return fmt::format("{}", typed_value);
        }
      },
      value);
}

std::string format_expression(const Expression& expression) {
  if (expression.kind == ExpressionKind::kColumn) {
    return fmt::format("column_{}::{}", expression.column, expression.type);
  }
  return fmt::format(
      "kind_{}({}; {})::{}", std::to_underlying(expression.kind),
      fmt::join(expression.arguments | std::views::transform(format_expression), ", "),
      fmt::join(expression.values | std::views::transform(format_value), ", "), expression.type);
}

std::string format_plan(const ScanPlan& plan) {
  const auto format_optional = [](const std::optional<Expression>& expression) {
    return expression ? format_expression(*expression) : "none";
  };
  std::string text = fmt::format("filter={}\nis_aggregation={} limit={} sort_key_count={}\n",
                                 format_optional(plan.filter), plan.is_aggregation,
                                 plan.limit.value_or(-1), plan.sort_keys.size());
  for (const Expression& projection : plan.projections)
    text += format_expression(projection) + "\n";
  for (const Aggregate& aggregate : plan.aggregates) {
    text += fmt::format("aggregate_{} argument={} filter={}\n", std::to_underlying(aggregate.kind),
                        format_optional(aggregate.argument), format_optional(aggregate.filter));
  }
  return text;
}

bool is_float_sum(const ScanPlan& plan, size_t output_index) {
  if (output_index < plan.projections.size()) return false;
  const Aggregate& aggregate = plan.aggregates[output_index - plan.projections.size()];
  return aggregate.kind == AggregateKind::kSum && is_float(aggregate.argument->type);
}

/// Omits floating point sums. A group may show either of two equal zeros.
std::string format_exact_outputs(const ScanPlan& plan, const Row& row) {
  std::string text;
  for (size_t index = 0; index < plan.projections.size() + plan.aggregates.size(); ++index) {
    if (is_float_sum(plan, index)) continue;
    text += plan.is_aggregation && row[index] == Value(0.0) ? "0" : format_value(row[index]);
    text += '|';
  }
  return text;
}

void expect_close_sums(const ScanPlan& plan, const Row& actual, const Row& expected) {
  size_t tolerance_index = actual.size();
  for (size_t index = 0; index < actual.size(); ++index) {
    if (!is_float_sum(plan, index)) continue;
    const double tolerance = std::get<double>(expected[tolerance_index++]);
    if (compare_reference(actual[index], expected[index]) == 0) continue;
    ASSERT_FALSE(is_null(actual[index]) || is_null(expected[index]));
    EXPECT_NEAR(std::get<double>(actual[index]), std::get<double>(expected[index]), tolerance);
  }
}

/// Accepts any choice among rows that the sort keys do not tell apart.
void expect_same_rows(const ScanPlan& plan, const std::vector<Row>& actual,
                      const std::vector<Row>& expected) {
  ASSERT_EQ(actual.size(), std::min<uint64_t>(expected.size(), plan.limit.value_or(-1)));
  std::multimap<std::string, const Row*> unmatched_rows;
  for (const Row& row : expected) unmatched_rows.emplace(format_exact_outputs(plan, row), &row);
  for (size_t index = 0; index < actual.size(); ++index) {
    const std::string text = format_exact_outputs(plan, actual[index]);
    const auto match = unmatched_rows.find(text);
    ASSERT_NE(match, unmatched_rows.end())
        << "unexpected row " << text
        << " example of an unmatched row: " << unmatched_rows.begin()->first;
    expect_close_sums(plan, actual[index], *match->second);
    unmatched_rows.erase(match);
    for (const SortKey& key : plan.sort_keys) {
      ASSERT_EQ(
          compare_reference(actual[index][key.output_index], expected[index][key.output_index]), 0)
          << "row=" << index;
    }
  }
}

/// In this order, AND is the minimum of its operands and OR is the maximum.
enum class Truth : int8_t { kFalse = -1, kNull = 0, kTrue = 1 };

struct TruthRange {
  Truth min = Truth::kFalse;
  Truth max = Truth::kTrue;
};

Truth negate_truth(Truth truth) { return static_cast<Truth>(-std::to_underlying(truth)); }

bool has_column(const Expression& expression) {
  return expression.kind == ExpressionKind::kColumn ||
         std::ranges::any_of(expression.arguments, has_column);
}

bool is_null_constant(const Expression& expression) {
  return expression.kind == ExpressionKind::kConstant && is_null(expression.values[0]);
}

/// Returns the results that `predicate` can have, judging only by its constants.
TruthRange fold_constants(const Expression& predicate) {
  using enum ExpressionKind;
  if (predicate.kind == kNot) {
    const TruthRange operand = fold_constants(predicate.arguments[0]);
    return {negate_truth(operand.max), negate_truth(operand.min)};
  }
  if (predicate.kind == kAnd || predicate.kind == kOr) {
    const auto combine_truths = [&](Truth left, Truth right) {
      return predicate.kind == kAnd ? std::min(left, right) : std::max(left, right);
    };
    const Truth identity = predicate.kind == kAnd ? Truth::kTrue : Truth::kFalse;
    TruthRange range{identity, identity};
    for (const Expression& argument : predicate.arguments) {
      const TruthRange next = fold_constants(argument);
      range = {combine_truths(range.min, next.min), combine_truths(range.max, next.max)};
    }
    return range;
  }
  if (exec::is_comparison(predicate.kind) &&
      std::ranges::any_of(predicate.arguments, is_null_constant)) {
    return {Truth::kNull, Truth::kNull};
  }
  if (has_column(predicate)) return {};
  const std::optional<Value> value = evaluate_reference(predicate, {});
  if (!value) return {};
  if (is_null(*value)) return {Truth::kNull, Truth::kNull};
  const Truth truth = std::get<int64_t>(*value) != 0 ? Truth::kTrue : Truth::kFalse;
  return {truth, truth};
}

/// False if the conjuncts may be reordered, or if constants accept or reject every row.
bool needs_every_operand(const Expression& filter) {
  const TruthRange range = fold_constants(filter);
  return filter.kind != ExpressionKind::kAnd && range.min != Truth::kTrue &&
         range.max == Truth::kTrue;
}

void check_result(const ScanPlan& plan, const Result<std::vector<Row>>& actual,
                  const ReferenceResult& expected, bool may_prune_error) {
  const bool has_error = expected.has_filter_error || expected.has_output_error;
  // A limit or a group filter may skip the row that has the error, and a constant may decide a
  // filter without it.
  const bool is_error_certain = !plan.limit && !plan.group_filter &&
                                (expected.has_output_error ||
                                 (expected.has_filter_error && needs_every_operand(*plan.filter)));
  if (!actual) {
    EXPECT_TRUE(has_error || expected.is_order_dependent) << format_as(actual.error());
    EXPECT_TRUE(actual.error().code >= ErrorCode::kNumericOverflow &&
                actual.error().code <= ErrorCode::kDatetimeOverflow);
  } else if (has_error) {
    EXPECT_FALSE(is_error_certain && !may_prune_error);
  } else if (!expected.is_order_dependent) {
    expect_same_rows(plan, *actual, expected.rows);
  }
}

/// Returns new versions of a few rows, with values of other rows.
std::map<size_t, Row> draw_updates(const Table& table, Random& random) {
  std::map<size_t, Row> rows;
  for (size_t count = 1 + random.draw_below(12); count > 0; --count) {
    const size_t index = random.draw_below(table.rows.size());
    Row& row = rows[index] = table.rows[index];
    const double changed_share = random.draw_fraction();
    for (size_t column = 0; column < row.size(); ++column) {
      if (random.draw_bool(changed_share)) row[column] = draw_element(table.rows, random)[column];
    }
  }
  return rows;
}

exec::ViewOptions draw_view_options(Random& random) {
  return {.memory_limit_bytes = size_t{1} << (20 + random.draw_below(6)),
          .margin_row_count = uint64_t{1} << random.draw_below(9)};
}

void update_rows(ViewTester& tester, Random& random) {
  std::vector<Row> rows = tester.get_table().rows;
  for (auto& [index, row] : draw_updates(tester.get_table(), random)) rows[index] = std::move(row);
  if (random.draw_bool(0.3)) rows.push_back(Row(draw_element(rows, random)));
  if (random.draw_bool(0.3) && rows.size() > 1) rows.pop_back();
  tester.omits_steps = random.draw_bool(0.3);
  tester.replace_rows(std::move(rows));
}

void check_view_scan(const ScanPlan& plan, ViewTester& tester) {
  const std::optional<std::vector<Row>> rows = tester.run_scan(plan);
  if (!rows) return;
  const ReferenceResult expected = execute_reference(plan, tester.get_table().rows);
  check_result(plan, *rows, expected, /*may_prune_error=*/!expected.has_output_error);
}

/// Updates rows under a view, and at last reverts all updates.
void check_view_updates(const ScanPlan& plan, const Table& table, Random& random) {
  ViewTester tester(table, draw_view_options(random), random());
  constexpr int kUpdateCount = 4;
  for (int round = 0; round <= kUpdateCount; ++round) {
    SCOPED_TRACE(fmt::format("update_round={}", round));
    round < kUpdateCount ? update_rows(tester, random) : tester.replace_rows(table.rows);
    tester.defers_loads = random.draw_bool(0.3);
    check_view_scan(plan, tester);
  }
}

/// Advances the bounds to positions near those of `plan`, and offers the loads of other views.
void disturb_margins(const ScanPlan& plan, ViewTester& tester, Random& random) {
  if (!tester.has_aggregate_view() || !exec::is_viewable_plan(plan)) return;
  const auto view_plan = exec::ViewPlan::create_plan(plan, /*allows_slicing=*/true);
  if (view_plan == nullptr || view_plan->get_key() != tester.get_key()) return;
  const auto draw_near = [&](int64_t value) {
    const auto offset =
        static_cast<int64_t>(random.draw_below(uint64_t{1} << random.draw_below(20)));
    return static_cast<int64_t>(std::clamp<Int128>(
        Int128{value} + (random.draw_bool(0.5) ? offset : -offset), INT64_MIN, INT64_MAX));
  };
  std::vector<int64_t> positions;
  for (const exec::MovingBound& bound : view_plan->get_bounds()) {
    positions.push_back(draw_near(bound.position));
    const auto [min, max] = std::minmax({draw_near(bound.position), draw_near(bound.position)});
    if (random.draw_bool(0.5)) {
      tester.offer_margin({*bound.column, {min, max}, min, random.draw_bool(0.5), 1000});
    }
  }
  for (int count = 0; count < 2; ++count) tester.advance_bounds(positions);
}

/// Adds one or two bounds to the plan's filter, and moves them between scans while rows change.
void check_moving_bounds(ScanPlan plan, Table table, Random& random) {
  using enum ExpressionKind;
  std::vector<Expression> conjuncts;
  const size_t bound_count = 1 + random.draw_below(2);
  while (conjuncts.size() < bound_count) {
    const ColumnSchema& column = draw_element(table.schema.columns, random);
    if (!is_integer(column.type) && !is_timestamp(column.type)) continue;
    const ExpressionKind kind =
        draw_element(std::array{kLess, kLessOrEqual, kGreater, kGreaterOrEqual}, random);
    conjuncts.push_back(make_comparison(kind, make_column_reference(column), int64_t{0}));
    if (random.draw_bool(0.7)) {
      std::ranges::stable_sort(
          table.rows, {}, [&](const Row& row) -> const Value& { return row[column.id.value - 1]; });
    }
  }
  if (plan.filter) conjuncts.push_back(*plan.filter);
  plan.filter = make_predicate(kAnd, std::move(conjuncts));
  ViewTester tester(table, draw_view_options(random), random());
  const size_t first_row = random.draw_below(table.rows.size());
  for (int round = 0; round < 8; ++round) {
    for (Expression& bound : std::span(plan.filter->arguments).first(bound_count)) {
      const Row& row = table.rows[(first_row + random.draw_below(4)) % table.rows.size()];
      bound.arguments[1].values[0] = row[bound.arguments[0].column.value - 1];
    }
    if (round > 1) update_rows(tester, random);
    if (random.draw_bool(0.3)) disturb_margins(plan, tester, random);
    tester.defers_loads = random.draw_bool(0.3);
    SCOPED_TRACE(fmt::format("bound_round={} {}", round, format_plan(plan)));
    check_view_scan(plan, tester);
  }
}

/// Restricts the plan to some values of an indexed column.
void check_index_lookup(ScanPlan plan, const Table& table, Random& random) {
  const ColumnSchema& column = draw_element(table.schema.columns, random);
  Expression lookup = make_predicate(ExpressionKind::kIn, {make_column_reference(column)});
  for (size_t count = 1 + random.draw_below(60); count > 0; --count)
    lookup.values.push_back(draw_element(table.rows, random)[column.id.value - 1]);
  plan.filter = plan.filter ? make_predicate(ExpressionKind::kAnd, {lookup, *plan.filter}) : lookup;
  SCOPED_TRACE(fmt::format("lookup: {}", format_plan(plan)));
  const BlockLayout layout{
      .block_row_count = 1 + random.draw_below(12), .tablet_count = 3, .indexed_column = column.id};
  const ReferenceResult expected = execute_reference(plan, table.rows);
  check_result(plan, run_scan(plan, table, {.seed = random(), .block_scan = {{&layout}}}), expected,
               /*may_prune_error=*/!expected.has_output_error);
}

/// Returns true if the plan has a result, which was compared.
bool check_plan(const ScanPlan& plan, const Table& table, Random& random) {
  constexpr size_t kMaxUpdatedTableRowCount = 1000;
  const ReferenceResult expected = execute_reference(plan, table.rows);
  const bool has_error = expected.has_filter_error || expected.has_output_error;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    const auto actual = run_scan(plan, table, {random(), !has_error && random.draw_bool(0.7)});
    hwy::SetSupportedTargetsForTest(0);
    check_result(plan, actual, expected, /*may_prune_error=*/false);
  }
  // The rounds of an aggregation record the plan, build entries, combine them and use the result.
  Random cache_random(table.rows.size() + format_plan(plan).size());
  ScanCache cache({.limit_bytes = size_t{1} << (16 + cache_random.draw_below(12)),
                   .min_block_age = {},
                   .entry_row_count = 1 + cache_random.draw_below(table.rows.size() + 1)});
  const BlockLayout layout{.block_row_count = 1 + table.rows.size() / 20, .tablet_count = 2};
  for (int round = 0; round < (plan.is_aggregation ? 4 : 1); ++round) {
    SCOPED_TRACE(fmt::format("cache_round={}", round));
    check_result(plan,
                 run_scan(plan, table, {.seed = cache_random(), .block_scan = {{&layout, &cache}}}),
                 expected, /*may_prune_error=*/!expected.has_output_error);
  }
  if (exec::is_viewable_plan(plan) && !table.rows.empty() &&
      table.rows.size() <= kMaxUpdatedTableRowCount) {
    check_view_updates(plan, table, cache_random);
    check_moving_bounds(plan, table, cache_random);
  }
  if (!table.rows.empty() && table.rows.size() <= kMaxUpdatedTableRowCount)
    check_index_lookup(plan, table, cache_random);
  return !has_error;
}

class DifferentialTest : public ::testing::TestWithParam<uint64_t> {};

/// NYALA_TEST_SEED selects another set of seeds.
TEST_P(DifferentialTest, agrees_with_reference_on_every_instruction_set) {
  constexpr size_t kPlansPerTable = 40;
  constexpr std::array<size_t, 10> kRowCounts{0, 1, 9, 70, 70, 300, 300, 1000, 3000, 9000};
  const char* base_seed = std::getenv("NYALA_TEST_SEED");
  const uint64_t seed = GetParam() + (base_seed != nullptr ? std::stoull(base_seed) << 16 : 0);
  Random random(seed);
  size_t compared_count = 0;
  for (const size_t row_count : kRowCounts) {
    const Table table = make_random_table(row_count, random);
    PlanGenerator generator(table, random);
    for (size_t index = 0; index < kPlansPerTable; ++index) {
      const ScanPlan plan = generator.draw_plan();
      SCOPED_TRACE(fmt::format("seed={} row_count={}\n{}", seed, row_count, format_plan(plan)));
      compared_count += check_plan(plan, table, random) ? 1 : 0;
      if (HasFailure()) return;
    }
  }
  EXPECT_GT(compared_count, kRowCounts.size() * kPlansPerTable * 2 / 3);
}

INSTANTIATE_TEST_SUITE_P(seeds, DifferentialTest, ::testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace nyala::testing
