// The open-loop dashboard connections and the slow row-streaming scans.
#pragma once

#include "workload/queries.h"
#include "workload/sql_connection.h"
#include "workload/write_load.h"

namespace nyala::workload {

struct QueryRecord {
  Query query;
  LatencySample sample;
  /// RunContext's values just before the query was sent.
  uint32_t acknowledged_batch_count = 0;
  Timestamp max_commit_timestamp;
  Timestamp snapshot_timestamp;
  /// Set for a sample of the queries. A long scan's is one row: its row count and its checksum.
  std::optional<std::vector<Row>> answer;
  std::optional<Error> error;
};

/// Returns one term of a checksum that is independent of row order.
uint64_t hash_row(const Row& row);

class QueryLoad {
 public:
  QueryLoad(RunContext& context, const BenchmarkOptions& options)
      : context_(context), options_(options), connections_(options.connection_count) {}

  /// Opens the connections and runs every query once on each, as a dashboard server that has been
  /// up for a while has.
  Result<void> open_connections();
  /// Runs the queries that are due in `time_range`.
  std::vector<QueryRecord> run_queries(TimeRange time_range);
  /// Runs long scans during `time_range`, and finishes the last ones at full speed.
  std::vector<QueryRecord> run_long_scans(TimeRange time_range);
  uint64_t get_completed_query_count() const { return completed_query_count_; }

 private:
  QueryRecord start_record(QueryKind kind, Clock::time_point due_time, Random& random) const;
  Result<SqlConnection> open_connection() const;
  Result<void> execute_query(std::optional<SqlConnection>& connection, bool keeps_answer,
                             QueryRecord& record);
  Result<void> execute_long_scan(Clock::time_point end_time, QueryRecord& record);

  RunContext& context_;
  const BenchmarkOptions& options_;
  /// A connection is dropped after an error and reopened by its next query.
  std::vector<std::optional<SqlConnection>> connections_;
  uint64_t run_count_ = 0;
  std::atomic<uint64_t> completed_query_count_ = 0;
};

}  // namespace nyala::workload
