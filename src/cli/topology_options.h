// The flags of a local cluster that `nyala cluster start` and `nyala bench` share.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/local_cluster.h"
#include "server/process/path_option.h"

namespace nyala {

inline std::vector<CLI::Option*> add_topology_options(CLI::App& command,
                                                      LocalClusterOptions& options) {
  return {command.add_option("--gateways", options.gateway_count, "SQL gateways (default: 1)"),
          command
              .add_option("--racks", options.rack_count,
                          "Spread the tablet servers over this many racks")
              ->check(CLI::Range(1, 1000)),
          command
              .add_option("--round-trip-ms", options.round_trip_ms,
                          "Delay every connection to a tablet server by this round trip")
              ->check(CLI::Range(0.0, 10'000.0)),
          command
              .add_option("--programs", options.program_directory,
                          "Run the nodes from this bin directory, such as another release's")
              ->check(CLI::ExistingDirectory)};
}

}  // namespace nyala
