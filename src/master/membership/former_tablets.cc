#include "master/membership/former_tablets.h"

#include <algorithm>

#include "master/catalog/table_rewrites.h"
#include "master/membership/recovered_table.h"
#include "master/split/split_planner.h"
#include "raft/recovery_epoch.h"

namespace nyala {
namespace {

bool may_have_replica(const Catalog& catalog, const ClusterView& view, TabletId tablet_id,
                      ServerId server_id) {
  const auto server = catalog.get_servers().find(server_id);
  if (server == catalog.get_servers().end() || is_server_lost(server->second)) return false;
  const ReplicaView* replica = view.get_tablet(tablet_id).find_replica(server_id);
  return replica != nullptr ? replica->state != pb::REPLICA_STATE_DROPPED
                            : !view.is_server_live(server_id);
}

}  // namespace

std::vector<ServerId> FormerTabletPlanner::list_keepers(const pb::TabletRecord& tablet,
                                                        MonotonicTime drop_time) {
  std::vector<ServerId> server_ids;
  const TabletId tablet_id{tablet.tablet_id()};
  const auto table = catalog_.get_tables().find({tablet.table_id()});
  if (table == catalog_.get_tables().end() || tablet.first_successor_id() != 0 ||
      !is_former_tablet(table->second, tablet_id)) {
    return server_ids;
  }
  for (const pb::Member& member : tablet.membership().members()) {
    const ServerId server_id{member.server_id()};
    if (!member.is_learner() && may_have_replica(catalog_, view_, tablet_id, server_id) &&
        may_lack_rows(table->second, server_id, drop_time)) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

bool FormerTabletPlanner::may_lack_rows(const pb::TableRecord& table, ServerId server_id,
                                        MonotonicTime drop_time) {
  const auto [result, is_new] = results_.try_emplace({{table.definition().table_id()}, server_id});
  if (!is_new) return result->second;
  // A server that has stopped counts as live, and as a leader, for some seconds.
  const MonotonicTime time = std::max(drop_time, view_.get_server(server_id).arrival_time);
  const auto is_unconfirmed = [&](TabletId tablet_id) {
    if (find_member(catalog_.get_tablets().at(tablet_id).membership(), server_id) == nullptr)
      return false;
    const ReplicaView* leader = view_.find_leader(view_.get_tablet(tablet_id));
    return leader == nullptr || !view_.has_reported_since(leader->server_id, time) ||
           !view_.has_reported_since(server_id, time);
  };
  return result->second = std::ranges::any_of(table.ranges(), [&](const pb::RangeRecord& range) {
           return std::ranges::any_of(list_tablet_ids(range), is_unconfirmed);
         });
}

void FormerTabletPlanner::plan_kept_tablet(const pb::TabletRecord& tablet,
                                           MonotonicTime drop_time) {
  const auto is_recorded = [&](ServerId server_id) {
    return std::ranges::contains(tablet.keeper_ids(), server_id.value);
  };
  const bool is_needed = tablet.first_successor_id() != 0
                             ? continue_restoration(tablet)
                             : std::ranges::any_of(list_keepers(tablet, drop_time), is_recorded);
  if (!is_needed) plan_.update.add_fenced_tablet_ids(tablet.tablet_id());
}

bool FormerTabletPlanner::continue_restoration(const pb::TabletRecord& tablet) {
  const TabletId tablet_id{tablet.tablet_id()};
  const ServerId server_id{tablet.keeper_ids(0)};
  const auto is_missing = [&](TabletId successor_id) {
    const auto successor = catalog_.get_tablets().find(successor_id);
    return successor != catalog_.get_tablets().end() && !successor->second.is_dropped() &&
           view_.find_leader(view_.get_tablet(successor_id)) == nullptr;
  };
  if (!may_have_replica(catalog_, view_, tablet_id, server_id) ||
      std::ranges::none_of(list_successor_ids(tablet), is_missing)) {
    return false;
  }
  if (!view_.is_replica_healthy(view_.get_tablet(tablet_id), server_id)) return true;
  const ReplicaView& replica = *view_.get_tablet(tablet_id).find_replica(server_id);
  if (get_recovery_epoch(replica.term) >= kParentRecoveryEpoch) {
    plan_recovered_successors(catalog_, tablet, server_id, [](const auto&) { return true; }, plan_);
    return true;
  }
  pb::TabletCommand& command = plan_.commands.emplace_back(server_id).command;
  command.set_tablet_id(tablet_id.value);
  command.mutable_force_single_voter()->set_expected_index(
      replica.membership_index.value_or(LogIndex{}).value);
  command.mutable_force_single_voter()->set_min_recovery_epoch(kParentRecoveryEpoch);
  return true;
}

std::optional<pb::CatalogEntry::AbandonServers::FormerTable> plan_former_table(
    const Catalog& catalog, const ClusterView& view, const pb::TableRecord& table) {
  pb::CatalogEntry::AbandonServers::FormerTable former;
  const pb::TableRecord& source = table.before_rewrite();
  for (const pb::RangeRecord& range : source.ranges()) {
    for (const pb::RangeTablet& listed : range.tablets()) {
      const auto tablet = catalog.get_tablets().find({listed.tablet_id()});
      if (tablet == catalog.get_tablets().end() ||
          Subbucket{listed.subbucket()}.get_depth() == Subbucket::kMaxDepth)
        return std::nullopt;
      const auto& keeper_ids = tablet->second.keeper_ids();
      const auto keeper_id = std::ranges::find_if(keeper_ids, [&](uint64_t server_id) {
        return view.is_replica_healthy(view.get_tablet(tablet->first), {server_id});
      });
      if (keeper_id == keeper_ids.end()) return std::nullopt;
      pb::TabletRecord& halves = *former.add_tablets();
      halves.set_tablet_id(listed.tablet_id());
      pb::Member& member = *halves.mutable_membership()->add_members();
      member.set_server_id(*keeper_id);
      member.set_address(catalog.get_servers().at({*keeper_id}).address());
      halves.mutable_membership()->set_preferred_leader(*keeper_id);
    }
  }
  if (former.tablets().empty()) return std::nullopt;
  former.set_table_id(table.definition().table_id());
  *former.mutable_creation() =
      make_recovered_table(catalog, source, source.definition(), {former.tablets(0).tablet_id()});
  former.mutable_creation()->set_timestamp(view.get_timestamp().value);
  return former;
}

}  // namespace nyala
