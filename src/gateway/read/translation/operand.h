// A pushed expression together with its numeric display scale, and the conditional expressions
// that make that scale vary between rows.
#pragma once

#include <optional>
#include <vector>

#include "gateway/read/translation/expression_algebra.h"

namespace nyala {

struct Operand {
  Expression value;
  /// A PostgreSQL numeric carries its own number of fractional digits, so COALESCE(price, 0) is
  /// 1.50 in one row and 0 in another. This kBigintType expression computes that number where it
  /// can differ from value.type.scale.
  std::optional<Expression> display_scale;
};

/// Returns the display scale as an expression, whether or not it varies.
Expression get_display_scale(const Operand& operand);

/// Requires one more result than conditions: the last is the default.
Operand make_case(std::vector<Expression> conditions, std::vector<Operand> results);
Operand make_coalesce(std::vector<Operand> arguments);
/// Returns GREATEST for kGreaterOrEqual and LEAST for kLessOrEqual. NULL arguments are ignored.
Operand make_extremum(ExpressionKind comparison, std::vector<Operand> arguments);

}  // namespace nyala
