// A server's store of partial aggregates. docs/internals/scan-cache.md describes the design.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <chrono>
#include <list>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "exec/block_directory.h"
#include "exec/scan_executor.h"

namespace nyala {

struct ScanCacheOptions {
  size_t limit_bytes = 0;
  /// A block that changed within this time before a snapshot is not added to an entry.
  Duration min_block_age = std::chrono::seconds(2);
  /// The size of a new entry. One changed block invalidates it whole.
  uint64_t entry_row_count = 256 << 10;
};

namespace exec {

/// Blocks of an entry, and the greatest BlockVersion::changed_at that they had.
struct CachedSegment {
  RowsetId rowset_id;
  uint32_t first_block = 0;
  uint32_t end_block = 0;
  Timestamp changed_at;
};

/// The aggregates of some blocks, which may be of several tablets. Only the mutable members change
/// once it is shared.
struct CacheEntry {
  size_t get_result_bytes() const { return partial_result.size(); }

  std::vector<CachedSegment> segments;
  /// Of EntryPlan::get_plan.
  std::string partial_result;
  uint64_t row_count = 0;

  mutable std::atomic<uint64_t> hit_count = 0;
  /// PlanLookup::number of its last use. It expires after ScanCache::kMaxIdleLookupCount more.
  mutable std::atomic<uint64_t> last_lookup_number = 0;
  /// One of its blocks has changed, so the next lookup removes it.
  mutable std::atomic<bool> is_stale = false;
};

using CacheEntryList = std::vector<std::shared_ptr<const CacheEntry>>;

struct CachedPlan;

struct PlanLookup {
  /// Null if the plan is not admitted.
  std::shared_ptr<CachedPlan> plan;
  /// Counts the lookups of the plan.
  uint64_t number = 0;
  /// An entry of the plan has recently failed to build.
  bool is_suspended = false;
  /// In descending order of row count. Their blocks may overlap.
  CacheEntryList entries;
};

/// The rows of one scan that entries could hold.
struct CacheUsage {
  uint64_t hit_row_count = 0;
  uint64_t missed_row_count = 0;
  /// The time to merge the entries that hit, as a number of scanned rows.
  uint64_t merge_cost = 0;
};

}  // namespace exec

/// Decides which plans and entries stay in memory; BlockScan decides which entries are valid.
/// Thread-safe.
class ScanCache {
 public:
  static constexpr uint64_t kMaxIdleLookupCount = 256;

  explicit ScanCache(const ScanCacheOptions& options);
  ScanCache(const ScanCache&) = delete;
  ~ScanCache();

  const ScanCacheOptions& get_options() const { return options_; }
  size_t get_size_bytes() const { return size_bytes_; }

  /// Admits a plan at its second lookup.
  exec::PlanLookup find_plan(std::string_view key);
  /// Records `usage`, and returns how many rows the caller may add to entries, or nothing if
  /// another scan is changing the plan's entries. After a value, the caller must call finish_build.
  std::optional<uint64_t> start_build(exec::CachedPlan& plan, const exec::CacheUsage& usage);
  /// It may outlive the cache, as a scan that is destroyed with its server does.
  static void finish_build(exec::CachedPlan& plan);
  /// Removes `replaced`, and adds `entry` if it fits.
  void add_entry(exec::CachedPlan& plan, std::shared_ptr<const exec::CacheEntry> entry,
                 std::span<const std::shared_ptr<const exec::CacheEntry>> replaced = {});
  /// Sets PlanLookup::is_suspended for the next kMaxIdleLookupCount lookups.
  void suspend_plan(exec::CachedPlan& plan);

 private:
  using PlanList = std::list<std::shared_ptr<exec::CachedPlan>>;

  // These require mutex_.
  std::shared_ptr<exec::CachedPlan> admit_plan(std::string_view key);
  /// Evicts idle plans until size_bytes more fit, and charges them. Returns false if they do not.
  bool reserve_bytes(size_t size_bytes);
  template <class Predicate>
  void remove_entries(exec::CachedPlan& plan, Predicate is_removed);

  const ScanCacheOptions options_;
  std::atomic<size_t> size_bytes_ = 0;

  std::mutex mutex_;
  uint64_t lookup_count_ = 0;
  /// A direct-mapped table of the hashes of keys that have been looked up once.
  std::vector<uint64_t> candidate_hashes_;
  /// From the least to the most recently used.
  PlanList plans_;
  /// The keys refer to the plans.
  absl::flat_hash_map<std::string_view, PlanList::iterator> plans_by_key_;
};

}  // namespace nyala
