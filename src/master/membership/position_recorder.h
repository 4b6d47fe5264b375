// Has a tablet server store the masters' WAL positions before a catalog change is acknowledged.
// MasterDiskCheck then detects images of the masters from before that change, however recent.
#pragma once

#include "master/coordinator.h"
#include "protocol/master_client.h"
#include "server/server_core.h"

namespace nyala {

/// Thread ownership: the event loop. The references must outlive this object.
class PositionRecorder {
 public:
  PositionRecorder(ServerCore& core, CatalogReplica& replica, Coordinator& coordinator)
      : core_(core),
        replica_(replica),
        coordinator_(coordinator),
        rpc_client_(core.get_environment()) {
    rpc_client_.enable_relays(std::bind_front(&Coordinator::list_peer_addresses, &coordinator));
  }

  /// Succeeds, possibly inside this call, once a tablet server has stored the positions, or if the
  /// catalog has no witness. Errors: kOutcomeUnknown, after which the client repeats its request.
  void record_positions(CompletionCallback on_done);

 private:
  /// Returns the live witnesses with the latest heartbeats, or all witnesses if none is live.
  std::vector<Address> list_recipients();
  void send_positions(const Address& address, const pb::RecordMasterPositionsRequest& request,
                      size_t attempt_count, CompletionCallback on_done);

  ServerCore& core_;
  CatalogReplica& replica_;
  Coordinator& coordinator_;
  RpcClient rpc_client_;
};

/// True for the methods whose success acknowledges a change to a user.
constexpr bool needs_recorded_positions(RpcMethod method) {
  return method == kChangeCatalogMethod.id || method == kUpdateSequenceMethod.id;
}

/// True if masters without a proof of their disks wait for this tablet server.
bool is_master_witness(const pb::ServerRecord& server);

/// Returns the durable WAL position of each of `masters`, as far as `core` knows it.
ClaimList list_master_positions(ServerCore& core, const std::vector<Member>& masters);

}  // namespace nyala
