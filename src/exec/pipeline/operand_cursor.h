// The base of the cursors that return the rows of an operator.
#pragma once

#include <memory>
#include <vector>

#include "exec/block_cursor.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

using CursorPointer = std::unique_ptr<BlockCursor>;

/// Column ID N is output N - 1. An operator does a bounded amount of work per block: if that yields
/// no row, it returns a block without visible rows. After the end, it returns 0 again. Unlike in
/// storage, a dictionary may repeat a string, and values of kInt128 that fit may be
/// kFrameOfReference.
class OperandCursor : public BlockCursor {
 public:
  Result<size_t> advance_block() final;
  BlockStatistics get_statistics(ColumnId) override { return {}; }
  Result<const uint64_t*> read_visible_rows() final { return visible_rows_; }
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) final;

 protected:
  /// Returns the row count of the next block, or 0 at the end.
  virtual Result<size_t> produce_block() = 0;
  virtual Result<Operand> read_output(size_t index) = 0;

  /// These return the result of produce_block. `rows` must stay valid during the block.
  size_t show_rows(const RowSet& rows) {
    visible_rows_ = rows.get_words();
    return rows.get_batch_size();
  }
  size_t show_no_rows();

  size_t get_block_row_count() const { return row_count_; }
  /// Its arrays are valid for one block.
  ScratchArena& get_arena() { return arena_; }

 private:
  /// An evaluator's own dictionary IDs are unique only within its plan.
  struct DictionaryAlias {
    uint64_t source_id = 0;
    uint64_t unique_id = 0;
  };

  size_t row_count_ = 0;
  const uint64_t* visible_rows_ = nullptr;
  std::vector<DictionaryAlias> aliases_;
  ScratchArena arena_;
};

/// Returns a Dictionary::id that neither storage nor an evaluator uses.
uint64_t allocate_dictionary_id();

}  // namespace nyala::exec
