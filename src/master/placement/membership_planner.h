// Decides the next membership change of each tablet: repair, decommissioning, the steps of a move,
// and preferred leaders. Sans-IO.
#pragma once

#include <optional>

#include "master/placement/balancer.h"
#include "master/placement/change_tracker.h"

namespace nyala {

/// Lives for one pass. A change is conditional on the recorded membership, so a decision from an
/// outdated view can cost a copy but never a replica that the tablet needs.
class MembershipPlanner {
 public:
  /// Discards the moves that are finished or impossible, and adds the others to `load`.
  MembershipPlanner(const Catalog& catalog, const ClusterView& view, const MasterOptions& options,
                    ClusterLoad& load, PlannedMoves& moves);

  /// Returns the change that `leader` should make now. Requires that the tablet is placed and its
  /// recorded membership is the newest one.
  std::optional<pb::ChangeMembership> plan_change(const pb::TabletRecord& tablet,
                                                  const ReplicaView& leader,
                                                  uint32_t replication_factor);

  /// Starts repairs for the tablets for which plan_change found too few replicas, fewest replicas
  /// first, and then moves of misplaced tablets. Returns true if it has added one of the latter.
  bool plan_required_moves();
  /// The tablets outside `selection` count as stable.
  void plan_balancing_moves(const TabletSelection& selection);
  void exclude_from_balancing(TabletId tablet_id) { stable_ids_.erase(tablet_id); }
  /// True if plan_change found the tablet healthy and left it unchanged.
  bool is_tablet_stable(TabletId tablet_id) const { return stable_ids_.contains(tablet_id); }

  /// Returns why no balancing move may start, or an empty string.
  std::string_view find_balance_wait_reason() const;

 private:
  struct Repair {
    size_t healthy_count;
    const pb::TabletRecord* tablet;
    /// The tablet has enough voters, but two of them cannot reach each other directly.
    bool is_for_link;
  };

  const pb::TabletRecord* find_tablet(TabletId tablet_id) const;
  bool adopt_replica_move(TabletId tablet_id, const ReplicaMove& move);
  bool adopt_leader_move(TabletId tablet_id, ServerId leader_id);
  std::optional<pb::ChangeMembership> plan_addition(const pb::TabletRecord& tablet,
                                                    const ReplicaView& leader, bool needs_repair);
  std::optional<pb::ChangeMembership> plan_removal(const pb::TabletRecord& tablet,
                                                   const ServerList& voters);
  std::optional<pb::ChangeMembership> plan_leader(const pb::TabletRecord& tablet,
                                                  const ServerList& voters);
  ServerList list_staying_voters(const pb::TabletRecord& tablet);
  size_t count_healthy_replicas(const pb::TabletRecord& tablet, const ServerList& servers) const;
  void plan_repairs();
  const ServerLoad* choose_link_repair_target(const pb::TabletRecord& tablet);

  const Catalog& catalog_;
  const ClusterView& view_;
  const MasterOptions& options_;
  ClusterLoad& load_;
  PlannedMoves& moves_;
  std::vector<Repair> repairs_;
  absl::flat_hash_set<TabletId> stable_ids_;
  /// Those of them without a leader move, in a deterministic order.
  std::vector<const pb::TabletRecord*> movable_tablets_;
};

}  // namespace nyala
