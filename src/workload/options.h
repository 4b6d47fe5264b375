// The parameters of a benchmark run. docs/reference/benchmark.md describes each.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "cli/local_cluster.h"
#include "workload/queries.h"

namespace nyala::workload {

struct WriteMixOptions {
  /// 0 writes as fast as the cluster acknowledges.
  uint64_t rows_per_second = 250'000;
  uint64_t batch_row_count = 1000;
  uint64_t active_row_count = 2'000'000;
  bool scatters_active_rows = false;
  /// The fraction of operations that delete an active row and insert it again.
  double churn_fraction = 0;
  /// The fraction of updates that go to one row.
  double hot_row_fraction = 0;
  /// See Dataset::get_column_group.
  bool updates_text = false;
  /// For a rate that the cluster cannot sustain: each writer keeps a bounded window in flight, and
  /// the batches that are still unsent at the end of the run are dropped.
  bool drops_late_writes = false;
  /// 0 chooses a count that suits the rate.
  size_t writer_count = 0;
  bool uses_sql = false;
  /// The value of nyala.atomic_commit for SQL writers.
  bool commits_atomically = true;
  /// SQL writers wait for each statement of a batch, which is then a transaction of its own.
  bool commits_each_statement = false;
  /// Several processes can share the schedule. Each writes the IDs whose remainder is its index.
  size_t part_index = 0;
  size_t part_count = 1;
  /// The number of operations that earlier runs have sent to the table.
  uint64_t first_operation_index = 0;

  bool has_one_commit_per_batch() const { return commits_atomically && !commits_each_statement; }
  /// SQL reports one commit timestamp per statement, which cannot order two connections' writes to
  /// a row, and a process has no record of another's writes.
  bool has_disjoint_writers() const { return uses_sql || part_count > 1; }
};

struct QueryMixOptions {
  /// Of `mix`.
  double queries_per_second = 100;
  QueryMix mix = QueryMix::kDashboard;
  /// By QueryMix, in addition to queries_per_second.
  std::array<double, kQueryMixCount> additional_rates{};
  size_t panel_count = 200;
  /// Of this process.
  size_t connection_count = 100;
  bool reads_followers = false;
  bool uses_scan_cache = true;
  /// For a rate that the cluster cannot sustain: rejections are no failure, and the queries that
  /// are still unsent at the end of the run are dropped.
  bool drops_late_queries = false;
  /// Several processes can share the schedule. Part 0 listens at `coordinator_address`.
  size_t part_index = 0;
  size_t part_count = 1;
  std::string coordinator_address;
  /// A client accepts only a listener with a server's credentials.
  std::string coordinator_credentials;

  double get_rate(QueryMix rate_mix) const {
    return additional_rates[std::to_underlying(rate_mix)] +
           (rate_mix == mix ? queries_per_second : 0);
  }
  double get_total_rate() const {
    return std::ranges::fold_left(additional_rates, queries_per_second, std::plus());
  }
};

enum class NeighborKind : uint8_t {
  kDistinctCount,
  kLargeJoin,
  kLargeSort,
  kDeepPage,
  kStalledClient,
  kLoad,
  kUpdate,
  kBackup
};
inline constexpr auto kNeighborNames = std::to_array<std::string_view>(
    {"distinct", "join", "sort", "deep-page", "stalled-client", "load", "update", "backup"});

struct NeighborOptions {
  /// One element per session.
  std::vector<NeighborKind> kinds;
  /// The default is after a third of the run.
  std::optional<double> start_seconds;
  /// Of each load and update. The default is a third of the table, up to 10 million.
  std::optional<uint64_t> row_count;
};

struct LongScanOptions {
  size_t count = 1;
  double duration_seconds = 90;
  /// If set, each scan runs once, from this time. Otherwise they repeat during the whole run.
  std::optional<double> start_seconds;
  /// How many of the newest rows a scan reads. The default is the recent rows.
  std::optional<uint64_t> row_count;
};

enum class FaultKind : uint8_t {
  kNone,
  kKill,
  kPause,
  kLose,
  kWipe,
  kRestartEach,
  kKillEach,
  kKillAll,
  kPauseScans,
  kOverload,
  kStutter,
  kBusyServer
};

struct FaultOptions {
  FaultKind kind = FaultKind::kNone;
  /// By default the fault starts after a third of the run, and lasts a sixth of it or 15 s.
  std::optional<double> start_seconds;
  std::optional<double> duration_seconds;
  /// Applies a fault of one server to every server of its rack.
  bool affects_rack = false;
  /// The share of the time for which each other tablet server is stopped, during the whole run.
  double stall_fraction = 0;

  bool has_one_target() const { return kind >= FaultKind::kKill && kind <= FaultKind::kWipe; }
  bool restarts_all_servers() const {
    return kind >= FaultKind::kRestartEach && kind <= FaultKind::kKillAll;
  }
};

enum class Phase : uint8_t { kAll, kCreate, kLoad, kRun };

struct BenchmarkOptions {
  std::string profile;
  uint64_t seed = 1;
  uint64_t row_count = 0;
  size_t tablet_count = 0;
  double duration_seconds = 300;
  double quiet_seconds = 10;
  /// Of the report's timeline.
  double interval_seconds = 10;
  /// The traffic starts no earlier than this Unix time.
  double start_unix_seconds = 0;
  bool has_writes = true;
  WriteMixOptions writes;
  QueryMixOptions queries;
  bool creates_indexes = false;
  bool evicts_page_cache = false;
  LongScanOptions long_scans;
  NeighborOptions neighbors;
  FaultOptions fault;

  /// Receives the latency of every request before the checks begin. May be empty.
  std::string latency_path;

  Phase phase = Phase::kAll;
  size_t load_part_index = 0;
  size_t load_part_count = 1;
  /// Holds the table's expected contents between runs. May be empty.
  std::string state_directory;
  bool checks_answers = true;
  bool compares_table = true;
  /// Per query kind and phase. Recomputing one answer reads every row that its query reads.
  size_t max_checked_answer_count = 20;

  /// Used unless `existing_cluster` is specified.
  LocalClusterOptions local_cluster;
  /// If not empty, the cluster restarts after the load with these flags for its tablet servers.
  std::vector<std::string> traffic_server_flags;
  bool keeps_cluster = false;
  ConnectionOptions existing_cluster;
  std::string dsn;

  /// Empty if the cluster is not local.
  const std::string& get_cluster_directory() const {
    return existing_cluster.is_specified() ? existing_cluster.cluster_directory
                                           : local_cluster.directory;
  }
};

}  // namespace nyala::workload
