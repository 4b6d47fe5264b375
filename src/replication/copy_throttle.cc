#include "replication/copy_throttle.h"

#include <algorithm>
#include <utility>

namespace nyala {
namespace {

constexpr double kInitialRateOverMinimum = 4;
constexpr double kIncreaseFactor = 1.1;
constexpr double kDecreaseFactor = 0.8;
/// The rate also sizes the chunks, so it may exceed the throughput of a copy with long round trips.
constexpr double kMaxRateOverThroughput = 8;
constexpr uint64_t kChunksPerSecond = 500;
constexpr uint64_t kMinChunkBytes = 256;
constexpr uint64_t kMaxChunkBytes = 2 << 20;
/// Mean latency is too high above baseline * kToleratedRatio + kToleratedExcess.
constexpr double kToleratedRatio = 1.5;
constexpr Duration kToleratedExcess = std::chrono::microseconds(300);
/// The baseline is a moving average over about this many windows.
constexpr int kBaselineWindowCount = 16;
/// A window with fewer samples is extended, since their mean is mostly noise.
constexpr int64_t kMinSampleCount = 8;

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
  reserved_bytes_[std::to_underlying(direction)] += size_bytes;
  return start_time - now;
}

uint64_t CopyThrottle::get_chunk_bytes() const {
  return std::clamp(get_bytes_per_second() / kChunksPerSecond, kMinChunkBytes, kMaxChunkBytes);
}

void CopyThrottle::adjust_rate(MonotonicTime now) {
  const std::chrono::duration<double> window_time = now - std::exchange(window_start_time_, now);
  const uint64_t window_bytes = std::ranges::max(std::exchange(reserved_bytes_, {}));
  const bool is_copying = window_bytes > 0 || now < std::ranges::max(next_transfer_times_);
  bool is_latency_high = false;
  for (LatencyWindow& window : windows_) {
    if (window.sample_count < kMinSampleCount) continue;
    const Duration mean = window.total / window.sample_count;
    const Duration baseline = window.baseline.value_or(mean);
    is_latency_high = is_latency_high || mean > baseline * kToleratedRatio + kToleratedExcess;
    // At the minimum rate, copies are not the cause: the load has changed.
    const bool is_normal = !is_copying || rate_ == min_rate_;
    window = {.baseline = baseline + (mean - baseline) * int{is_normal} / kBaselineWindowCount};
  }
  if (window_bytes == 0 || window_time <= Duration()) return;
  const double throughput = static_cast<double>(window_bytes) / window_time.count();
  if (is_latency_high) {
    rate_ = std::max(min_rate_, std::min(rate_, throughput) * kDecreaseFactor);
  } else if (rate_ < kMaxRateOverThroughput * throughput) {
    rate_ = std::min(max_rate_, rate_ * kIncreaseFactor);
  }
}

}  // namespace nyala
