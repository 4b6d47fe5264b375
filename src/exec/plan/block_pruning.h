// Decides from block statistics what a predicate can return, without reading a column.
#pragma once

#include <absl/functional/function_ref.h>

#include "exec/block_cursor.h"
#include "exec/expression/comparison_kinds.h"
#include "exec/plan/compiled_plan.h"

namespace nyala::exec {

/// A superset of the results of a predicate over the visible rows of a block.
struct Outcomes {
  bool can_be_true = true;
  bool can_be_false = true;
  bool can_be_null = true;
};

/// Returns the statistics of a column in some blocks, which the functions below then concern.
using StatisticsReader = absl::FunctionRef<BlockStatistics(ColumnId)>;

BlockStatistics derive_statistics(const CompiledPlan& plan, NodeIndex node,
                                  StatisticsReader read_statistics);
Outcomes derive_outcomes(const CompiledPlan& plan, NodeIndex predicate,
                         StatisticsReader read_statistics);

BlockStatistics get_constant_statistics(const ValueView& value);
Outcomes compare_statistics(Comparison comparison, const BlockStatistics& left,
                            const BlockStatistics& right);

}  // namespace nyala::exec
