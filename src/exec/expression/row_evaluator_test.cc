#include "exec/expression/row_evaluator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "common/check.h"
#include "exec/expression_builder.h"
#include "exec/testing/plan_generator.h"
#include "exec/testing/reference_evaluator.h"

namespace nyala::testing {
namespace {

using enum ExpressionKind;
using enum RowOutcome;

constexpr Type kInteger{TypeKind::kInt32};
constexpr Type kDouble{TypeKind::kFloat64};
constexpr Type kText{TypeKind::kText};

struct RowResult {
  RowOutcome outcome{};
  std::vector<Value> values;
};

/// Column i + 1 of the stored row, and value i of the operation, are both row[i].
RowResult evaluate_row(RowEvaluator& evaluator, const Row& row) {
  const DecodedProgram& program = evaluator.get_program();
  std::vector<ValueView> values;
  for (const Value& value : row) values.push_back(view_value(value));
  const auto read_stored = [&](size_t index) {
    return values[program.stored_columns[index].value - 1];
  };
  const RowInputs inputs{values.data(), read_stored};
  std::vector<ValueView> results(program.assignments.size());
  RowResult result{evaluator.compute_row(inputs, results.data())};
  if (result.outcome == kUpdated) result.outcome = evaluator.check_row(inputs);
  if (result.outcome != kUpdated) return result;
  for (const ValueView& value : results) result.values.push_back(copy_value(value));
  return result;
}

RowEvaluator make_evaluator(const RowProgram& program) {
  return RowEvaluator(check_ok(decode_row_program(encode_row_program(program))));
}

/// Returns false if the expression has a kCopyIndex.
bool convert_references(Expression& expression, Random& random) {
  if (expression.kind == kColumn) {
    expression = random.draw_bool(0.5)
                     ? make_stored_reference(expression.column, expression.type)
                     : make_value_reference(expression.column.value - 1, expression.type);
  }
  return expression.kind != kCopyIndex &&
         std::ranges::all_of(expression.arguments, [&](Expression& argument) {
           return convert_references(argument, random);
         });
}

/// Returns the number of rows that raise an error.
size_t compare_with_reference(const Expression& expression, const Table& table, Random& random) {
  RowProgram program{.assignments = {{ColumnId{1000}, expression}}};
  if (!convert_references(program.assignments[0].value, random)) return 0;
  RowEvaluator evaluator = make_evaluator(program);
  size_t error_count = 0;
  for (const Row& row : table.rows) {
    const std::optional<Value> expected = evaluate_reference(expression, row);
    const RowResult actual = evaluate_row(evaluator, row);
    EXPECT_EQ(expected.has_value(), actual.outcome == kUpdated);
    if (actual.outcome != kUpdated) {
      EXPECT_TRUE(std::ranges::contains(evaluator.get_program().possible_failures, actual.outcome));
      ++error_count;
    } else if (expected) {
      EXPECT_EQ(expected->index(), actual.values[0].index());
      EXPECT_EQ(0, compare_reference(*expected, actual.values[0]));
    }
  }
  return error_count;
}

// The scan executor is compared with the same reference.
TEST(RowEvaluatorTest, agrees_with_reference_on_values_and_errors) {
  size_t error_count = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed);
    const Table table = make_random_table(40, random);
    PlanGenerator generator(table, random);
    for (size_t index = 0; index < 200; ++index) {
      SCOPED_TRACE(fmt::format("seed={} index={}", seed, index));
      ScanPlan plan = generator.draw_plan();
      if (plan.filter) plan.projections.push_back(*plan.filter);
      for (const Expression& expression : plan.projections) {
        error_count += compare_with_reference(expression, table, random);
        if (HasFailure()) return;
      }
    }
  }
  EXPECT_GT(error_count, 1000);
}

TEST(RowEvaluatorTest, null_condition_stops_the_evaluation_and_null_check_passes) {
  const Expression first = make_stored_reference({1}, kInteger);
  const Expression second = make_value_reference(1, kInteger);
  const Expression quotient =
      make_operation(kDivide, kInteger, {make_constant(kInteger, int64_t{6}), second});
  RowEvaluator evaluator =
      make_evaluator({.conditions = {make_comparison(kGreater, first, int64_t{0})},
                      .assignments = {{{3}, quotient}},
                      .checks = {{"is_small", make_comparison(kLess, quotient, int64_t{5})}}});
  EXPECT_EQ(kSkipped, evaluate_row(evaluator, {Value(), int64_t{0}}).outcome);
  EXPECT_EQ(kDivisionByZero, evaluate_row(evaluator, {int64_t{1}, int64_t{0}}).outcome);
  EXPECT_EQ(std::vector<Value>(1), evaluate_row(evaluator, {int64_t{1}, Value()}).values);
  EXPECT_EQ(kCheckViolation, evaluate_row(evaluator, {int64_t{1}, int64_t{1}}).outcome);
  EXPECT_EQ("is_small", evaluator.take_error().value_or(Error{}).message);
}

TEST(RowEvaluatorTest, computed_text_is_limited) {
  const Expression text = make_stored_reference({1}, kText);
  RowEvaluator evaluator =
      make_evaluator({.assignments = {{{1}, make_operation(kConcatenate, kText, {text, text})}}});
  EXPECT_EQ(kUpdated, evaluate_row(evaluator, {std::string(kMaxCellBytes / 2, 'a')}).outcome);
  EXPECT_EQ(kRowTooLarge,
            evaluate_row(evaluator, {std::string(kMaxCellBytes / 2 + 1, 'a')}).outcome);
}

TEST(RowEvaluatorTest, computed_nan_has_one_representation) {
  const Expression real = make_stored_reference({1}, kDouble);
  RowEvaluator evaluator =
      make_evaluator({.assignments = {{{1}, make_operation(kSubtract, kDouble, {real, real})}}});
  const RowResult result = evaluate_row(evaluator, {std::numeric_limits<double>::infinity()});
  EXPECT_EQ(0x7ff8000000000000, std::bit_cast<uint64_t>(std::get<double>(result.values.at(0))));
}

}  // namespace
}  // namespace nyala::testing
