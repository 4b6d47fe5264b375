#include "gateway/read/translation/numeric_functions.h"

#include <algorithm>

#include "gateway/read/translation/comparisons.h"

namespace nyala {
namespace {

/// PostgreSQL rounds a numeric quotient to at least 16 significant digits. With a dividend of at
/// most that many digits, this rounding never reaches the next integer.
constexpr int kQuotientDigitCount = 16;

Expression make_zero(Type type) {
  return make_constant(type, is_float(type) ? Value(0.0) : make_integer_value(type, 0));
}

Expression make_negation(Expression operand) {
  const Type type = operand.type;
  return make_node(ExpressionKind::kNegate, type, std::move(operand));
}

Expression make_sign_selection(const Expression& operand, Expression if_negative,
                               Expression otherwise) {
  const Type type = otherwise.type;
  return make_node(ExpressionKind::kCase, type,
                   compare_expressions(ExpressionKind::kLess, operand, make_zero(operand.type)),
                   std::move(if_negative), std::move(otherwise));
}

Expression make_decimal_unit(int scale) {
  const Type type = make_decimal_type(0, scale);
  return make_constant(type, make_integer_value(type, 1));
}

/// Multiplication accepts integers, which saves a conversion of bigint to 128 bits.
Expression remove_integer_cast(Expression decimal) {
  const bool is_integer_cast = decimal.kind == ExpressionKind::kCast && decimal.type.scale == 0 &&
                               is_lossless_cast(decimal.arguments[0].type, decimal.type);
  return std::move(is_integer_cast ? decimal.arguments[0] : decimal);
}

/// The inverse of make_scaled_decimal.
Expression get_unscaled_value(Expression decimal) {
  const int scale = decimal.type.scale;
  if (scale == 0) return cast_expression(std::move(decimal), kBigintType);
  if (decimal.kind == ExpressionKind::kMultiply &&
      decimal.arguments[1] == make_decimal_unit(scale)) {
    return cast_expression(std::move(decimal.arguments[0]), kBigintType);
  }
  const Type factor_type = make_decimal_type(scale + 1, 0);
  const Type product_type = make_decimal_type(decimal.type.precision, scale);
  require_support(scale < kMaxDecimalPrecision);
  return cast_expression(
      make_node(
          ExpressionKind::kMultiply, product_type, std::move(decimal),
          make_constant(factor_type, make_integer_value(factor_type, get_power_of_ten(scale)))),
      kBigintType);
}

Expression limit_digit_count(Expression integer, int digit_count) {
  return make_node(ExpressionKind::kCast, make_decimal_type(digit_count, 0), std::move(integer));
}

/// Requires a positive divisor.
Expression divide_integer(Rounding rounding, Expression dividend, int64_t divisor) {
  using enum ExpressionKind;
  const auto make_quotient = [&](int64_t bias) {
    return make_bigint_operation(
        kDivide, bias == 0 ? dividend : make_bigint_operation(kAdd, dividend, bias), divisor);
  };
  switch (rounding) {
    case Rounding::kDown:
      return make_sign_selection(dividend, make_quotient(1 - divisor), make_quotient(0));
    case Rounding::kUp:
      return make_sign_selection(dividend, make_quotient(0), make_quotient(divisor - 1));
    case Rounding::kTowardZero:
      break;
  }
  return make_quotient(0);
}

/// Requires operand to be a double.
Expression round_double(Rounding rounding, Expression operand) {
  const auto make_floor = [](Expression value) {
    return make_node(ExpressionKind::kFloor, kDoubleType, std::move(value));
  };
  if (rounding == Rounding::kDown) return make_floor(std::move(operand));
  Expression clock_upper_bound = make_negation(make_floor(make_negation(operand)));
  if (rounding == Rounding::kUp) return clock_upper_bound;
  return make_sign_selection(operand, std::move(clock_upper_bound), make_floor(operand));
}

std::optional<Expression> combine_display_scales(ExpressionKind kind, const Operand& left,
                                                 const Operand& right) {
  if (!left.display_scale && !right.display_scale) return std::nullopt;
  if (kind == ExpressionKind::kMultiply) {
    return make_node(ExpressionKind::kAdd, kBigintType, get_display_scale(left),
                     get_display_scale(right));
  }
  const Operand& fixed = left.display_scale ? right : left;
  const Operand& varying = left.display_scale ? left : right;
  if (!fixed.display_scale && fixed.value.type.scale >= varying.value.type.scale) {
    return std::nullopt;
  }
  return make_extremum(ExpressionKind::kGreaterOrEqual,
                       {{get_display_scale(left)}, {get_display_scale(right)}})
      .value;
}

/// Returns the scale that holds most quotients, and leaves many integer digits for their sum. It is
/// a guess: a quotient that needs more is an error, and so a fallback.
int choose_quotient_type_scale(const Expression& dividend, const Expression& divisor) {
  constexpr int kScaleForFractions = 24;
  constexpr int kScaleForIntegers = 20;
  constexpr int kSmallDivisorDigitCount = 4;
  const bool has_small_divisor =
      is_constant(divisor) && get_integer_digit_count(divisor.type) <= kSmallDivisorDigitCount;
  return std::max<int>(
      {dividend.type.scale == 0 && has_small_divisor ? kScaleForIntegers : kScaleForFractions,
       dividend.type.scale, divisor.type.scale});
}

Operand make_decimal_quotient(Operand left, Operand right) {
  require_support(!left.display_scale && !right.display_scale);
  const Type type =
      make_decimal_type(kMaxDecimalPrecision, choose_quotient_type_scale(left.value, right.value));
  const Expression dividend = remove_integer_cast(std::move(left.value));
  const Expression divisor = remove_integer_cast(std::move(right.value));
  return {make_node(ExpressionKind::kDivide, type, dividend, divisor),
          make_node(ExpressionKind::kQuotientScale, kBigintType, dividend, divisor)};
}

}  // namespace

Operand make_decimal_arithmetic(ExpressionKind kind, Operand left, Operand right) {
  const Type left_type = left.value.type;
  const Type right_type = right.value.type;
  require_support(is_decimal(left_type) && is_decimal(right_type));
  if (kind == ExpressionKind::kDivide) {
    return make_decimal_quotient(std::move(left), std::move(right));
  }
  std::optional<Expression> display_scale = combine_display_scales(kind, left, right);
  if (kind == ExpressionKind::kMultiply) {
    const Type type =
        make_decimal_type(get_integer_digit_count(left_type) + get_integer_digit_count(right_type),
                          left_type.scale + right_type.scale);
    return {make_node(kind, type, remove_integer_cast(std::move(left.value)),
                      remove_integer_cast(std::move(right.value))),
            std::move(display_scale)};
  }
  const Type common = get_common_decimal_type(left_type, right_type);
  const auto align_scale = [&](Expression operand) {
    const Type type = make_decimal_type(get_integer_digit_count(operand.type), common.scale);
    return cast_expression(std::move(operand), type);
  };
  const int carry_digit_count = kind == ExpressionKind::kModulo ? 0 : 1;
  const Type type =
      make_decimal_type(get_integer_digit_count(common) + carry_digit_count, common.scale);
  return {make_node(kind, type, align_scale(std::move(left.value)),
                    align_scale(std::move(right.value))),
          std::move(display_scale)};
}

Operand negate_number(Operand operand) {
  operand.value = make_negation(std::move(operand.value));
  return operand;
}

Operand make_absolute_value(Operand operand) {
  Expression& value = operand.value;
  require_support(is_exact(value.type) || is_float(value.type));
  // Adding zero turns the floating-point -0 into 0.
  Expression non_negative = is_float(value.type) ? make_node(ExpressionKind::kAdd, value.type,
                                                             value, make_zero(value.type))
                                                 : value;
  value = make_sign_selection(value, make_negation(value), std::move(non_negative));
  return operand;
}

Expression round_decimal(Expression operand, int scale) {
  require_support(is_decimal(operand.type));
  const int carry_digit_count = scale < operand.type.scale ? 1 : 0;
  const Type type =
      make_decimal_type(get_integer_digit_count(operand.type) + carry_digit_count, scale);
  return cast_expression(std::move(operand), type);
}

Expression round_to_integer(Rounding rounding, Expression operand) {
  if (operand.type == kDoubleType) return round_double(rounding, std::move(operand));
  require_support(is_decimal(operand.type));
  const int scale = operand.type.scale;
  if (scale == 0) return operand;
  require_support(scale <= kMaxInt64DecimalPrecision);
  const int digit_count = get_integer_digit_count(operand.type) + 1;
  // The cast is speculative, which covers the overflow of the unscaled value too.
  return limit_digit_count(divide_integer(rounding, get_unscaled_value(std::move(operand)),
                                          static_cast<int64_t>(get_power_of_ten(scale))),
                           std::min(digit_count, kMaxInt64DecimalPrecision));
}

Expression round_decimal_quotient(Rounding rounding, Expression dividend,
                                  const Expression& divisor) {
  require_support(is_constant(divisor) && !is_null_constant(divisor));
  const int scale = std::max(dividend.type.scale, divisor.type.scale);
  const Expression aligned_divisor = round_decimal(divisor, scale);
  require_support(is_constant(aligned_divisor));
  const Int128 unscaled_divisor = get_integer_value(aligned_divisor);
  require_support(unscaled_divisor > 0 && unscaled_divisor < get_power_of_ten(kQuotientDigitCount));

  Expression unscaled_dividend =
      make_node(ExpressionKind::kCast, kBigintType,
                limit_digit_count(get_unscaled_value(round_decimal(std::move(dividend), scale)),
                                  kQuotientDigitCount));
  int digit_count = kQuotientDigitCount + 1;
  for (Int128 remaining = unscaled_divisor; remaining >= 10; remaining /= 10) --digit_count;
  return limit_digit_count(divide_integer(rounding, std::move(unscaled_dividend),
                                          static_cast<int64_t>(unscaled_divisor)),
                           digit_count);
}

Expression make_scaled_decimal(Expression unscaled_value, int scale) {
  Expression integer = limit_digit_count(std::move(unscaled_value), kMaxInt64DecimalPrecision);
  if (scale == 0) return integer;
  return make_node(ExpressionKind::kMultiply,
                   make_decimal_type(kMaxInt64DecimalPrecision - scale, scale), std::move(integer),
                   make_decimal_unit(scale));
}

}  // namespace nyala
