// The base of a BlockDirectory that changes some methods of another.
#pragma once

#include <memory>

#include "exec/block_directory.h"

namespace nyala::exec {

class ForwardingDirectory : public BlockDirectory {
 public:
  explicit ForwardingDirectory(std::unique_ptr<BlockDirectory> directory)
      : directory_(std::move(directory)) {}

  Timestamp get_timestamp() const override { return directory_->get_timestamp(); }
  std::span<const BlockRange> get_ranges() const override { return directory_->get_ranges(); }
  RowsetId get_rowset_id(uint32_t rowset_index) const override {
    return directory_->get_rowset_id(rowset_index);
  }
  BlockStatistics get_statistics(BlockRange range, ColumnId column,
                                 StringScratch& scratch) const override {
    return directory_->get_statistics(range, column, scratch);
  }
  void read_versions(BlockRange range, std::span<const ColumnId> columns,
                     std::span<BlockVersion> versions) const override {
    directory_->read_versions(range, columns, versions);
  }
  bool is_indexed(ColumnId column) const override { return directory_->is_indexed(column); }
  bool search_index(uint32_t rowset_index, ColumnId column, std::span<const uint32_t> hashes,
                    IndexAccess access, IndexMatches& matches) const override {
    return directory_->search_index(rowset_index, column, hashes, access, matches);
  }
  std::unique_ptr<BlockCursor> open_cursor(BlockRange range, bool reads_all_keys) const override {
    return directory_->open_cursor(range, reads_all_keys);
  }

 private:
  const std::unique_ptr<BlockDirectory> directory_;
};

}  // namespace nyala::exec
