// Arithmetic on the texts of numerics, each of which has its own scale. A function returns nothing
// if an operand or its result is not finite, or has more than kMaxDecimalPrecision digits.
#pragma once

#include <optional>
#include <string_view>

#include "common/data/expression.h"
#include "exec/expression/decimal_division.h"

namespace nyala::exec {

/// Includes a sign, a leading zero and the point.
inline constexpr size_t kMaxDecimalTextBytes = kMaxDecimalPrecision + 3;

std::optional<Decimal> parse_decimal(std::string_view text);
/// Writes at most kMaxDecimalTextBytes, and returns their end.
char* format_decimal(const Decimal& number, char* output);

/// Rounds half away from zero. Requires 0 <= scale <= kMaxDecimalPrecision.
std::optional<Decimal> rescale_decimal(const Decimal& number, int scale);
/// `kind` is one of kAdd to kModulo. The result has PostgreSQL's scale, and is absent for a divisor
/// of 0.
std::optional<Decimal> combine_decimals(ExpressionKind kind, const Decimal& left,
                                        const Decimal& right);

}  // namespace nyala::exec
