// Compares the catalog with the servers' reports, and decides what brings them together. Sans-IO.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "master/placement/balancer.h"
#include "master/placement/change_tracker.h"

namespace nyala {

struct PlannedCommand {
  ServerId server_id;
  pb::TabletCommand command;
  /// For create_replica and alter_schema, whose table_index is not set. Refers to the catalog, or
  /// to ReconciliationPlan::unlisted_tables.
  const pb::TableDefinition* table = nullptr;
};

struct ReconciliationPlan {
  /// Every command that is still needed, including those of earlier passes. All are for live
  /// servers.
  std::vector<PlannedCommand> commands;
  /// The definitions that `commands` send to tablets which no table lists.
  std::deque<pb::TableDefinition> unlisted_tables;
  /// To be committed. Its `positions` are not set.
  pb::CatalogEntry::UpdateCluster update;
  /// Moves were chosen, whose first commands the next pass plans.
  bool needs_next_pass = false;
  /// The search for balancing moves is needed, but not due yet.
  bool has_deferred_balancing = false;
  /// The tablets whose split is running, or waits for its turn.
  std::vector<TabletId> splitting_ids;
  /// A split waits for ReconcilerState::unreplicated_successor_id, whose change causes no pass.
  bool awaits_masters = false;
  size_t examined_count = 0;
  /// Of all tablets.
  pb::TabletHealth health;
};

/// The decisions that outlast a pass, within one term of the leading master.
struct ReconcilerState {
  ChangeTracker change_tracker;
  ReplicaIndex replica_index;
  PlannedMoves moves;
  /// Something has changed since the last search for balancing moves.
  bool needs_balancing = false;
  MonotonicTime next_balancing_time;
  /// The operator's recoveries: a command for the surviving replica of each tablet.
  std::map<TabletId, PlannedCommand> recoveries;
  /// Each server's counts as of the last reconcile_cluster, with the placements since.
  std::map<ServerId, ReplicaCounts> server_totals;
  /// When a pass first saw each dropped tablet. No replica of it is requested afterwards.
  std::map<TabletId, MonotonicTime> drop_times;
  /// Set by the caller: some master may lack the allocation of this ID and of the later ones.
  TabletId unreplicated_successor_id{UINT64_MAX};
  /// The last time at which a pass found no voter that it could add to the timestamp tablet.
  MonotonicTime timestamp_growth_end_time;
};

/// Runs one pass over the servers, and over the tablets that the ChangeTracker selects.
ReconciliationPlan reconcile_cluster(const Catalog& catalog, ClusterView& view,
                                     const MasterOptions& options, ReconcilerState& state);

/// Places, creates, alters and drops the tablets of `table_ids`, in time linear in their number.
/// Changes no membership, and omits the commands for other tables.
ReconciliationPlan reconcile_tables(const Catalog& catalog, ClusterView& view,
                                    const MasterOptions& options, ReconcilerState& state,
                                    const std::set<TableId>& table_ids);

/// True once every server that may be running has had the time to report to this master.
bool is_view_complete(const Catalog& catalog, const ClusterView& view);

}  // namespace nyala
