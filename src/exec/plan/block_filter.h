// Applies the filter of a plan to blocks: first to their statistics, then to their rows.
#pragma once

#include <optional>

#include "exec/expression/batch_evaluator.h"
#include "exec/plan/compiled_plan.h"

namespace nyala::exec {

class BlockFilter {
 public:
  explicit BlockFilter(const CompiledPlan& plan) : plan_(plan) {}

  /// Concerns the current block of `cursor`.
  bool can_block_match(BlockCursor& cursor);
  /// Requires that can_block_match was true for the evaluator's block. It may compact the batch.
  Result<void> select_matching_rows(BatchEvaluator& evaluator) const;

 private:
  const CompiledPlan& plan_;
  /// The conjunct that last pruned a block. It is tried first, since it usually prunes the next
  /// too.
  std::optional<NodeIndex> pruning_conjunct_;
  /// Those that are not true for the whole block.
  absl::InlinedVector<NodeIndex, 8> block_conjuncts_;
};

}  // namespace nyala::exec
