#include "master/membership/server_service.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "master/catalog/table_description.h"
#include "master/console/cluster_report.h"
#include "master/console/cluster_status.h"
#include "master/console/table_names.h"
#include "master/membership/master_group.h"
#include "master/membership/tablet_recovery.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/fence_record.h"
#include "protocol/heartbeat_methods.h"
#include "protocol/master_discovery_methods.h"
#include "server/heartbeat/membership_conversion.h"

namespace nyala {
namespace {

bool is_process_registered(const Catalog& catalog, ServerId server_id, uint64_t incarnation) {
  const auto record = catalog.get_servers().find(server_id);
  return record != catalog.get_servers().end() && !is_server_lost(record->second) &&
         record->second.claim().incarnation() == incarnation;
}

pb::WaitingReplica make_waiting_replica(const Catalog& catalog, const pb::TabletRecord& tablet,
                                        const Address& address) {
  pb::WaitingReplica replica;
  replica.set_tablet_id(tablet.tablet_id());
  if (tablet.table_id() != 0) {
    replica.set_table_name(catalog.get_tables().at({tablet.table_id()}).definition().name());
  }
  replica.set_address(address);
  return replica;
}

/// The group may have removed one voter that the catalog still records. `max_voter_count` is the
/// number of voters that it is to keep.
size_t count_certain_voters(const Catalog& catalog, const pb::TabletRecord& tablet,
                            size_t max_voter_count) {
  const pb::Membership& membership = tablet.membership();
  const size_t voter_count = count_voters(membership);
  const auto may_be_removed = [&](const pb::Member& member) {
    const auto server = catalog.get_servers().find({member.server_id()});
    if (member.is_learner() || server == catalog.get_servers().end()) return false;
    // One of two voters cannot lead without the other.
    if (server->second.is_replaced()) return voter_count > 2;
    return tablet.table_id() == 0 && server->second.mode() == pb::SERVER_MODE_DECOMMISSIONING;
  };
  const bool may_have_removed_voter = (tablet.has_surplus_membership_index() &&
                                       tablet.surplus_membership_index() == membership.index()) ||
                                      std::ranges::any_of(membership.members(), may_be_removed);
  return std::min(voter_count - (may_have_removed_voter && voter_count > 1), max_voter_count);
}

/// True if `server_id` and the members that have changed their addresses could still commit at
/// their former ones. Otherwise the remaining voters reject those processes.
bool can_former_processes_commit(const Catalog& catalog, const pb::Membership& membership,
                                 ServerId server_id, size_t voter_count) {
  const size_t moved_count = std::ranges::count_if(membership.members(), [&](const auto& member) {
    const auto record = catalog.get_servers().find({member.server_id()});
    return member.server_id() == server_id.value ||
           (record != catalog.get_servers().end() && record->second.address() != member.address());
  });
  return find_member(membership, server_id) && 2 * moved_count > voter_count;
}

/// Returns the replicas for whose sake a possible copy of `server`, at `address`, must wait.
std::vector<pb::WaitingReplica> list_unfenced_replicas(const Catalog& catalog,
                                                       const pb::ServerRecord& server,
                                                       const Address& address) {
  std::vector<pb::WaitingReplica> replicas;
  const auto add_if_unfenced = [&](const pb::TabletRecord& tablet, size_t max_voter_count) {
    if (can_former_processes_commit(catalog, tablet.membership(), {server.claim().server_id()},
                                    count_certain_voters(catalog, tablet, max_voter_count))) {
      replicas.push_back(make_waiting_replica(catalog, tablet, address));
    }
  };
  // The timestamp tablet keeps four voters only during a change.
  const bool is_changing = count_voters(catalog.get_timestamp_tablet().membership()) == 4;
  add_if_unfenced(catalog.get_timestamp_tablet(), is_changing ? 3 : kMaxMemberCount);
  // At the same address, a reboot is likely, and the fence record stops an original.
  if (address == server.address()) return replicas;
  for (const pb::TabletRecord& tablet : catalog.get_tablets() | std::views::values) {
    if (tablet.is_dropped()) continue;
    add_if_unfenced(tablet,
                    catalog.get_tables().at({tablet.table_id()}).definition().replication_factor());
  }
  return replicas;
}

void describe_waiting_replicas(const Catalog& catalog, const ClusterView& view,
                               pb::GetClusterStatusResponse& response) {
  const auto describe_tablet = [&](const pb::TabletRecord& tablet) {
    for (const ReplicaView& replica : view.get_tablet({tablet.tablet_id()}).replicas) {
      if (!replica.is_waiting || !view.is_server_live(replica.server_id)) continue;
      *response.add_waiting_replicas() = make_waiting_replica(
          catalog, tablet, catalog.get_servers().at(replica.server_id).address());
    }
  };
  for (const pb::TabletRecord& tablet : catalog.get_tablets() | std::views::values) {
    if (!tablet.is_dropped()) describe_tablet(tablet);
  }
  describe_tablet(catalog.get_timestamp_tablet());
}

void add_server_addresses(const Catalog& catalog, uint64_t known_hash,
                          pb::HeartbeatResponse& response) {
  auto servers = catalog.get_servers() | std::views::values |
                 std::views::filter(std::not_fn(&pb::ServerRecord::is_replaced));
  uint64_t hash = 1;
  for (const pb::ServerRecord& server : servers) hash = hash_bytes(server.address(), hash);
  if (hash == known_hash) return;
  response.set_server_list_hash(hash);
  for (const pb::ServerRecord& server : servers) response.add_server_addresses(server.address());
}

}  // namespace

ServerService::ServerService(ServerCore& core, LeaderGate& gate, CatalogReplica& replica,
                             Coordinator& coordinator)
    : core_(core),
      gate_(gate),
      replica_(replica),
      coordinator_(coordinator),
      rpc_client_(core.get_environment()) {
  using enum Admission;
  gate.register_handler(kRegisterServerMethod, kUnverified, *this, &ServerService::register_server);
  gate.register_handler(kHeartbeatMethod, kUnverified, *this, &ServerService::process_heartbeat);
  gate.register_handler(kGetClusterStatusMethod, kConfirmedLeader, *this,
                        &ServerService::get_cluster_status);
  gate.register_handler(kReportGatewayMethod, kLeader, *this,
                        &ServerService::process_gateway_report);
  gate.register_handler(kListStatementsMethod, kConfirmedLeader, *this,
                        &ServerService::list_statements);
  gate.register_handler(kCancelStatementMethod, kConfirmedLeader, *this,
                        &ServerService::cancel_statement);
  gate.register_handler(kDescribeTableMethod, kConfirmedLeader, *this,
                        &ServerService::get_table_description);
  gate.register_handler(kListMastersMethod, kAnyMaster, *this, &ServerService::list_masters);
  gate.register_handler(kSetServerModeMethod, kLeader, *this, &ServerService::set_server_mode);
  gate.register_handler(kRecoverTabletsMethod, kConfirmedLeader, *this,
                        &ServerService::recover_tablets);
}

Result<void> ServerService::check_server_history(ClusterId cluster_id,
                                                 const pb::MasterEvidence& evidence) {
  const Catalog& catalog = replica_.get_catalog();
  if (cluster_id && cluster_id != catalog.get_cluster_id()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory belongs to cluster {} and the masters to cluster {}: "
                      "correct --masters or --data-directory",
                      format_hex_id(cluster_id.value),
                      format_hex_id(catalog.get_cluster_id().value));
  }
  const uint64_t catalog_version = evidence.catalog_version();
  if (catalog_version <= catalog.get_version()) return {};
  handle_later_catalog_version(catalog_version, evidence.recovery_count());
  return make_error(ErrorCode::kNotLeader, "the catalog is outdated: expected={} actual={}",
                    catalog_version, catalog.get_version());
}

void ServerService::handle_later_catalog_version(uint64_t catalog_version,
                                                 uint64_t recovery_count) {
  // A deposed leader is behind too, but cannot confirm its leadership.
  gate_.confirm_leadership([=, this](const Result<void>& confirmed) {
    if (!confirmed || catalog_version <= replica_.get_catalog().get_version()) return;
    // The record of the recovery marks the tables that the entry below applies to, and so must
    // precede it. The server repeats its request.
    if (gate_.is_recovery_pending()) return;
    if (coordinator_.get_options().recovery_incarnation ||
        recovery_count < replica_.get_catalog().get_recovery_count()) {
      spdlog::error("giving up the lost catalog changes through version {}", catalog_version);
      pb::CatalogEntry entry;
      // The view has no timestamp until the skip admits a first heartbeat.
      const Timestamp now =
          std::max(coordinator_.get_view().get_timestamp(),
                   make_timestamp(core_.get_environment().get_loop().get_wall_time()));
      entry.mutable_update_cluster()->set_has_lost_changes(true);
      entry.mutable_update_cluster()->set_timestamp(now.value);
      replica_.propose_entry(entry, [](const Result<void>&) {});
      entry.set_skip_to_version(catalog_version);
      return replica_.propose_entry(entry, [](const Result<void>&) {});
    }
    core_.get_environment().abort_process(
        {ErrorCode::kCorruption,
         fmt::format(
             "the masters' disks are older than the tablet servers': a tablet server has "
             "seen catalog version {} and the masters have {}; see docs/guide/operations.md",
             catalog_version, replica_.get_catalog().get_version())});
  });
}

void ServerService::register_server(const pb::RegisterServerRequest& request,
                                    Reply<pb::RegisterServerResponse> reply) {
  if (auto valid = check_server_history({request.cluster_id()}, request.master_evidence());
      !valid) {
    return reply(std::unexpected(valid.error()));
  }
  const ServerId server_id{request.claim().server_id()};
  if (!server_id || request.address().empty()) {
    return reply(make_error(ErrorCode::kInvalidArgument, "server_id or address is missing"));
  }
  pb::RegisterServerResponse response;
  response.set_cluster_id(replica_.get_catalog().get_cluster_id().value);
  response.set_next_tablet_id(replica_.get_catalog().get_next_tablet_id().value);
  // The view has positions that are not yet in the catalog.
  if (request.claim().wal_position() < coordinator_.get_view().get_server(server_id).wal_position) {
    response.set_is_disk_stale(true);
    return reply(response);
  }
  const auto& records = replica_.get_catalog().get_servers();
  if (const auto record = records.find(server_id); record != records.end()) {
    // The claim may be a copy's, whose original would acknowledge writes until its next heartbeat.
    const ClusterView& view = coordinator_.get_view();
    const bool has_moved = record->second.address() != request.address();
    const bool may_original_run =
        has_moved
            ? view.get_idle_duration(server_id) < coordinator_.get_options().liveness_timeout
            : request.is_disk_unproven() && (view.is_server_live(server_id) || view.is_new() ||
                                             view.is_server_heard_by_others(server_id));
    if (may_original_run) {
      if (has_moved && !view.is_server_live(server_id)) {
        return reply(make_error(ErrorCode::kUnavailable,
                                "this server_id may still run at address={}",
                                record->second.address()));
      }
      response.set_live_address(record->second.address());
      return reply(response);
    }
    if (hold_possible_copy(request, record->second)) {
      response.set_live_address(record->second.address());
      response.set_awaits_operator(true);
      return reply(response);
    }
    response.set_witnessed_wal_position(
        std::max(record->second.witnessed_wal_position(),
                 coordinator_.get_view().get_server(server_id).witnessed_wal_position));
  }
  pb::CatalogEntry entry;
  *entry.mutable_register_server() = request;
  entry.mutable_register_server()->clear_master_evidence();
  std::shared_ptr<void> registration = coordinator_.get_view().begin_registration(server_id);
  replica_.propose_entry(entry, [=, this](const Result<void>& applied) mutable {
    registration.reset();
    if (!applied && applied.error().code != ErrorCode::kConflict) {
      return reply(std::unexpected(applied.error()));
    }
    spdlog::info("{} a tablet server: address={} server_id={} incarnation={}",
                 applied ? "registered" : "refused the old disk of", request.address(),
                 format_hex_id(server_id.value), request.claim().incarnation());
    if (applied && !replica_.is_leader()) {
      return reply(make_error(ErrorCode::kNotLeader, "this master has stopped leading"));
    }
    // The catalog includes the later entries of the batch, whose fence the response would lift.
    if (applied &&
        !is_process_registered(replica_.get_catalog(), server_id, request.claim().incarnation())) {
      return reply(make_error(ErrorCode::kUnavailable,
                              "the server was fenced while its registration committed"));
    }
    if (applied) {
      *response.mutable_fence() = replica_.get_catalog().get_fence();
      *response.mutable_timestamp_route() = coordinator_.get_timestamp_route();
      for (const auto& [other_id, other] : replica_.get_catalog().get_servers()) {
        if (other.is_replaced()) coordinator_.get_view().mark_server_unresponsive(other_id);
      }
      const std::vector<pb::IdRange> ranges = replica_.get_catalog().list_retired_ids(server_id);
      response.mutable_retired_ids()->Add(ranges.begin(), ranges.end());
    }
    response.set_is_disk_stale(!applied);
    reply(response);
  });
}

bool ServerService::hold_possible_copy(const pb::RegisterServerRequest& request,
                                       const pb::ServerRecord& record) {
  const ServerId server_id{request.claim().server_id()};
  held_copies_.erase(server_id);
  if (!request.may_be_copy() || is_claim_stale(record.claim(), request.claim())) return false;
  auto replicas = list_unfenced_replicas(replica_.get_catalog(), record, request.address());
  if (replicas.empty()) return false;
  held_copies_[server_id] = {coordinator_.get_view().get_time(), std::move(replicas)};
  return true;
}

void ServerService::process_heartbeat(const pb::HeartbeatRequest& request,
                                      Reply<pb::HeartbeatResponse> reply) {
  if (auto valid = check_server_history({request.cluster_id()}, request.master_evidence());
      !valid) {
    return reply(std::unexpected(valid.error()));
  }
  const Catalog& catalog = replica_.get_catalog();
  const ServerId server_id{request.server_id()};
  pb::HeartbeatResponse response;
  if (!is_process_registered(catalog, server_id, request.incarnation())) {
    response.set_needs_registration(true);
    return reply(response);
  }
  ClusterView& view = coordinator_.get_view();
  const bool was_live = view.is_server_live(server_id);
  gate_.mark_catalog_verified();
  view.apply_heartbeat(request);
  if (!was_live || request.is_full_report() || !request.tablets().empty() ||
      !catalog.is_timestamp_tablet_placed()) {
    coordinator_.schedule_pass();
  }
  response.set_needs_wall_time(view.needs_wall_times());
  response.set_needs_full_report(!view.get_server(server_id).has_full_report);
  response.set_catalog_version(catalog.get_version());
  response.set_recovery_count(catalog.get_recovery_count());
  response.set_timestamp(view.get_timestamp().value);
  // By then a pass has seen this server's predecessor as replaced.
  response.set_exhausted_resource(view.get_server(server_id).exhausted_resource);
  response.set_can_remove_suspect_data(coordinator_.is_fully_replicated() &&
                                       view.get_stable_duration() >
                                           coordinator_.get_options().liveness_timeout * 2);
  response.set_retired_id_count(catalog.count_retired_ids(server_id));
  if (request.retired_id_count() != response.retired_id_count()) {
    const bool keeps_tablets = response.retired_id_count() != catalog.count_retired_ids();
    const std::vector<pb::IdRange> ranges =
        keeps_tablets ? catalog.list_retired_ids(server_id) : coordinator_.get_retired_ids();
    response.mutable_retired_ids()->Add(ranges.begin(), ranges.end());
  }
  response.mutable_relay_addresses()->Add(coordinator_.get_relay_addresses().begin(),
                                          coordinator_.get_relay_addresses().end());
  constexpr size_t kMaxHeartbeatsPerServerList = 64;
  if (request.is_full_report() ||
      request.sequence() % std::min(catalog.get_servers().size(), kMaxHeartbeatsPerServerList) ==
          0) {
    add_server_addresses(catalog, request.server_list_hash(), response);
  }
  add_table_names(catalog, request, response);
  if (catalog.get_gateways().has_resource_groups())
    *response.mutable_resource_groups() = catalog.get_gateways().resource_groups();
  exchange_fences(request, response);
  describe_masters(response);
  if (!response.relay_addresses().empty() &&
      std::ranges::count(catalog.get_servers() | std::views::values, false,
                         &pb::ServerRecord::is_replaced) <= 2) {
    // The cluster has no third tablet server.
    response.mutable_relay_addresses()->MergeFrom(response.master_addresses());
  }
  reply(response);
}

void ServerService::exchange_fences(const pb::HeartbeatRequest& request,
                                    pb::HeartbeatResponse& response) {
  const Catalog& catalog = replica_.get_catalog();
  *response.mutable_timestamp_route() = coordinator_.get_timestamp_route();
  response.set_is_timestamp_tablet_growing(coordinator_.is_timestamp_tablet_growing());
  response.set_enforced_fence_epoch(catalog.get_enforced_fence_epoch());
  const pb::FenceRecord& fence = catalog.get_fence();
  if (request.fence().epoch() < fence.epoch()) *response.mutable_fence() = fence;
  if (fence.epoch() == 0 || includes_fence_record(fence, request.fence())) return;
  // A recovery of the masters has lost a change of the record.
  pb::CatalogEntry entry;
  *entry.mutable_update_fence()->mutable_addition() = request.fence();
  replica_.propose_entry(entry, [](const Result<void>&) {});
}

void ServerService::describe_masters(pb::HeartbeatResponse& response) {
  const std::vector<Member> masters = replica_.get_replica().get_status().configuration.members;
  for (const Member& master : masters) response.add_master_addresses(master.address);
  *response.mutable_master_positions() = list_master_positions(core_, masters);
}

void ServerService::get_cluster_status(const pb::GetClusterStatusRequest& request,
                                       Reply<pb::GetClusterStatusResponse> reply) {
  const Catalog& catalog = replica_.get_catalog();
  const ClusterView& view = coordinator_.get_view();
  if (const auto known = check_status_is_known(catalog, view, coordinator_.get_options());
      !known && !request.accepts_missing_reports()) {
    return reply(std::unexpected(known.error()));
  }
  if (request.lists_only_addresses()) return reply(list_server_addresses(catalog, view));
  pb::GetClusterStatusResponse response;
  response.set_cluster_id(catalog.get_cluster_id().value);
  response.set_leader_id(core_.get_server_id().value);
  const pb::Membership masters =
      convert_to_message(replica_.get_replica().get_status().configuration);
  for (const pb::Member& member : masters.members()) {
    pb::GetClusterStatusResponse::Master& master = *response.add_masters();
    *master.mutable_member() = member;
    master.set_is_live(is_master_live(core_, {member.server_id()}));
    master.set_is_disk_full(is_master_disk_full(core_, {member.server_id()}));
  }
  describe_servers(catalog, view, coordinator_.get_options(), request.includes_metrics(), response);
  describe_waiting_replicas(catalog, view, response);
  for (const HeldCopy& copy : held_copies_ | std::views::values) {
    if (view.get_time() - copy.request_time > coordinator_.get_options().liveness_timeout) continue;
    response.mutable_waiting_replicas()->Add(copy.replicas.begin(), copy.replicas.end());
  }
  *response.mutable_timestamp_tablet() = describe_timestamp_tablet(catalog, view);
  *response.mutable_health() = assess_cluster_health(catalog, view);
  describe_links(catalog, view, core_.get_options().get_advertised_address(),
                 core_.get_host().get_peers(), response);
  describe_gateways(view, coordinator_.get_options(), response);
  describe_open_scans(catalog, view, coordinator_.get_options(), response);
  describe_problems(catalog, view, response);
  statements_.add_replay_problems(view, response);
  reply(response);
}

void ServerService::process_gateway_report(const pb::ReportGatewayRequest& request,
                                           Reply<pb::ReportGatewayResponse> reply) {
  coordinator_.get_view().apply_gateway_report(request);
  pb::ReportGatewayResponse response = statements_.apply_report(coordinator_.get_view(), request);
  resource_groups_.apply_report(coordinator_.get_view(), request, response);
  reply(response);
}

void ServerService::list_statements(const pb::ListStatementsRequest& request,
                                    Reply<pb::ListStatementsResponse> reply) {
  reply(statements_.list_statements(coordinator_.get_view(), request));
}

void ServerService::cancel_statement(const pb::CancelStatementRequest& request,
                                     Reply<pb::CancelStatementResponse> reply) {
  reply(statements_.cancel_statement(coordinator_.get_view(), request.id()));
}

void ServerService::get_table_description(const pb::DescribeTableRequest& request,
                                          Reply<pb::DescribeTableResponse> reply) {
  const Catalog& catalog = replica_.get_catalog();
  reply(catalog.find_table({request.table_id()}, {}).and_then([&](const pb::TableRecord* table) {
    return make_table_description(catalog, coordinator_.get_view(), *table);
  }));
}

void ServerService::list_masters(const pb::ListMastersRequest&,
                                 Reply<pb::ListMastersResponse> reply) {
  pb::ListMastersResponse response;
  response.set_http_address(core_.get_options().http_address);
  if (const auto status = core_.get_host().get_replica_status(kCatalogTabletId)) {
    for (const Member& master : status->configuration.members) {
      response.add_addresses(master.address);
    }
  }
  reply(response);
}

void ServerService::set_server_mode(const pb::SetServerModeRequest& request,
                                    Reply<pb::SetServerModeResponse> reply) {
  pb::CatalogEntry entry;
  *entry.mutable_set_server_mode() = request;
  replica_.propose_entry(entry, [this, request, reply](const Result<void>& applied) {
    if (!applied) return reply(std::unexpected(applied.error()));
    if (!replica_.is_leader()) {
      return reply(make_error(ErrorCode::kOutcomeUnknown, "this master has stopped leading"));
    }
    coordinator_.schedule_full_pass();
    pb::SetServerModeResponse response;
    response.set_is_declared_lost(std::ranges::any_of(
        replica_.get_catalog().get_servers() | std::views::values, [&](const auto& server) {
          return server.address() == request.address() && server.is_declared_lost();
        }));
    reply(response);
  });
}

void ServerService::recover_tablets(const pb::RecoverTabletsRequest& request,
                                    Reply<pb::RecoverTabletsResponse> reply) {
  const Catalog& catalog = replica_.get_catalog();
  // A new leading master counts no server as failed yet, and may not know every server.
  if (!is_view_complete(catalog, coordinator_.get_view()) || coordinator_.get_view().is_new() ||
      (catalog.get_timestamp_tablet().tablet_id() == 0 && !catalog.get_servers().empty())) {
    return reply(make_error(ErrorCode::kUnavailable, "the tablet servers are still reporting"));
  }
  if (request.replaces_timestamp_voters()) {
    Result<RecoveryPlan> plan =
        plan_voter_replacement(catalog, coordinator_.get_view(), coordinator_.get_options());
    return plan ? execute_recovery(*std::move(plan), reply) : reply(std::unexpected(plan.error()));
  }
  RecoveryPlan plan = plan_recovery(catalog, coordinator_.get_view(), coordinator_.get_options());
  if (!request.accepts_data_loss()) {
    plan.abandonment.Clear();
    plan.commands.clear();
  } else {
    pb::CatalogEntry entry;
    pb::CatalogEntry::UpdateCluster& update = *entry.mutable_update_cluster() =
        plan.adoption.update;
    if (request.deletes_leftovers()) {
      for (const TabletId id : plan.adoption.leftover_ids) update.add_retired_skipped_ids(id.value);
    }
    if (update.ByteSizeLong() != 0) {
      update.set_timestamp(coordinator_.get_view().get_timestamp().value);
      // The operator's next request shows the result.
      replica_.propose_entry(entry, [this](const Result<void>&) {
        if (replica_.is_leader()) coordinator_.schedule_full_pass();
      });
    }
  }
  plan.abandonment.set_accepts_resends(request.accepts_resends() &&
                                       !plan.description.lost_record_tables().empty());
  execute_recovery(std::move(plan), reply);
}

void ServerService::execute_recovery(RecoveryPlan plan,
                                     const Reply<pb::RecoverTabletsResponse>& reply) {
  if (plan.abandonment.ByteSizeLong() == 0) return reply(plan.description);
  plan.abandonment.set_timestamp(coordinator_.get_view().get_timestamp().value);
  for (const TabletId tablet_id : plan.commands | std::views::keys) {
    // An unlisted tablet has no other record of its members.
    if (replica_.get_catalog().get_tablets().contains(tablet_id))
      coordinator_.get_view().forget_membership(tablet_id);
  }
  pb::CatalogEntry entry;
  *entry.mutable_abandon_servers() = plan.abandonment;
  replica_.propose_entry(entry, [this, plan = std::move(plan), reply](const Result<void>& applied) {
    if (applied && replica_.is_leader()) {
      coordinator_.get_reconciler_state().recoveries = plan.commands;
      coordinator_.schedule_full_pass();
    }
    reply(applied.transform([&] { return plan.description; }));
  });
}

}  // namespace nyala
