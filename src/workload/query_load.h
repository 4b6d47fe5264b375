// The open-loop dashboard connections and the slow row-streaming scans.
#pragma once

#include "workload/queries.h"
#include "workload/sql_connection.h"
#include "workload/write_load.h"

namespace nyala::workload {

struct QueryRecord {
  Query query;
  LatencySample sample;
  /// The part of the latency before the query was sent.
  Duration queue_time{};
  /// RunContext's values just before the query was sent.
  uint32_t acknowledged_batch_count = 0;
  Timestamp max_commit_timestamp;
  Timestamp snapshot_timestamp;
  /// Set for a sample of the queries. A long scan's is one row: its row count and its checksum.
  std::optional<std::vector<Row>> answer;
  /// kCancelled if the query was dropped unsent, and kResourceExhausted if it was rejected.
  std::optional<Error> error;

  bool has_error(ErrorCode code) const { return error && error->code == code; }
};

/// Draws the parameters of a query that is about to be sent.
QueryRecord start_record(const RunContext& context, QueryKind kind, Clock::time_point due_time,
                         Random& random);

/// Returns one term of a checksum that is independent of row order.
uint64_t hash_row(const Row& row);

class QueryLoad {
 public:
  QueryLoad(RunContext& context, const BenchmarkOptions& options)
      : context_(context), options_(options), connections_(options.queries.connection_count) {}

  /// Opens the connections and runs every query once on each, as a dashboard server that has been
  /// up for a while has.
  Result<void> open_connections();
  /// Runs this process's share of the queries that are due in `time_range`. Each goes to the
  /// connection that has been free for the longest time.
  std::vector<QueryRecord> run_queries(TimeRange time_range);
  /// Runs long scans during `time_range`, and finishes the last ones at full speed.
  std::vector<QueryRecord> run_long_scans(TimeRange time_range);
  uint64_t get_completed_query_count() const { return completed_query_count_; }

 private:
  struct ScheduledQuery {
    Clock::time_point due_time;
    QueryKind kind = QueryKind::kStatusBoard;
    uint16_t panel_index = 0;
    bool keeps_answer = false;
  };

  std::vector<ScheduledQuery> make_schedule(TimeRange time_range, Random& random) const;
  Result<SqlConnection> open_connection(size_t connection_index) const;
  Result<void> warm_up_connection(size_t connection_index);
  QueryRecord run_query(size_t connection_index, const ScheduledQuery& query, Random& random);
  Result<void> execute_query(size_t connection_index, bool keeps_answer, QueryRecord& record);
  Result<void> execute_long_scan(Clock::time_point end_time, QueryRecord& record);

  RunContext& context_;
  const BenchmarkOptions& options_;
  /// A connection is dropped after an error and reopened by its next query.
  std::vector<std::optional<SqlConnection>> connections_;
  uint64_t run_count_ = 0;
  std::atomic<uint64_t> completed_query_count_ = 0;
};

}  // namespace nyala::workload
