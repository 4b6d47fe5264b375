#include "workload/fault_injection.h"

#include <absl/cleanup/cleanup.h>
#include <sched.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <future>

#include "common/process/machine_resources.h"
#include "workload/sql_connection.h"

namespace nyala::workload {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBusyProcessesPerCpu = 3;
constexpr size_t kBusyProcessesPerServer = 16;
constexpr Duration kStutterPause = 300ms;
constexpr Duration kStutterGap = 700ms;

Result<void> kill_nodes(const std::string& directory, std::span<const NodeStatus> nodes) {
  for (const NodeStatus& node : nodes) kill(*node.pid, SIGKILL);
  for (const NodeStatus& node : nodes) RETURN_IF_ERROR(stop_local_node(directory, node.name, true));
  return {};
}

/// Returns how long `server` took to become ready.
Result<Duration> restart_server(const std::string& directory, const NodeStatus& server) {
  const Clock::time_point start_time = Clock::now();
  RETURN_IF_ERROR(start_local_node(directory, server.name, true));
  return Clock::now() - start_time;
}

void pause_processes(const RunContext& context, const std::vector<int>& pids,
                     Clock::time_point end_time) {
  for (const int pid : pids) kill(pid, SIGSTOP);
  context.sleep_until(end_time);
  for (const int pid : pids) kill(pid, SIGCONT);
}

/// Returns deletions of keys that no shipment has, on tablets without a replica at `address`.
std::vector<Event> make_probe_events(const Table& table, const Address& address) {
  constexpr uint32_t kCandidateCount = 32;
  std::vector<Event> events;
  for (uint32_t id = UINT32_MAX; id > UINT32_MAX - kCandidateCount; --id) {
    std::string key;
    append_key_column(key, int64_t{id});
    const PartitionKey partition_key =
        get_partition_key(table.partition_schema, table.schema.get_key_types(), key);
    if (!std::ranges::contains(find_route(table, partition_key).replicas, address))
      events.push_back({.shipment_id = id, .kind = EventKind::kDelete});
  }
  return events;
}

/// A batch of the workload touches every server, so these tablets need writes of their own.
Result<std::vector<LatencySample>> probe_unaffected_tablets(RunContext& context,
                                                            const Address& address,
                                                            TimeRange fault_range) {
  constexpr Duration kProbeInterval = 20ms;
  constexpr Duration kWarmUpDuration = 1s;
  ASSIGN_OR_RETURN(const auto connection, context.connect_client());
  const auto batches = make_write_batches(context.dataset, connection.table->schema,
                                          make_probe_events(*connection.table, address));
  const auto session = connection.client->create_session();
  std::vector<LatencySample> latencies;
  for (Clock::time_point time = fault_range.start - kWarmUpDuration;
       !batches.empty() && time < fault_range.end && context.sleep_until(time);
       time = std::max(Clock::now(), time + kProbeInterval)) {
    ASSIGN_OR_RETURN(const WriteResult result,
                     connection.client->write_rows(*session, connection.table, batches));
    if (result.error) return add_context(*result.error, "write to the unaffected tablets");
    latencies.push_back({time, Clock::now() - time});
  }
  return latencies;
}

Result<FaultRecord> fail_server(RunContext& context, FaultKind fault, const std::string& directory,
                                const NodeStatus& server, TimeRange fault_range) {
  auto probe = std::async(std::launch::async, probe_unaffected_tablets, std::ref(context),
                          server.address, fault_range);
  FaultRecord record;
  if (!context.sleep_until(fault_range.start)) return record;
  if (fault == FaultKind::kPause) {
    pause_processes(context, {*server.pid}, fault_range.end);
  } else {
    RETURN_IF_ERROR(kill_nodes(directory, {&server, 1}));
    if (fault == FaultKind::kWipe) {
      // An empty server returns at once, so that the repair has the rest of the run.
      std::filesystem::remove_all(server.data_directory);
    } else {
      context.sleep_until(fault_range.end);
    }
    ASSIGN_OR_RETURN(record.restart_duration, restart_server(directory, server));
  }
  ASSIGN_OR_RETURN(record.unaffected_write_latencies, probe.get());
  return record;
}

/// Each server is down for an equal share of `fault_range`, and ready before the next one dies.
Result<FaultRecord> kill_each_server(RunContext& context, const std::string& directory,
                                     std::span<const NodeStatus> servers, TimeRange fault_range) {
  FaultRecord record;
  for (const NodeStatus& server : servers) {
    RETURN_IF_ERROR(kill_nodes(directory, {&server, 1}));
    if (!context.sleep_until(Clock::now() + (fault_range.end - fault_range.start) / servers.size()))
      break;
    ASSIGN_OR_RETURN(record.restart_duration, restart_server(directory, server));
  }
  return record;
}

Result<FaultRecord> restart_cluster(const std::string& directory,
                                    std::span<const NodeStatus> nodes) {
  RETURN_IF_ERROR(kill_nodes(directory, nodes));
  const Clock::time_point start_time = Clock::now();
  RETURN_IF_ERROR(start_local_cluster({.directory = directory}));
  return FaultRecord{Clock::now() - start_time};
}

/// To the tablet servers, a paused gateway process is a client that died without releasing its
/// lease.
Result<FaultRecord> pause_long_scans(const RunContext& context, Clock::time_point end_time) {
  ASSIGN_OR_RETURN(SqlConnection connection, SqlConnection::open_connection(context.dsn));
  ASSIGN_OR_RETURN(
      const SqlResult result,
      connection.execute_statement("SELECT pid FROM pg_stat_activity WHERE query LIKE 'FETCH %'"));
  std::vector<int> pids;
  for (const Row& row : result.parse_rows()) pids.push_back(std::get<int64_t>(row[0]));
  pause_processes(context, pids, end_time);
  return FaultRecord{};
}

/// Starts a process that spins until it is killed or this one ends. It has its own session, as
/// another user's job does, because Linux may share the CPUs per session.
Result<int> start_busy_process() {
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const char* const arguments[] = {"sh", "-c", "while kill -0 $PPID; do :; done", nullptr};
  int pid = 0;
  const int error_number =
      posix_spawnp(&pid, "sh", nullptr, &attributes, const_cast<char* const*>(arguments), environ);
  posix_spawnattr_destroy(&attributes);
  if (error_number == 0) return pid;
  return make_error(ErrorCode::kIoError, "cannot start sh: {}", std::strerror(error_number));
}

/// The processes inherit the CPU affinity of the calling thread.
Result<FaultRecord> run_busy_processes(const RunContext& context, size_t process_count,
                                       Clock::time_point end_time) {
  std::vector<int> pids;
  const absl::Cleanup stop_processes = [&] {
    for (const int pid : pids) kill(pid, SIGKILL);
    for (const int pid : pids) waitpid(pid, nullptr, 0);
  };
  while (pids.size() < process_count) {
    ASSIGN_OR_RETURN(const int pid, start_busy_process());
    pids.push_back(pid);
  }
  context.sleep_until(end_time);
  return FaultRecord{};
}

/// Applies to the calling thread and to all threads of `pid`.
void set_cpu_affinity(int pid, const cpu_set_t& cpus) {
  sched_setaffinity(0, sizeof cpus, &cpus);
  std::error_code error;
  for (const auto& thread :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
    sched_setaffinity(std::stoi(thread.path().filename()), sizeof cpus, &cpus);
  }
}

/// Confines a server to one CPU, which it shares with busy processes.
Result<FaultRecord> starve_server(const RunContext& context, int pid, Clock::time_point end_time) {
  cpu_set_t all_cpus{};
  cpu_set_t one_cpu{};
  const int cpu = sched_getcpu();
  if (cpu < 0 || sched_getaffinity(0, sizeof all_cpus, &all_cpus) != 0) {
    return make_error(ErrorCode::kIoError, "cannot read the CPU affinity: {}",
                      std::strerror(errno));
  }
  CPU_SET(cpu, &one_cpu);
  set_cpu_affinity(pid, one_cpu);
  const absl::Cleanup restore_affinity = [&] { set_cpu_affinity(pid, all_cpus); };
  return run_busy_processes(context, kBusyProcessesPerServer, end_time);
}

FaultRecord pause_repeatedly(const RunContext& context, int pid, Clock::time_point end_time) {
  while (Clock::now() < end_time) {
    pause_processes(context, {pid}, Clock::now() + kStutterPause);
    if (!context.sleep_until(Clock::now() + kStutterGap)) break;
  }
  return {};
}

}  // namespace

TimeRange get_fault_time_range(const FaultOptions& fault, TimeRange run_range) {
  const double run_seconds = get_seconds(run_range.end - run_range.start);
  const Clock::time_point start =
      run_range.start + make_duration(fault.start_seconds.value_or(run_seconds / 3));
  return {start,
          start + make_duration(fault.duration_seconds.value_or(std::min(run_seconds / 6, 15.0)))};
}

Result<FaultRecord> inject_fault(RunContext& context, FaultKind fault, const std::string& directory,
                                 TimeRange fault_range) {
  ASSIGN_OR_RETURN(LocalClusterStatus cluster, get_local_cluster_status(directory));
  std::vector<NodeStatus>& nodes = cluster.nodes;
  std::erase_if(nodes, [&](const NodeStatus& node) {
    return !node.pid || (fault != FaultKind::kKillAll && node.role != NodeRole::kTabletServer);
  });
  const NodeStatus& server = nodes.at(context.dataset.get_seed() % nodes.size());
  if (fault == FaultKind::kKill || fault == FaultKind::kPause || fault == FaultKind::kWipe) {
    return fail_server(context, fault, directory, server, fault_range);
  }
  if (!context.sleep_until(fault_range.start)) return FaultRecord{};
  if (fault == FaultKind::kKillEach)
    return kill_each_server(context, directory, nodes, fault_range);
  if (fault == FaultKind::kKillAll) return restart_cluster(directory, nodes);
  if (fault == FaultKind::kPauseScans) return pause_long_scans(context, fault_range.end);
  if (fault == FaultKind::kStutter) return pause_repeatedly(context, *server.pid, fault_range.end);
  if (fault == FaultKind::kBusyServer) return starve_server(context, *server.pid, fault_range.end);
  return run_busy_processes(context, kBusyProcessesPerCpu * get_available_cpu_count(),
                            fault_range.end);
}

}  // namespace nyala::workload
