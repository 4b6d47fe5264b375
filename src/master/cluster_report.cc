#include "master/cluster_report.h"

#include <algorithm>

#include "master/cluster_load.h"
#include "master/table_change.h"

namespace nyala {
namespace {

auto list_table_tablet_ids(const pb::TableRecord& table) {
  return table.ranges() | std::views::transform([&table](const pb::RangeRecord& range) {
           return list_tablet_ids(table, range);
         }) |
         std::views::join;
}

pb::TableStatistics sum_statistics(const ClusterView& view, const pb::TableRecord& table) {
  pb::TableStatistics statistics;
  for (const TabletId tablet_id : list_table_tablet_ids(table)) {
    const TabletView& tablet = view.get_tablet(tablet_id);
    statistics.set_row_count(statistics.row_count() + tablet.row_count);
    statistics.set_disk_bytes(statistics.disk_bytes() + tablet.disk_bytes);
    statistics.set_tablet_count(statistics.tablet_count() + 1);
  }
  return statistics;
}

void add_table_health(const Catalog& catalog, const ClusterView& view, const pb::TableRecord& table,
                      pb::TabletHealth& health) {
  const uint32_t replication_factor = table.definition().replication_factor();
  for (const TabletId tablet_id : list_table_tablet_ids(table)) {
    const TabletView& tablet = view.get_tablet(tablet_id);
    const auto& members = catalog.get_tablets().at(tablet_id).membership().members();
    uint32_t voter_count = 0;
    uint32_t healthy_count = 0;
    for (const pb::Member& member : members) {
      if (member.is_learner()) continue;
      ++voter_count;
      healthy_count += view.is_replica_healthy(tablet, {member.server_id()}) &&
                       !view.is_server_stalled({member.server_id()});
    }
    const bool is_moving =
        voter_count > replication_factor || std::ranges::any_of(members, &pb::Member::is_learner);
    health.set_tablet_count(health.tablet_count() + 1);
    health.set_leaderless_count(health.leaderless_count() + (view.find_leader(tablet) == nullptr));
    health.set_under_replicated_count(health.under_replicated_count() +
                                      (healthy_count < replication_factor));
    health.set_unavailable_count(health.unavailable_count() + (2 * healthy_count <= voter_count));
    health.set_moving_count(health.moving_count() + is_moving);
  }
}

}  // namespace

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
  *response.mutable_table() = table.definition();
  *response.mutable_statistics() = sum_statistics(view, table);
  for (uint32_t bucket = 0; bucket < table.definition().partition_schema().bucket_count();
       ++bucket) {
    for (const pb::RangeRecord& range : table.ranges()) {
      const TabletId tablet_id{range.first_tablet_id() + bucket};
      const pb::Membership& membership = catalog.get_tablets().at(tablet_id).membership();
      pb::TabletLocation& location = *response.add_tablets();
      location.set_tablet_id(tablet_id.value);
      location.mutable_partition()->set_bucket(bucket);
      *location.mutable_partition()->mutable_range() = range.bounds();
      location.set_creation_timestamp(range.creation_timestamp());
      *location.mutable_replicas() = membership.members();
      const ReplicaView* leader = view.find_leader(view.get_tablet(tablet_id));
      location.set_leader_id(leader ? leader->server_id.value : membership.preferred_leader());
    }
  }
  return response;
}

pb::ListTablesResponse describe_tables(const Catalog& catalog, const ClusterView& view) {
  pb::ListTablesResponse response;
  response.set_catalog_version(catalog.get_version());
  for (const auto& [name, table_id] : catalog.get_table_ids()) {
    const pb::TableRecord& table = catalog.get_tables().at(table_id);
    pb::ListTablesResponse::Entry& entry = *response.add_tables();
    *entry.mutable_table() = table.definition();
    *entry.mutable_statistics() = sum_statistics(view, table);
    add_table_health(catalog, view, table, *entry.mutable_health());
  }
  return response;
}

pb::TabletHealth assess_cluster_health(const Catalog& catalog, const ClusterView& view) {
  pb::TabletHealth health;
  for (const auto& [table_id, table] : catalog.get_tables()) {
    add_table_health(catalog, view, table, health);
  }
  return health;
}

void describe_servers(const Catalog& catalog, const ClusterView& view, const MasterOptions& options,
                      bool includes_metrics, pb::GetClusterStatusResponse& response) {
  std::map<ServerId, uint32_t> leader_counts;
  for (const auto& [tablet_id, tablet] : view.get_tablets()) {
    if (const ReplicaView* leader = view.find_leader(tablet)) ++leader_counts[leader->server_id];
  }
  ClusterLoad load(catalog, view, options);
  for (const ServerLoad& server : load.get_servers()) {
    const pb::ServerRecord& record = *server.record;
    if (!server.is_live && server.total.replica_count == 0 &&
        (record.is_replaced() || record.mode() == pb::SERVER_MODE_DECOMMISSIONING)) {
      continue;
    }
    pb::ServerStatus& status = *response.add_servers();
    status.set_server_id(server.server_id.value);
    status.set_address(record.address());
    status.set_http_address(record.http_address());
    status.set_rack(record.rack());
    status.set_mode(record.mode());
    status.set_is_live(server.is_live);
    status.set_is_replaced(record.is_replaced());
    status.set_incarnation(record.claim().incarnation());
    status.set_replica_count(server.total.replica_count);
    status.set_leader_count(leader_counts[server.server_id]);
    status.set_peer_count(server.peer_ids.size());
    if (includes_metrics && server.is_live) {
      *status.mutable_metrics() = view.get_server(server.server_id).metrics;
    }
  }
  auto& servers = *response.mutable_servers();
  std::stable_sort(
      servers.pointer_begin(), servers.pointer_end(),
      [](const auto* left, const auto* right) { return left->address() < right->address(); });
}

}  // namespace nyala
