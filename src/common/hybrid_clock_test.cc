#include "common/hybrid_clock.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::microseconds kTrueTime = 1000h;

ClockReading make_reading(std::chrono::microseconds wall_time, Duration elapsed = {}) {
  return {wall_time, MonotonicTime(elapsed)};
}

TEST(HybridClock, increases_strictly_when_the_wall_clock_jumps_back) {
  HybridClock clock;
  const Timestamp first = clock.issue_timestamp(make_reading(kTrueTime));
  EXPECT_EQ(first, make_timestamp(kTrueTime));
  EXPECT_EQ(clock.issue_timestamp(make_reading(kTrueTime - 1h)), first + 1);
}

TEST(HybridClock, adopts_any_observed_timestamp) {
  HybridClock clock;
  clock.set_peer_offsets({kTrueTime, kTrueTime}, make_reading(kTrueTime));
  clock.observe_timestamp(make_timestamp(kTrueTime + 5h));
  EXPECT_GT(clock.issue_timestamp(make_reading(kTrueTime)), make_timestamp(kTrueTime + 5h));
}

TEST(HybridClock, contains_a_wrong_wall_clock_in_both_directions) {
  const Timestamp true_timestamp = make_timestamp(kTrueTime + 1s);
  for (const int direction : {-1, 1}) {
    HybridClock clock;
    clock.set_peer_offsets({kTrueTime, kTrueTime}, make_reading(kTrueTime + direction * 2h));
    EXPECT_EQ(clock.issue_timestamp(make_reading(kTrueTime + direction * 2h, 1s)),
              add_duration(true_timestamp, direction * HybridClock::kMaxWallClockSkew));
  }
}

TEST(HybridClock, ignores_a_single_fast_peer) {
  HybridClock clock;
  clock.set_peer_offsets({kTrueTime + 2h}, make_reading(kTrueTime));
  EXPECT_EQ(clock.issue_timestamp(make_reading(kTrueTime)), make_timestamp(kTrueTime));
}

}  // namespace
}  // namespace nyala
