// Reads a block as it was at a timestamp.
#pragma once

#include <string>
#include <string_view>

#include "storage/page_loader.h"
#include "storage/undo_log.h"

namespace nyala::storage {

/// Returns the records of a saved segment, which refer to `scratch`. Blocks.
Result<std::string_view> read_undo_segment(const UndoSegment& segment, std::string& scratch);

/// Takes the latest page, and reverts the changes after its timestamp in a private copy. A page
/// without such changes is shared, not copied. Requires that the history of the timestamp is
/// retained meanwhile, and that every write at or before it is complete. Not thread-safe.
class BlockReader {
 public:
  /// `state` and `layout` must outlive the reader.
  BlockReader(StoreState& state, const ColumnLayout& layout, Timestamp timestamp)
      : state_(state), timestamp_(timestamp), reverts_(layout) {}

  /// Moves to `block` and returns its row count at the timestamp. May release `lock` meanwhile.
  Result<size_t> open_block(StoreLock& lock, Block& block);
  Block& get_block() const { return *block_; }

  // These take the store's mutex.

  /// The page may have further rows, which were appended after the timestamp.
  Result<Page> read_page(const ColumnInfo& column);
  /// Returns the cells that have changed since the timestamp.
  Result<const RevertSet*> read_changes();

 private:
  /// Adds the undo records that were written since the last call. May release `lock`.
  Result<void> update_reverts(StoreLock& lock);
  Result<void> add_records(std::string_view records, Timestamp after);

  StoreState& state_;
  const Timestamp timestamp_;
  Block* block_ = nullptr;
  RevertSet reverts_;
  /// reverts_ has every record in (timestamp_, complete_through_].
  Timestamp complete_through_;
  /// The version of the block's undo log at the last update, if there was one.
  std::optional<uint64_t> undo_version_;
  std::vector<UndoChunk> chunks_;
  std::vector<UndoRecord> records_;
};

}  // namespace nyala::storage
