#include "master/placement/failure_domains.h"

#include <algorithm>
#include <climits>
#include <ranges>
#include <tuple>

namespace nyala {
namespace {

using ServerPredicate = std::function<bool(const ServerLoad*)>;

std::vector<ServerLoad*> list_permanent_servers(ClusterLoad& load) {
  std::vector<ServerLoad*> servers;
  for (ServerLoad& server : load.get_servers()) {
    if (!server.has_successor() && server.record->mode() != pb::SERVER_MODE_DECOMMISSIONING) {
      servers.push_back(&server);
    }
  }
  return servers;
}

FailureDomains list_idle_domains(std::vector<ServerLoad*> servers, const ServerPredicate& is_busy) {
  std::erase_if(servers, is_busy);
  return FailureDomains(servers);
}

struct Exchange {
  /// Lower is better.
  std::tuple<int, bool, int, int, int> cost;
  ServerLoad* source;
  ServerLoad* target;
};

/// Returns the exchange that removes the most conflicts, even if its target is busy: a lesser
/// improvement would cost a second copy.
std::optional<Exchange> find_best_exchange(const TabletView& tablet, const ServerList& voters,
                                           const std::vector<ServerLoad*>& targets,
                                           const ServerPredicate& is_busy) {
  /// A new Raft peer costs as much as this many replicas on the target.
  constexpr int kNewPeerCost = 2;
  std::optional<Exchange> best;
  for (ServerLoad* source : voters) {
    const ServerList staying = exclude_server(voters, *source);
    const int conflict_count = count_domain_conflicts(*source, staying);
    if (conflict_count == 0) continue;
    for (ServerLoad* target : targets) {
      const int conflict_change = count_domain_conflicts(*target, staying) - conflict_count;
      if (conflict_change >= 0 || std::ranges::contains(voters, target) ||
          count_broken_links(*target, staying) > 0 ||
          !target->has_capacity(tablet, CopyPurpose::kRepair)) {
        continue;
      }
      const int new_peer_count = count_new_peers(*target, staying);
      const std::tuple cost(conflict_change, is_busy(target), -source->total.replica_count,
                            target->total.replica_count + kNewPeerCost * new_peer_count,
                            new_peer_count);
      if (!best || cost < best->cost) best = {cost, source, target};
    }
  }
  return best;
}

}  // namespace

FailureDomains::FailureDomains(const std::vector<ServerLoad*>& servers) {
  for (ServerLoad* server : servers) {
    racks_[server->rack_index][server->host_index].push_back(server);
  }
}

bool FailureDomains::can_improve_placement(const ServerList& voters) const {
  return std::ranges::any_of(voters, [&](const ServerLoad* voter) {
    const ServerList staying = exclude_server(voters, *voter);
    const int conflict_count = count_domain_conflicts(*voter, staying);
    return conflict_count > 0 && find_min_conflict_count(staying) < conflict_count;
  });
}

int FailureDomains::find_min_conflict_count(const ServerList& staying) const {
  // Among this many racks, machines or servers, one contains none of `staying`.
  const auto take_sample = std::views::take(staying.size() + 1);
  int min_count = INT_MAX;
  for (const auto& hosts : racks_ | std::views::values | take_sample) {
    for (const ServerList& servers : hosts | std::views::values | take_sample) {
      for (const ServerLoad* server : servers | take_sample) {
        if (std::ranges::contains(staying, server)) continue;
        min_count = std::min(min_count, count_domain_conflicts(*server, staying));
      }
    }
  }
  return min_count;
}

PlacementChecker::PlacementChecker(const Catalog& catalog, const ClusterView& view)
    : load_(catalog, view, view.get_options(), ClusterLoad::Scope::kServers),
      domains_(list_permanent_servers(load_)) {}

bool PlacementChecker::is_misplaced(const pb::Membership& membership, uint32_t replication_factor) {
  const ServerList voters = load_.list_voters(membership);
  if (voters.size() <= replication_factor) return domains_.can_improve_placement(voters);
  return std::ranges::all_of(voters, [&](const ServerLoad* voter) {
    return domains_.can_improve_placement(exclude_server(voters, *voter));
  });
}

bool plan_domain_moves(ClusterLoad& load, std::span<const pb::TabletRecord* const> tablets,
                       uint32_t max_copies_per_server, PlannedMoves& moves) {
  std::vector<ServerLoad*> targets = load.list_assignable_servers();
  std::erase_if(targets, [](const ServerLoad* server) {
    return server->is_provisional || server->is_newly_live;
  });
  ServerPredicate is_busy = load.make_copy_limit_test(max_copies_per_server);
  FailureDomains idle_domains = list_idle_domains(targets, is_busy);
  size_t move_count = 0;
  for (const pb::TabletRecord* tablet : tablets) {
    const ServerList voters = load.list_voters(tablet->membership());
    if (!idle_domains.can_improve_placement(voters)) continue;
    const std::optional<Exchange> exchange =
        find_best_exchange(load.get_tablet_view(*tablet), voters, targets, is_busy);
    if (!exchange || is_busy(exchange->target)) continue;
    add_replica_move(load, *tablet, *exchange->source, *exchange->target, moves);
    if (++move_count == kMaxMovesPerPass) break;
    is_busy = load.make_copy_limit_test(max_copies_per_server);
    idle_domains = list_idle_domains(targets, is_busy);
  }
  return move_count > 0;
}

}  // namespace nyala
