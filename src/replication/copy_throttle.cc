#include "replication/copy_throttle.h"

#include <algorithm>
#include <utility>

namespace nyala {
namespace {

constexpr double kInitialRateOverMinimum = 4;
constexpr double kIncreaseFactor = 1.1;
constexpr double kDecreaseFactor = 0.75;
/// Mean latency is too high above baseline * kToleratedRatio + kToleratedExcess.
constexpr double kToleratedRatio = 1.3;
constexpr Duration kToleratedExcess = std::chrono::microseconds(300);
/// The baseline is a moving average over about this many windows.
constexpr int kBaselineWindowCount = 16;

}  // namespace

CopyThrottle::CopyThrottle(uint64_t min_bytes_per_second, uint64_t max_bytes_per_second)
    : min_rate_(static_cast<double>(std::max<uint64_t>(min_bytes_per_second, 1))),
      max_rate_(std::max(min_rate_, static_cast<double>(max_bytes_per_second))),
      rate_(std::min(max_rate_, kInitialRateOverMinimum * min_rate_)) {}

void CopyThrottle::record_latency(Signal signal, Duration latency) {
  LatencyWindow& window = windows_[std::to_underlying(signal)];
  window.total += latency;
  ++window.sample_count;
}

Duration CopyThrottle::reserve_bytes(Direction direction, uint64_t size_bytes, MonotonicTime now) {
  MonotonicTime& next_time = next_transfer_times_[std::to_underlying(direction)];
  const MonotonicTime start_time = std::max(now, next_time);
  next_time = start_time + std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
                               static_cast<double>(size_bytes) / rate_));
  has_transferred_ = true;
  has_delayed_ = has_delayed_ || start_time > now;
  return start_time - now;
}

void CopyThrottle::adjust_rate(MonotonicTime now) {
  const bool is_copying =
      std::exchange(has_transferred_, false) || now < std::ranges::max(next_transfer_times_);
  bool is_latency_high = false;
  for (LatencyWindow& window : windows_) {
    if (window.sample_count == 0) continue;
    const Duration mean = window.total / window.sample_count;
    const Duration baseline = window.baseline.value_or(mean);
    is_latency_high = is_latency_high || mean > baseline * kToleratedRatio + kToleratedExcess;
    // At the minimum rate, copies are not the cause: the load has changed.
    const bool is_normal = !is_copying || rate_ == min_rate_ || mean < baseline;
    window = {.baseline = baseline + (mean - baseline) * int{is_normal} / kBaselineWindowCount};
  }
  const bool was_limit_reached = std::exchange(has_delayed_, false);
  if (!is_copying) return;
  if (is_latency_high) {
    rate_ = std::max(min_rate_, rate_ * kDecreaseFactor);
  } else if (was_limit_reached) {
    rate_ = std::min(max_rate_, rate_ * kIncreaseFactor);
  }
}

}  // namespace nyala
