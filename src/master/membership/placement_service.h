// The RPCs with which an operator observes and controls balancing and repair.
#pragma once

#include "master/coordinator.h"
#include "master/membership/leader_gate.h"
#include "protocol/placement_methods.h"

namespace nyala {

/// Thread ownership: the event loop.
class PlacementService {
 public:
  /// Registers the handlers. The references must outlive this object.
  PlacementService(LeaderGate& gate, CatalogReplica& replica, Coordinator& coordinator);

 private:
  void get_balance_status(const pb::GetBalanceStatusRequest& request,
                          Reply<pb::GetBalanceStatusResponse> reply);
  void set_balancing(const pb::SetBalancingRequest& request, Reply<pb::SetBalancingResponse> reply);
  void move_replica(const pb::MoveReplicaRequest& request, Reply<pb::MoveReplicaResponse> reply);
  void repair_rack(const pb::RepairRackRequest& request, Reply<pb::RepairRackResponse> reply);

  CatalogReplica& replica_;
  Coordinator& coordinator_;
};

}  // namespace nyala
