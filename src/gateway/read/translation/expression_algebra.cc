#include "gateway/read/translation/expression_algebra.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <limits>

namespace nyala {
namespace {

Expression convert_date_constant(const Expression& date, Type type) {
  const Int128 days = get_integer_value(date);
  using Limits = std::numeric_limits<int64_t>;
  if (days == std::numeric_limits<int32_t>::max()) return make_constant(type, Limits::max());
  if (days == std::numeric_limits<int32_t>::min()) return make_constant(type, Limits::min());
  require_support(days * kMicrosecondsPerDay < Limits::max());
  return make_constant(type, static_cast<int64_t>(days * kMicrosecondsPerDay));
}

ErrorRisk get_operation_risk(const Expression& expression) {
  const Type type = expression.type;
  switch (expression.kind) {
    case ExpressionKind::kAdd:
    case ExpressionKind::kSubtract:
    case ExpressionKind::kMultiply:
    case ExpressionKind::kNegate:
      // A decimal result has a precision that suffices, unless it was limited to the maximum.
      if (is_decimal(type) && type.precision < kMaxDecimalPrecision) return ErrorRisk::kNone;
      return is_decimal(type) || is_timestamp(type) ? ErrorRisk::kSpeculative
                                                    : ErrorRisk::kSameAsPostgres;
    case ExpressionKind::kDivide:
      return is_decimal(type) ? ErrorRisk::kSpeculative : ErrorRisk::kSameAsPostgres;
    case ExpressionKind::kModulo:
      return ErrorRisk::kSameAsPostgres;
    case ExpressionKind::kCast: {
      const Type source = expression.arguments[0].type;
      if (is_lossless_cast(source, type)) return ErrorRisk::kNone;
      const bool is_number = is_exact(source) || is_float(source);
      return is_number && !is_decimal(type) ? ErrorRisk::kSameAsPostgres : ErrorRisk::kSpeculative;
    }
    case ExpressionKind::kAddMonths:
    case ExpressionKind::kDateBin:
    case ExpressionKind::kEnumSortKey:  // The snapshot can be newer than the translation.
    case ExpressionKind::kMathFunction:
    case ExpressionKind::kMonthBin:
    case ExpressionKind::kMonthNumber:
    case ExpressionKind::kNumericArithmetic:
    case ExpressionKind::kParseNumeric:
    case ExpressionKind::kRangeLookup:
    case ExpressionKind::kRegexMatch:
    case ExpressionKind::kRegexReplace:
      return ErrorRisk::kSpeculative;
    default:
      return ErrorRisk::kNone;
  }
}

/// Requires equal expressions.
bool has_same_signs(const Expression& left, const Expression& right) {
  const auto is_negative_float = [](const Value& value) {
    const auto* number = std::get_if<double>(&value);
    return number != nullptr && std::signbit(*number);
  };
  return std::ranges::equal(left.values, right.values, {}, is_negative_float, is_negative_float) &&
         std::ranges::equal(left.arguments, right.arguments, has_same_signs);
}

}  // namespace

bool is_identical(const Expression& left, const Expression& right) {
  return left == right && has_same_signs(left, right);
}

bool is_identical(const Aggregate& left, const Aggregate& right) {
  return left == right && (!left.argument || has_same_signs(*left.argument, *right.argument));
}

int get_integer_digit_count(Type type) {
  switch (type.kind) {
    case TypeKind::kInt16:
      return std::numeric_limits<int16_t>::digits10 + 1;
    case TypeKind::kInt32:
      return std::numeric_limits<int32_t>::digits10 + 1;
    case TypeKind::kInt64:
      return std::numeric_limits<int64_t>::digits10 + 1;
    default:
      return type.precision - type.scale;
  }
}

Type make_decimal_type(int integer_digit_count, int scale) {
  require_support(scale >= 0 && scale <= kMaxDecimalPrecision);
  const int precision = std::clamp(integer_digit_count + scale, 1, kMaxDecimalPrecision);
  return {.kind = TypeKind::kDecimal,
          .precision = static_cast<uint8_t>(precision),
          .scale = static_cast<uint8_t>(scale)};
}

Type get_common_decimal_type(Type left, Type right) {
  return make_decimal_type(std::max(get_integer_digit_count(left), get_integer_digit_count(right)),
                           std::max(left.scale, right.scale));
}

Int128 get_integer_value(const Expression& constant) {
  const Value& value = constant.values[0];
  const auto* narrow = std::get_if<int64_t>(&value);
  return narrow != nullptr ? *narrow : std::get<Int128>(value);
}

Value make_integer_value(Type type, Int128 value) {
  if (get_physical_type(type) == PhysicalType::kInt128) return value;
  return static_cast<int64_t>(value);
}

Expression make_bigint_operation(ExpressionKind kind, Expression left, int64_t right) {
  return make_node(kind, kBigintType, std::move(left), make_bigint(right));
}

Expression combine_predicates(ExpressionKind kind, std::vector<Expression> predicates) {
  const bool identity = kind == ExpressionKind::kAnd;
  std::vector<Expression> arguments;
  for (Expression& predicate : predicates) {
    if (predicate.kind == kind) {
      std::ranges::move(predicate.arguments, std::back_inserter(arguments));
    } else if (!is_constant(predicate) || is_null_constant(predicate)) {
      arguments.push_back(std::move(predicate));
    } else if ((get_integer_value(predicate) != 0) != identity) {
      return make_boolean(!identity);
    }
  }
  if (arguments.empty()) return make_boolean(identity);
  if (arguments.size() == 1) return std::move(arguments[0]);
  return make_predicate(kind, std::move(arguments));
}

Expression negate_predicate(Expression predicate) {
  if (is_null_constant(predicate)) return predicate;
  if (is_constant(predicate)) return make_boolean(get_integer_value(predicate) == 0);
  return make_node(ExpressionKind::kNot, kBooleanType, std::move(predicate));
}

Expression make_null_test(Expression operand) {
  if (is_constant(operand)) return make_boolean(is_null_constant(operand));
  return make_node(ExpressionKind::kIsNull, kBooleanType, std::move(operand));
}

Expression make_uniform_predicate(Expression operand, bool result) {
  Expression is_operand_null = make_null_test(std::move(operand));
  return combine_predicates(result ? ExpressionKind::kOr : ExpressionKind::kAnd,
                            make_arguments(result ? negate_predicate(std::move(is_operand_null))
                                                  : std::move(is_operand_null),
                                           make_constant(kBooleanType, {})));
}

Expression replace_null_predicate(Expression predicate, bool replacement) {
  return make_node(ExpressionKind::kCoalesce, kBooleanType, std::move(predicate),
                   make_boolean(replacement));
}

bool is_lossless_cast(Type source, Type target) {
  if (is_timestamp(source)) return is_timestamp(target);
  if (is_float(source)) return target.kind == TypeKind::kFloat64;
  if (!is_exact(source) || !is_exact(target)) return false;
  if (is_integer(target) && !is_integer(source)) return false;
  return target.scale >= source.scale &&
         get_integer_digit_count(target) >= get_integer_digit_count(source);
}

Expression cast_expression(Expression operand, Type type) {
  const Type source = operand.type;
  if (source == type || (is_text(source) && is_text(type))) return operand;
  if (is_null_constant(operand)) return make_constant(type, {});
  if (is_constant(operand)) {
    if (source.kind == TypeKind::kDate && is_timestamp(type)) {
      return convert_date_constant(operand, type);
    }
    if (is_lossless_cast(source, type) && !is_float(source)) {
      const Int128 factor = get_power_of_ten(type.scale - source.scale);
      return make_constant(type, make_integer_value(type, get_integer_value(operand) * factor));
    }
  }
  if (operand.kind == ExpressionKind::kCast &&
      is_lossless_cast(operand.arguments[0].type, source)) {
    return cast_expression(std::move(operand.arguments[0]), type);
  }
  return make_node(ExpressionKind::kCast, type, std::move(operand));
}

size_t count_nodes(const Expression& expression) {
  size_t node_count = 1;
  for (const Expression& argument : expression.arguments) node_count += count_nodes(argument);
  return node_count;
}

ErrorRisk get_error_risk(const Expression& expression) {
  ErrorRisk risk = get_operation_risk(expression);
  for (const Expression& argument : expression.arguments) {
    risk = std::max(risk, get_error_risk(argument));
  }
  return risk;
}

Expression preserve_errors(Expression operand, Expression result) {
  if (get_error_risk(operand) == ErrorRisk::kNone) return result;
  const Type type = result.type;
  return make_node(ExpressionKind::kCase, type, make_null_test(std::move(operand)),
                   make_constant(type, {}), std::move(result));
}

bool allocates_text(const Expression& expression) {
  return expression.kind == ExpressionKind::kConcatenate ||
         expression.kind == ExpressionKind::kReplaceCharacters ||
         expression.kind == ExpressionKind::kJsonMember ||
         expression.kind == ExpressionKind::kReplaceText ||
         std::ranges::any_of(expression.arguments, allocates_text);
}

}  // namespace nyala
