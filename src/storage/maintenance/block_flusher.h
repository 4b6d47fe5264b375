// Writes the changed pages of a block.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/history/undo_flusher.h"
#include "storage/read/block_reader.h"

namespace nyala::storage {

/// Writes the first `row_count` rows of `page`, which has the values at `timestamp`, as the base of
/// `stored`, and removes its delta.
Result<void> write_base_page(Environment& environment, DataFileWriter& writer, const Page& page,
                             size_t row_count, Timestamp timestamp, StoredPage& stored);

/// Copies `extent` to `writer` if its own file is being emptied.
Result<void> move_extent(const FlushTarget& target, const ExtentBuffer& buffer,
                         DataFileWriter& writer, Extent& extent);

/// The totals of one column's pages in a group of blocks.
struct DeltaCost {
  /// Of all deltas since the bases, with an estimate for the next ones.
  size_t delta_bytes = 0;
  size_t base_bytes = 0;
};

/// Which changes of a rowset a flush writes to its pages.
enum class PageChanges : uint8_t {
  /// It only moves extents.
  kNone,
  /// Dirty pages and deferred writes, in a rowset without a write run.
  kUnsaved,
  kUnsavedAndRuns,
};

/// Writes the pages of one block. Its methods are called in the order of their declaration, for
/// several blocks in turn. It reads as a snapshot does, so the writer continues meanwhile.
class BlockFlusher {
 public:
  /// `buffer` spares reads of the extents that it has.
  BlockFlusher(StoreState& state, const FlushTarget& target, const ExtentBuffer& buffer,
               PageChanges changes)
      : state_(state),
        target_(target),
        buffer_(buffer),
        changes_(changes),
        reader_(state, target.layout, target.timestamp) {}

  Result<void> open_block(Block& block, SavedWriteReader& saved_write_reader);
  /// Returns about the size of the private pages that apply_deferred_writes creates.
  size_t estimate_page_bytes() const;
  /// Appends the extents that apply_deferred_writes reads.
  void collect_deferred_extents(std::vector<Extent>& extents) const;
  /// Applies the deferred writes up to the flush's timestamp to private pages. The block is
  /// unchanged, so it pins no page until the flush completes.
  Result<void> apply_deferred_writes();
  /// Appends the extents that flush_column may copy.
  void collect_moved_extents(const ColumnInfo& column, std::vector<Extent>& extents) const;
  /// Adds the page to `cost` if only deferred writes have changed it. Such pages are read from
  /// files, so they get their new bases together, which keeps them adjacent.
  void add_delta_cost(const ColumnInfo& column, DeltaCost& cost) const;
  /// With `rewrites_group`, a page that add_delta_cost counts gets a new base.
  Result<void> flush_column(const ColumnInfo& column, bool rewrites_group);
  bool is_column_changed(const ColumnInfo& column) const { return slots_[column.slot].is_changed; }
  /// Sets BlockSummary::deleted_row_weight, if rows were deleted or reinserted.
  Result<void> weigh_deleted_rows();
  /// Sets the summary and the pages of `stored`, and returns the page list.
  std::shared_ptr<const StoredPageList> finish_pages(StoredBlock& stored);
  /// Returns the undo that no flush has saved.
  std::span<const UndoChunk> get_undo_chunks() const { return undo_chunks_; }

 private:
  /// What the flush has captured of one slot.
  struct CapturedSlot {
    /// The page must be written.
    bool is_changed = false;
    Timestamp updated_at;
    ValueBounds bounds;
    bool has_deferred_cells = false;
    /// Only for a block with deferred writes: a private copy to apply them to.
    Page page;
    /// Only if nothing but deferred writes changed the page: their rows and those of its delta.
    std::unique_ptr<RowBitmap> delta_rows;
  };

  /// The rows that were written after a timestamp.
  struct WrittenRows {
    std::optional<Timestamp> base_timestamp;
    Page last_writes;
    std::vector<uint16_t> rows;
  };

  /// Returns the block's saved writes.
  Result<SavedBlockWrites> capture_changes(StoreLock& lock, Block& block);
  /// Sets CapturedSlot::delta_rows to the rows of the saved delta.
  Result<void> load_delta_rows(const ColumnInfo& column);
  /// Returns the values at the flush's timestamp.
  Result<Page> read_page(const ColumnInfo& column);
  Result<void> write_column(const ColumnInfo& column, bool rewrites_group, StoredPage& stored);
  /// Returns the rows that may differ from the base of `stored`, or nullopt if they are too many
  /// for a delta.
  Result<std::optional<std::vector<int64_t>>> find_delta_rows(const CapturedSlot& slot,
                                                              const StoredPage& stored,
                                                              size_t row_count);

  StoreState& state_;
  const FlushTarget& target_;
  const ExtentBuffer& buffer_;
  const PageChanges changes_;
  BlockReader reader_;
  /// As the previous flush or the merge wrote the block.
  BlockImage previous_;
  /// At the flush's timestamp.
  BlockSummary summary_;
  std::vector<UndoChunk> deferred_chunks_;
  std::vector<UndoChunk> undo_chunks_;
  /// These two are by slot.
  std::vector<CapturedSlot> slots_;
  std::vector<StoredPage> pages_;
  /// For the least base timestamp so far.
  WrittenRows written_rows_;
};

}  // namespace nyala::storage
