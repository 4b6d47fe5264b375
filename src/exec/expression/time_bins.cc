#include "exec/expression/time_bins.h"

#include <absl/time/civil_time.h>

#include <algorithm>
#include <chrono>

namespace nyala::exec {
namespace {

constexpr int64_t kMonthsPerYear = 12;
constexpr absl::CivilDay kEpoch(1970, 1, 1);

}  // namespace

Int128 add_months(int64_t timestamp, int32_t month_count) {
  using namespace std::chrono;
  // The calendar repeats every 400 years, which keeps the years within the range of std::chrono.
  constexpr int64_t kCycleDays = 146'097;
  constexpr int32_t kCycleMonths = 400 * kMonthsPerYear;
  const sys_days day(days(divide_rounding_down(timestamp, kMicrosecondsPerDay) % kCycleDays));
  year_month_day date = year_month_day(day) + months(month_count % kCycleMonths);
  if (!date.ok()) date = date.year() / date.month() / last;
  const int64_t day_count =
      (sys_days(date) - day).count() + month_count / kCycleMonths * kCycleDays;
  return timestamp + Int128{day_count} * kMicrosecondsPerDay;
}

TimeBins::TimeBins(const Expression& expression) {
  const auto get_parameter = [&](size_t index) {
    return std::get<int64_t>(expression.values[index]);
  };
  if (expression.kind == ExpressionKind::kDateBin) {
    stride_ = get_parameter(0);
    phase_ = get_parameter(1) % stride_;
    if (phase_ < 0) phase_ += stride_;
  } else {
    month_count_ = expression.kind == ExpressionKind::kMonthBin ? get_parameter(0) : 1;
  }
}

int64_t TimeBins::find_index(int64_t timestamp) const {
  if (has_fixed_stride()) {
    return static_cast<int64_t>(divide_rounding_down(Int128{timestamp} - phase_, stride_));
  }
  const absl::CivilDay day = kEpoch + divide_rounding_down(timestamp, kMicrosecondsPerDay);
  return divide_rounding_down(day.year() * kMonthsPerYear + day.month() - 1, month_count_);
}

Int128 TimeBins::get_start(int64_t index) const {
  if (has_fixed_stride()) return Int128{index} * stride_ + phase_;
  // Far outside the range of timestamps, and small enough that nothing below overflows.
  constexpr int64_t kIndexLimit = int64_t{1} << 32;
  const int64_t month_number = std::clamp(index, -kIndexLimit, kIndexLimit) * month_count_;
  const int64_t year = divide_rounding_down(month_number, kMonthsPerYear);
  const absl::CivilDay day(year, month_number - year * kMonthsPerYear + 1, 1);
  return Int128{day - kEpoch} * kMicrosecondsPerDay;
}

}  // namespace nyala::exec
