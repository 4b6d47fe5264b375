// The directory of a local cluster.
//
//   cluster.json       the nodes, their ports and the settings
//   credentials/       authority/, server/, admin/ and gateway_password
//   logs/NAME.log      the output of each master and tablet server
//   run/NAME.pid       also of `proxy`, which adds the network delay
//   NAME/              the data directory of each node
#pragma once

#include <filesystem>

#include "cli/gateway_process.h"
#include "cli/local_cluster.h"

namespace nyala {

struct NodeLayout {
  std::string name;
  NodeRole role = NodeRole::kMaster;
  uint16_t port = 0;
  /// 0 for a gateway.
  uint16_t http_port = 0;
  /// The port of the delaying proxy that forwards to `port`, or 0.
  uint16_t proxy_port = 0;

  /// Returns the address at which others reach the node.
  std::string get_address() const;
  std::string get_http_address() const;
};

class ClusterLayout {
 public:
  /// Errors: kNotFound, kCorruption, and kUnsupported for a newer format.
  static Result<ClusterLayout> load_layout(const std::string& directory);
  /// Creates the cluster's files, or applies `options` to those of an existing cluster. Requires
  /// that the directory exists and is locked.
  static Result<ClusterLayout> prepare_layout(const LocalClusterOptions& options);
  /// Creates the directories and secrets that are absent. Requires that the directory is locked.
  Result<void> create_files() const;

  const std::filesystem::path& get_directory() const { return directory_; }
  /// Ordered by role, then by number.
  const std::vector<NodeLayout>& get_nodes() const { return nodes_; }
  std::vector<NodeLayout> list_nodes(NodeRole role) const;
  Result<NodeLayout> find_node(const std::string& name) const;
  ClusterEndpoint get_endpoint() const;
  /// The default for new tables, which the masters get when they start.
  size_t get_replication_factor() const;
  std::filesystem::path get_http_password_path() const;

  std::filesystem::path get_log_path(const NodeLayout& node) const;
  /// These two are for masters and tablet servers.
  std::filesystem::path get_pid_path(const NodeLayout& node) const;
  std::vector<std::string> make_command_line(const NodeLayout& node) const;
  GatewayOptions make_gateway_options(const NodeLayout& node) const;
  /// Empty for the programs beside this one.
  const std::string& get_program_directory() const { return program_directory_; }
  size_t get_rack_index(const NodeLayout& node) const;
  /// Empty if the cluster has no network delay.
  std::vector<std::string> make_proxy_command_line() const;

 private:
  Result<void> apply_options(const LocalClusterOptions& options);
  Result<void> assign_ports();
  Result<void> save_layout() const;

  std::filesystem::path directory_;
  std::vector<NodeLayout> nodes_;
  /// 0 if the ports were chosen freely.
  uint16_t base_port_ = 0;
  /// 0 is the default.
  uint64_t memory_limit_bytes_ = 0;
  std::vector<std::string> master_flags_;
  std::vector<std::string> tablet_server_flags_;
  /// 0 leaves the racks to the servers.
  size_t rack_count_ = 0;
  std::optional<double> round_trip_ms_;
  std::string program_directory_;
};

/// Returns master, tserver or gateway.
std::string_view format_as(NodeRole role);

}  // namespace nyala
