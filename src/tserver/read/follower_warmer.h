// Keeps the pages that frequent scans read in the block cache of follower replicas too.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "tserver/read/read_job.h"
#include "tserver/tablet_registry.h"

namespace nyala {

/// Repeats one recent scan of each set of columns on this server's followers of the same table, in
/// the background, and discards the results. A failover or a hedge then reads no disk. See
/// journal/early-hedging.md. Thread ownership: the event loop.
class FollowerWarmer {
 public:
  /// A set of columns is repeated after this many scans, so a query that does not recur never is.
  static constexpr uint32_t kMinScanCount = 8;
  /// The least time between two repetitions of one set of columns.
  static constexpr Duration kRepeatInterval = std::chrono::seconds(30);

  FollowerWarmer(ReadResources& resources, ReplicaHost& host, TabletRegistry& registry)
      : resources_(resources), host_(host), registry_(registry) {}

  void observe_scan(const ScanRequest& request);

 private:
  struct ColumnSet {
    uint64_t hash = 0;
    /// Since the last repetition.
    uint32_t scan_count = 0;
    MonotonicTime next_repeat_time;
  };

  /// Counts a scan of `plan`. The result may have replaced another set.
  ColumnSet& record_scan(TableId table_id, const ScanPlan& plan);
  /// Returns no tablet if the columns of `plan` are so large that they could evict the leaders'
  /// pages.
  std::vector<TabletId> list_followers(const TabletDescriptor& descriptor,
                                       const ScanPlan& plan) const;
  void start_job(std::span<const TabletId> tablet_ids, const ReadGrant& grant,
                 uint32_t schema_version, SharedBytes plan);

  ReadResources& resources_;
  ReplicaHost& host_;
  TabletRegistry& registry_;
  /// Set while a scan is being repeated.
  std::shared_ptr<bool> call_token_;
  MonotonicTime next_start_time_;
  /// The most recently scanned set is first.
  std::array<ColumnSet, 64> column_sets_;
};

}  // namespace nyala
