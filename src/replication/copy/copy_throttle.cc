#include "replication/copy/copy_throttle.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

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
/// The rate also sizes the chunks, so it may exceed the throughput of a copy with long round trips.
constexpr double kMaxRateOverThroughput = 2;
constexpr uint64_t kChunksPerSecond = 500;
constexpr uint64_t kMinChunkBytes = 256;
constexpr uint64_t kMaxChunkBytes = 2 << 20;
/// Mean latency may exceed its baseline by the greatest of these: a fraction of the sum of the
/// baselines, which is about what a write takes; a multiple of its usual deviation; and a constant.
constexpr double kToleratedFraction = 0.5;
constexpr int kToleratedDeviationCount = 3;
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

void CopyThrottle::record_round_trip(ServerId peer_id, Duration round_trip) {
  round_trips_[peer_id].add_sample(round_trip);
}

Duration CopyThrottle::reserve_bytes(Direction direction, uint64_t size_bytes, MonotonicTime now) {
  RateLimiter& limiter = limiters_[std::to_underlying(direction)];
  const Duration delay = limiter.get_delay(now);
  limiter.charge_amount(static_cast<double>(size_bytes), rate_, now);
  reserved_bytes_[std::to_underlying(direction)] += size_bytes;
  return delay;
}

uint64_t CopyThrottle::get_chunk_bytes() const {
  return std::clamp(get_bytes_per_second() / kChunksPerSecond, kMinChunkBytes, kMaxChunkBytes);
}

std::array<std::optional<Duration>, 2> CopyThrottle::take_latencies() {
  std::array<std::optional<Duration>, 2> latencies;
  std::vector<Duration> peer_means;
  int64_t sample_count = 0;
  for (const auto& [peer_id, samples] : round_trips_) {
    peer_means.push_back(samples.get_mean());
    sample_count += samples.count;
  }
  if (sample_count >= kMinSampleCount) {
    std::ranges::sort(peer_means);
    latencies[0] = peer_means[(peer_means.size() - 1) / 2];
    round_trips_.clear();
  }
  if (wal_writes_.count >= kMinSampleCount)
    latencies[1] = std::exchange(wal_writes_, {}).get_mean();
  return latencies;
}

CopyThrottle::Trend CopyThrottle::end_windows(bool is_normal) {
  Duration commit_time{};
  for (const Signal& signal : signals_) commit_time += signal.baseline.value_or(Duration());
  const Duration min_tolerance = std::max(
      kToleratedExcess, std::chrono::duration_cast<Duration>(commit_time * kToleratedFraction));
  Trend trend = Trend::kNormal;
  for (const auto [signal, latency] : std::views::zip(signals_, take_latencies())) {
    if (!latency) continue;
    if (!signal.baseline) signal.baseline = latency;
    const Duration excess = *latency - *signal.baseline;
    const bool is_falling = *latency < std::exchange(signal.previous_mean, *latency);
    if (excess > std::max(min_tolerance, signal.deviation * kToleratedDeviationCount)) {
      trend = std::max(trend, is_falling ? Trend::kRecovering : Trend::kRising);
    }
    if (!is_normal) continue;
    *signal.baseline += excess / kBaselineWindowCount;
    signal.deviation += (std::chrono::abs(excess) - signal.deviation) / kBaselineWindowCount;
  }
  return trend;
}

void CopyThrottle::adjust_rate(MonotonicTime now) {
  const std::chrono::duration<double> window_time = now - std::exchange(window_start_time_, now);
  const uint64_t window_bytes = std::ranges::max(std::exchange(reserved_bytes_, {}));
  const auto is_delaying = [&](const RateLimiter& limiter) {
    return limiter.get_delay(now) > Duration();
  };
  const bool is_copying = window_bytes > 0 || std::ranges::any_of(limiters_, is_delaying);
  // At the minimum rate, copies are not the cause: the load has changed.
  const Trend trend = end_windows(/*is_normal=*/!is_copying || rate_ == min_rate_);
  if (window_bytes == 0 || window_time <= Duration()) return;
  const double throughput = static_cast<double>(window_bytes) / window_time.count();
  const Trend previous_trend = std::exchange(trend_, trend);
  if (trend == Trend::kRising) {
    const double used_rate = std::min(rate_, throughput);
    if (previous_trend == Trend::kNormal) congested_rate_ = used_rate;
    rate_ = std::max(min_rate_, used_rate * kDecreaseFactor);
  } else if (trend == Trend::kNormal && rate_ < kMaxRateOverThroughput * throughput) {
    const bool is_near_congestion =
        rate_ > congested_rate_ * kSlowRangeStart && rate_ < congested_rate_ * kSlowRangeEnd;
    rate_ =
        std::min(max_rate_, rate_ * (is_near_congestion ? kSlowIncreaseFactor : kIncreaseFactor));
  }
}

}  // namespace nyala
