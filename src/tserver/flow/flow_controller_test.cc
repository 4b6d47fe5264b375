#include "tserver/flow/flow_controller.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "tserver/flow/memory_budget.h"
#include "tserver/maintenance/maintenance_policy.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

TEST(FlowController, does_not_delay_below_the_throttle_pressure) {
  FlowController controller;
  for (int request = 0; request < 100; ++request) {
    EXPECT_EQ(check_ok(controller.admit_request(1 << 20, {}, {kFlushPressure}, {})),
              MonotonicTime{});
  }
}

TEST(FlowController, rejects_at_each_limit) {
  const auto get_code = [](const FlowState& state) {
    return FlowController().admit_request(1, 1s, state, {}).error().code;
  };
  EXPECT_EQ(get_code({.buffer_pressure = kRejectPressure}), ErrorCode::kResourceExhausted);
  EXPECT_EQ(get_code({.is_queue_full = true}), ErrorCode::kResourceExhausted);
  EXPECT_EQ(get_code({.is_disk_full = true}), ErrorCode::kDiskFull);
}

TEST(FlowController, rejects_instead_of_delaying_for_long_or_past_the_deadline) {
  FlowController controller;
  MonotonicTime last_time;
  for (const Duration max_delay : {100ms, 10'000ms}) {
    while (const auto admission_time = controller.admit_request(10'000, max_delay, {0.95}, {})) {
      EXPECT_GE(*admission_time, last_time);
      EXPECT_LT(*admission_time, last_time + 10ms);
      last_time = *admission_time;
    }
    const Duration limit = std::min(max_delay, FlowController::kMaxDelay);
    EXPECT_GT(last_time.time_since_epoch(), limit - 10ms);
    EXPECT_LE(last_time.time_since_epoch(), limit);
  }
}

TEST(FlowController, is_slowed_but_not_stopped_by_a_peer_and_does_not_echo_its_pressure) {
  FlowController controller;
  const FlowState state{.peer_pressure_percent = 100};
  check_ok(controller.admit_request(100'000, 1s, state, {}));
  EXPECT_GT(check_ok(controller.admit_request(1, 1s, state, {})), MonotonicTime(90ms));
  EXPECT_EQ(controller.get_reported_percent(state), 0);
  EXPECT_EQ(controller.get_reported_percent({.buffer_pressure = 0.6}), 0);
  EXPECT_EQ(controller.get_reported_percent({.buffer_pressure = 3}), 100);
  EXPECT_EQ(controller.get_reported_percent({.buffer_pressure = 3, .is_disk_full = true}), 0);
}

// A writer without a rate limit fills a 100 MB buffer, which flushes drain at a constant rate.
TEST(FlowController, settles_at_the_flush_rate_without_rejecting) {
  for (const double flush_bytes_per_second : {2e6, 20e6, 200e6}) {
    constexpr size_t kRequestBytes = 100'000;
    FlowController controller;
    MonotonicTime now;
    double buffer_bytes = 0;
    Duration interval{};
    for (int request = 0; request < 20'000; ++request) {
      const auto admission_time =
          controller.admit_request(kRequestBytes, 1s, {buffer_bytes / 100e6}, now);
      ASSERT_TRUE(admission_time);
      interval = std::max<Duration>(*admission_time - now, 100us);
      now += interval;
      buffer_bytes += kRequestBytes - flush_bytes_per_second * (interval / 1.0s);
    }
    EXPECT_NEAR(kRequestBytes / (interval / 1.0s) / flush_bytes_per_second, 1, 0.05);
  }
}

TEST(FlowController, rejects_for_unflushed_writes) {
  FlowController controller;
  controller.observe_backlog({.unflushed_bytes = 2 * MaintenanceOptions().max_unflushed_bytes});
  EXPECT_LT(controller.get_own_pressure({}), kThrottlePressure);
  controller.observe_backlog({.unflushed_bytes = FlowController::kMaxUnflushedBytes});
  EXPECT_GE(controller.get_own_pressure({}), kRejectPressure);
}

TEST(FlowController, slows_only_the_tablet_with_a_merge_backlog_and_does_not_stop_it) {
  FlowController controller;
  size_t admitted_bytes = 0;
  for (MonotonicTime now; now < MonotonicTime(10s); now += 10ms) {
    controller.observe_backlog({.merge_backlogs = {{TabletId{2}, 1000}, {TabletId{3}, 20}}});
    ASSERT_EQ(check_ok(controller.admit_request(100'000, {}, {}, now)), now);
    ASSERT_TRUE(controller.admit_tablet_write(TabletId{3}, 100'000, now));
    if (controller.admit_tablet_write(TabletId{2}, 100'000, now)) admitted_bytes += 100'000;
  }
  EXPECT_NEAR(static_cast<double>(admitted_bytes), 10e6, 1e6);
  EXPECT_EQ(controller.get_reported_percent({}), 0);
}

TEST(FlowController, slows_only_large_writes_for_a_lagging_follower_and_does_not_stop_them) {
  FlowController controller;
  size_t admitted_bytes = 0;
  for (MonotonicTime now; now < MonotonicTime(10s); now += 1ms) {
    ASSERT_TRUE(controller.admit_bulk_write(20'000, 1, now));
    if (controller.admit_bulk_write(100'000, 1, now)) admitted_bytes += 100'000;
  }
  EXPECT_NEAR(static_cast<double>(admitted_bytes), 52e6, 2e6);
  EXPECT_TRUE(controller.admit_bulk_write(100'000, 0.1, MonotonicTime(10s)));
}

TEST(FlowController, does_not_slow_writers_while_a_server_catches_up) {
  FlowController controller;
  for (uint64_t entry_count = 10'000'000; entry_count > 0; entry_count -= 100'000) {
    controller.observe_backlog({.overdue_entry_count = entry_count});
    EXPECT_LE(controller.get_own_pressure({}), kThrottlePressure);
  }
  EXPECT_EQ(controller.get_own_pressure({}), 0);
}

// A writer without a rate limit sends 1 kB entries, which a follower applies at a constant rate.
TEST(FlowController, holds_writers_to_the_rate_at_which_a_follower_applies) {
  constexpr Duration kPollInterval = 250ms;
  constexpr uint64_t kAppliedCountPerPoll = 2500;
  FlowController controller;
  MonotonicTime now;
  uint64_t entry_count = 0;
  for (int poll = 0; poll < 2000; ++poll) {
    for (const MonotonicTime end = now + kPollInterval; now < end; entry_count += 100) {
      now = std::max(check_ok(controller.admit_request(100'000, 1s, {}, now)), now + 3ms);
    }
    entry_count -= std::min(entry_count, kAppliedCountPerPoll);
    controller.observe_backlog({.overdue_entry_count = entry_count});
  }
  EXPECT_LT(entry_count, 8 * kAppliedCountPerPoll);
}

}  // namespace
}  // namespace nyala
