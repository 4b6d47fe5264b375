#include "exec/expression/decimal_text.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>

namespace nyala::exec {
namespace {

std::optional<Decimal> check_range(Int128 unscaled, int scale) {
  constexpr Int128 kLimit = get_power_of_ten(kMaxDecimalPrecision);
  if (unscaled >= kLimit || unscaled <= -kLimit || scale > kMaxDecimalPrecision)
    return std::nullopt;
  return Decimal{unscaled, scale};
}

/// Requires that `Integer` holds the digits.
template <class Integer>
std::optional<Decimal> parse_digits(std::string_view text, bool is_negative) {
  Integer magnitude = 0;
  int scale = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    if (const auto digit = static_cast<uint8_t>(text[index] - '0'); digit <= 9) {
      if (sizeof(Integer) == sizeof(Int128) &&
          magnitude >= get_power_of_ten(kMaxDecimalPrecision - 1))
        return std::nullopt;
      magnitude = magnitude * 10 + digit;
    } else if (text[index] == '.') {
      scale = static_cast<int>(text.size() - index - 1);
    } else {
      return std::nullopt;
    }
  }
  return check_range(is_negative ? -magnitude : magnitude, scale);
}

}  // namespace

std::optional<Decimal> parse_decimal(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative ? 1 : 0);
  if (text.empty()) return std::nullopt;
  return text.size() <= kMaxInt64DecimalPrecision ? parse_digits<int64_t>(text, is_negative)
                                                  : parse_digits<Int128>(text, is_negative);
}

char* format_decimal(const Decimal& number, char* output) {
  if (number.unscaled < 0) *output++ = '-';
  const Int128 magnitude = number.unscaled < 0 ? -number.unscaled : number.unscaled;
  std::array<char, kMaxDecimalTextBytes> digits;
  char* const end =
      magnitude <= UINT64_MAX
          ? fmt::format_to(digits.data(), FMT_COMPILE("{}"), static_cast<uint64_t>(magnitude))
          : fmt::format_to(digits.data(), FMT_COMPILE("{}"), magnitude);
  char* const fraction = end - std::min<ptrdiff_t>(number.scale, end - digits.data());
  if (fraction == digits.data()) *output++ = '0';
  output = std::copy(digits.data(), fraction, output);
  if (number.scale == 0) return output;
  *output++ = '.';
  return std::copy(fraction, end, std::fill_n(output, number.scale - (end - fraction), '0'));
}

std::optional<Decimal> rescale_decimal(const Decimal& number, int scale) {
  if (scale == number.scale) return number;
  if (scale < number.scale) {
    const Int128 unit = get_power_of_ten(number.scale - scale);
    return Decimal{(number.unscaled + (number.unscaled < 0 ? -unit : unit) / 2) / unit, scale};
  }
  Int128 unscaled = 0;
  if (__builtin_mul_overflow(number.unscaled, get_power_of_ten(scale - number.scale), &unscaled))
    return std::nullopt;
  return check_range(unscaled, scale);
}

std::optional<Decimal> combine_decimals(ExpressionKind kind, const Decimal& left,
                                        const Decimal& right) {
  using enum ExpressionKind;
  Int128 result = 0;
  if (kind == kMultiply) {
    if (__builtin_mul_overflow(left.unscaled, right.unscaled, &result)) return std::nullopt;
    return check_range(result, left.scale + right.scale);
  }
  if ((kind == kDivide || kind == kModulo) && right.unscaled == 0) return std::nullopt;
  if (kind == kDivide) {
    const int scale = choose_quotient_scale(left, right);
    return divide_decimals(left, right, scale).and_then([&](Int128 quotient) {
      return check_range(quotient, scale);
    });
  }
  const int scale = std::max(left.scale, right.scale);
  const std::optional<Decimal> first = rescale_decimal(left, scale);
  const std::optional<Decimal> second = rescale_decimal(right, scale);
  if (!first || !second) return std::nullopt;
  if (kind == kModulo) return Decimal{first->unscaled % second->unscaled, scale};
  if (__builtin_add_overflow(first->unscaled, kind == kAdd ? second->unscaled : -second->unscaled,
                             &result))
    return std::nullopt;
  return check_range(result, scale);
}

}  // namespace nyala::exec
