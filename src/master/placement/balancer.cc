#include "master/placement/balancer.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <set>
#include <tuple>

#include "master/placement/balance_potential.h"
#include "master/placement/link_weights.h"
#include "master/placement/move_rules.h"

namespace nyala {
namespace {

/// Bounds the leadership transfers that clients meet at once.
constexpr size_t kMaxLeaderMoveCount = 64;
/// Bounds the duration of a pass over a cluster that no move can balance: for one target, this many
/// sources besides its peers are searched.
constexpr size_t kMaxSourceCount = 16;

/// One quantity that balancing evens out.
struct Dimension {
  std::function<double(const ServerLoad&)> get_value;
  /// Servers that differ by no more than this need no move.
  double min_gap = 1;
  /// The part of a replica's usage that get_value measures. Null if it counts.
  double ResourceUsage::* resource = nullptr;
  /// If set, a difference counts only as far as these ranges of the two servers are apart.
  UsageRange ResourceUsage::* range = nullptr;
};

/// The assignable servers, and their distribution in one dimension.
class Distribution {
 public:
  Distribution(ClusterLoad& load, Dimension dimension)
      : servers_(load.list_assignable_servers()), dimension_(std::move(dimension)) {
    rack_summaries_.resize(load.get_servers().size() + 1);
    for (const ServerLoad* server : servers_) {
      for (Summary* summary : {&cluster_summary_, &rack_summaries_[server->rack_index]}) {
        summary->sum += get_value(*server);
        ++summary->count;
        summary->max = std::max(summary->max, get_value(*server));
      }
    }
  }

  double get_value(const ServerLoad& server) const { return dimension_.get_value(server); }

  std::vector<ServerLoad*> list_most_loaded_first() const {
    std::vector<ServerLoad*> servers = servers_;
    std::ranges::stable_sort(servers, std::greater(),
                             [&](const ServerLoad* server) { return get_value(*server); });
    return servers;
  }

  /// Racks of different sizes have different means, so each rack is also balanced by itself.
  bool should_move(const ServerLoad& source, const ServerLoad& target) const {
    return is_improvement(source, target, cluster_summary_) ||
           (source.rack_index == target.rack_index &&
            is_improvement(source, target, rack_summaries_[source.rack_index]));
  }

  /// False if neither these servers nor any with values between theirs need a move.
  bool has_gap(const ServerLoad& source, const ServerLoad& target) const {
    return get_value(source) - get_value(target) > dimension_.min_gap;
  }

 private:
  struct Summary {
    double sum = 0;
    double count = 0;
    double max = 0;
  };

  /// The tolerance is below the promised 10%, so that the result is safely within it. While no
  /// server is overloaded, a source may end below the mean count, so that a new server gets fewer
  /// peers.
  bool is_improvement(const ServerLoad& source, const ServerLoad& target, Summary summary) const {
    const double mean = summary.sum / summary.count;
    const bool has_surplus =
        get_value(source) > mean || (dimension_.resource == nullptr && summary.max <= 1.04 * mean &&
                                     get_value(source) - 1 >= 0.96 * mean);
    return has_surplus && get_value(target) < mean &&
           compute_lasting_difference(source, target) >
               std::max(dimension_.min_gap, kMeanGap * mean);
  }

  /// Is negative while the usage of all servers rises or falls quickly.
  double compute_lasting_difference(const ServerLoad& source, const ServerLoad& target) const {
    const double difference = get_value(source) - get_value(target);
    const auto range = dimension_.range;
    if (range == nullptr) return difference;
    return std::min(difference, (source.usage.*range).min - (target.usage.*range).max);
  }

  std::vector<ServerLoad*> servers_;
  Dimension dimension_;
  Summary cluster_summary_;
  /// By rack index.
  std::vector<Summary> rack_summaries_;
};

/// Counts come first: those moves spread each table, which evens out most of the bytes and writes.
std::vector<Dimension> list_replica_dimensions(const ResourceUsage& scale) {
  return {
      {[](const ServerLoad& server) { return server.total.replica_count; }},
      {[](const ServerLoad& server) { return compute_disk_pressure(server); }, 0.05,
       &ResourceUsage::disk_bytes},
      {[](const ServerLoad& server) { return server.usage.disk_bytes; },
       kBytesGap * scale.disk_bytes, &ResourceUsage::disk_bytes, &ResourceUsage::disk_bytes_range},
      {[](const ServerLoad& server) { return server.usage.write_bytes_per_second; },
       kWriteRateGap * scale.write_bytes_per_second, &ResourceUsage::write_bytes_per_second,
       &ResourceUsage::write_rate_range}};
}

/// Takes its sources and targets from one dimension, and judges the moves in all of them.
class ReplicaBalancer {
 public:
  ReplicaBalancer(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                  const MasterOptions& options, const BalancePotential& potential,
                  const Dimension& dimension)
      : load_(load),
        find_movable_tablet_(find_movable_tablet),
        options_(options),
        potential_(potential),
        resource_(dimension.resource),
        distribution_(load, dimension),
        rules_(load, options) {}

  bool plan_move(PlannedMoves& moves) {
    const std::vector<ServerLoad*> servers = distribution_.list_most_loaded_first();
    const auto is_busy = load_.make_copy_limit_test(options_.max_copies_per_server);
    for (ServerLoad* target : servers | std::views::reverse) {
      if (!distribution_.has_gap(*servers.front(), *target)) break;
      if (is_busy(target) || exhausted_target_ids_.contains(target->server_id)) continue;
      std::optional<Candidate> candidate = find_candidate(servers, *target);
      if (!candidate && resource_ != nullptr) candidate = find_swap(servers, *target, is_busy);
      if (!candidate) {
        exhausted_target_ids_.insert(target->server_id);
        continue;
      }
      add_replica_move(load_, *candidate->tablet, *candidate->source, *target, moves);
      if (candidate->returned_tablet != nullptr)
        add_replica_move(load_, *candidate->returned_tablet, *target, *candidate->source, moves);
      return true;
    }
    return false;
  }

 private:
  /// Lower is better.
  using Cost = std::tuple<bool, int, bool, bool, int, double>;

  struct Candidate {
    Cost cost;
    const pb::TabletRecord* tablet;
    ServerLoad* source;
    /// If set, it moves from the target to the source.
    const pb::TabletRecord* returned_tablet = nullptr;
  };

  struct SwappedReplica {
    const pb::TabletRecord* tablet;
    ResourceUsage usage;
    int new_peer_count = 0;
  };

  /// Considers the most loaded server that can give a replica, and the target's own peers.
  std::optional<Candidate> find_candidate(const std::vector<ServerLoad*>& servers,
                                          const ServerLoad& target) {
    std::optional<Candidate> best;
    size_t source_count = 0;
    for (ServerLoad* source : servers) {
      if (!distribution_.has_gap(*source, target)) break;
      if (!distribution_.should_move(*source, target)) continue;
      // An unfinished copy takes space that disk_capacity_bytes omits.
      if (source->incoming_copy_count > 0 && compute_disk_pressure(*source) > 0) continue;
      const std::pair racks(source->rack_index, target.rack_index);
      if (!best && blocked_racks_.contains(racks)) continue;
      const bool is_peer = target.peer_ids.contains(source->server_id);
      if (!is_peer && (best || source_count == kMaxSourceCount)) continue;
      if (update_best_candidate(*source, target, best)) {
        source_count += !is_peer;
      } else if (!best && racks.first != racks.second) {
        blocked_racks_.insert(racks);
      }
    }
    return best;
  }

  /// Exchanges a replica for the target's lightest one of the same table, which keeps all counts.
  std::optional<Candidate> find_swap(const std::vector<ServerLoad*>& servers,
                                     const ServerLoad& target, const auto& is_busy) {
    std::optional<Candidate> best;
    size_t source_count = 0;
    for (ServerLoad* source : servers) {
      if (best || source_count == kMaxSourceCount || !distribution_.has_gap(*source, target)) break;
      if (!distribution_.should_move(*source, target) || is_busy(source) ||
          blocked_racks_.contains({source->rack_index, target.rack_index})) {
        continue;
      }
      ++source_count;
      std::map<uint64_t, SwappedReplica> lightest_replicas;
      for (const SwappedReplica& replica : list_swappable_replicas(target, *source)) {
        auto& lightest =
            lightest_replicas.try_emplace(replica.tablet->table_id(), replica).first->second;
        if (replica.usage.*resource_ < lightest.usage.*resource_) lightest = replica;
      }
      for (SwappedReplica& replica : list_swappable_replicas(*source, target)) {
        const auto found = lightest_replicas.find(replica.tablet->table_id());
        if (found == lightest_replicas.end()) continue;
        const SwappedReplica& returned = found->second;
        replica.usage.add_usage(returned.usage, -1);
        const double gain = potential_.compute_gain(*source, target, replica.usage, 0);
        const Cost cost = make_usage_cost(gain, replica.new_peer_count + returned.new_peer_count);
        if (gain > 0 && replica.usage.*resource_ > 0 && (!best || cost < best->cost))
          best = {cost, replica.tablet, source, returned.tablet};
      }
    }
    return best;
  }

  std::vector<SwappedReplica> list_swappable_replicas(const ServerLoad& source,
                                                      const ServerLoad& target) const {
    std::vector<SwappedReplica> replicas;
    for (const auto [tablet_id, usage] : std::views::zip(source.tablet_ids, source.tablet_usages)) {
      const pb::TabletRecord* tablet = find_movable_tablet_(tablet_id);
      if (tablet == nullptr) continue;
      const std::optional<ServerList> staying = rules_.find_staying_voters(*tablet, source, target);
      if (staying && !rules_.exceeds_peer_limit(target, *staying) &&
          target.has_capacity(load_.get_tablet_view(*tablet), CopyPurpose::kBalance)) {
        replicas.push_back({tablet, usage, count_new_peers(target, *staying)});
      }
    }
    return replicas;
  }

  static Cost make_usage_cost(double gain, int new_peer_count) {
    return {false, 0, false, false, 0, -gain / (1 + 4 * new_peer_count)};
  }

  /// Returns false if the racks and links let no replica of `source` move to `target`.
  bool update_best_candidate(ServerLoad& source, const ServerLoad& target,
                             std::optional<Candidate>& best) {
    bool has_allowed_move = false;
    for (const auto [tablet_id, usage] : std::views::zip(source.tablet_ids, source.tablet_usages)) {
      const double gain = potential_.compute_gain(source, target, usage);
      const bool is_useful = gain > 0 && (resource_ == nullptr || usage.*resource_ > 0);
      if (!is_useful && has_allowed_move) continue;
      const pb::TabletRecord* tablet = find_movable_tablet_(tablet_id);
      if (tablet == nullptr) continue;
      const std::optional<ServerList> staying = rules_.find_staying_voters(*tablet, source, target);
      if (!staying) continue;
      has_allowed_move = true;
      if (!is_useful ||
          !target.has_capacity(load_.get_tablet_view(*tablet), CopyPurpose::kBalance)) {
        continue;
      }
      const std::optional<Cost> cost =
          compute_cost({tablet->table_id()}, source, target, *staying, gain);
      if (cost && (!best || *cost < best->cost)) best = {*cost, tablet, &source};
    }
    return has_allowed_move;
  }

  /// Returns nothing if the move would concentrate the table or give a server too many peers.
  std::optional<Cost> compute_cost(TableId table_id, const ServerLoad& source,
                                   const ServerLoad& target, const ServerList& staying,
                                   double gain) {
    if (rules_.concentrates_table(table_id, source, target)) return std::nullopt;
    const int table_skew = source.get_table_counts(table_id).replica_count -
                           target.get_table_counts(table_id).replica_count;
    // An added server is filled even if every other one has reached the limit.
    const bool is_filling_target =
        resource_ == nullptr && target.total.replica_count < 0.8 * source.total.replica_count;
    if (!is_filling_target && rules_.exceeds_peer_limit(target, staying)) return std::nullopt;
    const int new_peer_count = count_new_peers(target, staying);
    if (resource_ == nullptr) {
      // A server that replaces a lost one thus collects the replicas that the repair has scattered.
      const bool is_light_link = kLightLinkDivisor * weights_.sum_weights(source, staying) <=
                                 std::ssize(staying) * source.total.replica_count;
      return Cost(table_skew <= 1, new_peer_count, !is_light_link,
                  !target.peer_ids.contains(source.server_id), -table_skew, -gain);
    }
    return make_usage_cost(gain, new_peer_count);
  }

  ClusterLoad& load_;
  const MovableTabletFinder& find_movable_tablet_;
  const MasterOptions& options_;
  const BalancePotential& potential_;
  double ResourceUsage::* const resource_;
  const Distribution distribution_;
  MoveRules rules_;
  LinkWeights weights_{find_movable_tablet_};
  /// Pairs of a source and a target rack between which a search found nothing.
  std::set<std::pair<uint32_t, uint32_t>> blocked_racks_;
  /// The servers for which a search found no move.
  std::set<ServerId> exhausted_target_ids_;
};

/// A leadership can only move to a Raft peer, so this searches breadth-first for a chain of moves
/// that ends at an underloaded server and leaves the servers between unchanged.
class LeaderBalancer {
 public:
  /// Evens out the leaders of `table_id`, or if that is zero, those of all tables.
  LeaderBalancer(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                 std::span<const TableId> spread_table_ids, TableId table_id)
      : load_(load),
        find_movable_tablet_(find_movable_tablet),
        spread_table_ids_(spread_table_ids),
        table_id_(table_id),
        distribution_(
            load, {[table_id](const ServerLoad& server) {
              return (table_id ? server.get_table_counts(table_id) : server.total).leader_count;
            }}) {}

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
        if (table_id_ && table_id != table_id_) continue;
        const bool must_stay_even =
            !table_id_ && std::ranges::binary_search(spread_table_ids_, table_id);
        for (ServerLoad* peer : load_.list_voters(tablet->membership())) {
          if (!peer->is_assignable()) continue;
          const Step step{&server, tablet,
                          server.get_table_counts(table_id).leader_count -
                              peer->get_table_counts(table_id).leader_count};
          if (must_stay_even && step.table_skew <= 0) continue;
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
  const std::span<const TableId> spread_table_ids_;
  const TableId table_id_;
  const Distribution distribution_;
};

}  // namespace

void add_replica_move(ClusterLoad& load, const pb::TabletRecord& tablet, ServerLoad& source,
                      ServerLoad& target, PlannedMoves& moves) {
  moves.replicas[{tablet.tablet_id()}] = {source.server_id, target.server_id};
  load.remove_replica(tablet, source);
  load.add_copy(tablet, source.server_id, target);
}

void plan_replica_moves(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                        const MasterOptions& options, PlannedMoves& moves) {
  const BalancePotential potential(load.list_assignable_servers(), options);
  size_t move_count = 0;
  for (const Dimension& dimension : list_replica_dimensions(potential.get_scale())) {
    ReplicaBalancer balancer(load, find_movable_tablet, options, potential, dimension);
    while (move_count < kMaxMovesPerPass && balancer.plan_move(moves)) ++move_count;
    if (move_count > 0) return;
  }
}

void plan_leader_moves(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                       std::span<const TableId> spread_table_ids, PlannedMoves& moves) {
  const auto plan_chains = [&](TableId table_id) {
    LeaderBalancer balancer(load, find_movable_tablet, spread_table_ids, table_id);
    while (moves.leaders.size() < kMaxLeaderMoveCount) {
      if (!balancer.plan_chain(moves)) break;
    }
  };
  std::ranges::for_each(spread_table_ids, plan_chains);
  plan_chains({});
}

}  // namespace nyala
