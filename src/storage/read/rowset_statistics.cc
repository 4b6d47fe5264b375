#include "storage/read/rowset_statistics.h"

#include <algorithm>

#include "storage/rowset.h"

namespace nyala::storage {
namespace {

ValueBounds get_default_bounds(const ColumnInfo& column) {
  ValueBounds bounds;
  bounds.add_value(column.default_value);
  return bounds;
}

Timestamp get_last_write_time(const Block& block) {
  Timestamp time = std::max({block.summary.appended_at, block.undo.get_last_timestamp(),
                             block.get_last_saved_write_time()});
  if (block.deferred != nullptr) time = std::max(time, block.deferred->get_last_timestamp());
  // The saved undo is older than any in memory.
  if (block.undo.is_empty() && block.stored != nullptr && !block.stored->undo_segments.empty()) {
    time = std::max(time, block.stored->undo_segments.back().last_timestamp);
  }
  return time;
}

}  // namespace

PageSummary RowsetStatistics::SlotColumn::summarize_blocks(size_t first_block,
                                                           size_t end_block) const {
  PageSummary summary;
  for (size_t index = first_block; index < end_block; ++index) {
    summary.add_summary({bounds[index], update_times[index]});
  }
  return summary;
}

PageSummary RowsetStatistics::get_stored_summary(uint32_t slot_index,
                                                 ValueBounds default_bounds) const {
  PageSummary summary{default_bounds};
  if (const ColumnInfo* column = rowset_.get_stored_layout()->find_column_in_slot(slot_index)) {
    const StoredRowset& stored = *rowset_.get_stored();
    // The summaries are usually in the order of the layout. A search would load many cache lines.
    const size_t index = rowset_.get_stored_layout()->get_index(*column);
    summary = index < stored.columns.size() && stored.columns[index].id == column->id
                  ? stored.columns[index].summary
                  : stored.get_column_summary(column->id, default_bounds);
  }
  summary.add_summary(rowset_.get_evicted_summary(slot_index));
  return summary;
}

void RowsetStatistics::copy_slot(SlotColumn& column, size_t block_index) const {
  const Block& block = *rowset_.blocks[block_index];
  PageSummary summary;
  if (block.has_slots()) {
    summary = {block.slots[column.slot_index].bounds, block.slots[column.slot_index].updated_at};
  } else {
    summary = get_stored_summary(column.slot_index, column.default_bounds);
    const auto add_cell = [&](const ColumnInfo& written, const ValueView& value, Timestamp time) {
      if (written.slot != column.slot_index) return;
      summary.bounds.add_value(value);
      summary.updated_at = std::max(summary.updated_at, time);
    };
    if (block.deferred != nullptr) block.deferred->visit_all_cells(add_cell);
  }
  column.bounds[block_index] = summary.bounds;
  column.update_times[block_index] = summary.updated_at;
}

PageSummary RowsetStatistics::summarize_column(BlockRange range, const ColumnInfo& column) {
  if (!rowset_.is_loaded()) return get_stored_summary(column.slot, get_default_bounds(column));
  refresh_blocks();
  const SlotColumn& copy = load_column(column);
  if (range.get_block_count() == appends_.size()) return copy.total;
  return copy.summarize_blocks(range.first_block, range.end_block);
}

void RowsetStatistics::read_versions(BlockRange range, std::span<const ColumnInfo* const> columns,
                                     std::span<BlockVersion> versions) {
  if (!rowset_.is_loaded()) {
    const RowsetShape& shape = rowset_.get_stored()->shape;
    BlockVersion version{shape.appended_at, shape.row_count / shape.block_count};
    for (const ColumnInfo* column : columns) {
      version.changed_at =
          std::max(version.changed_at, get_stored_summary(column->slot, {}).updated_at);
    }
    std::ranges::fill(versions, version);
    return;
  }
  refresh_blocks();
  const std::span appends = std::span(appends_).subspan(range.first_block, versions.size());
  std::ranges::copy(appends, versions.begin());
  const Timestamp first_append =
      std::ranges::min(appends, {}, &BlockVersion::changed_at).changed_at;
  for (const ColumnInfo* column : columns) {
    const SlotColumn& copy = load_column(*column);
    if (copy.total.updated_at <= first_append) continue;
    for (size_t index = 0; index < versions.size(); ++index) {
      Timestamp& changed_at = versions[index].changed_at;
      changed_at = std::max(changed_at, copy.update_times[range.first_block + index]);
    }
  }
}

void RowsetStatistics::refresh_blocks() {
  if (const size_t block_count = rowset_.blocks.size(); appends_.size() != block_count) {
    for (size_t index = appends_.size(); index < block_count; ++index) {
      stale_block_indexes_.push_back(static_cast<uint32_t>(index));
    }
    appends_.resize(block_count);
    write_times_.resize(block_count);
    for (SlotColumn& column : columns_) {
      column.bounds.resize(block_count);
      column.update_times.resize(block_count);
    }
    update_charge();
  }
  take_change_reports();
}

void RowsetStatistics::take_change_reports() {
  if (stale_block_indexes_.empty()) return;
  for (const uint32_t index : stale_block_indexes_) rowset_.blocks[index]->prefetch_write_state();
  BlockSet stale_blocks;
  for (const uint32_t index : stale_block_indexes_) {
    Block& block = *rowset_.blocks[index];
    appends_[index] = {block.summary.appended_at, block.summary.row_count};
    write_times_[index] = get_last_write_time(block);
    last_write_time_ = std::max(last_write_time_, write_times_[index]);
    stale_blocks.set(index);
    block.report_next_change(stale_block_indexes_);
  }
  stale_block_indexes_.clear();
  for (SlotColumn& column : columns_) column.stale_blocks |= stale_blocks;
}

void RowsetStatistics::refresh_column(SlotColumn& column) const {
  if (column.stale_blocks.none()) return;
  for (size_t index = 0; index < appends_.size(); ++index) {
    if (column.stale_blocks[index]) copy_slot(column, index);
  }
  column.stale_blocks.reset();
  column.total = column.summarize_blocks(0, appends_.size());
}

void RowsetStatistics::refresh_changed_blocks() {
  take_change_reports();
  for (SlotColumn& column : columns_) refresh_column(column);
}

absl::InlinedVector<uint32_t, 16> RowsetStatistics::find_changed_blocks(Timestamp timestamp) {
  refresh_blocks();
  absl::InlinedVector<uint32_t, 16> block_indexes;
  if (last_write_time_ <= timestamp) return block_indexes;
  for (uint32_t index = 0; index < write_times_.size(); ++index) {
    if (write_times_[index] > timestamp) block_indexes.push_back(index);
  }
  return block_indexes;
}

void RowsetStatistics::clear_blocks() {
  decltype(appends_)().swap(appends_);
  decltype(write_times_)().swap(write_times_);
  decltype(stale_block_indexes_)().swap(stale_block_indexes_);
  decltype(columns_)().swap(columns_);
  update_charge();
}

const RowsetStatistics::SlotColumn& RowsetStatistics::load_column(const ColumnInfo& column) {
  const auto found = std::ranges::find(columns_, column.slot, &SlotColumn::slot_index);
  if (found != columns_.end()) {
    refresh_column(*found);
    return *found;
  }
  SlotColumn& copy = columns_.emplace_back(column.slot, get_default_bounds(column));
  copy.bounds.resize(appends_.size());
  copy.update_times.resize(appends_.size());
  copy.stale_blocks.set();
  refresh_column(copy);
  update_charge();
  return copy;
}

void RowsetStatistics::update_charge() {
  const size_t column_bytes =
      sizeof(SlotColumn) + appends_.capacity() * (sizeof(ValueBounds) + sizeof(Timestamp));
  charge_.set_bytes(appends_.capacity() *
                        (sizeof(BlockVersion) + sizeof(Timestamp) + sizeof(uint32_t)) +
                    columns_.size() * column_bytes);
}

}  // namespace nyala::storage
