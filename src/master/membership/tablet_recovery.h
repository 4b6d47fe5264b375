// Plans the recovery of tablets that have lost their majority or their table. Only an operator
// starts it, because it loses the acknowledged writes that the survivors have missed. Sans-IO.
#pragma once

#include "master/membership/table_adoption.h"
#include "master/placement/reconciler.h"

namespace nyala {

struct RecoveryPlan {
  pb::RecoverTabletsResponse description;
  /// Must be committed before the commands are sent.
  pb::CatalogEntry::AbandonServers abandonment;
  /// For the most advanced survivor of each tablet that has one.
  std::map<TabletId, PlannedCommand> commands;
  AdoptionPlan adoption;
};

RecoveryPlan plan_recovery(const Catalog& catalog, const ClusterView& view,
                           const MasterOptions& options);

/// Replaces only the timestamp tablet, if half of its voters are down. That gives up no disk, and
/// loses no write even if those servers run. Error: kConflict if they could commit to a tablet.
Result<RecoveryPlan> plan_voter_replacement(const Catalog& catalog, const ClusterView& view,
                                            const MasterOptions& options);

}  // namespace nyala
