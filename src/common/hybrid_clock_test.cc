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
  clock.observe_timestamp(make_timestamp(kTrueTime + 5h), make_reading(kTrueTime));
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

/// Ticks for `duration` with all wall clocks wrong by `error`, and returns the time that passed.
Duration run_clock(HybridClock& clock, Duration& elapsed, Duration duration, Duration error) {
  const auto read_clocks = [&] {
    return make_reading(kTrueTime + (elapsed + error) / 1us * 1us, elapsed);
  };
  const Timestamp start = clock.issue_timestamp(read_clocks());
  for (const Duration end = elapsed + duration; elapsed < end;) {
    elapsed += 125ms;
    clock.set_peer_offsets(std::vector(2, read_clocks().get_offset()), read_clocks());
    clock.issue_timestamp(read_clocks());
  }
  return get_physical_time(clock.get_last_timestamp()) - get_physical_time(start);
}

TEST(HybridClock, measures_elapsed_time_while_all_wall_clocks_are_wrong) {
  HybridClock clock;
  Duration elapsed{};
  EXPECT_EQ(run_clock(clock, elapsed, 10s, 0s), 10s);
  EXPECT_LE(run_clock(clock, elapsed, 100s, 192h), 101s + HybridClock::kMaxSlewBurst);
  EXPECT_GE(run_clock(clock, elapsed, 100s, -192h), 90s - HybridClock::kMaxSlewBurst);
  run_clock(clock, elapsed, 1h, 0s);
  EXPECT_EQ(get_physical_time(clock.get_last_timestamp()), kTrueTime + elapsed);
  EXPECT_EQ(clock.get_step_count(), 0);
}

TEST(HybridClock, counts_a_step_and_keeps_running_after_it) {
  HybridClock clock;
  Duration elapsed{};
  clock.issue_timestamp(make_reading(kTrueTime));
  clock.observe_timestamp(make_timestamp(kTrueTime + 500ms), make_reading(kTrueTime));
  EXPECT_EQ(clock.get_step_count(), 0);
  clock.observe_timestamp(make_timestamp(kTrueTime + 24h), make_reading(kTrueTime));
  EXPECT_EQ(clock.get_step_count(), 1);
  EXPECT_GE(run_clock(clock, elapsed, 100s, 0s), 90s - HybridClock::kMaxSlewBurst);
}

TEST(HybridClock, prefers_a_synchronized_peer_to_the_wall_clocks) {
  HybridClock clock;
  const ClockReading reading = make_reading(kTrueTime + 192h);
  clock.set_peer_offsets({kTrueTime + 192h, kTrueTime}, reading);
  clock.synchronize_with_peer(make_timestamp(kTrueTime), 1ms, reading);
  EXPECT_EQ(clock.issue_timestamp(reading), make_timestamp(kTrueTime));
}

}  // namespace
}  // namespace nyala
