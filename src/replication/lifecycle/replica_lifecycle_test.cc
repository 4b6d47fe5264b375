// Trimming, copies, membership and deletion.
#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "common/check.h"
#include "replication/log/wal_records.h"
#include "replication/rpc_methods.h"
#include "replication/testing/simulated_hosts.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum ConfigurationChange::Kind;

constexpr TabletId kTabletId{2};
constexpr TabletId kOtherTabletId{3};
constexpr uint64_t kWalTargetBytes = 256 << 10;

/// Two groups on hosts 0 to 2, both led by host 0. Host 3 is spare.
class SmallLogHosts : public SimulatedHosts {
 public:
  explicit SmallLogHosts(uint64_t seed = 1, uint64_t copy_bytes_per_second = 1 << 20)
      : SimulatedHosts(4, {.seed = seed},
                       {.max_segment_bytes = kWalTargetBytes / 4,
                        .wal_target_bytes = kWalTargetBytes,
                        .min_copy_bytes_per_second = copy_bytes_per_second,
                        .max_copy_bytes_per_second = copy_bytes_per_second}) {
    for (const TabletId tablet_id : {kTabletId, kOtherTabletId}) {
      create_group(tablet_id, {0, 1, 2});
      write_values(tablet_id, 1);
    }
  }

  /// Each write takes a block of the WAL.
  void write_values(TabletId tablet_id, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      ASSERT_TRUE(write_value(tablet_id));
      get_simulation().run_for(20ms);
    }
  }

  bool wait_for_convergence() {
    return wait_until([&] { return has_converged(kTabletId) && has_converged(kOtherTabletId); },
                      10min);
  }

  std::vector<std::string> list_files(size_t host_index, const std::string& directory) {
    return check_ok(get_host(host_index).environment->get_file_system().list_directory(directory));
  }

  bool wait_for_directory_count(size_t host_index, size_t expected_count) {
    for (size_t seconds = 0; seconds < 120; ++seconds, get_simulation().run_for(1s)) {
      if (list_files(host_index, "/data/replicas").size() == expected_count) return true;
    }
    return false;
  }

  size_t count_wal_files(size_t host_index, std::string_view prefix) {
    return std::ranges::count_if(list_files(host_index, "/data/wal"),
                                 [&](const std::string& name) { return name.starts_with(prefix); });
  }

  void restart_host(size_t index) {
    get_host(index).machine->cut_power();
    check_ok(start_host(get_host(index)));
  }

  ReplicaState get_state(size_t host_index) {
    return get_host(host_index).host->get_replica_status(kTabletId).value().state;
  }

  Result<void> wait_for_result(const std::function<void(CompletionCallback)>& start_operation) {
    std::optional<Result<void>> result;
    start_operation([&](Result<void> outcome) { result = std::move(outcome); });
    NYALA_CHECK(wait_until([&] { return result.has_value(); }));
    return *result;
  }
};

TEST(LogTrimming, one_stuck_replica_does_not_pin_the_log) {
  SmallLogHosts cluster;
  // The other group loses its majority, with an entry that cannot commit.
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kRemoveMember, cluster.get_host(2)));
  ASSERT_TRUE(cluster.change_configuration(kOtherTabletId, kRemoveMember, cluster.get_host(1)));
  cluster.isolate_host(cluster.get_host(2));
  check_ok(cluster.start_write(cluster.get_host(0), kOtherTabletId));
  cluster.write_values(kTabletId, 1000);
  EXPECT_LE(cluster.count_wal_files(0, "segment-"), 12);
  EXPECT_EQ(cluster.count_wal_files(0, "spill-"), 1);

  cluster.restart_host(0);
  cluster.get_simulation().unblock_links();
  ASSERT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.get_history(kOtherTabletId).get_entries().size(), 5);
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.count_wal_files(0, "spill-") == 0; }));
}

TEST(LogTrimming, the_replicas_that_pin_an_old_segment_do_not_flush_at_once) {
  constexpr size_t kGroupCount = 80;
  SimulatedHosts cluster(1, {}, {.max_segment_bytes = 256 << 10, .wal_target_bytes = 8 << 20});
  for (size_t index = 0; index < kGroupCount; ++index) cluster.create_group(kTabletId + index, {0});
  for (size_t index = 0; index < 3 * kGroupCount; ++index) {
    ASSERT_TRUE(cluster.write_value(kTabletId + index % kGroupCount));
  }
  const auto count_flushed_replicas = [&] {
    return std::ranges::count_if(std::views::iota(size_t{0}, kGroupCount), [&](size_t index) {
      Replica& replica = *cluster.get_host(0).find_replica(kTabletId + index);
      return replica.get_state_machine().get_flushed_index() > LogIndex{};
    });
  };
  cluster.get_simulation().run_for(3min);
  EXPECT_EQ(count_flushed_replicas(), 0);
  ASSERT_TRUE(cluster.wait_until([&] { return count_flushed_replicas() > 0; }, 1min));
  cluster.get_simulation().run_for(10s);
  EXPECT_NEAR(count_flushed_replicas(), kGroupCount / 4, 3);
  EXPECT_TRUE(cluster.wait_until([&] { return count_flushed_replicas() == kGroupCount; }));
}

TEST(LogTrimming, a_follower_that_was_briefly_down_catches_up_from_the_log) {
  SmallLogHosts cluster;
  cluster.get_host(1).machine->kill_process();
  cluster.write_values(kTabletId, 500);
  check_ok(cluster.start_host(cluster.get_host(1)));
  EXPECT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.get_host(1).factory->installed_checkpoint_count, 0);
}

TEST(LogTrimming, a_follower_of_a_large_tablet_catches_up_from_any_leaders_log_after_minutes) {
  for (const uint64_t disk_bytes : {100 << 10, 100 << 20}) {
    SmallLogHosts cluster;
    for (size_t index = 0; index < 3; ++index) {
      static_cast<ListStateMachine&>(
          cluster.get_host(index).find_replica(kTabletId)->get_state_machine())
          .disk_bytes = disk_bytes;
    }
    cluster.get_host(1).machine->kill_process();
    for (size_t minute = 0; minute < 10; ++minute) {
      cluster.write_values(kTabletId, 50);
      cluster.get_simulation().run_for(1min);
    }
    // The leader changes after the return, but before the follower has caught up.
    cluster.get_simulation().set_link_blocked("host0", "host1", true);
    check_ok(cluster.start_host(cluster.get_host(1)));
    cluster.get_simulation().run_for(1min);
    cluster.get_host(0).host->resign_leaderships(1s, [] {});
    cluster.write_values(kTabletId, 1);
    ASSERT_EQ(cluster.find_leader(kTabletId), &cluster.get_host(2));
    cluster.get_simulation().unblock_links();
    EXPECT_TRUE(cluster.wait_for_convergence());
    EXPECT_EQ(cluster.get_host(1).factory->installed_checkpoint_count, disk_bytes < 1 << 20);
  }
}

TEST(LogTrimming, a_follower_behind_the_trimmed_log_copies) {
  SmallLogHosts cluster;
  cluster.get_host(1).machine->kill_process();
  cluster.write_values(kTabletId, 2000);
  EXPECT_EQ(cluster.count_wal_files(0, "spill-"), 0);
  check_ok(cluster.start_host(cluster.get_host(1)));
  EXPECT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.get_host(1).factory->installed_checkpoint_count, 1);
}

TEST(ReplicaCopy, a_slow_copy_ends_despite_writes_resets_and_a_new_leader) {
  SmallLogHosts cluster(1, /*copy_bytes_per_second=*/2000);
  cluster.write_values(kTabletId, 3000);
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kAddLearner, cluster.get_host(3)));
  for (size_t round = 0; round < 20; ++round) {
    cluster.write_values(kTabletId, 100);
    cluster.get_simulation().reset_connections("host3");
    if (round == 5) cluster.restart_host(0);
  }
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kPromoteLearner, cluster.get_host(3)));
  EXPECT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.get_host(3).factory->installed_checkpoint_count, 1);
}

/// Host 3 has half of a copy from host 1, which takes 24 s in all.
class InterruptedCopy : public testing::Test {
 protected:
  static constexpr size_t kEntryCount = 2000;
  static constexpr double kCheckpointBytes = kEntryCount * sizeof(AppliedEntry);

  void SetUp() override {
    cluster_.write_values(kTabletId, kEntryCount);
    ASSERT_TRUE(cluster_.change_configuration(kTabletId, kAddLearner, cluster_.get_host(3)));
    ASSERT_TRUE(cluster_.wait_until([&] { return get_sent_bytes(1) >= kCheckpointBytes / 2; }));
  }

  double get_sent_bytes(size_t host_index) {
    return cluster_.get_host(host_index).get_counter_value("nyala_copy_sent_bytes_total");
  }

  void finish_copy() {
    ASSERT_TRUE(cluster_.change_configuration(kTabletId, kPromoteLearner, cluster_.get_host(3)));
    EXPECT_TRUE(cluster_.wait_for_directory_count(3, 1));
  }

  SmallLogHosts cluster_{1, /*copy_bytes_per_second=*/2000};
};

TEST_F(InterruptedCopy, resumes_after_a_restart_of_the_target) {
  cluster_.get_host(3).machine->kill_process();
  check_ok(cluster_.start_host(cluster_.get_host(3)));
  finish_copy();
  EXPECT_LT(get_sent_bytes(0) + get_sent_bytes(1) + get_sent_bytes(2), 1.2 * kCheckpointBytes);
}

TEST_F(InterruptedCopy, resumes_after_a_restart_of_the_source) {
  cluster_.get_host(1).machine->kill_process();
  cluster_.get_simulation().run_for(6s);
  check_ok(cluster_.start_host(cluster_.get_host(1)));
  finish_copy();
  EXPECT_LT(get_sent_bytes(0) + get_sent_bytes(1) + get_sent_bytes(2), 0.7 * kCheckpointBytes);
}

TEST_F(InterruptedCopy, transfers_damaged_bytes_again) {
  cluster_.get_host(3).machine->kill_process();
  ASSERT_TRUE(cluster_.get_host(3).machine->corrupt_file("/replicas/2-"));
  check_ok(cluster_.start_host(cluster_.get_host(3)));
  finish_copy();
  EXPECT_EQ(cluster_.get_host(3).factory->installed_checkpoint_count, 1);
  EXPECT_EQ(get_sent_bytes(0) + get_sent_bytes(2), 0);
}

TEST_F(InterruptedCopy, uses_another_source_if_the_first_does_not_return) {
  cluster_.get_host(1).machine->kill_process();
  ASSERT_TRUE(cluster_.wait_until([&] { return get_sent_bytes(0) + get_sent_bytes(2) > 0; }));
  finish_copy();
}

TEST(ReplicaCopy, reaches_its_rate_limit_despite_long_round_trips) {
  constexpr uint64_t kBytesPerSecond = 128 << 10;
  constexpr size_t kEntryCount = 20'000;
  SimulatedHosts cluster(
      2, {.max_network_delay = 10ms, .max_executor_delay = 10us},
      {.min_copy_bytes_per_second = kBytesPerSecond, .max_copy_bytes_per_second = kBytesPerSecond});
  cluster.create_group(kTabletId, {0});
  SimulatedHost& source = cluster.wait_for_leader(kTabletId);
  for (size_t index = 0; index < kEntryCount; ++index) {
    check_ok(cluster.start_write(source, kTabletId));
  }
  ASSERT_TRUE(cluster.write_value(kTabletId));
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kAddLearner, cluster.get_host(1)));
  const auto get_sent_bytes = [&] {
    return source.get_counter_value("nyala_copy_sent_bytes_total");
  };
  ASSERT_TRUE(cluster.wait_until([&] { return get_sent_bytes() > 0; }));
  cluster.get_simulation().run_for(2s);
  // The entries were not flushed when the copy began, and still travel as a throttled file.
  EXPECT_NEAR(get_sent_bytes(), 2 * kBytesPerSecond, kBytesPerSecond / 2);
}

TEST(ReplicaCopy, concurrent_copies_use_different_sources) {
  SmallLogHosts cluster(1, /*copy_bytes_per_second=*/2000);
  for (const TabletId tablet_id : {kTabletId, kOtherTabletId}) cluster.write_values(tablet_id, 300);
  for (const TabletId tablet_id : {kTabletId, kOtherTabletId}) {
    ASSERT_TRUE(cluster.change_configuration(tablet_id, kAddLearner, cluster.get_host(3)));
  }
  ASSERT_TRUE(cluster.wait_for_convergence());
  EXPECT_GT(cluster.get_host(1).get_counter_value("nyala_copy_sent_bytes_total"), 0);
  EXPECT_GT(cluster.get_host(2).get_counter_value("nyala_copy_sent_bytes_total"), 0);
}

// KUDU-1605.
TEST(ReplicaCopy, power_loss_at_any_step_leaves_other_replicas_intact_and_no_files_behind) {
  for (size_t operation_count = 1; operation_count <= 25; ++operation_count) {
    SmallLogHosts cluster(operation_count);
    cluster.write_values(kTabletId, 100);
    SimulatedHost& host = cluster.get_host(1);
    host.find_replica(kTabletId)->report_failure({ErrorCode::kCorruption, "injected"});
    host.machine->cut_power_after(operation_count);
    cluster.wait_until([&] { return !host.machine->is_running(); }, 5s);
    cluster.restart_host(1);
    cluster.write_values(kTabletId, 1);
    ASSERT_TRUE(cluster.wait_for_convergence()) << "operation_count=" << operation_count;
    EXPECT_TRUE(cluster.wait_for_directory_count(1, 2));
  }
}

TEST(ReplicaCopy, a_replica_that_cannot_be_opened_is_rebuilt) {
  SmallLogHosts cluster;
  ASSERT_TRUE(cluster.get_host(0).machine->corrupt_file("/replicas/2-"));
  cluster.restart_host(0);
  EXPECT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.get_host(0).factory->installed_checkpoint_count, 1);
}

TEST(ReplicaCopy, a_source_with_damaged_files_is_not_used_again_and_again) {
  SmallLogHosts cluster;
  cluster.get_host(2).factory->is_flush_blocked = true;  // A flush would replace the file.
  ASSERT_TRUE(cluster.get_host(2).machine->corrupt_file("/replicas/2-"));
  cluster.get_host(1).find_replica(kTabletId)->report_failure({ErrorCode::kCorruption, "injected"});
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_state(1) == ReplicaState::kRunning; }));
}

// KUDU-1613.
TEST(Membership, a_wiped_host_accepts_nothing_that_is_sent_to_its_old_identity) {
  SmallLogHosts cluster;
  cluster.wipe_host(cluster.get_host(1));
  cluster.write_values(kTabletId, 1);
  cluster.get_host(2).machine->kill_process();
  cluster.get_simulation().run_for(20s);
  EXPECT_EQ(cluster.find_leader(kTabletId), nullptr);
  EXPECT_TRUE(cluster.get_host(1).host->get_replica_statuses().empty());

  check_ok(cluster.start_host(cluster.get_host(2)));
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kAddLearner, cluster.get_host(1)));
  EXPECT_TRUE(cluster.change_configuration(kTabletId, kPromoteLearner, cluster.get_host(1)));
}

TEST(Membership, a_removed_replica_leaves_a_tombstone_and_can_be_added_again) {
  SmallLogHosts cluster;
  SimulatedHost& host = cluster.get_host(2);
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kRemoveMember, host));
  const ReplicaStatus status = cluster.get_host(0).find_replica(kTabletId)->get_status();
  const auto remove_replica = [&](CompletionCallback on_done) {
    host.host->remove_replica(kTabletId, status.configuration.index, std::move(on_done));
  };
  check_ok(cluster.wait_for_result(remove_replica));
  cluster.restart_host(2);
  EXPECT_EQ(cluster.get_state(2), ReplicaState::kTombstone);
  EXPECT_EQ(host.host->get_replica_status(kTabletId)->term, status.term);

  ASSERT_TRUE(cluster.change_configuration(kTabletId, kAddLearner, host));
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kPromoteLearner, host));
  EXPECT_EQ(cluster.wait_for_result(remove_replica).error().code, ErrorCode::kConflict);
}

TEST(Membership, hosts_that_no_longer_share_a_group_stop_sending_frames) {
  SimulatedHosts cluster(/*host_count=*/3, {});
  cluster.create_group(kTabletId, {0, 1, 2});
  ASSERT_TRUE(cluster.write_value(kTabletId));
  SimulatedHost& host = cluster.get_host(2);
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kRemoveMember, host));
  host.host->drop_replica(kTabletId, [](Result<void> result) { check_ok(result); });
  cluster.get_simulation().run_for(10s);
  const double frame_count = host.get_counter_value("nyala_raft_sent_frames_total");
  cluster.get_simulation().run_for(30s);
  EXPECT_EQ(host.get_counter_value("nyala_raft_sent_frames_total"), frame_count);
  EXPECT_EQ(host.get_counter_value("nyala_raft_peer_failures_total"), 0);

  ASSERT_TRUE(cluster.change_configuration(kTabletId, kAddLearner, host));
  EXPECT_TRUE(cluster.wait_until(
      [&] { return std::ranges::any_of(host.host->get_peers(), &PeerStatus::is_alive); }));
}

TEST(Membership, a_dropped_replica_is_never_created_or_copied_again) {
  SmallLogHosts cluster;
  SimulatedHost& host = cluster.get_host(2);
  check_ok(cluster.wait_for_result(
      [&](CompletionCallback on_done) { host.host->drop_replica(kTabletId, std::move(on_done)); }));
  cluster.write_values(kOtherTabletId, 200);
  cluster.restart_host(2);
  cluster.create_group(kTabletId, {2});
  cluster.write_values(kTabletId, 200);
  EXPECT_EQ(cluster.get_state(2), ReplicaState::kDropped);
  EXPECT_EQ(cluster.list_files(2, "/data/replicas").size(), 1);
}

TEST(Membership, a_retired_tombstone_leaves_the_wal_and_is_never_revived) {
  SmallLogHosts cluster;
  SimulatedHost& host = cluster.get_host(2);
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kRemoveMember, host));
  check_ok(cluster.wait_for_result([&](CompletionCallback on_done) {
    host.host->remove_replica(kTabletId, LogIndex{100}, std::move(on_done));
  }));
  const TabletIdRange range{kTabletId, kTabletId + 1};
  host.host->retire_tablets({&range, 1});
  cluster.write_values(kOtherTabletId, 1000);
  EXPECT_FALSE(host.host->get_replica_status(kTabletId)) << "the replica is still in memory";
  cluster.restart_host(2);
  EXPECT_FALSE(host.host->get_replica_status(kTabletId));

  ASSERT_TRUE(cluster.change_configuration(kTabletId, kAddLearner, host));
  cluster.create_group(kTabletId, {2});
  cluster.write_values(kTabletId, 200);
  EXPECT_EQ(host.host->get_replica_statuses().size(), 1);
  EXPECT_EQ(cluster.list_files(2, "/data/replicas").size(), 1);
}

TEST(Membership, a_group_of_one_grows_and_moves) {
  SimulatedHosts cluster(2, {});
  cluster.create_group(kTabletId, {0});
  ASSERT_TRUE(cluster.write_value(kTabletId));
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kAddLearner, cluster.get_host(1)));
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kPromoteLearner, cluster.get_host(1)));
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kRemoveMember, cluster.get_host(0)));
  cluster.get_host(0).machine->kill_process();
  EXPECT_TRUE(cluster.write_value(kTabletId));
  EXPECT_TRUE(cluster.has_converged(kTabletId));
}

TEST(Membership, a_member_that_missed_its_creation_votes_and_copies) {
  SimulatedHosts cluster(3, {});
  const Configuration configuration{.members = {cluster.get_host(0).get_member(),
                                                cluster.get_host(1).get_member(),
                                                cluster.get_host(2).get_member()}};
  cluster.get_host(2).machine->kill_process();
  for (const size_t index : {0, 1}) {
    cluster.get_host(index).host->create_replica(kTabletId, configuration, "", [](Result<void>) {});
  }
  ASSERT_TRUE(cluster.write_value(kTabletId));
  cluster.wait_for_leader(kTabletId).machine->kill_process();
  check_ok(cluster.start_host(cluster.get_host(2)));
  EXPECT_TRUE(cluster.write_value(kTabletId));
}

TEST(Membership, the_only_survivor_can_be_forced_to_lead_and_the_group_grows_again) {
  SmallLogHosts cluster;
  SimulatedHost& survivor = cluster.get_host(1);
  const auto force_survivor = [&](CompletionCallback on_done) {
    survivor.host->force_single_voter(kTabletId, {}, 0, std::move(on_done));
  };
  EXPECT_EQ(cluster.wait_for_result(force_survivor).error().code, ErrorCode::kConflict);
  cluster.wipe_host(cluster.get_host(0));
  cluster.wipe_host(cluster.get_host(2));
  cluster.get_simulation().run_for(5s);
  check_ok(cluster.wait_for_result(force_survivor));
  cluster.restart_host(1);
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kAddLearner, cluster.get_host(0)));
  ASSERT_TRUE(cluster.change_configuration(kTabletId, kPromoteLearner, cluster.get_host(0)));
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.has_converged(kTabletId); }));
}

TEST(Recovery, a_missing_wal_is_reported_as_corruption) {
  SmallLogHosts cluster;
  SimulatedHost& host = cluster.get_host(1);
  check_ok(host.environment->get_file_system().remove_path("/data/wal"));
  host.machine->kill_process();
  EXPECT_EQ(cluster.start_host(host).error().code, ErrorCode::kCorruption);
}

TEST(Recovery, peers_know_a_wal_position_that_an_old_disk_lacks) {
  SmallLogHosts cluster;
  SimulatedHost& host = cluster.get_host(1);
  const auto old_disk = host.machine->save_disk();
  cluster.write_values(kTabletId, 5);
  const WalPosition reported_position = cluster.get_host(0).host->get_peers().front().wal_position;
  cluster.restart_host(1);
  EXPECT_GE(host.host->get_wal_position(), reported_position);
  host.machine->kill_process();
  host.machine->restore_disk(old_disk);
  check_ok(cluster.start_host(host));
  EXPECT_LT(host.host->get_wal_position(), reported_position);
}

TEST(Recovery, arbitrary_records_give_errors_or_valid_logs) {
  Random random(1);
  size_t valid_count = 0;
  for (size_t round = 0; round < 20'000; ++round) {
    std::vector<std::string> records = {
        encode_clock_upper_bound_record({5}),
        encode_replica_record({.tablet_id = kTabletId,
                               .state = StoredState::kPresent,
                               .configuration = {.members = {{{1}}}}})};
    for (uint64_t index = 1; index <= 3; ++index) {
      encode_entry_prefix(kTabletId, {{1}, {index}, {index}}, records.emplace_back());
    }
    std::string& damaged = records[random.draw_below(records.size())];
    damaged[random.draw_below(damaged.size())] = static_cast<char>(random());
    WalReplay replay;
    const auto replay_record = [&](const std::string& record) {
      return replay.replay_record({}, record).has_value();
    };
    if (!std::ranges::all_of(records, replay_record)) continue;
    for (const RecoveredReplica& replica : replay.finish_replay().value_or({})) {
      ASSERT_EQ(replica.log.get_last_index() - replica.record.base.index,
                replica.entry_positions.get_size());
      ++valid_count;
    }
  }
  EXPECT_GT(valid_count, 0);
}

TEST(Recovery, arbitrary_requests_do_not_disturb_a_host) {
  SmallLogHosts cluster;
  RpcClient client(*cluster.get_host(3).environment);
  Random random(1);
  for (size_t round = 0; round < 5000; ++round) {
    std::string bytes(random.draw_below(100), '\0');
    for (char& byte : bytes) byte = static_cast<char>(random.draw_below(round % 2 ? 256 : 20));
    const RpcMethod method{static_cast<uint16_t>(kPeerFrameMethod.value + random.draw_below(4))};
    client.send_message("host0:1", method, bytes);
  }
  cluster.write_values(kTabletId, 5);
  EXPECT_TRUE(cluster.wait_for_convergence());
}

}  // namespace
}  // namespace nyala
