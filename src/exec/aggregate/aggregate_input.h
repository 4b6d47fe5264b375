// Evaluates the filter and the argument of an aggregate.
#pragma once

#include "exec/aggregate/aggregation_state.h"
#include "exec/expression/batch_evaluator.h"

namespace nyala::exec {

/// Concerns the selected rows of `evaluator`.
inline Result<void> evaluate_aggregate_input(const CompiledAggregate& aggregate,
                                             BatchEvaluator& evaluator, AggregateInput& input) {
  const RowSet& rows = evaluator.get_selected_rows();
  input.rows = rows;
  if (aggregate.filter) {
    ASSIGN_OR_RETURN(input.rows, evaluator.find_true_rows(*aggregate.filter, rows));
  }
  if (aggregate.argument && !input.rows.is_empty()) {
    ASSIGN_OR_RETURN(input.values, evaluator.evaluate_node(*aggregate.argument,
                                                           aggregate.filter ? input.rows : rows));
    input.rows.remove_rows(input.values.null_bitmap);
  }
  input.is_restricted = aggregate.filter || input.values.null_bitmap != nullptr;
  return {};
}

}  // namespace nyala::exec
