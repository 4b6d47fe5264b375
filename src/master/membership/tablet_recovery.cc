#include "master/membership/tablet_recovery.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "master/catalog/removed_producers.h"
#include "master/membership/former_tablets.h"
#include "master/membership/unlisted_tablets.h"
#include "master/placement/timestamp_placement.h"
#include "master/split/split_planner.h"
#include "protocol/fence_record.h"
#include "raft/recovery_epoch.h"

namespace nyala {
namespace {

/// Recovered masters skip the recovery epochs that missed recoveries of a tablet may have used.
constexpr uint64_t kEpochsPerMasterRecovery = 1000;

/// Returns the healthy member with the most advanced log, or null.
const ReplicaView* find_survivor(const ClusterView& view, const TabletView& tablet_view,
                                 const pb::Membership& membership) {
  const ReplicaView* survivor = nullptr;
  for (const pb::Member& member : membership.members()) {
    if (!view.is_replica_healthy(tablet_view, {member.server_id()})) continue;
    const ReplicaView* replica = tablet_view.find_replica({member.server_id()});
    if (survivor == nullptr || std::tie(replica->last_term, replica->last_index) >
                                   std::tie(survivor->last_term, survivor->last_index)) {
      survivor = replica;
    }
  }
  return survivor;
}

/// A dropped tablet justifies giving up only the disks of replaced or decommissioned servers.
bool blocks_deletion(const ServerLoad* voter) {
  return voter->has_failed && !is_server_abandoned(*voter->record) &&
         (voter->record->is_replaced() || voter->record->mode() == pb::SERVER_MODE_DECOMMISSIONING);
}

using ServerPredicate = bool (*)(const ServerLoad*);

bool has_failed(const ServerLoad* server) { return server->has_failed; }
bool is_down(const ServerLoad* server) { return !server->is_live; }

bool lacks_live_majority(const ServerList& voters) {
  return !voters.empty() && 2 * std::ranges::count_if(voters, is_down) >= std::ssize(voters);
}

class RecoveryPlanner {
 public:
  RecoveryPlanner(const Catalog& catalog, const ClusterView& view, const MasterOptions& options)
      : catalog_(catalog), view_(view), load_(catalog, view, options) {}

  RecoveryPlan make_plan() && {
    plan_.adoption = plan_adoption(catalog_, view_, load_, plan_.description);
    for (const auto& [tablet_id, tablet] : catalog_.get_tablets()) {
      if (!plan_.adoption.replaced_ids.contains(tablet_id)) plan_tablet(tablet);
    }
    for (const TabletId tablet_id : plan_.adoption.restarted_ids) {
      pb::TabletRecord tablet = make_reported_record(view_, tablet_id);
      // As in a listed record, the epoch of a running restart does not count yet.
      tablet.clear_recovery_epoch();
      plan_tablet(tablet);
    }
    for (const auto& [table_id, table] : catalog_.get_tables()) {
      plan_unreported_tablets(table);
      if (lost_table_ids_.contains(table_id)) plan_table_before_rewrite(table);
      if (has_lost_records(table.removed_producers(), view_.get_timestamp()))
        plan_.description.add_lost_record_tables(table.definition().name());
    }
    plan_timestamp_tablet(has_failed);
    plan_.description.set_is_timestamp_tablet_unavailable(has_lost_timestamp_majority(is_down));
    return finish_plan();
  }

  Result<RecoveryPlan> make_replacement_plan() && {
    plan_.description.set_replaces_timestamp_voters(true);
    plan_timestamp_tablet(is_down);
    if (plan_.abandonment.ByteSizeLong() == 0) return finish_plan();
    // A live majority ignores its other replicas once it has adopted the new timestamp tablet.
    for (const pb::TabletRecord& tablet : catalog_.get_tablets() | std::views::values) {
      if (!tablet.keeper_ids().empty() ||
          !lacks_live_majority(load_.list_voters(tablet.membership())))
        continue;
      return make_error(ErrorCode::kConflict,
                        "nothing was changed: tablet {} has no live majority either. Start its "
                        "servers, or see `nyala recover`",
                        tablet.tablet_id());
    }
    return finish_plan();
  }

 private:
  RecoveryPlan finish_plan() {
    plan_.abandonment.mutable_server_ids()->Add(abandoned_ids_.begin(), abandoned_ids_.end());
    for (const pb::Member& member : unknown_servers_) {
      if (abandoned_ids_.contains(member.server_id()) ||
          std::ranges::contains(plan_.abandonment.lost_server_ids(), member.server_id())) {
        *plan_.abandonment.add_unknown_servers() = member;
      }
    }
    return std::move(plan_);
  }

  void describe_lost_server(const ServerLoad& lost, const pb::Membership& membership) {
    if (!described_ids_.insert(lost.server_id).second) return;
    pb::RecoverTabletsResponse::LostServer& server = *plan_.description.add_lost_servers();
    server.set_address(lost.record->address());
    if (!catalog_.get_servers().contains(lost.server_id)) {
      unknown_servers_.push_back(*find_member(membership, lost.server_id));
      server.set_address(unknown_servers_.back().address());
    }
    server.set_has_successor(lost.has_successor() ||
                             std::ranges::any_of(load_.get_servers(), [&](const ServerLoad& other) {
                               return other.is_live && other.record->address() == server.address();
                             }));
  }

  /// True if a dropped tablet has no majority without its failed replicas and servers.
  bool awaits_failed_replicas(const pb::TabletRecord& tablet, const ServerList& voters) const {
    const TabletView& tablet_view = view_.get_tablet({tablet.tablet_id()});
    const size_t failed_count = std::ranges::count_if(voters, [&](const ServerLoad* voter) {
      if (!voter->is_live) return voter->has_failed;
      const ReplicaView* replica = tablet_view.find_replica(voter->server_id);
      return replica != nullptr && replica->state == pb::REPLICA_STATE_FAILED;
    });
    return 2 * failed_count >= voters.size() && view_.find_leader(tablet_view) == nullptr &&
           !catalog_.is_tablet_undrained({tablet.tablet_id()});
  }

  void plan_tablet(const pb::TabletRecord& tablet) {
    // No DDL waits for it.
    if (!tablet.keeper_ids().empty()) return;
    const ServerList voters = load_.list_voters(tablet.membership());
    const size_t failed_count = std::ranges::count_if(voters, &ServerLoad::has_failed);
    const TabletView& tablet_view = view_.get_tablet({tablet.tablet_id()});
    // The successor of a planned split need not exist.
    if (tablet.parent_id() != 0 && !tablet.is_dropped() && tablet_view.replicas.empty()) return;
    if (has_needed_parent_replica(catalog_, view_, tablet, voters)) {
      // The successors have greater IDs, and so are planned later.
      for (const TabletId successor_id : list_successor_ids(tablet))
        parents_[successor_id] = &tablet;
      return;
    }
    if (tablet.is_dropped() && 2 * failed_count < voters.size() &&
        awaits_failed_replicas(tablet, voters)) {
      plan_.abandonment.add_undrained_tablet_ids(tablet.tablet_id());
      pb::RecoverTabletsResponse::Tablet& entry = *plan_.description.add_tablets();
      entry.set_tablet_id(tablet.tablet_id());
      return entry.set_is_dropped(true);
    }
    // Its missed members may have returned since, and discarded their replicas.
    const bool is_interrupted =
        std::max(tablet.recovery_epoch(), tablet_view.recovery_epoch) <
        get_tablet_fence(catalog_.get_fence(), {tablet.tablet_id()}).recovery_epoch();
    if (voters.empty() || view_.find_leader(tablet_view) != nullptr) return;
    if (2 * failed_count < voters.size() && !is_interrupted) {
      if (!tablet.is_dropped() && lacks_live_majority(voters)) {
        plan_.description.set_unavailable_tablet_count(
            plan_.description.unavailable_tablet_count() + 1);
      }
      return;
    }
    if (tablet.is_dropped() && std::ranges::none_of(voters, blocks_deletion)) return;
    for (const ServerLoad* voter : voters) {
      if (voter->has_failed) describe_lost_server(*voter, tablet.membership());
    }
    pb::RecoverTabletsResponse::Tablet& entry = *plan_.description.add_tablets();
    entry.set_tablet_id(tablet.tablet_id());
    if (tablet.is_dropped()) {
      entry.set_is_dropped(true);
      for (const ServerLoad* voter : voters) {
        if (blocks_deletion(voter)) abandoned_ids_.insert(voter->server_id.value);
      }
      return;
    }
    if (tablet.table_id() != 0)
      entry.set_table_name(catalog_.get_tables().at({tablet.table_id()}).definition().name());
    lost_table_ids_.insert({tablet.table_id()});
    const auto awaited = std::ranges::find_if(voters, [&](const ServerLoad* voter) {
      if (!voter->is_live) return !voter->has_failed;
      const ReplicaView* replica = tablet_view.find_replica(voter->server_id);
      return replica != nullptr && replica->state == pb::REPLICA_STATE_OPENING;
    });
    if (awaited != voters.end()) {
      const std::string& address = (*awaited)->record->address();
      return is_creating_successor(**awaited, tablet) ? entry.set_survivor_address(address)
                                                      : entry.set_awaited_address(address);
    }
    const ReplicaView* survivor = find_survivor(view_, tablet_view, tablet.membership());
    if (survivor == nullptr) return plan_parent_restart(tablet, entry);
    entry.set_survivor_address(load_.get_server(survivor->server_id).record->address());
    abandon_failed_voters(tablet);
    if (!is_restart_running(tablet, *survivor)) plan_restart(tablet, *survivor);
  }

  /// True if `survivor` has been restarted, and has yet to report its leadership. The fence of
  /// another restart would stop it.
  bool is_restart_running(const pb::TabletRecord& tablet, const ReplicaView& survivor) const {
    const TabletId tablet_id{tablet.tablet_id()};
    const uint64_t fence_epoch = get_tablet_fence(catalog_.get_fence(), tablet_id).recovery_epoch();
    const uint64_t survivor_epoch = get_recovery_epoch(survivor.last_term);
    if (fence_epoch == 0 || survivor_epoch < fence_epoch ||
        survivor_epoch <= tablet.recovery_epoch()) {
      return false;
    }
    // It reports the earlier membership until it has committed the one without the other voters.
    const auto& members = view_.get_tablet(tablet_id).newest_membership.members();
    return !survivor.is_membership_latest ||
           (members.size() == 1 && members[0].server_id() == survivor.server_id.value);
  }

  bool is_creating_successor(const ServerLoad& server, const pb::TabletRecord& successor) const {
    const auto parent = parents_.find({successor.tablet_id()});
    if (!server.is_live || parent == parents_.end()) return false;
    const ReplicaView* replica =
        view_.get_tablet({parent->second->tablet_id()}).find_replica(server.server_id);
    return replica != nullptr && replica->split_state == pb::SPLIT_STATE_SPLIT;
  }

  void abandon_failed_voters(const pb::TabletRecord& tablet) {
    for (const ServerLoad* voter : load_.list_voters(tablet.membership())) {
      if (!voter->has_failed) continue;
      describe_lost_server(*voter, tablet.membership());
      abandoned_ids_.insert(voter->server_id.value);
    }
  }

  /// True if the listed tablet has lost its majority, and no other replica of it can run.
  bool is_tablet_lost(TabletId tablet_id) {
    const auto tablet = catalog_.get_tablets().find(tablet_id);
    if (tablet == catalog_.get_tablets().end() || tablet->second.is_dropped()) return false;
    const pb::Membership& membership = tablet->second.membership();
    const ServerList voters = load_.list_voters(membership);
    return 2 * std::ranges::count_if(voters, &ServerLoad::has_failed) >= std::ssize(voters) &&
           std::ranges::all_of(
               voters, [](const auto* voter) { return voter->is_live || voter->has_failed; }) &&
           find_survivor(view_, view_.get_tablet(tablet_id), membership) == nullptr;
  }

  /// A server that has missed the split of `successor`'s parent has the rows in that parent. It is
  /// restarted and splits again. The operator's repeated request then restarts the successors.
  void plan_parent_restart(const pb::TabletRecord& successor,
                           pb::RecoverTabletsResponse::Tablet& entry) {
    const auto found = parents_.find({successor.tablet_id()});
    if (found == parents_.end()) return;
    const pb::TabletRecord& parent = *found->second;
    const TabletView& parent_view = view_.get_tablet({parent.tablet_id()});
    const ReplicaView* survivor = find_survivor(view_, parent_view, parent.membership());
    if (survivor == nullptr || !is_tablet_lost({successor.tablet_id()})) return;
    const pb::Member* member = find_member(successor.membership(), survivor->server_id);
    const ReplicaView* replica =
        view_.get_tablet({successor.tablet_id()}).find_replica(survivor->server_id);
    if (member == nullptr || member->is_learner() ||
        (replica != nullptr && replica->membership_index))
      return;
    entry.set_survivor_address(load_.get_server(survivor->server_id).record->address());
    abandon_failed_voters(successor);
    if (survivor->split_state == pb::SPLIT_STATE_SPLIT ||
        view_.find_leader(parent_view) != nullptr ||
        plan_.commands.contains({parent.tablet_id()})) {
      return;
    }
    abandon_failed_voters(parent);
    plan_restart(parent, *survivor, kParentRecoveryEpoch);
  }

  void plan_table_before_rewrite(const pb::TableRecord& table) {
    auto former = plan_former_table(catalog_, view_, table);
    if (!former) return;
    pb::RecoverTabletsResponse::FormerTable& entry = *plan_.description.add_former_tables();
    entry.set_table_name(table.definition().name());
    entry.set_recovered_name(former->creation().request().changes(0).table_name());
    *plan_.abandonment.add_former_tables() = *std::move(former);
  }

  /// The tablets get new IDs. The fence stops their former groups, if those exist.
  void plan_unreported_tablets(const pb::TableRecord& table) {
    if (table.definition().is_staged()) return;
    for (const pb::RangeRecord& range : table.ranges()) {
      for (const TabletId tablet_id : list_unreported_tablets(catalog_, view_, range)) {
        pb::RecoverTabletsResponse::Tablet& entry = *plan_.description.add_tablets();
        entry.set_tablet_id(tablet_id.value);
        entry.set_table_name(table.definition().name());
        entry.set_is_unreported(true);
        for (const ServerLoad& server : load_.get_servers()) {
          if (!server.is_live && is_server_permanent(*server.record))
            entry.set_awaited_address(server.record->address());
        }
        if (!entry.awaited_address().empty()) continue;
        plan_.abandonment.add_unreported_tablet_ids(tablet_id.value);
        pb::FenceRecord::Tablet& fence = *plan_.abandonment.add_fenced_tablets();
        fence.set_tablet_id(tablet_id.value);
        fence.set_recovery_epoch(UINT64_MAX);
      }
    }
  }

  void plan_restart(const pb::TabletRecord& tablet, const ReplicaView& survivor,
                    uint64_t min_recovery_epoch = 0) {
    pb::TabletRecord& reset = *plan_.abandonment.add_tablets();
    reset.set_tablet_id(tablet.tablet_id());
    reset.mutable_membership()->set_index(survivor.last_index.value);
    reset.set_recovery_epoch(get_recovery_epoch(survivor.last_term));
    PlannedCommand& planned = plan_.commands[{tablet.tablet_id()}] = {survivor.server_id};
    planned.command.set_tablet_id(tablet.tablet_id());
    planned.command.mutable_force_single_voter()->set_expected_index(
        survivor.membership_index.value_or(LogIndex{}).value);
    planned.command.mutable_force_single_voter()->set_min_recovery_epoch(min_recovery_epoch);
    // Only recovered masters can have missed so many changes that the group has a majority without
    // the abandoned servers.
    if (catalog_.get_recovery_count() == 0) return;
    const auto& known = get_tablet_fence(catalog_.get_fence(), {tablet.tablet_id()});
    pb::FenceRecord::Tablet fence;
    fence.set_tablet_id(tablet.tablet_id());
    fence.set_recovery_epoch(
        std::max({reset.recovery_epoch() + 1, known.recovery_epoch(), min_recovery_epoch,
                  catalog_.get_recovery_count() * kEpochsPerMasterRecovery}));
    planned.command.mutable_force_single_voter()->set_min_recovery_epoch(fence.recovery_epoch());
    for (const pb::Member& member : tablet.membership().members()) {
      if (!load_.get_server({member.server_id()}).has_failed)
        fence.add_survivor_ids(member.server_id());
    }
    if (known.recovery_epoch() == fence.recovery_epoch() &&
        std::ranges::equal(known.survivor_ids(), fence.survivor_ids())) {
      return;
    }
    *plan_.abandonment.add_fenced_tablets() = std::move(fence);
  }

  bool has_lost_timestamp_majority(ServerPredicate is_lost) {
    const pb::TabletRecord& tablet = catalog_.get_timestamp_tablet();
    const ServerList voters = load_.list_voters(tablet.membership());
    const TabletView& tablet_view = view_.get_tablet({tablet.tablet_id()});
    const size_t lost_count = std::ranges::count_if(voters, [&](const ServerLoad* voter) {
      if (!voter->is_live) return is_lost(voter);
      const ReplicaView* replica = tablet_view.find_replica(voter->server_id);
      if (replica != nullptr && replica->state != pb::REPLICA_STATE_FAILED) return false;
      // Otherwise the masters still create the replica.
      return tablet.membership().index() > 0 || (replica != nullptr && replica->last_index);
    });
    return !voters.empty() && 2 * lost_count >= voters.size() &&
           view_.find_leader(tablet_view) == nullptr;
  }

  /// A survivor's clock is no bound of the issued timestamps, so the tablet is replaced. The failed
  /// servers are only declared lost: they may return with other tablets' data.
  void plan_timestamp_tablet(ServerPredicate is_lost) {
    const pb::TabletRecord& tablet = catalog_.get_timestamp_tablet();
    const ServerList voters = load_.list_voters(tablet.membership());
    std::set<ServerId> required_ids;
    if (has_lost_timestamp_majority(is_lost)) {
      plan_.abandonment.set_lost_timestamp_tablet_id(tablet.tablet_id());
      for (const ServerLoad* voter : voters) required_ids.insert(voter->server_id);
      for (const auto& [server_id, server] : catalog_.get_servers()) {
        if (!is_server_lost(server)) required_ids.insert(server_id);
      }
    } else if (!catalog_.is_timestamp_tablet_placed()) {
      required_ids.insert_range(list_unreported_servers(catalog_, view_));
    }
    for (const ServerId server_id : required_ids) {
      auto& description = *plan_.description.mutable_timestamp_tablet();
      const ServerLoad& server = load_.get_server(server_id);
      if (is_lost(&server)) {
        describe_lost_server(server, tablet.membership());
        plan_.abandonment.add_lost_server_ids(server_id.value);
      } else if (!server.is_live) {
        description.set_awaited_address(server.record->address());
      }
    }
  }

  const Catalog& catalog_;
  const ClusterView& view_;
  ClusterLoad load_;
  RecoveryPlan plan_;
  /// By successor: the parents for which has_needed_parent_replica is true.
  std::map<TabletId, const pb::TabletRecord*> parents_;
  /// The tables with a tablet that has lost its majority.
  std::set<TableId> lost_table_ids_;
  std::set<uint64_t> abandoned_ids_;
  std::set<ServerId> described_ids_;
  /// The failed members whose registration recovered masters have missed.
  std::vector<pb::Member> unknown_servers_;
};

}  // namespace

RecoveryPlan plan_recovery(const Catalog& catalog, const ClusterView& view,
                           const MasterOptions& options) {
  return RecoveryPlanner(catalog, view, options).make_plan();
}

Result<RecoveryPlan> plan_voter_replacement(const Catalog& catalog, const ClusterView& view,
                                            const MasterOptions& options) {
  return RecoveryPlanner(catalog, view, options).make_replacement_plan();
}

}  // namespace nyala
