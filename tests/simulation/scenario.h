// The configuration of one simulation, all of which is derived from its seed.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/client.h"
#include "master/master_options.h"
#include "sim/simulation.h"
#include "tserver/tablet_server.h"

namespace nyala::simulation {

/// The seeds from this one up to twice its value have tables with one replica.
inline constexpr uint64_t kFirstSingleVoterSeed = 1'000'000'000;

/// No table gets narrower subbuckets.
inline constexpr uint32_t kMaxSplitDepth = 4;

enum class FaultKind : uint8_t {
  kKill,
  kPowerLoss,
  kPowerLossWithinFileOperation,
  kPowerLossOfAllMachines,
  kGracefulRestart,
  kPause,
  kStalls,
  kSlowExecutor,
  kSlowServer,
  kIsolation,
  kIsolationFromPeers,
  kDeposedLeader,
  kOneWayPartition,
  kOutage,
  kConnectionReset,
  kClockJump,
  kClockDrift,
  kSuspension,
  kClientCrash,
  kWipedDisk,
  kRestoredDisk,
  kCorruption,
  kFullDisk,
  kHungDisk,
  kFileErrors,
  kTimestampVoterCrash,
  kTimestampVoterMove,
  kTimestampPartition,
  kServerMode,
};

inline constexpr size_t kFaultKindCount = static_cast<size_t>(FaultKind::kServerMode) + 1;

std::string_view format_as(FaultKind kind);

enum class KeyLayout : uint8_t { kId, kZoneThenId, kIdThenZone };

/// A link that breaks when the faults start and stays broken, so that the cluster must converge and
/// serve the final reads and writes without it.
struct LastingLink {
  /// Host names. An empty source stands for every client.
  std::string source;
  std::string target;
  bool is_one_way = false;
};

struct Scenario {
  bool has_fault(FaultKind kind) const;
  /// True if cluster time can differ from an accurate clock by more than max_clock_skew.
  bool has_wrong_clocks() const;

  SimulationOptions simulation;
  size_t master_count = 1;
  size_t tablet_server_count = 3;
  ReplicaHostOptions replication;
  MasterOptions master;
  TabletServerOptions tablet_server;
  /// If not empty, most disk faults affect only one of these or the data directory.
  std::vector<std::string> replica_directories;

  uint32_t replication_factor = 3;
  /// With 0, the table and the ledgers start small and are expanded during the run.
  uint32_t bucket_count = 1;
  /// If not 0, the table starts with one of these ranges and gains the others during the run.
  uint32_t range_count = 0;
  KeyLayout key_layout = KeyLayout::kId;
  uint32_t key_count = 1;
  Duration history_window{};
  bool has_schema_changes = false;
  /// If not 0, the tablet counts of all tables are raised during the run, up to this one.
  uint32_t max_tablet_count = 0;
  /// One of the schema changes truncates the table.
  bool has_truncation = false;
  /// The truncation is instead a drop of the first range, which is later added again.
  bool drops_range = false;

  size_t client_count = 1;
  ClientOptions client;
  /// The mean time between two operations of one writer or reader.
  Duration write_interval{};
  Duration read_interval{};
  uint32_t max_batch_row_count = 1;
  uint32_t max_text_bytes = 0;
  double delete_probability = 0;
  /// Reads at future timestamps keep the issued ones ahead of every clock, so that physical time
  /// cannot hide an error in their order.
  bool has_future_reads = false;

  /// Each seed enables a subset, so that rare combinations are not drowned by the other faults.
  std::vector<FaultKind> faults;
  std::optional<LastingLink> lasting_link;
  /// After the checks, every tablet server reboots, and then one stays down until it is replaced.
  bool has_final_repair = false;
  Duration fault_interval{};
  /// Each tablet server's wall clock is up to this far ahead.
  Duration max_clock_skew{};
  Duration fault_phase_duration{};
  /// Multiplies the intervals above and the duration of faults. A few seeds use it to outlast the
  /// retry window and the other long timeouts.
  int time_scale = 1;
};

/// Unless `faults` is empty, it replaces the seed's own.
Scenario draw_scenario(uint64_t seed, const std::vector<FaultKind>& faults);
std::string describe_scenario(const Scenario& scenario);

/// Returns a duration in [0, 2 * mean).
inline Duration draw_duration(Random& random, Duration mean) {
  return Duration(random.draw_below(2 * mean.count()));
}

template <class Range>
auto draw_element(Random& random, const Range& range) {
  return *std::next(std::begin(range), random.draw_below(std::size(range)));
}

template <class T>
T draw_element(Random& random, std::initializer_list<T> values) {
  return values.begin()[random.draw_below(values.size())];
}

}  // namespace nyala::simulation
