#include "master/membership/placement_service.h"

#include <algorithm>

#include "master/placement/membership_planner.h"
#include "master/placement/membership_steps.h"

namespace nyala {
namespace {

using BalanceStatus = pb::GetBalanceStatusResponse;

/// Of the identities at `address`, returns the one that has registered last.
Result<ServerLoad*> find_server(ClusterLoad& load, const Address& address) {
  for (ServerLoad& server : load.get_servers()) {
    if (server.record->address() == address && !server.record->has_lost_address()) return &server;
  }
  return make_error(ErrorCode::kNotFound, "no tablet server has the address {}: see `nyala status`",
                    address);
}

BalanceStatus::Replica describe_replica(const Catalog& catalog, const ClusterView& view,
                                        TabletId tablet_id) {
  const ResourceUsage& usage = view.get_tablet(tablet_id).average.get_usage();
  BalanceStatus::Replica replica;
  replica.set_tablet_id(tablet_id.value);
  if (const auto table = catalog.find_table({catalog.get_tablets().at(tablet_id).table_id()}, "")) {
    replica.set_table_name((*table)->definition().name());
  }
  replica.set_disk_bytes(usage.disk_bytes);
  replica.set_write_bytes_per_second(usage.write_bytes_per_second);
  return replica;
}

void describe_usage(ClusterLoad& load, BalanceStatus& response) {
  auto servers = load.get_servers() | std::views::transform([](auto& server) { return &server; }) |
                 std::ranges::to<std::vector>();
  std::ranges::stable_sort(servers, {},
                           [](const ServerLoad* server) { return server->record->address(); });
  for (const ServerLoad* server : servers) {
    if (!is_server_permanent(*server->record) && server->tablet_ids.empty()) continue;
    BalanceStatus::Server& status = *response.add_servers();
    status.set_address(server->record->address());
    status.set_replica_count(server->total.replica_count);
    // Rounding can leave a negative sum on a server that gives all its replicas away.
    status.set_disk_bytes(std::max(0.0, server->usage.disk_bytes));
    status.set_write_bytes_per_second(std::max(0.0, server->usage.write_bytes_per_second));
    status.set_disk_capacity_bytes(server->disk_capacity_bytes);
    status.set_is_assignable(server->is_assignable());
  }
}

/// Rejects a move that the masters would cancel or undo.
Result<void> check_move_target(ClusterLoad& load, const pb::TabletRecord& tablet,
                               const ServerLoad& source, const ServerLoad& target) {
  const ServerList voters = load.list_voters(tablet.membership());
  const ServerList staying = exclude_server(voters, source);
  const std::string_view exhausted_resource =
      target.capacity.find_exhausted_resource(load.get_tablet_view(tablet), CopyPurpose::kRepair);
  std::string reason;
  if (staying.size() == voters.size()) {
    reason = "the source has no replica of it";
  } else if (find_member(tablet.membership(), target.server_id)) {
    reason = "the target has a replica of it";
  } else if (!target.is_assignable() || target.is_provisional) {
    reason = "the target is down, full, in maintenance or decommissioned";
  } else if (!exhausted_resource.empty()) {
    reason = fmt::format("the target has too little {}", exhausted_resource);
  } else if (count_domain_conflicts(target, staying) > count_domain_conflicts(source, staying)) {
    reason = "more of its replicas would share a rack or a machine";
  } else if (count_broken_links(target, staying) > 0) {
    reason = "the target has a broken link to another of its replicas";
  } else {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "tablet {} cannot move from {} to {}: {}",
                    tablet.tablet_id(), source.record->address(), target.record->address(), reason);
}

Result<pb::MoveReplicaResponse> plan_requested_move(CatalogReplica& replica,
                                                    const ClusterView& view,
                                                    const pb::MoveReplicaRequest& request,
                                                    PlannedMoves& moves) {
  const Catalog& catalog = replica.get_catalog();
  const TabletId tablet_id{request.tablet_id()};
  const auto entry = catalog.get_tablets().find(tablet_id);
  if (entry == catalog.get_tablets().end() || entry->second.is_dropped() ||
      entry->second.parent_id() != 0) {
    return make_error(ErrorCode::kNotFound,
                      "no table has tablet {}: see `nyala balance replicas ADDRESS`", tablet_id);
  }
  const pb::TabletRecord& tablet = entry->second;
  ClusterLoad load(catalog, view, view.get_options());
  ASSIGN_OR_RETURN(const ServerLoad* source, find_server(load, request.source_address()));
  ASSIGN_OR_RETURN(const ServerLoad* target, find_server(load, request.target_address()));
  const ServerList voters = load.list_voters(tablet.membership());
  pb::MoveReplicaResponse response;
  response.set_is_finished(std::ranges::contains(voters, target) &&
                           !find_member(tablet.membership(), source->server_id));
  const auto table = catalog.find_table({tablet.table_id()}, "");
  const bool is_changing = moves.replicas.contains(tablet_id) ||
                           find_learner(tablet.membership()) != nullptr ||
                           (table && voters.size() > (*table)->definition().replication_factor());
  // A new leading master may have yet to hear the target.
  if (response.is_finished() || is_changing || (view.is_new() && !target->is_live)) return response;
  RETURN_IF_ERROR(check_move_target(load, tablet, *source, *target));
  if (tablet.move_source_id() == source->server_id.value) {
    moves.replicas[tablet_id] = {source->server_id, target->server_id};
    return response;
  }
  // A repetition of the request starts the move, or proposes this again.
  pb::CatalogEntry source_entry;
  source_entry.mutable_set_move_source()->set_tablet_id(tablet_id.value);
  source_entry.mutable_set_move_source()->set_move_source_id(source->server_id.value);
  replica.propose_entry(source_entry, [](const Result<void>&) {});
  return response;
}

}  // namespace

PlacementService::PlacementService(LeaderGate& gate, CatalogReplica& replica,
                                   Coordinator& coordinator)
    : replica_(replica), coordinator_(coordinator) {
  using enum Admission;
  gate.register_handler(kGetBalanceStatusMethod, kConfirmedLeader, *this,
                        &PlacementService::get_balance_status);
  gate.register_handler(kSetBalancingMethod, kLeader, *this, &PlacementService::set_balancing);
  gate.register_handler(kMoveReplicaMethod, kConfirmedLeader, *this,
                        &PlacementService::move_replica);
  gate.register_handler(kRepairRackMethod, kConfirmedLeader, *this, &PlacementService::repair_rack);
}

void PlacementService::get_balance_status(const pb::GetBalanceStatusRequest& request,
                                          Reply<BalanceStatus> reply) {
  const Catalog& catalog = replica_.get_catalog();
  const ClusterView& view = coordinator_.get_view();
  ClusterLoad load(catalog, view, view.get_options());
  PlannedMoves moves = coordinator_.get_reconciler_state().moves;
  const MembershipPlanner planner(catalog, view, view.get_options(), load, moves);
  BalanceStatus response;
  response.set_is_paused(catalog.is_balancing_paused());
  response.set_wait_reason(planner.find_balance_wait_reason());
  describe_usage(load, response);
  for (const auto& [tablet_id, move] : moves.replicas) {
    BalanceStatus::Move& status = *response.add_moves();
    *status.mutable_replica() = describe_replica(catalog, view, tablet_id);
    status.set_source_address(load.get_server(move.source_id).record->address());
    status.set_target_address(load.get_server(move.target_id).record->address());
  }
  if (request.address().empty()) return reply(response);
  const Result<ServerLoad*> server = find_server(load, request.address());
  if (!server) return reply(std::unexpected(server.error()));
  std::vector<BalanceStatus::Replica> replicas;
  for (const TabletId tablet_id : (*server)->tablet_ids) {
    replicas.push_back(describe_replica(catalog, view, tablet_id));
  }
  std::ranges::stable_sort(replicas, std::greater(), &BalanceStatus::Replica::disk_bytes);
  response.mutable_replicas()->Add(replicas.begin(), replicas.end());
  reply(response);
}

void PlacementService::set_balancing(const pb::SetBalancingRequest& request,
                                     Reply<pb::SetBalancingResponse> reply) {
  pb::CatalogEntry entry;
  entry.set_set_balancing_paused(request.is_paused());
  replica_.propose_entry(entry, [reply](const Result<void>& applied) {
    reply(applied.transform([] { return pb::SetBalancingResponse(); }));
  });
}

void PlacementService::move_replica(const pb::MoveReplicaRequest& request,
                                    Reply<pb::MoveReplicaResponse> reply) {
  reply(plan_requested_move(replica_, coordinator_.get_view(), request,
                            coordinator_.get_reconciler_state().moves));
  coordinator_.schedule_full_pass();
}

void PlacementService::repair_rack(const pb::RepairRackRequest& request,
                                   Reply<pb::RepairRackResponse> reply) {
  ClusterView& view = coordinator_.get_view();
  if (view.is_new()) {
    return reply(
        make_error(ErrorCode::kUnavailable, "the new leading master is waiting for reports"));
  }
  size_t down_count = 0;
  for (const auto& [server_id, server] : replica_.get_catalog().get_servers()) {
    if (server.rack() != request.rack() || !is_server_permanent(server) ||
        view.is_server_live(server_id)) {
      continue;
    }
    view.request_repair(server_id);
    ++down_count;
  }
  if (down_count == 0) {
    return reply(make_error(ErrorCode::kNotFound,
                            "no tablet server of rack \"{}\" is down: see `nyala status`",
                            request.rack()));
  }
  coordinator_.schedule_full_pass();
  reply(pb::RepairRackResponse());
}

}  // namespace nyala
