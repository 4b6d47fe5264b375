#include "io/governor/delay_monitor.h"

#include <algorithm>
#include <utility>

namespace nyala {
namespace {

constexpr size_t kMinSampleCount = 4;
constexpr size_t kMaxSampleCount = 1024;
/// The baseline averages over about this many intervals, and is usable after the second number.
constexpr int64_t kBaselineIntervalCount = 32;
constexpr int64_t kMinBaselineIntervalCount = 4;
/// Beside heavy work the baseline can only fall, and does so this slowly.
constexpr int64_t kDecayIntervalCount = 256;
constexpr int kToleratedDeviationCount = 2;

}  // namespace

void DelayMonitor::record_delay(Duration delay) {
  if (samples_.size() < kMaxSampleCount) samples_.push_back(delay);
}

DelayMonitor::Verdict DelayMonitor::finish_interval(Duration min_tolerance, bool is_baseline) {
  if (samples_.size() < kMinSampleCount) return Verdict::kUnknown;
  const Duration previous_delay = delay_;
  if (statistic_ == Statistic::kMean) {
    delay_ = std::ranges::fold_left(samples_, Duration(), std::plus()) / std::ssize(samples_);
  } else {
    const auto quartile = samples_.begin() + (std::ssize(samples_) * 3 - 1) / 4;
    std::ranges::nth_element(samples_, quartile);
    delay_ = *quartile;
  }
  samples_.clear();

  const bool has_baseline = baseline_interval_count_ >= kMinBaselineIntervalCount;
  const Duration tolerance = std::max(min_tolerance, kToleratedDeviationCount * deviation_);
  const Duration excess = delay_ - baseline_;
  if (is_baseline) {
    const int64_t count = std::min(++baseline_interval_count_, kBaselineIntervalCount);
    // One stall must not raise the baseline for long. A lasting rise still does, exponentially.
    const Duration change = has_baseline ? std::min(excess, 2 * tolerance) : excess;
    baseline_ += change / count;
    if (count > 1) deviation_ += (std::chrono::abs(change) - deviation_) / count;
  } else if (excess < Duration()) {
    baseline_ += excess / kDecayIntervalCount;
    deviation_ = std::min(deviation_, baseline_);
  }
  if (!has_baseline) return is_baseline ? Verdict::kNormal : Verdict::kExcessive;
  if (excess <= tolerance) return Verdict::kNormal;
  const bool is_brief = excess < 2 * tolerance && previous_delay - baseline_ <= tolerance;
  return is_brief || delay_ < previous_delay * 3 / 4 ? Verdict::kRaised : Verdict::kExcessive;
}

}  // namespace nyala
