#include "master/placement/replica_index.h"

#include <algorithm>

#include "master/placement/capacity.h"

namespace nyala {

void ReplicaIndex::update_tablet(const Catalog& catalog, const ClusterView& view,
                                 TabletId tablet_id) {
  if (const auto counted = tablets_.extract(tablet_id))
    count_tablet(tablet_id, counted.mapped(), -1);
  const auto entry = catalog.get_tablets().find(tablet_id);
  if (entry == catalog.get_tablets().end()) return;
  const pb::TabletRecord& record = entry->second;
  if (record.is_dropped() || record.parent_id() != 0) return;
  const TabletView& tablet_view = view.get_tablet(tablet_id);
  CountedTablet& tablet = tablets_[tablet_id];
  tablet = {.table_id = {record.table_id()},
            .preferred_leader = {record.membership().preferred_leader()},
            .usage = tablet_view.average.get_usage(),
            .disk_bytes = tablet_view.disk_bytes,
            .pinned_bytes = tablet_view.pinned_bytes};
  for (const ReplicaView& replica : tablet_view.replicas) {
    if (replica.membership_index) tablet.storing_ids.push_back(replica.server_id);
  }
  for (const pb::Member& member : record.membership().members()) {
    const ServerId server_id{member.server_id()};
    tablet.members.push_back(
        {server_id, member.is_learner(), std::ranges::contains(tablet.storing_ids, server_id)});
  }
  count_tablet(tablet_id, tablet, 1);
}

void ReplicaIndex::count_tablet(TabletId tablet_id, const CountedTablet& tablet, int sign) {
  const int64_t disk_bytes = sign * static_cast<int64_t>(tablet.disk_bytes);
  for (const ServerId server_id : tablet.storing_ids)
    servers_[server_id].stored_bytes += disk_bytes;
  for (const CountedMember& member : tablet.members) {
    ServerReplicas& server = servers_[member.server_id];
    const auto table = server.tables.try_emplace(tablet.table_id).first;
    for (ReplicaCounts* counts : {&server.total, &table->second}) {
      counts->replica_count += sign;
      if (member.server_id == tablet.preferred_leader) counts->leader_count += sign;
    }
    if (table->second.replica_count == 0) server.tables.erase(table);
    server.usage.add_usage(tablet.usage, sign);
    server.pinned_bytes +=
        sign * static_cast<int64_t>(member.has_data ? tablet.pinned_bytes
                                                    : estimate_copy_bytes(tablet.pinned_bytes));
    if (!member.has_data) server.missing_bytes += disk_bytes;
    if (member.is_learner) server.learner_count += sign;
    for (const CountedMember& peer : tablet.members) {
      if (&peer != &member && (server.peer_counts[peer.server_id] += sign) == 0)
        server.peer_counts.erase(peer.server_id);
    }
    const auto position = std::ranges::lower_bound(server.tablet_ids, tablet_id);
    const auto usage = server.tablet_usages.begin() + (position - server.tablet_ids.begin());
    if (sign > 0) {
      server.tablet_ids.insert(position, tablet_id);
      server.tablet_usages.insert(usage, tablet.usage);
    } else {
      server.tablet_ids.erase(position);
      server.tablet_usages.erase(usage);
    }
  }
}

}  // namespace nyala
