#include "client/routing/tablet_selection.h"

#include <algorithm>
#include <ranges>

#include "exec/plan/index_filter.h"
#include "exec/plan/key_selection.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"

namespace nyala::client_internal {
namespace {

/// Up to this many keys, one encoding for all servers is cheaper than one for each.
constexpr size_t kMaxBroadcastKeyCount = 16;

}  // namespace

Result<TabletList> select_tablets(const TableRoutes& routes, const ScanPlan* plan) {
  const Table& table = *routes.table;
  std::optional<PartitionPruner> pruner;
  if (plan != nullptr) {
    RETURN_IF_ERROR(validate_scan_plan(*plan, table.schema));
    pruner.emplace(*plan, table.schema, table.partition_schema);
  }
  const bool has_ranges = table.partition_schema.range_key_index.has_value();
  std::vector<RemoteTablet*> tablets;
  const auto can_match = [&](size_t index) {
    return !pruner || !has_ranges || pruner->can_match_partition(table.tablets[index].partition);
  };
  if (const auto hashes = pruner ? pruner->find_hash_positions() : std::nullopt) {
    absl::InlinedVector<uint32_t, 8> indexes;
    for (const auto [bucket, offset] : *hashes) {
      for (uint32_t root_index = routes.bucket_offsets[bucket];
           root_index < routes.bucket_offsets[bucket + 1];
           root_index = routes.intervals[root_index].end_index) {
        indexes.push_back(routes.find_subbucket(root_index, offset));
      }
    }
    std::ranges::sort(indexes);
    indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
    for (const uint32_t index : indexes) {
      if (can_match(index)) tablets.push_back(routes.tablets[index].get());
    }
  } else if (!pruner || !has_ranges) {
    return routes.tablet_list;
  } else {
    for (size_t index = 0; index < routes.tablets.size(); ++index) {
      if (can_match(index)) tablets.push_back(routes.tablets[index].get());
    }
  }
  if (tablets.empty() && has_ranges && !routes.tablets.empty()) {
    tablets.push_back(routes.tablets.back().get());
  }
  return tablets.size() == routes.tablets.size() ? routes.tablet_list
                                                 : TabletList(std::move(tablets));
}

BoundPlan::BoundPlan(RoutesHandle routes, const ScanPlan& plan)
    : routes_(std::move(routes)),
      uses_index_(!plan.keys && exec::has_index_filter(plan.filter, routes_->table->schema)) {
  if (!plan.keys || plan.keys->size() <= kMaxBroadcastKeyCount) {
    encoded_plan_ = SharedBytes(encode_scan_plan(plan));
    return;
  }
  plan_without_keys_ = plan;
  for (std::string& key : *plan_without_keys_.keys) {
    const std::optional<uint32_t> index = routes_->find_tablet(key);
    keys_by_tablet_[index ? routes_->tablets[*index]->id : TabletId{}].push_back(std::move(key));
  }
  plan_without_keys_.keys.emplace();
}

ScanRequest BoundPlan::make_request(std::vector<TabletId> tablets,
                                    std::span<const TabletId> bound_tablets,
                                    SnapshotMode snapshot_mode, Timestamp timestamp,
                                    Duration timeout) const {
  ScanRequest request{.timeout = timeout,
                      .snapshot_mode = snapshot_mode,
                      .timestamp = timestamp,
                      .schema_version = routes_->table->schema.version,
                      .plan = encoded_plan_,
                      .tablets = std::move(tablets)};
  if (encoded_plan_.get_size() > 0) return request;
  ScanPlan plan = plan_without_keys_;
  for (const TabletId id : bound_tablets.empty() ? request.tablets : bound_tablets) {
    if (const auto found = keys_by_tablet_.find(id); found != keys_by_tablet_.end()) {
      plan.keys->append_range(found->second);
    } else {
      // A stream can have a tablet of earlier routes, and a lagging replica can still serve that.
      plan.keys->assign_range(keys_by_tablet_ | std::views::values | std::views::join);
      break;
    }
  }
  std::ranges::sort(*plan.keys);
  plan.keys->erase(std::ranges::unique(*plan.keys).begin(), plan.keys->end());
  request.plan = SharedBytes(encode_scan_plan(plan));
  return request;
}

}  // namespace nyala::client_internal
