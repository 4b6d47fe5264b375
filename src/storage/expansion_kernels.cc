#include "storage/expansion_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/expansion_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nyala::storage::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// A vector is at most kVectorPaddingBytes long.
template <class Lane>
using Tag = hn::CappedTag<Lane, 8>;

/// Calls `visit(index, vector)` with the elements from each index on, widened to 64 bits.
template <class Visit>
HWY_INLINE void visit_elements(const void* data, size_t width, size_t count, Visit visit) {
  const Tag<uint64_t> tag;
  const auto visit_array = [&]<class Element>(const Element* elements) HWY_ATTR {
    for (size_t index = 0; index < count; index += hn::Lanes(tag)) {
      const hn::Rebind<Element, Tag<uint64_t>> narrow_tag;
      visit(index, hn::PromoteTo(tag, hn::LoadU(narrow_tag, elements + index)));
    }
  };
  if (width == 1) return visit_array(static_cast<const uint8_t*>(data));
  if (width == 2) return visit_array(static_cast<const uint16_t*>(data));
  if (width == 4) return visit_array(static_cast<const uint32_t*>(data));
  for (size_t index = 0; index < count; index += hn::Lanes(tag)) visit(index, hn::Zero(tag));
}

void expand_integers(const void* elements, IntegerFrame frame, size_t count, uint64_t* output) {
  const Tag<uint64_t> tag;
  const auto base = hn::Set(tag, frame.base);
  const auto multiplier = hn::Set(tag, uint64_t{frame.multiplier});
  visit_elements(elements, frame.width, count, [=](size_t index, auto vector) HWY_ATTR {
    hn::StoreU(hn::MulAdd(vector, multiplier, base), tag, output + index);
  });
}

void expand_doubles(const void* elements, IntegerFrame frame, double divisor, size_t count,
                    double* output) {
  const Tag<double> tag;
  const auto base = hn::Set(Tag<uint64_t>(), frame.base);
  const auto divisors = hn::Set(tag, divisor);
  visit_elements(elements, frame.width, count, [=](size_t index, auto vector) HWY_ATTR {
    const auto integers = hn::BitCast(Tag<int64_t>(), hn::Add(vector, base));
    hn::StoreU(hn::Div(hn::ConvertTo(tag, integers), divisors), tag, output + index);
  });
}

}  // namespace nyala::storage::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nyala::storage {

HWY_EXPORT(expand_integers);
HWY_EXPORT(expand_doubles);

void expand_integers(const void* elements, IntegerFrame frame, size_t count, uint64_t* output) {
  HWY_DYNAMIC_DISPATCH(expand_integers)(elements, frame, count, output);
}

void expand_doubles(const void* elements, IntegerFrame frame, double divisor, size_t count,
                    double* output) {
  HWY_DYNAMIC_DISPATCH(expand_doubles)(elements, frame, divisor, count, output);
}

}  // namespace nyala::storage
#endif
