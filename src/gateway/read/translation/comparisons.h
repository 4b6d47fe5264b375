// Comparisons across types. A constant is converted to the type of the other operand, and not the
// reverse, so that key selection and block statistics apply to the column itself.
//
// Operands are two exact numbers, two floating-point numbers, two dates or timestamps (time zones
// already applied), or have the same kind. Collations are the caller's concern.
#pragma once

#include <optional>
#include <span>

#include "gateway/read/translation/constants.h"
#include "gateway/read/translation/expression_algebra.h"

namespace nyala {

/// `kind` is one of the six comparisons.
Expression compare_expressions(ExpressionKind kind, Expression left, Expression right);

/// Removes lossless casts, which do not affect the result of a comparison with a constant.
Expression remove_lossless_casts(Expression operand);

/// Returns the value of `type` that equals the non-NULL `constant`, or nothing if there is none.
std::optional<Value> find_equal_value(Type type, const Expression& constant);
/// The same for a Datum. NULL equals nothing.
std::optional<Value> find_equal_value(Type type, const TypedDatum& constant);

/// Returns a condition that is TRUE exactly where `key` is one of `values`, which are not NULL. For
/// many integers that lie close together, the servers scan their range instead of seeking each.
Expression make_key_filter(Expression key, std::vector<Value> values);

/// Returns operand IN (constants). Requires at least one constant.
Expression make_membership_test(Expression operand, std::span<const Expression> constants);

}  // namespace nyala
