#include "exec/pipeline/batch_reader.h"

namespace nyala::exec {

BatchReader::BatchReader(Selection selection, BlockCursor& cursor, TaskContext& context)
    : selection_(std::move(selection)),
      cursor_(cursor),
      evaluator_(*selection_.plan, context.options.memory_limit_bytes),
      filter_(*selection_.plan),
      charge_(context) {}

Result<bool> BatchReader::advance_batch() {
  RETURN_IF_ERROR(charge_.set_bytes(evaluator_.get_arena().get_size_bytes()));
  ASSIGN_OR_RETURN(const size_t row_count, cursor_.advance_block());
  if (row_count == 0) return false;
  is_pruned_ = !filter_.can_block_match(cursor_);
  if (is_pruned_) return true;
  RETURN_IF_ERROR(evaluator_.start_block(cursor_, row_count));
  RETURN_IF_ERROR(filter_.select_matching_rows(evaluator_));
  if (evaluator_.get_selected_count() == 0) return true;
  evaluator_.compact_sparse_batch();
  for (RowCounter* counter : selection_.counters) {
    counter->fetch_add(evaluator_.get_selected_count(), std::memory_order_relaxed);
  }
  // An error must not depend on which outputs and rows the next operator happens to read.
  const CompiledPlan& plan = *selection_.plan;
  for (size_t index = 0; index < plan.projections.size(); ++index) {
    if (plan.nodes[plan.projections[index]].can_fail) RETURN_IF_ERROR(read_output(index));
  }
  return true;
}

}  // namespace nyala::exec
