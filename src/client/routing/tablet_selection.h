// The tablets that a plan reads, and the plan as each server receives it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "client/routing/router.h"
#include "exec/scan_plan.h"

namespace nyala::client_internal {

/// Returns the tablets that can hold a row of `plan`, or all if it is null. Validates the plan.
///
/// If no range can match, the result is still one tablet, provided that the table has any: its
/// schema version reveals a range that was added after `routes` were loaded.
Result<TabletList> select_tablets(const TableRoutes& routes, const ScanPlan* plan);

/// A valid plan bound to one version of its table. Immutable.
class BoundPlan {
 public:
  BoundPlan(RoutesHandle routes, const ScanPlan& plan);

  const RoutesHandle& get_routes() const { return routes_; }
  /// True if a secondary index serves the filter.
  bool uses_index() const { return uses_index_; }
  /// Empty if a long key list is divided among the servers.
  const SharedBytes& get_encoded_plan() const { return encoded_plan_; }
  /// Returns the request for `tablets`. A long key list is reduced to their keys. If some were
  /// split from the tablets of get_routes(), `bound_tablets` has the ID there of each, and is
  /// otherwise empty.
  ScanRequest make_request(std::vector<TabletId> tablets, std::span<const TabletId> bound_tablets,
                           SnapshotMode snapshot_mode, Timestamp timestamp, Duration timeout) const;

 private:
  RoutesHandle routes_;
  bool uses_index_;
  /// Empty if the keys are divided, which uses the other members.
  SharedBytes encoded_plan_;
  ScanPlan plan_without_keys_;
  /// The keys outside every range have the ID 0.
  absl::flat_hash_map<TabletId, std::vector<std::string>> keys_by_tablet_;
};

}  // namespace nyala::client_internal
