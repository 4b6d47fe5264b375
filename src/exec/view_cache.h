// A server's incrementally maintained aggregates. docs/internals/scan-cache.md describes the
// design.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "exec/aggregate/group_pruning.h"
#include "exec/scan_executor.h"
#include "exec/view/change_feed.h"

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
};

/// Finds the view of a scan, and decides which views are built and stay in memory. Thread-safe.
class ViewCache {
  struct Entry;

 public:
  /// The reading of a new view's rows, of which a cache has one at a time. Destroying it early
  /// abandons the view. It may outlive the cache. Not thread-safe.
  class Build {
   public:
    explicit Build(std::shared_ptr<Entry> entry) : entry_(std::move(entry)) {}
    Build(const Build&) = delete;
    ~Build();

    /// Reads a few blocks. Returns true once the build has ended, with or without a view.
    bool run_step();
    /// Those of all steps.
    uint64_t get_row_count() const { return row_count_; }

   private:
    friend ViewCache;

    const std::shared_ptr<Entry> entry_;
    uint64_t row_count_ = 0;
  };

  struct Lookup {
    /// Nothing if the scan must read the blocks, which also reveals any error.
    std::optional<std::string> partial_result;
    ScanCounters counters;
    /// If it is not null, the caller should run it.
    std::unique_ptr<Build> build;
  };

  /// A view is not evicted for another within this many lookups of its last use.
  static constexpr uint64_t kMinIdleLookupCount = 1024;

  explicit ViewCache(const ViewCacheOptions& options);
  ViewCache(const ViewCache&) = delete;
  ~ViewCache();

  /// Answers a scan of all rows of `snapshot`, whose tablets are distinct. May read files. Unless
  /// may_prune_groups, the result has every group.
  Lookup answer_scan(const CompiledPlan& plan, const exec::TabletSetSnapshot& snapshot,
                     bool may_prune_groups);
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  struct TabletSet;
  struct PlanStatistics;
  using EntryList = std::vector<std::shared_ptr<Entry>>;

  /// Sets the members of `lookup`, unless the entry cannot answer.
  void read_entry(Entry& entry, const exec::ViewPlan& plan, const exec::TabletSetSnapshot& snapshot,
                  bool may_prune_groups, Lookup& lookup);
  std::unique_ptr<Build> start_build(std::shared_ptr<Entry> entry, const exec::ViewPlan& plan,
                                     const exec::TabletSetSnapshot& snapshot) const;

  // These require mutex_. They move entries to `removed`, to be destroyed after its release.
  PlanStatistics& get_statistics(uint64_t key_hash);
  /// Returns the entry of `key` whose bounds are nearest to those of `plan`, or null.
  std::shared_ptr<Entry> find_entry(std::string_view key, const exec::ViewPlan& plan) const;
  /// Returns null unless a view is due and there is memory for it.
  std::shared_ptr<Entry> admit_entry(std::string key, uint64_t key_hash, std::string tablet_key,
                                     const exec::ViewPlan& plan, EntryList& removed);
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
  absl::flat_hash_map<std::string, std::shared_ptr<TabletSet>> tablet_sets_;
  /// The entry of the last build, until its end has been accounted.
  std::shared_ptr<Entry> built_entry_;
};

}  // namespace nyala
