// Returns the replicas that repair and balancing have scattered to the servers that their other
// voters share most tablets with. Sans-IO. See journal/design/few-peers.md.
#pragma once

#include "master/placement/balancer.h"

namespace nyala {

/// Moves replicas off the light links (see LinkWeights) of servers with more than
/// MasterOptions::copyset_width peers. Every move raises the sum of the squared weights, and leaves
/// both servers so close to the mean that no balancing move follows. Adds to `moves` and updates
/// `load`.
void plan_consolidation_moves(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                              const MasterOptions& options, PlannedMoves& moves);

}  // namespace nyala
