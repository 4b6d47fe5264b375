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

/// Adds the masked vectors of a batch's elements. The values are base + element.
template <class Element>
class VectorSum {
 public:
  HWY_INLINE explicit VectorSum(int64_t base) : base_(base) {}

  HWY_INLINE void add_vector(hn::Mask<Tag<Element>> mask, hn::Vec<Tag<Element>> elements) {
    const Tag<Element> tag;
    if constexpr (sizeof(Element) == 1) {
      total_ = hn::Add(total_, hn::SumsOf8(hn::IfThenElseZero(mask, elements)));
    } else if constexpr (sizeof(Element) == 2) {
      // One instruction adds pairs of signed elements. The sum of a block fits 32 bits.
      const Tag<int16_t> signed_tag;
      const auto shifted = hn::MaskedSub(mask, elements, hn::Set(tag, kShortOffset));
      total_ = hn::Add(total_, hn::WidenMulPairwiseAdd(Lanes(), hn::BitCast(signed_tag, shifted),
                                                       hn::Set(signed_tag, 1)));
    } else {
      // value - kMinInt64 is the unsigned integer in the same order.
      if (sizeof(Element) == 8)
        elements = hn::Add(elements, broadcast_integer(tag, base_ ^ kMinInt64));
      const auto lanes = hn::BitCast(Lanes(), hn::IfThenElseZero(mask, elements));
      total_ = hn::Add(total_, lanes);
      high_ = hn::Add(high_, hn::ShiftRight<32>(lanes));
    }
  }

  HWY_INLINE Int128 compute_sum(size_t row_count) const {
    const auto total = hn::ReduceSum(Lanes(), total_);
    if constexpr (sizeof(Element) <= 2) {
      return (Int128{base_} + (sizeof(Element) == 2 ? kShortOffset : 0)) * row_count + total;
    } else {
      // The total wraps, but its low halves follow from the sum of the high ones, which does not.
      const uint64_t high = hn::ReduceSum(Lanes(), high_);
      const uint64_t low = total - (high << 32);
      if (sizeof(Element) == 4) return Int128{base_} * row_count + low + high;
      return Int128{kMinInt64} * row_count + low + (Int128{high} << 32);
    }
  }

 private:
  static constexpr uint16_t kShortOffset = 0x8000;
  using Lanes = Tag<std::conditional_t<sizeof(Element) == 2, int32_t, uint64_t>>;

  hn::Vec<Lanes> total_ = hn::Zero(Lanes());
  hn::Vec<Lanes> high_ = hn::Zero(Lanes());
  int64_t base_;
};

Int128 sum_integers(const Operand& values, const RowSet& rows, size_t row_count) {
  return visit_width(values.width, [&]<class Element>(Element) HWY_ATTR {
    const Tag<Element> tag;
    const auto* elements = static_cast<const Element*>(values.data);
    VectorSum<Element> sum(values.base);
    for_each_masked_vector(tag, rows, [&](size_t row, auto mask, size_t) HWY_ATTR {
      sum.add_vector(mask, hn::LoadU(tag, elements + row));
    });
    return sum.compute_sum(row_count);
  });
}

void sum_partitions(const Operand& values, std::span<const RowPartition> partitions, Int128* sums) {
  size_t first = 0;
  visit_width(values.width, [&]<class Element>(Element) HWY_ATTR {
    const Tag<Element> tag;
    const auto* elements = static_cast<const Element*>(values.data);
    for (; first + kUnrollCount <= partitions.size(); first += kUnrollCount) {
      PrefetchQueue::get_instance().run_step();
      const RowPartition* next = &partitions[first];
      const VectorSum<Element> empty(values.base);
      VectorSum<Element> totals[kUnrollCount] = {empty, empty, empty, empty};
      for_each_vector(tag, next->rows.get_batch_size(), [&](size_t row) HWY_ATTR {
        const auto loaded = hn::LoadU(tag, elements + row);
#pragma GCC unroll 4
        for (size_t index = 0; index < kUnrollCount; ++index) {
          totals[index].add_vector(load_mask(tag, next[index].rows.get_words(), row), loaded);
        }
      });
#pragma GCC unroll 4
      for (size_t index = 0; index < kUnrollCount; ++index) {
        sums[first + index] = totals[index].compute_sum(next[index].row_count);
      }
    }
  });
  for (; first < partitions.size(); ++first) {
    sums[first] =
        HWY_NAMESPACE::sum_integers(values, partitions[first].rows, partitions[first].row_count);
  }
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

void sum_partitions(const Operand& values, std::span<const RowPartition> partitions, Int128* sums) {
  if (values.is_constant()) {
    for (const RowPartition& partition : partitions)
      *sums++ = Int128{values.base} * partition.row_count;
    return;
  }
  NYALA_DISPATCH(sum_partitions, values, partitions, sums);
}

double sum_doubles(const double* values, const RowSet& rows) {
  NYALA_DISPATCH(sum_doubles, values, rows);
}

size_t get_vector_size_bytes() { NYALA_DISPATCH(get_vector_size_bytes); }

}  // namespace nyala::exec
#endif
