#include "gateway/read/translation/operand.h"

#include <algorithm>
#include <ranges>

#include "gateway/read/translation/comparisons.h"

namespace nyala {
namespace {

/// Each further argument of GREATEST or LEAST triples the size of the expression.
constexpr size_t kMaxExtremumArgumentCount = 4;

/// PostgreSQL has given the results one SQL type, so only precisions, scales and lengths differ.
Type get_result_type(const std::vector<Operand>& results) {
  Type type = results[0].value.type;
  if (is_text(type)) return {TypeKind::kText};
  if (!is_decimal(type)) return type;
  for (const Operand& result : results) type = get_common_decimal_type(type, result.value.type);
  return type;
}

bool has_varying_scale(const std::vector<Operand>& results, Type type) {
  return std::ranges::any_of(results, [&](const Operand& result) {
    return result.display_scale ||
           (result.value.type.scale != type.scale && !is_null_constant(result.value));
  });
}

Expression select_display_scale(const std::vector<Expression>& conditions,
                                const std::vector<Operand>& results) {
  std::vector<Expression> arguments;
  for (size_t index = 0; index < results.size(); ++index) {
    if (index < conditions.size()) arguments.push_back(conditions[index]);
    arguments.push_back(get_display_scale(results[index]));
  }
  return make_operation(ExpressionKind::kCase, kBigintType, std::move(arguments));
}

}  // namespace

Expression get_display_scale(const Operand& operand) {
  return operand.display_scale ? *operand.display_scale : make_bigint(operand.value.type.scale);
}

Operand make_case(std::vector<Expression> conditions, std::vector<Operand> results) {
  if (conditions.empty()) return std::move(results[0]);
  const Type type = get_result_type(results);
  Operand selection{make_operation(ExpressionKind::kCase, type, {})};
  if (has_varying_scale(results, type)) {
    selection.display_scale = select_display_scale(conditions, results);
  }
  for (size_t index = 0; index < results.size(); ++index) {
    if (index < conditions.size())
      selection.value.arguments.push_back(std::move(conditions[index]));
    selection.value.arguments.push_back(cast_expression(std::move(results[index].value), type));
  }
  return selection;
}

Operand make_coalesce(std::vector<Operand> arguments) {
  if (arguments.size() == 1) return std::move(arguments[0]);
  const Type type = get_result_type(arguments);
  Operand selection{make_operation(ExpressionKind::kCoalesce, type, {})};
  if (has_varying_scale(arguments, type)) {
    std::vector<Expression> conditions;
    for (const Operand& argument : arguments | std::views::take(arguments.size() - 1)) {
      conditions.push_back(negate_predicate(make_null_test(argument.value)));
    }
    selection.display_scale = select_display_scale(conditions, arguments);
  }
  for (Operand& argument : arguments) {
    selection.value.arguments.push_back(cast_expression(std::move(argument.value), type));
  }
  return selection;
}

Operand make_extremum(ExpressionKind comparison, std::vector<Operand> arguments) {
  require_support(arguments.size() <= kMaxExtremumArgumentCount);
  Operand extremum = std::move(arguments[0]);
  for (const Operand& next : arguments | std::views::drop(1)) {
    Expression keeps_current = combine_predicates(
        ExpressionKind::kOr,
        make_arguments(compare_expressions(comparison, extremum.value, next.value),
                       make_null_test(next.value)));
    extremum = make_case(make_arguments(std::move(keeps_current)), {extremum, next});
  }
  return extremum;
}

}  // namespace nyala
