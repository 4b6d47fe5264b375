// The implementation of BlockDirectory.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "exec/block_directory.h"
#include "storage/read/block_changes.h"
#include "storage/read/snapshot.h"

namespace nyala::storage {

class SnapshotDirectory final : public BlockDirectory {
 public:
  SnapshotDirectory(std::shared_ptr<const Snapshot> snapshot, const RowSelection& selection);

  Timestamp get_timestamp() const override { return snapshot_->timestamp; }
  std::span<const BlockRange> get_ranges() const override { return ranges_; }
  RowsetId get_rowset_id(uint32_t rowset_index) const override;
  BlockStatistics get_statistics(BlockRange range, ColumnId column,
                                 StringScratch& scratch) const override;
  void read_versions(BlockRange range, std::span<const ColumnId> columns,
                     std::span<BlockVersion> versions) const override;
  bool is_indexed(ColumnId column) const override;
  bool search_index(uint32_t rowset_index, ColumnId column, std::span<const uint32_t> hashes,
                    IndexAccess access, IndexMatches& matches) const override;
  void prefetch_index(std::span<const BlockRange> ranges, ColumnId column,
                      std::span<const uint32_t> hashes) const override;
  void copy_rows(std::span<const IndexedRow> rows, std::span<const ColumnId> columns,
                 ColumnBatch& batch, std::vector<BlockRange>& skipped_blocks) const override;
  void prefetch_rows(size_t depth, std::span<const IndexedRow> rows,
                     std::span<const ColumnId> columns) const override;
  std::unique_ptr<BlockCursor> open_cursor(BlockRange range, bool reads_all_keys) const override;

  const Snapshot& get_snapshot() const { return *snapshot_; }
  const std::shared_ptr<const ColumnLayout>& get_layout() const { return snapshot_->layout; }
  size_t get_block_string_bytes() const { return snapshot_->get_block_string_bytes(); }
  size_t get_rowset_count() const { return snapshot_->version->get_rowsets().size(); }
  /// No write after this, up to the snapshot, has changed a rowset.
  Timestamp get_last_write_time() const { return last_write_time_; }
  /// See read_block_changes.
  Result<void> read_changes(uint32_t rowset_index, uint32_t block_index, Timestamp origin,
                            RowChanges& changes) const {
    return read_block_changes(*snapshot_, get_rowset(rowset_index), block_index, origin, changes);
  }

  /// Removes `blocks` from the ranges, and returns those that the ranges had. Not thread-safe.
  BlockSet remove_blocks(uint32_t rowset_index, const BlockSet& blocks);

 private:
  Rowset& get_rowset(uint32_t rowset_index) const {
    return *snapshot_->version->get_rowsets()[rowset_index];
  }
  /// Requires the store's mutex.
  void add_selected_blocks(uint32_t rowset_index);

  const std::shared_ptr<const Snapshot> snapshot_;
  const RowSelection selection_;
  absl::InlinedVector<BlockRange, 8> ranges_;
  Timestamp last_write_time_;
};

}  // namespace nyala::storage
