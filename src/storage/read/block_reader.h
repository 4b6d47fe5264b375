// Reads a block as it was at a timestamp.
#pragma once

#include <string>
#include <string_view>

#include "storage/cache/page_loader.h"
#include "storage/history/undo_log.h"

namespace nyala::storage {

/// Returns the records of a saved segment, which refer to `scratch`. Blocks.
Result<std::string_view> read_undo_segment(const UndoSegment& segment, std::string& scratch);

/// Takes the latest page. In a private copy, it reverts the changes after its timestamp and applies
/// the deferred writes up to it. A page without either is shared, not copied. Requires that the
/// history of the timestamp is retained meanwhile, and that every write at or before it is
/// complete. Not thread-safe.
class BlockReader {
 public:
  /// `state` and `layout` must outlive the reader.
  BlockReader(StoreState& state, const ColumnLayout& layout, Timestamp timestamp,
              LoadMode load_mode = LoadMode::kMayBlock)
      : state_(state), timestamp_(timestamp), load_mode_(load_mode), reverts_(layout) {}

  /// Returns the latest page of the current block, whose slot lacks it. See ReadAhead::load_page.
  using PageLoader = absl::FunctionRef<Result<Page>(StoreLock&)>;

  /// Makes the next blocks decode only the undo of `columns`, as long as no other column is read.
  void expect_columns(std::span<const ColumnInfo* const> columns);
  /// Moves to `block`, loads and pins its slots, and returns its row count at the timestamp. May
  /// release `lock` meanwhile. The block's rowset must be pinned during the call, and outlive the
  /// reader.
  Result<size_t> open_block(StoreLock& lock, Block& block);
  LoadMode get_load_mode() const { return load_mode_; }
  Block& get_block() const { return *block_; }
  /// Returns false if the page of `slot` has the values at the timestamp. Requires the mutex.
  bool needs_reverts(const Slot& slot) const {
    return slot.updated_at > timestamp_ || slot.has_deferred_cells;
  }

  // These take the store's mutex.

  /// The page may have further rows, which were appended after the timestamp.
  Result<Page> read_page(const ColumnInfo& column);
  Result<Page> read_page(const ColumnInfo& column, PageLoader load_page);
  /// Returns one row of the page. If that is absent, `load_cell` returns the row's latest value.
  Result<Value> read_cell(const ColumnInfo& column, size_t row,
                          absl::FunctionRef<Result<Value>(StoreLock&)> load_cell);
  /// Returns the cells that have changed since the timestamp, with arbitrary values. Requires that
  /// the reader reads no page.
  Result<const RevertSet*> read_changes();

 private:
  /// The deferred writes of the block in one hold of the mutex.
  struct DeferredRecords {
    SavedBlockWrites saved;
    std::vector<UndoChunk> chunks;
  };

  /// With `row`, it may omit the saved records of the other rows.
  DeferredRecords capture_deferred_records(std::optional<size_t> row)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  /// Moves the saved records to the front of the chunks. Requires that the mutex is not held.
  Result<void> read_saved_writes(DeferredRecords& records, std::optional<size_t> row);
  /// Makes reverts_ complete for the values of `column` that were read in this hold of `lock`, or
  /// only for that of `row`. May release it meanwhile.
  Result<void> collect_reverts(StoreLock& lock, const ColumnInfo& column,
                               std::optional<size_t> row = {})
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  void reset_reverts();
  /// Restricts reverts_ to the expected columns that need it, if any are expected.
  void select_columns();
  /// Adds the undo records that were written since the last call. May release `lock`.
  Result<void> update_reverts(StoreLock& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  Result<void> add_saved_records(const StoredBlock& stored, Timestamp after);
  Result<void> add_records(std::string_view records, Timestamp after);
  /// Adds the latest value of each cell that `chunks` write at or before the timestamp.
  Result<void> add_deferred_records(std::span<const UndoChunk> chunks);
  /// Returns the cached page at the timestamp, or null.
  const Page* find_old_page(const ColumnInfo& column) const;
  /// Returns true if rebuilding the block's version has cost enough to cache the result.
  bool is_worth_caching() const;

  StoreState& state_;
  const Timestamp timestamp_;
  const LoadMode load_mode_;
  Block* block_ = nullptr;
  MetadataPin slot_pin_;
  size_t row_count_ = 0;
  /// The columns that read_page was called for. A scan reads the same ones from most blocks.
  absl::InlinedVector<const ColumnInfo*, 8> read_columns_;
  /// The same by slot.
  absl::InlinedVector<bool, 64> is_read_slot_;
  /// How many of them were known when the block was opened.
  size_t expected_column_count_ = 0;
  /// The values at the timestamp of the cells whose pages may have others.
  RevertSet reverts_;
  size_t undo_record_count_ = 0;
  bool has_deferred_records_ = false;
  /// Set if reverts_ has the deferred records of only this row.
  std::optional<size_t> deferred_row_;
  /// Created on first use.
  std::unique_ptr<SavedWriteReader> saved_write_reader_;
  /// reverts_ has every undo record in (timestamp_, complete_through_].
  Timestamp complete_through_;
  /// The version of the block's undo log at the last update, if there was one.
  std::optional<uint64_t> undo_version_;
  std::vector<UndoChunk> chunks_;
  std::vector<UndoRecord> records_;
};

}  // namespace nyala::storage
