// Translates a child plan into a part of a DistributedPlan, so that its rows stay on the tablet
// servers. The child itself then never runs. Requires C++ mode.
#pragma once

#include <optional>
#include <vector>

#include "client/distributed_plan.h"
#include "gateway/read/expression_translator.h"

namespace nyala {

/// The rows of a plan node.
struct DistributedInput {
  /// Its ScanPlan has only keys and a filter.
  DistributedPlan source;
  /// By position in the target list. Absent where the servers cannot compute it.
  std::vector<std::optional<Operand>> outputs;
};

/// Accepts the plans of distributed_paths.h. Throws UnsupportedExpression for others, for runtime
/// values that cannot be pushed, and for a table that the transaction has changed.
DistributedInput translate_distributed_input(PlanState& node);

bool is_row_scan(const PlanState& node);
/// Makes `node` return its rows from the first.
void restart_node(PlanState& node);

/// Returns the table that a plan of distributed_paths.h reads first. Requires PostgreSQL mode.
Relation find_scanned_relation(PlanState& node);

/// Adds the parts of `operand` to the projections of `plan`, and returns the same operand over
/// those outputs, which have consecutive IDs from first_column.
Operand project_operand(Operand operand, ScanPlan& plan, ColumnId first_column);

}  // namespace nyala
