// Evaluates the expressions of a plan over the rows of one block.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/result.h"
#include "exec/block_cursor.h"
#include "exec/expression/dictionary_cache.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"
#include "exec/plan/compiled_plan.h"
#include "exec/result/branch_merger.h"

namespace nyala::exec {

/// A batch starts as a whole block, of which some rows are selected. Compacting it makes the
/// selected rows the whole batch. A column is read when an expression first needs it.
///
/// Only the rows that an evaluation is asked for can raise an error, and operands are valid until
/// the next start_block.
class BatchEvaluator {
 public:
  /// Intermediate values of more than memory_limit_bytes are a kLimitExceeded error.
  BatchEvaluator(const CompiledPlan& plan, size_t memory_limit_bytes);

  /// Selects the visible rows of the current block of `cursor`.
  Result<void> start_block(BlockCursor& cursor, size_t row_count);
  /// Selects them again, with the next kCopyIndex. Invalidates the operands.
  void start_next_copy();

  const RowSet& get_selected_rows() const { return selected_rows_; }
  size_t get_selected_count() const { return selected_count_; }
  /// Requires a subset of the selected rows.
  void select_rows(const RowSet& rows);
  /// Invalidates the row numbers of earlier operands. Requires at least one selected row.
  void compact_batch();
  /// Compacts if so few rows are selected that later work is cheaper on them alone.
  void compact_sparse_batch();

  /// `rows` is a subset of the selected rows. Pass get_selected_rows() itself where it applies,
  /// since only those results are cached.
  Result<Operand> evaluate_node(NodeIndex node, const RowSet& rows);
  Result<RowSet> find_true_rows(NodeIndex predicate, const RowSet& rows);

  ScratchArena& get_arena() { return arena_; }
  size_t get_scratch_bytes() const { return arena_.get_size_bytes(); }

 private:
  /// The rows in which a predicate is neither are NULL.
  struct Truth {
    RowSet true_rows;
    RowSet false_rows;
  };

  struct NodeState {
    Operand values;
    uint64_t batch_number = 0;  ///< In which `values` is valid.
    Vector block_vector;        ///< Of a column, before compaction.
    uint64_t block_number = 0;
    DictionaryCache<uint8_t> flag_cache;
    DictionaryCache<uint32_t> code_cache;
    BranchMerger branch_merger;
    TextFunction::State text_state;
  };

  void select_visible_rows();
  bool is_sparse() const;
  /// Announces the columns that will probably be read for block_row_list_.
  void prefetch_sparse_columns();
  /// Sets NodeState::block_vector.
  Result<void> read_vector(NodeIndex node);
  /// Returns the batch's rows of that vector. Those of a kScaled one are not expanded.
  Operand select_elements(NodeIndex node);
  Result<Operand> load_column(NodeIndex node);
  Result<Operand> compute_node(NodeIndex node, const RowSet& rows);
  Result<Operand> compute_strict_operation(NodeIndex node, const RowSet& rows);
  Result<Operand> compute_choice(NodeIndex node, const RowSet& rows);
  Result<Operand> compute_boolean(NodeIndex predicate, const RowSet& rows);

  Result<void> evaluate_predicate(NodeIndex predicate, const RowSet& rows, Truth& truth);
  Result<void> evaluate_connective(const Node& node, const RowSet& rows, Truth& truth);
  Result<void> evaluate_test(NodeIndex predicate, const RowSet& rows, Truth& truth);
  /// Compares an integer column with a constant or another one without expanding it. Returns false
  /// for any other comparison, and unless the column's vector is kScaled.
  Result<bool> try_compare_scaled(const Node& comparison, const RowSet& rows, Truth& truth);
  /// The case of two columns. It needs a common multiplier, which divides the distance of the
  /// bases.
  Result<bool> try_compare_scaled_columns(const Node& comparison, const RowSet& rows, Truth& truth);
  void keep_compared_rows(NodeIndex comparison_node, Operand left, Operand right, RowSet& rows);

  const CompiledPlan& plan_;
  const size_t memory_limit_bytes_;
  std::vector<NodeState> states_;
  ScratchArena arena_;

  BlockCursor* cursor_ = nullptr;
  /// The columns that were read for more than a sparse selection, in the current block.
  absl::InlinedVector<ColumnId, 8> dense_columns_;
  /// The others, in block number sparse_block_number_, which is the last that had any.
  absl::InlinedVector<ColumnId, 8> sparse_columns_;
  uint64_t sparse_block_number_ = 0;
  const uint64_t* visible_rows_ = nullptr;
  size_t block_row_count_ = 0;
  int64_t copy_index_ = 0;
  uint64_t block_number_ = 0;
  uint64_t batch_number_ = 0;
  RowSet selected_rows_;
  size_t selected_count_ = 0;
  /// The rows of the block that form a compacted batch: as a list if they are few, else as a set.
  bool is_compacted_ = false;
  std::span<const uint16_t> block_row_list_;
  RowSet block_rows_;
};

}  // namespace nyala::exec
