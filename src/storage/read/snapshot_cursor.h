// The implementation of BlockCursor.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "storage/index/key_lookup.h"
#include "storage/read/block_reader.h"
#include "storage/read/cell_vectors.h"
#include "storage/read/read_ahead.h"
#include "storage/read/snapshot.h"

namespace nyala::storage {

/// Presents each block, or the part of it from the first to the last selected row.
class SnapshotCursor final : public BlockCursor {
 public:
  SnapshotCursor(std::shared_ptr<const Snapshot> snapshot, const RowSelection& selection,
                 size_t part_index, size_t part_count);
  /// Reads only `range`.
  SnapshotCursor(std::shared_ptr<const Snapshot> snapshot, const RowSelection& selection,
                 BlockRange range);

  Result<size_t> advance_block() override;
  BlockStatistics get_statistics(ColumnId column) override;
  void prefetch_columns(std::span<const ColumnId> columns) override;
  void prefetch_rows(std::span<const ColumnId> columns, std::span<const uint16_t> rows) override;
  Result<const uint64_t*> read_visible_rows() override;
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override;

  /// Returns the selected rows that are tombstones which expire after `time`. Call it before
  /// read_visible_rows.
  Result<RowBitmap> read_tombstones(Timestamp time);
  /// Returns the location of the current row 0.
  RowLocation get_first_location() const { return {&reader_.get_block(), first_row_}; }
  void require_admission() { read_ahead_.require_admission(); }

 private:
  // These return false at the end, and otherwise set first_row_ and end_row_, possibly to an empty
  // range.
  Result<bool> advance_scan(StoreLock& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  Result<bool> advance_key_list(StoreLock& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);

  Rowset& get_current_rowset() const;
  Result<void> enter_rowset(StoreLock& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  Result<Block*> find_next_block(StoreLock& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  /// Returns the current block, and the next ones that a scan selects in its rowset.
  ReadAhead::BlockList list_next_blocks(Block& current) const;
  void forward_column_hints();
  Result<Page> read_page(const ColumnInfo& column, bool is_sparse = false);
  /// Returns the current rows, of which only single_row_ has its value.
  Result<Vector> read_single_row(const ColumnInfo& column);
  /// Returns the block of this part that is `distance` after the current one in its rowset, or
  /// null.
  Block* peek_block(size_t distance) const;
  void prefetch_metadata(bool includes_nearer_blocks) const;
  /// Returns the ranges that overlap [min_key, max_key].
  std::span<const KeyRange> get_overlapping_ranges(std::string_view min_key,
                                                   std::string_view max_key) const;
  Result<void> select_rows_in_ranges(StoreLock& lock, std::span<const KeyRange> ranges)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  Result<void> apply_key_filter(StoreLock& lock, Block& block)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  Result<void> locate_keys(StoreLock& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  void clear_selection();
  /// Requires ascending rows.
  void select_row(size_t row);

  const std::shared_ptr<const Snapshot> snapshot_;
  StoreState& state_;
  const ColumnLayout& layout_;
  const RowSelection selection_;
  const size_t part_index_;
  const size_t part_count_;
  std::optional<BlockRange> range_;

  // The position of a scan. A part takes every part_count_-th block, so that parts have similar
  // cost even when most blocks are pruned. The first two count in visiting order, and the second
  // and third count this part's blocks only.
  size_t rowset_index_ = 0;
  size_t block_index_ = 0;
  size_t block_count_ = 0;
  size_t first_block_index_ = 0;
  size_t end_rowset_index_;
  /// The slot whose statistics are prefetched: the first that was asked for in the latest block.
  std::optional<size_t> statistics_slot_;
  bool has_block_statistics_ = false;
  /// All slots whose statistics were asked for since the last prefetch_columns.
  absl::InlinedVector<size_t, 8> statistics_slots_;
  const Block* prefetched_block_ = nullptr;

  // The position in a key list.
  bool has_located_keys_ = false;
  absl::InlinedVector<RowLocation, 2> locations_;
  size_t location_index_ = 0;

  /// Set if only this row of the current block is needed, and its pages would not stay in the
  /// cache.
  std::optional<size_t> single_row_;
  std::unique_ptr<CellVectors> cell_vectors_;

  /// The current rowset of a scan, or the rowsets of a key list.
  RowsetPins rowset_pins_;
  /// The columns that the next miss adds to the read-ahead.
  absl::InlinedVector<ColumnId, 8> hinted_columns_;
  bool has_missed_ = false;
  ReadAhead read_ahead_{state_};
  BlockReader reader_;
  /// A multiple of 64.
  size_t first_row_ = 0;
  size_t end_row_ = 0;
  /// If false, every row in the range is selected.
  bool has_selected_rows_ = false;
  RowBitmap selected_rows_;
  /// What the caller may still refer to.
  absl::InlinedVector<Page, 8> pages_;
  std::vector<std::unique_ptr<ValueBounds::StringScratch>> string_bounds_;
  /// How many of those the current block uses.
  size_t string_bound_count_ = 0;
};

}  // namespace nyala::storage
