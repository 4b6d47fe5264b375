// The saved part of a secondary index. docs/internals/formats/tablet-files.md specifies it.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/feature.h"
#include "common/ids.h"
#include "exec/block_directory.h"
#include "storage/cache/stored_page.h"
#include "storage/format/extent_buffer.h"

namespace nyala::storage {

/// Base runs have the row of each entry.
inline constexpr Feature kIndexedRowsFeature{.version = 7, .name = "row numbers in indexes"};
bool are_indexed_rows_enabled(Environment& environment);

/// The hash of a value, above the index of a block that has it, above its row there or kAnyRow.
using IndexEntry = uint64_t;
inline constexpr uint16_t kAnyRow = 0xffff;

constexpr IndexEntry make_index_entry(uint32_t hash, size_t block_index, size_t row = kAnyRow) {
  return IndexEntry{hash} << 24 | block_index << 16 | row;
}
constexpr uint32_t get_entry_hash(IndexEntry entry) { return static_cast<uint32_t>(entry >> 24); }
constexpr uint8_t get_entry_block(IndexEntry entry) { return static_cast<uint8_t>(entry >> 16); }
constexpr uint16_t get_entry_row(IndexEntry entry) { return static_cast<uint16_t>(entry); }

/// Sorted and distinct entries, in chunks by the leading bits of their hashes. The chunks directly
/// precede their table in its file.
struct IndexRun {
  /// A value with more rows in a block has one entry with kAnyRow.
  static constexpr size_t kMaxRowsPerBlock = 6;

  size_t get_entry_bytes() const { return has_rows ? 7 : 5; }
  uint64_t get_size_bytes() const {
    return chunk_table.size + uint64_t{entry_count} * get_entry_bytes();
  }

  /// Absent if there is no entry.
  Extent chunk_table;
  uint32_t entry_count = 0;
  /// If false, every entry has kAnyRow.
  bool has_rows = false;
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

/// The bytes of a chunk, as its file has them.
struct ChunkView {
  ChunkView(const IndexRun& run, const ChunkLocation& location, const char* bytes)
      : bytes(bytes), entry_count(location.entry_count), has_rows(run.has_rows) {}

  const char* get_hash_address(size_t index) const { return bytes + index * sizeof(uint32_t); }
  /// The block index, and then the row if the run has rows.
  const char* get_position_address(size_t index) const {
    return get_hash_address(entry_count) + index * (has_rows ? 3 : 1);
  }
  IndexEntry read_entry(size_t index) const;
  /// Adds the entries of `hash`, which belongs to this chunk, one of `chunk_count`.
  void search_hash(uint32_t hash, size_t chunk_count, uint32_t rowset_index,
                   IndexMatches& matches) const;

  const char* bytes;
  size_t entry_count;
  bool has_rows;
};

// These block. Errors: kCorruption, kIoError, and resource errors of the writer.

/// Sorts `entries` and removes their duplicates first. Unless `has_rows`, it ignores their rows.
Result<IndexRun> write_index_run(DataFileWriter& writer, std::vector<IndexEntry>& entries,
                                 bool has_rows);
/// Requires a run with an entry.
Result<std::vector<ChunkLocation>> read_chunk_table(const IndexRun& run);
/// Appends the entries of `run` to `entries`.
Result<void> read_index_run(const IndexRun& run, std::vector<IndexEntry>& entries);

/// These two omit IndexRun::has_rows.
void write_stored_index(ByteWriter& writer, const StoredIndex& index);
/// Marks `reader` failed on malformed input.
StoredIndex read_stored_index(ByteReader& reader, const FileMap& files);
/// False if the chunks of `run` cannot precede its table.
bool is_valid_run(const IndexRun& run);

}  // namespace nyala::storage
