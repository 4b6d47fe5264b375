#include "master/placement/peer_consolidation.h"

#include <algorithm>

#include "master/placement/balance_potential.h"
#include "master/placement/link_weights.h"
#include "master/placement/move_rules.h"

namespace nyala {
namespace {

class PeerConsolidator {
 public:
  PeerConsolidator(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                   const MasterOptions& options)
      : load_(load),
        find_movable_tablet_(find_movable_tablet),
        options_(options),
        rules_(load, options),
        tolerance_(load, options),
        is_busy_(load.make_copy_limit_test(options.max_copies_per_server)) {}

  void plan_moves(PlannedMoves& moves) {
    size_t move_count = 0;
    for (ServerLoad* server : load_.list_assignable_servers()) {
      if (server->peer_ids.size() <= options_.copyset_width) continue;
      for (const TabletId tablet_id : server->tablet_ids) {
        const pb::TabletRecord* tablet = find_movable_tablet_(tablet_id);
        if (tablet == nullptr) continue;
        const std::optional<Candidate> best = find_candidate(*tablet, *server);
        if (!best) continue;
        add_move(*tablet, *best, moves);
        if (++move_count == kMaxMovesPerPass) return;
      }
    }
  }

 private:
  struct Candidate {
    int gain = 0;
    ServerLoad* source = nullptr;
    ServerLoad* target = nullptr;
  };

  /// Either end of a light link of `server` may leave.
  std::optional<Candidate> find_candidate(const pb::TabletRecord& tablet, ServerLoad& server) {
    const ServerList voters = load_.list_voters(tablet.membership());
    std::optional<Candidate> best;
    for (ServerLoad* peer : exclude_server(voters, server)) {
      if (kLightLinkDivisor * weights_.sum_weights(*peer, {&server}) > server.total.replica_count)
        continue;
      for (ServerLoad* source : {&server, peer})
        update_best_candidate(tablet, *source, exclude_server(voters, *source), best);
    }
    return best;
  }

  void update_best_candidate(const pb::TabletRecord& tablet, ServerLoad& source,
                             const ServerList& staying, std::optional<Candidate>& best) {
    const TabletView& tablet_view = load_.get_tablet_view(tablet);
    const int remaining_weight =
        weights_.sum_weights(source, staying) - static_cast<int>(staying.size());
    for (const ServerLoad* voter : staying) {
      for (const ServerId target_id : voter->peer_ids) {
        ServerLoad& target = load_.get_server(target_id);
        const int gain = weights_.sum_weights(target, staying) - remaining_weight;
        if (gain > (best ? best->gain : 0) && target.is_assignable() && !is_busy_(&target) &&
            tolerance_.allows_move(source, target, tablet_view.average.get_usage()) &&
            rules_.find_staying_voters(tablet, source, target) &&
            !rules_.exceeds_peer_limit(target, staying) &&
            !rules_.concentrates_table({tablet.table_id()}, source, target) &&
            target.has_capacity(tablet_view, CopyPurpose::kBalance)) {
          best = {gain, &source, &target};
        }
      }
    }
  }

  void add_move(const pb::TabletRecord& tablet, const Candidate& move, PlannedMoves& moves) {
    weights_.count_move(*move.source, *move.target,
                        exclude_server(load_.list_voters(tablet.membership()), *move.source));
    add_replica_move(load_, tablet, *move.source, *move.target, moves);
    is_busy_ = load_.make_copy_limit_test(options_.max_copies_per_server);
  }

  ClusterLoad& load_;
  const MovableTabletFinder& find_movable_tablet_;
  const MasterOptions& options_;
  MoveRules rules_;
  const BalanceTolerance tolerance_;
  std::function<bool(const ServerLoad*)> is_busy_;
  LinkWeights weights_{find_movable_tablet_};
};

}  // namespace

void plan_consolidation_moves(ClusterLoad& load, const MovableTabletFinder& find_movable_tablet,
                              const MasterOptions& options, PlannedMoves& moves) {
  PeerConsolidator(load, find_movable_tablet, options).plan_moves(moves);
}

}  // namespace nyala
