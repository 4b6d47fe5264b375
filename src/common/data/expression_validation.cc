#include "common/data/expression_validation.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <span>

#include "common/data/type_categories.h"
#include "common/data/utf8.h"
#include "common/limits.h"

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr int64_t kMaxBinMonthCount = 12'000;

bool is_date(Type type) { return type.kind == TypeKind::kDate; }
bool is_interval(Type type) { return type.kind == TypeKind::kInterval; }
bool is_unlimited_text(Type type) { return is_subtype({TypeKind::kText}, type); }
bool can_hold_int32(Type type) { return is_subtype({TypeKind::kInt32}, type); }

bool has_physical_type(const Value& value, Type type) {
  return value.index() == 1U + std::to_underlying(get_physical_type(type));
}

bool is_valid_value(const Value& value, Type type) {
  return validate_value(type, view_value(value)).has_value();
}

bool is_int64_between(const Value& value, int64_t min, int64_t max) {
  const auto* integer = std::get_if<int64_t>(&value);
  return integer != nullptr && *integer >= min && *integer <= max;
}

bool is_character(const Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  return text != nullptr && !text->empty() &&
         validate_value({.kind = TypeKind::kVarchar, .max_length = 1}, *text).has_value();
}

bool is_valid_like_pattern(const Value& value) {
  const auto* pattern = std::get_if<std::string>(&value);
  if (pattern == nullptr) return false;
  // npos + 1 is 0, which is right for a pattern of backslashes only.
  const size_t trailing_escape_count = pattern->size() - (pattern->find_last_not_of('\\') + 1);
  return trailing_escape_count % 2 == 0;
}

bool is_valid_datetime_offset(Type point, Type offset, Type result) {
  if (is_date(point)) return is_integer(offset) && is_date(result);
  return (is_timestamp(point) || is_interval(point)) && is_interval(offset) &&
         is_compatible(point, result);
}

bool is_valid_arithmetic(ExpressionKind kind, Type left, Type right, Type result) {
  if (is_integer(left) && is_integer(right) && is_integer(result)) return true;
  if (is_float(result)) {
    return kind != kModulo && is_subtype(left, result) && is_subtype(right, result);
  }
  if (is_decimal(result)) {
    if (!is_exact(left) || !is_exact(right)) return false;
    if (kind == kDivide) return true;
    if (kind == kMultiply) return result.scale == left.scale + right.scale;
    return left.scale == result.scale && right.scale == result.scale;
  }
  if (kind != kAdd && kind != kSubtract) return false;
  if (is_valid_datetime_offset(left, right, result)) return true;
  if (kind == kAdd) return is_valid_datetime_offset(right, left, result);
  return (is_date(left) && is_date(right) && is_integer(result)) ||
         (is_timestamp(left) && is_timestamp(right) && is_interval(result));
}

bool is_valid_cast(Type source, Type target) {
  if (is_subtype(source, target)) return true;
  if (is_exact(source) || is_float(source)) {
    return is_exact(target) || is_float(target) || (is_integer(source) && is_boolean(target));
  }
  if (is_boolean(source)) return is_integer(target);
  if (is_date(source)) return is_timestamp(target);
  if (is_timestamp(source) && is_date(target)) return true;
  return (is_timestamp(source) || is_interval(source)) && target.kind == TypeKind::kInt64;
}

bool is_valid_lookup(const Expression& expression) {
  const size_t key_count = expression.values.size() / 2;
  const auto keys = std::span(expression.values).first(key_count);
  const auto results = std::span(expression.values).subspan(key_count);
  const Type key_type = expression.arguments[0].type;
  const auto is_key = [&](const Value& key) { return has_physical_type(key, key_type); };
  const auto is_result = [&](const Value& value) { return is_valid_value(value, expression.type); };
  if (keys.size() != results.size() || !std::ranges::all_of(keys, is_key) ||
      !std::ranges::all_of(results, is_result)) {
    return false;
  }
  return expression.kind == kLookup ||
         (!keys.empty() && get_physical_type(key_type) == PhysicalType::kInt64 &&
          std::ranges::adjacent_find(keys, std::greater_equal<>()) == keys.end());
}

bool is_valid_text_function(const Expression& expression) {
  const Type operand = expression.arguments[0].type;
  const std::vector<Value>& values = expression.values;
  if (expression.kind == kLength) {
    return values.empty() && is_text(operand) && can_hold_int32(expression.type);
  }
  if (expression.kind == kHashBytes) {
    return values.empty() && can_hold_int32(expression.type);
  }
  if (!is_unlimited_text(expression.type)) return false;
  if (expression.kind == kTrimSpaces || expression.kind == kUnquoteJson) {
    return values.empty() && is_text(operand);
  }
  if (expression.kind == kFormatInteger) return values.empty() && is_integer(operand);
  const Type value_type{expression.kind == kSubstring ? TypeKind::kInt64 : TypeKind::kText};
  const auto is_parameter = [&](const Value& value) {
    return !is_null(value) && is_valid_value(value, value_type);
  };
  if (expression.kind == kJsonMember) {
    return is_text(operand) && values.size() == 1 && is_parameter(values[0]);
  }
  return is_text(operand) && values.size() == 2 && std::ranges::all_of(values, is_parameter) &&
         (expression.kind == kSubstring || count_characters(std::get<std::string>(values[0])) ==
                                               count_characters(std::get<std::string>(values[1])));
}

bool is_valid_sort_key(const Expression& expression) {
  const std::vector<Value>& values = expression.values;
  const auto is_label = [&](const Value& value) {
    return has_physical_type(value, expression.type);
  };
  return is_unlimited_text(expression.type) && is_text(expression.arguments[0].type) &&
         !values.empty() && is_int64_between(values[0], 0, 1) &&
         (expression.kind == kEnumSortKey ? std::all_of(values.begin() + 1, values.end(), is_label)
                                          : values.size() == 1);
}

/// For the functions whose first value is a text to search for.
bool is_valid_text_search(const Expression& expression) {
  const std::vector<Value>& values = expression.values;
  const auto is_text_value = [](const Value& value) {
    return !is_null(value) && is_valid_value(value, {TypeKind::kText});
  };
  if (!is_text(expression.arguments[0].type) || values.empty() || !is_text_value(values[0])) {
    return false;
  }
  if (expression.kind == kRegexMatch) return values.size() == 1 && is_boolean(expression.type);
  if (expression.kind == kPosition) return values.size() == 1 && can_hold_int32(expression.type);
  if (expression.kind == kRegexReplace) {
    return values.size() == 3 && is_unlimited_text(expression.type) && is_text_value(values[1]) &&
           is_int64_between(values[2], 0, 1);
  }
  if (values.size() != 2 || !is_unlimited_text(expression.type)) return false;
  if (expression.kind == kTrim) return is_text_value(values[1]);
  const size_t size_bytes = std::get<std::string>(values[0]).size();
  if (size_bytes == 0) return false;
  if (expression.kind == kSplitPart) return is_int64_between(values[1], 1, INT32_MAX);
  return is_text_value(values[1]) &&
         std::get<std::string>(values[1]).size() <= kMaxReplacementGrowth * size_bytes;
}

bool is_valid_math_function(const Expression& expression) {
  constexpr int64_t kPower = std::to_underlying(MathFunction::kPower);
  const std::vector<Value>& values = expression.values;
  return values.size() == 1 && is_int64_between(values[0], 1, kPower) &&
         expression.arguments.size() == (values[0] == Value(kPower) ? 2 : 1) &&
         expression.type.kind == TypeKind::kFloat64 &&
         std::ranges::all_of(expression.arguments, is_float, &Expression::type);
}

bool is_valid_unary_operation(const Expression& expression) {
  const Type type = expression.type;
  const Type operand = expression.arguments[0].type;
  const std::vector<Value>& values = expression.values;
  constexpr int64_t kMaxInt64 = std::numeric_limits<int64_t>::max();
  switch (expression.kind) {
    case kNot:
      return values.empty() && is_boolean(type) && is_boolean(operand);
    case kIsNull:
      return values.empty() && is_boolean(type);
    case kIn:
      return is_boolean(type) && std::ranges::all_of(values, [&](const Value& value) {
               return is_null(value) || has_physical_type(value, operand);
             });
    case kLike:
      return is_boolean(type) && is_text(operand) && values.size() % 2 == 1 &&
             is_valid_like_pattern(values[0]) &&
             std::all_of(values.begin() + 1, values.end(), is_character);
    case kNegate:
      return values.empty() && is_subtype(operand, type) &&
             (is_exact(type) || is_float(type) || is_interval(type));
    case kFloor:
      return values.empty() && is_float(type) && is_subtype(operand, type);
    case kCast:
      return values.empty() && is_valid_cast(operand, type);
    case kDateBin:
      return is_timestamp(type) && is_timestamp(operand) && values.size() == 2 &&
             is_int64_between(values[0], 1, kMaxInt64) &&
             is_int64_between(values[1], -kMaxInt64, kMaxInt64 - 1);
    case kMonthBin:
      return is_timestamp(type) && is_timestamp(operand) && values.size() == 1 &&
             is_int64_between(values[0], 1, kMaxBinMonthCount);
    case kMonthNumber:
      return values.empty() && is_timestamp(operand) && can_hold_int32(type);
    case kAddMonths:
      return is_timestamp(type) && is_timestamp(operand) && values.size() == 1 &&
             is_int64_between(values[0], INT32_MIN, INT32_MAX);
    case kLength:
    case kSubstring:
    case kReplaceCharacters:
    case kFormatInteger:
    case kTrimSpaces:
    case kJsonMember:
    case kUnquoteJson:
    case kHashBytes:
      return is_valid_text_function(expression);
    case kNumericSortKey:
    case kIntervalSortKey:
    case kEnumSortKey:
      return is_valid_sort_key(expression);
    case kHasArrayElement:
      return is_boolean(type) && is_text(operand) &&
             std::ranges::all_of(
                 values, [&](const Value& value) { return has_physical_type(value, operand); });
    case kParseNumeric:
      return values.empty() && is_text(operand) &&
             (is_decimal(type) || type.kind == TypeKind::kFloat64);
    case kFormatNumber:
      return values.empty() && is_unlimited_text(type) &&
             (is_exact(operand) || is_interval(operand));
    case kRegexMatch:
    case kRegexReplace:
    case kPosition:
    case kSplitPart:
    case kTrim:
    case kReplaceText:
      return is_valid_text_search(expression);
    case kLookup:
    case kRangeLookup:
      return is_valid_lookup(expression);
    default:
      return false;
  }
}

bool is_valid_selection(const Expression& expression) {
  const size_t count = expression.arguments.size();
  for (size_t index = 0; index < count; ++index) {
    const Type type = expression.arguments[index].type;
    const bool is_condition = expression.kind == kCase && index % 2 == 0 && index + 1 < count;
    if (is_condition ? !is_boolean(type) : !is_subtype(type, expression.type)) return false;
  }
  return expression.kind == kCase ? count % 2 == 1 : count >= 1;
}

/// Checks one node, given that its arguments are valid.
bool is_valid_node(const Expression& expression) {
  const std::vector<Expression>& arguments = expression.arguments;
  const bool has_values = !expression.values.empty();
  switch (expression.kind) {
    case kColumn:
      return arguments.empty() && !has_values;
    case kConstant:
      return arguments.empty() && expression.values.size() == 1 &&
             is_valid_value(expression.values[0], expression.type);
    case kEqual:
    case kNotEqual:
    case kLess:
    case kLessOrEqual:
    case kGreater:
    case kGreaterOrEqual:
      return arguments.size() == 2 && !has_values && is_boolean(expression.type) &&
             is_compatible(arguments[0].type, arguments[1].type);
    case kAnd:
    case kOr:
      return !has_values && is_boolean(expression.type) &&
             std::ranges::all_of(arguments, is_boolean, &Expression::type);
    case kAdd:
    case kSubtract:
    case kMultiply:
    case kDivide:
    case kModulo:
      return arguments.size() == 2 && !has_values &&
             is_valid_arithmetic(expression.kind, arguments[0].type, arguments[1].type,
                                 expression.type);
    case kQuotientScale:
      return arguments.size() == 2 && !has_values && can_hold_int32(expression.type) &&
             std::ranges::all_of(arguments, is_exact, &Expression::type);
    case kConcatenate:
      return arguments.size() == 2 && !has_values && is_unlimited_text(expression.type) &&
             std::ranges::all_of(arguments, is_text, &Expression::type);
    case kNumericArithmetic:
      return arguments.size() == 2 && expression.values.size() == 1 &&
             is_int64_between(expression.values[0], std::to_underlying(kAdd),
                              std::to_underlying(kModulo)) &&
             is_unlimited_text(expression.type) &&
             std::ranges::all_of(arguments, is_text, &Expression::type);
    case kFormatNumber:
      if (arguments.size() == 2 &&
          !(is_decimal(arguments[0].type) && is_integer(arguments[1].type))) {
        return false;
      }
      return (arguments.size() == 1 || arguments.size() == 2) &&
             is_valid_unary_operation(expression);
    case kMathFunction:
      return is_valid_math_function(expression);
    case kCopyIndex:
      return arguments.empty() && !has_values && can_hold_int32(expression.type);
    case kCase:
    case kCoalesce:
      return !has_values && is_valid_selection(expression);
    default:
      return arguments.size() == 1 && is_valid_unary_operation(expression);
  }
}

Result<void> validate_column(const Expression& expression, const Schema& schema) {
  const ColumnSchema* column = schema.find_column(expression.column);
  if (column != nullptr && is_subtype(column->type, expression.type)) return {};
  return make_error(ErrorCode::kSchemaMismatch,
                    "the expression's column is not in the schema: column_id={} type={} "
                    "schema_version={}",
                    expression.column, expression.type, schema.version);
}

/// A null `schema` skips the column references.
Result<void> validate_tree(const Expression& expression, const Schema* schema, size_t depth = 1) {
  if (depth > kMaxExpressionDepth) {
    return make_error(ErrorCode::kLimitExceeded, "expression is too deep: max_depth={}",
                      kMaxExpressionDepth);
  }
  for (const Expression& argument : expression.arguments) {
    RETURN_IF_ERROR(validate_tree(argument, schema, depth + 1));
  }
  if (!is_valid_type(expression.type) || !is_valid_node(expression)) {
    std::string argument_types;
    for (const Expression& argument : expression.arguments) {
      argument_types += (argument_types.empty() ? "" : ", ") + format_as(argument.type);
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid expression: kind={} type={} argument_types=[{}] value_count={}",
                      std::to_underlying(expression.kind), expression.type, argument_types,
                      expression.values.size());
  }
  if (expression.kind == kColumn && schema != nullptr) return validate_column(expression, *schema);
  return {};
}

}  // namespace

Result<void> validate_expression(const Expression& expression, const Schema* schema) {
  return validate_tree(expression, schema);
}

}  // namespace nyala
