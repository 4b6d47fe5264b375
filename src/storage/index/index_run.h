// The saved part of a secondary index. docs/internals/formats/tablet-files.md specifies it.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"
#include "exec/block_directory.h"
#include "storage/cache/stored_page.h"
#include "storage/format/extent_buffer.h"

namespace nyala::storage {

/// The hash of a value, above the index of a block that has it.
using IndexEntry = uint64_t;

constexpr IndexEntry make_index_entry(uint32_t hash, size_t block_index) {
  return IndexEntry{hash} << 8 | block_index;
}
constexpr uint32_t get_entry_hash(IndexEntry entry) { return static_cast<uint32_t>(entry >> 8); }
constexpr uint8_t get_entry_block(IndexEntry entry) { return static_cast<uint8_t>(entry); }

/// Sorted and distinct entries, in chunks by the leading bits of their hashes. The chunks directly
/// precede their table in its file.
struct IndexRun {
  static constexpr size_t kEntryBytes = 5;

  uint64_t get_size_bytes() const { return chunk_table.size + uint64_t{entry_count} * kEntryBytes; }

  /// Absent if there is no entry.
  Extent chunk_table;
  uint32_t entry_count = 0;
};

/// The index of one column of one rowset. See RowsetIndex for its invariant.
struct StoredIndex {
  ColumnId column;
  /// The values that were overwritten at or before this may have no entry.
  Timestamp horizon;
  /// The writes of the column since the base, plus the entries of all deltas written over it.
  uint64_t delta_cost = 0;
  IndexRun base;
  IndexRun delta;
};

/// Where a chunk is, relative to the first one.
struct ChunkLocation {
  uint32_t first_entry = 0;
  uint32_t entry_count = 0;
  uint32_t checksum = 0;
};

/// `chunk_count` is a power of two.
constexpr size_t get_chunk_index(uint32_t hash, size_t chunk_count) {
  return uint64_t{hash} * chunk_count >> 32;
}
/// Hashes are uniform, so this is usually within a cache line of the entries of `hash`.
constexpr size_t estimate_entry_index(uint32_t hash, size_t chunk_count, size_t entry_count) {
  return uint64_t{static_cast<uint32_t>(hash * chunk_count)} * entry_count >> 32;
}
Extent get_chunk_extent(const IndexRun& run, const ChunkLocation& chunk);
/// Adds the blocks that have `hash`, which belongs to `chunk`, one of `chunk_count`.
void search_chunk(std::string_view chunk, size_t chunk_count, uint32_t hash, BlockSet& blocks);

// These block. Errors: kCorruption, kIoError, and resource errors of the writer.

/// Sorts `entries` and removes their duplicates first.
Result<IndexRun> write_index_run(DataFileWriter& writer, std::vector<IndexEntry>& entries);
/// Requires a run with an entry.
Result<std::vector<ChunkLocation>> read_chunk_table(const IndexRun& run);
/// Appends the entries of `run` to `entries`.
Result<void> read_index_run(const IndexRun& run, std::vector<IndexEntry>& entries);

void write_stored_index(ByteWriter& writer, const StoredIndex& index);
/// Marks `reader` failed on malformed input.
StoredIndex read_stored_index(ByteReader& reader, const FileMap& files);

}  // namespace nyala::storage
