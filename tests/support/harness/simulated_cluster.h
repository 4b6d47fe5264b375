// The production masters and tablet servers on simulated machines, for tests.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/version_gate.h"
#include "master/master_server.h"
#include "sim/simulation.h"
#include "tserver/tablet_server.h"

namespace nyala {

struct SimulatedClusterOptions {
  SimulationOptions simulation;
  size_t master_count = 1;
  size_t tserver_count = 3;
  /// If not 0, the tablet servers are in this many labelled racks, in turn.
  size_t rack_count = 0;
  ReplicaHostOptions replication;
  MasterOptions master;
  TabletServerOptions tserver;
  /// See ServerOptions. The data directory is "/data".
  std::vector<std::string> replica_directories;
  /// See ServerOptions.
  bool trusts_disk_after_reboot = false;
  /// The masters' programs support no later one.
  ClusterVersion cluster_version = kSupportedVersions.newest;
};

/// One machine and the server that it runs. Faults are injected through get_machine.
class SimulatedNode {
 public:
  using StartFunction = std::function<Result<std::unique_ptr<Server>>(Environment&)>;

  SimulatedNode(Simulation& simulation, std::string host_name, StartFunction start_server);

  /// Requires that the machine runs no process. After an error it still runs none.
  Result<void> start_server();
  /// Null while the machine runs no process.
  Server* get_server() const { return server_.get(); }
  SimulatedMachine& get_machine() const { return machine_; }
  /// Requires a running process.
  FileSystem& get_file_system() const { return environment_->get_file_system(); }
  const std::string& get_host_name() const { return host_name_; }
  Address get_address() const;
  /// Returns a counter or gauge of the running process, or 0 if it has no such metric.
  double get_metric(std::string_view name) const;

 private:
  SimulatedMachine& machine_;
  const std::string host_name_;
  const StartFunction start_server_;
  Environment* environment_ = nullptr;
  std::unique_ptr<Server> server_;
};

/// Starts every node on construction. The hosts are "master0", ... and "tserver0", ....
/// Objects that use a client environment must be destroyed before the cluster.
class SimulatedCluster {
 public:
  explicit SimulatedCluster(SimulatedClusterOptions options);

  Simulation& get_simulation() const { return *simulation_; }
  std::deque<SimulatedNode>& get_masters() { return masters_; }
  std::deque<SimulatedNode>& get_tservers() { return tservers_; }
  const std::vector<Address>& get_master_addresses() const { return master_addresses_; }

  /// Applies to masters that start later.
  MasterOptions& get_master_options() { return options_.master; }
  /// Applies to tablet servers that start later.
  TabletServerOptions& get_tserver_options() { return options_.tserver; }
  std::vector<std::string>& get_replica_directories() { return options_.replica_directories; }

  /// Starts one more tablet server.
  SimulatedNode& add_tserver();
  /// Starts a process without components on a new machine.
  Environment& create_client_environment(const std::string& host_name);
  /// Does what `nyala trust-disk` does for one server, from the machine of `environment`. Returns
  /// the number of replicas that were waiting, or 0 if the server does not respond.
  size_t trust_disk(Environment& environment, const SimulatedNode& node) const;
  /// See pb::TrustDiskResponse. False if the server does not respond.
  bool awaits_only_down_servers(Environment& environment, const SimulatedNode& node) const;
  /// Runs the simulation until every running server is ready, and returns false on a timeout.
  bool wait_until_ready();

 private:
  std::vector<Address> list_relay_addresses(const SimulatedNode& node) const;
  ServerOptions make_server_options(const std::string& host_name);

  SimulatedClusterOptions options_;
  std::vector<Address> master_addresses_;
  /// By server ID, host name and the reboot count of that machine.
  std::map<std::tuple<ServerId, std::string, uint64_t>, std::shared_ptr<BootRecord>> boot_records_;
  std::deque<SimulatedNode> masters_;
  std::deque<SimulatedNode> tservers_;
  /// Destroyed first, because that kills the processes, which destroys the nodes' servers.
  const std::unique_ptr<Simulation> simulation_;
};

}  // namespace nyala
