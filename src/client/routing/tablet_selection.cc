#include "client/routing/tablet_selection.h"

#include <algorithm>

#include "exec/plan/key_selection.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"

namespace nyala::client_internal {
namespace {

/// Up to this many keys, one encoding for all servers is cheaper than one for each.
constexpr size_t kMaxBroadcastKeyCount = 16;

}  // namespace

Result<std::vector<RemoteTablet*>> select_tablets(const TableRoutes& routes, const ScanPlan* plan) {
  const Table& table = *routes.table;
  std::optional<PartitionPruner> pruner;
  if (plan != nullptr) {
    RETURN_IF_ERROR(validate_scan_plan(*plan, table.schema));
    pruner.emplace(*plan, table.schema, table.partition_schema);
  }
  const bool has_ranges = table.partition_schema.range_key_index.has_value();
  std::vector<RemoteTablet*> tablets;
  const auto add_tablets = [&](size_t first_index, size_t end_index) {
    for (size_t index = first_index; index < end_index; ++index) {
      if (!pruner || !has_ranges || pruner->can_match_partition(table.tablets[index].partition)) {
        tablets.push_back(routes.tablets[index].get());
      }
    }
  };
  if (const auto buckets = pruner ? pruner->find_buckets() : std::nullopt) {
    for (const uint32_t bucket : *buckets) {
      add_tablets(routes.bucket_offsets[bucket], routes.bucket_offsets[bucket + 1]);
    }
  } else {
    tablets.reserve(routes.tablets.size());
    add_tablets(0, routes.tablets.size());
  }
  if (tablets.empty() && has_ranges && !routes.tablets.empty()) {
    tablets.push_back(routes.tablets.back().get());
  }
  return tablets;
}

BoundPlan::BoundPlan(RoutesHandle routes, const ScanPlan& plan)
    : routes_(std::move(routes)), has_key_list_(plan.keys.has_value()) {
  if (!plan.keys || plan.keys->size() <= kMaxBroadcastKeyCount) {
    encoded_plan_ = SharedBytes(encode_scan_plan(plan));
    return;
  }
  plan_without_keys_ = plan;
  for (std::string& key : *plan_without_keys_.keys) {
    if (const std::optional<uint32_t> index = routes_->find_tablet(key)) {
      keys_by_tablet_[routes_->tablets[*index]->id].push_back(std::move(key));
    }
  }
  plan_without_keys_.keys.emplace();
}

ScanRequest BoundPlan::make_request(std::vector<TabletId> tablets, SnapshotMode snapshot_mode,
                                    Timestamp timestamp, Duration timeout) const {
  ScanRequest request{.timeout = timeout,
                      .snapshot_mode = snapshot_mode,
                      .timestamp = timestamp,
                      .schema_version = routes_->table->schema.version,
                      .plan = encoded_plan_,
                      .tablets = std::move(tablets)};
  if (encoded_plan_.get_size() > 0) return request;
  ScanPlan plan = plan_without_keys_;
  for (const TabletId id : request.tablets) {
    if (const auto found = keys_by_tablet_.find(id); found != keys_by_tablet_.end()) {
      plan.keys->append_range(found->second);
    }
  }
  std::ranges::sort(*plan.keys);
  request.plan = SharedBytes(encode_scan_plan(plan));
  return request;
}

}  // namespace nyala::client_internal
