// Several processes that share the queries of one run.
//
// Part 0 writes, and checks every part's answers. The others poll it for the start of the traffic
// and for what it has had acknowledged, and send it their records at the end. A query is compared
// with the acknowledgements that its process had received, so no check depends on a clock.
// The connections use the cluster's credentials.
#pragma once

#include <thread>

#include "workload/query_load.h"

namespace nyala::workload {

/// The side of part 0. It serves the others on a thread of its own.
class QueryCoordinator {
 public:
  QueryCoordinator(RunContext& context, const BenchmarkOptions& options)
      : context_(context), options_(options), parts_(options.queries.part_count - 1) {}

  Result<void> start_listening();
  /// Returns once every part has opened its connections.
  Result<void> wait_for_parts();
  void announce_start(Clock::time_point start_time);
  /// Waits until every part has finished, and returns their records.
  Result<std::vector<QueryRecord>> collect_records();

 private:
  enum class PartState : uint8_t { kAbsent, kReady, kFinished };

  Result<std::string> handle_request(std::string_view request);
  Result<void> wait_for_state(PartState state, Duration timeout, std::string_view action);

  RunContext& context_;
  const BenchmarkOptions& options_;
  std::mutex mutex_;  ///< Guards the next three.
  std::vector<PartState> parts_;
  std::optional<Clock::time_point> start_time_;
  std::vector<QueryRecord> records_;
  std::jthread thread_;
};

/// Runs a part other than 0, and returns the number of its queries.
Result<size_t> run_query_part(RunContext& context, const BenchmarkOptions& options);

}  // namespace nyala::workload
