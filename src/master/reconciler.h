// Compares the catalog with the servers' reports, and decides what brings them together. Sans-IO.
#pragma once

#include <vector>

#include "master/balancer.h"

namespace nyala {

struct PlannedCommand {
  ServerId server_id;
  pb::TabletCommand command;
  /// For create_replica and alter_schema, whose table_index is not set. Refers to the catalog.
  const pb::TableDefinition* table = nullptr;
};

struct ReconciliationPlan {
  /// Every command that is still needed, including those of earlier passes. All are for live
  /// servers.
  std::vector<PlannedCommand> commands;
  /// To be committed. Its `positions` are not set.
  pb::CatalogEntry::UpdateCluster update;
  /// Moves were chosen, whose first commands the next pass plans.
  bool needs_next_pass = false;
};

/// The decisions that outlast a pass, within one term of the leading master.
struct ReconcilerState {
  PlannedMoves moves;
  /// The operator's recoveries: a command for the surviving replica of each tablet.
  std::map<TabletId, PlannedCommand> recoveries;
};

/// Runs one pass over every tablet, in time linear in their number.
ReconciliationPlan reconcile_cluster(const Catalog& catalog, ClusterView& view,
                                     const MasterOptions& options, ReconcilerState& state);

/// True once every server that may be running has had the time to report to this master.
bool is_view_complete(const Catalog& catalog, const ClusterView& view);

}  // namespace nyala
