// Chooses moves that bring the replicas and leaders of every server to within 10% of the mean, as
// far as the racks allow. Sans-IO.
#pragma once

#include <functional>
#include <map>

#include "master/placement/cluster_load.h"

namespace nyala {

/// Bounds the duration of one pass.
inline constexpr size_t kMaxMovesPerPass = 64;

/// Add a learner on `target_id`, promote it, and remove `source_id`. A repair has no source.
struct ReplicaMove {
  ServerId source_id;
  ServerId target_id;
};

/// The decisions that are being carried out. A new leading master starts without any.
struct PlannedMoves {
  std::map<TabletId, ReplicaMove> replicas;
  /// New preferred leaders.
  std::map<TabletId, ServerId> leaders;
};

/// Adds the move of `tablet` from `source` to `target` to `moves`, and updates `load`.
void add_replica_move(ClusterLoad& load, const pb::TabletRecord& tablet, ServerLoad& source,
                      ServerLoad& target, PlannedMoves& moves);

/// Returns the record of a tablet that is healthy and has no move, and otherwise null.
using MovableTabletFinder = std::function<const pb::TabletRecord*(TabletId)>;

/// Adds to `moves` and updates `load`. Prefers moves that keep the copysets narrow and each table
/// evenly spread.
void plan_replica_moves(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                        uint32_t max_copies_per_server, PlannedMoves& moves);

/// Adds to `moves` and updates `load`.
void plan_leader_moves(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                       PlannedMoves& moves);

}  // namespace nyala
