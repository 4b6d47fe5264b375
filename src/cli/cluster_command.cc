// nyala cluster start|status|stop
#include <CLI/CLI.hpp>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/cluster_layout.h"
#include "cli/commands.h"
#include "cli/delay_proxy.h"
#include "cli/topology_options.h"
#include "server/process/path_option.h"

namespace nyala {
namespace {

struct ClusterArguments {
  LocalClusterOptions options;
  std::vector<std::string> node_names;
  bool prints_json = false;
  bool skips_wait = false;
  bool is_forced = false;
};

void print_json(const LocalClusterStatus& status) {
  using Json = nlohmann::ordered_json;
  Json nodes = Json::array();
  for (const NodeStatus& node : status.nodes) {
    nodes.push_back(
        {{"name", node.name},
         {"role", format_as(node.role)},
         {"pid", node.pid ? Json(*node.pid) : Json()},
         {"data_directory", node.data_directory},
         {"log_path", node.log_path},
         {"address", node.address},
         {"http_address", node.http_address.empty() ? Json() : Json(node.http_address)}});
  }
  const Json json = {{"dsn", status.dsn.empty() ? Json() : Json(status.dsn)},
                     {"console_url", status.console_url},
                     {"http_password", status.http_password},
                     {"masters", status.endpoint.master_addresses},
                     {"credentials_directory", status.endpoint.credentials_directory},
                     {"nodes", std::move(nodes)}};
  fmt::println("{}", json.dump(-1, ' ', false, Json::error_handler_t::replace));
}

void print_table(const LocalClusterStatus& status) {
  fmt::println("{:<12}{:<10}{:<18}{}", "NODE", "PID", "ADDRESS", "LOG");
  for (const NodeStatus& node : status.nodes) {
    fmt::println("{:<12}{:<10}{:<18}{}", node.name,
                 node.pid ? std::to_string(*node.pid) : "stopped", node.address, node.log_path);
  }
  fmt::print("\n{}", describe_connections(status));
}

Result<void> print_status(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(const auto status, get_local_cluster_status(arguments.options.directory));
  arguments.prints_json ? print_json(status) : print_table(status);
  return {};
}

Result<void> start_cluster(const ClusterArguments& arguments) {
  if (arguments.node_names.empty()) RETURN_IF_ERROR(start_local_cluster(arguments.options));
  // The nodes may depend on each other, so all start before any is waited for.
  for (const bool waits_until_ready : {false, !arguments.skips_wait}) {
    for (const std::string& name : arguments.node_names) {
      RETURN_IF_ERROR(start_local_node(arguments.options.directory, name, waits_until_ready));
    }
  }
  return print_status(arguments);
}

Result<void> stop_cluster(const ClusterArguments& arguments) {
  if (arguments.node_names.empty()) return stop_local_cluster(arguments.options.directory);
  for (const std::string& name : arguments.node_names) {
    RETURN_IF_ERROR(stop_local_node(arguments.options.directory, name, arguments.is_forced));
  }
  return {};
}

void add_start_options(CLI::App& command, ClusterArguments& arguments) {
  LocalClusterOptions& options = arguments.options;
  const auto add_flag_list = [&](const std::string& name, auto& flags, std::string_view program) {
    return command
        .add_option_function<std::vector<std::string>>(
            name, [&flags](const std::vector<std::string>& values) { flags = values; },
            fmt::format("Pass a flag to {}, as {}=--name=value; repeatable", program, name))
        ->allow_extra_args(false);
  };
  CLI::Option* const cluster_options[] = {
      command.add_option("--tservers", options.tablet_server_count, "Tablet servers (default: 3)"),
      command.add_option("--masters", options.master_count, "Masters (default: 3)"),
      command
          .add_option("--base-port", options.base_port,
                      "Use consecutive ports from this one (default: any free ports)")
          ->check(CLI::Range(1, 65535)),
      command
          .add_option("--memory-limit", options.memory_limit_bytes,
                      "For each tablet server, such as 4GiB (default: 60% of the machine in all)")
          ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
          ->type_name("SIZE"),
      add_flag_list("--master-flag", options.master_flags, "nyala-master"),
      add_flag_list("--tserver-flag", options.tablet_server_flags, "nyala-tserver")};
  CLI::Option* node_option =
      command.add_option("--node", arguments.node_names, "Start only these existing nodes");
  for (CLI::Option* option : cluster_options) node_option->excludes(option);
  for (CLI::Option* option : add_topology_options(command, options)) node_option->excludes(option);
  command.add_flag("--no-wait", arguments.skips_wait, "Do not wait until the nodes are ready")
      ->needs(node_option);
}

/// The process that `cluster start --round-trip-ms` starts. Its empty group hides it from the help.
void add_proxy_command(CLI::App& cluster) {
  struct ProxyArguments {
    double round_trip_ms = 0;
    std::vector<ProxyRoute> routes;
  };
  const auto arguments = std::make_shared<ProxyArguments>();
  CLI::App& command = *cluster.add_subcommand("run-proxy")->group("");
  command.add_option("--round-trip-ms", arguments->round_trip_ms)->required();
  command.add_option("--route", arguments->routes)->delimiter(':')->required();
  set_command_action(command, [arguments] {
    return run_delay_proxy(arguments->routes,
                           std::chrono::nanoseconds(std::llround(arguments->round_trip_ms * 1e6)));
  });
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Run a cluster on this machine");
  cluster.require_subcommand(1);
  add_proxy_command(cluster);
  const auto arguments = std::make_shared<ClusterArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Result<void> (*action)(const ClusterArguments&)) -> CLI::App& {
    CLI::App& command = *cluster.add_subcommand(name, description);
    add_path_option(command, "--dir", arguments->options.directory, "Directory of the cluster")
        ->required();
    set_command_action(command, [=] { return action(*arguments); });
    return command;
  };

  CLI::App& start = add_command(
      "start", "Create a cluster, or start the stopped nodes of an existing one", start_cluster);
  add_start_options(start, *arguments);
  CLI::App& status = add_command("status", "Show the nodes and how to connect", print_status);
  for (CLI::App* command : {&start, &status}) {
    command->add_flag("--json", arguments->prints_json, "Print the status as one JSON line");
  }
  CLI::App& stop = add_command("stop", "Stop the cluster and keep its data", stop_cluster);
  CLI::Option* node_option =
      stop.add_option("--node", arguments->node_names, "Stop only these nodes");
  stop.add_flag("--kill", arguments->is_forced, "Send SIGKILL, as in a crash")->needs(node_option);
}

}  // namespace nyala
