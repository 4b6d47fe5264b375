#include "replication/peer/slow_server_detector.h"

#include <gtest/gtest.h>

#include <vector>

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxTickCount = 10'000;

class SlowServerDetectorTest : public testing::Test {
 protected:
  void add_peers(size_t count) {
    for (uint64_t id = 1; id <= count; ++id) peers_.push_back({{2 * id}, 2ms, {2ms, 2ms}});
  }

  void run_ticks(size_t count, Duration write_time) {
    for (; count > 0; --count) {
      detector_.record_wal_write(write_time);
      detector_.handle_tick(peers_);
    }
  }

  /// Returns kMaxTickCount if the verdict does not change.
  size_t count_ticks_until_change(Duration write_time) {
    const bool was_slow = detector_.is_slow();
    size_t count = 0;
    for (; count < kMaxTickCount && detector_.is_slow() == was_slow; ++count) {
      run_ticks(1, write_time);
    }
    return count;
  }

  SlowServerDetector detector_{ServerId{3}, 10ms};
  std::vector<PeerTiming> peers_;
};

TEST_F(SlowServerDetectorTest, occasional_stalls_do_not_make_a_server_slow) {
  add_peers(2);
  for (size_t count = 0; count < 100; ++count) {
    run_ticks(1, 5s);
    run_ticks(2 * DelayWindow::kTickCount, 2ms);
    ASSERT_FALSE(detector_.is_slow());
  }
}

TEST_F(SlowServerDetectorTest, recovery_time_doubles_with_each_relapse_and_is_then_purged) {
  add_peers(2);
  const auto measure_recovery = [&] {
    EXPECT_EQ(count_ticks_until_change(90ms), SlowServerDetector::kOutlierTickCount);
    return count_ticks_until_change(2ms) - (DelayWindow::kTickCount - 1);
  };
  for (const size_t expected : {80, 160, 320, 640, 1280, 2560, 2560}) {
    EXPECT_EQ(measure_recovery(), expected);
  }
  run_ticks(SlowServerDetector::kMaxRecoveryTickCount, 2ms);
  EXPECT_EQ(measure_recovery(), 80);
}

TEST_F(SlowServerDetectorTest, one_slow_link_blames_neither_end) {
  add_peers(2);
  peers_[0].link_delay = 500ms;
  EXPECT_EQ(count_ticks_until_change(2ms), kMaxTickCount);
  peers_[1].link_delay = 50ms;
  EXPECT_EQ(count_ticks_until_change(2ms), SlowServerDetector::kOutlierTickCount);
}

TEST_F(SlowServerDetectorTest, disks_without_writes_are_not_compared) {
  add_peers(8);
  for (PeerTiming& peer : peers_) peer.times.wal_write = {};
  EXPECT_EQ(count_ticks_until_change(30ms), kMaxTickCount);
  peers_[0].times.wal_write = peers_[1].times.wal_write = 25ms;
  EXPECT_EQ(count_ticks_until_change(30ms), kMaxTickCount);
}

TEST_F(SlowServerDetectorTest, at_most_a_third_of_the_servers_are_slow) {
  add_peers(5);
  peers_[1].is_slow = peers_[2].is_slow = true;
  EXPECT_EQ(count_ticks_until_change(90ms), kMaxTickCount);
  peers_[2].is_slow = false;
  EXPECT_EQ(count_ticks_until_change(90ms), 1);

  peers_.resize(2);
  EXPECT_EQ(count_ticks_until_change(90ms), kMaxTickCount);
  peers_[0].is_slow = true;
  EXPECT_EQ(count_ticks_until_change(90ms), 1);
}

}  // namespace
}  // namespace nyala
