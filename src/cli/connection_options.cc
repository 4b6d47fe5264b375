#include "cli/connection_options.h"

#include <CLI/CLI.hpp>

#include "cli/cluster_layout.h"

namespace nyala {

void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  CLI::Option* directory =
      command.add_option("--dir", options.cluster_directory, "Directory of a local cluster");
  command
      .add_option("--masters", options.endpoint.master_addresses,
                  "Addresses of the masters, as HOST:PORT,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(directory);
  command
      .add_option("--credentials", options.endpoint.credentials_directory,
                  "Directory with credentials from 'nyala credentials'")
      ->check(CLI::ExistingDirectory);
}

Result<ClusterEndpoint> resolve_endpoint(const ConnectionOptions& options) {
  if (!options.is_specified()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "select a cluster with --dir DIRECTORY or --masters HOST:PORT,...");
  }
  if (options.cluster_directory.empty()) return options.endpoint;
  ASSIGN_OR_RETURN(const auto layout, ClusterLayout::load_layout(options.cluster_directory));
  ClusterEndpoint endpoint = layout.get_endpoint();
  if (!options.endpoint.credentials_directory.empty()) {
    endpoint.credentials_directory = options.endpoint.credentials_directory;
  }
  return endpoint;
}

}  // namespace nyala
