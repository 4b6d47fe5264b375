#include "exec/plan/block_filter.h"

#include "exec/plan/block_pruning.h"

namespace nyala::exec {

bool BlockFilter::can_block_match(BlockCursor& cursor) {
  const auto read_statistics = [&](ColumnId column) { return cursor.get_statistics(column); };
  std::optional<Outcomes> known_outcomes;
  if (pruning_conjunct_) {
    known_outcomes = derive_outcomes(plan_, *pruning_conjunct_, read_statistics);
    if (!known_outcomes->can_be_true) return false;
  }
  block_conjuncts_.clear();
  for (const NodeIndex conjunct : plan_.conjuncts) {
    const Outcomes outcomes = conjunct == pruning_conjunct_
                                  ? *known_outcomes
                                  : derive_outcomes(plan_, conjunct, read_statistics);
    if (!outcomes.can_be_true) {
      pruning_conjunct_ = conjunct;
      return false;
    }
    if (outcomes.can_be_false || outcomes.can_be_null) block_conjuncts_.push_back(conjunct);
  }
  return true;
}

Result<void> BlockFilter::select_matching_rows(BatchEvaluator& evaluator) const {
  for (const NodeIndex conjunct : block_conjuncts_) {
    if (evaluator.get_selected_count() == 0) break;
    evaluator.compact_sparse_batch();
    ASSIGN_OR_RETURN(const RowSet true_rows,
                     evaluator.find_true_rows(conjunct, evaluator.get_selected_rows()));
    evaluator.select_rows(true_rows);
  }
  return {};
}

}  // namespace nyala::exec
