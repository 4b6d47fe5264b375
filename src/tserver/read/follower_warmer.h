// Keeps the pages that frequent scans read in the block cache of follower replicas too.
#pragma once

#include <memory>
#include <vector>

#include "io/lifetime.h"
#include "tserver/read/read_job.h"
#include "tserver/tablet_registry.h"

namespace nyala {

/// Repeats a sample of this server's scans on its followers of the same table, in the background,
/// and discards the results. A failover or a hedge then reads no disk. See
/// journal/design/early-hedging.md. Thread ownership: the event loop.
class FollowerWarmer {
 public:
  /// One scan in this many is repeated, so a query that does not recur rarely is.
  static constexpr uint64_t kScansPerSample = 32;

  FollowerWarmer(ReadResources& resources, ReplicaHost& host, TabletRegistry& registry)
      : resources_(resources), host_(host), registry_(registry) {}

  void observe_scan(const ScanRequest& request);

 private:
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
  std::optional<Lifetime> scan_lifetime_;
  MonotonicTime next_start_time_;
};

}  // namespace nyala
