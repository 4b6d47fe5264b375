#include "master/placement/change_tracker.h"

#include <algorithm>

#include "master/catalog/table_change.h"
#include "master/placement/cluster_load.h"

namespace nyala {
namespace {

/// Returns the flags of each server on which a pass's decisions depend.
std::vector<uint32_t> list_server_states(const Catalog& catalog, const ClusterView& view) {
  ClusterLoad load(catalog, view, view.get_options(), ClusterLoad::Scope::kServers);
  std::vector<uint32_t> states;
  for (const ServerLoad& server : load.get_servers()) {
    uint32_t& state = states.emplace_back(server.record->mode());
    for (const bool flag :
         {server.is_live, server.is_newly_live, server.has_successor(), server.has_failed,
          server.awaits_rack, server.is_stalled, server.is_disk_full, server.rejects_replicas,
          server.capacity.is_memory_full(), server.unreachable_ids.empty(),
          view.list_unreachable_peers(server.server_id, ClusterView::kLinkSetupTime).empty()}) {
      state = 2 * state + flag;
    }
  }
  return states;
}

/// True if the tablet is deleted everywhere, or runs on exactly its recorded voters.
bool is_tablet_settled(const Catalog& catalog, const ClusterView& view, TabletId tablet_id) {
  const TabletView& tablet_view = view.get_tablet(tablet_id);
  if (catalog.is_id_retired(tablet_id)) {
    return std::ranges::all_of(tablet_view.replicas, [](const ReplicaView& replica) {
      return replica.state == pb::REPLICA_STATE_DROPPED;
    });
  }
  const auto entry = catalog.get_tablets().find(tablet_id);
  if (entry == catalog.get_tablets().end() || entry->second.is_dropped()) return false;
  const pb::TabletRecord& tablet = entry->second;
  const pb::TableDefinition& table = catalog.get_tables().at({tablet.table_id()}).definition();
  const auto is_current_voter = [&](const pb::Member& member) {
    const ServerId server_id{member.server_id()};
    return !member.is_learner() && view.is_replica_current(tablet_view, server_id) &&
           !tablet_view.find_replica(server_id)->is_waiting;
  };
  const auto& members = tablet.membership().members();
  const ReplicaView* leader = view.find_leader(tablet_view);
  return leader != nullptr && leader->schema_version == get_schema_version(table) &&
         leader->split_state == pb::SPLIT_STATE_IDLE &&
         !is_membership_newer(tablet_view.newest_membership, tablet_view.recovery_epoch, tablet) &&
         std::cmp_equal(members.size(), table.replication_factor()) &&
         std::cmp_equal(members.size(), tablet_view.replicas.size()) &&
         std::ranges::all_of(members, is_current_voter);
}

}  // namespace

void ChangeTracker::record_report(TabletId tablet_id, MonotonicTime now) {
  if (settled_server_states_) report_times_.try_emplace(tablet_id, now);
}

void ChangeTracker::record_full_pass(const Catalog& catalog, const ClusterView& view,
                                     bool is_settled) {
  full_pass_time_ = view.get_time();
  report_times_.clear();
  settled_server_states_.reset();
  if (is_settled && catalog.get_tablets().size() > kMinTabletCount) {
    settled_server_states_ = list_server_states(catalog, view);
  }
}

bool ChangeTracker::needs_full_pass(const Catalog& catalog, const ClusterView& view,
                                    Duration settling_timeout) {
  const auto tablet_count = static_cast<int64_t>(catalog.get_tablets().size());
  const Duration period = std::min(kPassPeriodPerTablet * tablet_count, kMaxPassPeriod);
  if (!settled_server_states_ || view.get_time() - full_pass_time_ >= period ||
      *settled_server_states_ != list_server_states(catalog, view)) {
    return true;
  }
  // The drop command for a tablet can be lost before any replica has reported its effect.
  for (const TabletId tablet_id : catalog.get_dropped_tablet_ids()) {
    if (!catalog.get_tablets().at(tablet_id).is_split()) record_report(tablet_id, view.get_time());
  }
  std::erase_if(report_times_,
                [&](const auto& entry) { return is_tablet_settled(catalog, view, entry.first); });
  return std::ranges::any_of(report_times_ | std::views::values, [&](MonotonicTime report_time) {
    return view.get_time() - report_time >= settling_timeout;
  });
}

}  // namespace nyala
