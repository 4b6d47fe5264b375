// A server's incrementally maintained aggregates. docs/internals/scan-cache.md describes the
// design.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "exec/aggregate/group_pruning.h"
#include "exec/scan_executor.h"
#include "exec/view/view_build.h"

namespace nyala {
namespace exec {
class ViewPlan;
}

struct ViewCacheOptions {
  size_t limit_bytes = 0;
  /// The scan of a plan that starts its first view.
  uint32_t first_build_scan = 4;
  /// The rows that a bound can pass before its view reads blocks again.
  uint64_t margin_row_count = 2048;
  exec::PruningMode pruning_mode = exec::PruningMode::kWhenSkewed;
  /// Reading fewer rows costs a scan less than waiting for their build.
  uint64_t min_shared_row_count = 64 << 10;
};

/// Finds the view of a scan, and decides which views are built and stay in memory. Thread-safe.
class ViewCache {
 public:
  struct Lookup {
    /// Each has the rows of other tablets.
    std::vector<std::string> partial_results;
    /// By tablet, or empty without a result. The scan must read the blocks of the others, which
    /// also reveals any error.
    absl::InlinedVector<bool, 64> is_answered;
    bool is_complete = false;
    ScanCounters counters;
    /// The running build of a view for some of the other tablets, if it has min_shared_row_count. A
    /// cache has one build at a time, which may outlive it.
    std::shared_ptr<exec::ViewBuild> build;
    /// Set if this scan has started a build. The caller should run it.
    std::unique_ptr<exec::ViewBuild::Worker> build_worker;
  };

  /// A view is not evicted for another within this many lookups of its last use.
  static constexpr uint64_t kMinIdleLookupCount = 1024;

  explicit ViewCache(const ViewCacheOptions& options);
  ViewCache(const ViewCache&) = delete;
  ~ViewCache();

  /// Answers a scan of all rows of `snapshot`, or of some of its tablets, which must be distinct.
  /// tablet_ids, in the same order, only separate the statistics. Unless may_prune_groups, the
  /// results have every group. May read files.
  Lookup answer_scan(const CompiledPlan& plan, const exec::TabletSetSnapshot& snapshot,
                     std::span<const TabletId> tablet_ids, bool may_prune_groups);
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Entry;
  struct TabletSet;
  struct PlanStatistics;
  struct Request;
  using EntryList = absl::InlinedVector<std::shared_ptr<Entry>, 4>;
  /// Ascending.
  using InstanceIdList = absl::InlinedVector<uint64_t, 64>;

  /// Returns false if the entry cannot answer, and otherwise adds its result to `lookup`.
  bool read_entry(Entry& entry, const Request& request, Lookup& lookup);
  void start_build(const std::shared_ptr<Entry>& entry, const Request& request, Lookup& lookup);

  // These require mutex_. They move entries to `removed`, to be destroyed after its release.
  PlanStatistics& get_statistics(uint64_t key_hash);
  /// Returns ready entries with disjoint sets of the request's tablets. It prefers large sets, and
  /// then near bounds.
  EntryList find_entries(const Request& request) const;
  /// Returns null unless a view of the tablets is due and there is memory for it.
  std::shared_ptr<Entry> admit_entry(const Request& request, InstanceIdList instance_ids,
                                     EntryList& removed);
  /// Records the entry's size and its feed's, or removes it if it has failed.
  void account_entry(Entry& entry, EntryList& removed);
  void remove_entry(Entry& entry, EntryList& removed);

  const ViewCacheOptions options_;
  std::atomic<size_t> size_bytes_ = 0;

  /// No other mutex is taken while it is held.
  std::mutex mutex_;
  uint64_t lookup_count_ = 0;
  /// A direct-mapped table, by the hash of a key.
  std::vector<PlanStatistics> statistics_;
  /// From the least to the most recently used.
  std::list<std::shared_ptr<Entry>> entries_;
  absl::flat_hash_map<std::string, EntryList> entries_by_key_;
  /// By the instance IDs and the schema version.
  absl::flat_hash_map<std::pair<InstanceIdList, uint32_t>, std::shared_ptr<TabletSet>> tablet_sets_;
  /// The entry of the last build, until its end has been accounted.
  std::shared_ptr<Entry> built_entry_;
};

}  // namespace nyala
