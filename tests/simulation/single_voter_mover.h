// Moves the only voter of a tablet, and restarts it twice while it has a learner.
#pragma once

#include "io/lifetime.h"
#include "protocol/cluster_admin.pb.h"
#include "protocol/master_client.h"
#include "simulation/workload.h"
#include "support/harness/simulated_cluster.h"

namespace nyala::simulation {

/// Destroying it ends its faults, except for the servers' modes, which FaultInjector resets.
class SingleVoterMover {
 public:
  SingleVoterMover(ClientProcess& process, SimulatedCluster& cluster);
  ~SingleVoterMover() { undo_faults(); }

 private:
  void schedule_step(Duration min_delay, Duration max_delay, void (SingleVoterMover::*step)());
  void start_move();
  void pause_masters();
  void restart_source();
  void wait_for_start();
  void kill_source();
  void resume_learners();
  void finish_move();
  void set_source_mode(pb::ServerMode mode);
  void undo_faults();

  ClientProcess& process_;
  SimulatedCluster& cluster_;
  Random random_;
  const SimulatedNode* source_ = nullptr;
  MonotonicTime start_deadline_;
  Lifetime lifetime_;
};

}  // namespace nyala::simulation
