// Writes the changed pages and the undo of blocks.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/history/undo_flusher.h"
#include "storage/read/block_reader.h"

namespace nyala::storage {

/// Writes the first `row_count` rows of `page`, which has the values at `timestamp`, as the base of
/// `stored`, and removes its delta.
Result<void> write_base_page(DataFileWriter& writer, const Page& page, size_t row_count,
                             Timestamp timestamp, StoredPage& stored);

/// Reads blocks as a snapshot does, so the writer continues meanwhile.
class BlockFlusher {
 public:
  BlockFlusher(StoreState& state, const FlushTarget& target)
      : state_(state),
        target_(target),
        reader_(state, target.layout, target.timestamp),
        undo_flusher_(target) {}

  /// Returns the description of `block` at the flush's timestamp, which is block.stored if nothing
  /// had to be written. `may_grow` says that rows may still be appended to it.
  Result<std::shared_ptr<const StoredBlock>> flush_block(Block& block, bool may_grow);
  uint64_t get_undo_bytes() const { return undo_flusher_.get_written_bytes(); }

 private:
  /// What the flush has captured of one slot.
  struct CapturedSlot {
    /// The page must be written.
    bool is_changed = false;
    Timestamp updated_at;
    ValueBounds bounds;
    /// Only for a block with deferred writes: a private copy to apply them to.
    Page page;
  };

  /// The rows that were written after a timestamp.
  struct WrittenRows {
    std::optional<Timestamp> base_timestamp;
    std::vector<int64_t> rows;
  };

  bool must_rewrite(const StoredBlock& stored, bool may_grow) const;
  /// Fills slots_, and returns the deferred writes if the flush covers any. Requires the mutex.
  std::vector<UndoChunk> capture_slots(const Block& block);
  /// Applies the deferred writes up to the flush's timestamp to the pages in slots_, and returns
  /// their undo records. The block is unchanged, so it pins no page until the flush completes.
  Result<std::string> apply_deferred_writes(std::span<const UndoChunk> chunks, StoredBlock& stored);
  /// Returns the values at the flush's timestamp.
  Result<Page> read_page(const ColumnInfo& column);
  Result<void> write_pages(StoredBlock& stored);
  Result<void> write_column(const ColumnInfo& column, BlockSummary& summary, StoredPage& stored);
  /// Returns the rows that may differ from the base of `stored`, or nullopt if they are too many
  /// for a delta.
  Result<std::optional<std::vector<int64_t>>> find_delta_rows(const StoredPage& stored,
                                                              size_t row_count);
  Result<Extent> write_bloom_filter(Block& block);
  Result<void> move_extent(Extent& extent);

  StoreState& state_;
  const FlushTarget& target_;
  BlockReader reader_;
  UndoFlusher undo_flusher_;
  /// Of the current block, by slot.
  std::vector<CapturedSlot> slots_;
  /// Of the current block. Its pages usually share their base timestamp.
  WrittenRows written_rows_;
};

}  // namespace nyala::storage
