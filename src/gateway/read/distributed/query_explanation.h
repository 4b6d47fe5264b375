// What EXPLAIN ANALYZE shows of a NyalaQuery.
#pragma once

#include <string>
#include <vector>

#include "client/query.h"
#include "gateway/postgres.h"

extern "C" {
#include <commands/explain_state.h>
}

namespace nyala {

/// Covers all executions of a node, and their subqueries.
struct QueryReport {
  /// Each with a description of its operators.
  std::vector<std::pair<std::string, StageStatistics>> stages;
  uint64_t received_row_count = 0;
  uint64_t restart_count = 0;
  uint64_t fallback_count = 0;

  /// Requires C++ mode.
  void add_result(const QueryPlan& plan, std::span<const std::string> table_names,
                  const QueryResult& result);
};

/// Requires PostgreSQL mode.
void explain_query_runs(const QueryReport& report, ExplainState* output);

}  // namespace nyala
