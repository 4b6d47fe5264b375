// The frames and the latency of write batches by copyset, with and without brownouts; see
// journal/design/few-peers.md. 60 real replica hosts run in simulation, and each batch waits for
// one entry in every group. All reported times are virtual, and a frame costs none.
#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <ranges>

#include "../micro/null_state_machine.h"
#include "common/check.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kHostCount = 60;
constexpr size_t kGroupsPerHost = 4;
constexpr Duration kBatchInterval = 4ms;
constexpr Duration kMeasuredDuration = 20s;
constexpr TabletId kFirstTabletId{100};

Member make_member(uint64_t index) { return {{index + 1}, fmt::format("host{}:1", index)}; }

struct Host {
  Host(Environment& environment, uint64_t index) : environment(environment) {
    const Member member = make_member(index);
    check_ok(rpc_server.start_listening(member.address));
    host = check_ok(ReplicaHost::open_host(
        environment, rpc_server, factory,
        {.server_id = member.server_id, .address = member.address, .directory = "/host"}));
    host->start_replication();
  }

  Environment& environment;
  RpcServer rpc_server{environment};
  NullStateMachineFactory factory;
  std::unique_ptr<ReplicaHost> host;
};

/// Returns the members of a group, the preferred leader first. `peer_count` is 2 for disjoint
/// triples, 4, 6 or 10 for rings, or 18 for the ring of 6 with one replica of most groups moved.
std::array<size_t, 3> choose_members(size_t leader, size_t round, int64_t peer_count,
                                     Random& random) {
  const auto get_ring_position = [&](size_t distance) { return (leader + distance) % kHostCount; };
  if (peer_count == 2) {
    const size_t first = leader / 3 * 3;
    return {leader, first + (leader + 1) % 3, first + (leader + 2) % 3};
  }
  const size_t far_distance = peer_count == 4 ? 2 : peer_count == 10 && round % 2 == 1 ? 3 : 5;
  std::array members{leader, get_ring_position(1), get_ring_position(far_distance)};
  if (peer_count == 18 && round != 0) {
    size_t& moved = members[1 + random.draw_below(2)];
    moved = (moved + 3 * (1 + random.draw_below(kHostCount / 3 - 1))) % kHostCount;
  }
  return members;
}

class FrameExperiment {
 public:
  FrameExperiment(int64_t peer_count, double brownout_fraction, uint64_t seed)
      : brownout_fraction_(brownout_fraction),
        random_(seed),
        simulation_(Simulation::create_simulation({.seed = seed, .max_network_delay = 3ms})) {
    for (uint64_t index = 0; index < kHostCount; ++index) {
      hosts_[index].emplace(
          get_machine(index).start_process([this, index] { hosts_[index].reset(); }), index);
    }
    Random placement_random(seed);
    for (size_t group = 0; group < kHostCount * kGroupsPerHost; ++group) {
      const auto& members = groups_.emplace_back(
          choose_members(group % kHostCount, group / kHostCount, peer_count, placement_random));
      Configuration configuration{.preferred_leader = make_member(members[0]).server_id};
      for (const size_t index : members) configuration.members.push_back(make_member(index));
      for (const size_t index : members) {
        hosts_[index]->host->create_replica(kFirstTabletId + group, configuration, "",
                                            [](Result<void>) {});
      }
    }
    simulation_->run_for(5s);
    for (size_t index = 0; index < kHostCount; ++index) {
      choose_brownout(index);
      repeat_pause(index);
    }
  }

  /// Returns the latencies of the batches, ascending.
  std::vector<Duration> write_batches(Duration duration) {
    const size_t first_index = batches_.size();
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      Batch& batch = batches_.emplace_back(get_time());
      for (size_t host = 0; host < kHostCount; ++host) {
        // The rows of a batch reach each host in one request.
        simulation_->schedule_task(Duration(random_.draw_below(1'000'000)), [this, host, &batch] {
          for (size_t group = host; group < groups_.size(); group += kHostCount)
            write_entry(group, batch);
        });
      }
      simulation_->run_for(kBatchInterval);
    }
    simulation_->run_for(1s);
    std::vector<Duration> latencies;
    for (const Batch& batch : batches_ | std::views::drop(first_index))
      latencies.push_back(batch.latency);
    std::ranges::sort(latencies);
    return latencies;
  }

  /// Returns the mean of a counter or gauge over the hosts.
  double average_metric(std::string_view name) const {
    double sum = 0;
    for (const std::optional<Host>& host : hosts_) {
      for (const prometheus::MetricFamily& family : host->environment.get_metrics().Collect()) {
        if (family.name == name)
          sum += family.metric.front().counter.value + family.metric.front().gauge.value;
      }
    }
    return sum / kHostCount;
  }

 private:
  struct Batch {
    MonotonicTime start_time;
    Duration latency{};
  };

  MonotonicTime get_time() const { return simulation_->get_time(); }
  SimulatedMachine& get_machine(size_t index) {
    return simulation_->get_machine(fmt::format("host{}", index));
  }

  /// As in journal/results/stalls-of-shared-machines.md: for 5 to 25 s, each wakeup waits for up
  /// to 10 to 50 ms.
  void choose_brownout(size_t index) {
    const bool has_brownout = brownout_random_.draw_fraction() < brownout_fraction_;
    const Duration max_pause = 10ms + 400us * brownout_random_.draw_below(100);
    max_pauses_[index] = has_brownout ? max_pause : Duration();
    simulation_->schedule_task(5s + 1s * brownout_random_.draw_below(20),
                               [this, index] { choose_brownout(index); });
  }

  /// Beside machines with brownouts, the others lose an eighth of their time in pauses of up to
  /// 12 ms, and pause for up to 60 ms once in 5 s.
  void repeat_pause(size_t index) {
    Duration max_pause = max_pauses_[index];
    if (max_pause == Duration() && brownout_fraction_ > 0) {
      const uint64_t draw = random_.draw_below(2000);
      max_pause = draw == 0 ? 60ms : draw < 100 ? 12ms : 0ms;
    }
    const Duration pause = max_pause * random_.draw_below(100) / 100;
    is_paused_[index] = pause != Duration();
    get_machine(index).set_paused(is_paused_[index]);
    simulation_->schedule_task(pause, [this, index] {
      get_machine(index).set_paused(is_paused_[index] = false);
      for (const auto& [group, batch] : std::exchange(waiting_writes_[index], {}))
        write_entry(group, *batch);
      simulation_->schedule_task(2ms, [this, index] { repeat_pause(index); });
    });
  }

  void write_entry(size_t group, Batch& batch) {
    const auto retry = [this, group, &batch] {
      simulation_->schedule_task(2ms, [this, group, &batch] { write_entry(group, batch); });
    };
    for (const size_t index : groups_[group]) {
      Replica* replica = hosts_[index]->host->find_replica(kFirstTabletId + group);
      if (!replica->is_leader()) continue;
      if (is_paused_[index]) return waiting_writes_[index].push_back({group, &batch});
      const auto on_done = [this, &batch, retry](const Result<void>& result) {
        if (!result) return retry();
        batch.latency = get_time() - batch.start_time;
      };
      if (replica->propose_entry(payload_, on_done)) return;
    }
    retry();
  }

  const double brownout_fraction_;
  const SharedBytes payload_{std::string(100, 'x')};
  Random random_;
  /// All copysets meet the same brownouts.
  Random brownout_random_{random_.draw_uint64()};
  std::vector<std::array<size_t, 3>> groups_;
  std::deque<Batch> batches_;
  std::array<Duration, kHostCount> max_pauses_{};
  std::array<bool, kHostCount> is_paused_{};
  std::array<std::vector<std::pair<size_t, Batch*>>, kHostCount> waiting_writes_;
  std::array<std::optional<Host>, kHostCount> hosts_;
  const std::unique_ptr<Simulation> simulation_;
};

void write_batches(benchmark::State& state) {
  spdlog::set_level(spdlog::level::err);
  const std::map<std::string, std::string> counter_names = {
      {"frames", "nyala_raft_sent_frames_total"},
      {"pings", "nyala_raft_sent_pings_total"},
      {"elections", "nyala_raft_elections_won_total"}};
  for (auto _ : state) {
    FrameExperiment experiment(state.range(0), static_cast<double>(state.range(1)) / 100,
                               state.range(2));
    experiment.write_batches(2s);
    for (const auto& [label, name] : counter_names)
      state.counters[label] = -experiment.average_metric(name);
    const std::vector<Duration> latencies = experiment.write_batches(kMeasuredDuration);
    for (const auto& [label, name] : counter_names) {
      state.counters[label] =
          (state.counters[label] + experiment.average_metric(name)) / (kMeasuredDuration / 1s);
    }
    state.counters["slow"] = kHostCount * experiment.average_metric("nyala_slow_server");
    for (const size_t percentile : {50, 90, 99}) {
      state.counters[fmt::format("p{}_ms", percentile)] =
          latencies[latencies.size() * percentile / 100] / 1.0ms;
    }
  }
}

BENCHMARK(write_batches)
    ->ArgNames({"peers", "brownout_percent", "seed"})
    ->ArgsProduct({{2, 4, 6, 10, 18}, {0, 8, 20}, {1, 2, 3}})
    ->Iterations(1);

}  // namespace
}  // namespace nyala
