// The intervals of time that kDateBin, kMonthBin and kMonthNumber map timestamps to.
#pragma once

#include <cstdint>

#include "exec/expression/operand.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

inline constexpr int64_t kMicrosecondsPerDay = 86'400'000'000;
/// PostgreSQL's valid dates, in days since 1970: 4714-11-24 BC to 5874897-12-31.
inline constexpr Bounds kFiniteDates{-2'440'588, 2'145'042'905};
inline constexpr Bounds kFiniteTimestamps{kFiniteDates.min * kMicrosecondsPerDay, kMaxInt64 - 1};

/// Requires divisor > 0.
template <class Integer>
constexpr Integer divide_rounding_down(Integer dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

/// kAddMonths of a finite timestamp. The result may be out of range.
Int128 add_months(int64_t timestamp, int32_t month_count);

/// Numbers the bins consecutively. Group keys use that index, because it is dense.
class TimeBins {
 public:
  /// Requires a valid kDateBin, kMonthBin or kMonthNumber.
  explicit TimeBins(const Expression& expression);

  bool has_fixed_stride() const { return month_count_ == 0; }
  int64_t get_stride() const { return stride_; }

  /// Requires a finite timestamp. No index is an extreme of int64_t.
  int64_t find_index(int64_t timestamp) const;
  /// The first timestamp of a bin, which may be out of range. Accepts any index.
  Int128 get_start(int64_t index) const;
  /// The start of a bin that is in range. An infinity is its own index.
  int64_t restore_timestamp(int64_t index) const {
    return index == kMinInt64 || index == kMaxInt64 ? index
                                                    : static_cast<int64_t>(get_start(index));
  }

 private:
  int64_t month_count_ = 0;
  int64_t stride_ = 0;
  int64_t phase_ = 0;  ///< The start of bin 0, in [0, stride_).
};

}  // namespace nyala::exec
