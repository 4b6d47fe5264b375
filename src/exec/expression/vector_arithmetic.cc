#include "exec/expression/vector_arithmetic.h"

#include <optional>

#include "common/data/type_categories.h"
#include "exec/expression/math_functions.h"
#include "exec/expression/operand_operations.h"
#include "exec/expression/scalar_operations.h"
#include "exec/expression/time_bins.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

/// The rows that an operation covers, and the memory for its results.
struct Batch {
  const RowSet& rows;
  ScratchArena& arena;
  size_t size = rows.get_batch_size();
};

/// Applies `Result<T> compute(size_t row)` to each row, and stores the results as `Element`.
template <class Element, class Compute>
Result<Operand> map_rows(Batch batch, Layout layout, Compute compute) {
  auto* elements = batch.arena.allocate_array<Element>(batch.size);
  Result<void> status;
  batch.rows.for_each_row([&](size_t row) {
    if (!status) return;
    if (auto result = compute(row)) [[likely]] {
      elements[row] = static_cast<Element>(*result);
    } else {
      status = std::unexpected(std::move(result).error());
    }
  });
  RETURN_IF_ERROR(std::move(status));
  return make_array_operand(elements, layout);
}

template <class Compute>
Result<Operand> map_rows_to_exact(Batch batch, Type type, Compute compute) {
  if (get_physical_type(type) == PhysicalType::kInt64) {
    return map_rows<int64_t>(batch, Layout::kIntegers, compute);
  }
  ASSIGN_OR_RETURN(const Operand wide, map_rows<Int128>(batch, Layout::kWideIntegers, compute));
  return narrow_wide_integers(wide, batch.rows, batch.arena);
}

Operand measure_bounds(Operand values, const RowSet& rows) {
  values.known_bounds = find_bounds(values, rows);
  return values;
}

/// Returns [min, max] if that is within int64_t and the finite values of `type`.
std::optional<Bounds> fit_bounds(Int128 min, Int128 max, Type type) {
  const IntegerRange range = get_finite_range(type);
  if (min < std::max<Int128>(range.min, kMinInt64) ||
      max > std::min<Int128>(range.max, kMaxInt64)) {
    return std::nullopt;
  }
  return Bounds{static_cast<int64_t>(min), static_cast<int64_t>(max)};
}

bool is_finite(const Operand& values, Type type) {
  const Bounds bounds = estimate_bounds(values);
  return !has_infinities(type) || fit_bounds(bounds.min, bounds.max, type).has_value();
}

/// Requires that every result is within `bounds`.
Operand combine_wrapping(ExpressionKind kind, const Operand& left, const Operand& right,
                         Bounds bounds, Batch batch) {
  Operand result = left;
  int64_t shifted_base = 0;
  const bool is_shift =
      right.is_constant() && kind != kMultiply &&
      !(kind == kAdd ? __builtin_add_overflow(left.base, right.base, &shifted_base)
                     : __builtin_sub_overflow(left.base, right.base, &shifted_base));
  if (is_shift && is_valid_base(shifted_base, left.width)) {
    result.base = shifted_base;
  } else {
    const PackedOutput output = allocate_packed(bounds, 4, batch.size, batch.arena);
    combine_integers(kind, resize_elements(left, output.width, batch.size, batch.arena),
                     resize_elements(right, output.width, batch.size, batch.arena), batch.size,
                     output);
    result = output.get_operand();
  }
  result.known_bounds = bounds;
  return result;
}

std::optional<Operand> try_combine(ExpressionKind kind, const Operand& left, const Operand& right,
                                   Type type, Batch batch) {
  const Bounds first = estimate_bounds(left);
  const Bounds second = estimate_bounds(right);
  std::optional<Bounds> bounds;
  if (kind == kAdd) {
    bounds = fit_bounds(Int128{first.min} + second.min, Int128{first.max} + second.max, type);
  } else if (kind == kSubtract) {
    bounds = fit_bounds(Int128{first.min} - second.max, Int128{first.max} - second.min, type);
  } else {
    const auto [min, max] =
        std::minmax({Int128{first.min} * second.min, Int128{first.min} * second.max,
                     Int128{first.max} * second.min, Int128{first.max} * second.max});
    bounds = fit_bounds(min, max, type);
  }
  if (!bounds) return std::nullopt;
  return combine_wrapping(kind, left, right, *bounds, batch);
}

/// Requires that division.origin is where the least of `quotients` starts.
std::optional<Operand> try_divide(const Operand& values, Division division, Bounds quotients,
                                  Batch batch) {
  if (quotients.min == quotients.max) return make_integer_constant(quotients.min);
  if ((Int128{quotients.get_span()} + 1) * division.divisor >= kDividendLimit) return std::nullopt;
  PackedOutput output = allocate_packed(quotients, 4, batch.size, batch.arena);
  output.base = 0;
  divide_integers(values, division, batch.size, output);
  Operand result = output.get_operand();
  result.base = quotients.min;
  result.known_bounds = quotients;
  return result;
}

/// Requires that the least dividend, rounded down to a multiple of `divisor`, is representable.
std::optional<Operand> try_divide_rounding_down(const Operand& values, int64_t divisor,
                                                Batch batch) {
  const Bounds bounds = estimate_bounds(values);
  const Bounds quotients{divide_rounding_down(bounds.min, divisor),
                         divide_rounding_down(bounds.max, divisor)};
  return try_divide(values, {quotients.min * divisor, 0, divisor}, quotients, batch);
}

std::optional<Operand> try_divide_truncating(const Expression& expression, const Operand& left,
                                             const Operand& right, Batch batch) {
  const Bounds bounds = estimate_bounds(left);
  const int64_t divisor = right.base;
  if (!right.is_constant() || divisor <= 0 || divisor >= kDividendLimit / 2) return std::nullopt;
  const Bounds quotients{bounds.min / divisor, bounds.max / divisor};
  const Bounds remainders{bounds.min < 0 ? 1 - divisor : 0, divisor - 1};
  const Bounds results = expression.kind == kDivide ? quotients : remainders;
  if (!fit_bounds(results.min, results.max, expression.type)) return std::nullopt;
  const std::optional<Operand> quotient =
      try_divide(left, {quotients.min * divisor, divisor - 1, divisor}, quotients, batch);
  if (!quotient || expression.kind == kDivide) return quotient;
  const Bounds products{quotients.min * divisor, quotients.max * divisor};
  return combine_wrapping(kSubtract, left,
                          combine_wrapping(kMultiply, *quotient, right, products, batch),
                          remainders, batch);
}

std::optional<Operand> try_cast(const Operand& values, Type source, Type target, Batch batch) {
  if (target.kind == TypeKind::kDate) {
    return try_divide_rounding_down(values, kMicrosecondsPerDay, batch);
  }
  if (source.kind == TypeKind::kDate) {
    return try_combine(kMultiply, values, make_integer_constant(kMicrosecondsPerDay), target,
                       batch);
  }
  const int exponent = target.scale - source.scale;
  if (exponent < 0 || exponent > kMaxInt64DecimalPrecision) return std::nullopt;
  const auto power = static_cast<int64_t>(get_power_of_ten(exponent));
  return exponent == 0
             ? try_combine(kAdd, values, make_integer_constant(0), target, batch)
             : try_combine(kMultiply, values, make_integer_constant(power), target, batch);
}

/// Returns nothing if the known bounds do not rule out the special cases.
std::optional<Operand> try_compute_integers(const Expression& expression, const Operand& left,
                                            const Operand& right, Batch batch) {
  const Type left_type = expression.arguments.front().type;
  const bool is_unary = expression.arguments.size() == 1;
  if (!is_finite(left, left_type) ||
      (!is_unary && !is_finite(right, expression.arguments[1].type))) {
    return std::nullopt;
  }
  switch (expression.kind) {
    case kNegate:
      return try_combine(kSubtract, make_integer_constant(0), left, expression.type, batch);
    case kCast:
      return try_cast(left, left_type, expression.type, batch);
    case kDivide:
      if (is_decimal(expression.type)) return std::nullopt;
      [[fallthrough]];
    case kModulo:
      return try_divide_truncating(expression, left, right, batch);
    case kQuotientScale:
    case kAddMonths:
      return std::nullopt;
    default:
      return try_combine(expression.kind, left, right, expression.type, batch);
  }
}

Result<Operand> compute_exact_rows(const Expression& expression, const Operand& left,
                                   const Operand& right, Batch batch) {
  if (left.is_packed() && right.is_packed()) {
    if (auto result = try_compute_integers(expression, left, right, batch)) return *result;
    if (auto result = try_compute_integers(expression, measure_bounds(left, batch.rows),
                                           measure_bounds(right, batch.rows), batch)) {
      return *result;
    }
  }
  return map_rows_to_exact(batch, expression.type, [&](size_t row) {
    return compute_exact(expression, left.get_wide_integer(row), right.get_wide_integer(row));
  });
}

Result<Operand> compute_double_rows(const Expression& expression, const Operand& left,
                                    const Operand& right, Batch batch) {
  DoubleOperation operation{expression.kind, expression.type.kind == TypeKind::kFloat32,
                            get_double_array(left, batch.size, batch.arena)};
  operation.right = expression.arguments.size() == 1
                        ? operation.left
                        : get_double_array(right, batch.size, batch.arena);
  auto* results = batch.arena.allocate_array<double>(batch.size);
  RowSet suspect_rows = batch.rows;
  combine_doubles(operation, results, suspect_rows);
  Result<void> status;
  suspect_rows.for_each_row([&](size_t row) {
    if (!status) return;
    status =
        check_double_result(expression, operation.left[row], operation.right[row], results[row]);
  });
  RETURN_IF_ERROR(std::move(status));
  return make_array_operand(results, Layout::kDoubles);
}

/// True if one division of doubles converts the values with a single rounding.
bool is_convertible_by_division(const Operand& values, Type source, const RowSet& rows) {
  constexpr int kMaxExactPowerOfTen = 22;
  constexpr Bounds kExactDoubles{-(int64_t{1} << 53), int64_t{1} << 53};
  if (!values.is_packed() || source.scale > kMaxExactPowerOfTen) return false;
  return source.scale == 0 || kExactDoubles.contains_bounds(estimate_bounds(values)) ||
         kExactDoubles.contains_bounds(find_bounds(values, rows));
}

Result<Operand> cast_floats(const Operand& values, Type source, Type target, Batch batch) {
  if (!is_float(target)) {
    return map_rows_to_exact(batch, target, [&](size_t row) {
      return cast_float_to_exact(values.get_double(row), source, target);
    });
  }
  if (target.kind == TypeKind::kFloat64 && is_convertible_by_division(values, source, batch.rows)) {
    auto* doubles = batch.arena.allocate_array<double>(batch.size);
    convert_to_doubles(values, static_cast<double>(get_power_of_ten(source.scale)), batch.size,
                       doubles);
    return make_array_operand(doubles, Layout::kDoubles);
  }
  return map_rows<double>(batch, Layout::kDoubles, [&](size_t row) -> Result<double> {
    if (is_float(source)) return cast_to_float32(values.get_double(row));
    return cast_exact_to_float(values.get_wide_integer(row), source, target);
  });
}

/// Maps each timestamp to its day, and the day to its bin through a table.
std::optional<Operand> try_find_month_indexes(const TimeBins& bins, const Operand& timestamps,
                                              Bounds indexes, Batch batch) {
  const std::optional<Operand> days =
      try_divide_rounding_down(timestamps, kMicrosecondsPerDay, batch);
  if (!days) return std::nullopt;
  const Bounds day_bounds = estimate_bounds(*days);
  const size_t day_count = day_bounds.get_span() + 1;
  const std::span table(batch.arena.allocate_array<uint32_t>(day_count), day_count);
  size_t begin = 0;
  for (int64_t index = indexes.min; index <= indexes.max; ++index) {
    const auto end = static_cast<size_t>(std::min<Int128>(
        bins.get_start(index + 1) / kMicrosecondsPerDay - day_bounds.min, day_count));
    std::ranges::fill(table.subspan(begin, end - begin), index - indexes.min);
    begin = end;
  }
  auto* elements = batch.arena.allocate_array<uint32_t>(batch.size);
  scale_integers(*days, {day_bounds.min}, batch.rows, elements);
  look_up_indexes(make_array_operand(elements), table, batch.size, elements);
  return Operand{
      .width = sizeof(uint32_t), .base = indexes.min, .data = elements, .known_bounds = indexes};
}

std::optional<Operand> try_find_bin_indexes(const TimeBins& bins, const Operand& timestamps,
                                            Batch batch) {
  const Bounds bounds = timestamps.known_bounds;
  if (!kFiniteTimestamps.contains_bounds(bounds)) return std::nullopt;
  const Bounds indexes{bins.find_index(bounds.min), bins.find_index(bounds.max)};
  const Int128 first_start = bins.get_start(indexes.min);
  if (first_start < kFiniteTimestamps.min) return std::nullopt;
  if (indexes.min == indexes.max) return make_integer_constant(indexes.min);
  if (!bins.has_fixed_stride()) return try_find_month_indexes(bins, timestamps, indexes, batch);
  return try_divide(timestamps, {static_cast<int64_t>(first_start), 0, bins.get_stride()}, indexes,
                    batch);
}

Result<Operand> compute_bin_starts(const Expression& expression, const Operand& indexes,
                                   Batch batch) {
  const TimeBins bins(expression);
  const Bounds bounds = estimate_bounds(indexes);
  if (indexes.is_constant()) return make_integer_constant(bins.restore_timestamp(bounds.min));
  if (!bins.has_fixed_stride() || bounds.min == kMinInt64) {
    return map_rows<int64_t>(batch, Layout::kIntegers, [&](size_t row) -> Result<int64_t> {
      return bins.restore_timestamp(indexes.get_integer(row));
    });
  }
  Operand starts = combine_wrapping(kMultiply, indexes, make_integer_constant(bins.get_stride()),
                                    kAllIntegers, batch);
  starts.base = bins.restore_timestamp(0);
  starts.known_bounds = {bins.restore_timestamp(bounds.min), bins.restore_timestamp(bounds.max)};
  return starts;
}

}  // namespace

Result<Operand> compute_operation(const Expression& expression, const Operand& left,
                                  const Operand& right, const RowSet& rows, ScratchArena& arena) {
  const Batch batch{rows, arena};
  const Type source = expression.arguments[0].type;
  if (expression.kind == kMathFunction) {
    return compute_math_function(expression, left, right, rows, arena);
  }
  if (expression.kind == kMonthNumber) return compute_bin_indexes(expression, left, rows, arena);
  if (expression.kind == kDateBin || expression.kind == kMonthBin) {
    ASSIGN_OR_RETURN(const Operand indexes, compute_bin_indexes(expression, left, rows, arena));
    return compute_bin_starts(expression, indexes, batch);
  }
  if (!is_float(source) && !is_float(expression.type)) {
    return compute_exact_rows(expression, left, right, batch);
  }
  if (expression.kind == kCast) return cast_floats(left, source, expression.type, batch);
  return compute_double_rows(expression, left, right, batch);
}

Result<Operand> compute_bin_indexes(const Expression& expression, const Operand& timestamps,
                                    const RowSet& rows, ScratchArena& arena) {
  const Batch batch{rows, arena};
  if (auto indexes =
          try_find_bin_indexes(TimeBins(expression), measure_bounds(timestamps, rows), batch)) {
    return *indexes;
  }
  return map_rows<int64_t>(batch, Layout::kIntegers, [&](size_t row) {
    return compute_bin_index(expression, timestamps.get_integer(row));
  });
}

}  // namespace nyala::exec
