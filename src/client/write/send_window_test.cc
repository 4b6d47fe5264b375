#include "client/write/send_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

constexpr size_t kWriteBytes = 64 << 10;

struct LoadResult {
  /// The share of the time in which the server was working.
  double utilization = 0;
  Duration max_latency{};
};

/// Loaders without a rate limit share a server with a FIFO queue. Ignores the first half of the
/// run.
LoadResult run_loaders(size_t loader_count, Duration service_time, Duration round_trip) {
  struct Write {
    SendWindow* window;
    MonotonicTime start_time;
    MonotonicTime end_time;
  };
  constexpr Duration kHalfDuration = 60s;
  std::vector<SendWindow> windows(loader_count);
  std::deque<Write> writes;
  MonotonicTime idle_time;
  const auto fill_window = [&](SendWindow& window, MonotonicTime now) {
    while (window.has_capacity()) {
      window.start_write(kWriteBytes);
      idle_time = std::max(idle_time, now) + service_time;
      writes.push_back({&window, now, idle_time + round_trip});
    }
  };
  for (SendWindow& window : windows) fill_window(window, {});
  LoadResult result;
  for (; writes.front().end_time < MonotonicTime(2 * kHalfDuration); writes.pop_front()) {
    const Write write = writes.front();
    write.window->finish_write(kWriteBytes, write.start_time, write.end_time);
    fill_window(*write.window, write.end_time);
    if (write.end_time < MonotonicTime(kHalfDuration)) continue;
    result.utilization += (service_time / 1.0s) / (kHalfDuration / 1.0s);
    result.max_latency = std::max(result.max_latency, write.end_time - write.start_time);
  }
  return result;
}

TEST(SendWindow, saturates_a_server_with_a_short_queue_for_any_number_of_loaders) {
  for (const size_t loader_count : {1, 8, 60}) {
    const LoadResult result = run_loaders(loader_count, 1ms, 3ms);
    EXPECT_GT(result.utilization, 0.99) << "loader_count=" << loader_count;
    EXPECT_LT(result.max_latency, 400ms) << "loader_count=" << loader_count;
  }
}

TEST(SendWindow, does_not_take_a_long_round_trip_for_a_queue) {
  EXPECT_GT(run_loaders(1, 5ms, 300ms).utilization, 0.95);
}

}  // namespace
}  // namespace nyala::client_internal
