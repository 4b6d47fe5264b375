#include "replication/copy/copy_throttle.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum CopyThrottle::Direction;

constexpr uint64_t kMinRate = 1'000'000;
constexpr uint64_t kMaxRate = 1'000'000'000;

struct Measurement {
  double mean_rate = 0;
  Duration max_queue_delay{};
};

/// Copies as fast as allowed for a minute, and measures the last 30 seconds.
/// Foreground latency is 2 ms, plus up to `max_noise`, plus the queue of what exceeds `spare_rate`.
/// In those 30 seconds, it has `brownout_delay` more in every second period of 2 s.
Measurement measure_copy(uint64_t spare_rate, Duration max_noise = {},
                         Duration brownout_delay = {}) {
  CopyThrottle throttle(kMinRate, kMaxRate);
  Random random(1);
  Duration queue_delay{};
  Measurement measurement;
  MonotonicTime now;
  for (size_t window = 0; window < 500; ++window) {
    const bool is_copying = window >= 60;
    const uint64_t rate = is_copying ? throttle.get_bytes_per_second() : 0;
    for (size_t chunk = 0; chunk < 2 && is_copying; ++chunk) {
      throttle.reserve_bytes(kSend, rate / 16, now);
    }
    queue_delay = std::max(Duration(), queue_delay +
                                           Duration(125ms) * static_cast<int64_t>(rate) /
                                               static_cast<int64_t>(spare_rate) -
                                           125ms);
    Duration latency = 2ms + queue_delay + Duration(random.draw_below(max_noise.count() + 1));
    if (window >= 260 && window / 16 % 2 == 0) latency += brownout_delay;
    for (size_t sample = 0; sample < 10; ++sample) {
      throttle.record_latency(CopyThrottle::Signal::kRoundTrip, latency);
    }
    throttle.adjust_rate(now += 125ms);
    if (window < 260) continue;
    measurement.mean_rate += rate / 240.0;
    measurement.max_queue_delay = std::max(measurement.max_queue_delay, queue_delay);
  }
  return measurement;
}

TEST(CopyThrottle, paces_each_direction_separately) {
  CopyThrottle throttle(kMinRate, kMinRate);
  EXPECT_EQ(throttle.reserve_bytes(kSend, kMinRate, {}), 0s);
  EXPECT_EQ(throttle.reserve_bytes(kSend, kMinRate, MonotonicTime(250ms)), 750ms);
  EXPECT_EQ(throttle.reserve_bytes(kReceive, kMinRate, MonotonicTime(250ms)), 0s);
}

TEST(CopyThrottle, settles_just_below_the_spare_bandwidth) {
  for (const uint64_t spare_rate : {5'000'000, 200'000'000}) {
    const Measurement measurement = measure_copy(spare_rate);
    EXPECT_GT(measurement.mean_rate, spare_rate * 0.8);
    EXPECT_LT(measurement.max_queue_delay, 5ms);
  }
}

TEST(CopyThrottle, does_not_take_noise_for_congestion) {
  EXPECT_GT(measure_copy(50'000'000, /*max_noise=*/20ms).mean_rate, 40'000'000);
}

TEST(CopyThrottle, keeps_half_of_its_rate_during_delays_with_another_cause) {
  const Measurement measurement = measure_copy(50'000'000, {}, /*brownout_delay=*/20ms);
  EXPECT_GT(measurement.mean_rate, 25'000'000);
  EXPECT_LT(measurement.max_queue_delay, 15ms);
}

TEST(CopyThrottle, stays_within_its_limits) {
  EXPECT_NEAR(measure_copy(2 * kMaxRate).mean_rate, kMaxRate, 1);
  EXPECT_GE(measure_copy(kMinRate / 2).mean_rate, kMinRate - 1);
}

TEST(CopyThrottle, a_maximum_below_the_minimum_applies) {
  EXPECT_EQ(CopyThrottle(kMinRate, kMinRate / 8).get_bytes_per_second(), kMinRate / 8);
}

}  // namespace
}  // namespace nyala
