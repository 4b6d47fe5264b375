#include "master/placement/membership_planner.h"

#include <algorithm>
#include <tuple>

#include "master/placement/failure_domains.h"
#include "master/placement/membership_steps.h"
#include "master/placement/peer_consolidation.h"
#include "master/placement/placement.h"
#include "master/placement/table_spread.h"

namespace nyala {
namespace {

/// Consolidation waits for 10 minutes without other moves, since a lost server's successor restores
/// the copysets with fewer copies.
constexpr int kConsolidationDelayFactor = 120;

pb::ChangeMembership make_leader_change(ServerId server_id) {
  pb::ChangeMembership change;
  change.set_set_preferred_leader(server_id.value);
  return change;
}

/// Returns the voter to move so that the others need no relay, or null if they need none.
const ServerLoad* find_relayed_voter(const ServerList& voters) {
  const auto get_order = [&](const ServerLoad* voter) {
    return std::tuple(count_broken_links(*voter, voters), voter->total.replica_count);
  };
  const auto voter = std::ranges::max_element(voters, {}, get_order);
  return voter != voters.end() && count_broken_links(**voter, voters) > 0 ? *voter : nullptr;
}

ServerList exclude_relayed_voter(const ServerList& voters) {
  const ServerLoad* voter = find_relayed_voter(voters);
  return voter == nullptr ? voters : exclude_server(voters, *voter);
}

/// Returns the tables whose tablet count was raised, in ascending order.
std::vector<TableId> list_spread_tables(const Catalog& catalog) {
  std::vector<TableId> table_ids;
  for (const auto& [table_id, table] : catalog.get_tables()) {
    if (table.definition().min_tablet_count() != 0) table_ids.push_back(table_id);
  }
  return table_ids;
}

}  // namespace

MembershipPlanner::MembershipPlanner(const Catalog& catalog, const ClusterView& view,
                                     const MasterOptions& options, ClusterLoad& load,
                                     PlannedMoves& moves)
    : catalog_(catalog), view_(view), options_(options), load_(load), moves_(moves) {
  std::erase_if(moves.replicas,
                [&](const auto& entry) { return !adopt_replica_move(entry.first, entry.second); });
  std::erase_if(moves.leaders,
                [&](const auto& entry) { return !adopt_leader_move(entry.first, entry.second); });
}

const pb::TabletRecord* MembershipPlanner::find_tablet(TabletId tablet_id) const {
  const auto tablet = catalog_.get_tablets().find(tablet_id);
  const bool exists = tablet != catalog_.get_tablets().end() && !tablet->second.is_dropped();
  return exists ? &tablet->second : nullptr;
}

bool MembershipPlanner::adopt_replica_move(TabletId tablet_id, const ReplicaMove& move) {
  const pb::TabletRecord* tablet = find_tablet(tablet_id);
  ServerLoad& target = load_.get_server(move.target_id);
  if (tablet == nullptr || !target.is_assignable()) return false;
  const pb::Member* target_member = find_member(tablet->membership(), move.target_id);
  const bool is_promoted = target_member != nullptr && !target_member->is_learner();
  // A source that leads resigns before its removal. Without the move, the target would be removed.
  if (!is_promoted && !view_.find_leader(view_.get_tablet(tablet_id))) return false;
  if (target_member == nullptr && target.capacity.is_memory_full()) return false;
  const bool has_source = find_member(tablet->membership(), move.source_id) != nullptr;
  if (is_promoted && !has_source) return false;
  if (has_source) load_.remove_replica(*tablet, load_.get_server(move.source_id));
  if (target_member == nullptr) load_.add_copy(*tablet, move.source_id, target);
  return true;
}

bool MembershipPlanner::adopt_leader_move(TabletId tablet_id, ServerId leader_id) {
  const pb::TabletRecord* tablet = find_tablet(tablet_id);
  ServerLoad& leader = load_.get_server(leader_id);
  if (tablet == nullptr || !leader.is_assignable() ||
      tablet->membership().preferred_leader() == leader_id.value ||
      !std::ranges::contains(load_.list_voters(tablet->membership()), &leader) ||
      !view_.find_leader(view_.get_tablet(tablet_id))) {
    return false;
  }
  load_.get_server({tablet->membership().preferred_leader()}).add_leaders({tablet->table_id()}, -1);
  leader.add_leaders({tablet->table_id()}, 1);
  return true;
}

std::optional<pb::ChangeMembership> MembershipPlanner::plan_change(const pb::TabletRecord& tablet,
                                                                   const ReplicaView& leader,
                                                                   uint32_t replication_factor) {
  const TabletId tablet_id{tablet.tablet_id()};
  const ServerList voters = load_.list_voters(tablet.membership());
  const size_t healthy_count = count_healthy_replicas(tablet, voters);
  const ServerList staying = list_staying_voters(tablet);
  const bool needs_repair = exclude_relayed_voter(staying).size() < replication_factor;
  const bool has_surplus = voters.size() > replication_factor;
  // Another member than the source may have been removed, or have failed since.
  if (const auto move = moves_.replicas.find(tablet_id);
      move != moves_.replicas.end() && (!has_surplus || needs_repair) &&
      std::ranges::contains(voters, move->second.target_id, &ServerLoad::server_id)) {
    moves_.replicas.erase(move);
  }
  std::optional<pb::ChangeMembership> change = plan_member_update(load_, tablet.membership());
  if (!change) change = plan_leader(tablet, voters);
  if (!change) change = plan_addition(tablet, leader, needs_repair);
  if (!change && has_surplus) change = plan_removal(tablet, voters);
  if (change) {
    change->set_expected_index(tablet.membership().index());
  } else if (!find_learner(tablet.membership()) && !moves_.replicas.contains(tablet_id)) {
    if (needs_repair) {
      repairs_.push_back({healthy_count, &tablet, staying.size() >= replication_factor});
    } else if (healthy_count == voters.size()) {
      stable_ids_.insert(tablet_id);
      if (!moves_.leaders.contains(tablet_id)) movable_tablets_.push_back(&tablet);
    }
  }
  return change;
}

std::optional<pb::ChangeMembership> MembershipPlanner::plan_addition(const pb::TabletRecord& tablet,
                                                                     const ReplicaView& leader,
                                                                     bool needs_repair) {
  auto move = moves_.replicas.find({tablet.tablet_id()});
  if (move != moves_.replicas.end() && !move->second.source_id && !needs_repair) {
    moves_.replicas.erase(std::exchange(move, moves_.replicas.end()));
  }
  const bool has_move = move != moves_.replicas.end();
  if (const pb::Member* learner = find_learner(tablet.membership())) {
    const ServerId learner_id{learner->server_id()};
    const ServerLoad& server = load_.get_server(learner_id);
    const bool is_needed = needs_repair || (has_move && move->second.target_id == learner_id);
    if (!is_needed || server.is_leaving() || server.is_disk_full ||
        server.capacity.is_memory_full()) {
      return make_removal(learner_id);
    }
    return plan_promotion(load_, tablet.membership(), leader, server);
  }
  if (!has_move || find_member(tablet.membership(), move->second.target_id)) return std::nullopt;
  pb::ChangeMembership change;
  *change.mutable_add_learner() = load_.get_server(move->second.target_id).make_member();
  return change;
}

std::optional<pb::ChangeMembership> MembershipPlanner::plan_removal(const pb::TabletRecord& tablet,
                                                                    const ServerList& voters) {
  const auto move = moves_.replicas.find({tablet.tablet_id()});
  const bool has_move = move != moves_.replicas.end();
  const ServerId source_id = has_move ? move->second.source_id : ServerId{tablet.move_source_id()};
  const TabletView& tablet_view = view_.get_tablet({tablet.tablet_id()});
  ServerLoad& removed = *std::ranges::max(voters, {}, [&](const ServerLoad* server) {
    return std::tuple(
        server->has_failed && !server->awaits_rack, server->has_failed, server->is_leaving(),
        !view_.is_replica_healthy(tablet_view, server->server_id), server->server_id == source_id,
        count_broken_links(*server, voters),
        count_domain_conflicts(*server, exclude_server(voters, *server), voters.size() - 1),
        server->server_id.value != tablet.membership().preferred_leader(),
        server->total.replica_count);
  });
  const ServerList remaining = exclude_server(voters, removed);
  const auto is_current = [&](const ServerLoad* server) {
    return view_.is_replica_current(tablet_view, server->server_id);
  };
  if (is_current(&removed) && !std::ranges::all_of(remaining, is_current)) return std::nullopt;
  // A lower replication factor must not take every tablet's replica from the same server.
  if (!has_move || removed.server_id != source_id) load_.remove_replica(tablet, removed);
  return make_removal(removed.server_id);
}

std::optional<pb::ChangeMembership> MembershipPlanner::plan_leader(const pb::TabletRecord& tablet,
                                                                   const ServerList& voters) {
  const TabletId tablet_id{tablet.tablet_id()};
  if (const auto move = moves_.leaders.find(tablet_id); move != moves_.leaders.end()) {
    return make_leader_change(move->second);
  }
  if (load_.get_server({tablet.membership().preferred_leader()}).is_active()) return std::nullopt;
  const ServerLoad* leader = choose_leader(voters, {tablet.table_id()});
  if (leader == nullptr || !adopt_leader_move(tablet_id, leader->server_id)) return std::nullopt;
  moves_.leaders[tablet_id] = leader->server_id;
  return make_leader_change(leader->server_id);
}

ServerList MembershipPlanner::list_staying_voters(const pb::TabletRecord& tablet) {
  ServerList staying;
  for (ServerLoad* voter : load_.list_voters(tablet.membership())) {
    // A failed replica rebuilds itself, unless its disk is full.
    const bool cannot_rebuild =
        voter->is_disk_full && voter->is_live && count_healthy_replicas(tablet, {voter}) == 0;
    if (voter->awaits_rack || (!voter->is_leaving() && !cannot_rebuild)) staying.push_back(voter);
  }
  return staying;
}

size_t MembershipPlanner::count_healthy_replicas(const pb::TabletRecord& tablet,
                                                 const ServerList& servers) const {
  const TabletView& tablet_view = view_.get_tablet({tablet.tablet_id()});
  return std::ranges::count_if(servers, [&](const ServerLoad* server) {
    return view_.is_replica_healthy(tablet_view, server->server_id);
  });
}

bool MembershipPlanner::plan_required_moves() {
  const size_t move_count = moves_.replicas.size();
  plan_repairs();
  const bool has_domain_move =
      plan_domain_moves(load_, movable_tablets_, options_.max_copies_per_server, moves_);
  if (moves_.replicas.size() > move_count) moves_.disturbance_time = view_.get_time();
  return has_domain_move;
}

void MembershipPlanner::plan_balancing_moves(const TabletSelection& selection) {
  const auto find_movable_tablet = [&](TabletId tablet_id) -> const pb::TabletRecord* {
    const bool is_movable = (!selection.contains_id(tablet_id) || is_tablet_stable(tablet_id)) &&
                            !moves_.replicas.contains(tablet_id) &&
                            !moves_.leaders.contains(tablet_id);
    return is_movable ? find_tablet(tablet_id) : nullptr;
  };
  const std::vector<TableId> table_ids = list_spread_tables(catalog_);
  const size_t move_count = moves_.replicas.size();
  size_t spread_count = 0;
  for (const TableId table_id : table_ids) {
    if (spread_count < kMaxMovesPerPass)
      spread_count += plan_spread_moves(load_, table_id, find_movable_tablet, options_, moves_);
  }
  if (spread_count == 0) plan_replica_moves(load_, find_movable_tablet, options_, moves_);
  if (moves_.replicas.empty()) plan_leader_moves(load_, find_movable_tablet, table_ids, moves_);
  if (moves_.replicas.size() > move_count) moves_.disturbance_time = view_.get_time();
  const Duration quiet_duration =
      std::min(view_.get_stable_duration(), view_.get_time() - moves_.disturbance_time);
  // Unfinished moves hide the weights of their links.
  if (moves_.replicas.empty() && moves_.leaders.empty() &&
      quiet_duration >= kConsolidationDelayFactor * options_.balance_delay) {
    plan_consolidation_moves(load_, find_movable_tablet, options_, moves_);
  }
}

void MembershipPlanner::plan_repairs() {
  std::ranges::stable_sort(repairs_, {}, &Repair::healthy_count);
  for (const Repair& repair : repairs_) {
    const ServerLoad* target =
        repair.is_for_link ? choose_link_repair_target(*repair.tablet)
                           : choose_repair_target(load_, list_staying_voters(*repair.tablet),
                                                  *repair.tablet, options_.max_copies_per_server);
    if (target == nullptr) continue;
    const TabletId tablet_id{repair.tablet->tablet_id()};
    const ReplicaMove move{.target_id = target->server_id};
    if (adopt_replica_move(tablet_id, move)) moves_.replicas[tablet_id] = move;
  }
}

const ServerLoad* MembershipPlanner::choose_link_repair_target(const pb::TabletRecord& tablet) {
  const ServerList voters = list_staying_voters(tablet);
  const ServerLoad* source = find_relayed_voter(voters);
  if (source == nullptr) return nullptr;
  const ServerList staying = exclude_server(voters, *source);
  const ServerLoad* target =
      choose_repair_target(load_, staying, tablet, options_.max_copies_per_server);
  // The relay keeps the tablet fully replicated, so no move is better than a worse rack.
  const bool is_improvement =
      target != nullptr && count_broken_links(*target, staying) == 0 &&
      count_domain_conflicts(*target, staying) <= count_domain_conflicts(*source, staying);
  return is_improvement ? target : nullptr;
}

std::string_view MembershipPlanner::find_balance_wait_reason() const {
  if (catalog_.is_balancing_paused()) return "it is paused until `nyala balance resume`";
  if (std::ranges::any_of(moves_.replicas,
                          [](const auto& entry) { return !entry.second.source_id; })) {
    return "a repair is running";
  }
  // The load of a server that may still return is not redistributed.
  if (std::ranges::any_of(load_.get_servers(), [](const ServerLoad& server) {
        return (server.is_active() && !server.is_live) || server.awaits_rack ||
               server.is_provisional;
      })) {
    return "a tablet server is down and may return";
  }
  return view_.get_stable_duration() < options_.balance_delay ? "a tablet server has just started"
                                                              : "";
}

}  // namespace nyala
