// The source of a pipeline that reads stored rows.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "exec/pipeline/operand_cursor.h"
#include "exec/pipeline/stored_rows.h"

namespace nyala::exec {

/// At most kMaxBlockRows rows of a run, and at least one.
struct RunBlock {
  const RowRun* run = nullptr;
  uint32_t first_row = 0;
  uint32_t row_count = 0;

  Operand read_column(size_t index, ScratchArena& arena) const {
    return run->get_columns()[index].read_rows(first_row, row_count, arena);
  }
};

std::vector<RunBlock> split_into_blocks(std::span<const RunSlice> slices);

/// Cursors with the same queue return each of its rows once, together.
class RunCursor final : public OperandCursor {
 public:
  /// A cursor claims one block, or a whole spilled slice.
  struct Queue {
    explicit Queue(RowsPointer stored_rows);

    const RowsPointer rows;
    std::vector<RunBlock> blocks;
    std::vector<const StoredSlice*> spilled_slices;
    std::atomic<size_t> next_index = 0;
  };

  explicit RunCursor(std::shared_ptr<Queue> queue)
      : queue_(std::move(queue)), charge_(queue_->rows->get_context()) {}

  BlockStatistics get_statistics(ColumnId column) override;

 private:
  Result<size_t> produce_block() override;
  Result<Operand> read_output(size_t index) override {
    return block_.read_column(index, get_arena());
  }

  const std::shared_ptr<Queue> queue_;
  RunBlock block_;
  /// The last spilled slice, and its remaining blocks.
  RunSlice loaded_slice_;
  std::vector<RunBlock> loaded_blocks_;
  MemoryCharge charge_;
};

}  // namespace nyala::exec
