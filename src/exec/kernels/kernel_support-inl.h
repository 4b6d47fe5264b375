// Loops and loads that the kernels share. Highway includes this file once per instruction set.
#if defined(NYALA_EXEC_KERNEL_SUPPORT_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NYALA_EXEC_KERNEL_SUPPORT_INL_H
#undef NYALA_EXEC_KERNEL_SUPPORT_INL_H
#else
#define NYALA_EXEC_KERNEL_SUPPORT_INL_H
#endif

#include <hwy/highway.h>

#include "exec/kernels/kernels.h"
#include "exec/kernels/prefetch_queue.h"

/// Returns the result of the version of `kernel` for the instruction set in use. It first requests
/// a few cache lines of the scan's next block.
#define NYALA_DISPATCH(kernel, ...)         \
  HWY_EXPORT_T(Versions, kernel);           \
  PrefetchQueue::get_instance().run_step(); \
  return HWY_DYNAMIC_DISPATCH_T(Versions)(__VA_ARGS__)

HWY_BEFORE_NAMESPACE();
namespace nyala::exec::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

static_assert(HWY_MAX_BYTES <= kVectorPaddingBytes);

/// A tag for lanes of `Lane`, with as many of them as one vector has lanes of `Lane` and `Other`.
template <class Lane, class Other = Lane>
using Tag = hn::CappedTag<Lane, HWY_MAX_BYTES / std::max(sizeof(Lane), sizeof(Other))>;

template <class D>
inline constexpr size_t kLaneCount = hn::MaxLanes(D());

/// Returns `value` truncated to the lane type, in every lane.
template <class D>
HWY_INLINE hn::Vec<D> broadcast_integer(D tag, uint64_t value) {
  return hn::Set(tag, static_cast<hn::TFromD<D>>(value));
}

/// Converts between unsigned lane types.
template <class D, class V>
HWY_INLINE hn::Vec<D> resize_lanes(D tag, V lanes) {
  if constexpr (sizeof(hn::TFromD<D>) > sizeof(hn::TFromV<V>)) {
    return hn::PromoteTo(tag, lanes);
  } else if constexpr (sizeof(hn::TFromD<D>) < sizeof(hn::TFromV<V>)) {
    return hn::TruncateTo(tag, lanes);
  } else {
    return lanes;
  }
}

/// Calls `visit(tag, load)` once, where `load(size_t row)` returns the values from `row` on, minus
/// `origin`, in lanes of the unsigned type `Lane`.
template <class Lane, class Visit>
HWY_INLINE void visit_lanes(const Operand& values, int64_t origin, Visit visit) {
  const uint64_t offset = static_cast<uint64_t>(values.base) - static_cast<uint64_t>(origin);
  const auto visit_elements = [&]<class Element>(Element) HWY_ATTR {
    using D = Tag<Lane, Element>;
    const auto* elements = static_cast<const Element*>(values.data);
    const auto offsets = broadcast_integer(D(), offset);
    visit(D(), [=](size_t row) HWY_ATTR {
      const auto loaded = hn::LoadU(hn::Rebind<Element, D>(), elements + row);
      return hn::Add(resize_lanes(D(), loaded), offsets);
    });
  };
  if (!values.is_constant()) return visit_width(values.width, visit_elements);
  visit(Tag<Lane>(), [=](size_t) HWY_ATTR { return broadcast_integer(Tag<Lane>(), offset); });
}

/// Calls `visit(size_t row)` with the first row of each vector.
template <class D, class Visit>
HWY_INLINE void for_each_vector(D, size_t row_count, Visit visit) {
#pragma GCC unroll 2
  for (size_t row = 0; row < row_count; row += kLaneCount<D>) visit(row);
}

/// Returns the lanes of the vector at `row` that are in `words`.
template <class D>
HWY_INLINE hn::Mask<D> load_mask(D tag, const uint64_t* words, size_t row) {
  if constexpr (kLaneCount<D> >= 8) {
    return hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(words) + row / 8);
  } else {
    const uint64_t bits = words[row / kWordBits] >> (row % kWordBits);
    return hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&bits));
  }
}

/// The number of independent accumulators that hides the latency of a reduction.
inline constexpr size_t kUnrollCount = 4;

/// Calls `visit(size_t row, mask, size_t accumulator_index)` for each vector of the batch. The
/// index is below kUnrollCount, and constant after inlining.
template <class D, class Visit>
HWY_INLINE void for_each_masked_vector(D tag, const RowSet& rows, Visit visit) {
  constexpr size_t kStep = kUnrollCount * kLaneCount<D>;
  const size_t batch_size = rows.get_batch_size();
  const uint64_t* words = rows.get_words();
  size_t row = 0;
  for (; row + kStep <= batch_size; row += kStep) {
#pragma GCC unroll 4
    for (size_t index = 0; index < kUnrollCount; ++index) {
      const size_t first_row = row + index * kLaneCount<D>;
      visit(first_row, load_mask(tag, words, first_row), index);
    }
  }
  for (; row < batch_size; row += kLaneCount<D>) visit(row, load_mask(tag, words, row), 0);
}

/// Keeps the rows whose lane is set in `compute_mask(size_t row)`, which it calls for every vector.
template <class D, class ComputeMask>
HWY_INLINE void keep_masked_rows(D tag, RowSet& rows, ComputeMask compute_mask) {
  const size_t batch_size = rows.get_batch_size();
  uint64_t* words = rows.get_words();
  size_t row = 0;
  for (; row + kWordBits <= batch_size; row += kWordBits) {
    uint64_t bits = 0;
#pragma GCC unroll 16
    for (size_t bit = 0; bit < kWordBits; bit += kLaneCount<D>) {
      bits |= hn::BitsFromMask(tag, compute_mask(row + bit)) << bit;
    }
    *words++ &= bits;
  }
  uint64_t bits = 0;
  for (size_t bit = 0; row + bit < batch_size; bit += kLaneCount<D>) {
    bits |= hn::BitsFromMask(tag, compute_mask(row + bit)) << bit;
  }
  if (row < batch_size) *words &= bits;
}

}  // namespace nyala::exec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
