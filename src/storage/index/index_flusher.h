// Builds, updates and drops the secondary indexes of rowsets, as a part of a flush.
#pragma once

#include <memory>
#include <vector>

#include "storage/format/manifest.h"
#include "storage/history/undo_flusher.h"
#include "storage/store_state.h"

namespace nyala::storage {

/// Reads blocks as a snapshot does, so the writer continues meanwhile.
class IndexFlusher {
 public:
  IndexFlusher(StoreState& state, const FlushTarget& target) : state_(state), target_(target) {}

  /// Sets directory.indexes, and returns true if they differ from those of `rowset`. `entry` and
  /// directory.blocks are what the flush saves of the rowset.
  Result<bool> flush_indexes(const Rowset& rowset, const RowsetEntry& entry,
                             RowsetDirectory& directory);
  /// Returns true if an index was left for a later flush to build.
  bool has_postponed_index() const { return has_postponed_index_; }

 private:
  /// `previous` may be null. `blocks` are those that the index must cover.
  Result<std::shared_ptr<const StoredIndex>> flush_index(
      const Rowset& rowset, std::span<const std::shared_ptr<const StoredBlock>> blocks,
      const ColumnInfo& column, std::shared_ptr<const StoredIndex> previous);
  // These append to entries_.
  void add_changed_values(const Rowset& rowset, size_t block_index, const StoredBlock& stored,
                          const ColumnInfo& column);
  Result<void> add_page_values(const Rowset& rowset, size_t block_index, const ColumnInfo& column);

  StoreState& state_;
  const FlushTarget& target_;
  std::vector<IndexEntry> entries_;
  MemoryCharge working_memory_{state_.context.working_memory};
  size_t new_index_count_ = 0;
  bool has_postponed_index_ = false;
};

}  // namespace nyala::storage
