#include "tserver/permit/cpu_budget.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace nyala {
namespace {

/// Shorter than the usual period of a CPU quota, which is 100 ms.
constexpr double kAveragingSeconds = 0.04;
/// Bounds the burst after a pause, and the pause after a long step.
constexpr double kMaxCreditSeconds = 0.005;
constexpr double kMaxDebtSeconds = 0.05;

double convert_to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

size_t CpuBudget::add_sample(const Sample& sample) {
  const double seconds = convert_to_seconds(std::max(sample.elapsed_time, Duration(1)));
  const double heavy_seconds = convert_to_seconds(sample.heavy_time);
  const double other_seconds =
      std::max(convert_to_seconds(sample.process_time) - heavy_seconds, 0.0);
  other_cpu_count_ +=
      (other_seconds / seconds - other_cpu_count_) * -std::expm1(-seconds / kAveragingSeconds);
  const double budget =
      std::max(kTargetUtilization * cpu_count_ - other_cpu_count_, kMinHeavyShare * cpu_count_);
  credit_seconds_ = std::clamp(credit_seconds_ + budget * seconds - heavy_seconds, -kMaxDebtSeconds,
                               kMaxCreditSeconds);
  if (credit_seconds_ <= 0) {
    blocked_thread_count_ = 0;
    return static_cast<size_t>(std::floor(budget));
  }
  const bool is_underused =
      heavy_seconds / seconds < std::max(budget - 1, budget / 2) && sample.has_waiting_steps;
  blocked_thread_count_ = std::clamp(blocked_thread_count_ + (is_underused ? 1 : -1), 0.0,
                                     cpu_count_ - std::ceil(budget));
  return static_cast<size_t>(std::ceil(budget) + blocked_thread_count_);
}

}  // namespace nyala
