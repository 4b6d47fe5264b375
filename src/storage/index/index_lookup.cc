#include "storage/index/index_lookup.h"

#include <algorithm>
#include <cstring>

namespace nyala::storage {
namespace {

/// A chunk that a lookup needs and the cache lacks.
struct MissingChunk {
  size_t chunk_index = 0;
  std::span<const uint32_t> hashes;
  Extent extent;
  /// Set if the cache admits it.
  std::unique_ptr<char[]> bytes;
};

/// Searches the cached chunks, and returns the others. Requires the chunk table and the mutex.
std::vector<MissingChunk> search_cached_chunks(const CachedRun& cached,
                                               std::span<const uint32_t> hashes, BlockSet& blocks) {
  std::vector<MissingChunk> missing_chunks;
  for (const uint32_t& hash : hashes) {
    const size_t chunk_index = get_chunk_index(hash, cached.chunks.size());
    const auto& [bytes, location] = cached.chunks[chunk_index];
    if (bytes != nullptr || location.entry_count == 0) {
      search_chunk({bytes.get(), location.entry_count * IndexRun::kEntryBytes},
                   cached.chunks.size(), hash, blocks);
    } else if (!missing_chunks.empty() && missing_chunks.back().chunk_index == chunk_index) {
      missing_chunks.back().hashes = {missing_chunks.back().hashes.data(), &hash + 1};
    } else {
      missing_chunks.push_back({chunk_index, {&hash, 1}, get_chunk_extent(cached.run, location)});
    }
  }
  return missing_chunks;
}

Result<void> search_missing_chunks(SharedContext& context, std::span<MissingChunk> chunks,
                                   size_t chunk_count, BlockSet& blocks) {
  context.evict_excess();
  context.metrics.index_chunk_reads.Increment(static_cast<double>(chunks.size()));
  ExtentBuffer buffer(context.working_memory);
  if (chunks.size() > 1) {
    std::vector<Extent> extents;
    for (const MissingChunk& chunk : chunks) extents.push_back(chunk.extent);
    RETURN_IF_ERROR(buffer.load_extents(extents, context.get_read_ahead_bytes()));
  }
  std::string scratch;
  for (MissingChunk& chunk : chunks) {
    ASSIGN_OR_RETURN(const std::string_view contents, buffer.read_contents(chunk.extent, scratch));
    for (const uint32_t hash : chunk.hashes) search_chunk(contents, chunk_count, hash, blocks);
    if (context.is_cache_full() && !context.draw_admission()) continue;
    chunk.bytes = std::make_unique_for_overwrite<char[]>(contents.size());
    std::memcpy(chunk.bytes.get(), contents.data(), contents.size());
  }
  return {};
}

/// On success, `cached` has its chunk table until `lock` is next released.
Result<void> load_chunk_table(StoreState& state, StoreLock& lock, CachedRun& cached) {
  if (!cached.chunks.empty()) return {};
  ASSIGN_OR_RETURN(const std::vector<ChunkLocation> locations, run_unlocked(lock, [&] {
                     state.context.evict_excess();
                     return read_chunk_table(cached.run);
                   }));
  if (!cached.chunks.empty()) return {};
  cached.chunks.reserve(locations.size());
  for (const ChunkLocation& location : locations) cached.chunks.push_back({nullptr, location});
  cached.charge.set_bytes(locations.size() * sizeof(CachedRun::Chunk));
  return {};
}

Result<void> search_run(StoreState& state, StoreLock& lock, CachedRun& cached,
                        std::span<const uint32_t> hashes, BlockSet& blocks) {
  RETURN_IF_ERROR(load_chunk_table(state, lock, cached));
  cached.usage.record_use();
  const size_t chunk_count = cached.chunks.size();
  std::vector<MissingChunk> missing_chunks = search_cached_chunks(cached, hashes, blocks);
  if (missing_chunks.empty()) return {};
  RETURN_IF_ERROR(run_unlocked(lock, [&] {
    return search_missing_chunks(state.context, missing_chunks, chunk_count, blocks);
  }));
  // The table may have been evicted meanwhile.
  if (cached.chunks.empty()) return {};
  for (MissingChunk& chunk : missing_chunks) {
    std::unique_ptr<char[]>& bytes = cached.chunks[chunk.chunk_index].bytes;
    if (chunk.bytes == nullptr || bytes != nullptr) continue;
    bytes = std::move(chunk.bytes);
    cached.charge.set_bytes(cached.charge.get_bytes() + get_allocation_size(chunk.extent.size));
  }
  return {};
}

}  // namespace

Result<BlockSet> find_candidate_blocks(StoreState& state, const Rowset& rowset, ColumnId column,
                                       Timestamp timestamp, std::span<const uint32_t> hashes) {
  StoreLock lock(state.mutex);
  const RowsetIndex* index = rowset.indexes.find_index(column);
  if (index == nullptr || !index->is_complete() || timestamp < index->get_horizon()) {
    return ~BlockSet();
  }
  // One hold of the mutex reads the unsaved entries and the runs, because a flush moves entries.
  BlockSet blocks;
  for (const uint32_t hash : hashes) index->find_unsaved_blocks(hash, blocks);
  const std::array runs = {index->get_base(), index->get_delta()};
  for (const std::shared_ptr<CachedRun>& cached : runs) {
    if (cached != nullptr) RETURN_IF_ERROR(search_run(state, lock, *cached, hashes, blocks));
  }
  return blocks;
}

void prefetch_index_entries(StoreState& state, const RowsetList& rowsets, ColumnId column,
                            uint32_t hash) {
  const StoreLock lock(state.mutex);
  for (const auto& rowset : rowsets) {
    const RowsetIndex* index = rowset->indexes.find_index(column);
    if (index == nullptr) continue;
    for (const CachedRun* cached : {index->get_base().get(), index->get_delta().get()}) {
      if (cached == nullptr || cached->chunks.empty()) continue;
      const size_t chunk_count = cached->chunks.size();
      const auto& [bytes, location] = cached->chunks[get_chunk_index(hash, chunk_count)];
      if (bytes == nullptr) continue;
      const size_t offset =
          estimate_entry_index(hash, chunk_count, location.entry_count) * sizeof hash;
      __builtin_prefetch(&bytes[offset]);
      __builtin_prefetch(&bytes[offset - std::min(offset, kCacheLineBytes)]);
      __builtin_prefetch(
          &bytes[std::min(offset + kCacheLineBytes, location.entry_count * sizeof hash)]);
    }
  }
}

}  // namespace nyala::storage
