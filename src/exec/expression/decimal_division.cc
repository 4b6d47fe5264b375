#include "exec/expression/decimal_division.h"

#include <algorithm>
#include <bit>

#include "exec/expression/time_bins.h"

namespace nyala::exec {
namespace {

constexpr int kSignificantDigitCount = 16;
/// PostgreSQL stores groups of this many decimal digits.
constexpr int kGroupDigitCount = 4;

Int128 get_magnitude(Int128 value) { return value < 0 ? -value : value; }

int count_digits(Int128 magnitude) {
  // 1233 / 4096 is just below log10(2).
  const int estimate = (std::bit_width(static_cast<UInt128>(magnitude)) * 1233) >> 12;
  return estimate + (magnitude >= get_power_of_ten(estimate) ? 1 : 0);
}

/// The number is about value * 10,000^weight.
struct LeadingGroup {
  int weight = 0;
  Int128 value = 0;
};

[[gnu::always_inline]] inline LeadingGroup find_leading_group(const Decimal& number) {
  if (number.unscaled == 0) return {};
  const Int128 magnitude = get_magnitude(number.unscaled);
  const int weight =
      divide_rounding_down(count_digits(magnitude) - 1 - number.scale, kGroupDigitCount);
  const int shift = number.scale + weight * kGroupDigitCount;
  return {weight,
          shift >= 0 ? magnitude / get_power_of_ten(shift) : magnitude * get_power_of_ten(-shift)};
}

}  // namespace

int choose_quotient_scale(const Decimal& dividend, const Decimal& divisor) {
  const LeadingGroup left = find_leading_group(dividend);
  const LeadingGroup right = find_leading_group(divisor);
  const int weight = left.weight - right.weight - (left.value <= right.value ? 1 : 0);
  return std::max(
      {kSignificantDigitCount - weight * kGroupDigitCount, dividend.scale, divisor.scale});
}

std::optional<Int128> divide_decimals(const Decimal& dividend, const Decimal& divisor, int scale) {
  const Int128 denominator = get_magnitude(divisor.unscaled);
  Int128 remainder = get_magnitude(dividend.unscaled);
  Int128 quotient = 0;
  // Long division, with as many digits in each step as the remainder has room for.
  int remaining_digit_count = scale - dividend.scale + divisor.scale;
  do {
    const int step =
        std::clamp(kMaxDecimalPrecision - count_digits(remainder), 0, remaining_digit_count);
    if (step == 0 && remaining_digit_count > 0 && remainder < denominator) return std::nullopt;
    remainder *= get_power_of_ten(step);
    const Int128 digits = remainder / denominator;
    remainder -= digits * denominator;
    if (__builtin_mul_overflow(quotient, get_power_of_ten(step), &quotient) ||
        quotient >= get_power_of_ten(kMaxDecimalPrecision) - digits) {
      return std::nullopt;
    }
    quotient += digits;
    remaining_digit_count -= step;
  } while (remaining_digit_count > 0);
  if (remainder >= denominator - remainder) ++quotient;
  return (dividend.unscaled < 0) != (divisor.unscaled < 0) ? -quotient : quotient;
}

}  // namespace nyala::exec
