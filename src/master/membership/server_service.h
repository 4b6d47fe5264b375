// The RPCs about tablet servers: registration, heartbeats, status and administration.
#pragma once

#include "master/console/running_statements.h"
#include "master/coordinator.h"
#include "master/gateway/resource_group_service.h"
#include "master/membership/leader_gate.h"
#include "master/membership/placement_service.h"
#include "master/membership/version_service.h"
#include "protocol/console_methods.h"
#include "protocol/master_discovery.pb.h"

namespace nyala {

struct RecoveryPlan;

/// Thread ownership: the event loop.
class ServerService {
 public:
  /// Registers the handlers. The references must outlive this object.
  ServerService(ServerCore& core, LeaderGate& gate, CatalogReplica& replica,
                Coordinator& coordinator);

 private:
  struct HeldCopy {
    MonotonicTime request_time;
    std::vector<pb::WaitingReplica> replicas;
  };

  void register_server(const pb::RegisterServerRequest& request,
                       Reply<pb::RegisterServerResponse> reply);
  void process_heartbeat(const pb::HeartbeatRequest& request, Reply<pb::HeartbeatResponse> reply);
  void get_cluster_status(const pb::GetClusterStatusRequest& request,
                          Reply<pb::GetClusterStatusResponse> reply);
  void process_gateway_report(const pb::ReportGatewayRequest& request,
                              Reply<pb::ReportGatewayResponse> reply);
  void list_statements(const pb::ListStatementsRequest& request,
                       Reply<pb::ListStatementsResponse> reply);
  void cancel_statement(const pb::CancelStatementRequest& request,
                        Reply<pb::CancelStatementResponse> reply);
  void get_table_description(const pb::DescribeTableRequest& request,
                             Reply<pb::DescribeTableResponse> reply);
  void list_masters(const pb::ListMastersRequest& request, Reply<pb::ListMastersResponse> reply);
  void set_server_mode(const pb::SetServerModeRequest& request,
                       Reply<pb::SetServerModeResponse> reply);
  void recover_tablets(const pb::RecoverTabletsRequest& request,
                       Reply<pb::RecoverTabletsResponse> reply);
  void execute_recovery(RecoveryPlan plan, const Reply<pb::RecoverTabletsResponse>& reply);

  /// Returns true if the registration must wait for `nyala trust-disk` or for the original's
  /// answer.
  bool hold_possible_copy(const pb::RegisterServerRequest& request, const pb::ServerRecord& record);
  /// Describes the timestamp tablet, and gives the server and the catalog each other's record.
  void exchange_fences(const pb::HeartbeatRequest& request, pb::HeartbeatResponse& response);
  void describe_masters(pb::HeartbeatResponse& response);
  /// Fails for a server of another cluster, and for one that has seen a later catalog version.
  Result<void> check_server_history(ClusterId cluster_id, const pb::MasterEvidence& evidence);
  /// Stops the process if the catalog has lost changes, unless the operator is recovering it, or
  /// has done so since the server saw `recovery_count`.
  void handle_later_catalog_version(uint64_t catalog_version, uint64_t recovery_count);

  ServerCore& core_;
  LeaderGate& gate_;
  CatalogReplica& replica_;
  Coordinator& coordinator_;
  VersionService version_service_{core_, gate_, replica_, coordinator_};
  PlacementService placement_service_{gate_, replica_, coordinator_};
  RpcClient rpc_client_;
  std::map<ServerId, HeldCopy> held_copies_;
  RunningStatements statements_;
  ResourceGroupService resource_groups_{replica_};
};

}  // namespace nyala
