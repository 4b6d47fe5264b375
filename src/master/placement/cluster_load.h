// The tablet servers with the replicas assigned to them: the input of placement, repair and
// balancing. It is computed for one pass, and updated with the decisions of that pass.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <span>
#include <vector>

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"
#include "master/placement/capacity.h"
#include "master/placement/replica_index.h"

namespace nyala {

struct ServerLoad {
  ServerId server_id;
  const pb::ServerRecord* record = nullptr;
  /// Equal for the servers of one rack and of one machine.
  uint32_t rack_index = 0;
  uint32_t host_index = 0;
  bool is_live = false;
  /// It has been live for less than MasterOptions::balance_delay.
  bool is_newly_live = false;
  /// Another identity has reported from its address since, as after a change of the disk.
  bool has_lost_address = false;
  /// Its replicas must be replaced: it has been unresponsive beyond the grace period, or it has a
  /// successor and nobody reaches it.
  bool has_failed = false;
  /// It has failed, but its replicas are not replaced yet, because its whole rack is down or has
  /// just begun to return.
  bool awaits_rack = false;
  /// Its replicas must be replaced although it is live: see ClusterView::is_server_stalled.
  bool is_stalled = false;
  /// See ServerView::is_slow.
  bool is_slow = false;
  bool is_disk_full = false;
  /// It is live, and its disk is too full to create a replica.
  bool rejects_replicas = false;
  /// All its disks have failed or are hung. They report no free space, so it rejects replicas too.
  bool lacks_working_disk = false;
  ProjectedCapacity capacity;
  /// Set by choose_repair_target. See pb::ServerStatus.
  std::string_view exhausted_resource;
  /// It has the address of a replaced server that a tablet needs for its majority. It may run on an
  /// empty mount point, whose replicas disappear when the disk is mounted.
  bool is_provisional = false;
  ReplicaCounts total;
  ResourceUsage usage;
  /// The size of its replicas, and the free space that further ones can take.
  double disk_capacity_bytes = 0;
  absl::btree_map<TableId, ReplicaCounts> tables;
  uint32_t incoming_copy_count = 0;
  /// The servers with which it shares a tablet.
  absl::btree_set<ServerId> peer_ids;
  /// The servers to which it has had no direct link for the grace period.
  absl::btree_set<ServerId> unreachable_ids;
  std::vector<TabletId> tablet_ids;
  /// In the order of tablet_ids.
  std::vector<ResourceUsage> tablet_usages;

  /// No proof that it has stopped: the successor may have a copy of its disk or its configuration.
  bool has_successor() const { return record->is_replaced() || has_lost_address; }
  bool is_active() const {
    return record->mode() == pb::SERVER_MODE_ACTIVE && !has_failed && !is_stalled;
  }
  /// True if it may be given replicas and leaderships.
  bool is_assignable() const {
    return is_live && is_active() && !is_disk_full && !has_lost_address;
  }
  /// True if its replicas do not count towards the replication factor.
  bool is_leaving() const {
    return has_failed || is_stalled || record->mode() == pb::SERVER_MODE_DECOMMISSIONING;
  }
  bool has_capacity(const TabletView& tablet, CopyPurpose purpose) const {
    return capacity.find_exhausted_resource(tablet, purpose).empty();
  }
  ReplicaCounts get_table_counts(TableId table_id) const;
  void add_replicas(TableId table_id, const TabletView& tablet, int count);
  void add_leaders(TableId table_id, int count);
  pb::Member make_member() const;
};

using ServerList = absl::InlinedVector<ServerLoad*, 4>;

class ClusterLoad {
 public:
  /// kServers leaves every count at zero, and costs nothing per tablet unless a server was
  /// replaced.
  enum class Scope : uint8_t { kServers, kServersAndTablets };

  /// Refers to `catalog` and `view`, and is invalid once `catalog` changes.
  ClusterLoad(const Catalog& catalog, const ClusterView& view, const MasterOptions& options,
              Scope scope = Scope::kServersAndTablets);

  /// Ordered by server ID.
  std::span<ServerLoad> get_servers() { return servers_; }
  /// A server that the catalog does not know has failed.
  ServerLoad& get_server(ServerId server_id);
  const TabletView& get_tablet_view(const pb::TabletRecord& tablet) const {
    return view_.get_tablet({tablet.tablet_id()});
  }
  ServerList list_voters(const pb::Membership& membership);
  std::vector<ServerLoad*> list_assignable_servers();
  /// Returns a test, valid until a copy is added, for a server that may receive no further copy.
  /// The servers of one machine share its disks and its link, and so have a limit together too.
  std::function<bool(const ServerLoad*)> make_copy_limit_test(uint32_t max_copies_per_server) const;
  /// Completes a load with Scope::kServers.
  void set_replicas(const ReplicaIndex& index);
  /// Counts a tablet that has no replicas yet.
  void add_tablet(TableId table_id, const pb::Membership& membership);
  /// Stops counting the replica of `tablet` that `source` is about to lose.
  void remove_replica(const pb::TabletRecord& tablet, ServerLoad& source) const {
    source.add_replicas({tablet.table_id()}, get_tablet_view(tablet), -1);
  }
  /// Counts a copy of `tablet` to `target`, which is not yet a member. It replaces `source_id`.
  void add_copy(const pb::TabletRecord& tablet, ServerId source_id, ServerLoad& target);

 private:
  void mark_provisional_servers(const Catalog& catalog);
  void mark_rack_outages(const MasterOptions& options);

  const ClusterView& view_;
  std::vector<ServerLoad> servers_;
  absl::flat_hash_map<ServerId, size_t> indexes_;
  std::map<ServerId, ServerLoad> unknown_servers_;
};

/// Returns 0 if `candidate` shares no failure domain with `members`. A shared machine counts for
/// more than any number of shared racks, and a rack or machine with a majority of `voter_count`
/// voters for more than both.
int count_domain_conflicts(const ServerLoad& candidate, const ServerList& members,
                           size_t voter_count);
/// For a `candidate` that completes the voters.
inline int count_domain_conflicts(const ServerLoad& candidate, const ServerList& members) {
  return count_domain_conflicts(candidate, members, members.size() + 1);
}
/// Returns the number of `members` that `candidate` cannot reach directly.
int count_broken_links(const ServerLoad& candidate, const ServerList& members);
/// Returns the number of `members` that are not yet Raft peers of `candidate`.
int count_new_peers(const ServerLoad& candidate, const ServerList& members);
ServerList exclude_server(ServerList servers, const ServerLoad& excluded);

}  // namespace nyala
