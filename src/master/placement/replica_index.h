// The replicas of each server and their sums, which outlast a pass. Sans-IO.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"

namespace nyala {

struct ReplicaCounts {
  int replica_count = 0;
  /// Counts preferred leaders, to which leadership returns by itself.
  int leader_count = 0;
};

/// Covers the tablets that a range lists, each as of its last update_tablet.
class ReplicaIndex {
 public:
  struct ServerReplicas {
    ReplicaCounts total;
    absl::btree_map<TableId, ReplicaCounts> tables;
    ResourceUsage usage;
    /// Includes removed replicas, which take their space until they are deleted.
    int64_t stored_bytes = 0;
    /// Of the replicas that are yet to be copied.
    int64_t missing_bytes = 0;
    /// Once those are copied.
    int64_t pinned_bytes = 0;
    int learner_count = 0;
    /// The number of tablets that it shares with each other server.
    absl::btree_map<ServerId, int> peer_counts;
    /// Ascending.
    std::vector<TabletId> tablet_ids;
    /// In the order of tablet_ids.
    std::vector<ResourceUsage> tablet_usages;
  };

  /// Accepts any ID. Its cost does not depend on the other servers' tablets.
  void update_tablet(const Catalog& catalog, const ClusterView& view, TabletId tablet_id);

  const IndexedMap<ServerId, ServerReplicas>& get_servers() const { return servers_; }
  size_t get_tablet_count() const { return tablets_.size(); }

 private:
  struct CountedMember {
    ServerId server_id;
    bool is_learner = false;
    bool has_data = false;
  };

  /// What a tablet has added to the sums.
  struct CountedTablet {
    TableId table_id;
    ServerId preferred_leader;
    absl::InlinedVector<CountedMember, 4> members;
    /// The servers that have reported data.
    absl::InlinedVector<ServerId, 4> storing_ids;
    ResourceUsage usage;
    uint64_t disk_bytes = 0;
    uint64_t pinned_bytes = 0;
  };

  /// `sign` is 1 to add the tablet, and -1 to remove it.
  void count_tablet(TabletId tablet_id, const CountedTablet& tablet, int sign);

  IndexedMap<ServerId, ServerReplicas> servers_;
  absl::flat_hash_map<TabletId, CountedTablet> tablets_;
};

}  // namespace nyala
