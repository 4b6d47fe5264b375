#include "io/read_limiter.h"

#include <gtest/gtest.h>

#include <thread>

namespace nyala {
namespace {

using namespace std::chrono_literals;

TEST(ReadLimiter, admits_the_earliest_due_time_once_the_running_cost_is_below_the_limit) {
  ReadLimiter limiter(100, 1h);
  const ReadLimiter::Permit small_permit = limiter.acquire_permit(99, {});
  ReadLimiter::Permit large_permit = limiter.acquire_permit(1000, {});
  std::vector<Duration> order;
  std::vector<std::jthread> threads;
  for (const Duration due_time : {3s, 1s, 2s}) {
    threads.emplace_back([&, due_time] {
      const ReadLimiter::Permit permit = limiter.acquire_permit(1, MonotonicTime(due_time));
      order.push_back(due_time);
    });
    while (limiter.get_waiter_count() != threads.size()) std::this_thread::sleep_for(1ms);
  }
  large_permit.reset();
  threads.clear();
  EXPECT_EQ(order, (std::vector<Duration>{1s, 2s, 3s}));
}

TEST(ReadLimiter, a_batch_that_never_ends_only_delays_the_others) {
  ReadLimiter limiter(100, 1ms);
  const ReadLimiter::Permit hung_permit = limiter.acquire_permit(100, {});
  EXPECT_NE(limiter.acquire_permit(100, {}), nullptr);
  EXPECT_EQ(limiter.get_waiter_count(), 0);
}

}  // namespace
}  // namespace nyala
