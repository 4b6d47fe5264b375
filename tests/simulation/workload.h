// What the client processes of a simulation share. It outlives their crashes.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/client.h"
#include "simulation/history.h"
#include "simulation/ledger.h"
#include "simulation/scenario.h"
#include "support/harness/random_queries.h"

namespace nyala::simulation {

/// The keys below this get a large share of the writes and point reads.
inline constexpr RowKey kHotKeyCount = 4;

/// Event counts by name, which show what a range of seeds has exercised.
using Statistics = std::map<std::string, uint64_t, std::less<>>;

/// See versioned_writer.h.
struct VersionedTable {
  /// Null unless the seed has such a table.
  TableHandle table;
  uint64_t event_count = 0;
  /// The highest versions by key.
  std::map<int64_t, int64_t> acknowledged_versions;
  std::map<int64_t, int64_t> sent_deletions;
};

/// See counter_writer.h.
struct CounterTable {
  struct Row {
    /// The increments that are known to have applied, and those that may have.
    int64_t acknowledged_count = 0;
    int64_t possible_count = 0;
    std::set<int64_t> returned_tickets;
  };

  /// Null unless the seed has such a table.
  TableHandle table;
  std::map<int64_t, Row> rows;
};

/// See loader.h.
struct LoadedTable {
  struct Row {
    int64_t increment_count = 0;
    /// Once the whole load has applied. 0 if the row is deleted.
    int64_t final_count = 0;
  };
  struct Load {
    std::vector<Row> rows;
  };

  /// Null unless the seed has such a table.
  TableHandle table;
  std::vector<Load> loads;
  std::vector<size_t> acknowledged_indexes;
};

struct Workload {
  Workload(const Scenario& scenario, Simulation& simulation)
      : scenario(scenario),
        simulation(simulation),
        history{.key_count = scenario.key_count},
        ledger(scenario.simulation.seed),
        unresolved_write_counts(scenario.key_count) {}

  bool has_faults() const { return !scenario.faults.empty() || scenario.simulation.injects_faults; }

  /// Keeps the first violation, which ends the run.
  void report_violation(std::string description);
  /// Counts an operation's error, and reports it if the scenario's faults cannot explain it.
  void check_error(std::string_view operation, const Error& error);
  /// Like check_error, for a read of `table` at or above `min_snapshot`. It records a
  /// kSnapshotTooOld, which check_real_time_order judges.
  void check_read_error(std::string_view operation, const Error& error, const Table& table,
                        Timestamp min_snapshot, bool is_leased = false);
  /// Notes that a fault which may fail requests is in effect now.
  void record_failure() { last_failure_time = simulation.get_time(); }
  /// Adds to unresolved_write_counts, unless the checker could not handle another write to `key`.
  bool reserve_write(RowKey key);
  /// The time since `timestamp` on an accurate clock.
  Duration get_age(Timestamp timestamp) const;

  const Scenario& scenario;
  Simulation& simulation;
  /// The difference between an accurate wall clock and the simulation's time.
  Duration wall_time_offset{};
  /// The first version of the table, which a restarted client uses without asking the master.
  TableHandle initial_table;
  /// Both are empty unless the seed runs distributed queries.
  std::vector<RandomQueryTable> query_tables;
  std::vector<TableHandle> query_handles;
  History history;
  Ledger ledger;
  VersionedTable versioned_table;
  CounterTable counter_table;
  LoadedTable loaded_table;
  /// Per key, the writes that are in flight or have an unknown outcome.
  std::vector<uint32_t> unresolved_write_counts;
  /// Every latest snapshot that is requested from now on is at or above this.
  Timestamp max_read_timestamp;
  /// While set, no new operation starts.
  bool is_stopped = false;
  /// A fault that may fail requests has been injected.
  bool has_had_failure = false;
  std::optional<MonotonicTime> last_failure_time;
  bool has_had_full_disk = false;
  /// The phases after the first checks stop servers, which a slow operation may still meet.
  bool has_started_final_faults = false;
  bool is_timestamp_tablet_replaced = false;
  /// The greatest rate that a monotonic clock has had. It shortens leases by this factor.
  double max_clock_rate = 1;
  Statistics statistics;
  std::optional<std::string> violation;
};

/// One run of a client process.
struct ClientProcess {
  ClientProcess(Workload& workload, Environment& environment, const ClientOptions& options)
      : workload(workload),
        environment(environment),
        client(environment, options),
        table(workload.initial_table) {}

  Random& get_random() const { return environment.get_random(); }
  /// Runs `task` after a random delay with this mean.
  void schedule_task(Duration mean_delay, Task task) const {
    environment.get_loop().start_timer(draw_duration(get_random(), mean_delay), std::move(task));
  }

  Workload& workload;
  Environment& environment;
  Client client;
  /// Lags behind schema changes.
  TableHandle table;
};

}  // namespace nyala::simulation
