// Rows that a task holds in memory, and the cursor that reads them.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "exec/pipeline/operand_cursor.h"
#include "exec/pipeline/task_context.h"
#include "exec/query/row_run.h"

namespace nyala::exec {

/// add_run and take_runs are thread-safe. The other methods require that neither is running.
class StoredRows {
 public:
  /// The memory of `slices` is not charged.
  StoredRows(TaskContext& context, std::vector<uint32_t> partition_key_indexes = {},
             std::vector<RunSlice> slices = {})
      : partition_key_indexes_(std::move(partition_key_indexes)),
        slices_(std::move(slices)),
        charge_(context) {}

  Result<void> add_run(RunPointer run);
  /// Requires that all rows came from add_run.
  std::vector<RunPointer> take_runs();

  std::span<const RunSlice> get_slices() const { return slices_; }
  size_t get_row_count() const { return count_rows(slices_); }
  /// Empty if the rows are not known to be partitioned.
  const std::vector<uint32_t>& get_partition_key_indexes() const { return partition_key_indexes_; }

  /// Divides the rows into ranges of partitions, each with about target_row_count rows or one
  /// partition. Returns at least one range.
  std::vector<std::vector<RunSlice>> split_by_partition(size_t target_row_count) const;

 private:
  const std::vector<uint32_t> partition_key_indexes_;
  std::mutex mutex_;
  std::vector<RunSlice> slices_;
  MemoryCharge charge_;
};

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

/// Cursors with the same queue return each of its blocks once, together. The runs must outlive
/// them.
class RunCursor final : public OperandCursor {
 public:
  struct Queue {
    explicit Queue(std::span<const RunSlice> slices) : blocks(split_into_blocks(slices)) {}

    const std::vector<RunBlock> blocks;
    std::atomic<size_t> next_index = 0;
  };

  explicit RunCursor(std::shared_ptr<Queue> queue) : queue_(std::move(queue)) {}

  BlockStatistics get_statistics(ColumnId column) override;

 private:
  Result<size_t> produce_block() override;
  Result<Operand> read_output(size_t index) override {
    return block_.read_column(index, get_arena());
  }

  const std::shared_ptr<Queue> queue_;
  RunBlock block_;
};

}  // namespace nyala::exec
