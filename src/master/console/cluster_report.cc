#include "master/console/cluster_report.h"

#include <algorithm>

#include "master/catalog/removed_producers.h"
#include "master/catalog/table_change.h"
#include "master/placement/archive_repair.h"
#include "master/placement/cluster_load.h"
#include "master/placement/timestamp_placement.h"

namespace nyala {
namespace {

auto list_table_tablet_ids(const pb::TableRecord& table) {
  return table.ranges() | std::views::transform(list_tablet_ids) | std::views::join;
}

pb::TableStatistics sum_statistics(const ClusterView& view, const pb::TableRecord& table) {
  pb::TableStatistics statistics;
  for (const TabletId tablet_id : list_table_tablet_ids(table)) {
    add_tablet_statistics(view.get_tablet(tablet_id), statistics);
  }
  return statistics;
}

/// Counts the healthy voters that exchange messages with the leader, or without a leader, with the
/// best connected one.
uint32_t count_connected_voters(const ClusterView& view, const TabletView& tablet,
                                const pb::Membership& membership, const ReplicaView* leader) {
  absl::InlinedVector<ServerId, 5> healthy_ids;
  for (const pb::Member& member : membership.members()) {
    const ServerId server_id{member.server_id()};
    if (!member.is_learner() && view.is_replica_current(tablet, server_id) &&
        !tablet.find_replica(server_id)->is_waiting && !view.is_server_stalled(server_id)) {
      healthy_ids.push_back(server_id);
    }
  }
  const auto count_connected = [&](ServerId center_id) -> uint32_t {
    return std::ranges::count_if(healthy_ids,
                                 [&](ServerId id) { return view.are_connected(center_id, id); });
  };
  if (leader != nullptr) return count_connected(leader->server_id);
  return healthy_ids.empty()
             ? 0
             : std::ranges::max(healthy_ids | std::views::transform(count_connected));
}

void add_table_health(const Catalog& catalog, const ClusterView& view, PlacementChecker& placement,
                      const pb::TableRecord& table, pb::TabletHealth& health) {
  for (const TabletId tablet_id : list_table_tablet_ids(table)) {
    add_tablet_health(view, placement, catalog.get_tablets().at(tablet_id),
                      table.definition().replication_factor(), health);
  }
}

void describe_routes(const Catalog& catalog, const ClusterView& view, const pb::TableRecord& table,
                     const pb::RemovedProducers& removed_producers,
                     pb::GetTableResponse& response) {
  *response.mutable_table() = table.definition();
  std::map<TabletId, const pb::TabletRecord*> deleted_tablets;
  for (const pb::TabletRecord& tablet : table.deleted_tablets()) {
    deleted_tablets[{tablet.tablet_id()}] = &tablet;
  }
  uint64_t oldest_tablet_id = UINT64_MAX;
  for (const pb::RangeRecord& range : table.ranges()) {
    oldest_tablet_id = std::min(oldest_tablet_id, range.first_tablet_id());
  }
  for (const pb::RangeRecord& range : table.ranges()) {
    for (const pb::RangeTablet& tablet : range.tablets()) {
      const TabletId tablet_id{tablet.tablet_id()};
      const pb::Membership& membership = deleted_tablets.contains(tablet_id)
                                             ? deleted_tablets[tablet_id]->membership()
                                             : catalog.get_tablets().at(tablet_id).membership();
      pb::TabletLocation& location = *response.add_tablets();
      location.set_tablet_id(tablet_id.value);
      location.set_origin_id(tablet.origin_id());
      location.mutable_partition()->set_bucket(tablet.bucket());
      location.mutable_partition()->set_subbucket(tablet.subbucket());
      *location.mutable_partition()->mutable_range() = range.bounds();
      location.set_creation_timestamp(range.creation_timestamp());
      // The oldest range takes over the bindings of a dropped one.
      location.set_has_removed_producers(
          overlaps_removed_range(removed_producers, range.bounds()) ||
          (range.first_tablet_id() == oldest_tablet_id && !removed_producers.tablets().empty()));
      *location.mutable_replicas() = membership.members();
      const ReplicaView* leader = view.find_leader(view.get_tablet(tablet_id));
      location.set_leader_id(leader ? leader->server_id.value : membership.preferred_leader());
    }
  }
  std::stable_sort(response.mutable_tablets()->pointer_begin(),
                   response.mutable_tablets()->pointer_end(),
                   [](const auto* left, const auto* right) {
                     return left->partition().bucket() < right->partition().bucket();
                   });
}

/// Counts the dropped tablets and planned successors of a server, which its replica count omits. A
/// drop needs its vote and its report.
size_t count_unlisted_tablets(const Catalog& catalog, ServerId server_id) {
  return std::ranges::count_if(catalog.get_tablets() | std::views::values, [&](const auto& tablet) {
    return (tablet.is_dropped() || tablet.parent_id() != 0) &&
           find_member(tablet.membership(), server_id) != nullptr;
  });
}

void sort_servers(pb::GetClusterStatusResponse& response) {
  auto& servers = *response.mutable_servers();
  std::stable_sort(
      servers.pointer_begin(), servers.pointer_end(),
      [](const auto* left, const auto* right) { return left->address() < right->address(); });
}

}  // namespace

void add_tablet_statistics(const TabletView& tablet, pb::TableStatistics& statistics) {
  statistics.set_row_count(statistics.row_count() + tablet.row_count);
  statistics.set_disk_bytes(statistics.disk_bytes() + tablet.disk_bytes - tablet.foreign_bytes);
  statistics.set_tablet_count(statistics.tablet_count() + 1);
  statistics.set_unreported_tablet_count(statistics.unreported_tablet_count() +
                                         !tablet.has_statistics);
}

bool add_tablet_health(const ClusterView& view, PlacementChecker& placement,
                       const pb::TabletRecord& record, uint32_t replication_factor,
                       pb::TabletHealth& health) {
  const TabletView& tablet = view.get_tablet({record.tablet_id()});
  const ReplicaView* leader = view.find_leader(tablet);
  const auto& members = record.membership().members();
  const uint32_t learner_count = std::ranges::count_if(members, &pb::Member::is_learner);
  const uint32_t voter_count = members.size() - learner_count;
  const uint32_t connected_count =
      count_connected_voters(view, tablet, record.membership(), leader);
  health.set_tablet_count(health.tablet_count() + 1);
  health.set_leaderless_count(health.leaderless_count() + (leader == nullptr));
  health.set_under_replicated_count(health.under_replicated_count() +
                                    (connected_count < replication_factor));
  health.set_unavailable_count(health.unavailable_count() + (2 * connected_count <= voter_count));
  const bool is_moving = voter_count > replication_factor || learner_count > 0;
  health.set_moving_count(health.moving_count() + is_moving);
  const bool is_misplaced = placement.is_misplaced(record.membership(), replication_factor);
  health.set_misplaced_count(health.misplaced_count() + is_misplaced);
  return leader != nullptr && connected_count >= replication_factor && !is_moving && !is_misplaced;
}

std::vector<pb::GetClusterStatusResponse::BrokenLink> list_broken_links(const Catalog& catalog,
                                                                        const ClusterView& view) {
  const auto& servers = catalog.get_servers();
  std::map<std::pair<std::string, std::string>, bool> is_relayed_by_addresses;
  for (const auto& [server_id, server] : servers) {
    for (const ServerId peer_id :
         view.list_unreachable_peers(server_id, ClusterView::kLinkSetupTime)) {
      is_relayed_by_addresses[std::minmax(server.address(), servers.at(peer_id).address())] =
          view.are_connected(server_id, peer_id);
    }
  }
  std::vector<pb::GetClusterStatusResponse::BrokenLink> links;
  for (const auto& [addresses, is_relayed] : is_relayed_by_addresses) {
    links.emplace_back().set_first_address(addresses.first);
    links.back().set_second_address(addresses.second);
    links.back().set_is_relayed(is_relayed);
  }
  return links;
}

bool is_table_ready(const Catalog& catalog, const ClusterView& view, const pb::TableRecord& table) {
  if (catalog.has_unfenced_tablets({table.definition().table_id()})) return false;
  const uint32_t schema_version = get_schema_version(table.definition());
  return std::ranges::all_of(list_table_tablet_ids(table), [&](TabletId tablet_id) {
    const ReplicaView* leader = view.find_leader(view.get_tablet(tablet_id));
    return leader != nullptr && leader->schema_version >= schema_version;
  });
}

pb::GetTableResponse describe_table(const Catalog& catalog, const ClusterView& view,
                                    const pb::TableRecord& table) {
  pb::GetTableResponse response;
  response.set_catalog_version(catalog.get_version());
  response.set_timestamp(view.get_timestamp().value);
  response.set_is_ready(is_table_ready(catalog, view, table));
  response.set_has_unfenced_tablets(catalog.has_unfenced_tablets({table.definition().table_id()}));
  *response.mutable_statistics() = sum_statistics(view, table);
  catalog.describe_name_changes(table.definition(), response);
  describe_routes(catalog, view, table, table.removed_producers(), response);
  if (response.has_unfenced_tablets() && table.has_before_range_drop()) {
    describe_routes(catalog, view, table.before_range_drop(), table.removed_producers(),
                    *response.mutable_before_range_drop());
    catalog.describe_name_changes(table.definition(), *response.mutable_before_range_drop());
  }
  return response;
}

pb::ListTablesResponse::Entry summarize_table(const Catalog& catalog, const ClusterView& view,
                                              PlacementChecker& placement,
                                              const pb::TableRecord& table) {
  pb::ListTablesResponse::Entry entry;
  entry.set_schema_version(get_schema_version(table.definition()));
  *entry.mutable_statistics() = sum_statistics(view, table);
  add_table_health(catalog, view, placement, table, *entry.mutable_health());
  return entry;
}

pb::TimestampTabletStatus describe_timestamp_tablet(const Catalog& catalog,
                                                    const ClusterView& view) {
  const pb::TabletRecord& tablet = catalog.get_timestamp_tablet();
  pb::TimestampTabletStatus status;
  if (catalog.get_servers().empty()) return status;
  status.set_tablet_id(tablet.tablet_id());
  *status.mutable_members() = tablet.membership().members();
  ClusterLoad load(catalog, view, view.get_options(), ClusterLoad::Scope::kServers);
  PlacementChecker placement(catalog, view);
  const size_t voter_count = choose_timestamp_voters(load, tablet.membership()).size();
  add_tablet_health(view, placement, tablet, std::max<size_t>(voter_count, 1),
                    *status.mutable_health());
  if (catalog.is_timestamp_tablet_placed()) return status;
  for (const ServerId server_id : list_unreported_servers(catalog, view)) {
    status.add_awaited_addresses(catalog.get_servers().at(server_id).address());
  }
  return status;
}

pb::TabletHealth assess_cluster_health(const Catalog& catalog, const ClusterView& view) {
  pb::TabletHealth health;
  PlacementChecker placement(catalog, view);
  for (const auto& [table_id, table] : catalog.get_tables()) {
    add_table_health(catalog, view, placement, table, health);
  }
  add_timestamp_health(catalog, view, health);
  return health;
}

void add_timestamp_health(const Catalog& catalog, const ClusterView& view,
                          pb::TabletHealth& health) {
  const pb::TabletHealth other = describe_timestamp_tablet(catalog, view).health();
  health.set_leaderless_count(std::max(health.leaderless_count(), other.leaderless_count()));
  health.set_under_replicated_count(
      std::max(health.under_replicated_count(), other.under_replicated_count()));
  health.set_unavailable_count(std::max(health.unavailable_count(), other.unavailable_count()));
  health.set_moving_count(std::max(health.moving_count(), other.moving_count()));
  health.set_misplaced_count(std::max(health.misplaced_count(), other.misplaced_count()));
}

pb::GetClusterStatusResponse list_server_addresses(const Catalog& catalog,
                                                   const ClusterView& view) {
  pb::GetClusterStatusResponse response;
  for (const auto& [server_id, record] : catalog.get_servers()) {
    const bool is_live = view.is_server_live(server_id);
    const bool has_timestamp_replica =
        find_member(catalog.get_timestamp_tablet().membership(), server_id) != nullptr;
    // A server that is being decommissioned may be running, and cut off from this master.
    if (!is_live && !has_timestamp_replica && !is_server_permanent(record) &&
        view.is_server_unreachable(server_id)) {
      continue;
    }
    pb::ServerStatus& status = *response.add_servers();
    status.set_address(record.address());
    status.set_is_live(is_live);
    status.set_has_timestamp_replica(has_timestamp_replica);
  }
  sort_servers(response);
  return response;
}

void describe_servers(const Catalog& catalog, const ClusterView& view, const MasterOptions& options,
                      bool includes_metrics, pb::GetClusterStatusResponse& response) {
  std::map<ServerId, uint32_t> leader_counts;
  for (const auto& [tablet_id, tablet] : view.get_tablets()) {
    if (tablet_id.value == catalog.get_timestamp_tablet().tablet_id()) continue;
    // Nothing moves the leaders of dropped tablets and of planned successors.
    if (const auto record = catalog.get_tablets().find(tablet_id);
        record != catalog.get_tablets().end() &&
        (record->second.is_dropped() || record->second.parent_id() != 0)) {
      continue;
    }
    if (const ReplicaView* leader = view.find_leader(tablet)) ++leader_counts[leader->server_id];
  }
  ClusterLoad load(catalog, view, options);
  for (const ServerLoad& server : load.get_servers()) {
    const pb::ServerRecord& record = *server.record;
    const bool has_timestamp_replica =
        find_member(catalog.get_timestamp_tablet().membership(), server.server_id) != nullptr;
    if (!server.is_live && server.total.replica_count == 0 && !has_timestamp_replica &&
        (server.has_successor() || record.mode() == pb::SERVER_MODE_DECOMMISSIONING)) {
      continue;
    }
    pb::ServerStatus& status = *response.add_servers();
    status.set_server_id(server.server_id.value);
    status.set_address(record.address());
    status.set_http_address(record.http_address());
    status.set_rack(record.rack());
    status.set_mode(record.mode());
    status.set_is_live(server.is_live);
    status.set_is_replaced(server.is_live ? record.is_replaced() : server.has_successor());
    status.set_incarnation(record.claim().incarnation());
    status.set_replica_count(server.total.replica_count);
    status.set_has_timestamp_replica(has_timestamp_replica);
    status.set_leader_count(leader_counts[server.server_id]);
    status.set_peer_count(server.peer_ids.size());
    if (!server.is_live) continue;
    const ServerView& server_view = view.get_server(server.server_id);
    if (record.mode() == pb::SERVER_MODE_DECOMMISSIONING) {
      const size_t archive_count = std::ranges::count_if(
          plan_archive_copies(catalog, view, options), [&](const ArchiveCopy& copy) {
            return std::ranges::contains(copy.source_addresses, record.address());
          });
      status.set_uncopied_archive_count(archive_count +
                                        count_unlisted_tablets(catalog, server.server_id));
    }
    status.set_is_memory_full(server_view.capacity.is_memory_full());
    *status.mutable_disks() = server_view.capacity.disks();
    status.set_exhausted_resource(server_view.exhausted_resource);
    status.set_heartbeat_sequence(server_view.sequence);
    status.set_relayed_connection_count(server_view.relayed_connection_count);
    if (includes_metrics) *status.mutable_metrics() = server_view.metrics;
  }
  sort_servers(response);
}

}  // namespace nyala
