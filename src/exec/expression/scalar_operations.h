// PostgreSQL's arithmetic, casts and ordering for single values that are not NULL. The vectorized
// code calls these for the rows that it cannot prove to be free of special cases.
//
// An "exact" value here is any value of physical type kInt64 or kInt128.
#pragma once

#include <compare>

#include "common/result.h"
#include "exec/expression/operand.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// Requires the same alternative, and not NULL.
std::weak_ordering compare_values(const ValueView& left, const ValueView& right);

/// The values that a computation of an exact type may return, without the infinities.
IntegerRange get_finite_range(Type type);

/// Applies an operation whose arguments and result are exact. A unary one ignores `right`.
Result<Int128> compute_exact(const Expression& expression, Int128 left, Int128 right);

/// The index in TimeBins of a kDateBin, kMonthBin or kMonthNumber. An infinity is its own index.
Result<int64_t> compute_bin_index(const Expression& expression, int64_t timestamp);

/// Checks the result of a floating point operation, already rounded to its type.
Result<void> check_double_result(const Expression& expression, double left, double right,
                                 double result);

double cast_exact_to_float(Int128 value, Type source, Type target);
Result<Int128> cast_float_to_exact(double value, Type source, Type target);
Result<double> cast_to_float32(double value);

}  // namespace nyala::exec
