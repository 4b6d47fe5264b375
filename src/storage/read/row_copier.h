// Copies single rows of a snapshot from the pages that are in memory.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "common/data/column_batch.h"
#include "storage/read/snapshot.h"

namespace nyala::storage {

/// Implements BlockDirectory::copy_rows and prefetch_rows. It leaves every block that would need
/// undo to a cursor, and most of those that would need a file.
class RowCopier {
 public:
  /// `snapshot` must outlive this object.
  RowCopier(const Snapshot& snapshot, std::span<const ColumnId> column_ids);

  void prefetch_rows(size_t depth, std::span<const IndexedRow> rows) const;
  /// `key_ranges` are those of a RowSelection.
  void copy_rows(std::span<const IndexedRow> rows, std::span<const KeyRange> key_ranges,
                 ColumnBatch& batch, std::vector<BlockRange>& skipped_blocks) const;

 private:
  // These require the store's mutex.
  /// Returns null if the block's rowset is not loaded.
  Block* find_block(IndexedRow position) const;
  /// True if the block has slots, and its latest rows, columns and deletion flags are the
  /// snapshot's.
  bool is_current(const Block& block) const;
  /// Returns true if the block is current and has those pages. May release `lock` to load them.
  bool prepare_pages(StoreLock& lock, Rowset& rowset, Block& block) const;
  /// Returns the size of the strings that it has appended.
  size_t append_row(Block& block, size_t row, ColumnBatch& batch) const;

  const Snapshot& snapshot_;
  /// Those of the columns that the snapshot has.
  absl::InlinedVector<const ColumnInfo*, 16> columns_;
  bool has_all_columns_ = true;
};

}  // namespace nyala::storage
