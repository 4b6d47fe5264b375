// Builds the subqueries by which the rewrites of query_rewrites.h aggregate an input early.
// Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// The range table index of the input in the result of make_grouped_query.
inline constexpr int kInputIndex = 1;

/// Returns entries for copies of `expressions`.
List* make_target_list(List* expressions);

/// Returns a query that filters `input` and groups by the `outputs` that are not Aggrefs.
Query* make_grouped_query(RangeTblEntry* input, Node* condition, List* outputs);

/// Names the columns of `entry` after the outputs of its subquery.
void set_column_names(RangeTblEntry* entry);

}  // namespace nyala
