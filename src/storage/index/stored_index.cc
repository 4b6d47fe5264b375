#include "storage/index/stored_index.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "storage/format/integer_codec.h"

namespace nyala::storage {
namespace {

/// About 6 KiB on disk, and 0.02 bytes of memory per entry.
constexpr size_t kMaxChunkEntryCount = 2048;

}  // namespace

Result<std::vector<IndexEntry>> IndexChunk::read_entries() const {
  ASSIGN_OR_RETURN(const std::string contents, extent.read_contents());
  ByteReader reader(contents);
  const uint64_t entry_count = reader.read_varint();
  std::vector<IndexEntry> entries(std::min<uint64_t>(entry_count, kMaxChunkEntryCount));
  auto entry = static_cast<uint64_t>(first_entry);
  PackedIntegers(reader, entries.size()).unpack_values(entries.data(), [&](int64_t difference) {
    return static_cast<IndexEntry>(entry += difference);
  });
  if (reader.has_failed() || !reader.is_at_end() || entries.size() != entry_count) {
    return make_error(ErrorCode::kCorruption,
                      "read_entries: malformed index chunk: path={} offset={}", extent.file->path,
                      extent.offset);
  }
  return entries;
}

Result<IndexRun> write_index_run(DataFileWriter& writer, std::vector<IndexEntry>& entries) {
  hwy::VQSort(entries.data(), entries.size(), hwy::SortAscending());
  entries.erase(std::ranges::unique(entries).begin(), entries.end());
  IndexRun run;
  std::vector<int64_t> differences;
  for (const auto chunk : std::views::chunk(entries, kMaxChunkEntryCount)) {
    differences.resize(chunk.size());
    std::adjacent_difference(chunk.begin(), chunk.end(), differences.begin());
    differences.front() = 0;
    std::string encoded;
    ByteWriter output(encoded);
    output.write_varint(differences.size());
    write_integers(output, differences);
    ASSIGN_OR_RETURN(Extent extent, writer.append_extent(encoded));
    run.push_back({chunk.front(), std::move(extent)});
  }
  return run;
}

std::shared_ptr<const StoredIndex> find_stored_index(const StoredIndexList& indexes,
                                                     ColumnId column) {
  const auto index = std::ranges::find(indexes, column, &StoredIndex::column);
  return index == indexes.end() ? nullptr : *index;
}

void write_stored_index(ByteWriter& writer, const StoredIndex& index) {
  writer.write_varint(index.column.value);
  writer.write_varint(index.block_count);
  writer.write_varint(index.horizon.value);
  writer.write_varint(index.delta_cost);
  for (const IndexRun* run : {&index.base, &index.delta}) {
    writer.write_varint(run->size());
    for (const IndexChunk& chunk : *run) {
      writer.write_varint(chunk.first_entry);
      write_extent(writer, chunk.extent);
    }
  }
}

StoredIndex read_stored_index(ByteReader& reader, const FileMap& files) {
  StoredIndex index{
      {read_uint32(reader)}, read_uint32(reader), read_timestamp(reader), reader.read_varint()};
  for (IndexRun* run : {&index.base, &index.delta}) {
    run->resize(reader.read_count());
    for (IndexChunk& chunk : *run) {
      chunk = {static_cast<IndexEntry>(reader.read_varint()), read_extent(reader, files)};
      if (!chunk.extent) reader.mark_failed();
    }
  }
  return index;
}

}  // namespace nyala::storage
