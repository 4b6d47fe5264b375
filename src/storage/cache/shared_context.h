// The implementation of StorageContext.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <list>
#include <mutex>

#include "storage/cache/key_location_cache.h"
#include "storage/cache/memory_account.h"
#include "storage/format/column_layout.h"
#include "storage/format/data_file.h"
#include "storage/mutex.h"
#include "storage/tablet_store.h"

namespace nyala::storage {

struct StorageMetrics {
  explicit StorageMetrics(MetricRegistry& registry);

  prometheus::Counter& page_loads;
  prometheus::Counter& cell_reads;
  prometheus::Counter& page_list_loads;
  prometheus::Counter& directory_loads;
  prometheus::Counter& key_index_builds;
  prometheus::Counter& index_builds;
  prometheus::Counter& index_chunk_reads;
  prometheus::Counter& deferred_writes;
  prometheus::Counter& run_bytes;
  prometheus::Counter& run_section_reads;
  prometheus::Counter& undo_reads;
  prometheus::Counter& flushes;
  prometheus::Counter& flush_bytes;
  prometheus::Counter& flush_undo_bytes;
  prometheus::Counter& merges;
  prometheus::Counter& merge_bytes;
  prometheus::Counter& attached_bytes;
};

/// Thread-safe. Lock order: shortage_mutex, the member list, then the mutex of a store.
class SharedContext final : public StorageContext {
 public:
  using MemberHandle = std::list<CacheMember*>::iterator;

  SharedContext(Environment& environment, const StorageOptions& options);

  StorageMemoryUsage get_memory_usage() const override;
  void set_block_cache_limit(size_t limit_bytes) override;
  void set_dirty_page_limit(size_t limit_bytes) override { dirty_page_limit_bytes_ = limit_bytes; }
  uint64_t get_written_bytes() const override;

  MemberHandle add_cache_member(CacheMember& member);
  void remove_cache_member(MemberHandle handle);
  /// If the cache exceeds its limit, evicts to a little below, as far as pins allow. It waits for
  /// another thread's eviction only if the excess is large. Requires that no store's mutex is held.
  void evict_excess();
  /// Sets `charge`, which is on working_memory, and evicts. Requires that no store's mutex is held.
  void charge_working_memory(MemoryCharge& charge, size_t size_bytes) {
    charge.set_bytes(size_bytes);
    evict_excess();
  }
  /// Returns true if the cache can take pages that nobody has asked for.
  bool has_spare_cache() const {
    return accounts.cache.get_bytes() < cache_limit_bytes_ / 4 * 3 && !has_excess_heap();
  }
  /// Returns true if a new page displaces another. If the data exceeds the cache, that includes the
  /// next fall of the limit, which varies with the memory of the running scans.
  bool is_cache_full() const {
    return has_excess(-static_cast<int64_t>(cache_limit_bytes_ / (exceeds_cache() ? 3 : 16)));
  }
  /// Returns true if the files of all stores cannot fit the cache at its configured size.
  bool exceeds_cache() const { return stored_data.get_bytes() > options.block_cache_bytes; }
  /// Returns true for a pseudo-random share of the calls. See ReadAhead.
  bool draw_admission();
  size_t get_cache_limit_bytes() const { return cache_limit_bytes_; }
  /// For the fault sites that keep writes deferred. A write run takes many of their faults in a
  /// row, so in some simulated processes nearly every call injects one.
  bool should_inject_deferral(std::string_view site) const {
    return has_frequent_deferrals_ ? environment.get_random().draw_bool(0.95)
                                   : environment.should_inject_fault(site);
  }
  /// Returns the limit of one ExtentBuffer.
  size_t get_read_ahead_bytes() const { return std::min<size_t>(cache_limit_bytes_ / 32, 2 << 20); }
  size_t get_key_location_bytes() const {
    return std::min<size_t>(cache_limit_bytes_ / 16, 256 << 20);
  }
  bool has_excess_heap() const {
    return options.read_heap_bytes() + announced_memory.get_bytes() > options.heap_limit_bytes;
  }
  /// The metadata counts too, or scattered writes would leave the buffers no room for themselves.
  bool has_excess_dirty_pages() const {
    return accounts.dirty_pages.get_bytes() + accounts.unsaved_metadata.get_bytes() >=
           dirty_page_limit_bytes_;
  }

  Environment& environment;
  const StorageOptions options;
  StorageMetrics metrics;
  MemoryAccounts accounts;
  /// Of flushes and merges. It displaces up to half of the cache.
  MemoryAccount working_memory;
  /// For these two, see AllocationScope.
  MemoryAccount announced_memory;
  std::mutex shortage_mutex;
  /// The sizes of the index runs that may be cached whole. The cache has their actual memory.
  MemoryAccount reserved_index_memory;
  /// Not memory: the sum of StoreStatus::row_bytes.
  MemoryAccount stored_data;
  /// Part of the metadata.
  MemoryAccount dictionary_memory{&accounts.metadata, options.dictionary_limit_bytes};
  /// The OperationEvaluators that exist, which share one memory limit.
  std::atomic<size_t> evaluator_count = 0;
  OpenFileCache open_files;
  LayoutRegistry layouts;
  KeyLocationCache key_locations{accounts.cache};

 private:
  /// Returns true if the cache exceeds its limit plus `slack_bytes`, or must yield to the heap.
  bool has_excess(int64_t slack_bytes) const;
  /// Returns true if the cache has little that the last sweep did not find pinned.
  bool should_skip_sweep();
  /// Ends at the latest when everything without a pin has been evicted.
  void sweep_members(absl::FunctionRef<bool()> should_continue)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(members_mutex_);

  const bool has_frequent_deferrals_ = environment.should_inject_fault("storage.defer_frequently");
  std::atomic<uint64_t> admission_count_ = 0;
  /// After a sweep that left an excess because of pins: the cache's size then, and the number of
  /// evictions that may still be skipped.
  std::atomic<size_t> pinned_cache_bytes_ = 0;
  std::atomic<int> skippable_sweep_count_ = 0;
  std::atomic<size_t> cache_limit_bytes_;
  std::atomic<size_t> dirty_page_limit_bytes_;
  Mutex members_mutex_;
  /// The first member is the next to be swept.
  std::list<CacheMember*> members_ ABSL_GUARDED_BY(members_mutex_);
};

}  // namespace nyala::storage
