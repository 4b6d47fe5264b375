#include "replication/peer/slow_server_detector.h"

#include <gtest/gtest.h>

#include <vector>

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum ServerCondition;

constexpr size_t kMaxTickCount = 10'000;
/// The ticks after which a constant delay is the recurring one, and the typical one.
constexpr size_t kRecurringTickCount = 9;
constexpr size_t kTypicalTickCount = 24;
/// The ticks for which a delay that has ended is still the recurring one.
constexpr size_t kResidualTickCount = 3;
constexpr ReferenceDelays kNormalDelays{2ms, 2ms};

DelaySummary make_constant_summary(Duration delay) { return {{delay, delay}, delay, delay, delay}; }

class SlowServerDetectorTest : public testing::Test {
 protected:
  void add_peers(size_t count) {
    for (uint64_t id = 1; id <= count; ++id) {
      peers_.push_back(
          {{2 * id}, make_constant_summary(2ms), {kNormalDelays, kNormalDelays, kNormalDelays}});
    }
    run_ticks(DelayHistory::kTickCount, 2ms);
  }

  void run_ticks(size_t count, Duration write_time) {
    for (; count > 0; --count) {
      detector_.record_wal_write(write_time);
      detector_.handle_tick(peers_, workers_);
    }
  }

  /// Returns kMaxTickCount if the verdict does not change.
  size_t count_ticks_until_change(Duration write_time) {
    const ServerCondition condition = detector_.get_condition();
    size_t count = 0;
    for (; count < kMaxTickCount && detector_.get_condition() == condition; ++count) {
      run_ticks(1, write_time);
    }
    return count;
  }

  SlowServerDetector detector_{ServerId{3}, 1s};
  std::vector<PeerTiming> peers_;
  WorkerSample workers_{2ms, 2ms};
};

TEST_F(SlowServerDetectorTest, occasional_pauses_do_not_make_a_server_slow) {
  add_peers(2);
  for (size_t count = 0; count < 1000; ++count) {
    run_ticks(1, count % (DelayHistory::kTickCount / 2) == 0 ? 5s : 2ms);
    ASSERT_EQ(detector_.get_condition(), kNormal);
  }
}

TEST_F(SlowServerDetectorTest, a_greater_delay_is_noticed_sooner) {
  add_peers(2);
  EXPECT_EQ(count_ticks_until_change(9ms), kMaxTickCount);
  EXPECT_EQ(count_ticks_until_change(10ms), kTypicalTickCount);
  EXPECT_LT(count_ticks_until_change(2ms), kMaxTickCount);
  EXPECT_EQ(count_ticks_until_change(90ms), kRecurringTickCount);
  EXPECT_EQ(detector_.get_condition(), kSlow);
  EXPECT_LT(count_ticks_until_change(2ms), kMaxTickCount);
  EXPECT_EQ(count_ticks_until_change(300ms), 3);
  EXPECT_EQ(detector_.get_condition(), kStalled);
  EXPECT_EQ(count_ticks_until_change(2ms), 1);
  EXPECT_EQ(detector_.get_condition(), kNormal);
}

TEST_F(SlowServerDetectorTest, a_delay_near_the_limit_does_not_end_the_slowness) {
  add_peers(2);
  EXPECT_EQ(count_ticks_until_change(10ms), kTypicalTickCount);
  EXPECT_EQ(count_ticks_until_change(7ms), kMaxTickCount);
}

TEST_F(SlowServerDetectorTest, recovery_time_doubles_with_each_relapse_and_is_then_purged) {
  add_peers(2);
  const auto measure_recovery = [&] {
    EXPECT_EQ(count_ticks_until_change(90ms), kRecurringTickCount);
    return count_ticks_until_change(2ms) - kResidualTickCount;
  };
  for (const size_t expected : {48, 96, 192, 384, 768, 1536, 3072, 3072}) {
    EXPECT_EQ(measure_recovery(), expected);
  }
  run_ticks(SlowServerDetector::kMaxRecoveryTickCount, 2ms);
  EXPECT_EQ(measure_recovery(), 48);
  run_ticks(4 * 48, 2ms);
  EXPECT_EQ(measure_recovery(), 48);
}

TEST_F(SlowServerDetectorTest, one_slow_link_blames_neither_end) {
  add_peers(2);
  peers_[0].link = make_constant_summary(500ms);
  EXPECT_EQ(count_ticks_until_change(2ms), kMaxTickCount);
  peers_[1].link = make_constant_summary(50ms);
  EXPECT_EQ(count_ticks_until_change(2ms), 1);
}

TEST_F(SlowServerDetectorTest, pauses_within_2_s_do_not_make_a_server_slow) {
  add_peers(2);
  for (size_t count = 0; count < 16; ++count) run_ticks(1, count % 2 == 0 ? 90ms : 2ms);
  EXPECT_EQ(detector_.get_condition(), kNormal);
  EXPECT_EQ(count_ticks_until_change(2ms), kMaxTickCount);
}

TEST_F(SlowServerDetectorTest, an_explained_delay_of_the_workers_is_neither_slowness_nor_a_stall) {
  add_peers(2);
  workers_ = {.delay = 900ms};
  EXPECT_EQ(count_ticks_until_change(2ms), kMaxTickCount);
  workers_.unexplained_delay = 90ms;
  // These are 5% of the ticks whose pauses count.
  EXPECT_EQ(count_ticks_until_change(2ms), 7);
}

TEST_F(SlowServerDetectorTest, the_load_of_the_event_loop_explains_late_writes_but_no_hung_disk) {
  add_peers(2);
  workers_.loop_load = {.busy_period = 400ms};
  EXPECT_EQ(count_ticks_until_change(402ms), kMaxTickCount);
  workers_.loop_load = {.is_saturated = true};
  EXPECT_EQ(count_ticks_until_change(90ms), kMaxTickCount);
  EXPECT_EQ(count_ticks_until_change(402ms), 3);
}

TEST_F(SlowServerDetectorTest, a_delay_that_more_servers_share_than_may_be_slow_is_no_outlier) {
  add_peers(59);
  for (PeerTiming& peer : std::span(peers_).first(20)) peer.references[kWalResource] = {60ms, 60ms};
  EXPECT_EQ(count_ticks_until_change(90ms), kMaxTickCount);
  peers_[0].references[kWalResource] = kNormalDelays;
  EXPECT_EQ(count_ticks_until_change(90ms), 1);
}

TEST_F(SlowServerDetectorTest, at_most_20_of_60_servers_are_stalled) {
  add_peers(59);
  for (PeerTiming& peer : std::span(peers_).first(20)) peer.condition = kStalled;
  run_ticks(DelayHistory::kTickCount, 1s);
  EXPECT_EQ(detector_.get_condition(), kSlow);
  peers_[19].condition = kNormal;
  run_ticks(1, 1s);
  EXPECT_EQ(detector_.get_condition(), kStalled);
}

TEST_F(SlowServerDetectorTest, a_typical_round_trip_counts_if_most_links_have_it) {
  add_peers(10);
  for (PeerTiming& peer : std::span(peers_).first(5)) peer.link.typical = 6ms;
  EXPECT_EQ(count_ticks_until_change(2ms), kMaxTickCount);
  EXPECT_TRUE(detector_.is_slow_round_trip(peers_[4].link.typical));
  EXPECT_FALSE(detector_.is_slow_round_trip(peers_[5].link.typical));
  peers_[5].link.typical = 6ms;
  EXPECT_EQ(count_ticks_until_change(2ms), 1);
}

TEST(LinkHistory, the_typical_round_trip_follows_three_of_five_ticks) {
  LinkHistory history;
  const auto add_tick = [&](Duration delay) {
    // These busy periods explain 1 ms.
    return history.add_tick({delay, delay}, {delay, delay}, {10ms, 0.1}).typical;
  };
  for (size_t tick = 0; tick < DelayHistory::kTickCount; ++tick) add_tick(3ms);
  for (const Duration delay : {9ms, 3ms, 9ms, 3ms}) EXPECT_EQ(add_tick(delay), 2ms);
  EXPECT_EQ(add_tick(9ms), 8ms);
  EXPECT_EQ(add_tick(3ms), 2ms);
}

TEST(LinkHistory, a_busy_period_explains_the_round_trips_that_the_peer_reports_later) {
  for (const Duration busy_period : {0ms, 48ms}) {
    LinkHistory history;
    DelaySummary summary;
    for (size_t tick = 0; tick < DelayHistory::kTickCount; ++tick) {
      summary =
          history.add_tick({2ms, tick % 4 == 1 ? 50ms : 2ms}, {2ms, tick % 4 == 2 ? 50ms : 2ms},
                           {tick % 4 == 0 ? busy_period : 0ms});
    }
    EXPECT_EQ(summary.recurring, 50ms - busy_period);
    EXPECT_EQ(summary.reference.peak, 50ms);
  }
}

TEST_F(SlowServerDetectorTest, disks_without_writes_are_not_compared) {
  add_peers(8);
  for (PeerTiming& peer : peers_) peer.references[kWalResource] = {};
  EXPECT_EQ(count_ticks_until_change(400ms), kMaxTickCount);
  peers_[0].references[kWalResource] = peers_[1].references[kWalResource] = {300ms, 300ms};
  EXPECT_EQ(count_ticks_until_change(400ms), kMaxTickCount);
}

TEST_F(SlowServerDetectorTest, beyond_a_third_of_the_servers_one_without_a_delay_recovers_early) {
  add_peers(5);
  peers_[1].condition = peers_[2].condition = kSlow;
  EXPECT_EQ(count_ticks_until_change(90ms), kRecurringTickCount);
  EXPECT_EQ(count_ticks_until_change(2ms) - kResidualTickCount, 24);
}

TEST_F(SlowServerDetectorTest, at_most_half_of_the_servers_are_slow) {
  add_peers(5);
  peers_[1].condition = peers_[2].condition = peers_[3].condition = kSlow;
  EXPECT_EQ(count_ticks_until_change(90ms), kMaxTickCount);
  peers_[2].condition = peers_[3].condition = kNormal;
  EXPECT_EQ(count_ticks_until_change(90ms), 1);

  peers_.resize(2);
  EXPECT_EQ(count_ticks_until_change(90ms), kMaxTickCount);
  peers_[0].condition = kSlow;
  EXPECT_EQ(count_ticks_until_change(90ms), 1);
}

TEST_F(SlowServerDetectorTest, a_slow_peer_does_not_hide_a_stall) {
  add_peers(2);
  peers_[0].condition = kSlow;
  run_ticks(3, 1s);
  EXPECT_EQ(detector_.get_condition(), kStalled);
}

}  // namespace
}  // namespace nyala
