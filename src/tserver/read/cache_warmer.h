// Keeps what frequent scans and lookups read in the block cache of every replica.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "io/lifetime.h"
#include "protocol/view_protocol.h"
#include "tserver/read/read_job.h"
#include "tserver/tablet_registry.h"

namespace nyala {

/// Repeats a sample of this server's scans on its followers of the same table, in the background,
/// and discards the results. A failover or a hedge then reads no disk. An index lookup reads other
/// pages for each value, so it instead starts a warm-up job on all replicas. See
/// journal/design/early-hedging.md and portal-loads.md. Thread ownership: the event loop.
class CacheWarmer {
 public:
  /// One request in this many is sampled, so a query that does not recur rarely is.
  static constexpr uint64_t kScansPerSample = 32;

  CacheWarmer(ReadResources& resources, ReplicaHost& host, TabletRegistry& registry)
      : resources_(resources), host_(host), registry_(registry) {}

  /// `plans` replaces that of `request`, and is not empty.
  void observe_scans(const ScanRequest& request, std::span<const SharedBytes> plans);
  /// About once a second, reads the same columns of the followers' latest changes.
  void observe_changes(const ReadChangesRequest& request);
  bool has_running_job() const { return scan_lifetime_ || warm_up_lifetime_; }

 private:
  using JobFactory = std::move_only_function<std::shared_ptr<ReadJob>(ReadInput)>;
  using OutcomeObserver = std::move_only_function<void(const ReadJob::Outcome&)>;

  /// The lookups of one table with the same columns.
  struct LookupPattern {
    MonotonicTime last_sample_time;
    MonotonicTime next_start_time;
  };

  void repeat_scan(const ScanRequest& request, const TabletDescriptor& descriptor, ScanPlan plan);
  void observe_lookup(const ScanRequest& request, TableId table_id, ScanPlan plan);
  std::vector<TabletId> list_replicas(TableId table_id, bool is_leader) const;
  /// False if the columns of `plan` are so large that they could evict the leaders' pages.
  bool do_columns_fit(std::span<const TabletId> tablet_ids, const Schema& schema,
                      const ScanPlan& plan) const;
  /// `lifetime` is set until the job has ended, or has failed to get its snapshot.
  void start_job(std::optional<Lifetime>& lifetime, const ScanRequest& request,
                 const std::vector<TabletId>& tablet_ids, JobFactory create_job,
                 OutcomeObserver on_done);
  ReadInput make_input(std::span<const TabletId> tablet_ids, const ReadGrant& grant,
                       uint32_t schema_version) const;
  MonotonicTime get_time() const { return resources_.environment.get_loop().get_monotonic_time(); }

  ReadResources& resources_;
  ReplicaHost& host_;
  TabletRegistry& registry_;
  std::optional<Lifetime> scan_lifetime_;
  MonotonicTime next_scan_time_;
  std::optional<Lifetime> change_lifetime_;
  MonotonicTime next_change_time_;
  std::optional<Lifetime> warm_up_lifetime_;
  std::map<std::pair<TableId, std::vector<ColumnId>>, LookupPattern> lookup_patterns_;
};

}  // namespace nyala
