// The flags with which a subcommand selects a cluster:
// --dir D | --masters HOSTS [--credentials DIR]
#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace CLI {
class App;
}

namespace nyala {

struct ClusterEndpoint {
  std::vector<std::string> master_addresses;
  /// For RealEnvironmentOptions::credentials_directory. May be empty.
  std::string credentials_directory;
};

struct ConnectionOptions {
  /// The directory of a local cluster, or empty.
  std::string cluster_directory;
  ClusterEndpoint endpoint;

  bool is_specified() const {
    return !cluster_directory.empty() || !endpoint.master_addresses.empty();
  }
};

/// `options` must outlive the parsing of `command`.
void add_connection_options(CLI::App& command, ConnectionOptions& options);

/// Returns the masters and the admin credentials. kInvalidArgument if no cluster was specified.
Result<ClusterEndpoint> resolve_endpoint(const ConnectionOptions& options,
                                         bool allows_stopped_cluster = false);

}  // namespace nyala
