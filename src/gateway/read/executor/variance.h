// Finishes variance and standard deviation as PostgreSQL does. Requires PostgreSQL mode.
#pragma once

#include <optional>

#include "gateway/postgres.h"

namespace nyala {

struct VarianceKind {
  /// Divides by one less than the count.
  bool is_sample = false;
  bool is_standard_deviation = false;
};

/// Returns nothing if `name` is not that of such an aggregate.
std::optional<VarianceKind> find_variance_kind(std::string_view name);

/// These require a positive count. The sums of the first are numerics.
NullableDatum compute_numeric_variance(VarianceKind kind, int64_t count, Datum sum,
                                       Datum sum_of_squares);
NullableDatum compute_float_variance(VarianceKind kind, int64_t count, double squared_deviation);

}  // namespace nyala
