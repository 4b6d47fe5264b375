// The boolean expressions of ExpressionTranslator.
#include <algorithm>
#include <array>
#include <ranges>

#include "common/data/expression_validation.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/translation/comparisons.h"
#include "gateway/read/translation/datetime_functions.h"
#include "gateway/read/translation/expression_translator.h"
#include "gateway/read/translation/text_matching.h"

extern "C" {
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

using enum ExpressionKind;

/// The largest array for which a predicate other than a membership test is expanded.
constexpr size_t kMaxExpandedElementCount = 64;

constexpr std::array<std::pair<std::string_view, ExpressionKind>, 6> kComparisons = {{
    {"=", kEqual},
    {"<>", kNotEqual},
    {"<", kLess},
    {"<=", kLessOrEqual},
    {">", kGreater},
    {">=", kGreaterOrEqual},
}};

struct ConvertedText {
  CaseConversion conversion = CaseConversion::kNone;
  const void* text = nullptr;
};

/// Recognizes lower(text) and upper(text) with the given collation.
ConvertedText find_case_conversion(const void* expression, Oid collation) {
  const auto* call = static_cast<const FuncExpr*>(expression);
  if (!IsA(expression, FuncExpr) || call->inputcollid != collation) return {.text = expression};
  if (call->funcid == F_LOWER_TEXT) return {CaseConversion::kLower, linitial(call->args)};
  if (call->funcid == F_UPPER_TEXT) return {CaseConversion::kUpper, linitial(call->args)};
  return {.text = expression};
}

/// True for the operators that make_text_match can fuse with a case conversion.
bool is_matching_operator(std::string_view name) {
  return name == "=" || name == "<>" || name == "~~" || name == "!~~" || name == "^@";
}

bool needs_time_zone(Type left, Type right) {
  return (left.kind == TypeKind::kTimestampTz) != (right.kind == TypeKind::kTimestampTz);
}

Expression apply_predicate(std::string_view name, Oid collation, Expression left, Expression right,
                           CaseConversion conversion = CaseConversion::kNone) {
  require_bytewise_equality(collation);
  const auto* comparison =
      std::ranges::find(kComparisons, name, &std::pair<std::string_view, ExpressionKind>::first);
  if (comparison == kComparisons.end() || conversion != CaseConversion::kNone) {
    return make_text_match(name, collation, conversion, std::move(left), right);
  }
  const ExpressionKind kind = comparison->second;
  if (kind != kEqual && kind != kNotEqual) require_bytewise_order(collation);
  if (needs_time_zone(left.type, right.type)) {
    left = cast_datetime(std::move(left), TypeKind::kTimestampTz, get_session_zone_rules());
    right = cast_datetime(std::move(right), TypeKind::kTimestampTz, get_session_zone_rules());
  }
  return compare_expressions(kind, std::move(left), std::move(right));
}

}  // namespace

Expression ExpressionTranslator::translate_compared_value(const void* expression, TextForm form,
                                                          std::string_view name) {
  if (form != TextForm::kNone) {
    const Oid type_id = pg_call([&] { return resolve_expression_type(expression).base.oid; });
    return make_comparable_text(translate_typed_text(expression).value, type_id, name);
  }
  const std::optional<TypedDatum> constant = find_constant(expression);
  if (pg_call([&] { return exprType(static_cast<const Node*>(expression)); }) == BPCHAROID) {
    // Comparisons ignore trailing spaces, and patterns do not.
    if (!std::ranges::contains(kComparisons | std::views::keys, name)) {
      return translate_padded_text(expression);
    }
    if (!constant) return translate_trimmed_text(expression);
  }
  if (constant) return translate_compared_constant(*constant);
  Expression value = translate_value(expression);
  if (value.kind != kCast || value.arguments[0].type.kind != TypeKind::kDate) return value;
  // A comparison drops the cast of a date, but an explicit one must fail if it overflows.
  const Type type = value.type;
  return make_node(kCoalesce, type, std::move(value), make_constant(type, {}));
}

Expression ExpressionTranslator::translate_comparable_value(const void* expression,
                                                            bool needs_order) {
  Expression value = translate_compared_value(expression, find_typed_text_form(expression),
                                              needs_order ? "<" : "=");
  require_support(validate_expression(value).has_value());
  return value;
}

Expression ExpressionTranslator::translate_predicate(std::string_view name, Oid collation,
                                                     const void* left, const void* right) {
  const auto [conversion, operand] = is_matching_operator(name) && find_constant(right)
                                         ? find_case_conversion(left, collation)
                                         : ConvertedText{.text = left};
  const TextForm form = std::max(find_typed_text_form(left), find_typed_text_form(right));
  return apply_predicate(
      name, collation, translate_compared_value(operand, form, name),
      translate_compared_value(right, form, form == TextForm::kNone ? "=" : name), conversion);
}

Expression ExpressionTranslator::translate_boolean_operation(const BoolExpr& operation) {
  if (operation.boolop == NOT_EXPR)
    return negate_predicate(translate_value(linitial(operation.args)));
  std::vector<Expression> predicates;
  const Expression deciding_value = make_boolean(operation.boolop == OR_EXPR);
  const GuardScope guards(*this);
  foreach_ptr(Node, argument, operation.args) {
    const Expression& predicate = predicates.emplace_back(translate_value(argument));
    if (is_known(predicate) && predicate == deciding_value) break;
    add_guard(operation.boolop == OR_EXPR ? GuardKind::kNotTrue : GuardKind::kNotFalse, predicate);
  }
  return combine_predicates(operation.boolop == AND_EXPR ? kAnd : kOr, std::move(predicates));
}

Expression ExpressionTranslator::translate_boolean_test(const BooleanTest& test) {
  Expression operand = translate_value(test.arg);
  switch (test.booltesttype) {
    case IS_TRUE:
      return replace_null_predicate(std::move(operand), false);
    case IS_NOT_FALSE:
      return replace_null_predicate(std::move(operand), true);
    case IS_FALSE:
      return replace_null_predicate(negate_predicate(std::move(operand)), false);
    case IS_NOT_TRUE:
      return replace_null_predicate(negate_predicate(std::move(operand)), true);
    case IS_UNKNOWN:
      return make_null_test(std::move(operand));
    case IS_NOT_UNKNOWN:
      break;
  }
  return negate_predicate(make_null_test(std::move(operand)));
}

Expression ExpressionTranslator::translate_distinct_test(const DistinctExpr& test) {
  const TextForm form = find_common_text_form(test.args);
  const Expression left = translate_compared_value(linitial(test.args), form);
  const Expression right = translate_compared_value(lsecond(test.args), form);
  Expression is_equal =
      apply_predicate(get_builtin_operator_name(test.opno), test.inputcollid, left, right);
  return make_node(kCoalesce, kBooleanType, negate_predicate(std::move(is_equal)),
                   compare_expressions(kNotEqual, make_null_test(left), make_null_test(right)));
}

Expression ExpressionTranslator::translate_array_predicate(const ScalarArrayOpExpr& predicate) {
  if (IsA(lsecond(predicate.args), Var) || IsA(lsecond(predicate.args), RelabelType))
    return translate_array_search(predicate);
  const std::string_view name = get_builtin_operator_name(predicate.opno);
  const TextForm form = find_typed_text_form(linitial(predicate.args));
  Expression operand = translate_compared_value(linitial(predicate.args), form, name);
  const auto* array_node = static_cast<const Node*>(lsecond(predicate.args));
  std::vector<Expression> elements;
  if (const std::optional<TypedDatum> array = find_constant(array_node)) {
    if (array->datum.isnull) return make_constant(kBooleanType, {});
    require_support(count_array_elements(*array) <= max_list_length_);
    for (const TypedDatum& element : get_array_elements(*array)) {
      elements.push_back(
          form == TextForm::kNone
              ? translate_compared_constant(element)
              : make_comparable_text(translate_typed_constant(element), element.type, name));
    }
    const bool is_membership_test = name == (predicate.useOr ? "=" : "<>");
    if (is_membership_test && !elements.empty() &&
        !needs_time_zone(operand.type, elements[0].type)) {
      require_bytewise_equality(predicate.inputcollid);
      Expression is_member = make_membership_test(std::move(operand), elements);
      return predicate.useOr ? is_member : negate_predicate(std::move(is_member));
    }
  } else {
    require_support(IsA(array_node, ArrayExpr));
    foreach_ptr(Node, element, reinterpret_cast<const ArrayExpr*>(array_node)->elements) {
      elements.push_back(
          translate_compared_value(element, form, form == TextForm::kNone ? "=" : name));
    }
  }
  require_support(elements.size() <= kMaxExpandedElementCount);
  for (Expression& element : elements) {
    element = apply_predicate(name, predicate.inputcollid, operand, std::move(element));
  }
  return combine_predicates(predicate.useOr ? kOr : kAnd, std::move(elements));
}

Expression ExpressionTranslator::translate_row_comparison(const RowCompareExpr& comparison) {
  const auto compare_fields = [&](std::string_view name, int index) {
    return translate_predicate(name, list_nth_oid(comparison.inputcollids, index),
                               list_nth(comparison.largs, index),
                               list_nth(comparison.rargs, index));
  };
  std::string_view name;
  foreach_oid(operator_id, comparison.opnos) name = get_builtin_operator_name(operator_id);
  const int last_index = list_length(comparison.opnos) - 1;
  // (a, b) >= (x, y) is a > x OR (a = x AND b >= y), with the same results for NULL.
  Expression result = compare_fields(name, last_index);
  for (int index = last_index - 1; index >= 0; --index) {
    if (get_error_risk(result) != ErrorRisk::kNone) {
      // PostgreSQL stops at a NULL field, while AND and OR continue.
      result = make_node(kCase, kBooleanType, compare_fields("=", index), std::move(result),
                         compare_fields(name.substr(0, 1), index));
      continue;
    }
    Expression tie =
        combine_predicates(kAnd, make_arguments(compare_fields("=", index), std::move(result)));
    result = combine_predicates(
        kOr, make_arguments(compare_fields(name.substr(0, 1), index), std::move(tie)));
  }
  return result;
}

}  // namespace nyala
