#include "workload/fault_injection.h"

#include <algorithm>
#include <csignal>
#include <filesystem>

namespace nyala::workload {

TimeRange get_fault_time_range(TimeRange run_range) {
  const Duration duration = run_range.end - run_range.start;
  const Clock::time_point start = run_range.start + duration / 3;
  return {start, start + std::min<Duration>(duration / 6, std::chrono::seconds(15))};
}

Result<Duration> inject_fault(RunContext& context, FaultKind fault, const std::string& directory,
                              TimeRange fault_range) {
  ASSIGN_OR_RETURN(const LocalClusterStatus cluster, get_local_cluster_status(directory));
  std::vector<NodeStatus> faulted_nodes;
  std::ranges::copy_if(
      cluster.nodes, std::back_inserter(faulted_nodes), [&](const NodeStatus& node) {
        return node.pid && (fault == FaultKind::kKillAll || node.role == NodeRole::kTabletServer);
      });
  if (fault != FaultKind::kKillAll)
    faulted_nodes = {faulted_nodes.at(context.dataset.get_seed() % faulted_nodes.size())};

  if (!context.sleep_until(fault_range.start)) return Duration();
  for (const NodeStatus& node : faulted_nodes)
    kill(*node.pid, fault == FaultKind::kPause ? SIGSTOP : SIGKILL);
  if (fault != FaultKind::kPause) {
    for (const NodeStatus& node : faulted_nodes)
      RETURN_IF_ERROR(stop_local_node(directory, node.name, true));
  }
  if (fault == FaultKind::kWipe) std::filesystem::remove_all(faulted_nodes[0].data_directory);
  // An empty server returns at once, so that the repair has the rest of the run.
  if (fault == FaultKind::kKill || fault == FaultKind::kPause) context.sleep_until(fault_range.end);

  const Clock::time_point restore_time = Clock::now();
  if (fault == FaultKind::kPause) {
    kill(*faulted_nodes[0].pid, SIGCONT);
  } else if (fault == FaultKind::kKillAll) {
    RETURN_IF_ERROR(start_local_cluster({.directory = directory}));
  } else {
    RETURN_IF_ERROR(start_local_node(directory, faulted_nodes[0].name, true));
  }
  return Clock::now() - restore_time;
}

}  // namespace nyala::workload
