#include "master/placement/table_spread.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "master/placement/balance_potential.h"
#include "master/placement/move_rules.h"

namespace nyala {
namespace {

class TableSpreader {
 public:
  TableSpreader(ClusterLoad& load, TableId table_id, const MovableTabletFinder& find_movable_tablet,
                const MasterOptions& options)
      : load_(load),
        table_id_(table_id),
        find_movable_tablet_(find_movable_tablet),
        options_(options),
        servers_(load.list_assignable_servers()) {
    for (const ServerLoad* server : servers_) mean_count_ += get_replica_count(server);
    mean_count_ /= static_cast<double>(std::max<size_t>(servers_.size(), 1));
    max_count_ = get_max_table_replica_count(mean_count_);
  }

  size_t plan_moves(PlannedMoves& moves) {
    std::vector<ServerLoad*> sources = servers_;
    size_t move_count = 0;
    while (move_count < kMaxMovesPerPass) {
      std::erase_if(sources, [this](const ServerLoad* server) {
        return !has_excess(server) || blocked_rack_indexes_.contains(server->rack_index);
      });
      if (sources.empty()) break;
      const auto source = std::ranges::max_element(
          sources, {}, [this](const ServerLoad* server) { return get_replica_count(server); });
      if (const std::optional<Candidate> best = find_candidate(**source)) {
        add_replica_move(load_, *best->tablet, **source, *best->target, moves);
        ++move_count;
      } else {
        sources.erase(source);
      }
    }
    return move_count;
  }

 private:
  struct Candidate {
    /// Lower is better.
    std::tuple<bool, size_t, int, int, int> cost;
    const pb::TabletRecord* tablet;
    ServerLoad* target;
  };

  int get_replica_count(const ServerLoad* server) const {
    return server->get_table_counts(table_id_).replica_count;
  }
  bool has_excess(const ServerLoad* server) const { return get_replica_count(server) > max_count_; }

  std::optional<Candidate> find_candidate(const ServerLoad& source) {
    const auto is_busy = load_.make_copy_limit_test(options_.max_copies_per_server);
    std::vector<ServerLoad*> targets = servers_;
    std::erase_if(targets, [&](const ServerLoad* server) {
      return get_replica_count(server) >= mean_count_ || is_busy(server) ||
             compute_disk_pressure(*server) > 0;
    });
    std::optional<Candidate> best;
    bool has_movable_tablet = false;
    for (const TabletId tablet_id : source.tablet_ids) {
      const pb::TabletRecord* tablet = find_movable_tablet_(tablet_id);
      if (tablet == nullptr || tablet->table_id() != table_id_.value) continue;
      has_movable_tablet = true;
      const ServerList staying = exclude_server(load_.list_voters(tablet->membership()), source);
      // The other voters with an excess will probably move too.
      ServerList lasting;
      std::ranges::remove_copy_if(staying, std::back_inserter(lasting),
                                  [this](const ServerLoad* server) { return has_excess(server); });
      const int conflict_count = count_domain_conflicts(source, staying);
      for (ServerLoad* target : targets) {
        if (std::ranges::contains(staying, target) ||
            count_domain_conflicts(*target, staying) > conflict_count ||
            count_broken_links(*target, staying) > 0 ||
            !target->has_capacity(load_.get_tablet_view(*tablet), CopyPurpose::kBalance)) {
          continue;
        }
        const int target_count = get_replica_count(target);
        const std::tuple cost(target_count + 1 > mean_count_, lasting.size(),
                              count_new_peers(*target, lasting), target_count,
                              target->total.replica_count);
        if (!best || cost < best->cost) best = {cost, tablet, target};
      }
    }
    if (!best && has_movable_tablet) blocked_rack_indexes_.insert(source.rack_index);
    return best;
  }

  ClusterLoad& load_;
  const TableId table_id_;
  const MovableTabletFinder& find_movable_tablet_;
  const MasterOptions& options_;
  const std::vector<ServerLoad*> servers_;
  double mean_count_ = 0;
  int max_count_ = 0;
  /// A small rack's servers all have an excess, and one search suffices to find that it must stay.
  std::set<uint32_t> blocked_rack_indexes_;
};

}  // namespace

size_t plan_spread_moves(ClusterLoad& load, TableId table_id,
                         const MovableTabletFinder& find_movable_tablet,
                         const MasterOptions& options, PlannedMoves& moves) {
  return TableSpreader(load, table_id, find_movable_tablet, options).plan_moves(moves);
}

}  // namespace nyala
