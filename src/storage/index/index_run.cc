#include "storage/index/index_run.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "common/version_gate.h"

namespace nyala::storage {
namespace {

/// The mean chunk has between half of this and this, so that a lookup reads at most about 7 KiB.
constexpr size_t kChunkEntryCount = 1024;
constexpr size_t kChunkTableRowBytes = 2 * sizeof(uint32_t);
constexpr size_t kHashesPerCacheLine = 16;

void encode_chunk(const IndexRun& run, std::span<const IndexEntry> entries, std::string& chunk) {
  chunk.resize(entries.size() * run.get_entry_bytes());
  char* position = chunk.data() + entries.size() * sizeof(uint32_t);
  for (size_t index = 0; index < entries.size(); ++index) {
    const uint32_t hash = get_entry_hash(entries[index]);
    std::memcpy(chunk.data() + index * sizeof hash, &hash, sizeof hash);
    *position++ = static_cast<char>(get_entry_block(entries[index]));
    if (!run.has_rows) continue;
    const uint16_t row = get_entry_row(entries[index]);
    std::memcpy(position, &row, sizeof row);
    position += sizeof row;
  }
}

/// Replaces the sorted entries of one hash and block by one with kAnyRow, if they have that or more
/// than `max_row_count` rows.
void collapse_rows(std::vector<IndexEntry>& entries, size_t max_row_count) {
  auto output = entries.begin();
  for (auto begin = entries.begin(); begin != entries.end();) {
    const IndexEntry whole_block = *begin | kAnyRow;
    const auto end =
        std::find_if(begin, entries.end(), [&](IndexEntry entry) { return entry > whole_block; });
    if (end[-1] == whole_block || std::cmp_greater(end - begin, max_row_count)) {
      *output++ = whole_block;
      begin = end;
    }
    while (begin != end) *output++ = *begin++;
  }
  entries.erase(output, entries.end());
}

}  // namespace

bool are_indexed_rows_enabled(Environment& environment) {
  return environment.get_version_gate().is_feature_enabled(kIndexedRowsFeature);
}

Extent get_chunk_extent(const IndexRun& run, const ChunkLocation& chunk) {
  const uint64_t distance = uint64_t{run.entry_count - chunk.first_entry} * run.get_entry_bytes();
  return {run.chunk_table.file, run.chunk_table.offset - distance,
          static_cast<uint32_t>(chunk.entry_count * run.get_entry_bytes()), chunk.checksum};
}

IndexEntry ChunkView::read_entry(size_t index) const {
  const char* position = get_position_address(index);
  // Ignores the high bits, so that the index is valid in a BlockSet whatever the file holds.
  return make_index_entry(load_unaligned<uint32_t>(get_hash_address(index)),
                          static_cast<uint8_t>(*position) % BlockSet().size(),
                          has_rows ? load_unaligned<uint16_t>(position + 1) : kAnyRow);
}

void ChunkView::search_hash(uint32_t hash, size_t chunk_count, uint32_t rowset_index,
                            IndexMatches& matches) const {
  const auto read_hash = [&](size_t index) {
    return load_unaligned<uint32_t>(get_hash_address(index));
  };
  size_t index = estimate_entry_index(hash, chunk_count, entry_count);
  while (index + kHashesPerCacheLine <= entry_count &&
         read_hash(index + kHashesPerCacheLine - 1) < hash) {
    index += kHashesPerCacheLine;
  }
  while (index != 0 && read_hash(index - 1) >= hash) index -= std::min(index, kHashesPerCacheLine);
  // The first entry of `hash` is now within a cache line. Counting has no branch to mispredict.
  if (index + kHashesPerCacheLine <= entry_count) {
    uint32_t lower_count = 0;
    for (size_t offset = 0; offset < kHashesPerCacheLine; ++offset) {
      lower_count += read_hash(index + offset) < hash ? 1 : 0;
    }
    index += lower_count;
  }
  while (index < entry_count && read_hash(index) < hash) ++index;
  for (; index < entry_count && read_hash(index) == hash; ++index) {
    const IndexEntry entry = read_entry(index);
    if (get_entry_row(entry) == kAnyRow) {
      matches.whole_blocks.set(get_entry_block(entry));
    } else {
      matches.rows.push_back({rowset_index, get_entry_block(entry), get_entry_row(entry)});
    }
  }
}

Result<IndexRun> write_index_run(DataFileWriter& writer, std::vector<IndexEntry>& entries,
                                 bool has_rows) {
  if (entries.empty()) return IndexRun();
  hwy::VQSort(entries.data(), entries.size(), hwy::SortAscending());
  entries.erase(std::ranges::unique(entries).begin(), entries.end());
  collapse_rows(entries, has_rows ? IndexRun::kMaxRowsPerBlock : 0);
  IndexRun run{.entry_count = static_cast<uint32_t>(entries.size()), .has_rows = has_rows};
  const size_t chunk_count = std::bit_ceil((entries.size() - 1) / kChunkEntryCount + 1);
  std::string table;
  ByteWriter table_writer(table);
  std::string chunk;
  auto begin = entries.begin();
  for (size_t chunk_index = 0; chunk_index < chunk_count; ++chunk_index) {
    const auto end = std::partition_point(begin, entries.end(), [&](IndexEntry entry) {
      return get_chunk_index(get_entry_hash(entry), chunk_count) == chunk_index;
    });
    encode_chunk(run, {begin, end}, chunk);
    ASSIGN_OR_RETURN(const Extent extent, writer.append_extent(chunk));
    table_writer.write_fixed(static_cast<uint32_t>(end - begin));
    table_writer.write_fixed(extent.checksum);
    begin = end;
  }
  ASSIGN_OR_RETURN(run.chunk_table, writer.append_extent(table));
  return run;
}

Result<std::vector<ChunkLocation>> read_chunk_table(const IndexRun& run) {
  ASSIGN_OR_RETURN(const std::string table, run.chunk_table.read_contents());
  ByteReader reader(table);
  std::vector<ChunkLocation> chunks(table.size() / kChunkTableRowBytes);
  uint64_t entry_count = 0;
  for (ChunkLocation& chunk : chunks) {
    chunk = {static_cast<uint32_t>(entry_count), reader.read_fixed<uint32_t>(),
             reader.read_fixed<uint32_t>()};
    entry_count += chunk.entry_count;
  }
  if (!reader.is_at_end() || !std::has_single_bit(chunks.size()) ||
      entry_count != run.entry_count) {
    return make_error(ErrorCode::kCorruption,
                      "read_chunk_table: malformed table: path={} offset={}",
                      run.chunk_table.file->path, run.chunk_table.offset);
  }
  return chunks;
}

Result<void> read_index_run(const IndexRun& run, std::vector<IndexEntry>& entries) {
  if (run.entry_count == 0) return {};
  ASSIGN_OR_RETURN(const std::vector<ChunkLocation> chunks, read_chunk_table(run));
  const Extent whole = get_chunk_extent(run, {0, run.entry_count});
  ASSIGN_OR_RETURN(const std::string bytes, whole.file->read_range(whole.offset, whole.size));
  entries.reserve(entries.size() + run.entry_count);
  for (const ChunkLocation& location : chunks) {
    const Extent extent = get_chunk_extent(run, location);
    const auto contents = std::string_view(bytes).substr(extent.offset - whole.offset, extent.size);
    RETURN_IF_ERROR(extent.verify_contents(contents));
    const ChunkView chunk(run, location, contents.data());
    for (size_t index = 0; index < location.entry_count; ++index) {
      entries.push_back(chunk.read_entry(index));
    }
  }
  return {};
}

bool is_valid_run(const IndexRun& run) {
  const uint64_t chunk_bytes = uint64_t{run.entry_count} * run.get_entry_bytes();
  return !run.chunk_table == (run.entry_count == 0) && chunk_bytes <= run.chunk_table.offset &&
         chunk_bytes <= UINT32_MAX;
}

void write_stored_index(ByteWriter& writer, const StoredIndex& index) {
  writer.write_varint(index.column.value);
  writer.write_varint(index.horizon.value);
  writer.write_varint(index.delta_cost);
  for (const IndexRun* run : {&index.base, &index.delta}) {
    write_extent(writer, run->chunk_table);
    writer.write_varint(run->entry_count);
  }
}

StoredIndex read_stored_index(ByteReader& reader, const FileMap& files) {
  StoredIndex index{{read_uint32(reader)}, read_timestamp(reader), reader.read_varint()};
  for (IndexRun* run : {&index.base, &index.delta}) {
    *run = {read_extent(reader, files), read_uint32(reader)};
    if (!is_valid_run(*run)) reader.mark_failed();
  }
  return index;
}

}  // namespace nyala::storage
