// Copyset placement. The servers form a ring on which racks alternate, and the replicas of a tablet
// lie within copyset_width / 2 positions of each other, so a server has copyset_width Raft peers.
#pragma once

#include <vector>

#include "master/placement/cluster_load.h"

namespace nyala {

/// Returns kUnavailable unless tablets with `replication_factor` replicas can be placed so that a
/// majority of each are on live servers.
Result<void> check_placement_capacity(ClusterLoad& load, uint32_t replication_factor);
/// Like check_placement_capacity, but fails only if the return of servers that are down cannot
/// help.
Result<void> check_server_count(ClusterLoad& load, uint32_t replication_factor);
/// Returns kDiskFull if full disks would keep a majority of a new tablet's replicas from being
/// created. Every read of its table, and every snapshot of all tables, would wait for that tablet.
/// Returns kUnavailable, which clients retry, if the recovery of failed disks would suffice.
Result<void> check_placement_space(ClusterLoad& load, uint32_t replication_factor);

/// Returns the initial memberships of `tablet_count` new tablets, and adds
/// them to `load`. Replicas go to different racks and machines where those exist. With racks of
/// equal size, the table's replicas and leaders per server differ by at most about one.
Result<std::vector<pb::Membership>> place_tablets(ClusterLoad& load,
                                                  const pb::TableDefinition& table,
                                                  size_t tablet_count, uint32_t copyset_width);

/// Returns the server for a further replica beside `staying`, or null if there is none or the best
/// ones are busy with copies. The members of `tablet` are excluded. If no other server has the
/// capacity for it, sets their exhausted_resource.
ServerLoad* choose_repair_target(ClusterLoad& load, const ServerList& staying,
                                 const pb::TabletRecord& tablet, uint32_t max_copies_per_server);

/// Returns the assignable server of `candidates` that leads the fewest tablets, or null.
ServerLoad* choose_leader(const ServerList& candidates, TableId table_id);

}  // namespace nyala
