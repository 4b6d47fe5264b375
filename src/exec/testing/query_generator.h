// Seeded, valid query plans whose results do not depend on the order of evaluation.
#pragma once

#include <span>

#include "exec/query/query_plan.h"
#include "exec/testing/reference_query.h"

namespace nyala::testing {

struct GeneratedQuery {
  QueryPlan plan;
  /// The reference's result. Its only possible error is the kConflict of a kSingle join.
  Result<Rows> expected_rows;
  bool is_ordered = false;
};

/// Column i of a table must have ID i + 1. A TableNode's table_index is a position in `tables`, and
/// several nodes may have the same.
GeneratedQuery draw_query(std::span<const Table> tables, Random& random);

}  // namespace nyala::testing
