// A cluster of processes on this machine, described by cluster.json in its directory. The
// processes outlive the caller. These functions block.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/connection_options.h"
#include "common/result.h"

namespace nyala {

enum class NodeRole : uint8_t { kMaster, kTabletServer, kGateway };

/// An absent value keeps the setting of an existing cluster, and is the default for a new one.
struct LocalClusterOptions {
  std::string directory;
  /// The default is 3. A greater count than an existing cluster's adds servers.
  std::optional<size_t> tablet_server_count;
  /// The default is 1.
  std::optional<size_t> master_count;
  /// The default is 1. A greater count than an existing cluster's adds gateways.
  std::optional<size_t> gateway_count;
  /// The first of a block of consecutive ports. The default is a free block.
  std::optional<uint16_t> base_port;
  /// For each tablet server. The default is a share of the machine's memory.
  std::optional<uint64_t> memory_limit_bytes;
  /// Appended to the command lines.
  std::optional<std::vector<std::string>> master_flags;
  std::optional<std::vector<std::string>> tablet_server_flags;
  /// Tablet server N is in rack N modulo this count. By default all are in one.
  std::optional<size_t> rack_count;
  /// Added by a proxy to every connection to a tablet server. A cluster that was created without
  /// it has no proxy, and cannot get one.
  std::optional<double> round_trip_ms;
  /// Holds the programs of the nodes. The default is the directory of this program.
  std::optional<std::string> program_directory;
};

struct NodeStatus {
  /// master-N, tserver-N or gateway-N, where N starts at 0.
  std::string name;
  NodeRole role = NodeRole::kMaster;
  /// Absent if the node is not running.
  std::optional<int> pid;
  std::string data_directory;
  std::string log_path;
  std::string address;
  /// Serves /metrics and /health. Empty for a gateway.
  std::string http_address;
  /// See LocalClusterOptions::rack_count.
  size_t rack_index = 0;
};

struct LocalClusterStatus {
  /// A libpq connection string for all gateways. Empty if there is none.
  std::string dsn;
  /// A shell command that connects without a password in its arguments, which other users of the
  /// machine can read. Empty if `dsn` is.
  std::string psql_command;
  /// For every HTTP page but /health, with any user name.
  std::string http_password;
  /// Includes the password.
  std::string console_url;
  ClusterEndpoint endpoint;
  std::vector<NodeStatus> nodes;
};

/// Returns the lines that tell a user how to reach the console and SQL.
std::string describe_connections(const LocalClusterStatus& status);

/// Creates the cluster if necessary, starts its stopped nodes, and returns when all are ready.
Result<LocalClusterStatus> start_local_cluster(const LocalClusterOptions& options);
/// kNotFound if `directory` holds no cluster.
Result<LocalClusterStatus> get_local_cluster_status(const std::string& directory);
/// Stops every node, paused ones included, and keeps the data.
Result<void> stop_local_cluster(const std::string& directory);

/// Starts one node unless it is running. A deleted data directory is created again.
Result<void> start_local_node(const std::string& directory, const std::string& node_name,
                              bool waits_until_ready);
/// Returns once the process has exited: after SIGKILL if `is_forced`, otherwise after a graceful
/// shutdown.
Result<void> stop_local_node(const std::string& directory, const std::string& node_name,
                             bool is_forced);

}  // namespace nyala
