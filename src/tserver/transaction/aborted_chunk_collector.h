// Frees the disk space of aborted transactions on a server that cannot flush.
#pragma once

#include <set>

#include "tserver/tablet_registry.h"

namespace nyala {

/// pb::ListAbortedBodiesRequest and pb::ListAbortedBodiesResponse. Requires PeerRole::kServer.
inline constexpr RpcMethod kListAbortedBodiesMethod{119};

/// A follower whose disk the staged chunks have filled may never receive or reach their abort, so
/// it asks the leader. Thread ownership: the event loop.
class AbortedChunkCollector {
 public:
  AbortedChunkCollector(Environment& environment, RpcServer& rpc_server, TabletRegistry& registry);

  /// Call it a few times a second.
  void poll_tablets(bool is_disk_full);

 private:
  void handle_request(const SharedBytes& encoded, RpcResponder responder);
  void query_leader(const Tablet& tablet);

  TabletRegistry& registry_;
  RpcClient rpc_client_;
  /// The tablets with a running query.
  std::set<TabletId> queried_ids_;
};

}  // namespace nyala
