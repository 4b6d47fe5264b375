// Replica hosts on simulated machines, for tests.
#pragma once

#include <deque>
#include <optional>

#include "replication/testing/list_state_machine.h"
#include "sim/simulation.h"

namespace nyala {

struct SimulatedHost {
  std::string name;
  ServerId server_id;
  SimulatedMachine* machine = nullptr;
  // Set while the process runs.
  Environment* environment = nullptr;
  std::optional<RpcServer> rpc_server;
  std::optional<ListStateMachineFactory> factory;
  std::unique_ptr<ReplicaHost> host;

  Member get_member() const { return {server_id, name + ":1"}; }
  /// Returns null unless the replica is running.
  Replica* find_replica(TabletId tablet_id) const {
    return host ? host->find_replica(tablet_id) : nullptr;
  }
  double get_counter_value(const std::string& name) const;
};

/// Every write and read made through it is checked against the History.
class SimulatedHosts {
 public:
  /// Starts the hosts. `host_options` supplies everything but identity and directory.
  SimulatedHosts(size_t host_count, const SimulationOptions& options,
                 ReplicaHostOptions host_options = {});

  Simulation& get_simulation() { return *simulation_; }
  std::deque<SimulatedHost>& get_hosts() { return hosts_; }
  SimulatedHost& get_host(size_t index) { return hosts_[index]; }
  /// Returns null for an identity that was wiped.
  SimulatedHost* find_host(ServerId server_id);
  const GroupHistory& get_history(TabletId tablet_id) { return history_[tablet_id]; }
  /// Runs the simulation until `is_done`, and returns false after `timeout`.
  bool wait_until(const std::function<bool()>& is_done,
                  Duration timeout = std::chrono::seconds(60));

  /// Returns the error of ReplicaHost::open_host.
  Result<void> start_host(SimulatedHost& host);
  /// Restarts `host` with an empty disk and a new identity.
  void wipe_host(SimulatedHost& host);
  void isolate_host(const SimulatedHost& host);

  /// Creates the group on the hosts at `host_indexes`, the first of which is its preferred leader.
  void create_group(TabletId tablet_id, const std::vector<size_t>& host_indexes);
  /// Returns the host with the highest term among those that believe that they lead, or null.
  SimulatedHost* find_leader(TabletId tablet_id);
  SimulatedHost& wait_for_leader(TabletId tablet_id);
  /// True if the leader's members are running and have applied its whole log.
  bool has_converged(TabletId tablet_id);

  /// Proposes a unique value, padded to `size_bytes`. `on_done` may be null.
  Result<void> start_write(SimulatedHost& host, TabletId tablet_id, size_t size_bytes = 8,
                           CompletionCallback on_done = nullptr);
  /// Retries at the current leader until a write is acknowledged. Returns false after a minute.
  bool write_value(TabletId tablet_id, size_t size_bytes = 8);
  /// Retries at the current leader until the change has committed.
  bool change_configuration(TabletId tablet_id, ConfigurationChange::Kind kind,
                            const SimulatedHost& host);

  enum class ReadKind : uint8_t { kConfirm, kSafe, kSafeAfterRenewal };
  /// Calls confirm_leadership or wait_until_safe. `on_done` may be null.
  void start_read(SimulatedHost& host, ReadKind kind, const std::vector<TabletId>& tablet_ids,
                  Timestamp timestamp, ReadCallback on_done = nullptr);
  Result<ReadGrant> run_read(SimulatedHost& host, ReadKind kind, TabletId tablet_id,
                             Timestamp timestamp = {});

 private:
  /// Starts operations at the leader until one succeeds.
  bool retry_at_leader(
      TabletId tablet_id,
      const std::function<void(SimulatedHost&, CompletionCallback)>& start_attempt);

  const ReplicaHostOptions host_options_;
  History history_;
  std::deque<SimulatedHost> hosts_;
  uint64_t last_server_id_ = 0;
  uint64_t last_value_ = 0;
  /// Last, because destroying it stops the processes.
  std::unique_ptr<Simulation> simulation_;
};

}  // namespace nyala
