// Elections, transfers and disk failures. All durations are virtual time.
#include <gtest/gtest.h>

#include <algorithm>

#include "common/check.h"
#include "replication/testing/simulated_hosts.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kHostCount = 3;
constexpr size_t kGroupCount = 30;
constexpr TabletId kFirstTabletId{100};
const std::string kSentFramesCounter = "nyala_raft_sent_frames_total";

/// Three hosts, each of which leads a third of the groups. Host 0 leads kFirstTabletId.
class BalancedHosts : public SimulatedHosts {
 public:
  explicit BalancedHosts(const SimulationOptions& options = {},
                         const ReplicaHostOptions& host_options = {})
      : SimulatedHosts(kHostCount, options, host_options) {
    for (size_t index = 0; index < kGroupCount; ++index) {
      create_group(kFirstTabletId + index,
                   {index % kHostCount, (index + 1) % kHostCount, (index + 2) % kHostCount});
    }
    NYALA_CHECK(wait_until([&] { return is_balanced(); }, 10min));
    write_all_groups();
    get_simulation().run_for(2s);
  }

  size_t count_leaderships(size_t host_index) {
    size_t count = 0;
    for (size_t index = 0; index < kGroupCount; ++index) {
      count += find_leader(kFirstTabletId + index) == &get_host(host_index);
    }
    return count;
  }

  bool is_balanced() {
    for (size_t index = 0; index < kGroupCount; ++index) {
      if (find_leader(kFirstTabletId + index) != &get_host(index % kHostCount)) return false;
    }
    return true;
  }

  /// Returns how long it takes until hosts 1 and 2 lead every group.
  Duration measure_failover() {
    const MonotonicTime start_time = get_simulation().get_time();
    EXPECT_TRUE(
        wait_until([&] { return count_leaderships(1) + count_leaderships(2) == kGroupCount; }));
    return get_simulation().get_time() - start_time;
  }

  void write_all_groups() {
    for (size_t index = 0; index < kGroupCount; ++index) {
      ASSERT_TRUE(write_value(kFirstTabletId + index));
    }
  }

  /// Makes the replica of kFirstTabletId on the host at `host_index` apply no further entry.
  Replica& suspend_applies(size_t host_index) {
    NYALA_CHECK(wait_until([&] { return has_converged(kFirstTabletId); }));
    Replica& replica = *get_host(host_index).find_replica(kFirstTabletId);
    replica.suspend_delivery(replica.get_status().applied_index,
                             get_history(kFirstTabletId).get_entries().back().timestamp);
    return replica;
  }

  double sum_counter(const std::string& name) {
    double sum = 0;
    for (const SimulatedHost& host : get_hosts())
      sum += host.host ? host.get_counter_value(name) : 0;
    return sum;
  }
};

TEST(FailureDetection, slow_follower_under_pressure_is_left_behind_unless_a_majority_needs_it) {
  BalancedHosts cluster;
  SimulatedHost& slow = cluster.get_host(0);
  const auto write_for = [&](Duration duration) {
    const MonotonicTime end_time = cluster.get_simulation().get_time() + duration;
    while (cluster.get_simulation().get_time() < end_time) cluster.write_all_groups();
  };
  const auto get_last_index = [&] {
    return slow.host->get_replica_status(kFirstTabletId)->last_index;
  };
  slow.host->set_write_pressure(90);
  write_for(1s);
  EXPECT_EQ(cluster.get_host(1).host->get_peer_write_pressure(), 90);

  slow.machine->set_disk_delay(90ms);
  write_for(6s);
  EXPECT_TRUE(slow.host->is_slow());
  EXPECT_EQ(cluster.count_leaderships(0), 0);
  EXPECT_EQ(cluster.get_host(1).host->get_peer_write_pressure(), 0);
  const LogIndex last_index = get_last_index();
  write_for(1s);
  EXPECT_EQ(get_last_index(), last_index);

  slow.host->set_write_pressure(0);
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.has_converged(kFirstTabletId); }, 2s));

  slow.host->set_write_pressure(90);
  write_for(1s);
  cluster.get_host(2).machine->kill_process();
  cluster.write_all_groups();
  EXPECT_EQ(cluster.get_host(1).host->get_peer_write_pressure(), 90);
}

TEST(FailureDetection, slow_leader_steps_down_if_it_is_too_late_for_a_transfer) {
  BalancedHosts cluster;
  for (const Duration delay : {200ms, 400ms, 600ms}) {
    cluster.get_simulation().set_send_delay(cluster.get_host(0).name, delay, 1);
    cluster.get_simulation().run_for(300ms);
  }
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_host(0).host->is_slow(); }, 3s));
  // A transfer would keep it the leader until it hears of its successor, a round trip later.
  cluster.get_simulation().run_for(125ms);
  EXPECT_EQ(cluster.count_leaderships(0), 0);
  EXPECT_LT(cluster.measure_failover(), 1500ms);
  EXPECT_TRUE(cluster.get_host(0).host->is_slow());
  cluster.write_all_groups();
}

TEST(FailureDetection, reset_connection_elects_successors_at_once_and_in_batches) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    BalancedHosts cluster({.seed = seed});
    const Term term = cluster.get_host(0).find_replica(kFirstTabletId)->get_term();
    const double written_bytes =
        cluster.get_host(1).get_counter_value("nyala_wal_written_bytes_total");
    cluster.get_host(0).machine->kill_process();
    EXPECT_LT(cluster.measure_failover(), 100ms) << "seed=" << seed;
    EXPECT_EQ(cluster.get_host(1).find_replica(kFirstTabletId)->get_term(), term + 1);
    EXPECT_LE(cluster.get_host(1).get_counter_value("nyala_wal_written_bytes_total"),
              written_bytes + 8 * kDiskBlockBytes);
    EXPECT_GT(std::min(cluster.count_leaderships(1), cluster.count_leaderships(2)),
              kGroupCount / 3);
  }
}

TEST(FailureDetection, successors_with_deferred_logs_lose_quickly_and_take_over_later) {
  size_t uneven_failover_count = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    BalancedHosts cluster({.seed = seed});
    for (size_t index = 0; index < kGroupCount; index += kHostCount) {
      check_ok(cluster.start_write(cluster.get_host(0), kFirstTabletId + index));
    }
    cluster.get_simulation().run_for(3ms);
    cluster.get_host(0).machine->kill_process();
    EXPECT_LT(cluster.measure_failover(), 100ms) << "seed=" << seed;
    const auto count_fewest_leaderships = [&] {
      return std::min(cluster.count_leaderships(1), cluster.count_leaderships(2));
    };
    uneven_failover_count += count_fewest_leaderships() == kGroupCount / 3;
    cluster.get_simulation().run_for(3s);
    EXPECT_GT(count_fewest_leaderships(), kGroupCount / 3);
  }
  EXPECT_GT(uneven_failover_count, 0) << "no seed killed the leader while entries were deferred";
}

TEST(FailureDetection, writes_commit_through_the_deferred_follower_when_the_other_stalls) {
  for (const size_t stalled_index : {1, 2}) {
    BalancedHosts cluster;
    cluster.get_host(stalled_index).machine->set_paused(true);
    for (const Duration limit : {50ms, 6ms}) {
      const MonotonicTime start_time = cluster.get_simulation().get_time();
      ASSERT_TRUE(cluster.write_value(kFirstTabletId));
      EXPECT_LT(cluster.get_simulation().get_time() - start_time, limit);
      cluster.get_simulation().run_for(150ms);
    }
  }
}

TEST(FailureDetection, idle_duration_elects_successors_after_the_failure_timeout) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    BalancedHosts cluster({.seed = seed});
    cluster.get_host(0).machine->set_paused(true);
    EXPECT_LT(cluster.measure_failover(), 1300ms) << "seed=" << seed;
  }
}

TEST(FailureDetection, leaderships_return_in_growing_steps_after_a_restart_once_the_cache_is_warm) {
  bool is_warming_cache = true;
  BalancedHosts cluster({}, {.is_warming_cache = [&] { return is_warming_cache; }});
  cluster.get_host(0).machine->cut_power();
  cluster.write_all_groups();
  check_ok(cluster.start_host(cluster.get_host(0)));
  ASSERT_FALSE(cluster.wait_until([&] { return cluster.count_leaderships(0) > 0; }, 1750ms));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.count_leaderships(0) > 0; }));
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(cluster.count_leaderships(0), 1);
  is_warming_cache = false;
  cluster.get_simulation().run_for(500ms);
  EXPECT_EQ(cluster.count_leaderships(0), 5);
  cluster.get_simulation().run_for(1s);
  EXPECT_TRUE(cluster.is_balanced());
}

TEST(FailureDetection, idle_hosts_send_only_pings_and_write_nothing) {
  BalancedHosts cluster;
  const double frame_count = cluster.sum_counter("nyala_raft_sent_frames_total");
  const double written_bytes = cluster.sum_counter("nyala_wal_written_bytes_total");
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(cluster.sum_counter("nyala_raft_sent_frames_total") - frame_count, 10 * 4 * 6);
  EXPECT_EQ(cluster.sum_counter("nyala_wal_written_bytes_total"), written_bytes);
}

// KUDU-2947.
TEST(FailureDetection, slow_disks_cause_no_election) {
  BalancedHosts cluster({.max_disk_delay = 2s});
  const double election_count = cluster.sum_counter("nyala_raft_elections_won_total");
  cluster.write_all_groups();
  EXPECT_EQ(cluster.sum_counter("nyala_raft_elections_won_total"), election_count);

  const Term term = cluster.get_host(0).find_replica(kFirstTabletId)->get_term();
  cluster.get_host(0).machine->kill_process();
  cluster.measure_failover();
  EXPECT_LE(cluster.get_host(1).find_replica(kFirstTabletId)->get_term(), term + 2);
}

TEST(FailureDetection, the_jitter_of_idle_links_causes_no_election) {
  BalancedHosts cluster({.max_network_delay = 20ms});
  cluster.get_simulation().run_for(10s);
  const double election_count = cluster.sum_counter("nyala_raft_elections_won_total");
  cluster.get_simulation().run_for(30min);
  EXPECT_EQ(cluster.sum_counter("nyala_raft_elections_won_total"), election_count);
}

TEST(FailureDetection, a_stall_of_every_host_causes_no_election) {
  BalancedHosts cluster;
  const double election_count = cluster.sum_counter("nyala_raft_elections_won_total");
  for (size_t round = 0; round < 20; ++round) {
    for (const bool is_paused : {true, false}) {
      for (SimulatedHost& host : cluster.get_hosts()) host.machine->set_paused(is_paused);
      cluster.get_simulation().run_for(is_paused ? 5000ms : 50ms);
    }
  }
  EXPECT_EQ(cluster.sum_counter("nyala_raft_elections_won_total"), election_count);
}

TEST(FailureDetection, a_follower_that_cannot_hear_the_leader_does_not_depose_it) {
  BalancedHosts cluster;
  const Term term = cluster.get_host(0).find_replica(kFirstTabletId)->get_term();
  cluster.get_simulation().set_link_blocked("host0", "host1", true);
  cluster.get_simulation().run_for(20s);
  cluster.write_all_groups();
  EXPECT_EQ(cluster.get_host(0).find_replica(kFirstTabletId)->get_term(), term);
}

TEST(FailureDetection, a_leader_without_a_majority_fails_its_writes_and_rejects_more) {
  BalancedHosts cluster;
  cluster.isolate_host(cluster.get_host(0));
  std::optional<Result<void>> outcome;
  check_ok(cluster.start_write(cluster.get_host(0), kFirstTabletId, 8,
                               [&](Result<void> result) { outcome = result; }));
  ASSERT_TRUE(cluster.wait_until([&] { return outcome.has_value(); }, 2s));
  EXPECT_EQ(outcome->error().code, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(cluster.start_write(cluster.get_host(0), kFirstTabletId).error().code,
            ErrorCode::kNotLeader);
}

TEST(FailureDetection, a_hung_disk_costs_a_host_its_leaderships) {
  BalancedHosts cluster;
  cluster.get_host(0).machine->set_disk_hung(true);
  check_ok(cluster.start_write(cluster.get_host(0), kFirstTabletId));
  EXPECT_LT(cluster.measure_failover(), 6s);
  cluster.write_all_groups();
  cluster.get_host(0).machine->set_disk_hung(false);
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_balanced(); }));
}

TEST(FailureDetection, full_disks_reject_writes_until_space_returns) {
  BalancedHosts cluster;
  for (SimulatedHost& host : cluster.get_hosts()) host.machine->set_disk_full(true);
  Result<void> proposed;
  for (size_t step = 0; step < 10'000 && proposed; ++step) {
    proposed = cluster.start_write(cluster.wait_for_leader(kFirstTabletId), kFirstTabletId, 1000);
    // The leader hands over to a follower whose WAL is not yet full, which must reject in turn.
    if (!proposed && proposed.error().code == ErrorCode::kNotLeader) proposed = {};
    cluster.get_simulation().run_for(5ms);
  }
  ASSERT_FALSE(proposed);
  EXPECT_EQ(proposed.error().code, ErrorCode::kDiskFull);
  cluster.get_host(1).machine->set_disk_full(false);
  cluster.get_host(2).machine->set_disk_full(false);
  cluster.write_all_groups();
  cluster.get_host(0).machine->set_disk_full(false);
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_balanced(); }));
}

TEST(FailureDetection, an_overloaded_host_may_be_unresponsive_for_longer_until_it_has_recovered) {
  BalancedHosts cluster;
  SimulatedMachine& machine = *cluster.get_host(0).machine;
  const auto is_down = [&] {
    return !std::ranges::all_of(cluster.get_host(1).host->get_peers(), &PeerStatus::is_alive);
  };
  for (const Duration pause : {500ms, 650ms, 800ms, 950ms, 1200ms}) {
    machine.set_paused(true);
    const auto leadership_count = cluster.count_leaderships(0);
    EXPECT_FALSE(cluster.wait_until(is_down, pause)) << "pause=" << pause;
    EXPECT_EQ(cluster.count_leaderships(1) + cluster.count_leaderships(2),
              kGroupCount - leadership_count)
        << "pause=" << pause;
    machine.set_paused(false);
    cluster.get_simulation().run_for(100ms);
  }
  cluster.get_simulation().run_for(11s);
  // The repeated pauses have made the host slow, so it has transferred its leaderships.
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_balanced(); }));
  machine.set_paused(true);
  EXPECT_LT(cluster.measure_failover(), 1s);
  EXPECT_TRUE(is_down());
}

TEST(FailureDetection, a_saturated_link_may_be_silent_for_several_of_its_round_trips) {
  BalancedHosts cluster;
  Simulation& simulation = cluster.get_simulation();
  // The queues are full, and three retransmissions in a row then delay one link's frames.
  for (const SimulatedHost& host : cluster.get_hosts())
    simulation.set_send_delay(host.name, 50ms, 1);
  simulation.run_for(2s);
  const double failure_count = cluster.sum_counter("nyala_raft_peer_failures_total");
  simulation.set_link_blocked("host0", "host1", true);
  simulation.run_for(1500ms);
  simulation.unblock_links();
  cluster.write_all_groups();
  EXPECT_EQ(cluster.sum_counter("nyala_raft_peer_failures_total"), failure_count);

  cluster.get_host(0).machine->cut_power();
  EXPECT_LT(cluster.measure_failover(), 5s);
}

TEST(FailureDetection, two_peers_share_one_connection_also_after_its_reset) {
  BalancedHosts cluster;
  const auto count_rpc_frames = [&] {
    return cluster.get_host(0).machine->take_usage().sent_frame_count;
  };
  for (size_t reset_index = 0; reset_index < kHostCount; ++reset_index) {
    // A connection that carries frames in only one direction would need RPC pings too.
    const double frame_count = cluster.get_host(0).get_counter_value(kSentFramesCounter);
    count_rpc_frames();
    cluster.get_simulation().run_for(10s);
    EXPECT_EQ(count_rpc_frames(),
              cluster.get_host(0).get_counter_value(kSentFramesCounter) - frame_count);

    check_ok(cluster.start_write(cluster.wait_for_leader(kFirstTabletId), kFirstTabletId));
    cluster.get_simulation().reset_connections(cluster.get_host(reset_index).name);
    cluster.write_all_groups();
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.has_converged(kFirstTabletId); }));
    cluster.get_simulation().run_for(10s);
  }
}

TEST(FailureDetection, a_link_with_traffic_needs_no_probes) {
  BalancedHosts cluster;
  // One late round trip starts the probes, and makes no host slow.
  cluster.get_simulation().set_send_delay("host0", 100ms, 1);
  check_ok(cluster.start_write(cluster.get_host(0), kFirstTabletId));
  cluster.get_simulation().run_for(1ms);
  cluster.get_simulation().set_send_delay("host0", 0ms, 0);
  cluster.get_simulation().run_for(1s);
  const auto count_pings = [&] { return cluster.sum_counter("nyala_raft_sent_pings_total"); };
  const double ping_count = count_pings();
  for (size_t step = 0; step < 500; ++step, cluster.get_simulation().run_for(2ms)) {
    for (size_t index = 0; index < kHostCount; ++index) {
      const TabletId tablet_id = kFirstTabletId + index;
      check_ok(cluster.start_write(cluster.wait_for_leader(tablet_id), tablet_id));
    }
  }
  // One of the three links may be idle, and gets 128 probes in each direction.
  EXPECT_LT(count_pings() - ping_count, 300);
}

TEST(FailureDetection, an_overloaded_host_loses_no_leadership_until_it_has_recovered) {
  BalancedHosts cluster;
  // Only one of three hosts can be slow, so host 0 then transfers no leadership by itself.
  cluster.get_simulation().set_send_delay("host2", 20ms, 1);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.count_leaderships(2) == 0; }));
  cluster.get_simulation().run_for(2s);
  const size_t leadership_count = cluster.count_leaderships(0);
  ASSERT_GE(leadership_count, kGroupCount / kHostCount);
  SimulatedMachine& machine = *cluster.get_host(0).machine;
  for (const Duration pause : {500ms, 650ms, 800ms, 950ms, 1200ms}) {
    machine.set_paused(true);
    cluster.get_simulation().run_for(pause);
    EXPECT_EQ(cluster.count_leaderships(0), leadership_count) << "pause=" << pause;
    machine.set_paused(false);
    // Without a tick of normal delay between the pauses, it would step down as stalled.
    cluster.get_simulation().run_for(300ms);
  }
  cluster.get_simulation().run_for(11s);
  EXPECT_EQ(cluster.count_leaderships(0), leadership_count);
  machine.set_paused(true);
  EXPECT_LT(cluster.measure_failover(), 1s);
}

TEST(FailureDetection, a_restarted_host_neither_leads_nor_slows_its_peers_until_it_has_caught_up) {
  BalancedHosts cluster;
  SimulatedHost& host = cluster.get_host(0);
  host.machine->kill_process();
  cluster.get_simulation().run_for(1s);
  check_ok(cluster.start_host(host));
  host.host->set_write_pressure(90);
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(cluster.count_leaderships(0), 0);
  EXPECT_EQ(cluster.get_host(1).host->get_peer_write_pressure(), 0);

  host.host->set_write_pressure(0);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_balanced(); }));
  host.host->set_write_pressure(90);
  EXPECT_TRUE(cluster.wait_until(
      [&] { return cluster.get_host(1).host->get_peer_write_pressure() == 90; }));
}

TEST(FailureDetection, resignation_hands_over_every_leadership_without_failing_a_write) {
  BalancedHosts cluster;
  std::optional<Result<void>> outcome;
  check_ok(cluster.start_write(cluster.get_host(0), kFirstTabletId, 8,
                               [&](Result<void> result) { outcome = result; }));
  bool has_resigned = false;
  cluster.get_host(0).host->resign_leaderships(10s, [&] { has_resigned = true; });
  ASSERT_TRUE(cluster.wait_until([&] { return has_resigned; }, 50ms));
  EXPECT_TRUE(outcome.value());
  EXPECT_LT(cluster.measure_failover(), 20ms);
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(cluster.count_leaderships(0), 0);
}

TEST(FailureDetection, a_new_leader_with_an_apply_backlog_yields_to_a_current_follower) {
  for (const bool is_crash : {false, true}) {
    for (const size_t lagging_index : {1, 2}) {
      SCOPED_TRACE(fmt::format("is_crash={} lagging_index={}", is_crash, lagging_index));
      BalancedHosts cluster;
      Replica& lagging = cluster.suspend_applies(lagging_index);
      ASSERT_TRUE(cluster.write_value(kFirstTabletId));
      cluster.get_simulation().run_for(1s);
      if (is_crash) {
        cluster.get_host(0).machine->kill_process();
      } else {
        cluster.get_host(0).host->resign_leaderships(10s, [] {});
      }
      cluster.get_simulation().run_for(5s);
      EXPECT_EQ(cluster.find_leader(kFirstTabletId), &cluster.get_host(3 - lagging_index));
      EXPECT_TRUE(cluster.write_value(kFirstTabletId));

      const Term term = lagging.get_term();
      cluster.get_simulation().run_for(30s);
      EXPECT_EQ(lagging.get_term(), term);
    }
  }
}

TEST(FailureDetection, a_new_leader_with_an_apply_backlog_delays_writes_by_under_a_second) {
  for (const bool is_crash : {false, true}) {
    for (const size_t lagging_index : {1, 2}) {
      SCOPED_TRACE(fmt::format("is_crash={} lagging_index={}", is_crash, lagging_index));
      BalancedHosts cluster;
      cluster.suspend_applies(lagging_index);
      ASSERT_TRUE(cluster.write_value(kFirstTabletId));
      cluster.get_simulation().run_for(1s);
      if (is_crash) {
        cluster.get_host(0).machine->kill_process();
      } else {
        cluster.get_host(0).host->resign_leaderships(10s, [] {});
      }
      cluster.get_simulation().run_for(800ms);
      EXPECT_EQ(cluster.find_leader(kFirstTabletId), &cluster.get_host(3 - lagging_index));
    }
  }
}

TEST(FailureDetection, a_new_leader_stays_while_every_follower_has_an_apply_backlog) {
  BalancedHosts cluster;
  cluster.suspend_applies(1);
  cluster.suspend_applies(2);
  ASSERT_TRUE(cluster.write_value(kFirstTabletId));
  bool has_resigned = false;
  cluster.get_host(0).host->resign_leaderships(10s, [&] { has_resigned = true; });
  ASSERT_TRUE(cluster.wait_until([&] { return has_resigned; }, 50ms));
  Replica& leader = *cluster.wait_for_leader(kFirstTabletId).find_replica(kFirstTabletId);
  const Term term = leader.get_term();
  cluster.get_simulation().run_for(30s);
  leader.resume_delivery();
  EXPECT_TRUE(cluster.write_value(kFirstTabletId));
  EXPECT_EQ(leader.get_term(), term);
}

TEST(FailureDetection, a_leader_is_removed_while_every_follower_has_an_apply_backlog) {
  BalancedHosts cluster;
  const Replica& follower = cluster.suspend_applies(1);
  cluster.suspend_applies(2);
  ASSERT_TRUE(cluster.write_value(kFirstTabletId));
  const ServerId removed_id = cluster.get_host(0).server_id;
  // The first request transfers the leadership, and the second one removes the former leader.
  for (size_t attempt = 0; attempt < 2; ++attempt) {
    Replica& leader = *cluster.wait_for_leader(kFirstTabletId).find_replica(kFirstTabletId);
    leader.change_configuration({.kind = ConfigurationChange::Kind::kRemoveMember,
                                 .server_id = removed_id,
                                 .expected_index = leader.get_status().configuration.index},
                                [](Result<void>) {});
    cluster.get_simulation().run_for(30ms);
  }
  EXPECT_TRUE(cluster.wait_until(
      [&] { return !follower.get_status().configuration.has_voter(removed_id); }));
}

TEST(FailureDetection, a_leader_limits_its_unapplied_bytes) {
  BalancedHosts cluster({}, {.max_unapplied_bytes = 400'000});
  size_t accepted_count = 0;
  while (cluster.start_write(cluster.get_host(0), kFirstTabletId, 10'000)) ++accepted_count;
  EXPECT_EQ(accepted_count, 10);
  EXPECT_EQ(cluster.start_write(cluster.get_host(0), kFirstTabletId).error().code,
            ErrorCode::kResourceExhausted);
  EXPECT_TRUE(cluster.start_write(cluster.get_host(0), kFirstTabletId + kHostCount));
  EXPECT_TRUE(cluster.write_value(kFirstTabletId));
}

}  // namespace
}  // namespace nyala
