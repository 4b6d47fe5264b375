#include "common/data/numeric_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>

namespace nyala {
namespace {

/// The digits of PostgreSQL's numeric before and after the decimal point.
constexpr int64_t kMaxIntegerDigitCount = 131072;
constexpr int64_t kMaxFractionDigitCount = 16383;

/// Multiplies the integer `digits` by 10^exponent, and rounds ties up.
void shift_digits(std::string& digits, int64_t exponent) {
  if (exponent >= 0) {
    digits.append(exponent, '0');
    return;
  }
  const int64_t kept_count = std::ssize(digits) + exponent;
  const bool rounds_up = kept_count >= 0 && digits[kept_count] >= '5';
  digits = '0' + digits.substr(0, std::max<int64_t>(kept_count, 0));
  if (!rounds_up) return;
  auto digit = digits.rbegin();
  for (; *digit == '9'; ++digit) *digit = '0';
  ++*digit;
}

}  // namespace

std::optional<std::string> format_numeric(bool is_negative, std::string digits, int64_t scale) {
  digits.erase(0, digits.find_first_not_of('0'));
  if (scale > kMaxFractionDigitCount || std::ssize(digits) - scale > kMaxIntegerDigitCount)
    return std::nullopt;
  const bool is_zero = digits.empty();
  if (scale < 0 && !is_zero) digits.append(-scale, '0');
  scale = std::max<int64_t>(scale, 0);
  digits.insert(0, std::max<int64_t>(scale + 1 - std::ssize(digits), 0), '0');
  if (scale > 0) digits.insert(digits.size() - scale, 1, '.');
  if (is_negative && !is_zero) digits.insert(0, 1, '-');
  return digits;
}

Result<std::string> make_canonical_numeric(std::string_view text, std::optional<uint32_t> precision,
                                           int scale) {
  const auto reject_overflow = [&] {
    return make_error(ErrorCode::kInvalidArgument, "the number is out of range for numeric{}",
                      precision ? fmt::format("({},{})", *precision, scale) : "");
  };
  text = absl::StripAsciiWhitespace(text);
  if (absl::EqualsIgnoreCase(text, "nan")) return "NaN";
  const bool is_negative = absl::ConsumePrefix(&text, "-");
  if (!is_negative) absl::ConsumePrefix(&text, "+");
  if (absl::EqualsIgnoreCase(text, "infinity") || absl::EqualsIgnoreCase(text, "inf")) {
    if (precision) return reject_overflow();
    return is_negative ? "-Infinity" : "Infinity";
  }
  std::string digits(text.substr(0, text.find_first_of("eE")));
  text.remove_prefix(digits.size());
  int64_t input_scale = 0;
  if (const size_t point_offset = digits.find('.'); point_offset != std::string::npos) {
    digits.erase(point_offset, 1);
    input_scale = static_cast<int64_t>(digits.size() - point_offset);
  }
  int32_t exponent = 0;
  if (digits.empty() || !std::ranges::all_of(digits, absl::ascii_isdigit) ||
      std::ranges::any_of(text, absl::ascii_isspace) ||
      (!text.empty() && !absl::SimpleAtoi(text.substr(1), &exponent))) {
    return make_error(ErrorCode::kInvalidArgument, "expected a number such as -1.50, 2e10 or NaN");
  }
  input_scale -= exponent;
  std::optional<std::string> output = format_numeric(is_negative, digits, input_scale);
  if (output && precision) {
    shift_digits(digits, scale - input_scale);
    digits.erase(0, digits.find_first_not_of('0'));
    if (digits.size() > *precision) return reject_overflow();
    output = format_numeric(is_negative, std::move(digits), scale);
  }
  if (!output) return reject_overflow();
  return *std::move(output);
}

}  // namespace nyala
