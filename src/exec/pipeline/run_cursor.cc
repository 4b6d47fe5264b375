#include "exec/pipeline/run_cursor.h"

namespace nyala::exec {

std::vector<RunBlock> split_into_blocks(std::span<const RunSlice> slices) {
  std::vector<RunBlock> blocks;
  for (const RunSlice& slice : slices) {
    const size_t end_row = slice.get_first_row() + slice.get_row_count();
    for (size_t row = slice.get_first_row(); row < end_row; row += kMaxBlockRows) {
      blocks.emplace_back(slice.run.get(), row, std::min(kMaxBlockRows, end_row - row));
    }
  }
  return blocks;
}

RunCursor::Queue::Queue(RowsPointer stored_rows) : rows(std::move(stored_rows)) {
  std::vector<RunSlice> slices;
  for (const StoredSlice& stored : rows->get_slices()) {
    if (stored.slice.run) {
      slices.push_back(stored.slice);
    } else {
      spilled_slices.push_back(&stored);
    }
  }
  blocks = split_into_blocks(slices);
}

Result<size_t> RunCursor::produce_block() {
  if (loaded_blocks_.empty()) {
    size_t index = queue_->next_index.fetch_add(1, std::memory_order_relaxed);
    if (index < queue_->blocks.size()) return (block_ = queue_->blocks[index]).row_count;
    index -= queue_->blocks.size();
    if (index >= queue_->spilled_slices.size()) return 0;
    ASSIGN_OR_RETURN(loaded_slice_,
                     queue_->spilled_slices[index]->load_slice(queue_->rows->get_context()));
    RETURN_IF_ERROR(charge_.set_bytes(loaded_slice_.run->get_size_bytes()));
    loaded_blocks_ = split_into_blocks({&loaded_slice_, 1});
  }
  block_ = loaded_blocks_.back();
  loaded_blocks_.pop_back();
  return block_.row_count;
}

BlockStatistics RunCursor::get_statistics(ColumnId column) {
  const ColumnArray& array = block_.run->get_columns()[column.value - 1];
  BlockStatistics statistics{.may_have_nulls = static_cast<bool>(array.null_flags)};
  if (get_physical_type(array.type) == PhysicalType::kInt64) {
    statistics.min = array.bounds.min;
    statistics.max = array.bounds.max;
  }
  return statistics;
}

}  // namespace nyala::exec
