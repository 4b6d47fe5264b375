// Chooses moves that even out the servers' replicas, bytes, free space, write rates and leaders, as
// far as the racks and the sizes of the tablets allow. Sans-IO.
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
  /// When a pass last planned a replica move other than a consolidation.
  MonotonicTime disturbance_time;
};

/// Adds the move of `tablet` from `source` to `target` to `moves`, and updates `load`.
void add_replica_move(ClusterLoad& load, const pb::TabletRecord& tablet, ServerLoad& source,
                      ServerLoad& target, PlannedMoves& moves);

/// Returns the record of a tablet that is healthy and has no move, and otherwise null.
using MovableTabletFinder = std::function<const pb::TabletRecord*(TabletId)>;

/// Adds to `moves` and updates `load`. Every move lowers the BalancePotential and keeps its table
/// spread. Prefers moves that keep the copysets narrow.
void plan_replica_moves(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                        const MasterOptions& options, PlannedMoves& moves);

/// Adds to `moves` and updates `load`. Evens out the leaders of each of the ascending
/// `spread_table_ids` first, and keeps them even.
void plan_leader_moves(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                       std::span<const TableId> spread_table_ids, PlannedMoves& moves);

}  // namespace nyala
