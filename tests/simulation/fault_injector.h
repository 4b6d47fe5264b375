// Injects a scenario's faults at random, and restarts stopped processes as a supervisor would.
//
// Any number of machines may crash, pause or be cut off at once. Data is destroyed (wiped, restored
// or corrupted) on one tablet server and on one of three masters only, which is the minority that
// the promises allow.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/cluster_admin.pb.h"
#include "protocol/master_client.h"
#include "simulation/client_host.h"
#include "support/harness/simulated_cluster.h"

namespace nyala::simulation {

class FaultInjector {
 public:
  /// `master_client` belongs to a machine without faults.
  FaultInjector(Workload& workload, SimulatedCluster& cluster, std::list<ClientHost>& clients,
                MasterClient& master_client);

  void start_faults();
  /// Breaks the scenario's link for the rest of the run. A link of clients is broken for each of
  /// `client_host_names`, so this may be called again with further names.
  void break_lasting_link(const std::vector<std::string>& client_host_names);
  /// Ends every fault except wrong clocks and server modes. The supervisor keeps running.
  void stop_faults();
  /// Cuts the power of `node`, which the supervisor does not restart before add_node.
  void remove_node(SimulatedNode& node) {
    node.get_machine().cut_power();
    std::erase(nodes_, &node);
  }
  void add_node(SimulatedNode& node) { nodes_.push_back(&node); }
  /// Requires that the node is not removed.
  SimulatedNode& find_node(const Address& address) const;
  /// Makes every server active after stop_faults. Does nothing once it has succeeded.
  Result<void> reset_server_modes();
  /// True if some server may have lost its identity, so that it never answers for its replicas.
  bool has_destroyed_data() const { return has_destroyed_data_; }

 private:
  using NodeList = std::vector<SimulatedNode*>;

  struct Target {
    SimulatedNode* node = nullptr;
    std::vector<std::shared_ptr<const DiskImage>> images;
  };

  void supervise_processes();
  bool is_any_fault_in_effect() const;
  void restart_node(SimulatedNode& node);
  void save_disk_images();
  void schedule_fault();
  void inject_fault(FaultKind kind);
  void inject_network_fault(FaultKind kind);
  void stall_servers();
  void slow_down_server();
  void isolate_from_peers();
  void depose_leader();
  void change_clock_drift();
  void suspend_machine();
  void inject_disk_fault(FaultKind kind);
  void inject_file_errors();
  /// True if the next disk fault should affect only one mount of a tablet server.
  bool draw_mount_fault();
  void impair_mount(MountState state);
  void hang_mount();
  void restore_files(const Target& fault_target, std::shared_ptr<const DiskImage> image);
  void destroy_data(FaultKind kind);
  void shut_down_node(SimulatedNode& node);
  void change_server_mode();
  void set_server_mode(const SimulatedNode& node, pb::ServerMode mode, bool is_unreachable = false);

  // timestamp_faults.cc
  void poll_timestamp_voters();
  NodeList draw_subset(NodeList nodes, size_t node_count);
  void inject_timestamp_fault(FaultKind kind);
  void crash_timestamp_voters();
  void move_timestamp_voter();
  void partition_timestamp_voters();
  /// Cuts these servers off from the others. Each client reaches one side or both.
  void separate_hosts(std::set<std::string> host_names, Duration duration);

  SimulatedNode& draw_node();
  std::string draw_host_name();
  Duration draw_fault_duration();
  void crash_machine(const std::string& host_name, bool is_power_loss);
  void pause_machine(const std::string& host_name, Duration duration);
  void block_link(const std::string& source, const std::string& target, Duration duration);
  /// Runs `undo` after `duration` or in stop_faults, whichever is first.
  void schedule_undo(Duration duration, Task undo);

  Workload& workload_;
  Simulation& simulation_;
  Random& random_;
  SimulatedCluster& cluster_;
  std::list<ClientHost>& clients_;
  MasterClient& master_client_;
  NodeList nodes_;
  /// The voters that the masters have reported, the latest last.
  std::vector<NodeList> timestamp_voter_history_;
  std::vector<std::string> host_names_;
  std::vector<Target> fault_targets_;
  std::map<std::string, MonotonicTime> restart_times_;
  std::map<std::pair<std::string, std::string>, int> link_block_counts_;
  std::set<std::string> stopping_hosts_;
  /// The hosts whose current or last process has finished its start.
  std::set<std::string> started_hosts_;
  std::map<uint64_t, Task> undo_tasks_;
  uint64_t last_undo_id_ = 0;
  /// These have an undo task, but no effect while their machine runs.
  size_t armed_power_loss_count_ = 0;
  size_t pending_mode_change_count_ = 0;
  bool is_injecting_ = false;
  bool has_server_modes_ = false;
  bool has_destroyed_data_ = false;
  bool is_deposing_leader_ = false;
};

}  // namespace nyala::simulation
