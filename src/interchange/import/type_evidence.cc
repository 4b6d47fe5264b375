#include "interchange/import/type_evidence.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>

#include "interchange/text/datetime_text.h"
#include "interchange/text/number_text.h"

namespace nyala {
namespace {

/// A double keeps every decimal number of this many digits.
constexpr int64_t kDoubleDigitCount = 15;
/// The greatest precision that is stored in 64 bits.
constexpr uint8_t kShortDecimalPrecision = 18;

bool is_exact_double(const DecimalNumber& number) {
  if (std::ssize(number.digits) <= kDoubleDigitCount && std::abs(number.exponent) < 290)
    return true;
  double value = 0;
  const std::string text =
      fmt::format("{}0{}e{}", number.is_negative ? "-" : "", number.digits, number.exponent);
  return absl::SimpleAtod(text, &value) && scan_number(fmt::to_string(value), '.') == number;
}

bool is_non_finite(std::string_view text) {
  constexpr std::array<std::string_view, 8> kSpellings = {"NaN", "nan",  "Infinity", "-Infinity",
                                                          "inf", "-inf", "Inf",      "-Inf"};
  return std::ranges::contains(kSpellings, text);
}

bool is_uuid(std::string_view text) {
  constexpr std::string_view kLayout = "00000000-0000-0000-0000-000000000000";
  return std::ranges::equal(text, kLayout, [](char character, char expected) {
    return expected == '-' ? character == '-' : absl::ascii_isxdigit(character);
  });
}

}  // namespace

bool TypeEvidence::observe_value(std::string_view text, const TextConventions& conventions) {
  if (conventions.origin != TextOrigin::kString) {
    text = absl::StripAsciiWhitespace(text);
    if (text.empty() || observe_number(text, conventions)) return true;
    const bool is_boolean =
        absl::EqualsIgnoreCase(text, "true") || absl::EqualsIgnoreCase(text, "false");
    if (is_boolean || is_non_finite(text)) {
      properties_ |= is_boolean ? kBoolean : kNonFinite;
      // In a CSV column without numbers, "Inf" may be a word.
      if (!is_boolean && conventions.origin == TextOrigin::kTyped) properties_ |= kNumber;
      return true;
    }
  }
  if (observe_datetime(text, conventions)) return true;
  const bool is_typed = is_uuid(text);
  properties_ |= is_typed ? kUuid : kText;
  return is_typed;
}

bool TypeEvidence::observe_number(std::string_view text, const TextConventions& conventions) {
  std::string_view magnitude = absl::StripPrefix(text, "-");
  const std::string_view exponent =
      magnitude.substr(std::min(magnitude.find_first_of("eE"), magnitude.size()));
  magnitude.remove_suffix(exponent.size());
  const bool has_comma = conventions.number_style
                             ? conventions.number_style == NumberStyle::kDecimalComma
                             : conventions.allows_decimal_comma && magnitude.contains(',');
  const char separator = has_comma ? ',' : '.';
  const std::string_view integer = magnitude.substr(0, magnitude.find(separator));
  const int64_t scale = std::max<int64_t>(std::ssize(magnitude) - std::ssize(integer) - 1, 0);
  // These are codes more often than numbers: 007, +4930123, 601 234 567, (12), 1. and 12E3.
  if (integer.empty() || !absl::ascii_isdigit(integer[0]) ||
      (integer[0] == '0' && integer.size() > 1) || magnitude.ends_with(separator) ||
      integer.find_first_not_of(conventions.number_style ? "0123456789.," : "0123456789") !=
          std::string_view::npos ||
      (conventions.origin == TextOrigin::kUntyped && !exponent.empty() && scale == 0 &&
       exponent.find_first_of("+-") == std::string_view::npos)) {
    return false;
  }
  const std::optional<DecimalNumber> number = scan_number(text, separator);
  if (!number) return false;

  properties_ |= kNumber;
  if (scale > 0) properties_ |= kNonInteger | (has_comma ? kDecimalComma : kDecimalPoint);
  if (!exponent.empty()) properties_ |= kNonInteger | kExponent;
  if (number->is_negative && number->digits.empty()) properties_ |= kNonInteger;
  if (!is_exact_double(*number)) properties_ |= kInexactAsDouble;
  // Programs print a whole double as 2.0.
  if (conventions.origin == TextOrigin::kUntyped && exponent.empty() && scale > 1 &&
      magnitude.ends_with('0')) {
    properties_ |= kTrailingZero;
  }
  const int64_t integer_digit_count = std::ssize(number->digits) + number->exponent;
  if (integer_digit_count > kShortDecimalPrecision) {
    const Result<Int128> value = parse_exact_number(
        text, {TypeKind::kInt64}, conventions.number_style.value_or(NumberStyle::kPlain));
    if (!value || *value < INT64_MIN || *value > INT64_MAX) properties_ |= kBeyondInt64;
  }
  max_integer_digit_count_ = std::max(max_integer_digit_count_, integer_digit_count);
  if (scale > 0) min_scale_ = std::min(min_scale_, scale);
  max_scale_ = std::max(max_scale_, exponent.empty() ? scale : -number->exponent);
  return true;
}

bool TypeEvidence::observe_datetime(std::string_view text, const TextConventions& conventions) {
  const std::optional<TypeKind> kind = classify_datetime(text);
  if (!kind) return false;
  properties_ |= kind == TypeKind::kDate        ? kDate
                 : kind == TypeKind::kTimestamp ? kLocalTime
                                                : kInstant;
  if (kind != TypeKind::kTimestampTz && !conventions.has_time_zone) properties_ |= kUnknownZone;
  return true;
}

void TypeEvidence::merge_evidence(const TypeEvidence& other) {
  properties_ |= other.properties_;
  max_integer_digit_count_ = std::max(max_integer_digit_count_, other.max_integer_digit_count_);
  min_scale_ = std::min(min_scale_, other.min_scale_);
  max_scale_ = std::max(max_scale_, other.max_scale_);
}

Type TypeEvidence::choose_number_type(bool is_key) const {
  const auto has_property = [&](uint32_t mask) { return (properties_ & mask) != 0; };
  const bool is_integer = !has_property(kNonInteger | kNonFinite);
  if (is_integer && !has_property(kBeyondInt64)) return {TypeKind::kInt64};
  if ((is_key && !is_integer) || (has_property(kDecimalPoint) && has_property(kDecimalComma)))
    return {TypeKind::kText};
  if (!is_integer && !has_property(kInexactAsDouble | kTrailingZero)) return {TypeKind::kFloat64};
  // Trailing zeros beside other lengths may tell values apart, as in the versions 1.1 and 1.10.
  const int64_t digit_count = max_integer_digit_count_ + max_scale_;
  if (has_property(kNonFinite) || digit_count > kMaxDecimalPrecision ||
      (has_property(kTrailingZero) && min_scale_ != max_scale_)) {
    return {TypeKind::kText};
  }
  return {TypeKind::kDecimal,
          digit_count <= kDoubleDigitCount ? kShortDecimalPrecision : uint8_t{kMaxDecimalPrecision},
          static_cast<uint8_t>(max_scale_)};
}

Type TypeEvidence::choose_type(bool is_key) const {
  const uint32_t kinds = properties_ & kKindMask;
  if ((kinds & ~kNonFinite) == kNumber) return choose_number_type(is_key);
  if (kinds == kBoolean) return {TypeKind::kBoolean};
  if (kinds == kUuid) return {TypeKind::kUuid};
  if (kinds == kDate) return {TypeKind::kDate};
  if ((kinds & ~kDate) == kLocalTime) return {TypeKind::kTimestamp};
  if ((kinds & ~(kDate | kLocalTime)) == kInstant && (properties_ & kUnknownZone) == 0)
    return {TypeKind::kTimestampTz};
  return {TypeKind::kText};
}

}  // namespace nyala
