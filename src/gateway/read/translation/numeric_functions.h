// PostgreSQL's arithmetic and rounding as pushed expressions.
#pragma once

#include "gateway/read/translation/operand.h"

namespace nyala {

/// `kind` is kAdd, kSubtract, kMultiply or kModulo. Division is unsupported, because the scale of
/// a numeric quotient depends on the values.
Operand make_decimal_arithmetic(ExpressionKind kind, Operand left, Operand right);

Operand negate_number(Operand operand);
Operand make_absolute_value(Operand operand);

/// Rounds a decimal half away from zero to `scale` fractional digits.
Expression round_decimal(Expression operand, int scale);

enum class Rounding : uint8_t { kDown, kUp, kTowardZero };

/// Returns floor, ceil or trunc of a decimal or a double.
Expression round_to_integer(Rounding rounding, Expression operand);

/// Returns floor, ceil or trunc of the quotient of a decimal and a positive decimal constant.
Expression round_decimal_quotient(Rounding rounding, Expression dividend,
                                  const Expression& divisor);

/// Returns the decimal unscaled_value / 10^scale. It fails for more than 18 digits.
Expression make_scaled_decimal(Expression unscaled_value, int scale);

}  // namespace nyala
