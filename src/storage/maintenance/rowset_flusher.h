// Writes the changes of rowsets, with the pages of each column together.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/maintenance/block_flusher.h"
#include "storage/maintenance/run_flusher.h"

namespace nyala::storage {

/// An index of a rowset and what a flush has written of it.
struct FlushedIndex {
  std::shared_ptr<RowsetIndex> index;
  /// The blocks in which the column has changed since the last flush.
  BlockSet changed_blocks;
  /// Absent if the index stays incomplete.
  std::optional<StoredIndex> stored;
};

/// A rowset and what a flush has written of it.
struct FlushedRowset {
  std::shared_ptr<Rowset> rowset;
  /// The blocks that existed at the flush's timestamp are the first `block_count`.
  size_t block_count = 0;
  RowsetEntry entry;
  /// Empty if the flush did not have to examine them. An unchanged element has Block::stored.
  std::vector<BlockImage> blocks;
  RowsetPins pins;
  /// The indexes that it had when the flush began.
  std::vector<FlushedIndex> indexes;
  /// Set if the flush leaves its writes deferred. It then at most moves pages.
  std::optional<FlushedRuns> runs;
};

/// Reads only the metadata of the blocks that change. Requires being the maintenance operation.
class RowsetFlusher {
 public:
  /// `layout` is that of `target`. The descriptions of changed blocks are added to `charge`.
  RowsetFlusher(StoreState& state, const FlushTarget& target,
                std::shared_ptr<const ColumnLayout> layout, MemoryCharge& charge);

  /// Sets the directory and the summary in `flushed.entry`, its blocks, pins and runs, and
  /// FlushedIndex::changed_blocks.
  Result<void> flush_rowset(FlushedRowset& flushed);
  bool has_postponed_fold() const { return run_flusher_.has_postponed_fold(); }
  uint64_t get_undo_bytes() const { return undo_flusher_.get_written_bytes(); }

 private:
  struct ChangedBlock {
    size_t index = 0;
    Block* block = nullptr;
    /// Rows may still be appended.
    bool may_grow = false;
    /// Otherwise only its undo or its Bloom filter changes.
    bool needs_page_list = false;
    std::shared_ptr<StoredBlock> stored;
    std::shared_ptr<const StoredPageList> pages;
  };

  bool has_dropped_column(const Rowset& rowset) const;
  /// Returns true if `stored` cannot stay as it is even without a write.
  bool must_examine(const StoredRowset& stored, bool is_tail) const;
  void set_writers(DataFileWriter& writer, DataFileWriter& survivor_writer);
  /// Sets target_ for `flushed`.
  void choose_target(const FlushedRowset& flushed);
  /// Writes the blocks that change and the directory. Requires that the rowset is pinned.
  Result<void> write_blocks(FlushedRowset& flushed);
  /// Also fills flushed.blocks with the previous images.
  std::vector<ChangedBlock> find_changed_blocks(FlushedRowset& flushed) const;
  /// Writes the pages, Bloom filters and undo of some leading `blocks`, and returns their number.
  Result<size_t> write_group(std::span<ChangedBlock* const> blocks,
                             std::span<FlushedIndex> indexes);
  Result<void> write_filter_and_undo(ChangedBlock& changed, std::span<const UndoChunk> chunks);
  Result<Extent> write_bloom_filter(Block& block);

  StoreState& state_;
  const FlushTarget& flush_target_;
  /// For the current rowset, apart from its undo.
  std::optional<FlushTarget> target_;
  /// Of the current rowset's least key.
  uint64_t rowset_hash_ = 0;
  PageChanges page_changes_ = PageChanges::kUnsaved;
  bool has_defragmented_rowset_ = false;
  const std::shared_ptr<const ColumnLayout> layout_;
  MemoryCharge& charge_;
  UndoFlusher undo_flusher_;
  RunFlusher run_flusher_;
  ExtentBuffer buffer_;
  SavedWriteReader saved_write_reader_;
};

}  // namespace nyala::storage
