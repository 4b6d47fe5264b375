// What the copyset width does to Raft peers, the risk of losing a tablet and the spread of repair,
// on modelled tablet servers. See journal/design/copyset-placement.md.
#include <benchmark/benchmark.h>

#include "master/placement/cluster_model.h"

namespace nyala {
namespace {

constexpr size_t kServerCount = 60;
constexpr uint32_t kTabletCount = 3000;

ClusterModel make_cluster(uint32_t copyset_width, size_t server_count = kServerCount) {
  ClusterModel model({.copyset_width = copyset_width});
  model.add_servers(server_count);
  model.create_table(kTabletCount / kServerCount * server_count);
  NYALA_CHECK(model.run_until_idle());
  return model;
}

void report_peer_counts(const ClusterModel& model, benchmark::State& state) {
  ClusterLoad load = model.compute_load();
  const std::vector<ServerLoad*> servers = load.list_assignable_servers();
  for (const ServerLoad* server : servers) {
    const auto peer_count = static_cast<double>(server->peer_ids.size());
    state.counters["mean_peers"] += peer_count / static_cast<double>(servers.size());
    state.counters["max_peers"] = std::max(state.counters["max_peers"].value, peer_count);
  }
}

void measure_placement(benchmark::State& state) {
  for (auto _ : state) {
    const ClusterModel model = make_cluster(state.range(0));
    std::set<std::set<uint64_t>> copysets;
    std::set<std::pair<uint64_t, uint64_t>> append_streams;
    for (const auto& [tablet_id, tablet] : model.get_catalog().get_tablets()) {
      std::set<uint64_t> copyset;
      for (const pb::Member& member : tablet.membership().members()) {
        copyset.insert(member.server_id());
        append_streams.emplace(tablet.membership().preferred_leader(), member.server_id());
      }
      copysets.insert(copyset);
    }
    constexpr double kTripleCount = kServerCount * (kServerCount - 1) * (kServerCount - 2) / 6;
    state.counters["triple_loss_percent"] =
        100.0 * static_cast<double>(copysets.size()) / kTripleCount;
    state.counters["followers_per_leader"] =
        static_cast<double>(append_streams.size()) / kServerCount - 1;
    report_peer_counts(model, state);
  }
}

void measure_repair(benchmark::State& state) {
  for (auto _ : state) {
    ClusterModel model = make_cluster(state.range(0));
    const ServerId killed_id = model.get_catalog().get_servers().begin()->first;
    model.kill_server(killed_id);
    std::map<ServerId, double> source_counts;
    for (int pass = 0; pass < 100; ++pass) {
      for (const PlannedCommand& planned : model.run_pass().commands) {
        if (!planned.command.change_membership().has_add_learner()) continue;
        // A copy is read from the surviving follower.
        const auto& tablet = model.get_catalog().get_tablets().at({planned.command.tablet_id()});
        for (const pb::Member& member : tablet.membership().members()) {
          const ServerId server_id{member.server_id()};
          if (server_id != killed_id && server_id != planned.server_id) ++source_counts[server_id];
        }
      }
    }
    state.counters["copies"] = static_cast<double>(model.get_copy_count());
    state.counters["copies_of_busiest_source"] =
        std::ranges::max(source_counts | std::views::values);
    report_peer_counts(model, state);
  }
}

void measure_growth(benchmark::State& state) {
  for (auto _ : state) {
    ClusterModel model = make_cluster(MasterOptions().copyset_width);
    model.add_servers(state.range(0));
    NYALA_CHECK(model.run_until_idle());
    state.counters["copies"] = static_cast<double>(model.get_copy_count());
    report_peer_counts(model, state);
  }
}

void measure_idle_pass(benchmark::State& state) {
  ClusterModel model = make_cluster(MasterOptions().copyset_width, state.range(0));
  for (auto _ : state) benchmark::DoNotOptimize(model.run_pass());
}

BENCHMARK(measure_placement)->Arg(4)->Arg(10)->Arg(20)->Arg(58)->Iterations(1);
BENCHMARK(measure_repair)->Arg(4)->Arg(10)->Arg(20)->Arg(58)->Iterations(1);
BENCHMARK(measure_growth)->Arg(1)->Arg(6)->Arg(60)->Iterations(1);
BENCHMARK(measure_idle_pass)->Arg(60)->Arg(600)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace nyala
