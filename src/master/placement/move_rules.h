// What no optional move of a replica may worsen. Sans-IO.
#pragma once

#include <optional>

#include "master/placement/cluster_load.h"

namespace nyala {

/// No balancing move gives a server more replicas of a table that has `mean_count` per server.
int get_max_table_replica_count(double mean_count);

/// Refers to `load`, and lives for one pass.
class MoveRules {
 public:
  MoveRules(ClusterLoad& load, const MasterOptions& options)
      : load_(load), options_(options), assignable_servers_(load.list_assignable_servers()) {}

  /// Returns the voters of `tablet` without `source`, or nothing if `target` is a member, is in a
  /// worse rack or machine, or cannot reach one of them.
  std::optional<ServerList> find_staying_voters(const pb::TabletRecord& tablet,
                                                const ServerLoad& source,
                                                const ServerLoad& target) const;
  /// True if the move would take the table's replicas on either server too far from their mean.
  bool concentrates_table(TableId table_id, const ServerLoad& source, const ServerLoad& target);
  bool exceeds_peer_limit(const ServerLoad& target, const ServerList& staying) const;

 private:
  double get_mean_replica_count(TableId table_id);

  ClusterLoad& load_;
  const MasterOptions& options_;
  const std::vector<ServerLoad*> assignable_servers_;
  absl::flat_hash_map<TableId, double> mean_replica_counts_;
};

}  // namespace nyala
