#include "storage/read/rowset_statistics.h"

#include <algorithm>

namespace nyala::storage {

RowsetStatistics::SlotSummary RowsetStatistics::SlotColumn::summarize_blocks(
    size_t first_block, size_t end_block) const {
  SlotSummary summary;
  for (size_t index = first_block; index < end_block; ++index) {
    summary.bounds.min = std::min(summary.bounds.min, bounds[index].min);
    summary.bounds.max = std::max(summary.bounds.max, bounds[index].max);
    summary.bounds.has_nulls |= bounds[index].has_nulls;
    summary.updated_at = std::max(summary.updated_at, update_times[index]);
  }
  return summary;
}

void RowsetStatistics::SlotColumn::copy_slot(const Block& block, size_t block_index) {
  bounds[block_index] = block.slots[slot_index].bounds;
  update_times[block_index] = block.slots[slot_index].updated_at;
}

RowsetStatistics::SlotSummary RowsetStatistics::summarize_slot(BlockRange range,
                                                               uint32_t slot_index) {
  refresh_blocks();
  const SlotColumn& column = load_column(slot_index);
  if (range.get_block_count() == appends_.size()) return column.total;
  return column.summarize_blocks(range.first_block, range.end_block);
}

void RowsetStatistics::read_versions(BlockRange range, std::span<const uint32_t> slot_indexes,
                                     std::span<BlockVersion> versions) {
  refresh_blocks();
  const std::span appends = std::span(appends_).subspan(range.first_block, versions.size());
  std::ranges::copy(appends, versions.begin());
  const Timestamp first_append =
      std::ranges::min(appends, {}, &BlockVersion::changed_at).changed_at;
  for (const uint32_t slot_index : slot_indexes) {
    const SlotColumn& column = load_column(slot_index);
    if (column.total.updated_at <= first_append) continue;
    for (size_t index = 0; index < versions.size(); ++index) {
      Timestamp& changed_at = versions[index].changed_at;
      changed_at = std::max(changed_at, column.update_times[range.first_block + index]);
    }
  }
}

void RowsetStatistics::refresh_blocks() {
  if (appends_.size() != blocks_.size()) {
    for (size_t index = appends_.size(); index < blocks_.size(); ++index) {
      stale_block_indexes_.push_back(static_cast<uint32_t>(index));
    }
    appends_.resize(blocks_.size());
    for (SlotColumn& column : columns_) {
      column.bounds.resize(blocks_.size());
      column.update_times.resize(blocks_.size());
    }
    update_charge();
  }
  if (stale_block_indexes_.empty()) return;
  for (const uint32_t index : stale_block_indexes_) {
    Block& block = *blocks_[index];
    appends_[index] = {block.summary.appended_at, block.summary.row_count};
    for (SlotColumn& column : columns_) column.copy_slot(block, index);
    block.report_next_change(stale_block_indexes_, index);
  }
  stale_block_indexes_.clear();
  for (SlotColumn& column : columns_) column.total = column.summarize_blocks(0, blocks_.size());
}

const RowsetStatistics::SlotColumn& RowsetStatistics::load_column(uint32_t slot_index) {
  const auto found = std::ranges::find(columns_, slot_index, &SlotColumn::slot_index);
  if (found != columns_.end()) return *found;
  SlotColumn& column = columns_.emplace_back(slot_index);
  column.bounds.resize(blocks_.size());
  column.update_times.resize(blocks_.size());
  for (size_t index = 0; index < blocks_.size(); ++index) column.copy_slot(*blocks_[index], index);
  column.total = column.summarize_blocks(0, blocks_.size());
  update_charge();
  return column;
}

void RowsetStatistics::update_charge() {
  const size_t column_bytes =
      sizeof(SlotColumn) + appends_.capacity() * (sizeof(ValueBounds) + sizeof(Timestamp));
  charge_.set_bytes(appends_.capacity() * (sizeof(BlockVersion) + sizeof(uint32_t)) +
                    columns_.size() * column_bytes);
}

}  // namespace nyala::storage
