#include "exec/expression/scalar_operations.h"

#include <array>
#include <cfloat>
#include <charconv>
#include <cmath>

#include "common/data/type_categories.h"
#include "exec/expression/decimal_division.h"
#include "exec/expression/time_bins.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

std::unexpected<Error> make_overflow_error(Type type) {
  return make_error(
      has_infinities(type) ? ErrorCode::kDatetimeOverflow : ErrorCode::kNumericOverflow,
      "{} out of range", type);
}

std::unexpected<Error> make_division_error() {
  return make_error(ErrorCode::kDivisionByZero, "division by zero");
}

Result<Int128> check_range(Int128 value, Type type) {
  const IntegerRange range = get_finite_range(type);
  if (value < range.min || value > range.max) return make_overflow_error(type);
  return value;
}

/// Returns -1 or 1 for an infinity, and otherwise 0.
int get_infinity_sign(Int128 value, Type type) {
  if (!has_infinities(type)) return 0;
  const IntegerRange range = get_integer_range(type);
  return (value == range.max ? 1 : 0) - (value == range.min ? 1 : 0);
}

Result<Int128> make_infinity(int sign, Type type) {
  if (!has_infinities(type)) {
    return make_error(ErrorCode::kDatetimeOverflow, "cannot compute {} from an infinity", type);
  }
  const IntegerRange range = get_integer_range(type);
  return sign < 0 ? range.min : range.max;
}

Result<Int128> add_exact(const Expression& expression, Int128 left, Int128 right) {
  const bool is_addition = expression.kind == kAdd;
  const int left_sign = get_infinity_sign(left, expression.arguments[0].type);
  const int right_sign =
      get_infinity_sign(right, expression.arguments[1].type) * (is_addition ? 1 : -1);
  if (left_sign != 0 || right_sign != 0) {
    if (left_sign == -right_sign && has_infinities(expression.type)) {
      return make_overflow_error(expression.type);
    }
    return make_infinity(left_sign + right_sign, expression.type);
  }
  Int128 result = 0;
  if (is_addition ? __builtin_add_overflow(left, right, &result)
                  : __builtin_sub_overflow(left, right, &result)) {
    return make_overflow_error(expression.type);
  }
  return check_range(result, expression.type);
}

Result<Int128> multiply_exact(Int128 left, Int128 right, Type type) {
  Int128 product = 0;
  if (__builtin_mul_overflow(left, right, &product)) return make_overflow_error(type);
  return check_range(product, type);
}

/// Returns value * 10^exponent, rounded half away from zero. Requires |value| < 10^38.
Result<Int128> shift_decimal_point(Int128 value, int exponent, Type type) {
  if (value == 0 || exponent < -kMaxDecimalPrecision) return 0;
  if (exponent > kMaxDecimalPrecision) return make_overflow_error(type);
  const Int128 power = get_power_of_ten(std::abs(exponent));
  if (exponent >= 0) return multiply_exact(value, power, type);
  return check_range((value + (value < 0 ? -power : power) / 2) / power, type);
}

/// kQuotientScale, or kDivide with a decimal result.
Result<Int128> divide_exact(const Expression& expression, Int128 left, Int128 right) {
  const Decimal dividend{left, expression.arguments[0].type.scale};
  const Decimal divisor{right, expression.arguments[1].type.scale};
  const int scale = choose_quotient_scale(dividend, divisor);
  if (expression.kind == kQuotientScale) return scale;
  if (right == 0) return make_division_error();
  if (left == 0) return 0;
  const Type type = expression.type;
  const auto quotient =
      scale <= type.scale ? divide_decimals(dividend, divisor, scale) : std::nullopt;
  if (!quotient) return make_overflow_error(type);
  return multiply_exact(*quotient, get_power_of_ten(type.scale - scale), type);
}

Result<Int128> cast_exact(Int128 value, Type source, Type target) {
  if (const int sign = get_infinity_sign(value, source)) return make_infinity(sign, target);
  if (target.kind == TypeKind::kBoolean) return value != 0 ? 1 : 0;
  if (source.kind == TypeKind::kDate) return multiply_exact(value, kMicrosecondsPerDay, target);
  if (target.kind == TypeKind::kDate) return divide_rounding_down(value, kMicrosecondsPerDay);
  return shift_decimal_point(value, target.scale - source.scale, target);
}

/// Converts through text as PostgreSQL does, which rounds once.
template <class Float>
Float convert_decimal(Int128 value, int scale) {
  std::array<char, 64> text{};
  const char* end = fmt::format_to(text.data(), "{}e-{}", value, scale);
  Float result = 0;
  std::from_chars(text.data(), end, result);
  return result;
}

}  // namespace

std::weak_ordering compare_values(const ValueView& left, const ValueView& right) {
  return std::visit(
      [&]<class T>(const T& first) -> std::weak_ordering {
        const T& second = std::get<T>(right);
        if constexpr (std::is_same_v<T, double>) {
          if (first < second) return std::weak_ordering::less;
          if (first > second) return std::weak_ordering::greater;
          return std::isnan(first) <=> std::isnan(second);
        } else {
          return first <=> second;
        }
      },
      left);
}

IntegerRange get_finite_range(Type type) {
  if (type.kind == TypeKind::kDate) return {kFiniteDates.min, kFiniteDates.max};
  if (is_timestamp(type)) return {kFiniteTimestamps.min, kFiniteTimestamps.max};
  if (type.kind == TypeKind::kInterval) return {kMinInt64 + 1, kMaxInt64 - 1};
  return get_integer_range(type);
}

Result<Int128> compute_exact(const Expression& expression, Int128 left, Int128 right) {
  const Type type = expression.type;
  switch (expression.kind) {
    case kAdd:
    case kSubtract:
      return add_exact(expression, left, right);
    case kMultiply:
      return multiply_exact(left, right, type);
    case kQuotientScale:
      return divide_exact(expression, left, right);
    case kAddMonths: {
      if (const int sign = get_infinity_sign(left, type)) return make_infinity(sign, type);
      const auto month_count = static_cast<int32_t>(std::get<int64_t>(expression.values[0]));
      return check_range(add_months(static_cast<int64_t>(left), month_count), type);
    }
    case kDivide:
      if (is_decimal(type)) return divide_exact(expression, left, right);
      [[fallthrough]];
    case kModulo:
      if (right == 0) return make_division_error();
      return check_range(expression.kind == kDivide ? left / right : left % right, type);
    case kNegate:
      if (const int sign = get_infinity_sign(left, type)) return make_infinity(-sign, type);
      return check_range(-left, type);
    case kCast:
      return cast_exact(left, expression.arguments[0].type, type);
    default:
      break;
  }
  ASSIGN_OR_RETURN(const int64_t index, compute_bin_index(expression, static_cast<int64_t>(left)));
  return expression.kind == kMonthNumber ? index : TimeBins(expression).restore_timestamp(index);
}

Result<int64_t> compute_bin_index(const Expression& expression, int64_t timestamp) {
  if (const int sign = get_infinity_sign(timestamp, expression.arguments[0].type)) {
    return make_infinity(sign, expression.type);
  }
  const TimeBins bins(expression);
  const int64_t index = bins.find_index(timestamp);
  if (expression.kind != kMonthNumber)
    RETURN_IF_ERROR(check_range(bins.get_start(index), expression.type));
  return index;
}

Result<void> check_double_result(const Expression& expression, double left, double right,
                                 double result) {
  if (expression.kind == kDivide && right == 0 && !std::isnan(left)) return make_division_error();
  if (!std::isfinite(left) || !std::isfinite(right)) return {};
  const bool can_underflow = expression.kind == kMultiply || expression.kind == kDivide;
  if (std::isinf(result) || (can_underflow && result == 0 && left != 0 && right != 0)) {
    return make_overflow_error(expression.type);
  }
  return {};
}

double cast_exact_to_float(Int128 value, Type source, Type target) {
  if (target.kind == TypeKind::kFloat64) return convert_decimal<double>(value, source.scale);
  if (is_integer(source)) return static_cast<float>(static_cast<int64_t>(value));
  return convert_decimal<float>(value, source.scale);
}

Result<Int128> cast_float_to_exact(double value, Type source, Type target) {
  if (!std::isfinite(value)) return make_overflow_error(target);
  if (is_integer(target)) {
    const double rounded = std::rint(value);
    if (rounded < -0x1p63 || rounded >= 0x1p63) return make_overflow_error(target);
    return check_range(static_cast<int64_t>(rounded), target);
  }
  // PostgreSQL keeps the digits that the source type guarantees.
  const int fraction_digit_count = (source.kind == TypeKind::kFloat32 ? FLT_DIG : DBL_DIG) - 1;
  std::array<char, 32> text{};
  const char* end = std::to_chars(text.begin(), text.end(), std::fabs(value),
                                  std::chars_format::scientific, fraction_digit_count)
                        .ptr;
  int64_t digits = 0;
  const char* next = text.data();
  for (; *next != 'e'; ++next) {
    if (*next != '.') digits = digits * 10 + (*next - '0');
  }
  int exponent = 0;
  std::from_chars(next + (next[1] == '+' ? 2 : 1), end, exponent);
  return shift_decimal_point(value < 0 ? -digits : digits,
                             exponent - fraction_digit_count + target.scale, target);
}

Result<double> cast_to_float32(double value) {
  const auto rounded = static_cast<float>(value);
  if ((std::isinf(rounded) && !std::isinf(value)) || (rounded == 0 && value != 0)) {
    return make_overflow_error({TypeKind::kFloat32});
  }
  return rounded;
}

}  // namespace nyala::exec
