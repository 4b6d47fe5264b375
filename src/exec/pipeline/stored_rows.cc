#include "exec/pipeline/stored_rows.h"

namespace nyala::exec {

Result<void> StoredRows::add_run(RunPointer run) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(charge_.add_bytes(run->get_size_bytes()));
  slices_.push_back({std::move(run)});
  return {};
}

std::vector<RunPointer> StoredRows::take_runs() {
  const std::lock_guard lock(mutex_);
  std::vector<RunPointer> runs;
  for (RunSlice& slice : std::exchange(slices_, {})) runs.push_back(std::move(slice.run));
  charge_.release_bytes();
  return runs;
}

std::vector<std::vector<RunSlice>> StoredRows::split_by_partition(size_t target_row_count) const {
  if (get_row_count() <= target_row_count) return {slices_};
  std::array<size_t, kRunPartitionCount> row_counts{};
  for (const RunSlice& slice : slices_) {
    for (uint32_t partition = slice.first_partition; partition < slice.end_partition; ++partition) {
      row_counts[partition] += slice.run->get_row_count(partition, partition + 1);
    }
  }
  std::vector<std::vector<RunSlice>> ranges;
  for (uint32_t first = 0, end = 0; first < kRunPartitionCount; first = end) {
    size_t row_count = 0;
    while (end < kRunPartitionCount && row_count < target_row_count) row_count += row_counts[end++];
    if (row_count == 0) break;
    std::vector<RunSlice>& range = ranges.emplace_back();
    for (const RunSlice& slice : slices_) {
      const uint32_t first_partition = std::max(first, slice.first_partition);
      const uint32_t end_partition = std::min(end, slice.end_partition);
      if (first_partition >= end_partition) continue;
      range.push_back({slice.run, first_partition, end_partition});
    }
  }
  return ranges;
}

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

Result<size_t> RunCursor::produce_block() {
  const size_t index = queue_->next_index.fetch_add(1, std::memory_order_relaxed);
  if (index >= queue_->blocks.size()) return 0;
  block_ = queue_->blocks[index];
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
