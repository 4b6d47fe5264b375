#include "io/runtime/thread_pool.h"

#include <gtest/gtest.h>

#include <latch>

#include "io/runtime/cpu_clock.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

TEST(ThreadPool, a_probe_precedes_queued_tasks_and_reports_its_wait_for_a_running_one) {
  std::latch started(1);
  std::latch released(1);
  std::latch finished(1);
  std::vector<Duration> queue_times;
  size_t preceding_probe_count = 0;
  ThreadPool pool("test", 1, 0);
  pool.submit_probe([&](Duration queue_time) {
    queue_times.push_back(queue_time);
    started.count_down();
    released.wait();
  });
  started.wait();
  pool.submit_task([&] {
    preceding_probe_count = queue_times.size();
    finished.count_down();
  });
  pool.submit_probe([&](Duration queue_time) { queue_times.push_back(queue_time); });
  std::this_thread::sleep_for(5ms);
  released.count_down();
  finished.wait();
  ASSERT_EQ(preceding_probe_count, 2);
  EXPECT_EQ(queue_times[0], 0ms);
  EXPECT_GE(queue_times[1], 5ms);
}

TEST(ThreadPool, cpu_time_includes_that_of_its_tasks) {
  std::latch finished(1);
  ThreadPool pool("test", 2, 0);
  EXPECT_EQ(pool.read_cpu_time(), 0ms);
  pool.submit_task([&] {
    while (read_cpu_clock(CLOCK_THREAD_CPUTIME_ID) < 2ms) {
    }
    finished.count_down();
  });
  finished.wait();
  EXPECT_GE(pool.read_cpu_time(), 2ms);
}

}  // namespace
}  // namespace nyala
