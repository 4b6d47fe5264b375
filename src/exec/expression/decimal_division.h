// PostgreSQL's division of numerics, whose number of fractional digits depends on the values.
#pragma once

#include <optional>

#include "common/data/types.h"

namespace nyala::exec {

/// unscaled * 10^-scale, with at most kMaxDecimalPrecision digits.
struct Decimal {
  Int128 unscaled = 0;
  int scale = 0;
};

/// Returns the fractional digits of the quotient: enough for 16 significant digits by an estimate
/// from the leading base-10,000 digits, and at least those of each operand.
int choose_quotient_scale(const Decimal& dividend, const Decimal& divisor);

/// Returns the quotient times 10^scale, rounded half away from zero, or nothing if it or an
/// intermediate value has too many digits. Requires a divisor other than 0, and
/// scale >= dividend.scale.
std::optional<Int128> divide_decimals(const Decimal& dividend, const Decimal& divisor, int scale);

}  // namespace nyala::exec
