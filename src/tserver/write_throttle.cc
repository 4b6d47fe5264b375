#include "tserver/write_throttle.h"

#include <algorithm>
#include <cmath>

#include "tserver/memory_budget.h"

namespace nyala {
namespace {

constexpr double kMaxBytesPerSecond = 512e6;
constexpr double kMinBytesPerSecond = 512e3;

Duration get_admission_interval(size_t size_bytes, double write_pressure) {
  if (write_pressure < kThrottlePressure) return {};
  const double fraction =
      (write_pressure - kThrottlePressure) / (kRejectPressure - kThrottlePressure);
  const double bytes_per_second =
      kMaxBytesPerSecond * std::pow(kMinBytesPerSecond / kMaxBytesPerSecond, fraction);
  const std::chrono::duration<double> interval(static_cast<double>(size_bytes) / bytes_per_second);
  return std::min(std::chrono::duration_cast<Duration>(interval), WriteThrottle::kMaxDelay);
}

}  // namespace

std::optional<MonotonicTime> WriteThrottle::admit_request(size_t size_bytes, double write_pressure,
                                                          MonotonicTime now) {
  const MonotonicTime admission_time = std::max(now, next_admission_time_);
  if (write_pressure >= kRejectPressure || admission_time - now > kMaxDelay) return std::nullopt;
  next_admission_time_ = admission_time + get_admission_interval(size_bytes, write_pressure);
  return admission_time;
}

}  // namespace nyala
