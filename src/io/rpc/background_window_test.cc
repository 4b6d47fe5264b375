#include "io/rpc/background_window.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPartBytes = BackgroundWindow::kMinSizeBytes;
constexpr size_t kMaxSizeBytes = 16 << 20;

/// Returns the window after many parts on a link of `bytes_per_second`, on which each round trip
/// has a random extra of up to `max_jitter`.
size_t settle_window(double bytes_per_second, Duration base_time, Duration max_jitter = {}) {
  BackgroundWindow window;
  Random random(1);
  for (int count = 0; count < 5000; ++count) {
    const std::chrono::duration<double> transfer_time(static_cast<double>(window.get_size_bytes()) /
                                                      bytes_per_second);
    window.record_receipt(kPartBytes,
                          std::max(base_time, duration_cast<Duration>(transfer_time)) +
                              duration_cast<Duration>(max_jitter * random.draw_fraction()),
                          kMaxSizeBytes);
  }
  return window.get_size_bytes();
}

TEST(BackgroundWindowTest, fills_the_link_and_queues_only_the_target) {
  EXPECT_NEAR(settle_window(1e9, 500us), 1.5e6, 0.1e6);
  EXPECT_NEAR(settle_window(1e8, 40ms), 5e6, 0.3e6);
}

TEST(BackgroundWindowTest, stays_within_its_bounds) {
  EXPECT_LE(settle_window(1e6, 500us), 2 * BackgroundWindow::kMinSizeBytes);
  EXPECT_EQ(settle_window(1e12, 500us), kMaxSizeBytes);
}

TEST(BackgroundWindowTest, does_not_collapse_from_jitter) {
  EXPECT_GT(settle_window(1e9, 500us, 20ms), 2e6);
}

}  // namespace
}  // namespace nyala
