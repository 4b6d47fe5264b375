// The type rules of query plans.
#pragma once

#include <vector>

#include "common/data/schema.h"
#include "common/result.h"
#include "exec/query/query_plan.h"

namespace nyala {

inline constexpr size_t kMaxQueryNodeCount = 1024;

/// Checks the structure and types of an untrusted plan, without the column references of its
/// TableNodes. A defect is a kInvalidArgument error.
Result<void> validate_query_plan(const QueryPlan& plan);
Result<void> validate_task_plan(const TaskPlan& plan);

/// Returns the output types of each node of a valid plan.
std::vector<std::vector<Type>> get_query_types(const QueryPlan& plan);

/// Requires a valid function of a WindowNode with these input types.
Type get_window_type(const WindowFunction& function, std::span<const Type> input_types);

/// Returns a reference to column `index`, from 0, of a node's inputs.
inline Expression make_input_reference(size_t index, Type type) {
  return {.kind = ExpressionKind::kColumn,
          .type = type,
          .column = ColumnId{static_cast<uint32_t>(index + 1)}};
}

/// Returns the plan that selects every column and row of an input.
ScanPlan make_identity_plan(std::span<const Type> types);

}  // namespace nyala
