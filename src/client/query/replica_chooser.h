// Chooses the replicas that a query reads, and learns from the failures of its attempts.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/query/table_placement.h"
#include "client/routing/router.h"
#include "client/scan.h"
#include "exec/query/query_plan.h"

namespace nyala::client_internal {

struct Context;

/// Prefers a tablet's leader. A large table instead follows the leaders of the query's largest one
/// where it has replicas beside them, so that a join on their hashed columns moves no rows.
class ReplicaChooser {
 public:
  /// The arguments must outlive it.
  ReplicaChooser(Context& context, const std::vector<TableHandle>& tables, const QueryPlan& plan,
                 const Snapshot& snapshot);

  /// Fixes the newest routes for the next attempt, and returns their tables.
  std::vector<TableHandle> start_attempt();
  Result<TablePlacement> place_table(const TableNode& node);

  /// The servers of this attempt's placements.
  const std::set<ServerIndex>& get_servers() const { return used_servers_; }
  RemoteServer& get_server(ServerIndex index) const { return *servers_.at(index); }

  void record_server_failure(RemoteServer& server, const Error& error, Duration failure_duration);
  /// Returns the error that ends the query, unless another attempt may succeed.
  Result<void> record_tablet_failure(RemoteServer& server, const TabletError& failure,
                                     Duration failure_duration);

 private:
  RemoteServer& choose_replica(const RemoteTablet& tablet, const RemoteServer* preferred) const;
  /// Returns the server that reads the last tablet of the largest table with the hash `first_hash`.
  const RemoteServer* find_partner(uint64_t first_hash) const;

  Context& context_;
  const std::vector<TableHandle>& tables_;
  const Snapshot& snapshot_;
  /// By table: the greatest estimate of its nodes.
  std::vector<double> row_counts_;
  size_t largest_table_index_ = 0;

  std::vector<RoutesHandle> routes_;
  std::map<TabletId, RemoteTablet*> placed_tablets_;
  std::set<ServerIndex> used_servers_;
  std::map<ServerIndex, RemoteServer*> servers_;

  std::map<ServerIndex, uint32_t> server_failure_counts_;
  std::map<std::pair<TabletId, ServerIndex>, uint32_t> replica_failure_counts_;
  std::map<TabletId, std::set<ServerIndex>> too_old_replicas_;
};

}  // namespace nyala::client_internal
