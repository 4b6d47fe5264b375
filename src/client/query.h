// The inputs and results of distributed queries. See client.h for threads and callbacks.
#pragma once

#include <vector>

#include "client/scan.h"
#include "exec/query/query_plan.h"

namespace nyala {

/// The sizes at which a query changes its way of moving rows. They affect only its speed.
/// See journal/design/query-stages.md.
struct QueryThresholds {
  /// Smaller outputs of a stage pass through the client, so the servers keep and fetch nothing.
  size_t inline_bytes = 192 << 10;
  /// A smaller input is read by one task, which needs no further exchange.
  size_t single_task_bytes = 1 << 20;
  /// A smaller input of a join is sent to every task, whatever the size of the other.
  uint64_t broadcast_row_count = 50'000;
  /// A stage with fewer input rows, and without a table, runs in the client.
  uint64_t client_row_count = 4096;
  /// The keys of a join's input filter a node that is estimated to have this many rows per key.
  double rows_per_filter_key = 8;
  /// The same for looking them up in a table's primary key.
  double rows_per_lookup_key = 2048;
};

struct QueryOptions {
  /// Must cover every table of the query.
  Snapshot snapshot;
  /// The caller holds a lease on `snapshot` for all tables, so the query takes none.
  bool is_snapshot_leased = false;
  /// A larger result is a kLimitExceeded error.
  size_t max_result_bytes = 1 << 30;
  QueryThresholds thresholds;
  /// See ScanOptions.
  bool may_reject = false;
};

/// A stage is a part of the plan whose tasks ran in parallel, and whose output was measured.
struct StageStatistics {
  /// The node of the query whose rows, or whose partial aggregates, the stage returned.
  NodeIndex node_index = 0;
  /// 0 if the stage ran in the client.
  size_t task_count = 0;
  uint64_t scanned_row_count = 0;
  uint64_t output_row_count = 0;
  uint64_t output_bytes = 0;
  uint64_t spilled_bytes = 0;
  /// Both in the client's time. The first counts from the start of the query.
  Duration start_time{};
  Duration elapsed_time{};
  /// The sum over the servers.
  Duration cpu_time{};
};

struct QueryResult {
  /// Not empty, and in the order of the plan's last node.
  std::vector<ColumnBatch> batches;
  /// The stages of the last attempt, in the order of their completion.
  std::vector<StageStatistics> stages;
  /// Above 1 if a server failed or a tablet moved.
  uint32_t attempt_count = 0;
};

}  // namespace nyala
