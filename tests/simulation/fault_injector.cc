#include "simulation/fault_injector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>

#include "io/resource_errors.h"
#include "protocol/cluster_admin_methods.h"
#include "support/harness/random_stalls.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSupervisionInterval = 50ms;
constexpr size_t kMaxImageCount = 4;
/// The limit of adjtimex. No request may fail because of a drift up to this.
constexpr int64_t kMaxSlewPpm = 100'000;

pb::SetServerModeRequest make_mode_request(const SimulatedNode& node, pb::ServerMode mode) {
  pb::SetServerModeRequest request;
  request.set_address(node.get_address());
  request.set_mode(mode);
  return request;
}

}  // namespace

FaultInjector::FaultInjector(Workload& workload, SimulatedCluster& cluster,
                             std::list<ClientHost>& clients, MasterClient& master_client)
    : workload_(workload),
      simulation_(workload.simulation),
      random_(simulation_.get_random()),
      cluster_(cluster),
      clients_(clients),
      master_client_(master_client) {
  for (SimulatedNode& node : cluster.get_masters()) nodes_.push_back(&node);
  for (SimulatedNode& node : cluster.get_tservers()) nodes_.push_back(&node);
  for (const SimulatedNode* node : nodes_) host_names_.push_back(node->get_host_name());
  for (const ClientHost& client : clients) host_names_.push_back(client.get_host_name());

  const Address address = draw_element(random_, workload.initial_table->tablets[0].replicas);
  fault_targets_.push_back({&find_node(address)});
  if (cluster.get_masters().size() == 3) fault_targets_.push_back({nodes_[random_.draw_below(3)]});
  supervise_processes();
}

void FaultInjector::supervise_processes() {
  const auto is_due = [&](const std::string& host_name) {
    return !simulation_.get_machine(host_name).is_running() &&
           (!is_injecting_ || simulation_.get_time() >= restart_times_[host_name]);
  };
  if (workload_.has_had_failure && is_any_fault_in_effect()) workload_.record_failure();
  for (SimulatedNode* node : nodes_) {
    if (is_due(node->get_host_name())) restart_node(*node);
    if (node->get_server() != nullptr && node->get_server()->is_ready()) {
      started_hosts_.insert(node->get_host_name());
    }
  }
  for (ClientHost& client : clients_) {
    if (is_due(client.get_host_name())) client.start_process();
  }
  simulation_.schedule_task(draw_duration(random_, kSupervisionInterval),
                            [this] { supervise_processes(); });
}

bool FaultInjector::is_any_fault_in_effect() const {
  // Replicas can wait for a destroyed disk until the operator trusts theirs.
  return has_destroyed_data_ || undo_tasks_.size() > armed_power_loss_count_ ||
         !std::ranges::all_of(host_names_, [this](const std::string& host_name) {
           return simulation_.get_machine(host_name).is_running();
         });
}

void FaultInjector::restart_node(SimulatedNode& node) {
  spdlog::info("starting {}", node.get_host_name());
  stopping_hosts_.erase(node.get_host_name());
  const std::optional<Error> abort_reason = node.get_machine().get_abort_reason();
  if (started_hosts_.erase(node.get_host_name()) > 0 && abort_reason &&
      is_resource_error(*abort_reason)) {
    workload_.report_violation(fmt::format("{} has exited because of a resource error: {}",
                                           node.get_host_name(), *abort_reason));
  }
  const Result<void> result = node.start_server();
  if (result) return;
  spdlog::info("{} cannot start: {}", node.get_host_name(), result.error());
  const ErrorCode code = result.error().code;
  ++workload_.statistics[fmt::format("error.start.{}", get_error_name(code))];
  if (is_resource_error(result.error()) && is_injecting_) return;
  if (workload_.scenario.has_fault(FaultKind::kCorruption) &&
      (code == ErrorCode::kCorruption || code == ErrorCode::kUnsupported) &&
      std::ranges::contains(fault_targets_, &node, &Target::node)) {
    return node.get_machine().restore_disk(nullptr);  // The operator replaces the disk.
  }
  workload_.report_violation(
      fmt::format("{} cannot start: {}", node.get_host_name(), result.error()));
}

void FaultInjector::save_disk_images() {
  if (!workload_.scenario.has_fault(FaultKind::kRestoredDisk) || !is_injecting_) return;
  for (Target& fault_target : fault_targets_) {
    auto& images = fault_target.images;
    // The newest image and a random choice of the older ones remain.
    if (images.size() == kMaxImageCount) {
      images.erase(images.begin() + static_cast<ptrdiff_t>(random_.draw_below(images.size())));
    }
    images.push_back(fault_target.node->get_machine().save_disk());
  }
  simulation_.schedule_task(draw_duration(random_, 500ms * workload_.scenario.time_scale),
                            [this] { save_disk_images(); });
}

void FaultInjector::start_faults() {
  is_injecting_ = true;
  save_disk_images();
  poll_timestamp_voters();
  simulation_.set_fault_injection(workload_.scenario.simulation.injects_faults);
  if (!workload_.scenario.faults.empty()) schedule_fault();
}

void FaultInjector::stop_faults() {
  spdlog::info("the faults stop");
  is_injecting_ = false;
  simulation_.set_fault_injection(false);
  for (auto& [id, undo] : std::exchange(undo_tasks_, {})) undo();
  if (!has_server_modes_ && !workload_.scenario.has_fault(FaultKind::kServerMode)) return;
  simulation_.run_until([&] { return pending_mode_change_count_ == 0; }, 1min);
  simulation_.run_for(1s);  // Delivers the requests that a blocked link held back.
  has_server_modes_ = true;
}

Result<void> FaultInjector::reset_server_modes() {
  if (!has_server_modes_) return {};
  for (const SimulatedNode& node : cluster_.get_tservers()) {
    const auto response = master_client_.run_call(
        kSetServerModeMethod, make_mode_request(node, pb::SERVER_MODE_ACTIVE), 5s);
    if (!response) return add_context(response.error(), "reset a server's mode");
  }
  has_server_modes_ = false;
  return {};
}

void FaultInjector::break_lasting_link(const std::vector<std::string>& client_host_names) {
  if (!workload_.scenario.lasting_link) return;
  const LastingLink& link = *workload_.scenario.lasting_link;
  for (const std::string& source :
       link.source.empty() ? std::span(client_host_names) : std::span(&link.source, 1)) {
    for (const auto& direction : {std::pair(source, link.target), std::pair(link.target, source)}) {
      ++link_block_counts_[direction];
      simulation_.set_link_blocked(direction.first, direction.second, true);
      if (link.is_one_way) break;
    }
  }
}

void FaultInjector::schedule_fault() {
  // Some faults come in quick succession, to hit the recovery from the previous one.
  const Duration mean_delay = random_.draw_bool(0.25) ? 10ms : workload_.scenario.fault_interval;
  simulation_.schedule_task(draw_duration(random_, mean_delay), [this] {
    if (!is_injecting_) return;
    const FaultKind kind = draw_element(random_, workload_.scenario.faults);
    ++workload_.statistics[fmt::format("fault.{}", kind)];
    spdlog::info("fault: {}", kind);
    if (kind != FaultKind::kClockJump && kind != FaultKind::kClockDrift &&
        kind != FaultKind::kServerMode) {
      workload_.has_had_failure = true;
      workload_.record_failure();
    }
    workload_.has_had_full_disk |= kind == FaultKind::kFullDisk;
    inject_fault(kind);
    schedule_fault();
  });
}

void FaultInjector::inject_fault(FaultKind kind) {
  switch (kind) {
    case FaultKind::kKill:
    case FaultKind::kPowerLoss:
      return crash_machine(draw_node().get_host_name(), kind == FaultKind::kPowerLoss);
    case FaultKind::kPowerLossOfAllMachines:
      for (const SimulatedNode* node : nodes_) crash_machine(node->get_host_name(), true);
      return;
    case FaultKind::kGracefulRestart:
      return shut_down_node(draw_node());
    case FaultKind::kClientCrash:
      return crash_machine(host_names_[nodes_.size() + random_.draw_below(clients_.size())],
                           random_.draw_bool(0.5));
    case FaultKind::kPause: {
      const std::string host_name = draw_host_name();
      return pause_machine(host_name, draw_fault_duration());
    }
    case FaultKind::kStalls:
      return stall_servers();
    case FaultKind::kSlowExecutor: {
      SimulatedMachine& machine = draw_node().get_machine();
      machine.set_executor_delay(draw_duration(random_, 300ms));
      return schedule_undo(draw_fault_duration(), [&machine] { machine.set_executor_delay({}); });
    }
    case FaultKind::kSlowServer:
      return slow_down_server();
    case FaultKind::kIsolationFromPeers:
      return isolate_from_peers();
    case FaultKind::kClockJump: {
      const auto bound = draw_element<Duration>(random_, {10ms, 300ms, 5s, 5h, 24h * 21});
      const Duration offset = draw_duration(random_, bound) - bound;
      spdlog::info("clock offset: {} ms", offset / 1ms);
      // Several machines may share a wrong time source.
      for (size_t count = draw_element<size_t>(random_, {1, 1, 5}); count > 0; --count) {
        simulation_.get_machine(draw_host_name()).set_wall_clock_offset(offset);
      }
      return;
    }
    case FaultKind::kClockDrift:
      return change_clock_drift();
    case FaultKind::kSuspension:
      return suspend_machine();
    case FaultKind::kDeposedLeader:
      return depose_leader();
    case FaultKind::kServerMode:
      return change_server_mode();
    case FaultKind::kTimestampVoterCrash:
    case FaultKind::kTimestampVoterMove:
    case FaultKind::kTimestampPartition:
      return inject_timestamp_fault(kind);
    case FaultKind::kIsolation:
    case FaultKind::kOneWayPartition:
    case FaultKind::kOutage:
    case FaultKind::kConnectionReset:
      return inject_network_fault(kind);
    case FaultKind::kPowerLossWithinFileOperation:
    case FaultKind::kFullDisk:
    case FaultKind::kHungDisk:
      return inject_disk_fault(kind);
    case FaultKind::kFileErrors:
      return inject_file_errors();
    case FaultKind::kWipedDisk:
    case FaultKind::kRestoredDisk:
    case FaultKind::kCorruption:
      return destroy_data(kind);
  }
}

void FaultInjector::inject_network_fault(FaultKind kind) {
  const Duration duration = draw_fault_duration();
  if (kind == FaultKind::kOutage) {
    for (const SimulatedNode& source : cluster_.get_tservers()) {
      for (const SimulatedNode& target : cluster_.get_tservers()) {
        block_link(source.get_host_name(), target.get_host_name(), duration);
      }
    }
    return schedule_undo(duration, [this, start_time = simulation_.get_time()] {
      workload_.history.outages.push_back({start_time, simulation_.get_time()});
    });
  }
  const std::string host_name = draw_host_name();
  if (kind == FaultKind::kConnectionReset) return simulation_.reset_connections(host_name);
  const bool blocks_output = random_.draw_bool(0.5);
  for (size_t index = 0; index < host_names_.size(); ++index) {
    if (index >= nodes_.size() && random_.draw_bool(0.4)) continue;
    if (kind == FaultKind::kOneWayPartition && random_.draw_bool(0.3)) continue;
    if (kind == FaultKind::kIsolation || blocks_output)
      block_link(host_name, host_names_[index], duration);
    if (kind == FaultKind::kIsolation || !blocks_output)
      block_link(host_names_[index], host_name, duration);
  }
}

// It is always the same server, because it takes seconds until its peers take its leaderships.
void FaultInjector::stall_servers() {
  const double stalled_fraction = draw_element(random_, {0.03, 0.1, 0.25});
  std::list<RandomStalls> stalls;
  for (SimulatedNode& node : cluster_.get_tservers()) {
    stalls.emplace_back(simulation_, node.get_machine(), stalled_fraction);
  }
  // They last long enough to overlap with the next faults.
  schedule_undo(draw_duration(random_, 2s),
                [stalls = std::move(stalls)]() mutable { stalls.clear(); });
}

void FaultInjector::slow_down_server() {
  const SimulatedNode& node = *fault_targets_.front().node;
  const Duration delay = 20ms + draw_duration(random_, 60ms);
  const Duration duration = 3s + draw_fault_duration();
  if (random_.draw_bool(0.5)) {
    node.get_machine().set_disk_delay(delay);
    return schedule_undo(duration, [&node] { node.get_machine().set_disk_delay({}); });
  }
  simulation_.set_send_delay(node.get_host_name(), delay, draw_element(random_, {0.1, 1.0}));
  schedule_undo(duration,
                [this, &node] { simulation_.set_send_delay(node.get_host_name(), {}, 0); });
}

void FaultInjector::isolate_from_peers() {
  const std::string& host_name = draw_node().get_host_name();
  // Long enough for a repair in the scenarios with a short grace period.
  const Duration duration = 3 * draw_fault_duration();
  const auto& masters = cluster_.get_masters();
  const bool is_master = std::ranges::contains(masters, host_name, &SimulatedNode::get_host_name);
  for (const SimulatedNode& peer : is_master ? masters : cluster_.get_tservers()) {
    block_link(host_name, peer.get_host_name(), duration);
    block_link(peer.get_host_name(), host_name, duration);
  }
}

// The leader is paused through the election of its successor, and then believes for a while that it
// still leads. Only readers reach it: a writer's uncommitted entry would already block every read.
void FaultInjector::depose_leader() {
  if (is_deposing_leader_) return;
  const Address address = draw_element(random_, workload_.initial_table->tablets).replicas[0];
  const std::string& leader = find_node(address).get_host_name();
  spdlog::info("target: {}", leader);
  const Duration pause = 1300ms + draw_duration(random_, 300ms);
  pause_machine(leader, pause);
  for (const std::string& host_name : host_names_) {
    if (host_name == kGatewayHostName) continue;
    block_link(leader, host_name, pause + 1s);
    block_link(host_name, leader, pause + 1s);
  }
  is_deposing_leader_ = true;
  schedule_undo(pause + 2s, [this] { is_deposing_leader_ = false; });
}

void FaultInjector::change_clock_drift() {
  const auto bound = draw_element<int64_t>(random_, {500, 5000, kMaxSlewPpm, kMaxSlewPpm, 800'000});
  const auto draw_ppm = [&] { return static_cast<int64_t>(random_.draw_below(2 * bound)) - bound; };
  const int64_t monotonic_ppm = draw_ppm();
  const ClockDrift drift{monotonic_ppm, random_.draw_bool(0.8) ? monotonic_ppm : draw_ppm()};
  spdlog::info("clock drift: monotonic_ppm={} wall_ppm={}", drift.monotonic_ppm, drift.wall_ppm);
  workload_.has_had_failure |= bound > kMaxSlewPpm;
  workload_.max_clock_rate =
      std::max(workload_.max_clock_rate, 1 + static_cast<double>(monotonic_ppm) / 1e6);
  // Several machines may share a wrong time source.
  for (size_t count = draw_element<size_t>(random_, {1, 1, 5}); count > 0; --count) {
    SimulatedMachine& machine = simulation_.get_machine(draw_host_name());
    machine.set_clock_drift(drift);
    if (bound <= kMaxSlewPpm && random_.draw_bool(0.5)) continue;
    schedule_undo(3 * draw_fault_duration(), [&machine] { machine.set_clock_drift({}); });
  }
}

void FaultInjector::suspend_machine() {
  using enum Suspension;
  SimulatedMachine& machine = simulation_.get_machine(draw_host_name());
  if (!machine.is_running()) return;
  const Suspension suspension =
      draw_element(random_, {kClocksAdvance, kMonotonicClockStops, kBothClocksStop});
  const Duration duration = draw_fault_duration();
  spdlog::info("suspension: kind={} duration_ms={}", std::to_underlying(suspension),
               duration / 1ms);
  machine.set_suspension(suspension);
  schedule_undo(duration, [&machine] { machine.set_suspension(kNone); });
}

bool FaultInjector::draw_mount_fault() {
  return !workload_.scenario.replica_directories.empty() && random_.draw_bool(0.7);
}

void FaultInjector::impair_mount(MountState state) {
  const auto& servers = cluster_.get_tservers();
  const SimulatedNode& node = servers[random_.draw_below(servers.size())];
  const std::string mount = draw_element(random_, workload_.scenario.replica_directories);
  spdlog::info("target: {} mount={} state={}", node.get_host_name(), mount,
               std::to_underlying(state));
  ++workload_.statistics[state == MountState::kFull ? "fault.full_mount" : "fault.failed_mount"];
  node.get_machine().set_mount_state(mount, state);
  // It takes 5 s until a disk counts as failed, and as long until a move gives up on its flush.
  schedule_undo(draw_duration(random_, 4s * workload_.scenario.time_scale), [&node, mount] {
    node.get_machine().set_mount_state(mount, MountState::kHealthy);
  });
}

void FaultInjector::hang_mount() {
  const auto& servers = cluster_.get_tservers();
  const SimulatedNode& node = servers[random_.draw_below(servers.size())];
  const std::string mount = draw_element(random_, workload_.scenario.replica_directories);
  // It takes 10 s until a disk is suspended, and 45 s until it counts as failed.
  const Duration duration = draw_duration(random_, draw_element<Duration>(random_, {4s, 20s, 60s}));
  spdlog::info("target: {} hung_mount={} duration_ms={}", node.get_host_name(), mount,
               duration / 1ms);
  ++workload_.statistics["fault.hung_mount"];
  node.get_machine().hang_mount_after(mount, 1 + random_.draw_below(30));
  schedule_undo(duration, [&node, mount] {
    node.get_machine().set_mount_state(mount, MountState::kHealthy);
  });
}

void FaultInjector::restore_files(const Target& fault_target,
                                  std::shared_ptr<const DiskImage> image) {
  SimulatedMachine& machine = fault_target.node->get_machine();
  const std::vector<std::string>& mounts = workload_.scenario.replica_directories;
  if (&fault_target == &fault_targets_.front() && draw_mount_fault()) {
    const std::string mount = random_.draw_bool(0.4) ? "/data" : draw_element(random_, mounts);
    spdlog::info("mount={}", mount);
    ++workload_.statistics["fault.restored_mount"];
    return machine.restore_mount(mount, std::move(image));
  }
  machine.restore_disk(image);
  // The operator creates the directories on new disks.
  for (const std::string& mount : mounts) machine.restore_mount(mount, image);
}

void FaultInjector::inject_disk_fault(FaultKind kind) {
  if (kind == FaultKind::kFullDisk && draw_mount_fault()) return impair_mount(MountState::kFull);
  if (kind == FaultKind::kHungDisk && draw_mount_fault()) return hang_mount();
  SimulatedMachine& machine = draw_node().get_machine();
  if (kind == FaultKind::kPowerLossWithinFileOperation) {
    machine.cut_power_after(1 + random_.draw_below(draw_element<uint64_t>(random_, {8, 60})));
    ++armed_power_loss_count_;
    schedule_undo(1h, [&machine] { machine.cut_power_after(0); });
  } else if (kind == FaultKind::kFullDisk) {
    machine.set_copy_on_write(random_.draw_bool(0.3));
    machine.set_disk_full(true);
    schedule_undo(draw_fault_duration(), [&machine] { machine.set_disk_full(false); });
  } else {
    machine.set_disk_hung(true);
    schedule_undo(draw_fault_duration(), [&machine] { machine.set_disk_hung(false); });
  }
}

// All servers may have the errors at once, as when they share a limit or a workload.
void FaultInjector::inject_file_errors() {
  if (draw_mount_fault()) return impair_mount(MountState::kFailed);
  const ErrorCode code = draw_element(
      random_, {ErrorCode::kIoError, ErrorCode::kResourceExhausted, ErrorCode::kDiskFull});
  const double probability = draw_element(random_, {0.01, 0.1, 0.5, 1.0});
  const Duration duration = draw_fault_duration();
  spdlog::info("file errors: code={} probability={}", get_error_name(code), probability);
  for (SimulatedNode* node : random_.draw_bool(0.3) ? nodes_ : std::vector{&draw_node()}) {
    SimulatedMachine& machine = node->get_machine();
    machine.set_file_errors(code, probability);
    schedule_undo(duration, [&machine, code] { machine.set_file_errors(code, 0); });
  }
}

void FaultInjector::destroy_data(FaultKind kind) {
  const Target& fault_target =
      random_.draw_bool(0.7) ? fault_targets_.front() : fault_targets_.back();
  SimulatedMachine& machine = fault_target.node->get_machine();
  spdlog::info("fault_target: {}", fault_target.node->get_host_name());
  has_destroyed_data_ = true;
  if (kind == FaultKind::kCorruption) {
    machine.corrupt_file(
        draw_element<std::string_view>(random_, {"", "tablets", "tablets", "wal"}));
    // A restart empties the caches that would hide the damage.
    if (random_.draw_bool(0.5)) crash_machine(fault_target.node->get_host_name(), false);
    return;
  }
  crash_machine(fault_target.node->get_host_name(), random_.draw_bool(0.5));
  if (kind == FaultKind::kWipedDisk) return restore_files(fault_target, nullptr);
  restore_files(fault_target, random_.draw_bool(0.5) ? fault_target.images.back()
                                                     : draw_element(random_, fault_target.images));
  // The peers forget the WAL positions that they have seen since their last save.
  for (const SimulatedNode* node : nodes_) {
    if (random_.draw_bool(0.3)) crash_machine(node->get_host_name(), false);
  }
}

void FaultInjector::shut_down_node(SimulatedNode& node) {
  if (node.get_server() == nullptr || !node.get_machine().is_running()) return;
  if (!stopping_hosts_.insert(node.get_host_name()).second) return;
  node.get_server()->prepare_shutdown([this, &node] {
    simulation_.schedule_task({}, [this, &node] { crash_machine(node.get_host_name(), false); });
  });
}

void FaultInjector::change_server_mode() {
  const auto& servers = cluster_.get_tservers();
  const pb::ServerMode mode =
      draw_element(random_, {pb::SERVER_MODE_ACTIVE, pb::SERVER_MODE_ACTIVE,
                             pb::SERVER_MODE_MAINTENANCE, pb::SERVER_MODE_DECOMMISSIONING});
  set_server_mode(servers[random_.draw_below(servers.size())], mode);
}

void FaultInjector::set_server_mode(const SimulatedNode& node, pb::ServerMode mode,
                                    bool is_unreachable) {
  has_server_modes_ = true;
  spdlog::info("{}: {} is_unreachable={}", node.get_host_name(), pb::ServerMode_Name(mode),
               is_unreachable);
  ++pending_mode_change_count_;
  pb::SetServerModeRequest request = make_mode_request(node, mode);
  request.set_is_unreachable(is_unreachable);
  master_client_.send_call(kSetServerModeMethod, request, 1s,
                           [this](const auto&) { --pending_mode_change_count_; });
}

SimulatedNode& FaultInjector::find_node(const Address& address) const {
  return **std::ranges::find(nodes_, address, &SimulatedNode::get_address);
}

SimulatedNode& FaultInjector::draw_node() {
  auto& nodes = random_.draw_bool(0.8) ? cluster_.get_tservers() : cluster_.get_masters();
  SimulatedNode& node = nodes[random_.draw_below(nodes.size())];
  spdlog::info("target: {}", node.get_host_name());
  return node;
}

std::string FaultInjector::draw_host_name() {
  if (random_.draw_bool(0.8)) return draw_node().get_host_name();
  std::string host_name = draw_element(random_, host_names_);
  spdlog::info("target: {}", host_name);
  return host_name;
}

Duration FaultInjector::draw_fault_duration() {
  const auto mean = draw_element<Duration>(random_, {10ms, 300ms, 1500ms, 1500ms, 4s});
  return draw_duration(random_, mean * workload_.scenario.time_scale);
}

void FaultInjector::crash_machine(const std::string& host_name, bool is_power_loss) {
  SimulatedMachine& machine = simulation_.get_machine(host_name);
  if (is_power_loss) {
    machine.cut_power();
  } else {
    machine.kill_process();
  }
  restart_times_[host_name] = simulation_.get_time() + draw_fault_duration();
}

void FaultInjector::pause_machine(const std::string& host_name, Duration duration) {
  SimulatedMachine& machine = simulation_.get_machine(host_name);
  machine.set_paused(true);
  schedule_undo(duration, [&machine] { machine.set_paused(false); });
}

void FaultInjector::block_link(const std::string& source, const std::string& target,
                               Duration duration) {
  if (source == target) return;
  ++link_block_counts_[{source, target}];
  simulation_.set_link_blocked(source, target, true);
  schedule_undo(duration, [=, this] {
    if (--link_block_counts_[{source, target}] == 0)
      simulation_.set_link_blocked(source, target, false);
  });
}

void FaultInjector::schedule_undo(Duration duration, Task undo) {
  undo_tasks_[++last_undo_id_] = std::move(undo);
  simulation_.schedule_task(duration, [this, id = last_undo_id_] {
    if (auto entry = undo_tasks_.extract(id)) entry.mapped()();
  });
}

}  // namespace nyala::simulation
