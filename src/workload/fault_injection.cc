#include "workload/fault_injection.h"

#include <absl/cleanup/cleanup.h>
#include <sched.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <filesystem>
#include <future>
#include <thread>

#include "common/process/machine_resources.h"
#include "workload/sql_connection.h"

namespace nyala::workload {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBusyProcessesPerCpu = 3;
constexpr size_t kBusyProcessesPerServer = 16;
constexpr Duration kStutterPause = 300ms;
constexpr Duration kStutterGap = 700ms;
constexpr double kMinStallSeconds = 0.02;
constexpr double kMaxStallSeconds = 0.1;

Result<void> kill_nodes(const std::string& directory, std::span<const NodeStatus> nodes) {
  for (const NodeStatus& node : nodes) kill(*node.pid, SIGKILL);
  for (const NodeStatus& node : nodes) RETURN_IF_ERROR(stop_local_node(directory, node.name, true));
  return {};
}

/// Returns how long `servers` took to become ready.
Result<Duration> restart_servers(const std::string& directory,
                                 std::span<const NodeStatus> servers) {
  const Clock::time_point start_time = Clock::now();
  for (const bool waits_until_ready : {false, true}) {
    for (const NodeStatus& server : servers)
      RETURN_IF_ERROR(start_local_node(directory, server.name, waits_until_ready));
  }
  return Clock::now() - start_time;
}

void pause_processes(const RunContext& context, const std::vector<int>& pids,
                     Clock::time_point end_time) {
  for (const int pid : pids) kill(pid, SIGSTOP);
  context.sleep_until(end_time);
  for (const int pid : pids) kill(pid, SIGCONT);
}

/// Stops each process independently, for `fraction` of the time.
void stall_processes(const RunContext& context, const std::vector<int>& pids, double fraction,
                     TimeRange time_range) {
  const double mean_gap_seconds =
      (kMinStallSeconds + kMaxStallSeconds) / 2 * (1 - fraction) / fraction;
  std::vector<std::jthread> threads;
  for (const int pid : pids) {
    threads.emplace_back([&, pid, seed = context.dataset.get_seed() + (threads.size() << 32)] {
      Random random(Random(seed).draw_uint64());
      for (Clock::time_point time = time_range.start;;) {
        time += make_duration(-mean_gap_seconds * std::log1p(-random.draw_fraction()));
        if (time >= time_range.end || !context.sleep_until(time)) return;
        time +=
            make_duration(std::lerp(kMinStallSeconds, kMaxStallSeconds, random.draw_fraction()));
        pause_processes(context, {pid}, time);
      }
    });
  }
}

/// Returns deletions of keys that no shipment has, on tablets without a replica on `servers`.
std::vector<Event> make_probe_events(const Table& table, std::span<const NodeStatus> servers) {
  constexpr uint32_t kCandidateCount = 32;
  std::vector<Event> events;
  for (uint32_t id = UINT32_MAX; id > UINT32_MAX - kCandidateCount; --id) {
    std::string key;
    append_key_column(key, int64_t{id});
    const PartitionKey partition_key =
        get_partition_key(table.partition_schema, table.schema.get_key_types(), key);
    const auto& replicas = find_route(table, partition_key).replicas;
    if (std::ranges::none_of(servers, [&](const NodeStatus& server) {
          return std::ranges::contains(replicas, server.address);
        }))
      events.push_back({.shipment_id = id, .kind = EventKind::kDelete});
  }
  return events;
}

/// A batch of the workload touches every server, so these tablets need writes of their own.
Result<std::vector<LatencySample>> probe_unaffected_tablets(RunContext& context,
                                                            std::span<const NodeStatus> servers,
                                                            TimeRange fault_range) {
  constexpr Duration kProbeInterval = 20ms;
  constexpr Duration kWarmUpDuration = 1s;
  ASSIGN_OR_RETURN(const auto connection, context.connect_client());
  const auto batches = make_write_batches(context.dataset, connection.table->schema,
                                          make_probe_events(*connection.table, servers));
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

Result<FaultRecord> fail_servers(RunContext& context, FaultKind fault, const std::string& directory,
                                 std::span<const NodeStatus> servers, TimeRange fault_range) {
  auto probe = std::async(std::launch::async, probe_unaffected_tablets, std::ref(context), servers,
                          fault_range);
  FaultRecord record;
  if (!context.sleep_until(fault_range.start)) return record;
  std::vector<int> pids;
  for (const NodeStatus& server : servers) pids.push_back(*server.pid);
  if (fault == FaultKind::kPause) {
    pause_processes(context, pids, fault_range.end);
  } else {
    if (fault == FaultKind::kLose) {
      // A lost machine resets no connection, and returns with cold caches.
      for (const int pid : pids) kill(pid, SIGSTOP);
      context.sleep_until(fault_range.end);
    }
    RETURN_IF_ERROR(kill_nodes(directory, servers));
    if (fault == FaultKind::kWipe) {
      // An empty server returns at once, so that the repair has the rest of the run.
      for (const NodeStatus& server : servers) std::filesystem::remove_all(server.data_directory);
    } else {
      context.sleep_until(fault_range.end);
    }
    ASSIGN_OR_RETURN(record.restart_duration, restart_servers(directory, servers));
  }
  ASSIGN_OR_RETURN(record.unaffected_write_latencies, probe.get());
  return record;
}

/// Each server has an equal share of `fault_range`, and is ready before the next one stops. A
/// killed one is down for its share, and one that shuts down gracefully restarts at once.
Result<FaultRecord> restart_each_server(RunContext& context, const std::string& directory,
                                        std::span<const NodeStatus> servers, bool is_forced,
                                        TimeRange fault_range) {
  const Duration share = (fault_range.end - fault_range.start) / servers.size();
  FaultRecord record;
  for (const NodeStatus& server : servers) {
    const Clock::time_point start_time = Clock::now();
    RETURN_IF_ERROR(stop_local_node(directory, server.name, is_forced));
    if (is_forced) context.sleep_until(Clock::now() + share);
    ASSIGN_OR_RETURN(record.restart_duration, restart_servers(directory, {&server, 1}));
    if (!context.sleep_until(start_time + share)) break;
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

Result<FaultRecord> inject_fault(RunContext& context, const FaultOptions& options,
                                 const std::string& directory, std::span<const NodeStatus> nodes,
                                 TimeRange fault_range) {
  const FaultKind fault = options.kind;
  if (options.has_one_target()) return fail_servers(context, fault, directory, nodes, fault_range);
  if (fault == FaultKind::kNone || !context.sleep_until(fault_range.start)) return FaultRecord{};
  if (fault == FaultKind::kKillAll) return restart_cluster(directory, nodes);
  if (options.restarts_all_servers())
    return restart_each_server(context, directory, nodes, fault == FaultKind::kKillEach,
                               fault_range);
  if (fault == FaultKind::kPauseScans) return pause_long_scans(context, fault_range.end);
  if (fault == FaultKind::kStutter)
    return pause_repeatedly(context, *nodes[0].pid, fault_range.end);
  if (fault == FaultKind::kBusyServer)
    return starve_server(context, *nodes[0].pid, fault_range.end);
  return run_busy_processes(context, kBusyProcessesPerCpu * get_available_cpu_count(),
                            fault_range.end);
}

}  // namespace

TimeRange get_fault_time_range(const FaultOptions& fault, TimeRange run_range) {
  const double run_seconds = get_seconds(run_range.end - run_range.start);
  const Clock::time_point start =
      run_range.start + make_duration(fault.start_seconds.value_or(run_seconds / 3));
  return {start,
          start + make_duration(fault.duration_seconds.value_or(std::min(run_seconds / 6, 15.0)))};
}

Result<FaultRecord> inject_faults(RunContext& context, const FaultOptions& options,
                                  const std::string& directory, TimeRange run_range) {
  if (options.kind == FaultKind::kNone && options.stall_fraction == 0) return FaultRecord{};
  ASSIGN_OR_RETURN(LocalClusterStatus cluster, get_local_cluster_status(directory));
  std::vector<NodeStatus>& nodes = cluster.nodes;
  std::erase_if(nodes, [&](const NodeStatus& node) {
    return !node.pid ||
           (options.kind != FaultKind::kKillAll && node.role != NodeRole::kTabletServer);
  });
  if (nodes.empty()) return make_error(ErrorCode::kUnavailable, "no tablet server is running");
  const NodeStatus& server = nodes[context.dataset.get_seed() % nodes.size()];
  const bool has_target = options.has_one_target() || options.kind == FaultKind::kStutter ||
                          options.kind == FaultKind::kBusyServer;
  std::vector<NodeStatus> targets;
  std::vector<int> other_pids;
  for (const NodeStatus& node : nodes) {
    const bool is_target =
        options.affects_rack ? node.rack_index == server.rack_index : node.name == server.name;
    has_target&& is_target ? targets.push_back(node) : other_pids.push_back(*node.pid);
  }
  if (options.affects_rack && other_pids.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--fault-scope rack needs a cluster that was started with --racks");
  }
  const std::jthread stalls([&] {
    if (options.stall_fraction > 0)
      stall_processes(context, other_pids, options.stall_fraction, run_range);
  });
  // An error stops the run, and so the stalls.
  auto record = inject_fault(context, options, directory, has_target ? targets : nodes,
                             get_fault_time_range(options, run_range));
  if (!record) context.stop_run(record.error());
  return record;
}

}  // namespace nyala::workload
