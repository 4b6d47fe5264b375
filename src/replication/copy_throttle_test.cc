#include "replication/copy_throttle.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum CopyThrottle::Direction;

constexpr uint64_t kMinRate = 1'000'000;
constexpr uint64_t kMaxRate = 1'000'000'000;

/// Copies as fast as allowed for a minute, and returns the mean rate of the last 30 seconds.
/// Foreground latency triples while the rate is above `spare_rate`.
uint64_t measure_rate(uint64_t spare_rate) {
  CopyThrottle throttle(kMinRate, kMaxRate);
  MonotonicTime now;
  uint64_t rate_sum = 0;
  for (size_t window = 0; window < 500; ++window) {
    const bool is_copying = window >= 20;
    const uint64_t rate = is_copying ? throttle.get_bytes_per_second() : 0;
    for (size_t chunk = 0; chunk < 2 && is_copying; ++chunk) {
      throttle.reserve_bytes(kSend, rate / 16, now);
    }
    for (size_t sample = 0; sample < 10; ++sample) {
      throttle.record_latency(CopyThrottle::Signal::kCommit, rate > spare_rate ? 6ms : 2ms);
    }
    throttle.adjust_rate(now += 125ms);
    if (window >= 260) rate_sum += rate;
  }
  return rate_sum / 240;
}

TEST(CopyThrottle, paces_each_direction_separately) {
  CopyThrottle throttle(kMinRate, kMinRate);
  EXPECT_EQ(throttle.reserve_bytes(kSend, kMinRate, {}), 0s);
  EXPECT_EQ(throttle.reserve_bytes(kSend, kMinRate, MonotonicTime(250ms)), 750ms);
  EXPECT_EQ(throttle.reserve_bytes(kReceive, kMinRate, MonotonicTime(250ms)), 0s);
}

TEST(CopyThrottle, settles_just_below_the_spare_bandwidth) {
  for (const uint64_t spare_rate : {5'000'000, 200'000'000}) {
    EXPECT_GT(measure_rate(spare_rate), spare_rate * 7 / 10);
    EXPECT_LT(measure_rate(spare_rate), spare_rate);
  }
}

TEST(CopyThrottle, stays_within_its_limits) {
  EXPECT_EQ(measure_rate(2 * kMaxRate), kMaxRate);
  EXPECT_GE(measure_rate(0), kMinRate);
}

}  // namespace
}  // namespace nyala
