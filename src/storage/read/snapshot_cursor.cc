#include "storage/read/snapshot_cursor.h"

#include <algorithm>

#include "exec/kernels/prefetch_queue.h"
#include "storage/cache_loading.h"
#include "storage/history/key_history.h"
#include "storage/write/version_rules.h"

namespace nyala::storage {
namespace {

/// How many blocks ahead a scan prefetches statistics. It prefetches block headers twice as far.
constexpr size_t kPrefetchDistance = 8;

[[gnu::always_inline]] inline void prefetch_lines(const char* start, size_t size_bytes,
                                                  size_t stride) {
  for (size_t offset = 0; offset < size_bytes; offset += stride) {
    __builtin_prefetch(start + offset, /*rw=*/0, /*locality=*/2);
  }
}

/// Requests the start of each page, from which the hardware prefetcher takes over, and first the
/// address translations. See journal/design/scan-memory-access.md.
[[gnu::always_inline]] inline void prefetch_extents(std::span<const PageExtent> extents) {
  constexpr size_t kHeadBytes = 2048;
  constexpr size_t kMemoryPageBytes = 4096;
  for (const PageExtent& extent : extents) {
    prefetch_lines(extent.start, extent.size_bytes, kMemoryPageBytes);
    prefetch_lines(extent.null_bitmap, extent.null_bitmap_bytes, kCacheLineBytes);
  }
  for (size_t offset = kCacheLineBytes; offset < kHeadBytes; offset += kCacheLineBytes) {
    for (const PageExtent& extent : extents) {
      if (offset < extent.size_bytes) prefetch_lines(extent.start + offset, 1, kCacheLineBytes);
    }
  }
}

}  // namespace

SnapshotCursor::SnapshotCursor(std::shared_ptr<const Snapshot> snapshot,
                               const RowSelection& selection, size_t part_index, size_t part_count)
    : snapshot_(std::move(snapshot)),
      state_(*snapshot_->state),
      layout_(*snapshot_->layout),
      selection_(selection),
      part_index_(part_index),
      part_count_(part_count),
      end_rowset_index_(snapshot_->version->get_rowsets().size()),
      reader_(state_, layout_, snapshot_->timestamp,
              selection.is_cached_only ? LoadMode::kCachedOnly : LoadMode::kMayBlock) {
  NYALA_CHECK(part_index < part_count, "part_index={} part_count={}", part_index, part_count);
}

SnapshotCursor::SnapshotCursor(std::shared_ptr<const Snapshot> snapshot,
                               const RowSelection& selection, BlockRange range)
    : SnapshotCursor(std::move(snapshot), selection, 0, 1) {
  range_ = range;
  rowset_index_ =
      selection.is_descending ? end_rowset_index_ - 1 - range.rowset_index : range.rowset_index;
  end_rowset_index_ = rowset_index_ + 1;
}

Result<size_t> SnapshotCursor::advance_block() {
  pages_.erase(pages_.begin(), pages_.end());
  single_row_.reset();
  cell_vectors_.reset();
  string_bound_count_ = 0;
  exec::PrefetchQueue::get_instance().run_step();
  has_block_statistics_ = false;
  StoreLock lock(state_.mutex);
  do {
    first_row_ = end_row_ = 0;
    has_selected_rows_ = false;
    ASSIGN_OR_RETURN(const bool has_block,
                     selection_.keys.empty() ? advance_scan(lock) : advance_key_list(lock));
    if (!has_block) return 0;
  } while (end_row_ == 0);
  return end_row_ - first_row_;
}

Rowset& SnapshotCursor::get_current_rowset() const {
  const RowsetList& rowsets = snapshot_->version->get_rowsets();
  return *rowsets[selection_.is_descending ? rowsets.size() - 1 - rowset_index_ : rowset_index_];
}

Result<void> SnapshotCursor::enter_rowset(StoreLock& lock) {
  read_ahead_.release_slots();
  rowset_pins_.clear();
  Rowset& rowset = get_current_rowset();
  if (range_) {
    first_block_index_ = range_->first_block;
    block_count_ = range_->get_block_count();
  } else {
    first_block_index_ = (part_index_ + rowset_index_) % part_count_;
    block_count_ = (rowset.get_block_count() + part_count_ - 1 - first_block_index_) / part_count_;
    if (&rowset != snapshot_->version->get_tail() && !selection_.key_ranges.empty() &&
        get_overlapping_ranges(rowset.min_key, rowset.max_key).empty()) {
      block_count_ = 0;
    }
  }
  if (block_count_ == 0) return {};
  return load_rowset(state_, lock, rowset, rowset_pins_, reader_.get_load_mode());
}

Result<Block*> SnapshotCursor::find_next_block(StoreLock& lock) {
  for (; rowset_index_ < end_rowset_index_; ++rowset_index_, block_index_ = 0) {
    if (block_index_ == 0) RETURN_IF_ERROR(enter_rowset(lock));
    while (block_index_++ < block_count_) {
      prefetch_metadata(block_index_ == 1);
      if (Block* block = peek_block(0); block->summary.created_at <= snapshot_->timestamp)
        return block;
    }
  }
  return nullptr;
}

ReadAhead::BlockList SnapshotCursor::list_next_blocks(Block& current) const {
  ReadAhead::BlockList blocks{&current};
  if (!selection_.keys.empty()) return blocks;
  for (size_t distance = 1; distance < ReadAhead::kMaxBlockCount; ++distance) {
    Block* block = peek_block(distance);
    if (block == nullptr) break;
    if (selection_.key_ranges.empty() ||
        !get_overlapping_ranges(block->summary.min_key, block->summary.max_key).empty()) {
      blocks.push_back(block);
    }
  }
  return blocks;
}

Block* SnapshotCursor::peek_block(size_t distance) const {
  size_t index = block_index_ - 1 + distance;
  if (index >= block_count_) return nullptr;
  if (selection_.is_descending) index = block_count_ - 1 - index;
  return get_current_rowset().blocks[first_block_index_ + index * part_count_].get();
}

[[gnu::always_inline]] inline void SnapshotCursor::prefetch_metadata(
    bool includes_nearer_blocks) const {
  for (size_t distance = includes_nearer_blocks ? 0 : 2 * kPrefetchDistance;
       distance <= 2 * kPrefetchDistance; ++distance) {
    if (const Block* block = peek_block(distance)) {
      __builtin_prefetch(block);
      __builtin_prefetch(&block->summary.appended_at);
    }
  }
  if (!statistics_slot_) return;
  for (size_t distance = includes_nearer_blocks ? 0 : kPrefetchDistance;
       distance <= kPrefetchDistance; ++distance) {
    if (const Block* block = peek_block(distance); block != nullptr && block->has_slots()) {
      __builtin_prefetch(&block->slots[*statistics_slot_]);
    }
  }
}

void SnapshotCursor::prefetch_columns(std::span<const ColumnId> column_ids) {
  hinted_columns_.assign(column_ids.begin(), column_ids.end());
  if (!selection_.keys.empty()) return;
  absl::InlinedVector<PageExtent, 16> extents;
  exec::PrefetchQueue& queue = exec::PrefetchQueue::get_instance();
  queue.clear_ranges();
  StoreLock lock(state_.mutex);
  const Block& block = reader_.get_block();
  const Block* next_block = peek_block(1);
  const Block* later_block = peek_block(2);
  if (next_block != nullptr && !next_block->has_slots()) next_block = nullptr;
  if (later_block != nullptr && !later_block->has_slots()) later_block = nullptr;
  const auto add_slot = [&](size_t slot) {
    if (&block != prefetched_block_) extents.push_back(block.slots[slot].page.get_extent());
    if (next_block != nullptr) {
      const PageExtent extent = next_block->slots[slot].page.get_extent();
      queue.add_range(extent.start, extent.size_bytes);
      queue.add_range(extent.null_bitmap, extent.null_bitmap_bytes);
    }
    if (later_block != nullptr) __builtin_prefetch(&later_block->slots[slot]);
  };
  for (const ColumnId column_id : column_ids) {
    if (const ColumnInfo* column = layout_.find_column(column_id)) add_slot(column->slot);
  }
  add_slot(ColumnLayout::kDeletedSlot);
  for (const size_t slot : statistics_slots_) {
    if (later_block != nullptr) __builtin_prefetch(&later_block->slots[slot]);
  }
  statistics_slots_.erase(statistics_slots_.begin(), statistics_slots_.end());
  lock.unlock();
  prefetched_block_ = next_block;
  prefetch_extents(extents);
  queue.run_step();
}

void SnapshotCursor::prefetch_rows(std::span<const ColumnId> column_ids,
                                   std::span<const uint16_t> rows) {
  constexpr size_t kMaxPrefetchedRowCount = 8;
  if (!selection_.keys.empty()) return;
  const StoreLock lock(state_.mutex);
  Block& block = reader_.get_block();
  bool has_absent_page = false;
  for (const ColumnId column_id : column_ids) {
    const ColumnInfo* column = layout_.find_column(column_id);
    if (column == nullptr) continue;
    const Page& page = block.slots[column->slot].page;
    has_absent_page |= !page;
    if (!page) continue;
    page.prefetch_for_copy(first_row_ + rows.front());
    for (const uint16_t row :
         rows.first(std::min(rows.size(), kMaxPrefetchedRowCount)).subspan(1)) {
      page.prefetch_row(first_row_ + row);
    }
  }
  // A longer scan reads ahead, and only what it has used so far.
  if (!has_absent_page || !range_ || block_count_ != 1 || selection_.is_cached_only) return;
  hinted_columns_.assign(column_ids.begin(), column_ids.end());
  if (rows.size() == 1 && !read_ahead_.should_admit(block)) single_row_ = first_row_ + rows.front();
}

Result<bool> SnapshotCursor::advance_scan(StoreLock& lock) {
  ASSIGN_OR_RETURN(Block* const block, find_next_block(lock));
  if (block == nullptr) return false;
  std::span<const KeyRange> ranges;
  if (!selection_.key_ranges.empty()) {
    const BlockSummary& summary = block->summary;
    ranges = get_overlapping_ranges(summary.min_key, summary.max_key);
    if (ranges.empty()) return true;
    if (ranges[0].contains_key(summary.min_key) && ranges[0].contains_key(summary.max_key)) {
      ranges = {};
    }
  }
  read_ahead_.count_block();
  if (!block->has_slots() && !selection_.is_cached_only) {
    RETURN_IF_ERROR(read_ahead_.load_slots(lock, get_current_rowset(), list_next_blocks(*block)));
  }
  ASSIGN_OR_RETURN(end_row_, reader_.open_block(lock, *block));
  if (snapshot_->change_filter && !snapshot_->change_filter->selects_block(*block)) {
    end_row_ = 0;
    return true;
  }
  if (!ranges.empty()) RETURN_IF_ERROR(select_rows_in_ranges(lock, ranges));
  if (get_current_rowset().is_inherited) RETURN_IF_ERROR(apply_key_filter(lock, *block));
  return true;
}

std::span<const KeyRange> SnapshotCursor::get_overlapping_ranges(std::string_view min_key,
                                                                 std::string_view max_key) const {
  const std::span<const KeyRange> ranges = selection_.key_ranges;
  const auto begin = find_range_ending_after(ranges, min_key);
  const auto end = std::partition_point(
      begin, ranges.end(), [&](const KeyRange& range) { return range.lower <= max_key; });
  return {begin, end};
}

Result<void> SnapshotCursor::select_rows_in_ranges(StoreLock& lock,
                                                   std::span<const KeyRange> ranges) {
  const size_t row_count = end_row_;
  ASSIGN_OR_RETURN(KeyReader keys,
                   KeyReader::open_reader(state_, lock, layout_, reader_.get_block()));
  run_unlocked(lock, [&] {
    clear_selection();
    keys.select_rows(ranges, row_count, selected_rows_.data());
    for (size_t word = 0; word < get_word_count(row_count); ++word) {
      if (selected_rows_[word] != 0)
        select_row(64 * word + std::bit_width(selected_rows_[word]) - 1);
    }
  });
  return {};
}

Result<void> SnapshotCursor::apply_key_filter(StoreLock& lock, Block& block) {
  RETURN_IF_ERROR(load_contained_rows(state_, lock, layout_, block));
  if (!std::exchange(has_selected_rows_, true)) {
    selected_rows_ = {};
    std::fill_n(selected_rows_.begin(), end_row_ / 64, ~uint64_t{0});
    if (end_row_ % 64 != 0) selected_rows_[end_row_ / 64] = (uint64_t{1} << end_row_ % 64) - 1;
  }
  for (size_t word = 0; word < get_word_count(end_row_); ++word) {
    selected_rows_[word] &= (*block.contained_rows)[word];
  }
  return {};
}

Result<void> SnapshotCursor::locate_keys(StoreLock& lock) {
  constexpr size_t kKeysPerLock = 64;
  const size_t key_count = selection_.keys.size();
  const size_t end = key_count * (part_index_ + 1) / part_count_;
  const size_t begin = key_count * part_index_ / part_count_;
  if (selection_.absent_since) {
    if (selection_.is_cached_only) return make_not_cached_error();
    RETURN_IF_ERROR(run_unlocked(lock, [&] {
      return check_absent_keys(*snapshot_, selection_.keys.subspan(begin, end - begin),
                               selection_.absent_since, selection_.checks_all_writes);
    }));
  }
  std::vector<KeySegment> segments;
  for (size_t index = begin; index < end; ++index) {
    const HashedKey key(selection_.keys[index]);
    segments.clear();
    RETURN_IF_ERROR(collect_segments(state_, lock, *snapshot_->version, key.key, segments,
                                     rowset_pins_, reader_.get_load_mode()));
    // A key that a merge has purged since the snapshot may be in the tail too.
    for (const KeySegment& segment : segments) {
      if (segment.rowset->is_inherited && !state_.contains_key(key.key)) continue;
      ASSIGN_OR_RETURN(const RowLocation location,
                       find_row(state_, lock, layout_, segment, key, reader_.get_load_mode()));
      if (location) locations_.push_back(location);
    }
    if (index % kKeysPerLock == kKeysPerLock - 1) run_unlocked(lock, [] {});
  }
  if (locations_.size() > 1) {
    run_unlocked(lock, [&] {
      std::ranges::sort(locations_, {}, [](const RowLocation& location) {
        return std::pair(location.block->id, location.row);
      });
    });
  }
  has_located_keys_ = true;
  return {};
}

Result<bool> SnapshotCursor::advance_key_list(StoreLock& lock) {
  if (!has_located_keys_) RETURN_IF_ERROR(locate_keys(lock));
  if (location_index_ == locations_.size()) return false;
  Block* block = locations_[location_index_].block;
  read_ahead_.count_block();
  ASSIGN_OR_RETURN(const size_t row_count, reader_.open_block(lock, *block));
  clear_selection();
  const size_t first_index = location_index_;
  for (; location_index_ < locations_.size() && locations_[location_index_].block == block;
       ++location_index_) {
    if (const size_t row = locations_[location_index_].row; row < row_count) select_row(row);
  }
  if (location_index_ == first_index + 1 && end_row_ != 0 && !selection_.is_cached_only &&
      !read_ahead_.should_admit(*block)) {
    single_row_ = end_row_ - 1;
  }
  // Otherwise each column of a point read would wait for its own cache misses.
  if (end_row_ != 0) {
    for (const Slot& slot : block->slots) {
      if (slot.page) slot.page.prefetch_for_copy(end_row_ - 1);
    }
  }
  return true;
}

void SnapshotCursor::clear_selection() {
  has_selected_rows_ = true;
  selected_rows_ = {};
  first_row_ = end_row_ = 0;
}

void SnapshotCursor::select_row(size_t row) {
  if (end_row_ == 0) first_row_ = row / 64 * 64;
  end_row_ = row + 1;
  set_bit(selected_rows_.data(), row);
}

BlockStatistics SnapshotCursor::get_statistics(ColumnId column_id) {
  const ColumnInfo* column = layout_.find_column(column_id);
  if (column == nullptr) return {};
  StoreLock lock(state_.mutex);
  if (state_.is_column_released(*column)) return {};
  if (!std::exchange(has_block_statistics_, true) && statistics_slot_ != column->slot) {
    statistics_slot_ = column->slot;
    prefetch_metadata(true);
  }
  if (!std::ranges::contains(statistics_slots_, column->slot))
    statistics_slots_.push_back(column->slot);
  const Slot& slot = reader_.get_block().slots[column->slot];
  if (!snapshot_->is_within_bounds(slot.updated_at, state_.flush_time)) return {};
  const ValueBounds bounds = slot.bounds;
  lock.unlock();
  if (column->physical_type != PhysicalType::kBytes) {
    ValueBounds::StringScratch unused;
    return bounds.get_statistics(column->physical_type, unused);
  }
  if (string_bound_count_ == string_bounds_.size()) {
    string_bounds_.push_back(std::make_unique<ValueBounds::StringScratch>());
  }
  return bounds.get_statistics(column->physical_type, *string_bounds_[string_bound_count_++]);
}

void SnapshotCursor::forward_column_hints() {
  const auto expect_columns = [&](std::span<const ColumnId> column_ids) {
    for (const ColumnId id : column_ids) {
      if (const ColumnInfo* expected = layout_.find_column(id))
        read_ahead_.expect_column(*expected);
    }
  };
  expect_columns(hinted_columns_);
  hinted_columns_.clear();
  if (!std::exchange(has_missed_, true)) expect_columns(selection_.columns);
}

Result<Page> SnapshotCursor::read_page(const ColumnInfo& column, bool is_sparse) {
  return reader_.read_page(column, [&](StoreLock& lock) -> Result<Page> {
    if (selection_.is_cached_only) return make_not_cached_error();
    forward_column_hints();
    return read_ahead_.load_page(lock, list_next_blocks(reader_.get_block()), column, is_sparse);
  });
}

Result<Vector> SnapshotCursor::read_single_row(const ColumnInfo& column) {
  ASSIGN_OR_RETURN(const Value value, reader_.read_cell(column, *single_row_, [&](StoreLock& lock) {
    forward_column_hints();
    return read_ahead_.load_cell(lock, reader_.get_block(), column, *single_row_);
  }));
  if (cell_vectors_ == nullptr) {
    cell_vectors_ = std::make_unique<CellVectors>(*single_row_ - first_row_, end_row_ - first_row_);
  }
  return cell_vectors_->make_vector(column.physical_type, view_value(value));
}

Result<const uint64_t*> SnapshotCursor::read_visible_rows() {
  const uint64_t* selected = has_selected_rows_ ? &selected_rows_[first_row_ / 64] : nullptr;
  {
    const StoreLock lock(state_.mutex);
    const Block& block = reader_.get_block();
    if (block.summary.deleted_row_count == 0 &&
        !reader_.needs_reverts(block.slots[ColumnLayout::kDeletedSlot])) {
      return selected;
    }
  }
  ASSIGN_OR_RETURN(Page page, read_page(layout_.get_deleted_column()));
  const uint64_t* live_rows = pages_.emplace_back(std::move(page)).get_null_bitmap();
  if (live_rows == nullptr) {
    static constexpr RowBitmap kNoRows{};
    return kNoRows.data();
  }
  if (selected == nullptr) return live_rows;
  for (size_t word = first_row_ / 64; word < get_word_count(end_row_); ++word) {
    selected_rows_[word] &= live_rows[word];
  }
  return selected;
}

Result<RowBitmap> SnapshotCursor::read_tombstones(Timestamp time) {
  RowBitmap tombstones{};
  if (!layout_.get_schema().version_column) return tombstones;
  ASSIGN_OR_RETURN(const Page flags, read_page(layout_.get_deleted_column()));
  for (size_t row = first_row_; row < end_row_; ++row) {
    if (has_selected_rows_ && !is_bit_set(selected_rows_.data(), row)) continue;
    if (is_tombstone(flags.get_value(row), time)) set_bit(tombstones.data(), row - first_row_);
  }
  return tombstones;
}

Result<Vector> SnapshotCursor::read_column(ColumnId column_id,
                                           std::span<const uint16_t> selected_rows) {
  const ColumnInfo* column = layout_.find_column(column_id);
  if (column == nullptr) {
    return make_error(ErrorCode::kSchemaMismatch,
                      "read_column: column_id={} is not in schema version {}", column_id,
                      layout_.get_schema().version);
  }
  if (single_row_ && (!selection_.keys.empty() ||
                      std::ranges::equal(selected_rows, std::array{*single_row_ - first_row_}))) {
    return read_single_row(*column);
  }
  exec::PrefetchQueue::get_instance().run_step();
  ASSIGN_OR_RETURN(Page page, read_page(*column, !selected_rows.empty()));
  return pages_.emplace_back(std::move(page)).get_vector(first_row_);
}

}  // namespace nyala::storage

namespace nyala {

void require_cache_admission(BlockCursor& cursor) {
  if (auto* source = dynamic_cast<storage::SnapshotCursor*>(&cursor)) source->require_admission();
}

}  // namespace nyala
