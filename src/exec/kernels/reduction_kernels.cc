// The kernels of kernels.h that reduce a row set to one value.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/reduction_kernels.cc"
#include <hwy/foreach_target.h>

#include "exec/kernels/kernel_support-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nyala::exec::HWY_NAMESPACE {

/// Requires a width above 0 and at least one row. A side that is not requested is unspecified.
template <bool kFindsMin, bool kFindsMax>
Bounds find_extremes(const Operand& values, const RowSet& rows) {
  return visit_width(values.width, [&]<class Element>(Element) HWY_ATTR {
    // Only 8-byte elements can wrap, so only they need the base before they are compared.
    constexpr bool kAddsBase = sizeof(Element) == 8;
    using Lane = std::conditional_t<kAddsBase, int64_t, Element>;
    using V = hn::Vec<Tag<Lane>>;
    const Tag<Lane> tag;
    const auto* elements = static_cast<const Lane*>(values.data);
    const V base = broadcast_integer(tag, kAddsBase ? values.base : 0);
    const V highest = hn::Set(tag, hwy::LimitsMax<Lane>());
    const V lowest = hn::Set(tag, hwy::LimitsMin<Lane>());
    V minimums[kUnrollCount] = {highest, highest, highest, highest};
    V maximums[kUnrollCount] = {lowest, lowest, lowest, lowest};
    for_each_masked_vector(tag, rows, [&](size_t row, auto mask, size_t index) HWY_ATTR {
      V value = hn::LoadU(tag, elements + row);
      if (kAddsBase) value = hn::Add(value, base);
      if (kFindsMin)
        minimums[index] = hn::MaskedMinOr(minimums[index], mask, minimums[index], value);
      if (kFindsMax)
        maximums[index] = hn::MaskedMaxOr(maximums[index], mask, maximums[index], value);
    });
    const V min = hn::Min(hn::Min(minimums[0], minimums[1]), hn::Min(minimums[2], minimums[3]));
    const V max = hn::Max(hn::Max(maximums[0], maximums[1]), hn::Max(maximums[2], maximums[3]));
    const int64_t offset = kAddsBase ? 0 : values.base;
    return Bounds{offset + hn::ReduceMin(tag, min), offset + hn::ReduceMax(tag, max)};
  });
}

int64_t find_min(const Operand& values, const RowSet& rows) {
  return find_extremes<true, false>(values, rows).min;
}

int64_t find_max(const Operand& values, const RowSet& rows) {
  return find_extremes<false, true>(values, rows).max;
}

Bounds find_bounds(const Operand& values, const RowSet& rows) {
  return find_extremes<true, true>(values, rows);
}

/// Returns the sums of the low and of the high halves of the `Lane` lanes in the masked vectors.
/// The total wraps, but its low halves follow from the sum of the high ones, which does not.
template <class Lane, class D, class Load>
HWY_INLINE std::pair<uint64_t, uint64_t> sum_halves(D tag, const RowSet& rows, Load load) {
  constexpr int kHalfBits = 4 * sizeof(Lane);
  const hn::Repartition<Lane, D> lanes;
  hn::Vec<decltype(lanes)> totals[2] = {hn::Zero(lanes), hn::Zero(lanes)};
  hn::Vec<decltype(lanes)> highs[2] = {hn::Zero(lanes), hn::Zero(lanes)};
  for_each_masked_vector(tag, rows, [&](size_t row, auto mask, size_t index) HWY_ATTR {
    const auto value = hn::BitCast(lanes, hn::IfThenElseZero(mask, load(row)));
    totals[index % 2] = hn::Add(totals[index % 2], value);
    highs[index % 2] = hn::Add(highs[index % 2], hn::ShiftRight<kHalfBits>(value));
  });
  const Lane high = hn::ReduceSum(lanes, hn::Add(highs[0], highs[1]));
  const Lane total = hn::ReduceSum(lanes, hn::Add(totals[0], totals[1]));
  return {static_cast<Lane>(total - (high << kHalfBits)), high};
}

Int128 sum_integers(const Operand& values, const RowSet& rows, size_t row_count) {
  return visit_width(values.width, [&]<class Element>(Element) HWY_ATTR -> Int128 {
    const Tag<Element> tag;
    const auto* elements = static_cast<const Element*>(values.data);
    const auto load = [&](size_t row) HWY_ATTR { return hn::LoadU(tag, elements + row); };
    if constexpr (sizeof(Element) == 1) {
      const hn::Repartition<uint64_t, Tag<Element>> lanes;
      auto total = hn::Zero(lanes);
      for_each_masked_vector(tag, rows, [&](size_t row, auto mask, size_t) HWY_ATTR {
        total = hn::Add(total, hn::SumsOf8(hn::IfThenElseZero(mask, load(row))));
      });
      return Int128{values.base} * row_count + hn::ReduceSum(lanes, total);
    } else if constexpr (sizeof(Element) < 8) {
      const auto [low, high] = sum_halves<hwy::MakeWide<Element>>(tag, rows, load);
      return Int128{values.base} * row_count + low + high;
    } else {
      // value - kMinInt64 is the unsigned integer in the same order.
      const auto offset = broadcast_integer(tag, values.base ^ kMinInt64);
      const auto [low, high] = sum_halves<uint64_t>(
          tag, rows, [&](size_t row) HWY_ATTR { return hn::Add(load(row), offset); });
      return Int128{kMinInt64} * row_count + low + (Int128{high} << 32);
    }
  });
}

double sum_doubles(const double* values, const RowSet& rows) {
  const Tag<double> tag;
  const auto identity = hn::Set(tag, -0.0);
  hn::Vec<Tag<double>> sums[kUnrollCount] = {identity, identity, identity, identity};
  for_each_masked_vector(tag, rows, [&](size_t row, auto mask, size_t index) HWY_ATTR {
    sums[index] = hn::MaskedAddOr(sums[index], mask, sums[index], hn::LoadU(tag, values + row));
  });
  return hn::ReduceSum(tag, hn::Add(hn::Add(sums[0], sums[1]), hn::Add(sums[2], sums[3])));
}

size_t get_vector_size_bytes() { return HWY_MAX_BYTES; }

}  // namespace nyala::exec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nyala::exec {

int64_t find_min(const Operand& values, const RowSet& rows) {
  if (values.is_constant()) return values.base;
  NYALA_DISPATCH(find_min, values, rows);
}

int64_t find_max(const Operand& values, const RowSet& rows) {
  if (values.is_constant()) return values.base;
  NYALA_DISPATCH(find_max, values, rows);
}

Bounds find_bounds(const Operand& values, const RowSet& rows) {
  if (rows.is_empty()) return {};
  if (values.is_constant()) return {values.base, values.base};
  NYALA_DISPATCH(find_bounds, values, rows);
}

Int128 sum_integers(const Operand& values, const RowSet& rows, size_t row_count) {
  if (values.is_constant()) return Int128{values.base} * row_count;
  NYALA_DISPATCH(sum_integers, values, rows, row_count);
}

double sum_doubles(const double* values, const RowSet& rows) {
  NYALA_DISPATCH(sum_doubles, values, rows);
}

size_t get_vector_size_bytes() { NYALA_DISPATCH(get_vector_size_bytes); }

}  // namespace nyala::exec
#endif
