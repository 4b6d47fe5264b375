// The membership of the masters' own Raft group, as its leader manages it. The first master of a
// new cluster starts alone, and every other master, a replacement included, joins as a learner.
#pragma once

#include "master/membership/leader_gate.h"

namespace nyala {

/// Thread ownership: the event loop.
class MasterGroup {
 public:
  /// Registers the handlers. The references must outlive this object.
  MasterGroup(ServerCore& core, LeaderGate& gate, CatalogReplica& replica);

 private:
  void join_masters(const pb::JoinMastersRequest& request, Reply<pb::JoinMastersResponse> reply);
  void remove_master(const pb::RemoveMasterRequest& request, Reply<pb::RemoveMasterResponse> reply);

  ServerCore& core_;
  CatalogReplica& replica_;
};

/// True for this master, and for another that answers its pings.
bool is_master_live(ServerCore& core, ServerId server_id);
/// As of the last frame, for another master.
bool is_master_disk_full(ServerCore& core, ServerId server_id);

}  // namespace nyala
