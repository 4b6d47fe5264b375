// A BlockDirectory over the rows of a test table.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "exec/block_directory.h"
#include "exec/testing/random_table.h"

namespace nyala::testing {

/// How a table's rows form tablets, rowsets and blocks, and when those have changed.
struct BlockLayout {
  size_t block_row_count = 10;
  size_t rowset_block_count = 8;
  /// Rowsets are assigned to tablets in turn.
  size_t tablet_count = 1;
  Timestamp snapshot{1};
  /// By the block's index in the table. The other blocks have never changed.
  std::map<size_t, Timestamp> change_times;
  std::optional<ColumnId> indexed_column;
};

class TableDirectory final : public BlockDirectory {
 public:
  /// `table` and `layout` must outlive the directory.
  TableDirectory(const Table& table, const BlockLayout& layout, size_t tablet_index, uint64_t seed);

  Timestamp get_timestamp() const override { return layout_.snapshot; }
  std::span<const BlockRange> get_ranges() const override { return ranges_; }
  RowsetId get_rowset_id(uint32_t rowset_index) const override { return {rowset_index}; }
  BlockStatistics get_statistics(BlockRange range, ColumnId column,
                                 StringScratch& scratch) const override;
  void read_versions(BlockRange range, std::span<const ColumnId> columns,
                     std::span<BlockVersion> versions) const override;
  bool is_indexed(ColumnId column) const override { return column == layout_.indexed_column; }
  /// These two treat some blocks as a whole.
  bool search_index(uint32_t rowset_index, ColumnId column, std::span<const uint32_t> hashes,
                    IndexAccess access, IndexMatches& matches) const override;
  void copy_rows(std::span<const IndexedRow> rows, std::span<const ColumnId> columns,
                 ColumnBatch& batch, std::vector<BlockRange>& skipped_blocks) const override;
  std::unique_ptr<BlockCursor> open_cursor(BlockRange range, bool reads_all_keys) const override;

 private:
  std::span<const Row> get_rows(BlockRange range) const;

  const Table& table_;
  const BlockLayout& layout_;
  const uint64_t seed_;
  std::vector<BlockRange> ranges_;
};

}  // namespace nyala::testing
