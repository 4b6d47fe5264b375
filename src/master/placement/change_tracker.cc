#include "master/placement/change_tracker.h"

#include <algorithm>

#include "master/catalog/table_change.h"

namespace nyala {

ChangeTracker::ServerState ChangeTracker::get_server_state(const ClusterView& view,
                                                           const ServerLoad& server) {
  ServerState state{static_cast<uint32_t>(server.record->mode()), server.unreachable_ids};
  for (const bool flag :
       {server.is_live, server.has_successor(), server.has_failed, server.awaits_rack,
        server.is_stalled, server.is_disk_full, server.rejects_replicas,
        server.capacity.is_memory_full(),
        view.list_unreachable_peers(server.server_id, ClusterView::kLinkSetupTime).empty()}) {
    state.flags = 2 * state.flags + flag;
  }
  for (const ServerId peer_id : view.get_server(server.server_id).broken_links | std::views::keys) {
    if (!view.are_connected(server.server_id, peer_id)) state.disconnected_ids.push_back(peer_id);
  }
  return state;
}

TabletSelection ChangeTracker::select_tablets(const Catalog& catalog, ClusterView& view,
                                              ClusterLoad& load, const ReplicaIndex& index) {
  if (std::exchange(selects_all_, false)) {
    tablet_ids_.append_range(catalog.get_tablets() | std::views::keys);
    tablet_ids_.append_range(view.get_tablets() | std::views::keys);
  }
  tablet_ids_.append_range(view.take_changed_tablets());
  tablet_ids_.append_range(catalog.get_dropped_tablet_ids());
  add_changed_tables(catalog);
  TabletSelection selection;
  const TabletId timestamp_tablet_id{catalog.get_timestamp_tablet().tablet_id()};
  selection.may_affect_balance =
      add_changed_servers(view, load, index) ||
      std::ranges::any_of(tablet_ids_, [&](TabletId id) { return id != timestamp_tablet_id; });
  selection.may_affect_balance |= continue_sweep(catalog, view);

  std::set<TableId> table_ids;
  for (const TabletId tablet_id : std::exchange(tablet_ids_, {})) {
    if (!selection.id_set.insert(tablet_id).second) continue;
    selection.tablet_ids.push_back(tablet_id);
    const auto tablet = catalog.get_tablets().find(tablet_id);
    if (tablet != catalog.get_tablets().end()) table_ids.insert({tablet->second.table_id()});
  }
  std::ranges::sort(selection.tablet_ids);
  for (const TableId table_id : table_ids) {
    const auto table = catalog.get_tables().find(table_id);
    if (table != catalog.get_tables().end()) selection.tables.push_back(&table->second);
  }
  return selection;
}

void ChangeTracker::add_changed_tables(const Catalog& catalog) {
  if (std::exchange(catalog_version_, catalog.get_version()) != catalog.get_version()) {
    for (const auto& [table_id, table] : catalog.get_tables()) {
      // A staged table keeps its version when it is attached.
      const uint32_t version =
          table.definition().is_staged() ? UINT32_MAX : get_schema_version(table.definition());
      if (std::exchange(table_versions_[table_id], version) != version) add_table(table_id);
    }
    if (table_versions_.size() > 2 * catalog.get_tables().size()) {
      absl::erase_if(table_versions_, [&](const auto& entry) {
        return !catalog.get_tables().contains(entry.first);
      });
    }
  }
  for (const TableId table_id : std::exchange(table_ids_, {})) {
    const auto table = catalog.get_tables().find(table_id);
    if (table == catalog.get_tables().end()) continue;
    for (const pb::RangeRecord& range : table->second.ranges())
      tablet_ids_.append_range(list_tablet_ids(range));
  }
}

bool ChangeTracker::add_changed_servers(const ClusterView& view, ClusterLoad& load,
                                        const ReplicaIndex& index) {
  bool has_change = false;
  for (const ServerLoad& server : load.get_servers()) {
    const ServerState state = get_server_state(view, server);
    if (std::exchange(server_states_[server.server_id], state) == state) continue;
    has_change = true;
    tablet_ids_.append_range(view.get_server(server.server_id).tablet_ids);
    const auto replicas = index.get_servers().find(server.server_id);
    if (replicas != index.get_servers().end())
      tablet_ids_.append_range(replicas->second.tablet_ids);
  }
  return has_change;
}

bool ChangeTracker::continue_sweep(const Catalog& catalog, const ClusterView& view) {
  const auto& tablets = catalog.get_tablets();
  if (tablets.empty()) return false;
  const Duration interval = std::min(view.get_options().sweep_duration_per_tablet,
                                     kMaxSweepDuration / std::ssize(tablets));
  const int64_t due_count = (view.get_time() - sweep_time_) / interval;
  sweep_time_ += due_count * interval;
  bool has_ended = false;
  auto tablet = tablets.upper_bound(last_swept_id_);
  for (int64_t count = std::min(due_count, std::ssize(tablets)); count > 0; --count) {
    if (tablet == tablets.end()) tablet = tablets.begin();
    add_tablet(last_swept_id_ = tablet->first);
    has_ended |= ++tablet == tablets.end();
  }
  return has_ended;
}

bool is_tablet_settled(const Catalog& catalog, const ClusterView& view, TabletId tablet_id) {
  const TabletView& tablet_view = view.get_tablet(tablet_id);
  if (catalog.is_id_retired(tablet_id)) {
    return std::ranges::all_of(tablet_view.replicas, [](const ReplicaView& replica) {
      return replica.state == pb::REPLICA_STATE_DROPPED;
    });
  }
  const auto entry = catalog.get_tablets().find(tablet_id);
  if (entry == catalog.get_tablets().end()) return tablet_view.replicas.empty();
  const pb::TabletRecord& tablet = entry->second;
  if (tablet.is_dropped() || tablet.parent_id() != 0) return false;
  const pb::TableDefinition& table = catalog.get_tables().at({tablet.table_id()}).definition();
  const auto is_current_voter = [&](const pb::Member& member) {
    const ServerId server_id{member.server_id()};
    return !member.is_learner() && view.is_replica_current(tablet_view, server_id) &&
           !tablet_view.find_replica(server_id)->is_waiting;
  };
  const auto& members = tablet.membership().members();
  const ReplicaView* leader = view.find_leader(tablet_view);
  return leader != nullptr && leader->schema_version == get_schema_version(table) &&
         leader->split_state == pb::SPLIT_STATE_IDLE &&
         !is_membership_newer(tablet_view.newest_membership, tablet_view.recovery_epoch, tablet) &&
         std::cmp_equal(members.size(), table.replication_factor()) &&
         std::cmp_equal(members.size(), tablet_view.replicas.size()) &&
         std::ranges::all_of(members, is_current_voter);
}

}  // namespace nyala
