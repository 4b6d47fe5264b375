// Small tables and random queries on them, with the rows that one task computes without a cluster.
#pragma once

#include <string>
#include <vector>

#include "client/client.h"
#include "client/query.h"
#include "common/random.h"

namespace nyala {

struct RandomQueryTable {
  CreateTable definition;
  /// Upserts of all its rows.
  WriteBatch rows;
};

/// Two tables are hashed alike, one has another bucket count, and one has ranges too.
std::vector<RandomQueryTable> make_query_tables(Random& random);

struct RandomQuery {
  QueryPlan plan;
  QueryThresholds thresholds;
  /// One text per row. They are sorted, unless the plan orders them.
  std::vector<std::string> expected_rows;
  bool is_ordered = false;
};

/// The result is deterministic: there are no floating-point values, and each limit has a total
/// order. Estimates are often far off.
RandomQuery draw_query(std::span<const RandomQueryTable> tables, Random& random);

/// Returns a description of the first difference as a kInternal error.
Result<void> check_query_result(const RandomQuery& query, const QueryResult& result);

}  // namespace nyala
