// What storage tells a scan about its blocks before any of them is opened.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <memory>
#include <span>

#include "exec/block_cursor.h"

namespace nyala {

/// Consecutive blocks of one rowset.
struct BlockRange {
  uint32_t get_block_count() const { return end_block - first_block; }

  uint32_t rowset_index = 0;
  uint32_t first_block = 0;
  uint32_t end_block = 0;
};

/// By block index within a rowset.
using BlockSet = std::bitset<128>;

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

/// The blocks of a tablet at one snapshot. Thread-safe. Only find_indexed_blocks reads files.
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
  /// Returns a superset of the blocks in which an indexed `column` has a value with one of the
  /// sorted `hashes`, which come from hash_indexed_value. An unreadable index gives all blocks.
  virtual BlockSet find_indexed_blocks(uint32_t /*rowset_index*/, ColumnId /*column*/,
                                       std::span<const uint32_t> /*hashes*/) const {
    return ~BlockSet();
  }
  /// A hint that find_indexed_blocks follows for all rowsets. It reads no file.
  virtual void prefetch_index(ColumnId /*column*/, uint32_t /*hash*/) const {}
  /// If `reads_all_keys`, the cursor ignores the selection's keys. It must not outlive this object.
  virtual std::unique_ptr<BlockCursor> open_cursor(BlockRange range, bool reads_all_keys) const = 0;
};

}  // namespace nyala
