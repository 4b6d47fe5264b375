// Runs writes, reads and membership changes under random faults, and then requires convergence.
// NYALA_FIRST_SEED and NYALA_SEED_COUNT select other seeds than the default ones.
#include <gtest/gtest.h>

#include <map>
#include <ranges>

#include <algorithm>
#include <cstdlib>

#include "common/check.h"
#include "common/version_gate.h"
#include "replication/takeover/takeover_protocol.h"
#include "replication/testing/simulated_hosts.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum ConfigurationChange::Kind;
using ReadKind = SimulatedHosts::ReadKind;

constexpr size_t kHostCount = 5;
constexpr size_t kReplicaCount = 3;
const std::vector<TabletId> kTabletIds = {{2}, {3}, {4}};

ReplicaHostOptions draw_host_options(Random random) {
  return {.disk_hang_timeout = 2s,
          .max_segment_bytes = 32u << 10 << random.draw_below(3),
          .wal_target_bytes = 64u << 10 << random.draw_below(6),
          .log_cache_bytes = random.draw_bool(0.5) ? 0u : 1u << 20,
          .max_unapplied_bytes = random.draw_bool(0.3) ? 4u << 10 : 1u << 20,
          .min_copy_bytes_per_second = 20u << 10 << random.draw_below(8)};
}

class FaultScenario {
 public:
  explicit FaultScenario(uint64_t seed, bool has_takeovers = false)
      : has_takeovers_(has_takeovers),
        random_(seed),
        cluster_(kHostCount,
                 {.seed = seed,
                  .max_network_delay = random_.draw_bool(0.3) ? 20ms : 500us,
                  .max_disk_delay = random_.draw_bool(0.3) ? 50ms : 2ms,
                  .max_executor_delay = random_.draw_bool(0.3) ? 20ms : 200us,
                  .injects_faults = true},
                 draw_host_options(Random(~seed))),
        simulation_(cluster_.get_simulation()) {}

  /// Counts those of the running processes.
  double count_takeovers() {
    double count = 0;
    for (const SimulatedHost& host : cluster_.get_hosts()) {
      if (host.host) count += host.get_counter_value("nyala_raft_takeovers_total");
    }
    return count;
  }

  /// Returns the hash of the trace.
  uint64_t run_scenario() {
    for (size_t index = 0; index < kTabletIds.size(); ++index) {
      cluster_.create_group(kTabletIds[index], {index, index + 1, index + 2});
    }
    const double fault_probability = 0.002 * (1 << random_.draw_below(5));
    for (size_t step = 0; step < 3000 && !testing::Test::HasFailure(); ++step) {
      if (random_.draw_bool(fault_probability)) inject_fault();
      if (random_.draw_bool(fault_probability)) repair_host(draw_host());
      if (random_.draw_bool(0.05)) reconcile_group(draw_tablet_id(), /*moves_replicas=*/true);
      if (has_takeovers_ && random_.draw_bool(0.2)) request_takeover();
      start_operations();
      simulation_.run_for(Duration(random_.draw_below(Duration(20ms).count())));
    }
    require_convergence();
    return simulation_.get_trace_hash();
  }

 private:
  SimulatedHost& draw_host() { return cluster_.get_host(random_.draw_below(kHostCount)); }
  TabletId draw_tablet_id() { return kTabletIds[random_.draw_below(kTabletIds.size())]; }

  /// Faults are most interesting on leaders.
  SimulatedHost& draw_victim() {
    SimulatedHost* leader = cluster_.find_leader(draw_tablet_id());
    return leader != nullptr && random_.draw_bool(0.5) ? *leader : draw_host();
  }

  /// No majority of one configuration may have clocks below an acknowledged write. The voters of
  /// the timestamp tablet depend on that.
  void check_voter_clocks() {
    std::map<std::pair<TabletId, std::string>, size_t> stale_counts;
    for (SimulatedHost& host : cluster_.get_hosts()) {
      if (!host.host) continue;
      for (const TabletId tablet_id : kTabletIds) {
        const Configuration* configuration = host.host->find_voter_configuration(tablet_id);
        if (configuration == nullptr ||
            host.host->get_last_timestamp() >=
                cluster_.get_history(tablet_id).get_acknowledged_timestamp()) {
          continue;
        }
        const size_t stale_count =
            ++stale_counts[{tablet_id, encode_configuration(*configuration)}];
        EXPECT_LE(2 * stale_count, configuration->count_voters())
            << "stale majority: tablet=" << tablet_id.value;
      }
    }
  }

  void start_operations() {
    if (random_.draw_bool(0.3)) check_voter_clocks();
    for (SimulatedHost& host : cluster_.get_hosts()) {
      if (!host.host) continue;
      const size_t size_bytes = random_.draw_bool(0.01) ? 8 + random_.draw_below(100'000) : 40;
      std::ignore = cluster_.start_write(host, draw_tablet_id(), size_bytes);
      if (!random_.draw_bool(0.3)) continue;
      const auto kind = static_cast<ReadKind>(random_.draw_below(3));
      // Timestamps ahead of the clock are the ones that a later leader could violate.
      const Duration lead(
          random_.draw_below(Duration(random_.draw_bool(0.1) ? 600ms : 20ms).count()));
      const Timestamp timestamp = add_duration(host.host->read_clock(), lead - 10ms);
      cluster_.start_read(host, kind, kTabletIds, random_.draw_bool(0.2) ? Timestamp{} : timestamp);
    }
  }

  /// Asks a host to replace a leader, which it often delays for longer than the followers wait.
  void request_takeover() {
    const SimulatedHost& leader = draw_victim();
    const SimulatedHost& follower = draw_host();
    if (!follower.host) return;
    if (random_.draw_bool(0.3)) {
      simulation_.set_send_delay(leader.name, 100ms, 1);
      simulation_.schedule_task(
          20ms, [this, &leader] { simulation_.set_send_delay(leader.name, {}, 0); });
    }
    VersionGate& gate = follower.environment->get_version_gate();
    gate.set_min_version(kTakeoverFeature.version);
    gate.observe_cluster_version(kTakeoverFeature.version);
    // The task that owns the client ends with the process.
    auto client = std::make_unique<RpcClient>(*follower.environment);
    client->send_call(follower.get_member().address, kTakeoverMethod,
                      TakeoverRequest{leader.get_member().address, kTabletIds}.encode_request(), 1s,
                      [](const Result<SharedBytes>&) {});
    follower.environment->get_loop().start_timer(100ms, [client = std::move(client)] {});
  }

  void inject_fault() {
    SimulatedHost& host = draw_victim();
    SimulatedMachine& machine = *host.machine;
    if (!machine.is_running()) return repair_host(host);
    switch (random_.draw_below(14)) {
      case 0:
        machine.kill_process();
        return restart_soon(host);
      case 1:
        machine.cut_power();
        return restart_soon(host);
      case 2:
        return machine.cut_power_after(1 + random_.draw_below(20));
      case 3:
        return machine.set_paused(true);
      case 4:
        return cluster_.isolate_host(host);
      case 5:
        return simulation_.set_link_blocked(host.name, draw_host().name, true);
      case 6:
        return simulation_.reset_connections(host.name);
      case 7:
        return machine.set_wall_clock_offset(Duration(random_.draw_below(Duration(4h).count())) -
                                             2h);
      case 8:
        return machine.set_disk_hung(true);
      case 9:
        return machine.set_disk_full(true);
      case 10:
        host.factory->is_flush_blocked = true;
        return;
      case 11:
        return cut_all_power();
      default:
        return destroy_data(host);
    }
  }

  void restart_soon(SimulatedHost& host) {
    if (random_.draw_bool(0.5)) repair_host(host);
  }

  void cut_all_power() {
    for (SimulatedHost& host : cluster_.get_hosts()) {
      if (host.machine->is_running()) host.machine->cut_power();
      if (random_.draw_bool(0.5)) host.machine->set_wall_clock_offset(-1h * random_.draw_below(3));
    }
    for (SimulatedHost& host : cluster_.get_hosts()) repair_host(host);
  }

  /// Destroys one replica or one disk, but only while no group lacks a replica.
  void destroy_data(SimulatedHost& host) {
    if (!std::ranges::all_of(kTabletIds, [&](TabletId id) { return is_fully_replicated(id); })) {
      return;
    }
    if (random_.draw_bool(0.3)) return cluster_.wipe_host(host);
    if (Replica* replica = host.find_replica(draw_tablet_id())) {
      replica->report_failure({ErrorCode::kCorruption, "injected"});
    }
  }

  bool is_fully_replicated(TabletId tablet_id) {
    const SimulatedHost* leader = cluster_.find_leader(tablet_id);
    if (leader == nullptr) return false;
    const ReplicaStatus status = leader->find_replica(tablet_id)->get_status();
    return status.configuration.count_voters() >= kReplicaCount &&
           !status.has_pending_configuration &&
           std::ranges::all_of(status.progress, [&](const MemberProgress& progress) {
             const SimulatedHost* host = cluster_.find_host(progress.server_id);
             const Replica* replica = host != nullptr ? host->find_replica(tablet_id) : nullptr;
             return progress.is_caught_up && replica != nullptr &&
                    replica->get_term() == status.term;
           });
  }

  void repair_host(SimulatedHost& host) {
    host.machine->set_paused(false);
    host.machine->set_disk_hung(false);
    host.machine->set_disk_full(false);
    for (const SimulatedHost& other : cluster_.get_hosts()) {
      simulation_.set_link_blocked(host.name, other.name, false);
      simulation_.set_link_blocked(other.name, host.name, false);
    }
    if (!host.machine->is_running()) check_ok(cluster_.start_host(host));
    host.factory->is_flush_blocked = false;
  }

  /// Takes one step toward kReplicaCount live voters, as a master does.
  void reconcile_group(TabletId tablet_id, bool moves_replicas) {
    const SimulatedHost* leader = cluster_.find_leader(tablet_id);
    if (leader == nullptr) return;
    Replica& replica = *leader->find_replica(tablet_id);
    const Configuration configuration = replica.get_status().configuration;
    const auto request_change = [&](ConfigurationChange::Kind kind, const Member& member) {
      replica.change_configuration({kind, member.server_id, member.address, configuration.index},
                                   nullptr);
    };
    const SimulatedHost& other = draw_host();
    const bool is_member = configuration.find_member(other.server_id) != nullptr;
    if (other.host && !is_member) {
      other.host->remove_replica(tablet_id, configuration.index, [](Result<void>) {});
    }
    for (const Member& member : configuration.members) {
      if (!cluster_.find_host(member.server_id)) return request_change(kRemoveMember, member);
    }
    for (const Member& member : configuration.members) {
      if (!member.is_voter) return request_change(kPromoteLearner, member);
    }
    if (configuration.members.size() > kReplicaCount) {
      if (is_member) request_change(kRemoveMember, other.get_member());
    } else if (configuration.members.size() < kReplicaCount ||
               (moves_replicas && random_.draw_bool(0.3))) {
      request_change(is_member ? kSetPreferredLeader : kAddLearner, other.get_member());
    } else if (moves_replicas && random_.draw_bool(0.1)) {
      std::ignore = replica.transfer_leadership({});
    }
  }

  bool is_group_settled(TabletId tablet_id) {
    if (!is_fully_replicated(tablet_id) || !cluster_.has_converged(tablet_id)) return false;
    const ReplicaStatus status =
        cluster_.find_leader(tablet_id)->find_replica(tablet_id)->get_status();
    const ServerId preferred_leader = status.configuration.preferred_leader;
    return status.progress.size() == kReplicaCount &&
           (!preferred_leader || preferred_leader == status.leader_id);
  }

  void require_convergence() {
    simulation_.set_fault_injection(false);
    const auto is_settled = [&](TabletId tablet_id) { return is_group_settled(tablet_id); };
    for (size_t settled_step_count = 0, step = 0; settled_step_count < 30; ++step) {
      ASSERT_LT(step, 1500) << describe_replicas();
      for (SimulatedHost& host : cluster_.get_hosts()) repair_host(host);
      for (const TabletId tablet_id : kTabletIds) reconcile_group(tablet_id, false);
      simulation_.run_for(100ms);
      settled_step_count = std::ranges::all_of(kTabletIds, is_settled) ? settled_step_count + 1 : 0;
    }
    for (const TabletId tablet_id : kTabletIds) {
      EXPECT_TRUE(cluster_.write_value(tablet_id)) << describe_replicas();
    }
  }

  std::string describe_replicas() {
    std::string text;
    for (const SimulatedHost& host : cluster_.get_hosts()) {
      if (!host.host) continue;
      for (const ReplicaStatus& status : host.host->get_replica_statuses()) {
        text += fmt::format(
            "server={} tablet={} state={} term={} leader={} last={} commit={} applied={} members=",
            host.server_id, status.tablet_id, std::to_underlying(status.state), status.term,
            status.leader_id, status.last_index, status.commit_index, status.applied_index);
        for (const Member& member : status.configuration.members) {
          text += fmt::format("{}{} ", member.server_id, member.is_voter ? "" : "(learner)");
        }
        text += '\n';
      }
    }
    return text;
  }

  const bool has_takeovers_;
  Random random_;
  SimulatedHosts cluster_;
  Simulation& simulation_;
};

uint64_t get_setting(const char* variable, uint64_t default_value) {
  const char* text = std::getenv(variable);
  return text == nullptr ? default_value : std::strtoull(text, nullptr, 10);
}

/// One process needs minutes for all seeds under AddressSanitizer.
constexpr uint64_t kShardCount = 4;

/// The parameter is the index of a shard of the seeds.
class RandomFaultsTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    if (GetParam() >= seed_count_) GTEST_SKIP() << "the shard has no seed";
  }

  /// Returns the sum of FaultScenario::count_takeovers.
  double run_seeds(bool has_takeovers) const {
    double takeover_count = 0;
    for (uint64_t index = GetParam(); index < seed_count_ && !HasFailure(); index += kShardCount) {
      const uint64_t seed = first_seed_ + index;
      SCOPED_TRACE(fmt::format("replay with NYALA_FIRST_SEED={} NYALA_SEED_COUNT=1", seed));
      FaultScenario scenario(seed, has_takeovers);
      scenario.run_scenario();
      takeover_count += scenario.count_takeovers();
    }
    return takeover_count;
  }

  const uint64_t first_seed_ = get_setting("NYALA_FIRST_SEED", 1);
  const uint64_t seed_count_ = get_setting("NYALA_SEED_COUNT", 60);
};

TEST_P(RandomFaultsTest, keep_logs_snapshots_and_acknowledged_writes_correct) {
  EXPECT_EQ(run_seeds(/*has_takeovers=*/false), 0);
}

TEST_P(RandomFaultsTest, keep_the_same_promises_with_frequent_takeovers) {
  const double takeover_count = run_seeds(/*has_takeovers=*/true);
  RecordProperty("takeover_count", static_cast<int>(takeover_count));
  EXPECT_GT(takeover_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Shards, RandomFaultsTest, testing::Range<uint64_t>(0, kShardCount));

TEST(RandomFaults, give_the_same_trace_for_the_same_seed) {
  EXPECT_EQ(FaultScenario(7).run_scenario(), FaultScenario(7).run_scenario());
}

}  // namespace
}  // namespace nyala
