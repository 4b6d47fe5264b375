// A server's part in a rolling upgrade. See docs/internals/versions.md.
#pragma once

#include <optional>

#include "protocol/version_methods.h"
#include "server/server_core.h"

namespace nyala {

pb::ProcessVersion describe_server_version(const VersionGate& gate,
                                           const pb::ServerIdentity& identity);

/// Reports the server's versions. While the program is newer than the data directory, it also asks
/// the masters for the cluster's minimum version, and stores that.
/// Thread ownership: the event loop. It lives as long as its process.
class VersionAgent {
 public:
  explicit VersionAgent(ServerCore& core);

  /// Adopts the masters' last response if that is from this server's cluster.
  void adopt_versions();

 private:
  void poll_masters();

  ServerCore& core_;
  VersionGate& gate_;
  std::optional<MasterClient> master_client_;
  pb::VersionStatus last_status_;
};

}  // namespace nyala
