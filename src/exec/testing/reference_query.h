// A row-at-a-time implementation of query_plan.h that shares no logic with the operators.
#pragma once

#include <span>
#include <vector>

#include "exec/query/query_plan.h"
#include "exec/testing/random_table.h"

namespace nyala::testing {

using Rows = std::vector<Row>;

/// Returns the rows of `node`, given those of the nodes before it and the types of all. An error of
/// an expression is kNumericOverflow, and a join or window that examines more than max_pair_count
/// pairs is kLimitExceeded. It does not support InputNode.
Result<Rows> evaluate_reference_node(const QueryNode& node, std::span<const Rows> node_rows,
                                     std::span<const std::vector<Type>> node_types,
                                     std::span<const Table> tables,
                                     size_t max_pair_count = SIZE_MAX);

Result<Rows> execute_reference_query(const QueryPlan& plan, std::span<const Table> tables);

/// Returns one line per row, in which equal values are the same. Unless is_ordered, they are
/// sorted.
std::vector<std::string> format_rows(const Rows& rows, bool is_ordered);

void append_batch_rows(const ColumnBatch& batch, Rows& rows);

}  // namespace nyala::testing
