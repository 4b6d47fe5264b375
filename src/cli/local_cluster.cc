#include "cli/local_cluster.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <future>

#include "cli/child_process.h"
#include "cli/cluster_layout.h"
#include "cli/directory_lock.h"
#include "cli/master_connection.h"
#include "cli/polling.h"
#include "cli/postgres_runtime.h"
#include "cli/server_process.h"
#include "io/security/credentials.h"
#include "server/process/http_endpoint.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kStartTimeout = 180s;
constexpr auto kHealthTimeout = 2s;
/// A tablet may have lost its majority for good, so the wait for tablets ends without an error
/// once their number has not fallen for this long.
constexpr auto kElectionTimeout = 10s;

/// Names the log and the PID file of the process that adds the network delay.
const NodeLayout kProxy{.name = "proxy"};

struct StartingServer {
  NodeLayout node;
  std::optional<ServerProcess> process;
  bool was_spawned = false;
};

std::string read_last_line(const fs::path& path) {
  std::string text = read_whole_file(path);
  text.erase(text.find_last_not_of('\n') + 1);
  return text.substr(text.rfind('\n') + 1);
}

std::unexpected<Error> make_start_error(const ClusterLayout& layout, const NodeLayout& node,
                                        std::string_view problem) {
  const fs::path log_path = layout.get_log_path(node);
  return make_error(ErrorCode::kUnavailable, "{} {}. The last line of {} is:\n  {}", node.name,
                    problem, log_path.string(), read_last_line(log_path));
}

/// Also starts a server that was found running and has exited since, as just after `kill -9`.
Result<void> ensure_server_runs(const ClusterLayout& layout, StartingServer& server) {
  if (server.process && server.process->is_running()) return {};
  if (server.was_spawned) return make_start_error(layout, server.node, "exited while starting");
  ASSIGN_OR_RETURN(server.process,
                   ServerProcess::spawn_process(layout.make_command_line(server.node),
                                                layout.get_log_path(server.node),
                                                layout.get_pid_path(server.node)));
  server.was_spawned = true;
  return {};
}

Result<std::vector<StartingServer>> spawn_servers(const ClusterLayout& layout,
                                                  const std::vector<NodeLayout>& nodes) {
  if (const std::vector<std::string> command_line = layout.make_proxy_command_line();
      !command_line.empty() && !ServerProcess::find_process(layout.get_pid_path(kProxy))) {
    RETURN_IF_ERROR(ServerProcess::spawn_process(command_line, layout.get_log_path(kProxy),
                                                 layout.get_pid_path(kProxy)));
  }
  std::vector<StartingServer> servers;
  for (const NodeLayout& node : nodes) {
    if (node.role == NodeRole::kGateway) continue;
    servers.push_back({node, ServerProcess::find_process(layout.get_pid_path(node))});
    RETURN_IF_ERROR(ensure_server_runs(layout, servers.back()));
  }
  return servers;
}

/// Does not wait for a server that someone has paused.
Result<void> wait_for_servers(const ClusterLayout& layout, std::span<StartingServer> servers) {
  Result<void> result;
  const auto is_ready = [](const StartingServer& server) {
    if (server.process->is_paused()) return true;
    const HttpResponse page = fetch_page(server.node.get_http_address(), "/health", kHealthTimeout);
    return page.status == 200 || page.body.starts_with(kDegradedPrefix);
  };
  size_t ready_count = 0;
  const bool is_done = poll_until(kStartTimeout, [&] {
    for (StartingServer& server : servers) {
      if (result = ensure_server_runs(layout, server); !result) return true;
    }
    while (ready_count < servers.size() && is_ready(servers[ready_count])) ++ready_count;
    return ready_count == servers.size();
  });
  if (is_done) return result;
  return make_start_error(layout, servers[ready_count].node,
                          fmt::format("is not ready after {} s", kStartTimeout.count()));
}

/// Waits until the masters have heard from `servers` and every tablet has a leader.
Result<void> wait_for_tablets(const ClusterLayout& layout,
                              const std::vector<StartingServer>& servers) {
  ASSIGN_OR_RETURN(auto masters, MasterConnection::create_connection(layout.get_endpoint()));
  size_t lowest_count = SIZE_MAX;
  auto progress_time = std::chrono::steady_clock::now();
  pb::GetClusterStatusRequest request;
  request.set_accepts_missing_reports(true);
  poll_until(kStartTimeout, [&] {
    const auto status = masters.run_call(kGetClusterStatusMethod, request, kElectionTimeout);
    if (!status) return true;
    size_t missing_count = status->health().leaderless_count();
    for (const StartingServer& server : servers) {
      missing_count += server.node.role == NodeRole::kTabletServer &&
                       !server.process->is_paused() &&
                       std::ranges::none_of(status->servers(), [&](const pb::ServerStatus& known) {
                         return known.is_live() && known.address() == server.node.get_address();
                       });
    }
    const auto now = std::chrono::steady_clock::now();
    if (missing_count < lowest_count) progress_time = now;
    lowest_count = std::min(lowest_count, missing_count);
    return missing_count == 0 || now - progress_time > kElectionTimeout;
  });
  return {};
}

/// A gateway's configuration belongs to its release, so that release's own command starts it.
Result<void> run_gateway_command(const fs::path& program_directory, const GatewayOptions& options) {
  std::vector<std::string> arguments = {
      program_directory / "nyala",
      "gateway",
      "start",
      "--data-directory=" + options.directory.string(),
      fmt::format("--port={}", options.port),
      fmt::format("--masters={}", fmt::join(options.master_addresses, ",")),
      "--credentials=" + options.credentials_directory.string(),
      "--password-file=" + options.password_file.string()};
  if (options.is_primary) arguments.emplace_back("--primary");
  return run_child_process(std::move(arguments));
}

Result<void> start_gateway_node(const ClusterLayout& layout, const NodeLayout& node) {
  const GatewayOptions options = layout.make_gateway_options(node);
  if (!layout.get_program_directory().empty())
    return run_gateway_command(layout.get_program_directory(), options);
  const Result<pid_t> pid = start_gateway(options);
  if (!pid) return add_context(pid.error(), node.name);
  return {};
}

/// Runs `action` for every gateway concurrently, or in get() if no thread can start.
template <class Action>
std::vector<std::future<Result<void>>> launch_for_gateways(const ClusterLayout& layout,
                                                           Action action) {
  std::vector<std::future<Result<void>>> futures;
  for (const NodeLayout& node : layout.list_nodes(NodeRole::kGateway)) {
    futures.push_back(
        std::async(std::launch::async | std::launch::deferred, action, std::cref(layout), node));
  }
  return futures;
}

Result<void> stop_gateway_node(const ClusterLayout& layout, const NodeLayout& node) {
  return stop_gateway(layout.get_directory() / node.name);
}

Result<void> stop_servers(const ClusterLayout& layout, const std::vector<NodeLayout>& nodes,
                          bool is_forced) {
  std::vector<ServerProcess> processes;
  for (const NodeLayout& node : nodes) {
    if (auto process = ServerProcess::find_process(layout.get_pid_path(node))) {
      processes.push_back(*std::move(process));
    }
  }
  return stop_processes(processes, is_forced);
}

/// Leaves the cluster as it was found: it stops the nodes that a failed start has started.
void undo_start(const ClusterLayout& layout, const LocalClusterStatus& previous_status) {
  std::vector<NodeLayout> started_nodes;
  for (const auto& [node, status] : std::views::zip(layout.get_nodes(), previous_status.nodes)) {
    if (status.pid) continue;
    if (node.role == NodeRole::kGateway) std::ignore = stop_gateway_node(layout, node);
    started_nodes.push_back(node);
  }
  if (started_nodes.size() == layout.get_nodes().size()) started_nodes.push_back(kProxy);
  std::ignore = stop_servers(layout, started_nodes, /*is_forced=*/true);
}

LocalClusterStatus describe_nodes(const ClusterLayout& layout) {
  LocalClusterStatus status{.endpoint = layout.get_endpoint()};
  for (const NodeLayout& node : layout.get_nodes()) {
    NodeStatus& node_status = status.nodes.emplace_back(
        node.name, node.role, std::nullopt, layout.get_directory() / node.name,
        layout.get_log_path(node), node.get_address(), node.get_http_address(),
        layout.get_rack_index(node));
    if (node.role == NodeRole::kGateway) {
      node_status.pid = find_gateway_pid(node_status.data_directory);
    } else if (const auto process = ServerProcess::find_process(layout.get_pid_path(node))) {
      node_status.pid = process->get_pid();
    }
  }
  const auto running_master = std::ranges::find_if(status.nodes, [](const NodeStatus& node) {
    return node.role == NodeRole::kMaster && node.pid;
  });
  // Version 0.1.0 wrote no password file.
  status.http_password = read_password_file(layout.get_http_password_path()).value_or("");
  status.console_url = fmt::format(
      "http://nyala:{}@{}/", encode_uri_component(status.http_password),
      (running_master == status.nodes.end() ? status.nodes.front() : *running_master).http_address);
  return status;
}

Result<void> start_nodes(const ClusterLayout& layout, const LocalClusterStatus& previous_status) {
  // The gateways' own initialization overlaps the servers'.
  auto gateways = launch_for_gateways(layout, start_gateway_node);
  Result<void> result = [&]() -> Result<void> {
    ASSIGN_OR_RETURN(auto servers, spawn_servers(layout, layout.get_nodes()));
    RETURN_IF_ERROR(wait_for_servers(layout, servers));
    return wait_for_tablets(layout, servers);
  }();
  for (auto& gateway : gateways) {
    // A gateway that waits for masters which have failed returns once it is stopped.
    while (!result && gateway.wait_for(100ms) == std::future_status::timeout) {
      undo_start(layout, previous_status);
    }
    if (Result<void> started = gateway.get(); result) result = std::move(started);
  }
  if (!result) undo_start(layout, previous_status);
  return result;
}

}  // namespace

Result<LocalClusterStatus> start_local_cluster(const LocalClusterOptions& options) {
  std::error_code error;
  if (fs::create_directories(options.directory, error)) {
    fs::permissions(options.directory, fs::perms::owner_all, error);
  }
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create the directory \"{}\": {}",
                      options.directory, error.message());
  }
  ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::acquire_lock(options.directory));
  const Result<ClusterLayout> previous_layout = ClusterLayout::load_layout(options.directory);
  ASSIGN_OR_RETURN(const ClusterLayout layout, ClusterLayout::prepare_layout(options));
  const LocalClusterStatus previous_status = describe_nodes(layout);
  if (previous_layout &&
      previous_layout->get_replication_factor() != layout.get_replication_factor()) {
    RETURN_IF_ERROR(stop_servers(layout, layout.list_nodes(NodeRole::kMaster), /*is_forced=*/true));
  }
  if (previous_layout &&
      previous_layout->make_proxy_command_line() != layout.make_proxy_command_line()) {
    RETURN_IF_ERROR(stop_servers(layout, {kProxy}, /*is_forced=*/true));
  }
  RETURN_IF_ERROR(start_nodes(layout, previous_status));
  return get_local_cluster_status(options.directory);
}

Result<LocalClusterStatus> get_local_cluster_status(const std::string& directory) {
  ASSIGN_OR_RETURN(const ClusterLayout layout, ClusterLayout::load_layout(directory));
  LocalClusterStatus status = describe_nodes(layout);
  std::vector<GatewayOptions> gateways;
  for (const NodeLayout& node : layout.list_nodes(NodeRole::kGateway)) {
    gateways.push_back(layout.make_gateway_options(node));
  }
  // There is no password before a gateway's first start.
  if (!gateways.empty()) status.dsn = get_gateway_dsn(gateways).value_or("");
  if (!status.dsn.empty()) status.psql_command = make_psql_command(gateways);
  return status;
}

std::string describe_connections(const LocalClusterStatus& status) {
  const std::string console = fmt::format("Console: {}\n", status.console_url);
  if (status.dsn.empty()) return console;
  return fmt::format("{}DSN:     {}\nSQL:     {}\n", console, status.dsn, status.psql_command);
}

Result<void> stop_local_cluster(const std::string& directory) {
  RETURN_IF_ERROR(ClusterLayout::load_layout(directory));
  ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::acquire_lock(directory));
  ASSIGN_OR_RETURN(const ClusterLayout layout, ClusterLayout::load_layout(directory));
  Result<void> result;
  for (auto& gateway : launch_for_gateways(layout, stop_gateway_node)) {
    if (Result<void> stopped = gateway.get(); result) result = std::move(stopped);
  }
  // A graceful shutdown only hands leaderships over, and no server would remain to take them.
  RETURN_IF_ERROR(stop_servers(layout, layout.get_nodes(), /*is_forced=*/true));
  RETURN_IF_ERROR(stop_servers(layout, {kProxy}, /*is_forced=*/true));
  return result;
}

Result<void> start_local_node(const std::string& directory, const std::string& node_name,
                              bool waits_until_ready) {
  ASSIGN_OR_RETURN(const ClusterLayout layout, ClusterLayout::load_layout(directory));
  ASSIGN_OR_RETURN(const NodeLayout node, layout.find_node(node_name));
  std::vector<StartingServer> servers;
  {
    // Released before the wait, because the node may be waiting for others to be started.
    ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::acquire_lock(directory));
    RETURN_IF_ERROR(layout.create_files());
    if (node.role == NodeRole::kGateway) return start_gateway_node(layout, node);
    ASSIGN_OR_RETURN(servers, spawn_servers(layout, {node}));
  }
  return waits_until_ready ? wait_for_servers(layout, servers) : Result<void>();
}

Result<void> stop_local_node(const std::string& directory, const std::string& node_name,
                             bool is_forced) {
  ASSIGN_OR_RETURN(const ClusterLayout layout, ClusterLayout::load_layout(directory));
  ASSIGN_OR_RETURN(const NodeLayout node, layout.find_node(node_name));
  if (node.role != NodeRole::kGateway) return stop_servers(layout, {node}, is_forced);
  if (const auto pid = find_gateway_pid(layout.get_directory() / node.name); pid && is_forced) {
    kill(*pid, SIGKILL);
  }
  return stop_gateway_node(layout, node);
}

}  // namespace nyala
