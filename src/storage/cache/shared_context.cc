#include "storage/cache/shared_context.h"

namespace nyala {
namespace storage {
namespace {

/// Enough passes to age any page to eviction, plus the pass that is in progress.
constexpr size_t kMaxSweepPassCount = 9;
/// Other objects cannot displace this share of StorageOptions::heap_limit_bytes from the cache.
constexpr size_t kMinCacheShareDivisor = 16;

}  // namespace

StorageMetrics::StorageMetrics(MetricRegistry& registry)
    : page_loads(get_counter(registry, "nyala_storage_page_loads_total",
                             "Pages read and decoded after a block cache miss")),
      key_index_builds(get_counter(registry, "nyala_storage_key_index_builds_total",
                                   "Key indexes built from key columns")),
      deferred_writes(get_counter(registry, "nyala_storage_deferred_writes_total",
                                  "Row changes that were buffered without reading their pages")),
      undo_reads(get_counter(registry, "nyala_storage_undo_reads_total",
                             "Undo segments read from files for old snapshots")),
      flushes(get_counter(registry, "nyala_storage_flushes_total", "Completed flushes")),
      flush_bytes(get_counter(registry, "nyala_storage_flush_bytes_total",
                              "Bytes written by flushes, undo included")),
      flush_undo_bytes(get_counter(registry, "nyala_storage_flush_undo_bytes_total",
                                   "Bytes of undo written by flushes")),
      merges(get_counter(registry, "nyala_storage_merges_total", "Completed merge compactions")),
      merge_bytes(get_counter(registry, "nyala_storage_merge_bytes_total",
                              "Bytes written by merge compactions")) {}

SharedContext::SharedContext(Environment& environment, const StorageOptions& options)
    : environment(environment),
      options(options),
      metrics(environment.get_metrics()),
      open_files(environment, options.max_open_file_count),
      layouts(dictionary_memory),
      cache_limit_bytes_(options.block_cache_bytes),
      dirty_page_limit_bytes_(options.dirty_page_limit_bytes) {
  NYALA_CHECK(options.rows_per_block > 0 && options.rows_per_block <= kMaxBlockRows,
              "rows_per_block={}", options.rows_per_block);
}

StorageMemoryUsage SharedContext::get_memory_usage() const {
  return {.buffer_bytes = accounts.get_buffer_bytes(),
          .metadata_bytes = accounts.metadata.get_bytes(),
          .block_cache_bytes = accounts.cache.get_bytes() + working_memory.get_bytes()};
}

void SharedContext::set_block_cache_limit(size_t limit_bytes) {
  cache_limit_bytes_ = limit_bytes;
  evict_excess();
}

uint64_t SharedContext::get_written_bytes() const {
  return static_cast<uint64_t>(metrics.flush_bytes.Value() + metrics.merge_bytes.Value());
}

SharedContext::MemberHandle SharedContext::add_cache_member(CacheMember& member) {
  const StoreLock lock(members_mutex_);
  return members_.insert(members_.end(), &member);
}

void SharedContext::remove_cache_member(MemberHandle handle) {
  const StoreLock lock(members_mutex_);
  members_.erase(handle);
}

void SharedContext::evict_excess() {
  const auto has_excess = [&] {
    const size_t limit_bytes = cache_limit_bytes_;
    const size_t cache_bytes = accounts.cache.get_bytes();
    return cache_bytes + std::min(working_memory.get_bytes(), limit_bytes / 2) > limit_bytes ||
           (cache_bytes > options.heap_limit_bytes / kMinCacheShareDivisor && has_excess_heap());
  };
  if (!has_excess()) return;
  const StoreLock lock(members_mutex_);
  for (size_t swept_count = 0;
       swept_count < kMaxSweepPassCount * members_.size() && has_excess();) {
    if (members_.front()->sweep_cache()) {
      members_.splice(members_.end(), members_, members_.begin());
      ++swept_count;
    }
  }
}

}  // namespace storage

std::unique_ptr<StorageContext> StorageContext::create_context(Environment& environment,
                                                               const StorageOptions& options) {
  return std::make_unique<storage::SharedContext>(environment, options);
}

}  // namespace nyala
