#include "replication/copy/copy_throttle.h"

#include <algorithm>
#include <utility>

namespace nyala {
namespace {

constexpr double kInitialRateOverMinimum = 4;
constexpr double kIncreaseFactor = 1.1;
/// A queue takes a few windows to show, and grows meanwhile by what the rate overshoots. So the
/// rate rises slowly between these multiples of the throughput at which latency last rose.
constexpr double kSlowIncreaseFactor = 1.02;
constexpr double kSlowRangeStart = 0.75;
constexpr double kSlowRangeEnd = 1.25;
constexpr double kDecreaseFactor = 0.85;
/// A delay that remains at this part of the recent peak throughput has another cause, such as a
/// machine that loses its CPUs to other tenants. The peak halves in five minutes.
constexpr double kMinRateOverPeak = 0.5;
constexpr double kPeakDecayFactor = 0.9997;
/// The rate also sizes the chunks, so it may exceed the throughput of a copy with long round trips.
constexpr double kMaxRateOverThroughput = 2;
constexpr uint64_t kChunksPerSecond = 1000;
constexpr uint64_t kMinChunkBytes = 256;
constexpr uint64_t kMaxChunkBytes = 2 << 20;
/// Mean latency may exceed its baseline by the greatest of these: a fraction of the sum of the
/// baselines, which is about what a write takes; a multiple of its usual deviation; and a constant.
constexpr double kToleratedFraction = 0.5;
constexpr int kToleratedDeviationCount = 3;
constexpr Duration kToleratedExcess = std::chrono::microseconds(300);
/// The baseline is a moving average over about this many windows.
constexpr int kBaselineWindowCount = 16;
constexpr int64_t kMinBaselineWindowCount = 8;
/// A window with fewer samples is extended, since their mean is mostly noise.
constexpr int64_t kMinSampleCount = 8;

}  // namespace

CopyThrottle::CopyThrottle(uint64_t min_bytes_per_second, uint64_t max_bytes_per_second)
    : min_rate_(static_cast<double>(
          std::max<uint64_t>(std::min(min_bytes_per_second, max_bytes_per_second), 1))),
      max_rate_(std::max(min_rate_, static_cast<double>(max_bytes_per_second))),
      rate_(std::min(max_rate_, kInitialRateOverMinimum * min_rate_)) {}

void CopyThrottle::record_latency(Signal signal, Duration latency, int64_t sample_count) {
  LatencyWindow& window = windows_[std::to_underlying(signal)];
  window.total += latency * sample_count;
  window.sample_count += sample_count;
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

CopyThrottle::Trend CopyThrottle::end_windows(bool is_normal) {
  Duration commit_time{};
  for (const LatencyWindow& window : windows_) commit_time += window.baseline.value_or(Duration());
  const Duration min_tolerance = std::max(
      kToleratedExcess, std::chrono::duration_cast<Duration>(commit_time * kToleratedFraction));
  Trend trend = Trend::kNormal;
  for (LatencyWindow& window : windows_) {
    if (window.sample_count < kMinSampleCount) continue;
    const Duration mean = std::exchange(window.total, {}) / std::exchange(window.sample_count, 0);
    // A new server has its first samples while it receives copies, so it uses the lowest.
    const bool has_baseline = window.normal_window_count >= kMinBaselineWindowCount;
    if (!window.baseline || (!has_baseline && mean < *window.baseline)) window.baseline = mean;
    const Duration excess = mean - *window.baseline;
    const bool is_falling = mean < std::exchange(window.previous_mean, mean);
    if (excess > std::max(min_tolerance, window.deviation * kToleratedDeviationCount)) {
      trend = std::max(trend, is_falling ? Trend::kRecovering : Trend::kRising);
    }
    if (!is_normal) continue;
    ++window.normal_window_count;
    *window.baseline += excess / kBaselineWindowCount;
    window.deviation += (std::chrono::abs(excess) - window.deviation) / kBaselineWindowCount;
  }
  return trend;
}

void CopyThrottle::adjust_rate(MonotonicTime now) {
  const std::chrono::duration<double> window_time = now - std::exchange(window_start_time_, now);
  const uint64_t window_bytes = std::ranges::max(std::exchange(reserved_bytes_, {}));
  is_copying_ = window_bytes > 0 || now < std::ranges::max(next_transfer_times_);
  // At the minimum rate, copies are not the cause: the load has changed.
  const Trend trend = end_windows(/*is_normal=*/!is_copying_ || rate_ == min_rate_);
  peak_throughput_ *= kPeakDecayFactor;
  if (window_bytes == 0 || window_time <= Duration()) return;
  const double throughput = static_cast<double>(window_bytes) / window_time.count();
  const Trend previous_trend = std::exchange(trend_, trend);
  const double used_rate = std::min(rate_, throughput);
  if (trend == Trend::kNormal) peak_throughput_ = std::max(peak_throughput_, used_rate);
  if (trend == Trend::kRising) {
    if (previous_trend == Trend::kNormal) congested_rate_ = used_rate;
    rate_ = std::max({min_rate_, kMinRateOverPeak * peak_throughput_, used_rate * kDecreaseFactor});
  } else if (trend == Trend::kNormal && rate_ < kMaxRateOverThroughput * throughput) {
    const bool is_near_congestion =
        rate_ > congested_rate_ * kSlowRangeStart && rate_ < congested_rate_ * kSlowRangeEnd;
    rate_ =
        std::min(max_rate_, rate_ * (is_near_congestion ? kSlowIncreaseFactor : kIncreaseFactor));
  }
}

}  // namespace nyala
