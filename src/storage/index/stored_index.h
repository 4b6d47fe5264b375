// The saved part of a secondary index: for one column of one rowset, the blocks that have each
// value. See journal/secondary-indexes.md.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "storage/cache/stored_page.h"
#include "storage/write/key_index.h"

namespace nyala::storage {

/// The hash of a value above the index of a block that has it.
using IndexEntry = int64_t;
inline constexpr int kBlockIndexBits = 7;
static_assert(KeyIndex::kMaxBlockCount == size_t{1} << kBlockIndexBits);

constexpr IndexEntry make_index_entry(uint32_t hash, size_t block_index) {
  return IndexEntry{hash} << kBlockIndexBits | static_cast<IndexEntry>(block_index);
}
constexpr uint32_t get_entry_hash(IndexEntry entry) { return entry >> kBlockIndexBits; }
constexpr size_t get_entry_block(IndexEntry entry) {
  return entry & (KeyIndex::kMaxBlockCount - 1);
}

/// Consecutive entries of a run: what a lookup reads at once.
struct IndexChunk {
  /// Blocks. Errors: kCorruption, kIoError.
  Result<std::vector<IndexEntry>> read_entries() const;

  IndexEntry first_entry = 0;
  Extent extent;
};

/// Sorted and distinct entries.
using IndexRun = std::vector<IndexChunk>;

/// Sorts `entries` and removes their duplicates first.
Result<IndexRun> write_index_run(DataFileWriter& writer, std::vector<IndexEntry>& entries);

/// Immutable once it is shared.
/// Invariant: for each of the first block_count blocks, every value that the column has had at or
/// after `horizon` has an entry in `base` or `delta`, or is in the block's ChangedValues.
struct StoredIndex {
  size_t get_size_bytes() const {
    return sizeof(StoredIndex) + (base.size() + delta.size()) * sizeof(IndexChunk);
  }
  /// Calls `visit(extent)` for every chunk.
  template <class Visit>
  void visit_extents(Visit visit) const {
    for (const IndexRun* run : {&base, &delta}) {
      for (const IndexChunk& chunk : *run) visit(chunk.extent);
    }
  }

  ColumnId column;
  uint32_t block_count = 0;
  Timestamp horizon;
  /// The changed values since the base, plus the entries of all deltas that were written over it.
  uint64_t delta_cost = 0;
  IndexRun base;
  IndexRun delta;
};

/// At most one per column.
using StoredIndexList = std::vector<std::shared_ptr<const StoredIndex>>;

/// Returns null if there is none.
std::shared_ptr<const StoredIndex> find_stored_index(const StoredIndexList& indexes,
                                                     ColumnId column);
void write_stored_index(ByteWriter& writer, const StoredIndex& index);
/// Marks `reader` failed on malformed input.
StoredIndex read_stored_index(ByteReader& reader, const FileMap& files);

}  // namespace nyala::storage
