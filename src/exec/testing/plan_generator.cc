#include "exec/testing/plan_generator.h"

#include <algorithm>
#include <array>

#include "common/data/type_categories.h"
#include "exec/aggregate/top_groups.h"
#include "exec/expression_builder.h"
#include "exec/plan/plan_validation.h"
#include "exec/testing/reference_evaluator.h"

namespace nyala::testing {

using enum ExpressionKind;

Type PlanGenerator::draw_type() {
  return random_.draw_bool(0.05) ? Type{TypeKind::kInterval}
                                 : draw_element(get_column_types(), random_);
}

template <class Predicate>
Type PlanGenerator::draw_type_if(Predicate is_accepted) {
  while (true) {
    if (const Type type = draw_type(); is_accepted(type)) return type;
  }
}

Value PlanGenerator::draw_constant(Type type) {
  if (random_.draw_bool(0.03)) return {};
  const auto spread = static_cast<Spread>(std::min(random_.draw_below(5), random_.draw_below(6)));
  return draw_value(type, spread, random_);
}

Value PlanGenerator::draw_similar_value(const Expression& expression) {
  if (!table_.rows.empty() && random_.draw_bool(0.85)) {
    const auto value = evaluate_reference(expression, draw_element(table_.rows, random_));
    if (value && !is_null(*value)) return *value;
  }
  return draw_constant(expression.type);
}

Expression PlanGenerator::draw_leaf(Type type) {
  if (type.kind == TypeKind::kInterval || random_.draw_bool(0.15)) {
    return make_constant(type, draw_constant(type));
  }
  while (true) {
    const ColumnSchema& column = draw_element(table_.schema.columns, random_);
    if (column.type == type) return make_column_reference(column);
  }
}

Expression PlanGenerator::draw_predicate(int depth) {
  constexpr std::array kKinds{kEqual, kNotEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual,
                              kAnd,   kOr,       kNot,  kIsNull,      kIn,      kIn,
                              kLike};
  Expression predicate = make_predicate(draw_element(kKinds, random_), {});
  if (predicate.kind == kAnd || predicate.kind == kOr || predicate.kind == kNot) {
    for (size_t count = predicate.kind == kNot ? 1 : random_.draw_below(4); count > 0; --count) {
      predicate.arguments.push_back(draw_expression(kBooleanType, std::max(depth - 1, 1)));
    }
    return predicate;
  }
  const Type type = predicate.kind == kLike ? draw_type_if(is_text) : draw_type();
  const Expression operand = draw_expression(type, depth - 1);
  predicate.arguments.push_back(operand);
  if (predicate.kind == kLike) {
    constexpr std::array kParts{"%", "%", "%", "_", "a", "b", "ab", "é", "\\%", "\\\\", "\\_"};
    std::string pattern;
    while (random_.draw_bool(0.75)) pattern += draw_element(kParts, random_);
    predicate.values.emplace_back(pattern);
  } else if (predicate.kind == kIn) {
    for (size_t count = random_.draw_below(random_.draw_bool(0.5) ? 5 : 30); count > 0; --count) {
      predicate.values.push_back(draw_similar_value(operand));
    }
  } else if (predicate.kind != kIsNull) {
    const Type other_type = draw_type_if([&](Type other) { return is_compatible(type, other); });
    predicate.arguments.push_back(random_.draw_bool(0.6)
                                      ? make_constant(type, draw_similar_value(operand))
                                      : draw_expression(other_type, depth - 1));
    if (random_.draw_bool(0.3)) std::ranges::reverse(predicate.arguments);
  }
  return predicate;
}

Expression PlanGenerator::draw_choice(Type type, int depth) {
  Expression choice = make_operation(random_.draw_bool(0.6) ? kCase : kCoalesce, type, {});
  const auto draw_result = [&] {
    const Type result_type = draw_type_if([&](Type other) { return is_subtype(other, type); });
    return random_.draw_bool(0.4) ? make_constant(type, draw_constant(type))
                                  : draw_expression(result_type, depth - 1);
  };
  for (size_t count = random_.draw_below(4); count > 0; --count) {
    if (choice.kind == kCase) choice.arguments.push_back(draw_predicate(depth - 1));
    choice.arguments.push_back(draw_result());
  }
  choice.arguments.push_back(draw_result());
  return choice;
}

Expression PlanGenerator::draw_lookup(Type type, int depth) {
  const Expression operand = draw_expression(draw_type(), depth - 1);
  const bool has_ranges =
      get_physical_type(operand.type) == PhysicalType::kInt64 && random_.draw_bool(0.4);
  std::vector<Value> values;
  if (has_ranges) values.emplace_back(INT64_MAX - static_cast<int64_t>(random_.draw_below(3)));
  for (size_t count = random_.draw_below(random_.draw_bool(0.5) ? 5 : 60); count > 0; --count) {
    if (Value key = draw_similar_value(operand); !is_null(key)) values.push_back(std::move(key));
  }
  std::ranges::sort(values,
                    [](auto& left, auto& right) { return compare_reference(left, right) < 0; });
  const auto duplicates = std::ranges::unique(
      values, [](auto& left, auto& right) { return compare_reference(left, right) == 0; });
  values.erase(duplicates.begin(), duplicates.end());
  for (size_t count = values.size(); count > 0; --count) values.push_back(draw_constant(type));
  return make_operation(has_ranges ? kRangeLookup : kLookup, type, {operand}, std::move(values));
}

Expression PlanGenerator::draw_operation(Type type, int depth) {
  constexpr std::array kKinds{kAdd,  kSubtract, kMultiply, kDivide,      kModulo, kNegate,
                              kCast, kDateBin,  kMonthBin, kMonthNumber, kFloor,  kLength};
  Expression operation = make_operation(draw_element(kKinds, random_), type, {});
  if (operation.kind == kDateBin) {
    constexpr std::array<int64_t, 5> kStrides{1, 7, 3'600'000'000, 86'400'000'000, INT64_MAX / 3};
    operation.values = {draw_element(kStrides, random_),
                        draw_value({TypeKind::kInt64}, Spread::kLarge, random_)};
  } else if (operation.kind == kMonthBin) {
    operation.values = {draw_element(std::array<int64_t, 4>{1, 3, 12, 1200}, random_)};
  }
  // Placeholders find argument types that fit, before the costlier subtrees are drawn.
  for (int attempt = 0; attempt < 30 && !validate_expression(operation); ++attempt) {
    operation.arguments.assign(operation.kind <= kModulo ? 2 : 1, {});
    for (Expression& argument : operation.arguments) {
      argument = make_constant(random_.draw_bool(0.3) ? type : draw_type(), {});
    }
  }
  if (!validate_expression(operation)) return operation;
  for (Expression& argument : operation.arguments) {
    const bool is_constant = &argument != operation.arguments.data() && random_.draw_bool(0.5);
    argument = is_constant ? make_constant(argument.type, draw_constant(argument.type))
                           : draw_expression(argument.type, depth - 1);
  }
  return operation;
}

Expression PlanGenerator::draw_text_function(int depth) {
  constexpr std::array kKinds{kSubstring, kReplaceCharacters, kConcatenate, kFormatInteger};
  Expression call = make_operation(draw_element(kKinds, random_), {TypeKind::kText}, {});
  for (int count = call.kind == kConcatenate ? 2 : 1; count > 0; --count) {
    const Type type = draw_type_if(call.kind == kFormatInteger ? is_integer : is_text);
    call.arguments.push_back(draw_expression(type, depth - 1));
  }
  constexpr std::array<int64_t, 7> kPositions{INT64_MIN, -3, -1, 0, 1, 2, INT64_MAX};
  if (call.kind == kSubstring) {
    call.values = {draw_element(kPositions, random_), draw_element(kPositions, random_)};
  } else if (call.kind == kReplaceCharacters) {
    call.values = {"abé", "b日e"};
  }
  return call;
}

Expression PlanGenerator::draw_expression(Type type, int depth) {
  if (depth <= 0 || random_.draw_bool(0.15)) return draw_leaf(type);
  const auto earlier = std::ranges::find(earlier_expressions_, type, &Expression::type);
  if (earlier != earlier_expressions_.end() && random_.draw_bool(0.2)) return *earlier;
  Expression expression;
  const double choice = random_.draw_fraction();
  if (type == kBooleanType && choice > 0.2) {
    expression = draw_predicate(depth);
  } else if (choice < 0.08) {
    expression = draw_lookup(type, depth);
  } else if (type.kind == TypeKind::kText && choice > 0.4) {
    expression = draw_text_function(depth);
  } else if (choice < 0.16 || get_physical_type(type) == PhysicalType::kBytes) {
    expression = draw_choice(type, depth);
  } else {
    do expression = draw_operation(type, depth);
    // The SQL tests compare decimal quotients with PostgreSQL itself.
    while (!validate_expression(expression) || (expression.kind == kDivide && is_decimal(type)));
  }
  earlier_expressions_.push_back(expression);
  return expression;
}

Aggregate PlanGenerator::draw_aggregate() {
  Aggregate aggregate{static_cast<AggregateKind>(1 + random_.draw_below(5))};
  if (aggregate.kind != AggregateKind::kCount || random_.draw_bool(0.5)) {
    const Type type = draw_type_if([&](Type candidate) {
      return aggregate.kind != AggregateKind::kSum || is_exact(candidate) || is_float(candidate);
    });
    aggregate.argument = draw_expression(type, random_.draw_bool(0.6) ? 0 : 2);
  }
  if (random_.draw_bool(0.2)) aggregate.filter = draw_predicate(1);
  return aggregate;
}

ScanPlan PlanGenerator::draw_plan() {
  earlier_expressions_.clear();
  const auto draw_depth = [&] { return draw_element(std::array{0, 0, 1, 1, 2, 3}, random_); };
  ScanPlan plan{.is_aggregation = random_.draw_bool(0.6)};
  if (random_.draw_bool(0.6)) {
    plan.filter = draw_predicate(draw_depth());
    while (random_.draw_bool(0.3)) {
      plan.filter = make_predicate(kAnd, {*plan.filter, draw_predicate(draw_depth())});
    }
  }
  for (size_t count = random_.draw_below(4); count > 0; --count) {
    plan.projections.push_back(draw_expression(draw_type(), draw_depth()));
  }
  for (size_t count = plan.is_aggregation ? random_.draw_below(5) : 0; count > 0; --count) {
    plan.aggregates.push_back(draw_aggregate());
  }
  const std::vector<Type> types = get_output_types(plan);
  if (plan.is_aggregation && !types.empty() && random_.draw_bool(0.15)) {
    const auto index = static_cast<uint32_t>(random_.draw_below(types.size()));
    const Expression output{.kind = kColumn, .type = types[index], .column = ColumnId{index + 1}};
    if (output.type.kind != TypeKind::kFloat64) {
      plan.group_filter = make_comparison(draw_element(std::array{kLess, kGreater}, random_),
                                          output, draw_constant(output.type));
    }
  }
  if (random_.draw_bool(plan.is_aggregation ? 0.6 : 0.4)) return plan;
  plan.limit = random_.draw_below(random_.draw_bool(0.7) ? 12 : 500);
  while (!types.empty() && random_.draw_bool(plan.sort_keys.empty() ? 0.85 : 0.4)) {
    const auto index = static_cast<uint32_t>(random_.draw_below(types.size()));
    // The order of inexact sums is not reproducible.
    if (index >= plan.projections.size() && types[index].kind == TypeKind::kFloat64) continue;
    plan.sort_keys.push_back({index, random_.draw_bool(0.5), random_.draw_bool(0.5)});
  }
  plan.allows_group_pruning = is_prunable_plan(plan);
  return plan;
}

ScanPlan PlanGenerator::draw_typed_text_plan() {
  constexpr Type kString{TypeKind::kText};
  const bool has_intervals = random_.draw_bool(0.3);
  const auto draw_text = [&] {
    if (random_.draw_bool(0.2)) return draw_leaf(kString);
    const Type type = has_intervals ? Type{TypeKind::kInterval} : draw_type_if(is_exact);
    return make_operation(kFormatNumber, kString, {draw_expression(type, 1)});
  };
  const int64_t appends_text = random_.draw_bool(0.5);
  const int64_t operation = std::to_underlying(
      draw_element(std::array{kAdd, kSubtract, kMultiply, kDivide, kModulo}, random_));
  const std::array calls{
      make_operation(has_intervals ? kIntervalSortKey : kNumericSortKey, kString, {draw_text()},
                     {appends_text}),
      make_operation(kEnumSortKey, kString, {draw_text()}, {appends_text, "1", "0", "-1", "a"}),
      make_operation(kNumericArithmetic, kString, {draw_text(), draw_text()}, {operation}),
      make_operation(kParseNumeric, draw_type_if(is_decimal), {draw_text()}),
      make_predicate(kHasArrayElement, {draw_text()}, {"a"})};
  ScanPlan plan{.projections = {draw_element(calls, random_)}};
  plan.is_aggregation = random_.draw_bool(0.6);
  if (plan.is_aggregation) {
    plan.aggregates.push_back(
        {has_intervals ? AggregateKind::kIntervalSum : AggregateKind::kNumericSum, draw_text()});
  }
  return plan;
}

}  // namespace nyala::testing
