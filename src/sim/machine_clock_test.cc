// The clocks and timers of a machine that drifts or is suspended.
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

class MachineClockTest : public testing::Test {
 protected:
  Duration get_true_elapsed() const { return simulation_->get_time() - start_time_; }
  Duration get_monotonic_elapsed() const { return loop_.get_monotonic_time() - start_time_; }
  Duration get_wall_elapsed() const { return loop_.get_wall_time() - start_wall_time_; }

  void start_timer(Duration delay) {
    loop_.start_timer(delay, [this] { has_expired_ = true; });
  }
  [[nodiscard]] bool wait_for_timer(Duration timeout = 1h) {
    return simulation_->run_until([this] { return has_expired_; }, timeout);
  }

  /// Suspends the machine for 10 s, halfway through a timer of 2 s, and waits for that timer.
  void suspend_during_timer(Suspension suspension) {
    start_timer(2s);
    simulation_->run_for(1s);
    machine_.set_suspension(suspension);
    ASSERT_FALSE(wait_for_timer(10s));
    machine_.set_suspension(Suspension::kNone);
    ASSERT_TRUE(wait_for_timer());
  }

  const std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({});
  SimulatedMachine& machine_ = simulation_->get_machine("host");
  EventLoop& loop_ = machine_.start_process({}).get_loop();
  const MonotonicTime start_time_ = simulation_->get_time();
  const Duration start_wall_time_ = loop_.get_wall_time();
  bool has_expired_ = false;
};

TEST_F(MachineClockTest, the_clocks_drift_separately_and_never_jump) {
  machine_.set_clock_drift({.monotonic_ppm = 100'000, .wall_ppm = -500});
  simulation_->run_for(10s);
  machine_.set_clock_drift({});
  simulation_->run_for(10s);
  EXPECT_EQ(get_monotonic_elapsed(), 21s);
  EXPECT_EQ(get_wall_elapsed(), 20s - 5ms);
}

TEST_F(MachineClockTest, a_pending_timer_follows_a_change_of_the_drift) {
  machine_.set_clock_drift({.monotonic_ppm = -500'000});
  start_timer(3s);
  simulation_->run_for(2s);
  machine_.set_clock_drift({.monotonic_ppm = 1'000'000});
  ASSERT_TRUE(wait_for_timer());
  EXPECT_EQ(get_monotonic_elapsed(), 3s);
  EXPECT_EQ(get_true_elapsed(), 3s);
}

TEST_F(MachineClockTest, rounding_makes_no_timer_expire_early) {
  machine_.set_clock_drift({.monotonic_ppm = -83'333});
  start_timer(1s);
  ASSERT_TRUE(wait_for_timer());
  EXPECT_EQ(get_monotonic_elapsed(), 1s);
}

TEST_F(MachineClockTest, an_infinite_timer_does_not_overflow_on_a_slow_clock) {
  machine_.set_clock_drift({.monotonic_ppm = -999'999});
  start_timer(Duration::max());
  EXPECT_FALSE(wait_for_timer());
}

TEST_F(MachineClockTest, a_suspension_can_leave_the_clocks_running) {
  suspend_during_timer(Suspension::kClocksAdvance);
  EXPECT_EQ(get_true_elapsed(), 11s);
  EXPECT_EQ(get_monotonic_elapsed(), 11s);
}

TEST_F(MachineClockTest, a_suspension_can_stop_the_monotonic_clock_and_the_timers) {
  suspend_during_timer(Suspension::kMonotonicClockStops);
  EXPECT_EQ(get_monotonic_elapsed(), 2s);
  EXPECT_EQ(get_wall_elapsed(), 12s);
}

TEST_F(MachineClockTest, a_suspension_can_stop_both_clocks) {
  suspend_during_timer(Suspension::kBothClocksStop);
  EXPECT_EQ(get_true_elapsed(), 12s);
  EXPECT_EQ(get_wall_elapsed(), 2s);
}

TEST_F(MachineClockTest, the_end_of_a_pause_does_not_end_a_suspension_but_a_crash_does) {
  start_timer(1s);
  machine_.set_paused(true);
  machine_.set_suspension(Suspension::kClocksAdvance);
  machine_.set_paused(false);
  EXPECT_FALSE(wait_for_timer());
  machine_.set_suspension(Suspension::kBothClocksStop);
  machine_.kill_process();
  machine_.start_process({}).get_loop().start_timer(1s, [this] { has_expired_ = true; });
  EXPECT_TRUE(wait_for_timer(1s));
}

}  // namespace
}  // namespace nyala
