#include "client/query/replica_chooser.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/context.h"
#include "client/routing/tablet_selection.h"
#include "client/scan/snapshot_coverage.h"

namespace nyala::client_internal {
namespace {

/// Fewer rows are cheaper to send than to read from a follower's colder cache.
constexpr double kMinFollowingRowCount = 20'000;

template <class Map>
uint32_t find_count(const Map& counts, const typename Map::key_type& key) {
  const auto entry = counts.find(key);
  return entry == counts.end() ? 0 : entry->second;
}

}  // namespace

ReplicaChooser::ReplicaChooser(Context& context, const std::vector<TableHandle>& tables,
                               const QueryPlan& plan, const Snapshot& snapshot)
    : context_(context), tables_(tables), snapshot_(snapshot), row_counts_(tables.size()) {
  for (const QueryNode& node : plan.nodes) {
    const auto* table = std::get_if<TableNode>(&node.operation);
    if (table == nullptr) continue;
    double& row_count = row_counts_[table->table_index];
    row_count = std::max(row_count, node.estimated_row_count);
  }
  largest_table_index_ = std::ranges::max_element(row_counts_) - row_counts_.begin();
}

std::vector<TableHandle> ReplicaChooser::start_attempt() {
  routes_.clear();
  placed_tablets_.clear();
  used_servers_.clear();
  std::vector<TableHandle> tables;
  for (const TableHandle& table : tables_) {
    tables.push_back(routes_.emplace_back(context_.router.resolve_table(table))->table);
  }
  return tables;
}

Result<TablePlacement> ReplicaChooser::place_table(const TableNode& node) {
  const TableRoutes& routes = *routes_[node.table_index];
  const Table& table = *routes.table;
  ASSIGN_OR_RETURN(TabletList tablets, select_tablets(routes, &node.plan));
  // A tablet's schema version reveals stale routes, so even a plan that matches no key reads one.
  if (tablets.empty() && !routes.tablets.empty())
    tablets = TabletList({routes.tablets.back().get()});
  skip_later_tablets(routes, snapshot_, tablets);
  RETURN_IF_ERROR(
      check_snapshot_coverage(context_, *tables_[node.table_index], routes, snapshot_, tablets));
  const bool follows_partner = table.id != tables_[largest_table_index_]->id &&
                               row_counts_[node.table_index] >= kMinFollowingRowCount;
  TablePlacement placement{.table = routes.table};
  const absl::flat_hash_set<const RemoteTablet*> selected_tablets(tablets.begin(), tablets.end());
  for (size_t index = 0; index < routes.tablets.size(); ++index) {
    RemoteTablet* tablet = routes.tablets[index].get();
    if (!selected_tablets.contains(tablet)) continue;
    const HashInterval interval =
        get_hash_interval(table.partition_schema, table.tablets[index].partition);
    RemoteServer& server =
        choose_replica(*tablet, follows_partner ? find_partner(interval.first) : nullptr);
    servers_[server.index] = &server;
    used_servers_.insert(server.index);
    placed_tablets_[tablet->id] = tablet;
    ServerShare& share = placement.shares[server.index];
    share.tablets.push_back(tablet->id);
    share.intervals.push_back(interval);
  }
  for (auto& [server, share] : placement.shares) std::ranges::sort(share.intervals);
  return placement;
}

const RemoteServer* ReplicaChooser::find_partner(uint64_t first_hash) const {
  const TableRoutes& routes = *routes_[largest_table_index_];
  const PartitionSchema& schema = routes.table->partition_schema;
  const auto bucket = static_cast<uint32_t>((first_hash * schema.bucket_count) >> 32);
  for (size_t index = routes.bucket_offsets[bucket + 1]; index > routes.bucket_offsets[bucket];) {
    if (get_hash_interval(schema, routes.table->tablets[--index].partition).first <= first_hash) {
      return &choose_replica(*routes.tablets[index], nullptr);
    }
  }
  return nullptr;
}

RemoteServer& ReplicaChooser::choose_replica(const RemoteTablet& tablet,
                                             const RemoteServer* preferred) const {
  return **std::ranges::min_element(tablet.replicas, {}, [&](const RemoteServer* server) {
    return std::tuple(find_count(server_failure_counts_, server->index) +
                          find_count(replica_failure_counts_, {tablet.id, server->index}),
                      context_.servers.is_avoided(*server), server != preferred,
                      server != tablet.leader);
  });
}

void ReplicaChooser::record_server_failure(RemoteServer& server, const Error& error,
                                           Duration failure_duration) {
  ++server_failure_counts_[server.index];
  // The server may have left the cluster, which only newer routes show.
  for (const auto& [tablet_id, tablet] : placed_tablets_) {
    if (tablet->is_deleted || !std::ranges::contains(tablet->replicas, &server)) continue;
    context_.router.handle_failure(
        *tablet, server, {tablet_id, {ErrorCode::kUnavailable, error.message}}, failure_duration);
  }
}

Result<void> ReplicaChooser::record_tablet_failure(RemoteServer& server, const TabletError& failure,
                                                   Duration failure_duration) {
  const auto entry = placed_tablets_.find(failure.tablet_id);
  if (entry == placed_tablets_.end()) return {};
  RemoteTablet& tablet = *entry->second;
  ++replica_failure_counts_[{tablet.id, server.index}];
  context_.router.observe_split(tablet, failure);
  if (tablet.table->is_dropped) return std::unexpected(make_deletion_error(tablet));
  // The next attempt has the routes that replace it, and checks the snapshot against them.
  if (tablet.is_deleted) return {};
  if (is_transient(failure.error.code)) {
    context_.router.handle_failure(tablet, server, failure, failure_duration);
    return {};
  }
  if (failure.error.code == ErrorCode::kSnapshotTooOld) {
    // Replicas discard history independently, so another may still have it.
    std::set<ServerIndex>& replicas = too_old_replicas_[tablet.id];
    if (replicas.insert(server.index).second && replicas.size() < tablet.replicas.size()) return {};
  }
  return std::unexpected(failure.error);
}

}  // namespace nyala::client_internal
