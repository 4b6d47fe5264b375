// Fetches outputs from the other servers of the cluster.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/master_client.h"
#include "protocol/query_protocol.h"
#include "replication/replica_host.h"
#include "server/cluster_member.h"

namespace nyala {

/// A client names the sources, so an address that is neither a peer nor listed by the masters is
/// rejected. Connections are separate from those of replication, and are closed when idle.
/// Thread ownership: the event loop.
class PeerFetcher {
 public:
  PeerFetcher(Environment& environment, ReplicaHost& host, ClusterMember& member);

  /// `on_response` runs exactly once, and may run inside this call.
  void fetch_output(const Address& address, const FetchOutputRequest& request,
                    RpcCallback on_response);

 private:
  struct PeerConnection {
    size_t call_count = 0;
    TimerId idle_timer;
  };

  bool is_known_server(const Address& address) const;
  /// Runs `on_done` after the masters have listed the servers, or have failed to.
  void refresh_servers(Task on_done);
  void send_call(const Address& address, const FetchOutputRequest& request,
                 RpcCallback on_response);

  Environment& environment_;
  ReplicaHost& host_;
  ClusterMember& member_;
  /// From the last refresh, which can be newer than the list of the heartbeats.
  std::set<Address> listed_addresses_;
  std::vector<Task> refresh_waiters_;
  MonotonicTime next_refresh_time_;
  std::map<Address, PeerConnection> connections_;
  RpcClient rpc_client_;
};

}  // namespace nyala
