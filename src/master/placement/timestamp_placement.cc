#include "master/placement/timestamp_placement.h"

#include <algorithm>
#include <tuple>

#include "master/placement/membership_steps.h"
#include "server/timestamp_membership.h"

namespace nyala {
namespace {

constexpr size_t kSmallVoterCount = 3;
constexpr size_t kLargeVoterCount = 5;
/// With the default width of copysets, this many servers have five that share no tablet.
constexpr int kMinSeparatedServerCount = 30;

/// Lower is better.
enum class Suitability : uint8_t {
  kUsable,
  /// It cannot become a voter now, or runs on a disk that may be exchanged.
  kLastResort,
  /// It is being decommissioned, and tables still depend on it. Without it, the timestamp tablet
  /// could survive fewer failures than they do.
  kDraining,
  /// A voter that has failed, and stays while no server can replace it, since it may return.
  kFailed,
  kExcluded,
};

bool can_create_replica(const ServerLoad* server) {
  return server->is_live && !server->rejects_replicas;
}

Suitability assess_server(const ServerLoad& server, bool is_voter) {
  const bool shares_tablets = !server.peer_ids.empty();
  const bool serves_data = shares_tablets || (server.is_live && server.total.replica_count > 0);
  if ((server.record->mode() == pb::SERVER_MODE_DECOMMISSIONING && !serves_data) ||
      (server.has_successor() && (server.has_failed || !is_voter))) {
    return Suitability::kExcluded;
  }
  if (server.has_failed || server.is_stalled) {
    return is_voter ? Suitability::kFailed : Suitability::kExcluded;
  }
  if (server.is_leaving()) {
    return is_voter || (shares_tablets && can_create_replica(&server)) ? Suitability::kDraining
                                                                       : Suitability::kExcluded;
  }
  return is_voter || (server.is_assignable() && !server.is_provisional) ? Suitability::kUsable
                                                                        : Suitability::kLastResort;
}

size_t choose_voter_count(const std::vector<ServerLoad*>& usable_servers) {
  std::map<uint32_t, size_t> rack_sizes;
  size_t minority_count = 0;
  for (const ServerLoad* server : usable_servers) {
    minority_count += ++rack_sizes[server->rack_index] <= kLargeVoterCount / 2;
  }
  const size_t max_count =
      rack_sizes.size() >= kSmallVoterCount ? minority_count : usable_servers.size();
  return max_count >= kLargeVoterCount ? kLargeVoterCount : kSmallVoterCount;
}

/// Returns the voter whose removal costs the least, or null. Requires a surplus.
const ServerLoad* choose_removed_voter(const ClusterView& view, const TabletView& tablet_view,
                                       const ServerList& voters,
                                       const ServerList& expected_voters) {
  const auto is_current = [&](const ServerLoad* server) {
    return view.is_replica_current(tablet_view, server->server_id);
  };
  const ServerLoad* removed = std::ranges::max(voters, {}, [&](const ServerLoad* server) {
    return std::tuple(!std::ranges::contains(expected_voters, server), !is_current(server),
                      count_domain_conflicts(*server, exclude_server(voters, *server)));
  });
  if (!is_current(removed)) return removed;
  const auto missing_voters =
      voters | std::views::filter(std::not_fn(is_current)) | std::ranges::to<std::vector>();
  // A voter that is only restarting or catching up is awaited.
  if (!std::ranges::all_of(missing_voters, &ServerLoad::is_leaving)) return nullptr;
  const bool keeps_majority = 2 * missing_voters.size() < voters.size() - 1;
  return keeps_majority ? removed : missing_voters.front();
}

std::optional<pb::ChangeMembership> plan_voter_change(ClusterLoad& load, const ClusterView& view,
                                                      const pb::TabletRecord& tablet,
                                                      const ReplicaView& leader,
                                                      const ServerList& expected_voters) {
  const pb::Membership& membership = tablet.membership();
  if (const pb::Member* learner = find_learner(membership)) {
    const ServerLoad& server = load.get_server({learner->server_id()});
    if (!std::ranges::contains(expected_voters, &server)) return make_removal(server.server_id);
    return plan_promotion(load, membership, leader, server);
  }
  const ServerList voters = load.list_voters(membership);
  if (voters.size() > expected_voters.size()) {
    const TabletView& tablet_view = view.get_tablet({tablet.tablet_id()});
    if (const auto* removed = choose_removed_voter(view, tablet_view, voters, expected_voters)) {
      return make_removal(removed->server_id);
    }
  }
  for (const ServerLoad* server : expected_voters) {
    if (!can_create_replica(server) || find_member(membership, server->server_id)) continue;
    pb::ChangeMembership change;
    *change.mutable_add_learner() = server->make_member();
    return change;
  }
  return std::nullopt;
}

bool has_reported_clock(const Catalog& catalog, const ClusterView& view, ServerId server_id) {
  return view.get_server(server_id).timestamp_tablet_id.value ==
         catalog.get_timestamp_tablet().tablet_id();
}

/// Returns the voters that have not reported their clocks, unless a majority has.
std::vector<ServerId> list_unreported_majority(const Catalog& catalog, const ClusterView& view,
                                               const pb::TabletRecord& tablet) {
  std::vector<ServerId> server_ids;
  for (const pb::Member& member : tablet.membership().members()) {
    if (!member.is_learner() && !has_reported_clock(catalog, view, {member.server_id()}))
      server_ids.push_back({member.server_id()});
  }
  if (2 * server_ids.size() < count_voters(tablet.membership())) server_ids.clear();
  return server_ids;
}

bool shares_tablet(const ServerLoad& server, const ServerList& others) {
  return std::ranges::any_of(others, [&](const ServerLoad* other) {
    return other != &server && server.peer_ids.contains(other->server_id);
  });
}

ServerList select_voters(ClusterLoad& load, const pb::Membership& membership,
                         bool separates_voters) {
  const ServerList voters = load.list_voters(membership);
  const auto get_suitability = [&](const ServerLoad* server) {
    return assess_server(*server, std::ranges::contains(voters, server));
  };
  std::vector<ServerLoad*> candidates;
  std::vector<ServerLoad*> usable_servers;
  for (ServerLoad& server : load.get_servers()) {
    const Suitability suitability = get_suitability(&server);
    if (suitability != Suitability::kExcluded) candidates.push_back(&server);
    if (suitability == Suitability::kUsable) usable_servers.push_back(&server);
  }
  const size_t voter_count = std::min(choose_voter_count(usable_servers), candidates.size());
  // One slow voter costs a fetch little, and some server is nearly always slow.
  const bool replaces_slow_voters = std::ranges::count_if(voters, &ServerLoad::is_slow) > 1;
  ServerList selected;
  while (selected.size() < voter_count) {
    selected.push_back(std::ranges::min(candidates, {}, [&](const ServerLoad* server) {
      return std::tuple(
          get_suitability(server), count_domain_conflicts(*server, selected, voter_count),
          separates_voters && shares_tablet(*server, selected),
          server->is_slow && (replaces_slow_voters || !std::ranges::contains(voters, server)),
          !std::ranges::contains(voters, server), !find_member(membership, server->server_id),
          count_broken_links(*server, selected), count_new_peers(*server, selected));
    }));
    std::erase(candidates, selected.back());
  }
  return selected;
}

}  // namespace

ServerList choose_timestamp_voters(ClusterLoad& load, const pb::Membership& membership) {
  // A partial separation depends on the order of the choices, and could move voters forever.
  if (std::ranges::count_if(load.get_servers(), &ServerLoad::is_active) >=
      kMinSeparatedServerCount) {
    const ServerList voters = select_voters(load, membership, /*separates_voters=*/true);
    if (std::ranges::none_of(voters,
                             [&](const auto* voter) { return shares_tablet(*voter, voters); }))
      return voters;
  }
  return select_voters(load, membership, /*separates_voters=*/false);
}

bool can_add_voter(const ServerList& voters, const ServerList& expected_voters) {
  return std::ranges::any_of(expected_voters, [&](const ServerLoad* server) {
    return can_create_replica(server) && !std::ranges::contains(voters, server);
  });
}

pb::Membership place_timestamp_tablet(ClusterLoad& load) {
  pb::Membership membership;
  for (const ServerLoad* server : choose_timestamp_voters(load, {})) {
    // Even on full disks, since the drop that frees them needs timestamps.
    if (server->is_live) *membership.add_members() = server->make_member();
  }
  return membership;
}

std::optional<pb::ChangeMembership> plan_timestamp_change(ClusterLoad& load,
                                                          const ClusterView& view,
                                                          const pb::TabletRecord& tablet,
                                                          const ReplicaView& leader,
                                                          const ServerList& expected_voters) {
  std::optional<pb::ChangeMembership> change = plan_member_update(load, tablet.membership());
  if (!change && !expected_voters.empty()) {
    change = plan_voter_change(load, view, tablet, leader, expected_voters);
  }
  if (change) change->set_expected_index(tablet.membership().index());
  return change;
}

std::vector<ServerId> list_unreported_servers(const Catalog& catalog, const ClusterView& view) {
  const pb::TimestampTabletRecord& record = catalog.get_timestamp_record();
  // Without an earlier timestamp tablet, no server commits before it has this one. So one majority
  // of each tablet has seen all of that tablet's timestamps.
  std::set<ServerId> required_ids;
  for (const pb::TabletRecord& tablet : catalog.get_tablets() | std::views::values) {
    required_ids.insert_range(list_unreported_majority(catalog, view, tablet));
  }
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, server] : catalog.get_servers()) {
    if ((record.has_predecessor() || required_ids.contains(server_id)) && !is_server_lost(server) &&
        !has_reported_clock(catalog, view, server_id)) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

std::set<TableId> list_unreported_tables(const Catalog& catalog, const ClusterView& view) {
  const auto may_return = [&](ServerId server_id) {
    const auto server = catalog.get_servers().find(server_id);
    return server == catalog.get_servers().end() || !is_server_abandoned(server->second);
  };
  std::set<TableId> table_ids;
  for (const pb::TabletRecord& tablet : catalog.get_tablets() | std::views::values) {
    if (std::ranges::any_of(list_unreported_majority(catalog, view, tablet), may_return))
      table_ids.insert({tablet.table_id()});
  }
  return table_ids;
}

pb::TimestampRoute make_timestamp_route(const Catalog& catalog) {
  const pb::TabletRecord& tablet = catalog.get_timestamp_tablet();
  pb::TimestampRoute route;
  route.set_tablet_id(tablet.tablet_id());
  route.set_configuration_index(tablet.membership().index());
  for (const pb::Member& member : tablet.membership().members()) {
    if (member.is_learner()) continue;
    // Without a leader, the membership keeps the former address of a server that has moved.
    const auto server = catalog.get_servers().find({member.server_id()});
    route.add_voter_addresses(server == catalog.get_servers().end() ? member.address()
                                                                    : server->second.address());
  }
  return route;
}

pb::TimestampRoute choose_timestamp_proxies(const Catalog& catalog, const ClusterView& view) {
  pb::TimestampRoute route;
  for (const auto& [server_id, server] : catalog.get_servers()) {
    if (!view.is_server_live(server_id)) continue;
    route.set_server_count(route.server_count() + 1);
    if (std::cmp_less(route.proxy_addresses_size(), kTimestampProxyCount) &&
        server.mode() == pb::SERVER_MODE_ACTIVE && !view.get_server(server_id).is_slow &&
        !find_member(catalog.get_timestamp_tablet().membership(), server_id)) {
      route.add_proxy_addresses(server.address());
    }
  }
  if (route.server_count() <= kMaxDirectFetcherCount) route.clear_proxy_addresses();
  return route;
}

}  // namespace nyala
