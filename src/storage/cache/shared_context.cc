#include "storage/cache/shared_context.h"

namespace nyala {
namespace storage {
namespace {

/// Enough passes to age any page to eviction, plus the pass that is in progress.
constexpr size_t kMaxSweepPassCount = 9;
/// Other objects cannot displace this share of StorageOptions::heap_limit_bytes from the cache.
constexpr size_t kMinCacheShareDivisor = 16;
/// An eviction frees this share of the limit besides the excess, up to kMaxBatchBytes. Other
/// threads may exceed the limit by as much meanwhile.
constexpr size_t kBatchShareDivisor = 64;
constexpr size_t kMaxBatchBytes = 2 << 20;
/// While pins exceed the limit, a sweep follows once the cache's size has changed by this share of
/// the limit, or after this many misses, because the pins may have been released.
constexpr size_t kPinnedSlackDivisor = 16;
constexpr int kMaxSkippedSweepCount = 64;
/// The ReadBufferPool has this share of the cache's size, up to kMaxBufferPoolBytes.
constexpr size_t kBufferPoolShareDivisor = 16;
constexpr size_t kMaxBufferPoolBytes = 128 << 20;
/// A full cache admits one in this many of a scan's misses.
constexpr uint64_t kAdmissionInterval = 16;

}  // namespace

StorageMetrics::StorageMetrics(MetricRegistry& registry)
    : page_loads(get_counter(registry, "nyala_storage_page_loads_total",
                             "Pages read and decoded after a block cache miss")),
      cell_reads(
          get_counter(registry, "nyala_storage_cell_reads_total",
                      "Single values decoded from pages that were not admitted to the cache")),
      page_list_loads(get_counter(registry, "nyala_storage_page_list_loads_total",
                                  "Page lists of blocks read after a block cache miss")),
      directory_loads(get_counter(registry, "nyala_storage_directory_loads_total",
                                  "Directories of rowsets read after a block cache miss")),
      key_index_builds(get_counter(registry, "nyala_storage_key_index_builds_total",
                                   "Key indexes built from key columns")),
      index_builds(get_counter(registry, "nyala_storage_index_builds_total",
                               "New secondary indexes built for existing rowsets")),
      index_chunk_reads(get_counter(registry, "nyala_storage_index_chunk_reads_total",
                                    "Chunks of secondary indexes read after a block cache miss")),
      deferred_writes(get_counter(registry, "nyala_storage_deferred_writes_total",
                                  "Row changes that were buffered without reading their pages")),
      run_bytes(get_counter(registry, "nyala_storage_run_bytes_total",
                            "Bytes of deferred writes that flushes have saved as write runs")),
      run_section_reads(get_counter(registry, "nyala_storage_run_section_reads_total",
                                    "Sections of write runs that were read for their records")),
      undo_reads(get_counter(registry, "nyala_storage_undo_reads_total",
                             "Undo segments read from files for old snapshots")),
      flushes(get_counter(registry, "nyala_storage_flushes_total", "Completed flushes")),
      flush_bytes(get_counter(registry, "nyala_storage_flush_bytes_total",
                              "Bytes written by flushes, undo included")),
      flush_undo_bytes(get_counter(registry, "nyala_storage_flush_undo_bytes_total",
                                   "Bytes of undo written by flushes")),
      merges(get_counter(registry, "nyala_storage_merges_total", "Completed merge compactions")),
      merge_bytes(get_counter(registry, "nyala_storage_merge_bytes_total",
                              "Bytes written by merge compactions")),
      attached_bytes(get_counter(registry, "nyala_storage_attached_bytes_total",
                                 "Bytes of load files that were attached as rowsets")) {}

SharedContext::SharedContext(Environment& environment, const StorageOptions& options)
    : environment(environment),
      options(options),
      metrics(environment.get_metrics()),
      open_files(
          environment, options.max_open_file_count,
          std::min(options.block_cache_bytes / kBufferPoolShareDivisor, kMaxBufferPoolBytes)),
      layouts(dictionary_memory),
      cache_limit_bytes_(options.block_cache_bytes),
      dirty_page_limit_bytes_(options.dirty_page_limit_bytes) {
  NYALA_CHECK(options.rows_per_block > 0 && options.rows_per_block <= kMaxBlockRows,
              "rows_per_block={}", options.rows_per_block);
  add_cache_member(key_locations);
}

StorageMemoryUsage SharedContext::get_memory_usage() const {
  return {.buffer_bytes = accounts.get_buffer_bytes(),
          .metadata_bytes = accounts.metadata.get_bytes(),
          .block_cache_bytes = accounts.cache.get_bytes() + working_memory.get_bytes()};
}

void SharedContext::set_block_cache_limit(size_t limit_bytes) {
  cache_limit_bytes_ = limit_bytes;
  skippable_sweep_count_ = 0;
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
  // No store remains.
  if (members_.size() == 1) sweep_members([] { return true; });
  skippable_sweep_count_ = 0;
}

bool SharedContext::draw_admission() {
  // A plain counter would always choose the same blocks of a repeated scan.
  const uint64_t count = admission_count_.fetch_add(1, std::memory_order_relaxed);
  return hash_bytes({reinterpret_cast<const char*>(&count), sizeof count}) % kAdmissionInterval ==
         0;
}

bool SharedContext::has_excess(int64_t slack_bytes) const {
  const size_t limit_bytes = cache_limit_bytes_;
  const size_t cache_bytes = accounts.cache.get_bytes();
  const size_t used_bytes = cache_bytes + std::min(working_memory.get_bytes(), limit_bytes / 2);
  return std::cmp_greater(static_cast<int64_t>(used_bytes) - slack_bytes, limit_bytes) ||
         (cache_bytes > options.heap_limit_bytes / kMinCacheShareDivisor && has_excess_heap());
}

void SharedContext::evict_excess() {
  if (environment.should_inject_fault("storage.evict_cache")) {
    const StoreLock lock(members_mutex_);
    return sweep_members([] { return true; });
  }
  if (!has_excess(0) || should_skip_sweep()) return;
  const auto batch_bytes =
      static_cast<int64_t>(std::min(cache_limit_bytes_ / kBatchShareDivisor, kMaxBatchBytes));
  if (!members_mutex_.try_lock()) {
    if (!has_excess(batch_bytes)) return;
    members_mutex_.lock();
  }
  const StoreLock lock(members_mutex_, std::adopt_lock);
  if (!has_excess(0)) return;
  sweep_members([&] { return has_excess(-batch_bytes); });
}

bool SharedContext::should_skip_sweep() {
  if (skippable_sweep_count_ <= 0) return false;
  const auto [low_bytes, high_bytes] =
      std::minmax({accounts.cache.get_bytes(), pinned_cache_bytes_.load()});
  return high_bytes - low_bytes < cache_limit_bytes_ / kPinnedSlackDivisor &&
         skippable_sweep_count_-- > 0;
}

void SharedContext::sweep_members(absl::FunctionRef<bool()> should_continue) {
  skippable_sweep_count_ = 0;
  for (size_t swept_count = 0; swept_count < kMaxSweepPassCount * members_.size();) {
    if (!should_continue()) return;
    if (members_.front()->sweep_cache()) {
      members_.splice(members_.end(), members_, members_.begin());
      ++swept_count;
    }
  }
  pinned_cache_bytes_ = accounts.cache.get_bytes();
  skippable_sweep_count_ = kMaxSkippedSweepCount;
}

}  // namespace storage

std::unique_ptr<StorageContext> StorageContext::create_context(Environment& environment,
                                                               const StorageOptions& options) {
  return std::make_unique<storage::SharedContext>(environment, options);
}

}  // namespace nyala
