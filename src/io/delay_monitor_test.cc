#include "io/delay_monitor.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/environment.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr MonotonicTime kStart(1h);

class DelayMonitorTest : public testing::Test {
 protected:
  CpuDelays counters_;
  DelayMonitor monitor_{1h, [this] { return counters_; }};
};

TEST_F(DelayMonitorTest, counts_the_stall_that_delayed_the_arrival_of_a_request) {
  monitor_.record_loop_stall(kStart - 90ms, kStart - 80ms);
  monitor_.record_loop_stall(kStart - 30ms, kStart - 100us);
  monitor_.record_loop_stall(kStart + 1ms, kStart + 3ms);
  EXPECT_EQ(monitor_.measure_delays(kStart, kStart + 4ms).loop_lag, 31900us);
}

TEST_F(DelayMonitorTest, counts_only_the_part_of_a_sync_after_the_arrival) {
  monitor_.record_sync(kStart - 9ms, kStart - 8ms);
  monitor_.record_sync(kStart - 5ms, kStart + 2ms);
  monitor_.record_sync(kStart + 3ms, kStart + 4ms);
  EXPECT_EQ(monitor_.measure_delays(kStart, kStart + 5ms).sync_time, 3ms);
}

TEST_F(DelayMonitorTest, counts_cpu_delays_from_the_last_sample_before_a_long_request) {
  monitor_.sample_cpu_delays(kStart - 300ms);
  counters_ = {.cpu_wait = 1s, .stolen_cpu = 1s};
  monitor_.sample_cpu_delays(kStart - 50ms);
  counters_ = {.cpu_wait = 1007ms, .stolen_cpu = 1200ms};
  EXPECT_EQ(monitor_.measure_delays(kStart, kStart + 1ms).stolen_cpu, 0ms);
  const ProcessDelays delays = monitor_.measure_delays(kStart, kStart + 100ms);
  EXPECT_EQ(delays.cpu_wait, 7ms);
  EXPECT_EQ(delays.stolen_cpu, 200ms);
}

TEST(DelayMonitor, observes_a_task_that_blocks_a_real_event_loop) {
  const auto environment = *create_real_environment({});
  environment->monitor_delays(1h);
  EventLoop& loop = environment->get_loop();
  const MonotonicTime start = loop.get_monotonic_time();
  bool has_run = false;
  loop.post_task([&] {
    std::this_thread::sleep_for(20ms);
    has_run = true;
  });
  ASSERT_TRUE(loop.run_until([&] { return has_run; }, 1min));
  EXPECT_GE(environment->measure_delays(start).loop_lag, 20ms);
}

TEST(SlowEventLog, admits_one_slow_event_per_four_thresholds) {
  SlowEventLog log("read", 10ms);
  EXPECT_FALSE(log.admit_event(9ms, kStart));
  EXPECT_TRUE(log.admit_event(10ms, kStart));
  EXPECT_FALSE(log.admit_event(1s, kStart + 39ms));
  EXPECT_TRUE(log.admit_event(1s, kStart + 40ms));
}

}  // namespace
}  // namespace nyala
