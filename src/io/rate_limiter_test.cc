#include "io/rate_limiter.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

using namespace std::chrono_literals;

TEST(RateLimiter, saves_unused_time_up_to_its_credit) {
  RateLimiter limiter(2s);
  const MonotonicTime now(1h);
  limiter.charge_amount(200, 100, now);
  EXPECT_EQ(limiter.get_delay(now), 0s);
  limiter.charge_amount(300, 100, now);
  EXPECT_EQ(limiter.get_delay(now + 1s), 2s);
  EXPECT_EQ(limiter.get_delay(now + 4s), 0s);
}

}  // namespace
}  // namespace nyala
