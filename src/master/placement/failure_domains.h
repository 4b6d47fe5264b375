// Finds and moves the tablets whose voters share more racks or machines than necessary. Sans-IO.
//
// The conflicts of a tablet are a convex function of its voter counts per rack and per machine. So
// a placement that no exchange of one voter improves is the best one, and moves that each improve
// it end there.
#pragma once

#include "master/placement/balancer.h"

namespace nyala {

/// The racks and machines of a set of servers.
class FailureDomains {
 public:
  explicit FailureDomains(const std::vector<ServerLoad*>& servers);

  /// True if replacing one of `voters` by one of the servers lowers count_domain_conflicts. The
  /// time does not depend on the number of servers.
  bool can_improve_placement(const ServerList& voters) const;

 private:
  /// Returns the fewest conflicts that a server outside `staying` has with `staying`.
  int find_min_conflict_count(const ServerList& staying) const;

  /// By rack index and host index.
  absl::btree_map<uint32_t, absl::btree_map<uint32_t, ServerList>> racks_;
};

/// Compares placements with the best one on the servers that belong to the cluster. Those include
/// servers that are down or full, so it also finds the violations that cannot be repaired yet.
class PlacementChecker {
 public:
  /// Refers to `catalog`, and is invalid once that changes.
  PlacementChecker(const Catalog& catalog, const ClusterView& view);

  /// During a move, judges the best placement that the removal of the surplus voter can leave.
  bool is_misplaced(const pb::Membership& membership, uint32_t replication_factor);

 private:
  ClusterLoad load_;
  FailureDomains domains_;
};

/// Adds a move to `moves` for each of `tablets` that an assignable server can improve, and updates
/// `load`. Requires that `tablets` are healthy and have no move. Returns true if it added any.
bool plan_domain_moves(ClusterLoad& load, std::span<const pb::TabletRecord* const> tablets,
                       uint32_t max_copies_per_server, PlannedMoves& moves);

}  // namespace nyala
