// Builds and updates the secondary indexes of rowsets, as a part of a flush.
#pragma once

#include <vector>

#include "storage/maintenance/rowset_flusher.h"

namespace nyala::storage {

/// Reads blocks as a snapshot does, so the writer continues meanwhile. Requires being the
/// maintenance operation.
class IndexFlusher {
 public:
  IndexFlusher(StoreState& state, const FlushTarget& target) : state_(state), target_(target) {}

  /// Sets FlushedIndex::stored and flushed.entry.indexes. Call it after
  /// RowsetFlusher::flush_rowset.
  Result<void> flush_indexes(FlushedRowset& flushed);

 private:
  /// Returns the index of the values at the flush's timestamp.
  Result<StoredIndex> build_index(const FlushedRowset& flushed, const ColumnInfo& column);
  /// Returns the complete index `changed` with its unsaved entries.
  Result<StoredIndex> update_index(const FlushedRowset& flushed, const FlushedIndex& changed);
  /// Writes and clears entries_.
  Result<IndexRun> write_entries(bool has_rows);
  /// Copies `run` to the flush's file if its own file is being emptied.
  Result<void> move_run(IndexRun& run);

  StoreState& state_;
  const FlushTarget& target_;
  std::vector<IndexEntry> entries_;
  MemoryCharge working_memory_{state_.context.working_memory};
  /// Of the indexes that were incomplete.
  size_t built_index_count_ = 0;
};

}  // namespace nyala::storage
