// The parameters of a benchmark run. docs/reference/benchmark.md describes each.
#pragma once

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

  bool has_one_commit_per_batch() const { return commits_atomically && !commits_each_statement; }
  /// SQL reports one commit timestamp per statement, which cannot order two connections' writes to
  /// a row, and a process has no record of another's writes.
  bool has_disjoint_writers() const { return uses_sql || part_count > 1; }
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
  kWipe,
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
};

enum class Phase : uint8_t { kAll, kCreate, kLoad, kRun };

struct BenchmarkOptions {
  std::string profile;
  uint64_t seed = 1;
  uint64_t row_count = 0;
  size_t tablet_count = 0;
  double duration_seconds = 300;
  double quiet_seconds = 10;
  WriteMixOptions writes;
  double queries_per_second = 100;
  QueryMix query_mix = QueryMix::kDashboard;
  /// Dashboard queries in addition to queries_per_second of the portal.
  double dashboard_queries_per_second = 0;
  size_t connection_count = 100;
  bool reads_followers = false;
  bool uses_scan_cache = true;
  bool evicts_page_cache = false;
  LongScanOptions long_scans;
  FaultOptions fault;

  /// Receives the latency of every request before the checks begin. May be empty.
  std::string latency_path;

  Phase phase = Phase::kAll;
  size_t load_part_index = 0;
  size_t load_part_count = 1;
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
};

}  // namespace nyala::workload
