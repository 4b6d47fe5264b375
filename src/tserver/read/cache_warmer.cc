#include "tserver/read/cache_warmer.h"

#include <algorithm>

#include "exec/plan/index_filter.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"
#include "tserver/read/scan_job.h"
#include "tserver/read/warm_up_job.h"
#include "tserver/transaction/decision_wait.h"
#include "tserver/view/view_jobs.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Bounds the work of decoding a plan on the event loop.
constexpr size_t kMaxPlanBytes = 64 << 10;
/// The pause after a repeated scan is this multiple of its CPU time.
constexpr int kScanPauseFactor = 5;
constexpr Duration kMinScanPause = 1s;
/// The pause of a pattern after its warm-up is this multiple of that one's duration.
constexpr int kWarmUpPauseFactor = 3;
constexpr Duration kMinWarmUpPause = 5s;
/// A sample starts a warm-up if it follows another of its pattern within this time.
constexpr Duration kMaxSampleInterval = 5s;
/// Changes are read over this interval, in which every block that is written often has one.
constexpr Duration kChangeInterval = 200ms;
constexpr int kChangePauseFactor = 50;
constexpr size_t kMaxPatternCount = 64;
constexpr Duration kSnapshotTimeout = 1s;
/// A job holds its snapshot open, and with it the history.
constexpr Duration kJobTimeout = 20s;

}  // namespace

void CacheWarmer::observe_scans(const ScanRequest& request, std::span<const SharedBytes> plans) {
  Random& random = resources_.environment.get_random();
  if (request.tablets.empty() || random.draw_below(kScansPerSample) != 0) return;
  const SharedBytes& encoded_plan = plans[random.draw_below(plans.size())];
  const Tablet* tablet = registry_.find_tablet(request.tablets.front());
  if (tablet == nullptr || request.snapshot_mode != SnapshotMode::kAtTimestamp ||
      encoded_plan.get_size() > kMaxPlanBytes) {
    return;
  }
  const TabletDescriptor& descriptor = *tablet->get_descriptor();
  Result<ScanPlan> plan = decode_scan_plan(encoded_plan.get_view());
  if (!plan || plan->keys || !validate_scan_plan(*plan, *descriptor.schema)) return;
  if (exec::has_index_filter(plan->filter, *descriptor.schema))
    return observe_lookup(request, descriptor.table_id, *std::move(plan));
  repeat_scan(request, descriptor, *std::move(plan));
}

void CacheWarmer::observe_changes(const ReadChangesRequest& request) {
  if (change_lifetime_ || get_time() < next_change_time_ || request.scan.tablets.empty()) return;
  const Tablet* tablet = registry_.find_tablet(request.scan.tablets.front());
  if (tablet == nullptr || request.columns.empty()) return;
  next_change_time_ = get_time() + kMinScanPause;
  const std::vector<TabletId> tablet_ids =
      list_replicas(tablet->get_descriptor()->table_id, /*is_leader=*/false);
  if (tablet_ids.empty()) return;
  const ReadChangesRequest own_request{
      .scan = request.scan,
      .earlier_timestamp = add_duration(request.scan.timestamp, -kChangeInterval),
      .columns = request.columns};
  start_job(
      change_lifetime_, request.scan, tablet_ids,
      [this, own_request](ReadInput input) {
        return create_change_job(resources_, std::move(input), own_request, {},
                                 TaskPriority::kLongScan);
      },
      [this](const ReadJob::Outcome& outcome) {
        next_change_time_ =
            get_time() + std::max(kMinScanPause, kChangePauseFactor * outcome.cpu_time);
      });
}

void CacheWarmer::repeat_scan(const ScanRequest& request, const TabletDescriptor& descriptor,
                              ScanPlan plan) {
  if (scan_lifetime_ || get_time() < next_scan_time_) return;
  const std::vector<TabletId> tablet_ids = list_replicas(descriptor.table_id, /*is_leader=*/false);
  if (plan.filter && !do_columns_fit(tablet_ids, *descriptor.schema, plan)) {
    // The columns of the filter alone may fit, and a selective scan reads little else.
    plan = {.filter = std::move(plan.filter),
            .aggregates = {{}},
            .is_aggregation = true,
            .copy_count = plan.copy_count};
  }
  if (tablet_ids.empty() || !do_columns_fit(tablet_ids, *descriptor.schema, plan)) return;
  // A hit would touch no page, and a failover scans other sets of tablets than entries would cover.
  plan.allows_scan_cache = false;
  start_job(
      scan_lifetime_, request, tablet_ids,
      [this, plan = SharedBytes(encode_scan_plan(plan))](ReadInput input) {
        return create_scan_job(resources_, std::move(input), plan, TaskPriority::kLongScan);
      },
      [this](const ReadJob::Outcome& outcome) {
        next_scan_time_ = get_time() + std::max(kMinScanPause, kScanPauseFactor * outcome.cpu_time);
      });
}

void CacheWarmer::observe_lookup(const ScanRequest& request, TableId table_id, ScanPlan plan) {
  const MonotonicTime now = get_time();
  std::erase_if(lookup_patterns_, [&](const auto& entry) {
    return now > std::max(entry.second.last_sample_time + kMaxSampleInterval,
                          entry.second.next_start_time);
  });
  std::pair key(table_id, get_referenced_columns(plan));
  const auto found = lookup_patterns_.find(key);
  if (found == lookup_patterns_.end()) {
    if (lookup_patterns_.size() < kMaxPatternCount) lookup_patterns_[std::move(key)] = {now, now};
    return;
  }
  found->second.last_sample_time = now;
  if (warm_up_lifetime_ || now < found->second.next_start_time) return;
  std::vector<TabletId> tablet_ids = list_replicas(table_id, /*is_leader=*/true);
  tablet_ids.append_range(list_replicas(table_id, /*is_leader=*/false));
  start_job(
      warm_up_lifetime_, request, tablet_ids,
      [this, plan = std::move(plan)](ReadInput input) mutable {
        return create_warm_up_job(resources_, std::move(input), std::move(plan));
      },
      [this, key = std::move(key)](const ReadJob::Outcome& outcome) {
        const auto pattern = lookup_patterns_.find(key);
        if (pattern == lookup_patterns_.end()) return;
        pattern->second.next_start_time =
            get_time() + std::max(kMinWarmUpPause, kWarmUpPauseFactor * outcome.run_time);
      });
}

std::vector<TabletId> CacheWarmer::list_replicas(TableId table_id, bool is_leader) const {
  std::vector<TabletId> tablet_ids;
  for (const auto& [tablet_id, tablet] : registry_.get_tablets()) {
    if (tablet->get_descriptor()->table_id == table_id &&
        tablet->get_replica().is_leader() == is_leader) {
      tablet_ids.push_back(tablet_id);
    }
  }
  return tablet_ids;
}

bool CacheWarmer::do_columns_fit(std::span<const TabletId> tablet_ids, const Schema& schema,
                                 const ScanPlan& plan) const {
  uint64_t disk_bytes = 0;
  for (const TabletId tablet_id : tablet_ids)
    disk_bytes += registry_.find_tablet(tablet_id)->get_store()->get_status().disk_bytes;
  return disk_bytes / schema.columns.size() * get_referenced_columns(plan).size() <=
         resources_.memory.get_limit_bytes();
}

void CacheWarmer::start_job(std::optional<Lifetime>& lifetime, const ScanRequest& request,
                            const std::vector<TabletId>& tablet_ids, JobFactory create_job,
                            OutcomeObserver on_done) {
  lifetime.emplace();
  auto on_executed = [this, &lifetime, tablet_ids, schema_version = request.schema_version,
                      create_job = std::move(create_job),
                      on_done = std::move(on_done)](const ReadGrant& grant, Timestamp) mutable {
    ReadInput input = make_input(tablet_ids, grant, schema_version);
    input.call_token = lifetime->get_token();
    create_job(std::move(input))
        ->start_job([this, &lifetime,
                     on_done = std::move(on_done)](const ReadJob::Outcome& outcome) mutable {
          resources_.metrics.warming_scans.Increment();
          lifetime.reset();
          on_done(outcome);
        });
  };
  host_.wait_until_safe(tablet_ids, request.timestamp, kSnapshotTimeout,
                        [this, &lifetime, tablet_ids,
                         on_executed = std::move(on_executed)](Result<ReadGrant> grant) mutable {
                          if (!grant) return lifetime.reset();
                          wait_for_decisions(resources_.environment.get_loop(), registry_,
                                             tablet_ids, *std::move(grant), WaitTarget::kExecuted,
                                             std::move(on_executed));
                        });
}

ReadInput CacheWarmer::make_input(std::span<const TabletId> tablet_ids, const ReadGrant& grant,
                                  uint32_t schema_version) const {
  ReadInput input{.deadline = get_time() + kJobTimeout,
                  .snapshot = grant.timestamp,
                  .schema_version = schema_version};
  for (const TabletId tablet_id : tablet_ids) {
    const Tablet* tablet = registry_.find_tablet(tablet_id);
    if (tablet == nullptr || grant.timestamp < tablet->get_summary().empty_until ||
        std::ranges::contains(grant.rejections, tablet_id, &TabletRejection::tablet_id)) {
      continue;
    }
    input.targets.push_back(
        {tablet_id, input.targets.size(), tablet->get_store(), tablet->get_descriptor()});
  }
  return input;
}

}  // namespace nyala
