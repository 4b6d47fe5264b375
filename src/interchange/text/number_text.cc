#include "interchange/text/number_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <charconv>

namespace nyala {
namespace {

constexpr size_t kGroupDigitCount = 3;

std::string_view consume_digits(std::string_view& text) {
  size_t count = 0;
  while (count < text.size() && absl::ascii_isdigit(text[count])) ++count;
  const std::string_view digits = text.substr(0, count);
  text.remove_prefix(count);
  return digits;
}

bool consume_group_separator(std::string_view& text, char decimal_separator) {
  for (const std::string_view separator :
       {decimal_separator == '.' ? "," : ".", " ", "'", "\u00a0", "\u202f", "\u2019"}) {
    if (absl::ConsumePrefix(&text, separator)) return true;
  }
  return false;
}

/// Returns true if the sign is negative.
bool consume_sign(std::string_view& text) {
  return !absl::ConsumePrefix(&text, "+") &&
         (absl::ConsumePrefix(&text, "-") || absl::ConsumePrefix(&text, "\u2212"));
}

template <class Number>
std::optional<Number> parse_standard_form(std::string_view text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

Result<DecimalNumber> read_number(std::string_view text, NumberStyle style) {
  if (style == NumberStyle::kSql) {
    if (text.find_first_not_of("0123456789.+-eE") != std::string_view::npos)
      return make_error(ErrorCode::kInvalidArgument, "expected a number");
    style = NumberStyle::kDecimalPoint;
  } else if (style == NumberStyle::kDetectedPoint) {
    style = text.contains(',') && is_ambiguous_number(text) ? NumberStyle::kUnknown
                                                            : NumberStyle::kDecimalPoint;
  } else if (style == NumberStyle::kDetectedComma) {
    style = text.contains('.') && is_ambiguous_number(text) ? NumberStyle::kUnknown
                                                            : NumberStyle::kDecimalComma;
  }
  const bool has_known_style =
      style == NumberStyle::kDecimalPoint || style == NumberStyle::kDecimalComma;
  const char separator = style == NumberStyle::kDecimalComma ? ',' : '.';
  std::optional<DecimalNumber> number = scan_number(text, separator);
  if (number && (has_known_style || (style == NumberStyle::kPlain && !text.contains(','))))
    return *std::move(number);

  const std::optional<DecimalNumber> alternative = scan_number(text, separator == '.' ? ',' : '.');
  if (!number && !alternative) return make_error(ErrorCode::kInvalidArgument, "expected a number");
  if (has_known_style) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected the decimal separator '{}'; --decimal-separator selects it",
                      separator);
  }
  if (style == NumberStyle::kPlain || (number && alternative && number != alternative)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the separator may mark decimals or thousands; for a CSV file, pass "
                      "--decimal-separator point or --decimal-separator comma");
  }
  return number ? *number : *alternative;
}

template <class Float>
Result<double> parse_float(std::string_view text, Type type, NumberStyle style) {
  const bool is_point_decimal = style == NumberStyle::kPlain ||
                                style == NumberStyle::kDecimalPoint ||
                                style == NumberStyle::kDetectedPoint;
  if (is_point_decimal || !text.contains('.')) {
    if (const auto value = parse_standard_form<Float>(text)) return *value;
  }
  ASSIGN_OR_RETURN(const DecimalNumber number, read_number(text, style));
  const auto value = parse_standard_form<Float>(
      fmt::format("{}0{}e{}", number.is_negative ? "-" : "", number.digits, number.exponent));
  if (!value) return make_error(ErrorCode::kInvalidArgument, "out of range for {}", type);
  return *value;
}

Result<Int128> scale_number(const DecimalNumber& number, Type type) {
  const int64_t zero_count = number.exponent + type.scale;
  if (zero_count < 0) {
    return make_error(ErrorCode::kInvalidArgument, "has more decimal places than {} holds", type);
  }
  if (std::ssize(number.digits) + zero_count > kMaxDecimalPrecision)
    return make_error(ErrorCode::kInvalidArgument, "out of range for {}", type);
  Int128 value = 0;
  for (const char digit : number.digits) value = value * 10 + (digit - '0');
  value *= get_power_of_ten(static_cast<int>(zero_count));
  return number.is_negative ? -value : value;
}

}  // namespace

std::optional<DecimalNumber> scan_number(std::string_view text, char decimal_separator) {
  DecimalNumber number;
  if (text.starts_with('(') && text.ends_with(')')) {
    number.is_negative = true;
    text = text.substr(1, text.size() - 2);
  } else {
    number.is_negative = consume_sign(text);
  }
  std::string& digits = number.digits;
  digits = consume_digits(text);
  const bool may_have_groups =
      !digits.empty() && digits.size() <= kGroupDigitCount && digits[0] != '0';
  while (may_have_groups && !text.empty() && text[0] != decimal_separator &&
         consume_group_separator(text, decimal_separator)) {
    const std::string_view group = consume_digits(text);
    if (group.size() != kGroupDigitCount) return std::nullopt;
    digits += group;
  }
  if (absl::ConsumePrefix(&text, {&decimal_separator, 1})) {
    const std::string_view fraction = consume_digits(text);
    digits += fraction;
    number.exponent = -std::ssize(fraction);
  }
  if (absl::ConsumePrefix(&text, "e") || absl::ConsumePrefix(&text, "E")) {
    const bool is_negative = consume_sign(text);
    const auto exponent = parse_standard_form<int32_t>(consume_digits(text));
    if (!exponent) return std::nullopt;
    number.exponent += is_negative ? -*exponent : *exponent;
  }
  if (digits.empty() || !text.empty()) return std::nullopt;

  number.scale = -number.exponent;
  digits.erase(0, digits.find_first_not_of('0'));
  for (; digits.ends_with('0'); digits.pop_back()) ++number.exponent;
  if (digits.empty()) number.exponent = 0;
  return number;
}

bool is_ambiguous_number(std::string_view text) {
  const std::optional<DecimalNumber> with_comma = scan_number(text, ',');
  if (!with_comma) return false;
  const std::optional<DecimalNumber> with_point = scan_number(text, '.');
  return with_point && with_point != with_comma;
}

Result<Int128> parse_exact_number(std::string_view text, Type type, NumberStyle style) {
  if (type.kind != TypeKind::kDecimal) {
    if (const auto value = parse_standard_form<int64_t>(text)) return *value;
    // A program that writes an integer as 1.000 is rarer than one that means a thousand.
    if (style == NumberStyle::kPlain || style == NumberStyle::kDetectedPoint ||
        style == NumberStyle::kDetectedComma)
      style = NumberStyle::kUnknown;
  }
  ASSIGN_OR_RETURN(const DecimalNumber number, read_number(text, style));
  if (type.kind != TypeKind::kDecimal && text.find_first_of("eE") != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an integer with an exponent may have been rounded; save all its digits");
  }
  return scale_number(number, type);
}

Result<Int128> parse_rounded_decimal(std::string_view text, Type type) {
  ASSIGN_OR_RETURN(DecimalNumber number, read_number(text, NumberStyle::kPlain));
  const int64_t kept_count = std::ssize(number.digits) + number.exponent + type.scale;
  if (kept_count >= std::ssize(number.digits)) return scale_number(number, type);
  if (kept_count < 0) return 0;
  const bool rounds_up = number.digits[kept_count] >= '5';
  number.digits.resize(kept_count);
  number.exponent = -type.scale;
  ASSIGN_OR_RETURN(const Int128 truncated, scale_number(number, type));
  return rounds_up ? truncated + (number.is_negative ? -1 : 1) : truncated;
}

Result<std::string> parse_numeric_text(std::string_view text, NumberStyle style) {
  // NaN and the infinities.
  if (std::ranges::none_of(text, absl::ascii_isdigit)) return std::string(text);
  ASSIGN_OR_RETURN(const DecimalNumber number, read_number(text, style));
  const std::string zeros(number.digits.empty() ? 0 : number.exponent + number.scale, '0');
  return fmt::format("{}0{}{}e{}", number.is_negative ? "-" : "", number.digits, zeros,
                     -number.scale);
}

Result<double> parse_floating_point(std::string_view text, Type type, NumberStyle style) {
  return type.kind == TypeKind::kFloat32 ? parse_float<float>(text, type, style)
                                         : parse_float<double>(text, type, style);
}

}  // namespace nyala
