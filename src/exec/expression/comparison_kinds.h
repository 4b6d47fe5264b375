// The algebra of the six comparison kinds.
#pragma once

#include <compare>

#include "exec/scan_plan.h"

namespace nyala::exec {

constexpr bool is_comparison(ExpressionKind kind) {
  return kind >= ExpressionKind::kEqual && kind <= ExpressionKind::kGreaterOrEqual;
}

/// The orderings of (left, right) for which a comparison is true.
struct Comparison {
  bool accepts_less = false;
  bool accepts_equal = false;
  bool accepts_greater = false;

  /// Requires is_comparison(kind).
  static constexpr Comparison make_from_kind(ExpressionKind kind) {
    using enum ExpressionKind;
    return {kind == kNotEqual || kind == kLess || kind == kLessOrEqual,
            kind == kEqual || kind == kLessOrEqual || kind == kGreaterOrEqual,
            kind == kNotEqual || kind == kGreater || kind == kGreaterOrEqual};
  }
  constexpr Comparison swap_operands() const {
    return {accepts_greater, accepts_equal, accepts_less};
  }
  constexpr Comparison negate_result() const {
    return {!accepts_less, !accepts_equal, !accepts_greater};
  }
  constexpr bool is_satisfied(std::weak_ordering order) const {
    return order < 0 ? accepts_less : order == 0 ? accepts_equal : accepts_greater;
  }
};

}  // namespace nyala::exec
