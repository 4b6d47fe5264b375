// The leading master's writes to the timestamp tablet: the catalog's fence record after each
// change, and the masters' WAL positions before a catalog change is acknowledged. From those
// positions, MasterDiskCheck detects images of the masters from before that change, however recent.
#pragma once

#include <map>
#include <set>

#include "master/coordinator.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/sequence_methods.h"
#include "server/fence/timestamp_tablet.h"
#include "server/server_core.h"

namespace nyala {

/// Thread ownership: the event loop. The references must outlive this object.
class FenceLogger {
 public:
  FenceLogger(ServerCore& core, CatalogReplica& replica, Coordinator& coordinator);

  /// Succeeds, possibly inside this call, once the tablet has committed the positions, or if no
  /// tablet server has ever registered. Errors: kOutcomeUnknown, after which the client repeats its
  /// request. `method` is that of the request.
  void log_positions(RpcMethod method, CompletionCallback on_done);
  /// Sends the fence record, unless the catalog shows it as enforced.
  void log_fence();

 private:
  struct Waiter {
    RpcMethod method;
    MonotonicTime deadline;
    CompletionCallback on_done;
  };

  void handle_tick();
  /// Calls each voter that has no pending call, since the heartbeats may not show the leader.
  void send_requests();
  pb::LogFenceRequest make_request();
  /// `last_waiter_id` and `request` are those of the time of the call.
  void handle_commit(uint64_t last_waiter_id, const pb::LogFenceRequest& request,
                     const pb::LogFenceResponse& response);
  bool needs_fence() const;

  ServerCore& core_;
  EventLoop& loop_;
  CatalogReplica& replica_;
  Coordinator& coordinator_;
  RpcClient rpc_client_;
  std::set<Address> called_addresses_;
  uint64_t last_waiter_id_ = 0;
  std::map<uint64_t, Waiter> waiters_;
  bool is_enforcement_pending_ = false;
};

/// True if `response` acknowledges a change to a user.
bool needs_logged_positions(RpcMethod method, const auto& /*response*/) {
  return method == kUpdateSequenceMethod.id;
}

/// A relation lock is no such change: masters that have lost it reject the commit that requires it.
inline bool needs_logged_positions(RpcMethod method, const pb::ChangeCatalogResponse& response) {
  return method == kChangeCatalogMethod.id && !response.entry().has_relation_lock() &&
         response.entry().released_lock_ids().empty();
}

/// Returns the durable WAL position of each of `masters`, as far as `core` knows it.
ClaimList list_master_positions(ServerCore& core, const std::vector<Member>& masters);

}  // namespace nyala
