#include "storage/index/index_run.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>

namespace nyala::storage {
namespace {

/// The mean chunk has between half of this and this, so that a lookup reads at most about 5 KiB.
constexpr size_t kChunkEntryCount = 1024;
constexpr size_t kChunkTableRowBytes = 2 * sizeof(uint32_t);
constexpr size_t kHashesPerCacheLine = 16;

uint32_t read_hash(std::string_view chunk, size_t index) {
  return load_unaligned<uint32_t>(chunk.data() + index * sizeof(uint32_t));
}

/// Ignores the high bits, so that the result is valid in a BlockSet whatever the file holds.
size_t read_block_index(std::string_view chunk, size_t index) {
  const size_t entry_count = chunk.size() / IndexRun::kEntryBytes;
  return static_cast<uint8_t>(chunk[entry_count * sizeof(uint32_t) + index]) % BlockSet().size();
}

void encode_chunk(std::span<const IndexEntry> entries, std::string& chunk) {
  chunk.resize(entries.size() * IndexRun::kEntryBytes);
  char* const block_indexes = chunk.data() + entries.size() * sizeof(uint32_t);
  for (size_t index = 0; index < entries.size(); ++index) {
    const uint32_t hash = get_entry_hash(entries[index]);
    std::memcpy(chunk.data() + index * sizeof hash, &hash, sizeof hash);
    block_indexes[index] = static_cast<char>(get_entry_block(entries[index]));
  }
}

}  // namespace

Extent get_chunk_extent(const IndexRun& run, const ChunkLocation& chunk) {
  const uint64_t distance = uint64_t{run.entry_count - chunk.first_entry} * IndexRun::kEntryBytes;
  return {run.chunk_table.file, run.chunk_table.offset - distance,
          static_cast<uint32_t>(chunk.entry_count * IndexRun::kEntryBytes), chunk.checksum};
}

void search_chunk(std::string_view chunk, size_t chunk_count, uint32_t hash, BlockSet& blocks) {
  const size_t entry_count = chunk.size() / IndexRun::kEntryBytes;
  size_t index = estimate_entry_index(hash, chunk_count, entry_count);
  for (const size_t step : {kHashesPerCacheLine, size_t{1}}) {
    while (index + step <= entry_count && read_hash(chunk, index + step - 1) < hash) index += step;
    while (index >= step && read_hash(chunk, index - step) >= hash) index -= step;
  }
  for (; index < entry_count && read_hash(chunk, index) == hash; ++index) {
    blocks.set(read_block_index(chunk, index));
  }
}

Result<IndexRun> write_index_run(DataFileWriter& writer, std::vector<IndexEntry>& entries) {
  if (entries.empty()) return IndexRun();
  hwy::VQSort(entries.data(), entries.size(), hwy::SortAscending());
  entries.erase(std::ranges::unique(entries).begin(), entries.end());
  const size_t chunk_count = std::bit_ceil((entries.size() - 1) / kChunkEntryCount + 1);
  std::string table;
  ByteWriter table_writer(table);
  std::string chunk;
  auto begin = entries.begin();
  for (size_t chunk_index = 0; chunk_index < chunk_count; ++chunk_index) {
    const auto end = std::partition_point(begin, entries.end(), [&](IndexEntry entry) {
      return get_chunk_index(get_entry_hash(entry), chunk_count) == chunk_index;
    });
    encode_chunk({begin, end}, chunk);
    ASSIGN_OR_RETURN(const Extent extent, writer.append_extent(chunk));
    table_writer.write_fixed(static_cast<uint32_t>(end - begin));
    table_writer.write_fixed(extent.checksum);
    begin = end;
  }
  ASSIGN_OR_RETURN(Extent extent, writer.append_extent(table));
  return IndexRun{std::move(extent), static_cast<uint32_t>(entries.size())};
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
    const auto chunk = std::string_view(bytes).substr(extent.offset - whole.offset, extent.size);
    RETURN_IF_ERROR(extent.verify_contents(chunk));
    for (size_t index = 0; index < location.entry_count; ++index) {
      entries.push_back(make_index_entry(read_hash(chunk, index), read_block_index(chunk, index)));
    }
  }
  return {};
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
    const uint64_t chunk_bytes = uint64_t{run->entry_count} * IndexRun::kEntryBytes;
    if (!run->chunk_table != (run->entry_count == 0) || chunk_bytes > run->chunk_table.offset ||
        chunk_bytes > UINT32_MAX) {
      reader.mark_failed();
    }
  }
  return index;
}

}  // namespace nyala::storage
