#include "master/placement/balancer.h"

#include <algorithm>
#include <deque>
#include <set>
#include <tuple>

namespace nyala {
namespace {

/// Bounds the leadership transfers that clients meet at once.
constexpr size_t kMaxLeaderMoveCount = 64;

/// The assignable servers, and the distribution of one of their counts.
class Distribution {
 public:
  Distribution(ClusterLoad& load, int ReplicaCounts::* count)
      : servers_(load.list_assignable_servers()), count_(count) {
    rack_summaries_.resize(load.get_servers().size() + 1);
    for (const ServerLoad* server : servers_) {
      for (Summary* summary : {&cluster_summary_, &rack_summaries_[server->rack_index]}) {
        summary->sum += get_count(*server);
        ++summary->count;
        summary->max = std::max(summary->max, get_count(*server));
      }
    }
  }

  int get_count(const ServerLoad& server) const { return server.total.*count_; }

  std::vector<ServerLoad*> list_most_loaded_first() const {
    std::vector<ServerLoad*> servers = servers_;
    std::ranges::stable_sort(servers, std::greater(),
                             [&](const ServerLoad* server) { return get_count(*server); });
    return servers;
  }

  /// Racks of different sizes have different means, so each rack is also balanced by itself.
  bool should_move(const ServerLoad& source, const ServerLoad& target) const {
    return is_improvement(source, target, cluster_summary_) ||
           (source.rack_index == target.rack_index &&
            is_improvement(source, target, rack_summaries_[source.rack_index]));
  }

  /// False if neither these servers nor any with counts between theirs need a move.
  bool has_gap(const ServerLoad& source, const ServerLoad& target) const {
    return get_count(source) - get_count(target) > 1;
  }

 private:
  struct Summary {
    double sum = 0;
    double count = 0;
    int max = 0;
  };

  /// The tolerance is below the promised 10%, so that the result is safely within it. While no
  /// server is overloaded, a source may end below the mean, so that a new server gets fewer peers.
  bool is_improvement(const ServerLoad& source, const ServerLoad& target, Summary summary) const {
    const double mean = summary.sum / summary.count;
    const bool has_surplus = get_count(source) > mean ||
                             (summary.max <= 1.04 * mean && get_count(source) - 1 >= 0.96 * mean);
    return has_gap(source, target) && has_surplus && get_count(target) < mean &&
           get_count(source) - get_count(target) > 0.08 * mean;
  }
  std::vector<ServerLoad*> servers_;
  int ReplicaCounts::* count_;
  Summary cluster_summary_;
  /// By rack index.
  std::vector<Summary> rack_summaries_;
};

class ReplicaBalancer {
 public:
  ReplicaBalancer(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet)
      : load_(load),
        find_movable_tablet_(find_movable_tablet),
        distribution_(load, &ReplicaCounts::replica_count) {}

  bool plan_move(uint32_t max_copies_per_server, PlannedMoves& moves) {
    const std::vector<ServerLoad*> servers = distribution_.list_most_loaded_first();
    const auto is_busy = load_.make_copy_limit_test(max_copies_per_server);
    for (ServerLoad* target : servers | std::views::reverse) {
      if (!distribution_.has_gap(*servers.front(), *target)) break;
      if (is_busy(target) || full_target_ids_.contains(target->server_id)) continue;
      const std::optional<Candidate> candidate = find_candidate(servers, *target);
      if (!candidate) continue;
      add_replica_move(load_, *candidate->tablet, *candidate->source, *target, moves);
      return true;
    }
    return false;
  }

 private:
  struct Candidate {
    /// Lower is better.
    std::tuple<bool, int, bool, int> cost;
    const pb::TabletRecord* tablet;
    ServerLoad* source;
  };

  /// Considers the most loaded server that can give a replica, and the target's own peers.
  std::optional<Candidate> find_candidate(const std::vector<ServerLoad*>& servers,
                                          const ServerLoad& target) {
    std::optional<Candidate> best;
    bool lacks_capacity = false;
    for (ServerLoad* source : servers) {
      if (!distribution_.has_gap(*source, target)) break;
      if (!distribution_.should_move(*source, target)) continue;
      const std::pair racks(source->rack_index, target.rack_index);
      if (best ? !target.peer_ids.contains(source->server_id) : blocked_racks_.contains(racks)) {
        continue;
      }
      lacks_capacity |= update_best_candidate(*source, target, best);
      if (!best && !lacks_capacity && racks.first != racks.second) blocked_racks_.insert(racks);
    }
    if (!best && lacks_capacity) full_target_ids_.insert(target.server_id);
    return best;
  }

  /// Returns true if only the capacity of `target` has excluded a tablet.
  bool update_best_candidate(ServerLoad& source, const ServerLoad& target,
                             std::optional<Candidate>& best) {
    bool lacks_capacity = false;
    for (const TabletId tablet_id : source.tablet_ids) {
      const pb::TabletRecord* tablet = find_movable_tablet_(tablet_id);
      if (tablet == nullptr || find_member(tablet->membership(), target.server_id)) continue;
      const ServerList staying = exclude_server(load_.list_voters(tablet->membership()), source);
      if (count_domain_conflicts(target, staying) > count_domain_conflicts(source, staying) ||
          count_broken_links(target, staying) > 0) {
        continue;
      }
      if (!target.has_capacity(load_.get_tablet_view(*tablet), CopyPurpose::kBalance)) {
        lacks_capacity = true;
        continue;
      }
      const TableId table_id{tablet->table_id()};
      const int table_skew = source.get_table_counts(table_id).replica_count -
                             target.get_table_counts(table_id).replica_count;
      const std::tuple cost(table_skew <= 1, count_new_peers(target, staying),
                            !target.peer_ids.contains(source.server_id), -table_skew);
      if (!best || cost < best->cost) best = {cost, tablet, &source};
    }
    return lacks_capacity;
  }

  ClusterLoad& load_;
  const MovableTabletFinder& find_movable_tablet_;
  const Distribution distribution_;
  /// Pairs of a source and a target rack between which a search found nothing.
  std::set<std::pair<uint32_t, uint32_t>> blocked_racks_;
  /// The servers for which a search found only tablets that do not fit.
  std::set<ServerId> full_target_ids_;
};

/// A leadership can only move to a Raft peer, so this searches breadth-first for a chain of moves
/// that ends at an underloaded server and leaves the servers between unchanged.
class LeaderBalancer {
 public:
  LeaderBalancer(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet)
      : load_(load),
        find_movable_tablet_(find_movable_tablet),
        distribution_(load, &ReplicaCounts::leader_count) {}

  bool plan_chain(PlannedMoves& moves) {
    const std::vector<ServerLoad*> servers = distribution_.list_most_loaded_first();
    // Shared by the searches, which bounds their total cost: the more loaded source goes first.
    std::map<ServerId, Step> steps;
    for (ServerLoad* source : servers) {
      if (!distribution_.should_move(*source, *servers.back())) break;
      ServerLoad* target = search_target(*source, steps);
      if (target == nullptr) continue;
      for (; target != source; target = steps.at(target->server_id).previous) {
        const Step& step = steps.at(target->server_id);
        moves.leaders[{step.tablet->tablet_id()}] = target->server_id;
        step.previous->add_leaders({step.tablet->table_id()}, -1);
        target->add_leaders({step.tablet->table_id()}, 1);
      }
      return true;
    }
    return false;
  }

 private:
  /// `previous` passes the leadership of `tablet` on.
  struct Step {
    ServerLoad* previous = nullptr;
    const pb::TabletRecord* tablet = nullptr;
    int table_skew = 0;
  };

  ServerLoad* search_target(ServerLoad& source, std::map<ServerId, Step>& steps) {
    if (!steps.try_emplace(source.server_id).second) return nullptr;
    for (std::deque queue = {&source}; !queue.empty(); queue.pop_front()) {
      ServerLoad& server = *queue.front();
      if (distribution_.should_move(source, server)) return &server;
      for (const TabletId tablet_id : server.tablet_ids) {
        const pb::TabletRecord* tablet = find_movable_tablet_(tablet_id);
        if (!tablet || tablet->membership().preferred_leader() != server.server_id.value) continue;
        const TableId table_id{tablet->table_id()};
        for (ServerLoad* peer : load_.list_voters(tablet->membership())) {
          if (!peer->is_assignable()) continue;
          const Step step{&server, tablet,
                          server.get_table_counts(table_id).leader_count -
                              peer->get_table_counts(table_id).leader_count};
          const auto [entry, is_new] = steps.try_emplace(peer->server_id, step);
          if (is_new) queue.push_back(peer);
          Step& known = entry->second;
          if (known.previous == &server && step.table_skew > known.table_skew) known = step;
        }
      }
    }
    return nullptr;
  }

  ClusterLoad& load_;
  const MovableTabletFinder& find_movable_tablet_;
  const Distribution distribution_;
};

}  // namespace

void add_replica_move(ClusterLoad& load, const pb::TabletRecord& tablet, ServerLoad& source,
                      ServerLoad& target, PlannedMoves& moves) {
  moves.replicas[{tablet.tablet_id()}] = {source.server_id, target.server_id};
  source.add_replicas({tablet.table_id()}, -1);
  load.add_copy(tablet, source.server_id, target);
}

void plan_replica_moves(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                        uint32_t max_copies_per_server, PlannedMoves& moves) {
  ReplicaBalancer balancer(load, find_movable_tablet);
  for (size_t count = 0; count < kMaxMovesPerPass; ++count) {
    if (!balancer.plan_move(max_copies_per_server, moves)) break;
  }
}

void plan_leader_moves(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                       PlannedMoves& moves) {
  LeaderBalancer balancer(load, find_movable_tablet);
  while (moves.leaders.size() < kMaxLeaderMoveCount) {
    if (!balancer.plan_chain(moves)) break;
  }
}

}  // namespace nyala
