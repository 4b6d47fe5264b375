// What storage tells a scan about its blocks before any of them is opened.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "exec/block_cursor.h"
#include "exec/index_matches.h"

namespace nyala {

/// Consecutive blocks of one rowset.
struct BlockRange {
  uint32_t get_block_count() const { return end_block - first_block; }

  uint32_t rowset_index = 0;
  uint32_t first_block = 0;
  uint32_t end_block = 0;
};

inline BlockRange get_block_range(IndexedRow position) {
  return {position.rowset_index, position.block_index, position.block_index + 1U};
}

struct ColumnBatch;

enum class IndexAccess : uint8_t { kCachedOnly, kMayBlock };

/// Unique in the process. Under one ID, a block index always denotes the same block, and a column
/// ID the same type and default value.
struct RowsetId {
  uint64_t rowset = 0;
  uint64_t layout = 0;

  friend bool operator==(const RowsetId&, const RowsetId&) = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const RowsetId& id) {
    return Hash::combine(std::move(hash), id.rowset, id.layout);
  }
};

struct BlockVersion {
  /// No write after this has added or deleted a row, or changed one of the requested columns.
  /// So all snapshots from this timestamp on, whose writes have been applied, read the same values.
  Timestamp changed_at;
  /// The latest count, with deleted rows.
  uint32_t row_count = 0;
};

/// The blocks of a tablet at one snapshot. Thread-safe. Only searches of indexes and copy_rows read
/// files.
class BlockDirectory {
 public:
  /// Holds the bytes of the bounds of a kBytes column.
  using StringScratch = std::array<char, 16>;

  virtual ~BlockDirectory() = default;

  /// The snapshot, on the scale of BlockVersion::changed_at.
  virtual Timestamp get_timestamp() const = 0;
  /// Disjoint ranges with every row of the selected keys, roughly from the oldest to the newest.
  /// The other methods take these ranges, or parts of them that are not empty.
  virtual std::span<const BlockRange> get_ranges() const = 0;
  virtual RowsetId get_rowset_id(uint32_t rowset_index) const = 0;

  virtual BlockStatistics get_statistics(BlockRange range, ColumnId column,
                                         StringScratch& scratch) const = 0;
  /// Stores one element per block of `range`.
  virtual void read_versions(BlockRange range, std::span<const ColumnId> columns,
                             std::span<BlockVersion> versions) const = 0;
  virtual bool is_indexed(ColumnId /*column*/) const { return false; }
  /// Sets `matches` for the values of an indexed `column` that have one of the sorted `hashes`,
  /// which come from hash_indexed_value. An unreadable index gives all blocks. So does one that
  /// needs a file despite kCachedOnly, and only then is the result false.
  virtual bool search_index(uint32_t /*rowset_index*/, ColumnId /*column*/,
                            std::span<const uint32_t> /*hashes*/, IndexAccess /*access*/,
                            IndexMatches& matches) const {
    matches.assign_blocks(~BlockSet());
    return true;
  }
  /// Returns the blocks of the matches of search_index.
  BlockSet find_indexed_blocks(uint32_t rowset_index, ColumnId column,
                               std::span<const uint32_t> hashes) const {
    IndexMatches matches;
    search_index(rowset_index, column, hashes, IndexAccess::kMayBlock, matches);
    return matches.get_all_blocks();
  }
  /// A hint that search_index follows for the rowsets of `ranges`.
  virtual void prefetch_index(std::span<const BlockRange> /*ranges*/, ColumnId /*column*/,
                              std::span<const uint32_t> /*hashes*/) const {}

  /// Appends `columns` of the visible ones of the sorted `rows` to `batch`. It may skip a block
  /// whose cells are not in memory as they are at the snapshot, or that would make `batch` large,
  /// and appends that to `skipped_blocks`.
  virtual void copy_rows(std::span<const IndexedRow> rows, std::span<const ColumnId> /*columns*/,
                         ColumnBatch& /*batch*/, std::vector<BlockRange>& skipped_blocks) const {
    for (size_t index = 0; index < rows.size(); ++index) {
      if (index == 0 || !rows[index].is_in_block_of(rows[index - 1])) {
        skipped_blocks.push_back(get_block_range(rows[index]));
      }
    }
  }
  /// A hint that copy_rows follows. It reaches a cell through a chain of dependent loads, of which
  /// this prefetches number `depth`, below kRowDepthCount. Call it for all directories at depth 0,
  /// then at depth 1 and so on, so that their cache misses overlap.
  virtual void prefetch_rows(size_t /*depth*/, std::span<const IndexedRow> /*rows*/,
                             std::span<const ColumnId> /*columns*/) const {}
  static constexpr size_t kRowDepthCount = 4;

  /// If `reads_all_keys`, the cursor ignores the selection's keys. It must not outlive this object.
  virtual std::unique_ptr<BlockCursor> open_cursor(BlockRange range, bool reads_all_keys) const = 0;
};

}  // namespace nyala
