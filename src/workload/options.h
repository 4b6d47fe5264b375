// The parameters of a benchmark run. docs/benchmark.md describes each.
#pragma once

#include <cstdint>
#include <string>

#include "cli/local_cluster.h"

namespace nyala::workload {

struct WriteMixOptions {
  /// 0 writes as fast as the cluster acknowledges.
  uint64_t rows_per_second = 250'000;
  uint64_t batch_row_count = 1000;
  uint64_t active_row_count = 2'000'000;
  bool scatters_active_rows = false;
  /// The fraction of operations that delete an active row and insert it again.
  double churn_fraction = 0;
  /// 0 chooses a count that suits the rate.
  size_t writer_count = 0;
  bool uses_sql = false;
  /// Several processes can share the schedule. Each writes the IDs whose remainder is its index.
  size_t part_index = 0;
  size_t part_count = 1;

  /// SQL reports one commit timestamp per statement, which cannot order two connections' writes to
  /// a row, and a process has no record of another's writes.
  bool has_disjoint_writers() const { return uses_sql || part_count > 1; }
};

enum class FaultKind : uint8_t { kNone, kKill, kPause, kWipe, kKillAll };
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
  size_t connection_count = 100;
  size_t long_scan_count = 1;
  double long_scan_seconds = 90;
  FaultKind fault = FaultKind::kNone;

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
  bool keeps_cluster = false;
  ConnectionOptions existing_cluster;
  std::string dsn;
};

}  // namespace nyala::workload
