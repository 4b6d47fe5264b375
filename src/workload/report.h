// The figures of a run. The JSON keys are a stable interface, listed in
// docs/reference/benchmark.md.
#pragma once

#include <nlohmann/json.hpp>

#include "workload/fault_injection.h"
#include "workload/neighbors.h"
#include "workload/query_load.h"
#include "workload/resource_usage.h"

namespace nyala::workload {

using Json = nlohmann::ordered_json;

/// The default replication factor of a local cluster with `server_count` tablet servers.
inline size_t get_replica_count(size_t server_count) { return std::min<size_t>(server_count, 3); }

struct UsageSample {
  Clock::time_point time;
  ResourceUsage usage;
  /// RunContext::submitted_bytes.
  uint64_t submitted_bytes = 0;
  /// Acknowledged rows and completed queries.
  uint64_t operation_count = 0;
};

/// What was recorded while the writers ran.
struct Measurements {
  TimeRange time_range;
  std::vector<LatencySample> write_latencies;
  /// Sorted by due time.
  std::vector<QueryRecord> queries;
  std::vector<QueryRecord> long_scans;
  NeighborRecords neighbors;
  Duration interval{};
  /// One per interval boundary.
  std::vector<UsageSample> usage_samples;
};

/// Returns count, p50_ms, p99_ms and max_ms of the samples that were due in `time_range`.
Json summarize_latencies(std::span<const LatencySample> samples, TimeRange time_range);
/// Returns the same per query kind and for "all", without the failed queries. This and the next
/// require `records` sorted by due time.
Json summarize_queries(std::span<const QueryRecord> records, TimeRange time_range);
/// Returns the same for the rejected queries, from when they were sent.
Json summarize_rejections(std::span<const QueryRecord> records, TimeRange time_range);
/// Returns the rate of the successful queries that ended in `time_range`.
double get_completion_rate(std::span<const QueryRecord> records, TimeRange time_range);
Json summarize_usage(const UsageSample& first, const UsageSample& last);
/// Returns one element per interval.
Json make_timeline(const Measurements& measurements);
Json summarize_fault(const Measurements& measurements, TimeRange fault_range,
                     const FaultRecord& record);
/// Compares the queries that were due while all long scans ran, and before `end_time`, with those
/// due before the first scan.
Json summarize_long_scans(const Measurements& measurements, Clock::time_point end_time);
Json summarize_neighbors(const Measurements& measurements, TimeRange neighbor_range);
/// Writes one CSV line per write batch and successful query.
Result<void> write_latencies(const Measurements& measurements, const std::string& path);

void print_report(const Json& report);

}  // namespace nyala::workload
