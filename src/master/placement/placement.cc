#include "master/placement/placement.h"

#include <algorithm>
#include <tuple>

namespace nyala {
namespace {

/// Returns the assignable servers. If they are too few, it adds servers in maintenance, provisional
/// and full ones, those that are down and those that have failed, in that order, so that a small
/// cluster can create tables during an outage.
std::vector<ServerLoad*> list_candidates(ClusterLoad& load, uint32_t replication_factor) {
  std::vector<ServerLoad*> candidates = load.list_assignable_servers();
  const auto is_avoided = [](const ServerLoad* server) {
    return server->is_provisional || !server->has_capacity({}, CopyPurpose::kBalance);
  };
  std::erase_if(candidates, is_avoided);
  // After a server's disk has been exchanged twice, one of its former identities is not replaced.
  const auto shares_address = [&](const ServerLoad& server) {
    return std::ranges::any_of(candidates, [&](const ServerLoad* candidate) {
      return candidate->record->address() == server.record->address();
    });
  };
  std::vector<ServerLoad*> others;
  for (ServerLoad& server : load.get_servers()) {
    if ((!server.is_assignable() || is_avoided(&server)) && !server.has_successor() &&
        server.record->mode() != pb::SERVER_MODE_DECOMMISSIONING) {
      others.push_back(&server);
    }
  }
  std::ranges::stable_sort(others, {}, [](const ServerLoad* server) {
    return std::tuple(server->has_failed, !server->is_live, server->rejects_replicas,
                      server->is_provisional, server->capacity.is_memory_full());
  });
  for (ServerLoad* server : others) {
    if (candidates.size() < replication_factor && !shares_address(*server)) {
      candidates.push_back(server);
    }
  }
  return candidates;
}

/// Spreads the servers of each rack evenly around the ring, and the servers of each machine evenly
/// within their rack. Adding a server leaves most neighborhoods as they were.
std::vector<ServerLoad*> interleave_servers(std::vector<ServerLoad*> servers) {
  for (const auto domain : {&ServerLoad::host_index, &ServerLoad::rack_index}) {
    std::map<uint32_t, double> sizes;
    std::map<uint32_t, double> ranks;
    for (const ServerLoad* server : servers) ++sizes[server->*domain];
    std::map<std::pair<double, uint32_t>, ServerLoad*> ordered;
    for (ServerLoad* server : servers) {
      const uint32_t index = server->*domain;
      ordered[{(ranks[index]++ + 0.5) / sizes[index], index}] = server;
    }
    servers = ordered | std::views::values | std::ranges::to<std::vector>();
  }
  return servers;
}

class Ring {
 public:
  Ring(std::vector<ServerLoad*> servers, const pb::TableDefinition& table, uint32_t copyset_width)
      : servers_(interleave_servers(std::move(servers))),
        table_id_{table.table_id()},
        replication_factor_(table.replication_factor()),
        radius_(std::max<size_t>(2, std::min<size_t>(copyset_width, servers_.size()) / 2)) {}

  size_t get_size() const { return servers_.size(); }

  /// One round rotates one pattern through every position, which gives each server equally many
  /// replicas. The first server is the leader. The second is always its neighbor, so that one
  /// message can complete the majority of every tablet that it leads. The third is at the distance
  /// radius_, radius_ - 2, ... in turn; with the neighbor, that uses every distance up to radius_.
  ServerList select_by_pattern(size_t round, size_t position) const {
    const size_t far_distance = radius_ - 2 * ((round + table_id_.value) % (radius_ / 2));
    ServerList selected = {servers_[position]};
    while (selected.size() < replication_factor_) {
      const size_t distance = selected.size() == 2 ? far_distance : 1;
      selected.push_back(servers_[find_best_position(position + distance, selected,
                                                     [](const ServerLoad&, size_t) { return 0; })]);
    }
    return selected;
  }

  /// For the tablets that do not fill a round. Each starts where a run of least loaded servers
  /// does, so that the rest of that run stays within the radius.
  ServerList select_by_load() const {
    ServerList selected;
    std::vector<size_t> positions;
    const auto get_load = [&](size_t position) {
      const ServerLoad& server = *servers_[position % servers_.size()];
      return std::pair(server.get_table_counts(table_id_).replica_count,
                       server.total.replica_count);
    };
    const auto get_cost = [&](const ServerLoad& server, size_t position) {
      const bool is_distant = std::ranges::any_of(
          positions, [&](size_t other) { return get_distance(position, other) > radius_; });
      const bool is_within_run =
          positions.empty() && get_load(position + servers_.size() - 1) == get_load(position);
      return std::tuple(is_distant, get_load(position), is_within_run,
                        positions.empty() ? server.total.leader_count : 0);
    };
    while (selected.size() < replication_factor_) {
      positions.push_back(
          find_best_position(positions.empty() ? 0 : positions.back(), selected, get_cost));
      selected.push_back(servers_[positions.back()]);
    }
    return selected;
  }

 private:
  size_t get_distance(size_t left, size_t right) const {
    const size_t distance = std::max(left, right) - std::min(left, right);
    return std::min(distance, servers_.size() - distance);
  }

  /// Returns the first position from `start` with the fewest conflicts and then the lowest cost.
  size_t find_best_position(size_t start, const ServerList& selected, const auto& get_cost) const {
    auto positions = std::views::iota(start, start + servers_.size()) |
                     std::views::transform([&](size_t step) { return step % servers_.size(); });
    return std::ranges::min(positions, {}, [&](size_t position) {
      const ServerLoad& server = *servers_[position];
      return std::tuple(std::ranges::contains(selected, &server),
                        count_domain_conflicts(server, selected, replication_factor_),
                        count_broken_links(server, selected), get_cost(server, position));
    });
  }

  const std::vector<ServerLoad*> servers_;
  const TableId table_id_;
  const size_t replication_factor_;
  const size_t radius_;
};

}  // namespace

Result<void> check_placement_capacity(ClusterLoad& load, uint32_t replication_factor) {
  const std::vector<ServerLoad*> candidates = list_candidates(load, replication_factor);
  const size_t live_count = std::ranges::count_if(candidates, &ServerLoad::is_live);
  if (candidates.size() >= replication_factor && 2 * live_count > replication_factor) return {};
  return make_error(ErrorCode::kUnavailable,
                    "too few tablet servers: replication_factor={} server_count={} live_count={}",
                    replication_factor, candidates.size(), live_count);
}

Result<void> check_server_count(ClusterLoad& load, uint32_t replication_factor) {
  if (list_candidates(load, replication_factor).size() >= replication_factor) return {};
  return check_placement_capacity(load, replication_factor);
}

Result<void> check_placement_space(ClusterLoad& load, uint32_t replication_factor) {
  const std::vector<ServerLoad*> candidates = list_candidates(load, replication_factor);
  const size_t live_count = std::ranges::count_if(candidates, &ServerLoad::is_live);
  const size_t full_count = std::ranges::count_if(candidates, &ServerLoad::rejects_replicas);
  if (full_count == 0 || 2 * (live_count - full_count) > replication_factor) return {};
  const size_t failed_count = std::ranges::count_if(candidates, &ServerLoad::lacks_working_disk);
  if (full_count == failed_count ||
      2 * (live_count - full_count + failed_count) > replication_factor) {
    return make_error(ErrorCode::kUnavailable,
                      "too few tablet servers have a working disk for a new tablet: "
                      "replication_factor={} live_count={} failed_count={}",
                      replication_factor, live_count, failed_count);
  }
  return make_error(ErrorCode::kDiskFull,
                    "too few tablet servers have disk space for a new tablet: "
                    "replication_factor={} live_count={} full_count={}",
                    replication_factor, live_count, full_count);
}

Result<std::vector<pb::Membership>> place_tablets(ClusterLoad& load,
                                                  const pb::TableDefinition& table,
                                                  size_t tablet_count, uint32_t copyset_width) {
  RETURN_IF_ERROR(check_placement_capacity(load, table.replication_factor()));
  const TableId table_id{table.table_id()};
  const Ring ring(list_candidates(load, table.replication_factor()), table, copyset_width);
  std::vector<pb::Membership> memberships(tablet_count);
  const size_t round_count = memberships.size() / ring.get_size();
  for (size_t bucket = 0; bucket < memberships.size(); ++bucket) {
    const size_t round = bucket / ring.get_size();
    const ServerList servers = round < round_count
                                   ? ring.select_by_pattern(round, bucket % ring.get_size())
                                   : ring.select_by_load();
    const ServerLoad* leader = round < round_count && servers.front()->is_assignable()
                                   ? servers.front()
                                   : choose_leader(servers, table_id);
    pb::Membership& membership = memberships[bucket];
    for (const ServerLoad* server : servers) *membership.add_members() = server->make_member();
    if (leader != nullptr) membership.set_preferred_leader(leader->server_id.value);
    load.add_tablet(table_id, membership);
  }
  return memberships;
}

ServerLoad* choose_repair_target(ClusterLoad& load, const ServerList& staying,
                                 const pb::TabletRecord& tablet, uint32_t max_copies_per_server) {
  std::vector<ServerLoad*> candidates = load.list_assignable_servers();
  int64_t replica_count = 0;
  for (const ServerLoad* server : candidates) replica_count += server->total.replica_count;
  const double overload_count = 1.05 * replica_count / std::max<size_t>(1, candidates.size());
  std::erase_if(candidates, [&](const ServerLoad* server) {
    return find_member(tablet.membership(), server->server_id);
  });
  const auto find_exhausted_resource =
      [&view = load.get_tablet_view(tablet)](const ServerLoad* server) {
        return server->capacity.find_exhausted_resource(view, CopyPurpose::kRepair);
      };
  const auto is_full = [&](const ServerLoad* server) {
    return !find_exhausted_resource(server).empty();
  };
  if (std::ranges::all_of(candidates, is_full)) {
    for (ServerLoad* server : candidates)
      server->exhausted_resource = find_exhausted_resource(server);
    return nullptr;
  }
  std::erase_if(candidates, is_full);
  const auto is_busy = load.make_copy_limit_test(max_copies_per_server);
  // Repair waits for a busy server rather than share a rack, but not to preserve a copyset.
  ServerLoad* target = std::ranges::min(candidates, {}, [&](const ServerLoad* server) {
    return std::tuple(server->is_provisional, count_domain_conflicts(*server, staying),
                      count_broken_links(*server, staying), is_busy(server),
                      server->total.replica_count > overload_count,
                      count_new_peers(*server, staying), server->total.replica_count);
  });
  return is_busy(target) ? nullptr : target;
}

ServerLoad* choose_leader(const ServerList& candidates, TableId table_id) {
  if (candidates.empty()) return nullptr;
  ServerLoad* leader = std::ranges::min(candidates, {}, [&](const ServerLoad* server) {
    return std::tuple(!server->is_assignable(), server->get_table_counts(table_id).leader_count,
                      server->total.leader_count);
  });
  return leader->is_assignable() ? leader : nullptr;
}

}  // namespace nyala
