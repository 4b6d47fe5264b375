#include "client/routing/router.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "client/master_call.h"
#include "client/routing/split_routes.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/cluster_admin_methods.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

/// Hints add replicas; beyond this count the oldest is forgotten.
constexpr size_t kMaxReplicaCount = 9;
constexpr Duration kProbeInterval = 40ms;
constexpr Duration kDiscoveryInterval = 1s;
constexpr Duration kRefreshTimeout = 5s;
/// How long the master holds a repeated request for a table whose new tablets are not placed.
constexpr Duration kPlacementWait = 200ms;
/// A range drop that only needs an election ends within this time.
constexpr Duration kMaxRangeDropWait = 5s;
/// The refresh interval when a server says that the routes or the schema are stale.
constexpr Duration kStaleRefreshInterval = 50ms;
/// Other failures are left to hints for this long, which is also their refresh interval.
constexpr Duration kFailureRefreshInterval = 2s;
/// A tablet is searched for once it has failed, and the masters have not answered, for this long.
constexpr Duration kSearchInterval = 1s;

/// Returns true if `tablet`, which `routes` lacks, has got several successors.
bool link_successors(RemoteTablet& tablet, const Partition& partition, const TableRoutes& routes) {
  const std::span<const TabletRoute> successors = find_contained_routes(*routes.table, partition);
  tablet.successors.assign_range(
      std::span(routes.tablets)
          .subspan(successors.data() - routes.table->tablets.data(), successors.size()));
  if (successors.size() == 1) tablet.successors.front()->tablet_chain_id = tablet.tablet_chain_id;
  return successors.size() > 1;
}

/// Appends `tablet`, or its successors if it was split.
void add_unsplit_tablets(const std::shared_ptr<RemoteTablet>& tablet, const TabletRoute& route,
                         TableRoutes& routes, Table& table) {
  for (const auto& successor : tablet->successors)
    add_unsplit_tablets(successor, route, routes, table);
  if (!tablet->successors.empty()) return;
  routes.tablets.push_back(tablet);
  TabletRoute& added = table.tablets.emplace_back(route);
  added.id = tablet->id;
  added.partition.subbucket = tablet->subbucket;
}

/// Returns the table and the tablets of `routes` after the splits that servers have reported.
RoutesHandle apply_reported_splits(const TableRoutes& routes) {
  const auto table = std::make_shared<Table>(*routes.table);
  table->tablets.clear();
  const auto result = std::make_shared<TableRoutes>(TableRoutes{.table = table});
  for (const auto& [route, tablet] : std::views::zip(routes.table->tablets, routes.tablets)) {
    add_unsplit_tablets(tablet, route, *result, *table);
  }
  return result;
}

void index_intervals(TableRoutes& routes) {
  const std::vector<TabletRoute>& tablets = routes.table->tablets;
  routes.intervals.resize(tablets.size());
  for (uint32_t root_index = 0, index = 0; index < tablets.size(); ++index) {
    const Subbucket subbucket = tablets[index].partition.subbucket;
    routes.intervals[index].first_offset = subbucket.get_first_offset();
    if (subbucket.get_last_offset() != UINT32_MAX) continue;
    for (auto& interval : std::span(routes.intervals).subspan(root_index, index + 1 - root_index)) {
      interval.root_index = root_index;
      interval.end_index = index + 1;
    }
    root_index = index + 1;
  }
}

void mark_dropped(RemoteTable& table) {
  table.is_dropped = true;
  const RoutesHandle routes = apply_reported_splits(*table.routes);
  for (const auto& tablet : routes->tablets) tablet->is_deleted = true;
}

}  // namespace

std::optional<uint32_t> TableRoutes::find_tablet(std::string_view key) const {
  const PartitionKey partition_key = get_partition_key(table->partition_schema, key_types, key);
  const auto [bucket, offset] = partition_key.hash;
  if (!table->partition_schema.range_key_index) {
    return tablets.size() == table->partition_schema.bucket_count
               ? bucket
               : find_subbucket(bucket_offsets[bucket], offset);
  }
  const auto first = table->tablets.begin() + bucket_offsets[bucket];
  const auto last = table->tablets.begin() + bucket_offsets[bucket + 1];
  const auto next = std::partition_point(first, last, [&](const TabletRoute& route) {
    return route.partition.range.lower <= partition_key.range_value;
  });
  if (next == first || !(next - 1)->partition.range.contains_key(partition_key.range_value))
    return std::nullopt;
  return find_subbucket(intervals[next - 1 - table->tablets.begin()].root_index, offset);
}

uint32_t TableRoutes::find_subbucket(uint32_t root_index, uint32_t offset) const {
  const auto next = std::ranges::upper_bound(intervals.begin() + root_index + 1,
                                             intervals.begin() + intervals[root_index].end_index,
                                             offset, {}, &HashInterval::first_offset);
  return static_cast<uint32_t>(next - 1 - intervals.begin());
}

Error make_deletion_error(const RemoteTablet& tablet) {
  const std::string& name = tablet.table->routes->table->name;
  if (tablet.table->is_dropped) {
    return {ErrorCode::kNotFound, fmt::format("the table was dropped: table={}", name)};
  }
  if (tablet.is_split()) {
    return {ErrorCode::kSchemaMismatch,
            fmt::format("the tablet was split: table={} tablet={}", name, tablet.id)};
  }
  return {ErrorCode::kSchemaMismatch,
          fmt::format("the table was truncated or its range was dropped: table={} tablet={}", name,
                      tablet.id)};
}

Result<void> Router::check_cluster(const Table& table) {
  uint64_t pinned_id = *cluster_pin_;
  if (!table.cluster_id ||
      (pinned_id == 0 &&
       cluster_pin_->compare_exchange_strong(pinned_id, table.cluster_id.value)) ||
      pinned_id == table.cluster_id.value) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "table {} belongs to another cluster than the client: table_cluster_id={} "
                    "client_cluster_id={}",
                    table.name, table.cluster_id, ClusterId{pinned_id});
}

const RoutesHandle& Router::resolve_table(const TableHandle& table) {
  RemoteTable& remote_table =
      check_cluster(*table) ? tables_[table->id] : foreign_tables_[{table->cluster_id, table->id}];
  // A staged table keeps its version when it is published.
  const auto get_order = [](const Table& candidate) {
    return std::pair(candidate.schema.version, candidate.earliest_snapshot);
  };
  if (!remote_table.routes || get_order(*remote_table.routes->table) < get_order(*table)) {
    install_routes(remote_table, table);
  } else if (remote_table.has_split_tablet) {
    install_routes(remote_table, remote_table.routes->table);
  }
  return remote_table.routes;
}

const RoutesHandle& Router::adopt_splits(const TableHandle& table) {
  const RoutesHandle& routes = resolve_table(table);
  if (const TableHandle merged = merge_splits(routes->table, *table); merged != routes->table) {
    install_routes(*routes->tablets.front()->table, merged);
  }
  return routes;
}

void Router::observe_split(RemoteTablet& tablet, const TabletError& failure) {
  if (!failure.first_successor_id || tablet.is_deleted || tablet.table->is_dropped) return;
  for (const uint32_t half_index : {0U, 1U}) {
    const auto successor = std::make_shared<RemoteTablet>(tablet);
    successor->id = successor->tablet_chain_id = failure.first_successor_id + half_index;
    successor->subbucket = tablet.subbucket.get_half(half_index);
    successor->successors.clear();
    tablet.successors.push_back(successor);
  }
  tablet.is_deleted = true;
  tablet.table->has_split_tablet = true;
  ++division_count_;
  // The masters know any later splits and moves.
  refresh_table(*tablet.table, kFailureRefreshInterval);
}

void Router::install_routes(RemoteTable& remote_table, TableHandle table) {
  const RoutesHandle old_routes = std::exchange(remote_table.has_split_tablet, false)
                                      ? apply_reported_splits(*remote_table.routes)
                                      : remote_table.routes;
  // The masters list a split only once it is completed.
  if (old_routes) table = merge_splits(table, *old_routes->table);
  servers_.observe_catalog_commit_time(table->catalog_commit_time);
  absl::flat_hash_map<TabletId, std::shared_ptr<RemoteTablet>> old_tablets;
  if (old_routes) {
    for (const auto& tablet : old_routes->tablets) {
      tablet->is_deleted = true;
      old_tablets[tablet->id] = tablet;
    }
  }
  auto routes = std::make_shared<TableRoutes>();
  routes->table = table;
  routes->key_types = table->schema.get_key_types();
  routes->bucket_offsets.resize(table->partition_schema.bucket_count + 1);
  routes->tablets.reserve(table->tablets.size());
  for (const TabletRoute& route : table->tablets) {
    const auto old_tablet = old_tablets.find(route.id);
    auto tablet =
        old_tablet == old_tablets.end() ? std::make_shared<RemoteTablet>() : old_tablet->second;
    tablet->id = route.id;
    tablet->origin_id = route.origin_id;
    tablet->subbucket = route.partition.subbucket;
    if (!tablet->tablet_chain_id) tablet->tablet_chain_id = route.id;
    tablet->creation_timestamp = route.creation_timestamp;
    tablet->has_removed_producers = route.has_removed_producers;
    tablet->table = &remote_table;
    tablet->is_deleted = remote_table.is_dropped;
    assign_replicas(*tablet, route.replicas);
    routes->tablets.push_back(std::move(tablet));
    ++routes->bucket_offsets[route.partition.bucket + 1];
  }
  for (size_t bucket = 1; bucket < routes->bucket_offsets.size(); ++bucket) {
    routes->bucket_offsets[bucket] += routes->bucket_offsets[bucket - 1];
  }
  index_intervals(*routes);
  routes->tablet_list =
      TabletList({std::from_range,
                  routes->tablets | std::views::transform(&std::shared_ptr<RemoteTablet>::get)});
  if (old_routes) {
    for (const auto& [route, tablet] :
         std::views::zip(old_routes->table->tablets, old_routes->tablets)) {
      if (!tablet->is_deleted || remote_table.is_dropped) continue;
      division_count_ += link_successors(*tablet, route.partition, *routes);
      removal_count_ += tablet->successors.empty();
    }
  }
  remote_table.routes = std::move(routes);
}

void Router::assign_replicas(RemoteTablet& tablet, const std::vector<Address>& addresses) {
  tablet.replicas.clear();
  for (const Address& address : addresses) tablet.replicas.push_back(&servers_.get_server(address));
  for (RemoteServer* server : tablet.replicas) {
    for (const RemoteServer* peer : tablet.replicas) {
      if (peer != server && !std::ranges::contains(server->peers, peer)) {
        server->peers.push_back(peer);
      }
    }
  }
  // A leader learned from the servers is more recent than the master's.
  if (!std::ranges::contains(tablet.replicas, tablet.leader)) tablet.leader = tablet.replicas[0];
}

void Router::fetch_table(const pb::GetTableRequest& request, Duration timeout,
                         Callback<TableHandle> on_result) {
  const MonotonicTime range_drop_deadline =
      request.has_name() ? scheduler_.get_time() + std::min(timeout / 2, kMaxRangeDropWait)
                         : MonotonicTime::max();
  poll_table(request, timeout, range_drop_deadline, std::move(on_result));
}

void Router::poll_table(const pb::GetTableRequest& request, Duration timeout,
                        MonotonicTime range_drop_deadline, Callback<TableHandle> on_result) {
  auto on_response = [this, request = request, range_drop_deadline,
                      deadline = scheduler_.get_time() + timeout, on_result = std::move(on_result)](
                         const Result<pb::GetTableResponse>& response) mutable {
    Result<TableHandle> table = response.and_then([&](const pb::GetTableResponse& message) {
      return convert_cluster_table(message, {*cluster_pin_});
    });
    // The caller gets the routes that it would have cached, had it come before the range drop.
    if (response && response->has_before_range_drop()) {
      Result<TableHandle> earlier =
          convert_cluster_table(response->before_range_drop(), {*cluster_pin_});
      // The tablets may already reject the version of older handles.
      if (earlier && tables_.contains((*earlier)->id)) resolve_table(*earlier);
      if (scheduler_.get_time() > range_drop_deadline) table = std::move(earlier);
    }
    const Duration remaining = deadline - scheduler_.get_time();
    if (response && !table && table.error().code == ErrorCode::kUnavailable &&
        remaining > 2 * kPlacementWait) {
      request.set_wait_ms(kPlacementWait / 1ms);
      return poll_table(request, remaining, range_drop_deadline, std::move(on_result));
    }
    if (table) {
      RemoteTable& remote_table = tables_[(*table)->id];
      if (!remote_table.routes || remote_table.get_schema().version <= (*table)->schema.version) {
        install_routes(remote_table, *table);
      }
    }
    on_result(std::move(table));
  };
  master_.send_call(kGetTableMethod, request, timeout,
                    lifetime_.guard_callback(std::move(on_response)));
}

void Router::fetch_tables(std::span<const TableHandle> tables, Duration timeout,
                          Callback<void> on_done) {
  struct Progress {
    size_t pending_count;
    Callback<void> on_done;
    Result<void> result;
  };
  const auto progress = std::make_shared<Progress>(tables.size(), std::move(on_done));
  for (const TableHandle& table : tables) {
    resolve_table(table);
    pb::GetTableRequest request;
    request.set_table_id(table->id.value);
    fetch_table(request, timeout,
                [this, id = table->id, progress](const Result<TableHandle>& result) {
                  if (!result && result.error().code == ErrorCode::kNotFound) {
                    mark_dropped(tables_.at(id));
                  } else if (!result) {
                    progress->result = std::unexpected(result.error());
                  }
                  if (--progress->pending_count == 0)
                    progress->on_done(std::move(progress->result));
                });
  }
}

void Router::refresh_table(RemoteTable& table, Duration min_interval) {
  if (table.is_refreshing || table.is_dropped) return;
  if (table.last_refresh_time && scheduler_.get_time() - *table.last_refresh_time < min_interval) {
    return;
  }
  table.is_refreshing = true;
  if (!table.unanswered_refresh_time) table.unanswered_refresh_time = scheduler_.get_time();
  pb::GetTableRequest request;
  request.set_table_id(table.routes->table->id.value);
  fetch_table(request, kRefreshTimeout, [this, &table](const Result<TableHandle>& result) {
    table.is_refreshing = false;
    table.last_refresh_time = scheduler_.get_time();
    if (result) table.unanswered_refresh_time.reset();
    if (!result && result.error().code == ErrorCode::kNotFound) mark_dropped(table);
  });
}

void Router::discover_servers() {
  if (scheduler_.get_time() < next_discovery_time_) return;
  next_discovery_time_ = scheduler_.get_time() + kDiscoveryInterval;
  pb::GetClusterStatusRequest request;
  request.set_accepts_missing_reports(true);
  request.set_lists_only_addresses(true);
  const auto on_status = [this](const Result<pb::GetClusterStatusResponse>& status) {
    servers_.set_denied_by_masters(!status && status.error().code == ErrorCode::kPermissionDenied);
    if (!status) return;
    for (const pb::ServerStatus& server : status->servers()) {
      if (server.has_timestamp_replica()) servers_.get_server(server.address());
    }
  };
  master_.send_call(kGetClusterStatusMethod, request, kRefreshTimeout,
                    lifetime_.guard_callback(on_status));
}

TableHandle Router::get_current_routes(const TableHandle& table) {
  const TableRoutes& routes = *resolve_table(table);
  auto current = std::make_shared<Table>(*routes.table);
  for (size_t index = 0; index < routes.tablets.size(); ++index) {
    const RemoteTablet& tablet = *routes.tablets[index];
    std::vector<Address>& addresses = current->tablets[index].replicas;
    addresses = {tablet.leader->address};
    for (const RemoteServer* replica : tablet.replicas) {
      if (replica != tablet.leader) addresses.push_back(replica->address);
    }
  }
  return current;
}

void Router::handle_failure(RemoteTablet& tablet, RemoteServer& server, const TabletError& failure,
                            Duration failure_duration) {
  const ErrorCode code = failure.error.code;
  if (code == ErrorCode::kNotFound || code == ErrorCode::kSchemaMismatch) {
    refresh_table(*tablet.table, kStaleRefreshInterval);
  } else if (failure_duration > kFailureRefreshInterval) {
    refresh_table(*tablet.table, kFailureRefreshInterval);
  }
  if (failure_duration > kSearchInterval) search_tablet(tablet);
  if (tablet.leader != &server) return;
  // With kNotFound, the hint is only a former peer.
  if (code != ErrorCode::kNotFound && !failure.leader_address.empty() &&
      failure.leader_address != server.address) {
    return follow_hint(tablet, servers_.get_server(failure.leader_address));
  }
  const bool may_still_lead = code == ErrorCode::kResourceExhausted ||
                              code == ErrorCode::kDiskFull || code == ErrorCode::kTimedOut ||
                              code == ErrorCode::kSchemaMismatch ||
                              code == ErrorCode::kReplicaLagging;
  if (!may_still_lead) rotate_leader(tablet);
}

void Router::set_leader(RemoteTablet& tablet, RemoteServer& server) {
  if (tablet.leader == &server) return;
  if (!std::ranges::contains(tablet.replicas, &server)) {
    if (tablet.replicas.size() >= kMaxReplicaCount) tablet.replicas.erase(tablet.replicas.begin());
    tablet.replicas.push_back(&server);
  }
  tablet.leader = &server;
}

void Router::observe_leader(RemoteTablet& tablet, const Address& leader_address) {
  if (leader_address.empty()) return;
  RemoteServer& leader = servers_.get_server(leader_address);
  if (!std::ranges::contains(tablet.replicas, &leader)) {
    refresh_table(*tablet.table, kFailureRefreshInterval);
  }
  follow_hint(tablet, leader);
}

void Router::follow_hint(RemoteTablet& tablet, RemoteServer& leader) {
  if (tablet.leader != &leader) servers_.renew_silent_connection(leader);
  set_leader(tablet, leader);
}

void Router::rotate_leader(RemoteTablet& tablet) {
  // The rotation is independent of hints, so a stale hint cannot hide a replica.
  const bool has_healthy_replica = std::ranges::any_of(tablet.replicas, [&](const auto* replica) {
    return replica != tablet.leader && !servers_.is_avoided(*replica);
  });
  for (size_t step = 0; step < tablet.replicas.size(); ++step) {
    RemoteServer& candidate =
        *tablet.replicas[tablet.next_candidate_index++ % tablet.replicas.size()];
    const bool is_skipped =
        has_healthy_replica ? servers_.is_avoided(candidate) : servers_.is_unresponsive(candidate);
    if (&candidate != tablet.leader && !is_skipped) return set_leader(tablet, candidate);
  }
}

void Router::probe_leader(RemoteTablet& tablet) {
  const MonotonicTime now = scheduler_.get_time();
  if (now < tablet.next_probe_time) return;
  tablet.next_probe_time = now + kProbeInterval;
  if (servers_.get_idle_duration(*tablet.leader) > kFailureRefreshInterval) {
    refresh_table(*tablet.table, kFailureRefreshInterval);
    search_tablet(tablet);
  }
  schedule_probes();
  tablets_to_probe_.push_back(tablet.shared_from_this());
}

void Router::search_tablet(RemoteTablet& tablet) {
  const MonotonicTime now = scheduler_.get_time();
  if (now - tablet.table->unanswered_refresh_time.value_or(now) < kSearchInterval ||
      now < tablet.next_search_time) {
    return;
  }
  tablet.next_search_time = now + kSearchInterval;
  schedule_probes();
  tablets_to_search_[tablet.id] = tablet.shared_from_this();
}

void Router::schedule_probes() {
  if (tablets_to_probe_.empty() && tablets_to_search_.empty())
    scheduler_.get_loop().defer_task(lifetime_.guard_callback([this] { send_probes(); }));
}

void Router::send_probes() {
  std::map<Address, TabletMap> tablets_by_server;
  if (const TabletMap tablets = std::exchange(tablets_to_search_, {}); !tablets.empty()) {
    for (const RemoteServer& server : servers_.get_servers()) {
      if (!servers_.is_unresponsive(server)) tablets_by_server[server.address] = tablets;
    }
  }
  for (const auto& tablet : std::exchange(tablets_to_probe_, {})) {
    for (RemoteServer* replica : tablet->replicas) {
      if (replica == tablet->leader || servers_.is_unresponsive(*replica)) continue;
      tablets_by_server[replica->address][tablet->id] = tablet;
    }
  }
  for (auto& [address, tablets] : tablets_by_server)
    send_probe(servers_.get_server(address), std::move(tablets));
}

void Router::send_probe(RemoteServer& server, TabletMap tablets) {
  LatestSnapshotRequest request{.timeout = 1s};
  for (const auto& [id, tablet] : tablets) request.tablets.push_back(id);
  servers_.check_server(server);
  servers_.send_call(
      server, kLatestSnapshotMethod, encode_message(request),
      [this, &server, probed = std::move(tablets)](const Result<SharedBytes>& bytes) {
        handle_probe_response(server, probed, bytes);
      });
}

void Router::handle_probe_response(RemoteServer& server, const TabletMap& tablets,
                                   const Result<SharedBytes>& bytes) {
  const auto response = servers_.decode_response<LatestSnapshotResponse>(bytes);
  if (!response) return;
  for (const TabletId id : response->confirmed_tablets) {
    if (const auto found = tablets.find(id); found != tablets.end()) {
      set_leader(*found->second, server);
    }
  }
  for (const TabletError& failure : response->errors) {
    const auto found = tablets.find(failure.tablet_id);
    if (found == tablets.end() || failure.leader_address.empty()) continue;
    const size_t known_server_count = servers_.get_server_count();
    RemoteServer& hinted = servers_.get_server(failure.leader_address);
    if (failure.error.code != ErrorCode::kNotFound) {
      if (!servers_.is_unresponsive(hinted)) set_leader(*found->second, hinted);
    } else if (servers_.get_server_count() != known_server_count) {
      // A removed replica names a former peer, which the next search would ask anyway.
      send_probe(hinted, tablets);
    }
  }
}

}  // namespace nyala::client_internal
