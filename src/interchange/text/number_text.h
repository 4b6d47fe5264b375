// Parsing of numbers.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/data/types.h"
#include "interchange/text/text_format.h"

namespace nyala {

/// The number digits * 10^exponent.
struct DecimalNumber {
  bool is_negative = false;
  /// Without leading or trailing zeros, so empty for zero.
  std::string digits;
  int64_t exponent = 0;
  /// The fractional digits that the text has, with its trailing zeros.
  int64_t scale = 0;

  friend bool operator==(const DecimalNumber&, const DecimalNumber&) = default;
};

/// Accepts a sign or accounting parentheses, groups of three digits and an exponent.
/// `decimal_separator` is '.' or ','.
std::optional<DecimalNumber> scan_number(std::string_view text, char decimal_separator);

/// True if `text` has another value with a decimal comma than with a decimal point, as 1.234 has.
bool is_ambiguous_number(std::string_view text);

/// Requires an integer or decimal type. Returns the unscaled value, and never rounds.
Result<Int128> parse_exact_number(std::string_view text, Type type, NumberStyle style);
/// Requires a decimal type. Returns the unscaled value, with ties rounded away from zero.
Result<Int128> parse_rounded_decimal(std::string_view text, Type type);
/// Returns the number in a form that PostgreSQL's numeric reads with the same scale.
Result<std::string> parse_numeric_text(std::string_view text, NumberStyle style);
/// Requires a floating-point type. Returns its nearest value, or an error outside its range.
Result<double> parse_floating_point(std::string_view text, Type type, NumberStyle style);

}  // namespace nyala
