#include "master/placement/move_rules.h"

#include <algorithm>
#include <cmath>

#include "master/placement/balance_potential.h"

namespace nyala {
namespace {

/// With only 4, the write rates of 600 servers with skewed tables stay 36% above their mean.
constexpr size_t kMaxExtraPeerCount = 8;
/// A table's replicas on one server may differ from their mean by this fraction, rounded outwards.
constexpr double kTableSpreadTolerance = 0.25;

}  // namespace

int get_max_table_replica_count(double mean_count) {
  return static_cast<int>(std::ceil((1 + kTableSpreadTolerance) * mean_count));
}

std::optional<ServerList> MoveRules::find_staying_voters(const pb::TabletRecord& tablet,
                                                         const ServerLoad& source,
                                                         const ServerLoad& target) const {
  if (find_member(tablet.membership(), target.server_id)) return std::nullopt;
  ServerList staying = exclude_server(load_.list_voters(tablet.membership()), source);
  if (count_domain_conflicts(target, staying) > count_domain_conflicts(source, staying) ||
      count_broken_links(target, staying) > 0) {
    return std::nullopt;
  }
  return staying;
}

bool MoveRules::concentrates_table(TableId table_id, const ServerLoad& source,
                                   const ServerLoad& target) {
  const int source_count = source.get_table_counts(table_id).replica_count;
  const int target_count = target.get_table_counts(table_id).replica_count;
  if (source_count > target_count) return false;
  const double mean_count = get_mean_replica_count(table_id);
  // A full disk is worse than a slower scan.
  const bool may_leave = compute_disk_pressure(source) > 0 ||
                         source_count > std::floor((1 - kTableSpreadTolerance) * mean_count);
  return !may_leave || target_count >= get_max_table_replica_count(mean_count);
}

bool MoveRules::exceeds_peer_limit(const ServerLoad& target, const ServerList& staying) const {
  const size_t max_peer_count = options_.copyset_width + kMaxExtraPeerCount;
  size_t target_peer_count = target.peer_ids.size();
  return std::ranges::any_of(staying, [&](const ServerLoad* peer) {
    return !target.peer_ids.contains(peer->server_id) &&
           (peer->peer_ids.size() >= max_peer_count || ++target_peer_count > max_peer_count);
  });
}

double MoveRules::get_mean_replica_count(TableId table_id) {
  const auto [entry, is_new] = mean_replica_counts_.try_emplace(table_id);
  if (!is_new) return entry->second;
  for (const ServerLoad* server : assignable_servers_) {
    entry->second += server->get_table_counts(table_id).replica_count;
  }
  return entry->second /= static_cast<double>(assignable_servers_.size());
}

}  // namespace nyala
