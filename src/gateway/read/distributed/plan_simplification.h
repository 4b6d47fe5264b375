// Removes the columns and nodes that a QueryBuilder has added in vain.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "exec/query/query_plan.h"

namespace nyala {

/// Calls `visit` for each column reference.
void visit_columns(Expression& expression, absl::FunctionRef<void(Expression&)> visit);

/// Returns a plan that has the outputs at `output_indexes`, and updates those. It drops unused
/// columns, and merges each SelectNode into its input where one ScanPlan expresses both.
///
/// `types` are the output types of each node. No ScanPlan may have a group filter or a limit, and
/// each input of a union must be a projection that no other node reads.
QueryPlan simplify_plan(QueryPlan plan, std::span<const std::vector<Type>> types,
                        std::span<uint32_t* const> output_indexes);

}  // namespace nyala
