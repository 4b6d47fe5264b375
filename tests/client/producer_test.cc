// Producers that resend after a restart, and lifetimes under wrong wall clocks.
#include <gmock/gmock.h>

#include "client_fixture.h"

namespace nyala {
namespace {

using testing::Each;

class ProducerTest : public ClientTest {
 protected:
  void restart_producer() {
    restart_client();
    session_ = client_->create_session({42});
  }

  WriteResult increment_key(int64_t key, uint64_t sequence) {
    return write_batches({make_increments(key, key + 1)}, {.sequence = sequence, .timeout = 20s});
  }

  void set_clock_offsets(Duration offset, size_t server_count) {
    for (size_t index = 0; index < server_count; ++index) {
      cluster_->get_tservers()[index].get_machine().set_wall_clock_offset(offset);
    }
  }

  void reboot_tablet_servers() {
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
    for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  }

  Duration get_clock_error(Timestamp timestamp) {
    return get_physical_time(timestamp) - environment_->get_loop().get_wall_time();
  }
};

TEST_F(ProducerTest, a_skipped_sequence_applies_or_is_an_error) {
  start_cluster();
  restart_producer();
  const int64_t key = find_key(0);
  const int64_t other_key = find_key(1);
  for (const uint64_t sequence : {1, 4, 5}) ASSERT_FALSE(increment_key(key, sequence).error);
  restart_producer();
  EXPECT_TRUE(increment_key(key, 1).was_already_delivered);
  const WriteResult fenced = increment_key(key, 2);
  EXPECT_FALSE(fenced.was_already_delivered);
  EXPECT_THAT(fenced.outcomes, Each(RowOutcome::kNotApplied));
  EXPECT_EQ(fenced.error.value_or(Error{}).code, ErrorCode::kConflict);
  EXPECT_FALSE(increment_key(other_key, 3).error);
  EXPECT_TRUE(increment_key(key, 4).was_already_delivered);
  EXPECT_EQ(read_counts(), (Counts{{key, 3}, {other_key, 1}}));
}

TEST_F(ProducerTest, other_rows_under_a_used_sequence_are_an_error_on_every_tablet) {
  start_cluster();
  restart_producer();
  for (const uint64_t sequence : {1, 2}) ASSERT_FALSE(increment_key(0, sequence).error);
  reboot_tablet_servers();
  for (int64_t key = 1; key < 30; ++key) {
    restart_producer();
    for (const uint64_t sequence : {1, 2}) {
      const WriteResult result = increment_key(key, sequence);
      EXPECT_THAT(result.outcomes, Each(RowOutcome::kNotApplied));
      EXPECT_EQ(result.error.value_or(Error{}).code, ErrorCode::kInvalidArgument);
    }
  }
  EXPECT_EQ(read_counts(), make_counts(0, 1, 2));
}

TEST_F(ProducerTest, a_sequence_that_timed_out_unsent_applies_after_a_restart) {
  start_cluster();
  restart_producer();
  ASSERT_FALSE(increment_key(0, 1).error);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(true);
  EXPECT_THAT(increment_key(0, 2).outcomes, Each(RowOutcome::kNotApplied));
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(false);
  restart_producer();
  for (const uint64_t sequence : {1, 2, 3}) EXPECT_FALSE(increment_key(0, sequence).error);
  EXPECT_EQ(read_counts(), make_counts(0, 1, 3));
}

struct ClockJump {
  Duration offset;
  bool reboots = false;
};

class ClockJumpTest : public ProducerTest, public testing::WithParamInterface<ClockJump> {
 protected:
  void SetUp() override {
    cluster_options_.tserver_count = 3;
    start_cluster();
  }

  /// Sets the clocks of two servers wrong for 5 seconds, during which every tablet is written.
  void run_clock_jump() {
    const auto producer = std::exchange(session_, client_->create_session());
    set_clock_offsets(GetParam().offset, 2);
    if (GetParam().reboots) reboot_tablet_servers();
    get_simulation().run_for(5s);
    increment_rows(100, 150);
    set_clock_offsets({}, 2);
  }
};

INSTANTIATE_TEST_SUITE_P(Offsets, ClockJumpTest,
                         testing::Values(ClockJump{192h}, ClockJump{24h}, ClockJump{-192h},
                                         ClockJump{192h, true}, ClockJump{-192h, true}));

TEST_P(ClockJumpTest, expires_no_record_of_a_producer) {
  restart_producer();
  const std::vector<WriteBatch> batches = {make_increments(100, 150)};
  for (const uint64_t sequence : {1, 2}) write_batches(batches, {.sequence = sequence});
  run_clock_jump();
  restart_producer();
  for (const uint64_t sequence : {1, 2}) {
    EXPECT_FALSE(write_batches(batches, {.sequence = sequence}).error);
  }
  EXPECT_EQ(read_counts(), make_counts(100, 150, 3));
}

TEST_P(ClockJumpTest, does_not_stop_the_expiry_of_history) {
  run_clock_jump();
  const Timestamp first = increment_rows(0, 50);
  if (!GetParam().reboots) {
    EXPECT_LT(std::chrono::abs(get_clock_error(first)), 1s);
  }
  get_simulation().run_for(80s);
  EXPECT_GT(increment_rows(0, 50), add_duration(first, 70s));
  EXPECT_EQ(get_error_code(read_counts({Snapshot{first}})), ErrorCode::kSnapshotTooOld);
}

TEST_P(ClockJumpTest, expires_no_lease) {
  const Timestamp timestamp = increment_rows(0, 50);
  const auto lease = check_ok(run_operation<std::unique_ptr<SnapshotLease>>(
      [&](auto on_result) { client_->acquire_lease({table_}, timestamp, on_result); }));
  get_simulation().run_for(90s);
  increment_rows(0, 50);
  run_clock_jump();
  get_simulation().run_for(90s);
  EXPECT_EQ(read_counts({Snapshot{timestamp}}), make_counts(0, 50, 1));
}

TEST_F(ProducerTest, cluster_time_is_wall_time_again_after_days_of_downtime) {
  start_cluster();
  increment_rows(0, 50);
  set_clock_offsets(72h, cluster_->get_tservers().size());
  reboot_tablet_servers();
  get_simulation().run_for(5s);
  EXPECT_LT(std::chrono::abs(get_clock_error(increment_rows(0, 50)) - 72h), 1s);
}

}  // namespace
}  // namespace nyala
