#include "cli/connection_options.h"

#include <CLI/CLI.hpp>

#include <algorithm>

#include "cli/local_cluster.h"
#include "server/process/http_endpoint.h"
#include "server/process/path_option.h"

namespace nyala {
namespace {

/// Another user, or a process in a container, cannot find the node's process ID.
bool is_running(const NodeStatus& node) {
  return node.pid ||
         (node.role == NodeRole::kMaster &&
          fetch_page(node.http_address, "/health", std::chrono::seconds(5)).status != 0);
}

}  // namespace

void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  CLI::Option* directory =
      add_path_option(command, "--dir", options.cluster_directory, "Directory of a local cluster");
  command
      .add_option("--masters", options.endpoint.master_addresses,
                  "Addresses of the masters, as HOST:PORT,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check([](const std::string& address) {
        return address.contains(':') ? "" : fmt::format("expected HOST:PORT, not {}", address);
      })
      ->excludes(directory);
  add_path_option(command, "--credentials", options.endpoint.credentials_directory,
                  "Directory with credentials from 'nyala credentials'")
      ->check(CLI::ExistingDirectory);
}

Result<ClusterEndpoint> resolve_endpoint(const ConnectionOptions& options,
                                         bool allows_stopped_cluster) {
  if (!options.is_specified()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "select a cluster with --dir DIRECTORY or --masters HOST:PORT,...");
  }
  if (options.cluster_directory.empty()) return options.endpoint;
  ASSIGN_OR_RETURN(const auto status, get_local_cluster_status(options.cluster_directory));
  if (!allows_stopped_cluster && std::ranges::none_of(status.nodes, is_running)) {
    return make_error(ErrorCode::kUnavailable,
                      "the cluster is stopped: start it with `nyala cluster start --dir {}`",
                      options.cluster_directory);
  }
  ClusterEndpoint endpoint = status.endpoint;
  if (!options.endpoint.credentials_directory.empty()) {
    endpoint.credentials_directory = options.endpoint.credentials_directory;
  }
  return endpoint;
}

}  // namespace nyala
