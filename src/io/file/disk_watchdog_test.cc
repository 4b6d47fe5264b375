#include "io/file/disk_watchdog.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

/// Returns the number of polls until the state changes.
uint64_t poll_until_change(DiskWatchdog& watchdog, bool has_progress) {
  uint64_t poll_count = 0;
  for (const IsolationState state = watchdog.get_state();
       watchdog.get_state() == state && poll_count < 1000; ++poll_count) {
    if (has_progress) watchdog.record_progress();
    watchdog.count_poll();
  }
  return poll_count;
}

TEST(DiskWatchdog, a_disk_that_is_slow_and_never_idle_stays_active) {
  DiskWatchdog watchdog;
  DiskWatchdog::OperationId id = watchdog.begin_operation();
  for (int poll_count = 1; poll_count < 1000; ++poll_count) {
    watchdog.count_poll();
    ASSERT_EQ(watchdog.get_state(), IsolationState::kActive);
    if (poll_count % 9 == 0) watchdog.record_progress();
    if (poll_count % 14 == 0) watchdog.end_operation(std::exchange(id, watchdog.begin_operation()));
  }
}

TEST(DiskWatchdog, progress_of_the_device_delays_both_states) {
  for (const bool has_progress : {false, true}) {
    DiskWatchdog watchdog;
    watchdog.begin_operation();
    EXPECT_EQ(poll_until_change(watchdog, has_progress), has_progress ? 30 : 10);
    EXPECT_EQ(watchdog.get_state(), IsolationState::kSuspended);
    EXPECT_EQ(poll_until_change(watchdog, has_progress), has_progress ? 270 : 35);
    EXPECT_EQ(watchdog.get_state(), IsolationState::kHung);
  }
}

TEST(DiskWatchdog, a_disk_resumes_only_after_every_abandoned_operation) {
  DiskWatchdog watchdog;
  const std::array ids{watchdog.begin_operation(), watchdog.begin_operation()};
  poll_until_change(watchdog, false);
  watchdog.end_operation(ids[0]);
  watchdog.record_progress();
  watchdog.count_poll();
  EXPECT_EQ(watchdog.get_state(), IsolationState::kSuspended);
  watchdog.end_operation(ids[1]);
  EXPECT_EQ(watchdog.get_state(), IsolationState::kResumable);
  watchdog.resume_disk();
  watchdog.begin_operation();
  EXPECT_EQ(poll_until_change(watchdog, false), 10);
}

}  // namespace
}  // namespace nyala
