#include "master/placement/cluster_load.h"

#include <algorithm>

#include "raft/configuration.h"

namespace nyala {
namespace {

using LabelIndexes = absl::flat_hash_map<std::string_view, uint32_t>;
using AddressOwners = absl::flat_hash_map<std::string_view, ServerId>;

uint32_t intern_label(LabelIndexes& indexes, std::string_view label) {
  return indexes.try_emplace(label, indexes.size() + 1).first->second;
}

/// Returns the live server that has reported last from each address.
AddressOwners find_address_owners(const Catalog& catalog, const ClusterView& view) {
  AddressOwners owners;
  for (const auto& [server_id, record] : catalog.get_servers()) {
    if (!view.is_server_live(server_id)) continue;
    ServerId& owner_id = owners.try_emplace(record.address(), server_id).first->second;
    if (view.get_server(server_id).heartbeat_time > view.get_server(owner_id).heartbeat_time) {
      owner_id = server_id;
    }
  }
  return owners;
}

bool lacks_working_disk(const pb::ServerCapacity& capacity) {
  return !capacity.disks().empty() &&
         std::ranges::none_of(capacity.disks(), &std::string::empty, &pb::DiskStatus::failure);
}

}  // namespace

ReplicaCounts ServerLoad::get_table_counts(TableId table_id) const {
  const auto counts = tables.find(table_id);
  return counts == tables.end() ? ReplicaCounts{} : counts->second;
}

void ServerLoad::add_replicas(TableId table_id, const TabletView& tablet, int count) {
  usage.add_usage(tablet.average.get_usage(), count);
  total.replica_count += count;
  tables[table_id].replica_count += count;
}

void ServerLoad::add_leaders(TableId table_id, int count) {
  total.leader_count += count;
  tables[table_id].leader_count += count;
}

pb::Member ServerLoad::make_member() const {
  pb::Member member;
  member.set_server_id(server_id.value);
  member.set_address(record->address());
  return member;
}

ClusterLoad::ClusterLoad(const Catalog& catalog, const ClusterView& view,
                         const MasterOptions& options, Scope scope)
    : view_(view) {
  LabelIndexes rack_indexes;
  LabelIndexes host_indexes;
  const AddressOwners address_owners = find_address_owners(catalog, view);
  servers_.reserve(catalog.get_servers().size());
  indexes_.reserve(catalog.get_servers().size());
  for (const auto& [server_id, record] : catalog.get_servers()) {
    const std::string_view host =
        std::string_view(record.address()).substr(0, record.address().rfind(':'));
    const bool is_live = view.is_server_live(server_id);
    const bool is_repairable = record.mode() != pb::SERVER_MODE_MAINTENANCE;
    const bool is_overdue =
        is_repairable && view.get_idle_duration(server_id) > options.repair_grace_period;
    const auto owner = address_owners.find(record.address());
    const bool has_lost_address = owner != address_owners.end() && owner->second != server_id;
    const bool is_superseded = (record.is_replaced() || (has_lost_address && is_repairable)) &&
                               view.is_server_unreachable(server_id);
    indexes_[server_id] = servers_.size();
    servers_.push_back(
        {.server_id = server_id,
         .record = &record,
         .rack_index = intern_label(rack_indexes, record.rack().empty() ? host : record.rack()),
         .host_index = intern_label(host_indexes, host),
         .is_live = is_live,
         .is_newly_live =
             view.get_time() - view.get_server(server_id).arrival_time < options.balance_delay,
         .has_lost_address = has_lost_address,
         .has_failed = !is_live && (is_superseded || is_overdue),
         .is_stalled = is_repairable && view.is_server_stalled(server_id),
         .is_slow = view.get_server(server_id).is_slow,
         .is_disk_full = view.get_server(server_id).is_disk_full,
         .rejects_replicas = is_live && view.get_server(server_id).rejects_replicas,
         .lacks_working_disk = is_live && lacks_working_disk(view.get_server(server_id).capacity),
         .capacity = ProjectedCapacity(view.get_server(server_id).capacity)});
  }
  for (ServerLoad& server : servers_) {
    server.disk_capacity_bytes = static_cast<double>(server.capacity.get_available_disk_bytes());
    for (const ServerId peer_id :
         view.list_unreachable_peers(server.server_id, options.repair_grace_period)) {
      ServerLoad& peer = get_server(peer_id);
      if (server.record->mode() == pb::SERVER_MODE_MAINTENANCE ||
          peer.record->mode() == pb::SERVER_MODE_MAINTENANCE) {
        continue;
      }
      server.unreachable_ids.insert(peer_id);
      peer.unreachable_ids.insert(server.server_id);
    }
  }
  mark_provisional_servers(catalog);
  mark_rack_outages(options);
  if (scope == Scope::kServers) return;
  ReplicaIndex index;
  for (const TabletId tablet_id : catalog.get_tablets() | std::views::keys)
    index.update_tablet(catalog, view, tablet_id);
  set_replicas(index);
}

void ClusterLoad::set_replicas(const ReplicaIndex& index) {
  for (const auto& [server_id, replicas] : index.get_servers()) {
    ServerLoad& server = get_server(server_id);
    server.total = replicas.total;
    server.tables = replicas.tables;
    server.usage = replicas.usage;
    server.disk_capacity_bytes += static_cast<double>(replicas.stored_bytes);
    server.capacity.add_replicas(replicas.pinned_bytes, replicas.missing_bytes);
    server.incoming_copy_count = replicas.learner_count;
    for (const ServerId peer_id : replicas.peer_counts | std::views::keys)
      server.peer_ids.insert(server.peer_ids.end(), peer_id);
    server.tablet_ids = replicas.tablet_ids;
    server.tablet_usages = replicas.tablet_usages;
  }
}

void ClusterLoad::mark_rack_outages(const MasterOptions& options) {
  struct Rack {
    size_t server_count = 0;
    /// The servers of a returning rack start one by one, so the others get the grace period again.
    bool has_stable_server = false;
  };
  std::vector<Rack> racks(servers_.size() + 1);
  const auto is_rack_member = [](const ServerLoad& server) {
    return !server.record->rack().empty() && !server.has_successor() &&
           (server.is_live || is_server_permanent(*server.record));
  };
  for (const ServerLoad& server : servers_ | std::views::filter(is_rack_member)) {
    Rack& rack = racks[server.rack_index];
    ++rack.server_count;
    const Duration live_duration =
        view_.get_time() - view_.get_server(server.server_id).arrival_time;
    rack.has_stable_server |= server.is_live && live_duration > options.repair_grace_period;
  }
  for (ServerLoad& server : servers_ | std::views::filter(is_rack_member)) {
    const Rack& rack = racks[server.rack_index];
    server.awaits_rack =
        server.has_failed && rack.server_count > 1 && !rack.has_stable_server &&
        !view_.get_server(server.server_id).is_repair_requested &&
        view_.get_idle_duration(server.server_id) <= options.rack_repair_grace_period;
  }
}

void ClusterLoad::mark_provisional_servers(const Catalog& catalog) {
  const auto may_return = [](const ServerLoad* server) {
    return server->record->is_replaced() && !is_server_abandoned(*server->record);
  };
  if (std::ranges::none_of(servers_,
                           [&](const ServerLoad& server) { return may_return(&server); })) {
    return;
  }
  std::set<std::string_view> addresses;
  for (const auto& [tablet_id, tablet] : catalog.get_tablets()) {
    const ServerList voters = list_voters(tablet.membership());
    if (2 * std::ranges::count_if(voters, may_return) < std::ssize(voters)) continue;
    for (const ServerLoad* voter : voters) {
      if (may_return(voter)) addresses.insert(voter->record->address());
    }
  }
  for (ServerLoad& server : servers_) {
    server.is_provisional = addresses.contains(server.record->address());
  }
}

ServerLoad& ClusterLoad::get_server(ServerId server_id) {
  const auto index = indexes_.find(server_id);
  if (index != indexes_.end()) return servers_[index->second];
  ServerLoad unknown_server{
      .server_id = server_id, .record = &pb::ServerRecord::default_instance(), .has_failed = true};
  return unknown_servers_.try_emplace(server_id, std::move(unknown_server)).first->second;
}

ServerList ClusterLoad::list_voters(const pb::Membership& membership) {
  ServerList voters;
  for (const pb::Member& member : membership.members()) {
    if (!member.is_learner()) voters.push_back(&get_server({member.server_id()}));
  }
  return voters;
}

std::vector<ServerLoad*> ClusterLoad::list_assignable_servers() {
  std::vector<ServerLoad*> servers;
  for (ServerLoad& server : servers_) {
    if (server.is_assignable()) servers.push_back(&server);
  }
  return servers;
}

std::function<bool(const ServerLoad*)> ClusterLoad::make_copy_limit_test(
    uint32_t max_copies_per_server) const {
  constexpr uint32_t kBusyServersPerHost = 4;
  absl::flat_hash_map<uint32_t, uint32_t> host_counts;
  for (const ServerLoad& server : servers_) {
    host_counts[server.host_index] += server.incoming_copy_count;
  }
  return [=, host_counts = std::move(host_counts)](const ServerLoad* server) {
    return server->incoming_copy_count >= max_copies_per_server ||
           host_counts.at(server->host_index) >= kBusyServersPerHost * max_copies_per_server;
  };
}

void ClusterLoad::add_tablet(TableId table_id, const pb::Membership& membership) {
  for (const pb::Member& member : membership.members()) {
    ServerLoad& server = get_server({member.server_id()});
    server.add_replicas(table_id, {}, 1);
    if (member.server_id() == membership.preferred_leader()) server.add_leaders(table_id, 1);
    for (const pb::Member& peer : membership.members()) {
      if (&peer != &member) server.peer_ids.insert({peer.server_id()});
    }
  }
}

void ClusterLoad::add_copy(const pb::TabletRecord& tablet, ServerId source_id, ServerLoad& target) {
  const TabletView& tablet_view = get_tablet_view(tablet);
  target.add_replicas({tablet.table_id()}, tablet_view, 1);
  ++target.incoming_copy_count;
  target.capacity.add_replicas(estimate_copy_bytes(tablet_view.pinned_bytes),
                               tablet_view.disk_bytes);
  for (ServerLoad* peer : list_voters(tablet.membership())) {
    if (peer->server_id == source_id) continue;
    target.peer_ids.insert(peer->server_id);
    peer->peer_ids.insert(target.server_id);
  }
}

int count_domain_conflicts(const ServerLoad& candidate, const ServerList& members,
                           size_t voter_count) {
  constexpr size_t kHostWeight = kMaxMemberCount + 1;
  constexpr size_t kMajorityWeight = kHostWeight * (kHostWeight + 1);
  size_t same_rack_count = 0;
  size_t same_host_count = 0;
  for (const ServerLoad* member : members) {
    if (member->rack_index != candidate.rack_index) continue;
    ++same_rack_count;
    same_host_count += member->host_index == candidate.host_index;
  }
  const auto get_majority_cost = [&](size_t member_count) {
    return member_count > 0 && 2 * (member_count + 1) > voter_count ? kMajorityWeight : 0;
  };
  return static_cast<int>(same_rack_count + kHostWeight * same_host_count +
                          get_majority_cost(same_rack_count) + get_majority_cost(same_host_count));
}

int count_broken_links(const ServerLoad& candidate, const ServerList& members) {
  return static_cast<int>(std::ranges::count_if(members, [&](const ServerLoad* member) {
    return candidate.unreachable_ids.contains(member->server_id);
  }));
}

int count_new_peers(const ServerLoad& candidate, const ServerList& members) {
  return static_cast<int>(std::ranges::count_if(members, [&](const ServerLoad* member) {
    return !candidate.peer_ids.contains(member->server_id);
  }));
}

ServerList exclude_server(ServerList servers, const ServerLoad& excluded) {
  servers.erase(std::ranges::remove(servers, &excluded).begin(), servers.end());
  return servers;
}

}  // namespace nyala
