// Spreads the tablets of a table whose count was raised, since successors start on their parent's
// servers. Sans-IO.
#pragma once

#include "master/placement/balancer.h"

namespace nyala {

/// Moves replicas of `table_id` from the servers that have more than get_max_table_replica_count,
/// which no balancing move undoes. Adds to `moves`, updates `load`, and returns the number of
/// moves.
size_t plan_spread_moves(ClusterLoad& load, TableId table_id,
                         const MovableTabletFinder& find_movable_tablet,
                         const MasterOptions& options, PlannedMoves& moves);

}  // namespace nyala
