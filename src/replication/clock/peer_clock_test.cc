#include "replication/clock/peer_clock.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Two servers with the same monotonic clock.
class PeerClockTest : public testing::Test {
 protected:
  static constexpr uint64_t kLocalOrigin = uint64_t{1} << 50;
  static constexpr uint64_t kRemoteOrigin = uint64_t{1} << 60;
  static constexpr std::chrono::microseconds kLocalOffset = 1000h;

  ClockReading read_clocks(std::chrono::microseconds offset) const {
    return {offset + time_, MonotonicTime(time_)};
  }

  void send_frame(std::chrono::microseconds delay) {
    const ClockSample sample = local_.make_sample(read_clocks(kLocalOffset), kLocalOrigin);
    time_ += delay;
    remote_.observe_sample(sample, read_clocks(remote_offset_), kRemoteOrigin);
  }

  std::optional<Duration> receive_frame(std::chrono::microseconds delay) {
    const ClockSample sample = remote_.make_sample(read_clocks(remote_offset_), kRemoteOrigin);
    time_ += delay;
    return local_.observe_sample(sample, read_clocks(kLocalOffset), kLocalOrigin);
  }

  std::chrono::microseconds time_ = 1h;
  std::chrono::microseconds remote_offset_ = kLocalOffset;
  PeerClock local_;
  PeerClock remote_;
};

TEST_F(PeerClockTest, a_delayed_first_frame_does_not_lower_the_offset) {
  EXPECT_EQ(receive_frame(10s), std::nullopt);
  EXPECT_EQ(local_.get_offset(), std::nullopt);
  send_frame(1ms);
  EXPECT_EQ(receive_frame(10s), 10s + 1ms);
  EXPECT_EQ(local_.get_offset(), kLocalOffset);
}

TEST_F(PeerClockTest, follows_jumps_in_both_directions_to_within_a_round_trip) {
  send_frame(1ms);
  for (const auto jump : {3h, -5h, 1h}) {
    remote_offset_ += jump;
    time_ += 250ms;
    EXPECT_EQ(receive_frame(1ms), 2ms);
    EXPECT_LE(std::chrono::abs(*local_.get_offset() - remote_offset_), 2ms);
  }
}

}  // namespace
}  // namespace nyala
