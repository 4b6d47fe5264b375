// Decides which tablets to split, and advances each split. docs/internals/splits.md describes the
// protocol. Sans-IO.
#pragma once

#include "master/placement/cluster_load.h"
#include "master/placement/reconciler.h"

namespace nyala {

/// Adds to `plan`. `selection` must have the splitting_ids of the previous plan. Requires a
/// complete view.
void plan_splits(const Catalog& catalog, const ClusterView& view, const TabletSelection& selection,
                 ClusterLoad& load, const ReconcilerState& state, ReconciliationPlan& plan);

/// False if a tablet with is_split should be deleted now, because its rows were dropped or
/// because it has lost or is about to lose one of its `voters`.
bool may_retain_split_tablet(const Catalog& catalog, const pb::TabletRecord& tablet,
                             const TabletView& tablet_view, const ServerList& voters);

/// True if a voter of the completed split `parent` may have that replica as its only copy of the
/// rows: it is a member of a successor, and has reported no running replica of that.
bool has_needed_parent_replica(const Catalog& catalog, const ClusterView& view,
                               const pb::TabletRecord& parent, const ServerList& voters);

/// Has `server_id`, which has restarted `parent` in kParentRecoveryEpoch, create the successors for
/// which `is_requested` is true. They get their recorded memberships.
void plan_recovered_successors(const Catalog& catalog, const pb::TabletRecord& parent,
                               ServerId server_id,
                               const std::function<bool(const pb::TabletRecord&)>& is_requested,
                               ReconciliationPlan& plan);

}  // namespace nyala
