#include "tserver/read/follower_warmer.h"

#include <algorithm>

#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"
#include "tserver/read/scan_job.h"
#include "tserver/transaction/decision_wait.h"

namespace nyala {
namespace {

/// Bounds the work of decoding a plan on the event loop.
constexpr size_t kMaxPlanBytes = 64 << 10;
constexpr Duration kMinPause = std::chrono::seconds(1);
/// The pause after a job is this multiple of its CPU time.
constexpr int kPauseFactor = 5;
constexpr Duration kSnapshotTimeout = std::chrono::seconds(1);
/// A job holds its snapshot open, and with it the history.
constexpr Duration kJobTimeout = std::chrono::seconds(20);

}  // namespace

void FollowerWarmer::observe_scan(const ScanRequest& request) {
  if (scan_lifetime_ || request.snapshot_mode != SnapshotMode::kAtTimestamp ||
      request.tablets.empty() || request.plan.get_size() > kMaxPlanBytes) {
    return;
  }
  EventLoop& loop = resources_.environment.get_loop();
  if (loop.get_monotonic_time() < next_start_time_ ||
      resources_.environment.get_random().draw_below(kScansPerSample) != 0) {
    return;
  }
  const Tablet* tablet = registry_.find_tablet(request.tablets.front());
  Result<ScanPlan> plan = decode_scan_plan(request.plan.get_view());
  if (tablet == nullptr || !plan || plan->keys) return;
  std::vector<TabletId> tablet_ids = list_followers(*tablet->get_descriptor(), *plan);
  if (tablet_ids.empty() && plan->filter) {
    // The columns and the indexes of the filter alone may fit, and a lookup reads little else.
    *plan = {.filter = std::move(plan->filter),
             .aggregates = {{}},
             .is_aggregation = true,
             .copy_count = plan->copy_count};
    tablet_ids = list_followers(*tablet->get_descriptor(), *plan);
  }
  if (tablet_ids.empty()) return;
  scan_lifetime_.emplace();
  // A hit would touch no page, and a failover scans other sets of tablets than entries would cover.
  plan->allows_scan_cache = false;
  auto on_executed = [this, tablet_ids, schema_version = request.schema_version,
                      plan = SharedBytes(encode_scan_plan(*plan))](const ReadGrant& grant,
                                                                   Timestamp) {
    start_job(tablet_ids, grant, schema_version, plan);
  };
  host_.wait_until_safe(tablet_ids, request.timestamp, kSnapshotTimeout,
                        [this, &loop, tablet_ids,
                         on_executed = std::move(on_executed)](Result<ReadGrant> grant) mutable {
                          if (!grant) return scan_lifetime_.reset();
                          wait_for_decisions(loop, registry_, tablet_ids, *std::move(grant),
                                             WaitTarget::kExecuted, std::move(on_executed));
                        });
}

std::vector<TabletId> FollowerWarmer::list_followers(const TabletDescriptor& descriptor,
                                                     const ScanPlan& plan) const {
  std::vector<TabletId> tablet_ids;
  uint64_t disk_bytes = 0;
  for (const auto& [tablet_id, tablet] : registry_.get_tablets()) {
    if (tablet->get_descriptor()->table_id != descriptor.table_id ||
        tablet->get_replica().is_leader()) {
      continue;
    }
    tablet_ids.push_back(tablet_id);
    disk_bytes += tablet->get_store()->get_status().disk_bytes;
  }
  const uint64_t column_bytes =
      disk_bytes / descriptor.schema->columns.size() * get_referenced_columns(plan).size();
  if (column_bytes > resources_.memory.get_limit_bytes()) tablet_ids.clear();
  return tablet_ids;
}

void FollowerWarmer::start_job(std::span<const TabletId> tablet_ids, const ReadGrant& grant,
                               uint32_t schema_version, SharedBytes plan) {
  const EventLoop& loop = resources_.environment.get_loop();
  ReadInput input{.call_token = scan_lifetime_->get_token(),
                  .deadline = loop.get_monotonic_time() + kJobTimeout,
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
  create_scan_job(resources_, std::move(input), std::move(plan), TaskPriority::kLongScan)
      ->start_job([this, &loop](const ReadJob::Outcome& outcome) {
        resources_.metrics.warming_scans.Increment();
        scan_lifetime_.reset();
        next_start_time_ =
            loop.get_monotonic_time() + std::max(kMinPause, kPauseFactor * outcome.cpu_time);
      });
}

}  // namespace nyala
