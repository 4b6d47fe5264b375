// The faults of FaultInjector that aim at the voters of the timestamp tablet.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/cluster_admin_methods.h"
#include "simulation/fault_injector.h"

namespace nyala::simulation {

using namespace std::chrono_literals;

void FaultInjector::poll_timestamp_voters() {
  if (!is_injecting_) return;
  master_client_.send_call(kGetClusterStatusMethod, {}, 1s, [this](const auto& status) {
    simulation_.schedule_task(300ms * workload_.scenario.time_scale,
                              [this] { poll_timestamp_voters(); });
    if (!status) return;
    NodeList voters;
    for (const pb::Member& member : status->timestamp_tablet().members()) {
      if (!member.is_learner()) voters.push_back(&find_node(member.address()));
    }
    if (voters.empty() ||
        (!timestamp_voter_history_.empty() && voters == timestamp_voter_history_.back()))
      return;
    workload_.statistics["timestamp_voter_changes"] += !timestamp_voter_history_.empty();
    timestamp_voter_history_.push_back(std::move(voters));
  });
}

FaultInjector::NodeList FaultInjector::draw_subset(NodeList nodes, size_t node_count) {
  while (nodes.size() > node_count) {
    nodes.erase(nodes.begin() + static_cast<ptrdiff_t>(random_.draw_below(nodes.size())));
  }
  return nodes;
}

void FaultInjector::inject_timestamp_fault(FaultKind kind) {
  if (timestamp_voter_history_.empty()) return;
  if (kind == FaultKind::kTimestampVoterCrash) return crash_timestamp_voters();
  if (kind == FaultKind::kTimestampVoterMove) return move_timestamp_voter();
  partition_timestamp_voters();
}

// With a slow wall clock, only its disk tells a restarted voter which timestamps were issued.
void FaultInjector::crash_timestamp_voters() {
  const NodeList& voters = timestamp_voter_history_.back();
  const bool is_power_loss = random_.draw_bool(0.4);
  const Duration offset = -draw_element<Duration>(random_, {0s, 2s, 1h});
  for (const SimulatedNode* node : draw_subset(voters, 1 + random_.draw_below(voters.size()))) {
    spdlog::info("target: {}", node->get_host_name());
    crash_machine(node->get_host_name(), is_power_loss);
    node->get_machine().set_wall_clock_offset(offset);
  }
}

// The masters decommission a server only while enough others are active.
void FaultInjector::move_timestamp_voter() {
  const NodeList& voters = timestamp_voter_history_.back();
  for (const SimulatedNode& node : cluster_.get_tservers()) {
    if (!std::ranges::contains(voters, &node) && random_.draw_bool(0.2)) {
      set_server_mode(node, pb::SERVER_MODE_ACTIVE);
    }
  }
  const SimulatedNode& node = *draw_element(random_, voters);
  // A server that is wrongly declared lost is fenced until it registers again.
  set_server_mode(node, pb::SERVER_MODE_DECOMMISSIONING, /*is_unreachable=*/random_.draw_bool(0.4));
  // It then keeps a configuration in which it votes, and only clients reach it.
  if (random_.draw_bool(0.4)) separate_hosts({node.get_host_name()}, 3 * draw_fault_duration());
}

// The voters may be former ones, which clients and servers with stale routes still ask.
void FaultInjector::partition_timestamp_voters() {
  const NodeList voters = random_.draw_bool(0.5) ? timestamp_voter_history_.back()
                                                 : draw_element(random_, timestamp_voter_history_);
  const NodeList separated_voters = draw_subset(voters, voters.size() / 2 + random_.draw_below(2));
  std::set<std::string> host_names;
  for (const SimulatedNode* node : nodes_) {
    if (std::ranges::contains(voters, node) ? std::ranges::contains(separated_voters, node)
                                            : random_.draw_bool(0.4)) {
      host_names.insert(node->get_host_name());
    }
  }
  separate_hosts(std::move(host_names), 2 * draw_fault_duration());
}

void FaultInjector::separate_hosts(std::set<std::string> host_names, Duration duration) {
  std::vector<std::string> other_names;
  for (const SimulatedNode* node : nodes_) {
    if (!host_names.contains(node->get_host_name())) other_names.push_back(node->get_host_name());
  }
  for (const ClientHost& client : clients_) {
    const double choice = random_.draw_fraction();
    if (choice < 0.2) host_names.insert(client.get_host_name());
    if (choice > 0.8) other_names.push_back(client.get_host_name());
  }
  spdlog::info("partition: duration_ms={} sides={} {}", duration / 1ms, host_names, other_names);
  for (const std::string& host_name : host_names) {
    for (const std::string& other_name : other_names) {
      block_link(host_name, other_name, duration);
      block_link(other_name, host_name, duration);
    }
  }
}

}  // namespace nyala::simulation
