#include "gateway/read/executor/variance.h"

#include <cmath>

extern "C" {
#include <utils/numeric.h>
}

namespace nyala {
namespace {

Datum make_numeric(int64_t value) { return NumericGetDatum(int64_to_numeric(value)); }

Datum multiply_numerics(Datum left, Datum right) {
  return DirectFunctionCall2(numeric_mul, left, right);
}

/// Returns the square root with the scale of `square`, which numeric_sqrt would raise.
Datum compute_square_root(Datum square) {
  const int scale = DatumGetInt32(DirectFunctionCall1(numeric_scale, square));
  // A root below 10^19 is farther than this from a tie, so rounding twice does no harm.
  const int working_scale = 2 * scale + 25;
  const Datum root = DirectFunctionCall1(
      numeric_sqrt, DirectFunctionCall2(numeric_round, square, Int32GetDatum(working_scale)));
  return DirectFunctionCall2(numeric_round, root, Int32GetDatum(scale));
}

}  // namespace

std::optional<VarianceKind> find_variance_kind(std::string_view name) {
  if (name == "variance" || name == "var_samp") return VarianceKind{true, false};
  if (name == "stddev" || name == "stddev_samp") return VarianceKind{true, true};
  if (name == "var_pop") return VarianceKind{false, false};
  if (name == "stddev_pop") return VarianceKind{false, true};
  return std::nullopt;
}

NullableDatum compute_numeric_variance(VarianceKind kind, int64_t count, Datum sum,
                                       Datum sum_of_squares) {
  const int64_t degrees_of_freedom = count - (kind.is_sample ? 1 : 0);
  if (degrees_of_freedom == 0) return {.value = 0, .isnull = true};
  const Datum numerator =
      DirectFunctionCall2(numeric_sub, multiply_numerics(make_numeric(count), sum_of_squares),
                          multiply_numerics(sum, sum));
  const Datum zero = make_numeric(0);
  if (DatumGetBool(DirectFunctionCall2(numeric_le, numerator, zero))) return {zero};
  const Datum variance =
      DirectFunctionCall2(numeric_div, numerator,
                          multiply_numerics(make_numeric(count), make_numeric(degrees_of_freedom)));
  return {kind.is_standard_deviation ? compute_square_root(variance) : variance};
}

NullableDatum compute_float_variance(VarianceKind kind, int64_t count, double squared_deviation) {
  const int64_t degrees_of_freedom = count - (kind.is_sample ? 1 : 0);
  if (degrees_of_freedom == 0) return {.value = 0, .isnull = true};
  const double variance = squared_deviation / static_cast<double>(degrees_of_freedom);
  return {Float8GetDatum(kind.is_standard_deviation ? std::sqrt(variance) : variance)};
}

}  // namespace nyala
