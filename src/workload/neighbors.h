// The heavy work of `nyala bench --neighbor`, which runs beside the measured traffic.
#pragma once

#include "workload/query_load.h"

namespace nyala::workload {

/// What the sessions of one kind did. An operation that the end of the run cancelled is omitted.
struct NeighborRecord {
  size_t session_count = 0;
  /// Of the operations that succeeded.
  std::vector<LatencySample> latencies;
  /// Loaded, updated or saved. It includes the rows of a cancelled load.
  uint64_t row_count = 0;
  std::vector<Error> errors;
  /// The successful queries, some with their answers.
  std::vector<QueryRecord> queries;
};
using NeighborRecords = std::map<NeighborKind, NeighborRecord>;

TimeRange get_neighbor_time_range(const NeighborOptions& options, TimeRange run_range);

/// Each session repeats its operation without a pause during `time_range`. None changes a value of
/// `shipments`.
NeighborRecords run_neighbors(RunContext& context, const BenchmarkOptions& options,
                              TimeRange time_range);

}  // namespace nyala::workload
