#include "io/runtime/busy_period_meter.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

using namespace std::chrono_literals;

TEST(BusyPeriodMeter, a_period_spans_samples_and_calls_until_the_thread_is_mostly_idle) {
  BusyPeriodMeter meter;
  meter.add_sample(MonotonicTime(100ms), 30ms);
  meter.add_sample(MonotonicTime(110ms), 38ms);
  EXPECT_EQ(meter.take_longest_period(), 38ms);
  meter.add_sample(MonotonicTime(112ms), 40ms);
  meter.add_sample(MonotonicTime(120ms), 41ms);
  EXPECT_EQ(meter.take_longest_period(), 40ms);
  EXPECT_EQ(meter.take_longest_period(), 0ms);
}

TEST(BusyPeriodMeter, a_pause_of_the_process_is_no_busy_period) {
  BusyPeriodMeter meter;
  meter.add_sample(MonotonicTime(2ms), 2ms);
  meter.add_sample(MonotonicTime(302ms), 3ms);
  EXPECT_EQ(meter.take_longest_period(), 2ms);
}

}  // namespace
}  // namespace nyala
