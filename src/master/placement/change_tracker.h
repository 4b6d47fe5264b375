// Selects the tablets that a pass examines. Sans-IO.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>

#include "master/placement/cluster_load.h"

namespace nyala {

struct TabletSelection {
  bool contains_id(TabletId tablet_id) const { return id_set.contains(tablet_id); }

  /// Ascending. The catalog may lack some.
  std::vector<TabletId> tablet_ids;
  absl::flat_hash_set<TabletId> id_set;
  /// Those of the tablets, in the order of their IDs.
  std::vector<const pb::TableRecord*> tables;
  /// False if no server has changed, and only an unfinished sweep has selected tablets.
  bool may_affect_balance = false;
};

/// A tablet is selected after a report of it, or a change of its table or of one of its servers,
/// and then until it is settled. A *sweep* also selects all tablets in turn, so a change that is
/// not tracked, such as one of a size, is only delayed.
class ChangeTracker {
 public:
  static constexpr Duration kMaxSweepDuration = std::chrono::seconds(30);

  /// These three add to the next selection.
  void add_all_tablets() { selects_all_ = true; }
  void add_table(TableId table_id) { table_ids_.insert(table_id); }
  void add_tablet(TabletId tablet_id) { tablet_ids_.push_back(tablet_id); }

  /// `load` needs only the servers. `index` is that of the previous pass.
  TabletSelection select_tablets(const Catalog& catalog, ClusterView& view, ClusterLoad& load,
                                 const ReplicaIndex& index);

 private:
  /// What the decisions about a server's tablets and their health depend on.
  struct ServerState {
    bool operator==(const ServerState&) const = default;

    uint32_t flags = 0;
    absl::btree_set<ServerId> unreachable_ids;
    /// Includes the peers that have died, but still count as live.
    std::vector<ServerId> disconnected_ids;
  };

  static ServerState get_server_state(const ClusterView& view, const ServerLoad& server);
  void add_changed_tables(const Catalog& catalog);
  /// Returns true if a server has changed.
  bool add_changed_servers(const ClusterView& view, ClusterLoad& load, const ReplicaIndex& index);
  /// Returns true if the sweep has reached the last tablet.
  bool continue_sweep(const Catalog& catalog, const ClusterView& view);

  bool selects_all_ = true;
  std::set<TableId> table_ids_;
  /// May have duplicates.
  std::vector<TabletId> tablet_ids_;
  /// These three are as of the last selection.
  uint64_t catalog_version_ = 0;
  absl::flat_hash_map<TableId, uint32_t> table_versions_;
  absl::flat_hash_map<ServerId, ServerState> server_states_;
  /// The sweep has selected the tablets that were due by this time, up to this ID.
  MonotonicTime sweep_time_;
  TabletId last_swept_id_;
};

/// True if the tablet is deleted everywhere, or runs on exactly its recorded voters.
bool is_tablet_settled(const Catalog& catalog, const ClusterView& view, TabletId tablet_id);

}  // namespace nyala
