#include "storage/index/index_lookup.h"

#include <algorithm>
#include <cstring>

#include "storage/cache_loading.h"
#include "storage/read/snapshot_directory.h"

namespace nyala::storage {
namespace {

/// How many hashes ahead a search prefetches the entries.
constexpr size_t kPrefetchDistance = 16;
/// Reading this many chunks singly takes about as long as reading a whole run.
constexpr uint32_t kMaxMissedChunkCount = 8;
/// Whole runs displace pages from up to this share of the cache. A lookup probes every run, so a
/// larger index would be loaded and evicted in turns.
constexpr size_t kReservedShareDivisor = 2;

/// A chunk that a lookup needs and the cache lacks.
struct MissingChunk {
  size_t chunk_index = 0;
  std::span<const uint32_t> hashes;
  ChunkLocation location;
  /// Set if the cache admits it.
  std::unique_ptr<char[]> bytes;
};

// These four require the chunk table and the mutex.

const CachedRun::Chunk& get_chunk(const CachedRun& cached, uint32_t hash) {
  return cached.chunks[get_chunk_index(hash, cached.chunks.size())];
}

[[gnu::always_inline]] inline void prefetch_entries(const CachedRun& cached, uint32_t hash) {
  const auto& [bytes, location] = get_chunk(cached, hash);
  if (bytes == nullptr) return;
  const size_t size_bytes = location.entry_count * sizeof hash;
  const size_t offset =
      estimate_entry_index(hash, cached.chunks.size(), location.entry_count) * sizeof hash;
  __builtin_prefetch(&bytes[offset]);
  __builtin_prefetch(&bytes[offset - std::min(offset, kCacheLineBytes)]);
  __builtin_prefetch(&bytes[std::min(offset + kCacheLineBytes, size_bytes)]);
}

/// Returns the other chunks.
std::vector<MissingChunk> search_cached_chunks(const CachedRun& cached, const IndexSearch& search,
                                               IndexMatches& matches) {
  std::vector<MissingChunk> missing_chunks;
  for (size_t index = 0; index < search.hashes.size(); ++index) {
    if (index + kPrefetchDistance < search.hashes.size()) {
      prefetch_entries(cached, search.hashes[index + kPrefetchDistance]);
    }
    const uint32_t& hash = search.hashes[index];
    const size_t chunk_index = get_chunk_index(hash, cached.chunks.size());
    const auto& [bytes, location] = cached.chunks[chunk_index];
    if (bytes != nullptr || location.entry_count == 0) {
      ChunkView(cached.run, location, bytes.get())
          .search_hash(hash, cached.chunks.size(), search.rowset_index, matches);
    } else if (!missing_chunks.empty() && missing_chunks.back().chunk_index == chunk_index) {
      missing_chunks.back().hashes = {missing_chunks.back().hashes.data(), &hash + 1};
    } else {
      missing_chunks.push_back({chunk_index, {&hash, 1}, location});
    }
  }
  return missing_chunks;
}

/// Returns `chunks` and every other chunk that the cache lacks, by index.
std::vector<MissingChunk> list_absent_chunks(const CachedRun& cached,
                                             std::vector<MissingChunk> chunks) {
  std::vector<MissingChunk> absent_chunks;
  auto next = chunks.begin();
  for (size_t index = 0; index < cached.chunks.size(); ++index) {
    const auto& [bytes, location] = cached.chunks[index];
    if (next != chunks.end() && next->chunk_index == index) {
      absent_chunks.push_back(std::move(*next++));
    } else if (bytes == nullptr && location.entry_count != 0) {
      absent_chunks.push_back({index, {}, location});
    }
  }
  return absent_chunks;
}

/// Returns true if the whole run may enter the cache. Requires the chunk table and the mutex.
bool reserve_run(SharedContext& context, CachedRun& cached) {
  if (cached.reservation) return true;
  const size_t size_bytes = cached.run.get_size_bytes();
  if (!context.has_spare_cache() && context.reserved_index_memory.get_bytes() + size_bytes >
                                        context.get_cache_limit_bytes() / kReservedShareDivisor) {
    return false;
  }
  cached.reservation.emplace(context.reserved_index_memory).set_bytes(size_bytes);
  return true;
}

Result<void> search_missing_chunks(SharedContext& context, const IndexRun& run, bool is_reserved,
                                   std::span<MissingChunk> chunks, size_t chunk_count,
                                   uint32_t rowset_index, IndexMatches& matches) {
  context.evict_excess();
  context.metrics.index_chunk_reads.Increment(static_cast<double>(chunks.size()));
  std::vector<Extent> extents;
  for (const MissingChunk& chunk : chunks) extents.push_back(get_chunk_extent(run, chunk.location));
  ExtentBuffer buffer(context.working_memory);
  if (chunks.size() > 1) {
    RETURN_IF_ERROR(buffer.load_extents(extents, context.get_read_ahead_bytes()));
  }
  std::string scratch;
  for (size_t index = 0; index < chunks.size(); ++index) {
    MissingChunk& chunk = chunks[index];
    ASSIGN_OR_RETURN(const std::string_view contents,
                     buffer.read_contents(extents[index], scratch));
    const ChunkView view(run, chunk.location, contents.data());
    for (const uint32_t hash : chunk.hashes)
      view.search_hash(hash, chunk_count, rowset_index, matches);
    if (!is_reserved && context.is_cache_full() && !context.draw_admission()) continue;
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

/// Searches and caches `chunks`, and all other absent ones if `loads_run`. Requires the chunk
/// table.
Result<void> read_chunks(StoreState& state, StoreLock& lock, CachedRun& cached,
                         std::vector<MissingChunk> chunks, bool loads_run, uint32_t rowset_index,
                         IndexMatches& matches) {
  const size_t chunk_count = cached.chunks.size();
  if (loads_run) chunks = list_absent_chunks(cached, std::move(chunks));
  if (chunks.empty()) return {};
  cached.is_loading |= loads_run;
  const bool is_reserved = cached.reservation.has_value();
  const Result<void> searched = run_unlocked(lock, [&] {
    return search_missing_chunks(state.context, cached.run, is_reserved, chunks, chunk_count,
                                 rowset_index, matches);
  });
  if (loads_run) cached.is_loading = false;
  RETURN_IF_ERROR(searched);
  // The table may have been evicted meanwhile.
  if (cached.chunks.empty()) return {};
  size_t size_bytes = cached.charge.get_bytes();
  for (MissingChunk& chunk : chunks) {
    std::unique_ptr<char[]>& bytes = cached.chunks[chunk.chunk_index].bytes;
    if (chunk.bytes == nullptr || bytes != nullptr) continue;
    bytes = std::move(chunk.bytes);
    size_bytes += get_allocation_size(chunk.location.entry_count * cached.run.get_entry_bytes());
  }
  cached.charge.set_bytes(size_bytes);
  return {};
}

/// Returns false if it would have to read a file despite kCachedOnly.
Result<bool> search_run(StoreState& state, StoreLock& lock, CachedRun& cached,
                        const IndexSearch& search, IndexMatches& matches) {
  const bool may_block = search.access == IndexAccess::kMayBlock;
  if (cached.chunks.empty() && !may_block) return false;
  RETURN_IF_ERROR(load_chunk_table(state, lock, cached));
  cached.usage.record_use();
  std::vector<MissingChunk> chunks = search_cached_chunks(cached, search, matches);
  if (chunks.empty()) return true;
  if (!may_block) return false;
  // Concurrent lookups read single chunks meanwhile, and so each reaches a different run to load.
  cached.missed_chunk_count += chunks.size();
  const bool loads_run = cached.missed_chunk_count >= kMaxMissedChunkCount && !cached.is_loading &&
                         reserve_run(state.context, cached);
  RETURN_IF_ERROR(
      read_chunks(state, lock, cached, std::move(chunks), loads_run, search.rowset_index, matches));
  return true;
}

Result<void> load_run(StoreState& state, StoreLock& lock, CachedRun& cached) {
  cached.usage.record_costly_use();
  RETURN_IF_ERROR(load_chunk_table(state, lock, cached));
  if (cached.is_loading || !reserve_run(state.context, cached)) return {};
  IndexMatches unused;
  return read_chunks(state, lock, cached, {}, /*loads_run=*/true, 0, unused);
}

}  // namespace

bool search_rowset_index(const Snapshot& snapshot, const IndexSearch& search,
                         IndexMatches& matches) {
  StoreState& state = *snapshot.state;
  const Rowset& rowset = *snapshot.version->get_rowsets()[search.rowset_index];
  matches.assign_blocks(~BlockSet());
  StoreLock lock(state.mutex);
  const RowsetIndex* index = rowset.indexes.find_index(search.column);
  if (index == nullptr || !index->is_complete() || snapshot.timestamp < index->get_horizon()) {
    return true;
  }
  // One hold of the mutex reads the unsaved entries and the runs, because a flush moves entries.
  matches.whole_blocks.reset();
  for (const uint32_t hash : search.hashes) index->find_unsaved_blocks(hash, matches.whole_blocks);
  const std::array runs = {index->get_base().get(), index->get_delta().get()};
  // A flush may replace the runs while a read releases the mutex.
  std::array<std::shared_ptr<CachedRun>, 2> owners;
  if (search.access == IndexAccess::kMayBlock) owners = {index->get_base(), index->get_delta()};
  for (CachedRun* cached : runs) {
    if (cached == nullptr) continue;
    const Result<bool> is_searched = search_run(state, lock, *cached, search, matches);
    if (is_searched.value_or(false)) continue;
    // After an error the pages have the same values, and the scrub reports the damage.
    matches.assign_blocks(~BlockSet());
    return !is_searched.has_value();
  }
  return true;
}

void prefetch_index_entries(const Snapshot& snapshot, std::span<const BlockRange> ranges,
                            ColumnId column, std::span<const uint32_t> hashes) {
  hashes = hashes.first(std::min(hashes.size(), kPrefetchDistance));
  absl::InlinedVector<const CachedRun*, 16> runs;
  const RowsetList& rowsets = snapshot.version->get_rowsets();
  for (const BlockRange& range : ranges) __builtin_prefetch(&rowsets[range.rowset_index]->indexes);
  const StoreLock lock(snapshot.state->mutex);
  const Rowset* previous_rowset = nullptr;
  for (const BlockRange& range : ranges) {
    const Rowset* rowset = rowsets[range.rowset_index].get();
    if (std::exchange(previous_rowset, rowset) == rowset) continue;
    const RowsetIndex* index = rowset->indexes.find_index(column);
    if (index == nullptr) continue;
    for (const uint32_t hash : hashes) index->prefetch_unsaved_entries(hash);
    for (const CachedRun* cached : {index->get_base().get(), index->get_delta().get()}) {
      if (cached == nullptr || cached->chunks.empty()) continue;
      runs.push_back(cached);
      for (const uint32_t hash : hashes) __builtin_prefetch(&get_chunk(*cached, hash));
    }
  }
  for (const CachedRun* cached : runs) {
    for (const uint32_t hash : hashes) prefetch_entries(*cached, hash);
  }
}

}  // namespace nyala::storage

namespace nyala {

void load_index(const BlockDirectory& directory, uint32_t rowset_index, ColumnId column) {
  const auto* source = dynamic_cast<const storage::SnapshotDirectory*>(&directory);
  if (source == nullptr) return;
  const storage::Snapshot& snapshot = source->get_snapshot();
  storage::StoreLock lock(snapshot.state->mutex);
  const storage::RowsetIndex* index =
      snapshot.version->get_rowsets()[rowset_index]->indexes.find_index(column);
  if (index == nullptr) return;
  // A flush may replace the runs while a read releases the mutex.
  for (const auto& cached : std::array{index->get_base(), index->get_delta()}) {
    if (cached != nullptr && !storage::load_run(*snapshot.state, lock, *cached)) return;
  }
}

}  // namespace nyala
