// Lets aggregate_before_joins group a table that is joined by ranges, as in
// `ON created_at >= hour AND created_at < hour + interval '1 hour'`.
//
// The bounds of all rows of the other input divide the column's values into intervals. The rows of
// one interval satisfy the same conditions, so they form a group, and its least value stands for
// it in the join. Requires PostgreSQL mode.
#pragma once

#include <optional>

#include "gateway/postgres.h"

namespace nyala {

struct RangeCondition {
  /// The node within the condition.
  Var* column = nullptr;
  // The subqueries of these three are valid only within a subquery of the query.
  /// False for rows that satisfy the condition with no row of the other input.
  Node* restriction = nullptr;
  List* group_keys = NIL;
  /// The aggregate that replaces `column`.
  Node* representative = nullptr;
};

/// Returns nothing unless `condition`, a conjunct in the join tree of `query`, orders a column of
/// the table against an expression of one other input that can be evaluated again.
std::optional<RangeCondition> analyze_range_condition(Node* condition, const Query& query,
                                                      int table_index);

}  // namespace nyala
