// The input of an operator: a filter and projections over a cursor.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "exec/expression/batch_evaluator.h"
#include "exec/pipeline/operand_cursor.h"
#include "exec/pipeline/task_context.h"
#include "exec/plan/block_filter.h"

namespace nyala::exec {

using RowCounter = std::atomic<uint64_t>;

/// A plan without aggregation, sort keys and limit. The workers of a phase share it.
struct Selection {
  std::shared_ptr<const CompiledPlan> plan;
  /// Each receives the number of rows that pass.
  std::vector<RowCounter*> counters;
};

/// An output is computed when it is first read, and only for the rows that are still selected.
class BatchReader {
 public:
  /// `cursor` must outlive the reader.
  BatchReader(Selection selection, BlockCursor& cursor, TaskContext& context);

  /// Moves to the next block, in which no row may be selected. Returns false at the end.
  Result<bool> advance_batch();

  size_t get_selected_count() const { return is_pruned_ ? 0 : evaluator_.get_selected_count(); }
  /// The next methods are those of BatchEvaluator, and require a selected row.
  const RowSet& get_selected_rows() const { return evaluator_.get_selected_rows(); }
  void select_rows(const RowSet& rows) { evaluator_.select_rows(rows); }
  void compact_batch() { evaluator_.compact_batch(); }
  Result<Operand> read_output(size_t index) {
    return evaluator_.evaluate_node(selection_.plan->projections[index], get_selected_rows());
  }

 private:
  const Selection selection_;
  BlockCursor& cursor_;
  BatchEvaluator evaluator_;
  BlockFilter filter_;
  MemoryCharge charge_;
  bool is_pruned_ = false;
};

}  // namespace nyala::exec
