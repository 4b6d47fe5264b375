#include "tserver/permit/cpu_budget.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace nyala {
namespace {

using namespace std::chrono_literals;

struct Usage {
  double mean_heavy_cpu_count = 0;
  /// In the busiest period of a quota.
  double max_total_cpu_count = 0;
};

/// Heavy work occupies every thread that it gets, and waits for a disk for `blocked_share` of that.
Usage simulate_usage(size_t cpu_count, double other_cpu_count, double blocked_share = 0) {
  constexpr Duration kInterval = 10ms;
  constexpr int kWarmUpPeriodCount = 3;
  constexpr int kPeriodCount = 100;
  CpuBudget budget(cpu_count);
  size_t thread_limit = cpu_count;
  Usage usage;
  for (int period = -kWarmUpPeriodCount; period < kPeriodCount; ++period) {
    double heavy_cpu_count = 0;
    for (int count = 0; count < 10; ++count) {
      const double running_count = static_cast<double>(thread_limit) * (1 - blocked_share);
      heavy_cpu_count += running_count / 10;
      const auto heavy_time = duration_cast<Duration>(kInterval * running_count);
      thread_limit = budget.add_sample(
          {kInterval, heavy_time + duration_cast<Duration>(kInterval * other_cpu_count), heavy_time,
           /*has_waiting_steps=*/true});
    }
    if (period < 0) continue;
    usage.mean_heavy_cpu_count += heavy_cpu_count / kPeriodCount;
    usage.max_total_cpu_count =
        std::max(usage.max_total_cpu_count, heavy_cpu_count + other_cpu_count);
  }
  return usage;
}

TEST(CpuBudgetTest, heavy_work_gets_most_idle_time_within_the_quota) {
  for (const size_t cpu_count : {1, 2, 4, 32}) {
    for (const double utilization : {0.02, 0.2, 0.35, 0.5}) {
      SCOPED_TRACE(testing::Message() << cpu_count << " CPUs at " << utilization);
      const auto capacity = static_cast<double>(cpu_count);
      const Usage usage = simulate_usage(cpu_count, utilization * capacity);
      EXPECT_GE(usage.mean_heavy_cpu_count, 0.7 * (1 - utilization) * capacity);
      EXPECT_LT(usage.max_total_cpu_count, capacity);
    }
  }
}

TEST(CpuBudgetTest, steps_that_wait_for_a_disk_get_more_threads) {
  for (const size_t cpu_count : {4, 32}) {
    const auto capacity = static_cast<double>(cpu_count);
    // All threads together use 0.1 of the CPUs, which is below the least budget.
    const Usage usage = simulate_usage(cpu_count, 0.65 * capacity, /*blocked_share=*/0.9);
    EXPECT_NEAR(usage.mean_heavy_cpu_count, 0.1 * capacity, 0.005 * capacity);
    EXPECT_LT(simulate_usage(cpu_count, 0.5 * capacity, 0.5).max_total_cpu_count, capacity);
  }
}

TEST(CpuBudgetTest, heavy_work_does_not_starve) {
  for (const size_t cpu_count : {1, 4, 32}) {
    const auto capacity = static_cast<double>(cpu_count);
    EXPECT_NEAR(simulate_usage(cpu_count, capacity).mean_heavy_cpu_count, capacity / 8, 0.02);
  }
}

}  // namespace
}  // namespace nyala
