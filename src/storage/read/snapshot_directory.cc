#include "storage/read/snapshot_directory.h"

#include "storage/index/index_lookup.h"
#include "storage/read/row_copier.h"
#include "storage/read/snapshot_cursor.h"

namespace nyala::storage {
namespace {

bool has_overlapping_range(std::span<const KeyRange> ranges, std::string_view min_key,
                           std::string_view max_key) {
  const auto range = find_range_ending_after(ranges, min_key);
  return range != ranges.end() && range->lower <= max_key;
}

}  // namespace

SnapshotDirectory::SnapshotDirectory(std::shared_ptr<const Snapshot> snapshot,
                                     const RowSelection& selection)
    : snapshot_(std::move(snapshot)), selection_(selection) {
  NYALA_CHECK(selection.keys.empty());
  const StoreLock lock(snapshot_->state->mutex);
  last_write_time_ = snapshot_->state->get_write_time_bound();
  for (uint32_t index = 0; index < get_rowset_count(); ++index) add_selected_blocks(index);
}

BlockSet SnapshotDirectory::remove_blocks(uint32_t rowset_index, const BlockSet& blocks) {
  const auto [begin, end] =
      std::ranges::equal_range(ranges_, rowset_index, {}, &BlockRange::rowset_index);
  BlockSet selected;
  for (const BlockRange& range : std::span(begin, end)) {
    selected |= (~BlockSet() << range.first_block) & ~(~BlockSet() << range.end_block);
  }
  const BlockSet remaining = selected & ~blocks;
  auto* position = ranges_.erase(begin, end);
  for (size_t first = remaining._Find_first(); first < remaining.size();) {
    const size_t end_block = (~remaining)._Find_next(first);
    position = std::next(ranges_.insert(
        position, {rowset_index, static_cast<uint32_t>(first), static_cast<uint32_t>(end_block)}));
    first = remaining._Find_next(end_block);
  }
  return selected & blocks;
}

void SnapshotDirectory::add_selected_blocks(uint32_t rowset_index) {
  const Rowset& rowset = get_rowset(rowset_index);
  const auto block_count = static_cast<uint32_t>(rowset.get_block_count());
  const std::span<const KeyRange> key_ranges = selection_.key_ranges;
  if (key_ranges.empty()) {
    if (block_count != 0) ranges_.push_back({rowset_index, 0, block_count});
    return;
  }
  if (!has_overlapping_range(key_ranges, rowset.min_key, rowset.max_key)) return;
  if (!rowset.is_loaded()) return ranges_.push_back({rowset_index, 0, block_count});
  for (uint32_t index = 0; index < block_count; ++index) {
    const BlockSummary& summary = rowset.blocks[index]->summary;
    if (!has_overlapping_range(key_ranges, summary.min_key, summary.max_key)) continue;
    if (ranges_.empty() || ranges_.back().rowset_index != rowset_index ||
        ranges_.back().end_block != index) {
      ranges_.push_back({rowset_index, index, index});
    }
    ++ranges_.back().end_block;
  }
}

RowsetId SnapshotDirectory::get_rowset_id(uint32_t rowset_index) const {
  return {get_rowset(rowset_index).id, snapshot_->layout->get_id()};
}

BlockStatistics SnapshotDirectory::get_statistics(BlockRange range, ColumnId column_id,
                                                  StringScratch& scratch) const {
  const ColumnInfo* column = snapshot_->layout->find_column(column_id);
  if (column == nullptr) return {};
  const StoreLock lock(snapshot_->state->mutex);
  if (snapshot_->state->is_column_released(*column)) return {};
  Rowset& rowset = get_rowset(range.rowset_index);
  const PageSummary summary = rowset.statistics.summarize_column(range, *column);
  if (!snapshot_->is_within_bounds(summary.updated_at, snapshot_->state->flush_time)) return {};
  return summary.bounds.get_statistics(column->physical_type, scratch);
}

void SnapshotDirectory::read_versions(BlockRange range, std::span<const ColumnId> columns,
                                      std::span<BlockVersion> versions) const {
  NYALA_CHECK(versions.size() == range.get_block_count());
  absl::InlinedVector<const ColumnInfo*, 16> read_columns{&snapshot_->layout->get_deleted_column()};
  const StoreLock lock(snapshot_->state->mutex);
  for (const ColumnId column_id : columns) {
    const ColumnInfo* column = snapshot_->layout->find_column(column_id);
    if (column == nullptr || snapshot_->state->is_column_released(*column)) {
      // Only a cursor reports the missing column.
      std::ranges::fill(versions, BlockVersion{.changed_at = kMaxTimestamp + 1});
      return;
    }
    read_columns.push_back(column);
  }
  Rowset& rowset = get_rowset(range.rowset_index);
  rowset.usage.record_use();
  rowset.statistics.read_versions(range, read_columns, versions);
}

bool SnapshotDirectory::is_indexed(ColumnId column_id) const {
  const ColumnInfo* column = snapshot_->layout->find_column(column_id);
  return column != nullptr && column->is_indexed;
}

bool SnapshotDirectory::search_index(uint32_t rowset_index, ColumnId column,
                                     std::span<const uint32_t> hashes, IndexAccess access,
                                     IndexMatches& matches) const {
  return search_rowset_index(*snapshot_, {rowset_index, column, hashes, access}, matches);
}

void SnapshotDirectory::prefetch_index(std::span<const BlockRange> ranges, ColumnId column,
                                       std::span<const uint32_t> hashes) const {
  prefetch_index_entries(*snapshot_, ranges, column, hashes);
}

void SnapshotDirectory::copy_rows(std::span<const IndexedRow> rows,
                                  std::span<const ColumnId> columns, ColumnBatch& batch,
                                  std::vector<BlockRange>& skipped_blocks) const {
  RowCopier(*snapshot_, columns).copy_rows(rows, selection_.key_ranges, batch, skipped_blocks);
}

void SnapshotDirectory::prefetch_rows(size_t depth, std::span<const IndexedRow> rows,
                                      std::span<const ColumnId> columns) const {
  RowCopier(*snapshot_, columns).prefetch_rows(depth, rows);
}

std::unique_ptr<BlockCursor> SnapshotDirectory::open_cursor(BlockRange range,
                                                            bool reads_all_keys) const {
  RowSelection selection = selection_;
  if (reads_all_keys) selection.key_ranges = {};
  return std::make_unique<SnapshotCursor>(snapshot_, selection, range);
}

}  // namespace nyala::storage
