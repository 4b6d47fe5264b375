#include "simulation/single_voter_mover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/cluster_admin_methods.h"

namespace nyala::simulation {

using namespace std::chrono_literals;

SingleVoterMover::SingleVoterMover(ClientProcess& process, SimulatedCluster& cluster)
    : process_(process),
      cluster_(cluster),
      random_(hash_bytes("sole voter", process.workload.scenario.simulation.seed)) {
  // With lost packets, one tablet shows a commit long before another has the decision.
  for (const char* host_name : {"client0", "client1"})
    cluster_.get_simulation().set_send_delay(host_name, 30ms, 0.3);
  schedule_step(0s, 6s, &SingleVoterMover::start_move);
}

void SingleVoterMover::schedule_step(Duration min_delay, Duration max_delay,
                                     void (SingleVoterMover::*step)()) {
  cluster_.get_simulation().schedule_task(
      min_delay + draw_duration(random_, (max_delay - min_delay) / 2),
      lifetime_.guard_callback([this, step] { (this->*step)(); }));
}

void SingleVoterMover::start_move() {
  const Address address = draw_element(random_, process_.table->tablets).replicas[0];
  source_ = &*std::ranges::find(cluster_.get_tservers(), address, &SimulatedNode::get_address);
  spdlog::info("moving the sole voters of {}", address);
  set_source_mode(pb::SERVER_MODE_DECOMMISSIONING);
  schedule_step(0ms, 200ms, &SingleVoterMover::pause_masters);
}

// Without the masters, a learner is not promoted.
void SingleVoterMover::pause_masters() {
  process_.workload.record_failure();
  for (const SimulatedNode& node : cluster_.get_masters()) node.get_machine().set_paused(true);
  schedule_step(500ms, 1500ms, &SingleVoterMover::restart_source);
}

void SingleVoterMover::restart_source() {
  process_.workload.record_failure();
  source_->get_machine().kill_process();
  start_deadline_ = cluster_.get_simulation().get_time() + 5s;
  wait_for_start();
}

// The source then campaigns, and cannot write its new term.
void SingleVoterMover::wait_for_start() {
  process_.workload.record_failure();
  const bool is_ready = source_->get_server() != nullptr && source_->get_server()->is_ready();
  if (!is_ready && cluster_.get_simulation().get_time() < start_deadline_) {
    return schedule_step(200us, 400us, &SingleVoterMover::wait_for_start);
  }
  source_->get_machine().set_disk_delay(1s);
  source_->get_machine().set_copy_on_write(true);
  source_->get_machine().set_disk_full(true);
  process_.workload.has_had_full_disk = true;
  schedule_step(300ms, 900ms, &SingleVoterMover::kill_source);
}

void SingleVoterMover::kill_source() {
  source_->get_machine().kill_process();
  undo_faults();
  // A learner would tell the source of the term that it has lost.
  for (const SimulatedNode& node : cluster_.get_tservers())
    node.get_machine().set_paused(&node != source_);
  schedule_step(1500ms, 3s, &SingleVoterMover::resume_learners);
}

void SingleVoterMover::resume_learners() {
  undo_faults();
  schedule_step(1s, 3s, &SingleVoterMover::finish_move);
}

void SingleVoterMover::finish_move() {
  set_source_mode(pb::SERVER_MODE_ACTIVE);
  schedule_step(1s, 3s * process_.workload.scenario.time_scale, &SingleVoterMover::start_move);
}

void SingleVoterMover::set_source_mode(pb::ServerMode mode) {
  pb::SetServerModeRequest request;
  request.set_address(source_->get_address());
  request.set_mode(mode);
  process_.client.get_master_client().send_call(kSetServerModeMethod, request, 500ms,
                                                [](const auto&) {});
}

void SingleVoterMover::undo_faults() {
  if (source_ == nullptr) return;
  process_.workload.record_failure();
  source_->get_machine().set_disk_full(false);
  source_->get_machine().set_disk_delay({});
  for (const SimulatedNode& node : cluster_.get_tservers()) node.get_machine().set_paused(false);
  for (const SimulatedNode& node : cluster_.get_masters()) node.get_machine().set_paused(false);
}

}  // namespace nyala::simulation
