#include "client/admission/concurrency_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace nyala::client_internal {
namespace {

double divide_durations(Duration dividend, Duration divisor) {
  return static_cast<double>(dividend.count()) /
         static_cast<double>(std::max(divisor, Duration(1)).count());
}

}  // namespace

void ConcurrencyLimit::end_old_congestion(MonotonicTime now) {
  if (now - last_congestion_time_ <= kRecoveryTime) return;
  is_congested_ = false;
  limit_ = std::max(limit_, initial_limit_);
}

void ConcurrencyLimit::add_sample(const Sample& sample, size_t running_count, MonotonicTime now) {
  ++sample_count_;
  sum_.running_count += sample.running_count;
  sum_.latency += sample.latency;
  sum_.delay += std::min(sample.delay, sample.latency);
  sum_.target_delay += sample.target_delay;
  if (now - interval_start_time_ >= kInterval) finish_interval(running_count, now);
}

void ConcurrencyLimit::set_congested(size_t max_limit, MonotonicTime now) {
  limit_ = std::min(limit_, max_limit);
  is_congested_ = true;
  last_congestion_time_ = now;
}

void ConcurrencyLimit::finish_interval(size_t running_count, MonotonicTime now) {
  interval_start_time_ = now;
  const Sample sum = std::exchange(sum_, {});
  const double mean_count =
      static_cast<double>(sum.running_count) / static_cast<double>(std::exchange(sample_count_, 0));
  // The added read moves the limits of all clients that share a bottleneck to equal throughputs.
  const auto ideal_limit = static_cast<size_t>(std::round(std::clamp<double>(
      mean_count * (1 + divide_durations(sum.target_delay - sum.delay, sum.latency)) + 1, kMinLimit,
      kMaxLimit)));
  const double delay_ratio = divide_durations(sum.delay, sum.target_delay);
  const double previous_ratio = std::exchange(previous_delay_ratio_, delay_ratio);
  // One interval above the target is usually the end of a stall, and reads that ran alone are
  // merely slow.
  if (std::min(delay_ratio, previous_ratio) > 1 &&
      (is_congested_ || mean_count > kMinLimit || limit_ == kMinLimit)) {
    // The reads that started last are not in the sample yet.
    return set_congested(std::max(ideal_limit, std::min(limit_, running_count) / 2), now);
  }
  // Near the target, the effect of a step shows only a few intervals later.
  const size_t step_divisor = is_congested_ && delay_ratio >= 0.5 ? 4 : 1;
  if (delay_ratio <= 1 && ideal_limit > limit_)
    limit_ += (ideal_limit - limit_ + step_divisor - 1) / step_divisor;
  if (is_congested_ && delay_ratio >= 0.5) last_congestion_time_ = now;
  if (now - last_congestion_time_ > kMinCongestionTime) is_congested_ = false;
  end_old_congestion(now);
}

}  // namespace nyala::client_internal
