// The implementation of BlockDirectory.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "exec/block_directory.h"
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
  BlockSet find_indexed_blocks(uint32_t rowset_index, ColumnId column,
                               std::span<const uint32_t> hashes) const override;
  std::unique_ptr<BlockCursor> open_cursor(BlockRange range, bool reads_all_keys) const override;

 private:
  Rowset& get_rowset(uint32_t rowset_index) const {
    return *snapshot_->version->get_rowsets()[rowset_index];
  }
  /// Requires the store's mutex.
  void add_selected_blocks(uint32_t rowset_index);

  const std::shared_ptr<const Snapshot> snapshot_;
  const RowSelection selection_;
  absl::InlinedVector<BlockRange, 8> ranges_;
};

}  // namespace nyala::storage
