// A client's views. docs/internals/views.md describes the design.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "client/client.h"
#include "client/routing/router.h"
#include "client/routing/tablet_list.h"
#include "client/snapshot/recent_snapshots.h"
#include "client/view/view_metrics.h"
#include "client/view/view_read.h"

namespace nyala::client_internal {

class ChangeFeed;
class MarginLoader;

/// Finds the view of a scan, and decides which views are built and stay in memory. Thread
/// ownership: the event loop.
class ViewCache {
 public:
  struct Scan {
    const RoutesHandle& routes;
    /// Those that the valid `plan` reads.
    const TabletList& tablets;
    const ScanPlan& plan;
    const std::optional<Snapshot>& snapshot;
    const std::optional<StalenessBound>& staleness;
  };

  struct Lookup {
    /// If true, the callback will run, and never inside find_view.
    bool is_waiting = false;
    bool waits_for_build = false;
    /// The scan must keep it for as long as it waits or reads the tablets.
    std::shared_ptr<void> token;
  };

  explicit ViewCache(Context& context);
  ~ViewCache();

  Lookup find_view(const Scan& scan, ViewCallback on_result);
  ViewMetrics& get_metrics() const { return metrics_; }

 private:
  class Entry;
  struct PlanStatistics;
  using EntryList = std::list<Entry>;

  bool may_use_view(const Scan& scan) const;
  Lookup look_up_view(const Scan& scan, ViewCallback on_result);
  PlanStatistics& get_statistics(const Scan& scan, const exec::ViewPlan& plan);
  /// These return the loader that has the feed of the scan's tablets. The first may return null.
  std::shared_ptr<MarginLoader> find_feed(const Scan& scan);
  std::shared_ptr<MarginLoader> add_feed(const Scan& scan);
  /// Returns the entry with the nearest bounds, or null.
  Entry* find_entry(const ChangeFeed* feed, const exec::ViewPlan& plan);
  /// Returns false unless a view of the plan is due, and there is memory for it.
  bool admit_plan(PlanStatistics& statistics, const exec::ViewPlan& plan);
  Entry& add_entry(std::shared_ptr<MarginLoader> margins,
                   std::shared_ptr<const exec::ViewPlan> plan, PlanStatistics& statistics);
  /// Stops the entry's view at once, and destroys it later.
  void remove_entry(Entry& entry, ViewCounter counter, std::string_view cause);

  Context& context_;
  const ViewCacheOptions& options_;
  uint64_t lookup_count_ = 0;
  /// Null if options_ has the metrics.
  const std::unique_ptr<ViewMetrics> own_metrics_;
  ViewMetrics& metrics_;
  size_t build_count_ = 0;
  /// A direct-mapped table by the hash of a key, allocated at the first lookup.
  std::vector<PlanStatistics> statistics_;
  std::multimap<TableId, std::weak_ptr<MarginLoader>> feeds_;
  /// From the least to the most recently used.
  EntryList entries_;
  std::multimap<std::string_view, Entry*> entries_by_key_;
  EntryList removed_entries_;
  Timer removal_timer_;
};

}  // namespace nyala::client_internal
