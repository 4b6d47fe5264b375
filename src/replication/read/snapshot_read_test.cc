// Leadership confirmation, closure and the clock. SimulatedHosts checks every grant.
#include <gtest/gtest.h>

#include <algorithm>

#include "common/check.h"
#include "replication/testing/simulated_hosts.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum SimulatedHosts::ReadKind;

constexpr TabletId kTabletId{2};

/// Returns 0 if the replica abstains.
size_t get_voter_count(const SimulatedHost& host) {
  const Configuration* configuration = host.host->find_voter_configuration(kTabletId);
  return configuration == nullptr ? 0 : configuration->count_voters();
}

class SnapshotRead : public testing::Test {
 protected:
  SnapshotRead() {
    cluster_.create_group(kTabletId, {0, 1, 2});
    EXPECT_TRUE(cluster_.write_value(kTabletId));
    EXPECT_EQ(cluster_.find_leader(kTabletId), &leader_);
    cluster_.get_simulation().run_for(2s);
  }

  /// Returns "granted" or the name of the rejection.
  std::string_view get_outcome(SimulatedHost& host, SimulatedHosts::ReadKind kind,
                               Timestamp timestamp = {}) {
    const Result<ReadGrant> grant = cluster_.run_read(host, kind, kTabletId, timestamp);
    if (!grant) return get_error_name(grant.error().code);
    return grant->rejections.empty() ? "granted" : get_error_name(grant->rejections.front().code);
  }

  Timestamp get_acknowledged_timestamp() {
    return cluster_.get_history(kTabletId).get_acknowledged_timestamp();
  }

  /// Returns a future timestamp that the leader has granted after it was isolated.
  Timestamp close_within_limit() {
    EXPECT_EQ(get_outcome(leader_, kSafe, leader_.host->read_clock()), "granted");
    cluster_.get_simulation().run_for(5ms);
    cluster_.isolate_host(leader_);
    const Timestamp timestamp = add_duration(leader_.host->read_clock(), 190ms);
    EXPECT_EQ(get_outcome(leader_, kSafe, timestamp), "granted");
    return timestamp;
  }

  SimulatedHosts cluster_{3, {}};
  SimulatedHost& leader_ = cluster_.get_host(0);
  SimulatedHost& follower_ = cluster_.get_host(1);
};

TEST_F(SnapshotRead, only_the_leader_confirms_and_a_follower_names_it) {
  EXPECT_EQ(get_outcome(leader_, kConfirm), "granted");
  const TabletRejection rejection =
      cluster_.run_read(follower_, kConfirm, kTabletId)->rejections.at(0);
  EXPECT_EQ(rejection.code, ErrorCode::kNotLeader);
  EXPECT_EQ(rejection.leader_hint.address, "host0:1");
  EXPECT_EQ(cluster_.run_read(leader_, kSafe, TabletId{9})->rejections.at(0).code,
            ErrorCode::kNotFound);
}

TEST_F(SnapshotRead, a_deposed_leader_grants_nothing) {
  leader_.machine->set_paused(true);
  cluster_.isolate_host(leader_);
  ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.find_leader(kTabletId) != &leader_; }));
  ASSERT_TRUE(cluster_.write_value(kTabletId));
  leader_.machine->set_paused(false);
  ASSERT_TRUE(leader_.find_replica(kTabletId)->is_leader());
  EXPECT_EQ(get_outcome(leader_, kConfirm), "NOT_LEADER");
  EXPECT_EQ(get_outcome(leader_, kSafe, get_acknowledged_timestamp()), "REPLICA_LAGGING");
}

TEST_F(SnapshotRead, a_later_leader_stamps_above_a_timestamp_that_was_closed_by_a_promise) {
  const Timestamp closed = close_within_limit();
  leader_.machine->kill_process();
  cluster_.get_simulation().unblock_links();
  for (SimulatedHost& host : cluster_.get_hosts()) {
    cluster_.get_simulation().reset_connections(host.name);
  }
  ASSERT_TRUE(cluster_.write_value(kTabletId));
  EXPECT_GT(get_acknowledged_timestamp(), closed);
  EXPECT_LT(follower_.environment->get_loop().get_wall_time(), get_physical_time(closed));
}

TEST_F(SnapshotRead, a_promise_survives_power_loss_and_clocks_that_jump_back) {
  const Timestamp closed = close_within_limit();
  for (SimulatedHost& host : cluster_.get_hosts()) {
    host.machine->cut_power();
    host.machine->set_wall_clock_offset(-1h);
    if (&host != &leader_) check_ok(cluster_.start_host(host));
  }
  ASSERT_TRUE(cluster_.write_value(kTabletId));
  EXPECT_GT(get_acknowledged_timestamp(), closed);
}

TEST_F(SnapshotRead, a_series_of_elections_does_not_accumulate_promises) {
  for (size_t round = 0; round < 50; ++round) {
    SimulatedHost& leader = cluster_.wait_for_leader(kTabletId);
    get_outcome(leader, kSafe, leader.host->read_clock() + 1);
    cluster_.get_simulation().run_for(5ms);
    std::ignore = leader.find_replica(kTabletId)->transfer_leadership({});
    cluster_.get_simulation().run_for(20ms);
  }
  EXPECT_LE(get_physical_time(leader_.host->read_clock()),
            leader_.environment->get_loop().get_wall_time() + 210ms);
}

TEST_F(SnapshotRead, a_voter_reports_its_last_configuration_before_it_has_committed) {
  EXPECT_EQ(get_voter_count(leader_), 3);
  leader_.find_replica(kTabletId)->change_configuration(
      {ConfigurationChange::Kind::kRemoveMember, follower_.server_id}, [](const Result<void>&) {});
  EXPECT_EQ(get_voter_count(leader_), 2);
  EXPECT_EQ(get_voter_count(cluster_.get_host(2)), 3);
}

TEST_F(SnapshotRead, a_voter_abstains_below_its_min_candidate_entry_id) {
  follower_.machine->kill_process();
  ASSERT_TRUE(cluster_.write_value(kTabletId));
  check_ok(cluster_.start_host(follower_));
  follower_.host->begin_verification(/*has_lost_writes=*/false, [] {});
  // The leader sends no entries to a full server.
  follower_.host->set_storage_full(true);
  EXPECT_FALSE(cluster_.wait_until([&] { return get_voter_count(follower_) != 0; }, 3s));
  EXPECT_EQ(follower_.host->get_replica_status(kTabletId)->leader_id, leader_.server_id);
  follower_.host->set_storage_full(false);
  EXPECT_TRUE(cluster_.wait_until([&] { return get_voter_count(follower_) == 3; }));
}

TEST_F(SnapshotRead, only_the_leader_renews_its_limit_and_then_needs_no_round) {
  const TabletRejection rejection =
      follower_.host->renew_closed_timestamp_limits({&kTabletId, 1}).at(0);
  EXPECT_EQ(rejection.code, ErrorCode::kNotLeader);
  EXPECT_EQ(rejection.leader_hint.address, "host0:1");
  EXPECT_TRUE(leader_.host->renew_closed_timestamp_limits({&kTabletId, 1}).empty());
  cluster_.get_simulation().run_for(10ms);
  cluster_.isolate_host(leader_);
  EXPECT_EQ(get_outcome(leader_, kSafe, leader_.host->read_clock()), "granted");
}

TEST_F(SnapshotRead, a_timestamp_far_in_the_future_is_rejected_and_not_adopted) {
  const Timestamp future = add_duration(leader_.host->read_clock(), 1h);
  EXPECT_EQ(get_outcome(leader_, kSafe, future), "INVALID_ARGUMENT");
  EXPECT_EQ(get_outcome(follower_, kSafe, future), "INVALID_ARGUMENT");
  ASSERT_TRUE(cluster_.write_value(kTabletId));
  EXPECT_LT(get_acknowledged_timestamp(), future);
}

TEST_F(SnapshotRead, an_idle_follower_gets_closure_without_waiting_for_a_tick) {
  for (size_t round = 0; round < 20; ++round) {
    const MonotonicTime start_time = cluster_.get_simulation().get_time();
    EXPECT_EQ(get_outcome(follower_, kSafe, follower_.host->read_clock()), "granted");
    EXPECT_LT(cluster_.get_simulation().get_time() - start_time, round == 0 ? 10ms : 3ms);
    cluster_.get_simulation().run_for(50ms);
  }
}

TEST_F(SnapshotRead, a_follower_that_is_cut_off_says_that_it_lags) {
  cluster_.isolate_host(follower_);
  EXPECT_EQ(get_outcome(follower_, kSafe, follower_.host->read_clock()), "REPLICA_LAGGING");
  EXPECT_EQ(get_outcome(follower_, kSafe, get_acknowledged_timestamp()), "granted");
}

TEST_F(SnapshotRead, a_closed_timestamp_survives_power_loss_and_clocks_that_jump_back) {
  for (int round = 1; round <= 10; ++round) {
    ASSERT_TRUE(cluster_.write_value(kTabletId));
    SimulatedHost& leader = cluster_.wait_for_leader(kTabletId);
    cluster_.get_simulation().run_for(1s);
    const Timestamp closed = add_duration(leader.host->read_clock(), 490ms);
    ASSERT_EQ(get_outcome(leader, kSafe, closed), "granted");
    for (SimulatedHost& host : cluster_.get_hosts()) {
      host.machine->cut_power();
      host.machine->set_wall_clock_offset(round * -1h);
      check_ok(cluster_.start_host(host));
    }
    ASSERT_TRUE(cluster_.write_value(kTabletId));
    EXPECT_GT(get_acknowledged_timestamp(), closed);
  }
}

TEST_F(SnapshotRead, a_follower_acknowledges_no_round_above_its_durable_clock_upper_bound) {
  follower_.machine->set_disk_hung(true);
  cluster_.get_host(2).machine->set_disk_hung(true);
  EXPECT_EQ(get_outcome(leader_, kConfirm), "TIMED_OUT");
}

TEST_F(SnapshotRead, a_leader_grants_nothing_above_its_durable_clock_upper_bound) {
  leader_.machine->set_disk_hung(true);
  // The request waits until the stall ends the leadership.
  EXPECT_EQ(get_outcome(leader_, kConfirm), "NOT_LEADER");
}

TEST_F(SnapshotRead, one_wrong_wall_clock_does_not_move_cluster_time) {
  leader_.machine->set_wall_clock_offset(3h);
  for (size_t round = 0; round < 2; ++round) {
    ASSERT_TRUE(cluster_.write_value(kTabletId));
    EXPECT_LT(get_physical_time(get_acknowledged_timestamp()),
              follower_.environment->get_loop().get_wall_time() + 1s);
    leader_.machine->kill_process();
    check_ok(cluster_.start_host(leader_));
    ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.find_leader(kTabletId) == &leader_; }));
  }
}

TEST_F(SnapshotRead, frames_delayed_by_a_partition_do_not_stop_cluster_time) {
  Simulation& simulation = cluster_.get_simulation();
  for (const Duration partition_duration : {1500ms, 1900ms, 3700ms}) {
    for (const SimulatedHost& host : cluster_.get_hosts()) cluster_.isolate_host(host);
    simulation.run_for(partition_duration);
    simulation.unblock_links();
    const auto has_lagging_clock = [](const SimulatedHost& host) {
      return get_physical_time(host.host->read_clock()) <
             host.environment->get_loop().get_wall_time() - 100ms;
    };
    EXPECT_FALSE(cluster_.wait_until(
        [&] { return std::ranges::any_of(cluster_.get_hosts(), has_lagging_clock); }, 5s))
        << "partition_duration=" << partition_duration;
  }
}

TEST_F(SnapshotRead, delayed_first_frames_do_not_stop_the_clock_of_a_restarted_host) {
  Simulation& simulation = cluster_.get_simulation();
  follower_.machine->kill_process();
  check_ok(cluster_.start_host(follower_));
  // The peers connect, and their frames wait until the host resumes. They send no later ones.
  simulation.run_for(600ms);
  follower_.machine->set_paused(true);
  simulation.run_for(500ms);
  for (SimulatedHost& host : cluster_.get_hosts()) host.machine->set_paused(true);
  simulation.run_for(10s);
  follower_.machine->set_paused(false);
  simulation.run_for(5s);
  EXPECT_GT(get_physical_time(follower_.host->read_clock()),
            follower_.environment->get_loop().get_wall_time() - 100ms);
}

TEST_F(SnapshotRead, a_timestamp_that_was_closed_on_full_disks_survives_power_loss) {
  for (SimulatedHost& host : cluster_.get_hosts()) host.host->set_storage_full(true);
  cluster_.get_simulation().run_for(10s);
  SimulatedHost& leader = cluster_.wait_for_leader(kTabletId);
  const WalPosition position = leader.host->get_wal_position();
  const ReadGrant grant =
      check_ok(cluster_.run_read(leader, kSafe, kTabletId, leader.host->read_clock()));
  ASSERT_TRUE(grant.rejections.empty());
  EXPECT_EQ(leader.host->get_wal_position(), position);
  for (SimulatedHost& host : cluster_.get_hosts()) {
    host.machine->cut_power();
    host.machine->set_wall_clock_offset(-1h);
  }
  for (SimulatedHost& host : cluster_.get_hosts()) check_ok(cluster_.start_host(host));
  ASSERT_TRUE(cluster_.write_value(kTabletId));
  EXPECT_GT(get_acknowledged_timestamp(), grant.timestamp);
}

TEST_F(SnapshotRead, a_crash_loop_does_not_push_cluster_time_ahead) {
  for (size_t round = 0; round < 50; ++round) {
    follower_.machine->kill_process();
    check_ok(cluster_.start_host(follower_));
    ASSERT_TRUE(cluster_.write_value(kTabletId));
    ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.has_converged(kTabletId); }));
  }
  EXPECT_LT(get_physical_time(leader_.host->read_clock()),
            leader_.environment->get_loop().get_wall_time() + 100ms);
}

}  // namespace
}  // namespace nyala
