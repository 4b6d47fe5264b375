#include "master/membership/tablet_recovery.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "raft/recovery_epoch.h"

namespace nyala {
namespace {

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

}  // namespace

RecoveryPlan plan_recovery(const Catalog& catalog, const ClusterView& view,
                           const MasterOptions& options) {
  ClusterLoad load(catalog, view, options);
  RecoveryPlan plan;
  std::set<uint64_t> lost_ids;
  std::set<ServerId> described_ids;
  std::vector<const pb::Member*> unknown_servers;
  for (const auto& [tablet_id, tablet] : catalog.get_tablets()) {
    const ServerList voters = load.list_voters(tablet.membership());
    const size_t failed_count = std::ranges::count_if(voters, &ServerLoad::has_failed);
    const TabletView& tablet_view = view.get_tablet(tablet_id);
    if (voters.empty() || 2 * failed_count < voters.size() ||
        view.find_leader(tablet_view) != nullptr) {
      continue;
    }
    if (tablet.is_dropped() && std::ranges::none_of(voters, blocks_deletion)) continue;
    for (const ServerLoad* voter : voters) {
      if (!voter->has_failed || !described_ids.insert(voter->server_id).second) continue;
      pb::RecoverTabletsResponse::LostServer& server = *plan.description.add_lost_servers();
      server.set_address(voter->record->address());
      if (!catalog.get_servers().contains(voter->server_id)) {
        unknown_servers.push_back(find_member(tablet.membership(), voter->server_id));
        server.set_address(unknown_servers.back()->address());
      }
      server.set_has_successor(
          voter->has_successor() ||
          std::ranges::any_of(load.get_servers(), [&](const ServerLoad& other) {
            return other.is_live && other.record->address() == server.address();
          }));
    }
    pb::RecoverTabletsResponse::Tablet& entry = *plan.description.add_tablets();
    entry.set_tablet_id(tablet_id.value);
    if (tablet.is_dropped()) {
      entry.set_is_dropped(true);
      for (const ServerLoad* voter : voters) {
        if (blocks_deletion(voter)) lost_ids.insert(voter->server_id.value);
      }
      continue;
    }
    entry.set_table_name(catalog.get_tables().at({tablet.table_id()}).definition().name());
    const auto awaited = std::ranges::find_if(voters, [&](const ServerLoad* voter) {
      if (!voter->is_live) return !voter->has_failed;
      const ReplicaView* replica = tablet_view.find_replica(voter->server_id);
      return replica != nullptr && replica->state == pb::REPLICA_STATE_OPENING;
    });
    if (awaited != voters.end()) {
      entry.set_awaited_address((*awaited)->record->address());
      continue;
    }
    const ReplicaView* survivor = find_survivor(view, tablet_view, tablet.membership());
    if (survivor == nullptr) continue;
    entry.set_survivor_address(load.get_server(survivor->server_id).record->address());
    pb::TabletRecord& reset = *plan.abandonment.add_tablets();
    reset.set_tablet_id(tablet_id.value);
    reset.mutable_membership()->set_index(survivor->last_index.value);
    reset.set_recovery_epoch(get_recovery_epoch(survivor->last_term));
    reset.set_survivor_id(survivor->server_id.value);
    PlannedCommand& planned = plan.commands[tablet_id] = {survivor->server_id};
    planned.command.set_tablet_id(tablet_id.value);
    pb::ForceSingleVoter& command = *planned.command.mutable_force_single_voter();
    command.set_expected_index(survivor->membership_index.value_or(LogIndex{}).value);
    for (const ServerLoad* voter : voters) {
      if (voter->has_failed) command.add_abandoned_server_ids(voter->server_id.value);
    }
    lost_ids.insert_range(command.abandoned_server_ids());
  }
  plan.abandonment.mutable_server_ids()->Add(lost_ids.begin(), lost_ids.end());
  for (const pb::Member* member : unknown_servers) {
    if (lost_ids.contains(member->server_id())) *plan.abandonment.add_unknown_servers() = *member;
  }
  return plan;
}

}  // namespace nyala
