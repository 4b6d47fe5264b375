// Reports the versions of a cluster's processes, and finalizes an upgrade.
// See docs/internals/versions.md.
#pragma once

#include <map>

#include "master/coordinator.h"
#include "master/membership/leader_gate.h"
#include "protocol/version_methods.h"

namespace nyala {

/// Gives this process the version of its replica of the catalog, or ends the process if its program
/// is too old to apply later entries.
void follow_catalog_versions(Environment& environment, const pb::ClusterVersions& versions);

/// It asks the servers at each request, because a tablet server can restart with another program
/// without registering. Thread ownership: the event loop.
class VersionService {
 public:
  /// The references must outlive this object.
  VersionService(ServerCore& core, LeaderGate& gate, CatalogReplica& replica,
                 Coordinator& coordinator);

 private:
  struct ListedServer {
    std::string_view role;
    ServerId server_id;
    Address address;
    bool is_live;
  };

  void get_cluster_versions(const pb::VersionRequest& request, Reply<pb::VersionStatus> reply);
  void get_version_status(const pb::VersionRequest& request, Reply<pb::VersionStatus> reply);
  void finalize_upgrade(const pb::VersionRequest& request, Reply<pb::VersionStatus> reply);
  /// Takes one step. Until the last one it fails with kUnavailable, which the caller retries, so a
  /// new leader continues without any state of its predecessor.
  void advance_finalization(const pb::VersionStatus& status, const Reply<pb::VersionStatus>& reply);

  pb::VersionStatus describe_catalog() const;
  /// Returns the servers that run or may return.
  std::vector<ListedServer> list_servers();
  void add_gateways(pb::VersionStatus& status);
  /// This master still leads if `on_done` gets no error.
  void collect_status(bool asks_down_servers, Reply<pb::VersionStatus> on_done);

  ServerCore& core_;
  CatalogReplica& replica_;
  Coordinator& coordinator_;
  RpcClient rpc_client_;
};

}  // namespace nyala
