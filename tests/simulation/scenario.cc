#include "simulation/scenario.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxClockSkew = 90ms;

void draw_servers(Random& random, Scenario& scenario) {
  scenario.simulation.max_network_delay = draw_element<Duration>(random, {100us, 500us, 5ms, 20ms});
  scenario.simulation.max_disk_delay = draw_element<Duration>(random, {200us, 2ms, 20ms});
  scenario.simulation.max_executor_delay = draw_element<Duration>(random, {50us, 200us, 2ms});
  scenario.simulation.executor_thread_count = 1 + random.draw_below(3);
  scenario.master_count = draw_element<size_t>(random, {1, 3});
  scenario.tablet_server_count = draw_element<size_t>(random, {3, 3, 4, 4, 5, 6, 7, 9});
  if (scenario.tablet_server_count >= 5 && random.draw_bool(0.25)) scenario.replication_factor = 5;

  scenario.replication.max_segment_bytes = draw_element<uint64_t>(random, {64 << 10, 256 << 10});
  scenario.replication.wal_target_bytes =
      scenario.replication.max_segment_bytes * draw_element<uint64_t>(random, {3, 4, 16});
  scenario.replication.log_cache_bytes = draw_element<size_t>(random, {1 << 10, 32 << 10, 8 << 20});
  scenario.replication.disk_hang_timeout = draw_element<Duration>(random, {1s, 5s});
  scenario.master.liveness_timeout = draw_element<Duration>(random, {1500ms, 3s});
  scenario.master.repair_grace_period =
      scenario.master.liveness_timeout + draw_element<Duration>(random, {0s, 0s, 30s});
  scenario.master.balance_delay = draw_element<Duration>(random, {500ms, 5s});
  scenario.tablet_server.storage.rows_per_block = draw_element<size_t>(random, {64, 64, 64, 256});
  scenario.tablet_server.storage.max_rowset_row_count =
      draw_element<size_t>(random, {1, 1, 4, 64}) * scenario.tablet_server.storage.rows_per_block;
  scenario.tablet_server.min_load_file_bytes = 100;
  scenario.tablet_server.scan_cache = {.min_block_age = 0s, .entry_row_count = 1};
  scenario.client.views = {
      .first_build_scan = draw_element<uint32_t>(random, {1, 1, 4}),
      .min_row_count = 0,
      .margin_row_count = 16,
      .max_step_row_count = draw_element<uint64_t>(random, {1, 16, 128 << 10})};
  scenario.tablet_server.clustered_copies = {.min_block_count = 0,
                                             .min_miss_count = 0,
                                             .min_distinct_count = 0,
                                             .expiry_check_interval = 2};
  scenario.tablet_server.maintenance.flush_threshold_bytes =
      draw_element<size_t>(random, {4 << 10, 32 << 10, 1 << 20});
  scenario.tablet_server.maintenance.max_unflushed_age = draw_element<Duration>(random, {1s, 2min});
}

void draw_workload(Random& random, Scenario& scenario) {
  scenario.bucket_count = draw_element<uint32_t>(random, {1, 2, 3, 6});
  if (scenario.bucket_count <= 2 && random.draw_bool(0.3)) scenario.range_count = 3;
  scenario.key_layout =
      draw_element(random, {KeyLayout::kId, KeyLayout::kZoneThenId, KeyLayout::kIdThenZone});
  scenario.key_count = draw_element<uint32_t>(random, {12, 60, 60, 400, 800});
  scenario.history_window = draw_element<Duration>(random, {2s, 4s, 60s});
  scenario.has_schema_changes = scenario.range_count > 0 || random.draw_bool(0.4);

  scenario.has_truncation = scenario.has_schema_changes && random.draw_bool(0.2);

  scenario.client_count = 2 + random.draw_below(2);
  scenario.client.default_timeout = draw_element<Duration>(random, {2s, 10s});
  scenario.client.max_tablet_write_bytes = draw_element<size_t>(random, {200, 1 << 20});
  scenario.client.scan_chunk_bytes = draw_element<size_t>(random, {64, 1000, 1 << 20});
  scenario.client.max_prefetch_bytes =
      scenario.client.scan_chunk_bytes * draw_element<size_t>(random, {1, 4});
  scenario.client.lease_duration = 4s;
  scenario.write_interval = draw_element<Duration>(random, {30ms, 100ms, 100ms, 400ms});
  scenario.read_interval = draw_element<Duration>(random, {40ms, 150ms, 400ms});
  scenario.max_batch_row_count =
      std::min(draw_element<uint32_t>(random, {1, 4, 40}), scenario.key_count / 4);
  // Many keys are there to cause merges, which need enough rows.
  if (scenario.key_count > 400) scenario.max_batch_row_count = 40;
  scenario.delete_probability = draw_element(random, {0.1, 0.1, 0.45});
  scenario.max_text_bytes = draw_element<uint32_t>(random, {4, 40, 600});
  scenario.has_future_reads = random.draw_bool(0.5);
}

void draw_faults(Random& random, Scenario& scenario) {
  const double probability = draw_element(random, {0.0, 0.15, 0.15, 0.3, 0.3, 0.3, 0.6, 1.0});
  for (size_t index = 0; index < kFaultKindCount; ++index) {
    if (random.draw_bool(probability)) scenario.faults.push_back(static_cast<FaultKind>(index));
  }
  // With many kinds the cluster is mostly down, so some seeds concentrate on one or two.
  if (scenario.faults.size() > 2 && random.draw_bool(0.3)) {
    scenario.faults = {draw_element(random, scenario.faults),
                       draw_element(random, scenario.faults)};
  }
  scenario.simulation.injects_faults = probability > 0 && random.draw_bool(0.7);
  scenario.fault_interval = draw_element<Duration>(random, {150ms, 500ms, 1500ms});
  scenario.fault_phase_duration = draw_element<Duration>(random, {4s, 8s, 8s, 16s});
}

/// A sole master is no majority for a host that cannot reach it, so its links stay.
LastingLink draw_lasting_link(Random& random, const Scenario& scenario) {
  const auto draw_host = [&] {
    return scenario.master_count > 1 && random.draw_bool(0.4)
               ? fmt::format("master{}", random.draw_below(scenario.master_count))
               : fmt::format("tserver{}", random.draw_below(scenario.tablet_server_count));
  };
  LastingLink link{.target = draw_host(), .is_one_way = random.draw_bool(0.3)};
  if (random.draw_bool(0.3)) return link;
  while (link.source.empty() || link.source == link.target) link.source = draw_host();
  return link;
}

/// Removes the faults that a table with one replica is not promised to survive.
void use_single_voters(Scenario& scenario) {
  using enum FaultKind;
  scenario.replication_factor = 1;
  std::erase_if(scenario.faults, [](FaultKind kind) {
    return kind == kWipedDisk || kind == kRestoredDisk || kind == kCorruption ||
           kind == kFileErrors || kind == kOutage;
  });
  scenario.faults.push_back(kServerMode);
  scenario.fault_phase_duration = std::max<Duration>(scenario.fault_phase_duration, 16s);
  // These servers exchange no frames, which would hide the differences between their clocks.
  scenario.max_clock_skew = kMaxClockSkew;
}

void draw_variants(Random& random, bool has_single_voters, Scenario& scenario) {
  if (random.draw_bool(0.4)) scenario.max_clock_skew = kMaxClockSkew;
  if (random.draw_bool(0.3) && scenario.range_count > 0)
    scenario.has_truncation = scenario.drops_range = true;
  if (!has_single_voters) return;
  use_single_voters(scenario);
  // Other faults often end a move early.
  if (random.draw_bool(0.6)) scenario.fault_interval = 1h;
}

void draw_splits(Random& random, Scenario& scenario) {
  if (random.draw_bool(0.4)) return;
  scenario.max_tablet_count = draw_element<uint32_t>(random, {4, 8, 12});
  scenario.master.split_tablet_retention = draw_element<Duration>(random, {0s, 2s, 2min, 2min});
  if (random.draw_bool(0.75)) return;
  scenario.max_tablet_count = scenario.bucket_count = 0;
  scenario.master.max_oversplit_table_count = 0;
  scenario.master.min_large_row_count = draw_element<uint64_t>(random, {2, 20, 1000});
}

void draw_disks(Random& random, Scenario& scenario) {
  if (random.draw_bool(0.6)) return;
  scenario.replica_directories = draw_element<std::vector<std::string>>(
      random,
      {{"/disk1"}, {"/data", "/disk1"}, {"/disk1", "/disk2"}, {"/disk1", "/disk2", "/disk3"}});
}

std::string describe_link(const LastingLink& link) {
  return fmt::format("{}{}{}", link.source.empty() ? "clients" : link.source,
                     link.is_one_way ? "->" : "<->", link.target);
}

void stretch_time(Random& random, Scenario& scenario) {
  scenario.time_scale = 40;
  scenario.write_interval *= scenario.time_scale;
  scenario.read_interval *= scenario.time_scale;
  scenario.fault_interval *= scenario.time_scale;
  scenario.fault_phase_duration = 8s * scenario.time_scale;
  scenario.client.default_timeout = draw_element<Duration>(random, {30s, 10min});
}

}  // namespace

std::string_view format_as(FaultKind kind) {
  static constexpr std::array<std::string_view, kFaultKindCount> kNames = {
      "kill",
      "power_loss",
      "power_loss_within_file_operation",
      "power_loss_of_all_machines",
      "graceful_restart",
      "pause",
      "stalls",
      "slow_executor",
      "slow_server",
      "isolation",
      "isolation_from_peers",
      "deposed_leader",
      "one_way_partition",
      "outage",
      "connection_reset",
      "clock_jump",
      "clock_drift",
      "suspension",
      "client_crash",
      "wiped_disk",
      "restored_disk",
      "corruption",
      "full_disk",
      "hung_disk",
      "file_errors",
      "timestamp_voter_crash",
      "timestamp_voter_move",
      "timestamp_partition",
      "server_mode"};
  return kNames[std::to_underlying(kind)];
}

bool Scenario::has_fault(FaultKind kind) const { return std::ranges::contains(faults, kind); }

bool Scenario::has_wrong_clocks() const {
  using enum FaultKind;
  return has_fault(kClockJump) || has_fault(kClockDrift) || has_fault(kSuspension) ||
         has_fault(kTimestampVoterCrash);
}

Scenario draw_scenario(uint64_t seed, const std::vector<FaultKind>& faults) {
  const bool has_single_voters = seed / kFirstSingleVoterSeed == 1;
  if (has_single_voters) seed -= kFirstSingleVoterSeed;
  Random random(hash_bytes("scenario", seed));
  Scenario scenario{.simulation = {.seed = seed}};
  draw_servers(random, scenario);
  draw_workload(random, scenario);
  draw_faults(random, scenario);
  if (!faults.empty()) scenario.faults = faults;
  if (random.draw_bool(0.04)) stretch_time(random, scenario);
  if (Random link_random(hash_bytes("lasting link", seed));
      !has_single_voters && link_random.draw_bool(0.3)) {
    scenario.lasting_link = draw_lasting_link(link_random, scenario);
  } else {
    Random variant_random(hash_bytes("variants", seed));
    draw_variants(variant_random, has_single_voters, scenario);
  }
  Random split_random(hash_bytes("splits", seed));
  draw_splits(split_random, scenario);
  Random sweep_random(hash_bytes("sweep", seed));
  scenario.master.sweep_duration_per_tablet = draw_element<Duration>(sweep_random, {1ms, 1min});
  Random disk_random(hash_bytes("disks", seed));
  draw_disks(disk_random, scenario);
  scenario.has_final_repair = scenario.tablet_server_count > scenario.replication_factor &&
                              Random(hash_bytes("final repair", seed)).draw_bool(0.25);
  return scenario;
}

std::string describe_scenario(const Scenario& scenario) {
  using std::chrono::duration_cast;
  using std::chrono::microseconds;
  using std::chrono::milliseconds;
  return fmt::format(
      "masters={} tservers={} replication_factor={} buckets={} ranges={} keys={} history_window={} "
      "schema_changes={} truncation={} drops_range={} clock_skew={} network_delay={} disk_delay={} "
      "segment_bytes={} "
      "flush_threshold_bytes={} max_tablet_count={} split_tablet_retention={} "
      "future_reads={} injects_faults={} fault_phase={} faults=[{}] lasting_link={} "
      "replica_directories=[{}]",
      scenario.master_count, scenario.tablet_server_count, scenario.replication_factor,
      scenario.bucket_count, scenario.range_count, scenario.key_count,
      duration_cast<milliseconds>(scenario.history_window), scenario.has_schema_changes,
      scenario.has_truncation, scenario.drops_range,
      duration_cast<milliseconds>(scenario.max_clock_skew),
      duration_cast<microseconds>(scenario.simulation.max_network_delay),
      duration_cast<microseconds>(scenario.simulation.max_disk_delay),
      scenario.replication.max_segment_bytes,
      scenario.tablet_server.maintenance.flush_threshold_bytes, scenario.max_tablet_count,
      duration_cast<milliseconds>(scenario.master.split_tablet_retention),
      scenario.has_future_reads, scenario.simulation.injects_faults,
      duration_cast<milliseconds>(scenario.fault_phase_duration), fmt::join(scenario.faults, " "),
      scenario.lasting_link.transform(describe_link).value_or("none"),
      fmt::join(scenario.replica_directories, " "));
}

}  // namespace nyala::simulation
