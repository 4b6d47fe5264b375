// nyala balance ..., nyala rack repair
#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/master_connection.h"
#include "cli/polling.h"
#include "protocol/message_json.h"
#include "protocol/placement_methods.h"

namespace nyala {
namespace {

constexpr double kBytesPerMib = 1 << 20;

struct BalanceArguments {
  ConnectionOptions connection;
  bool prints_json = false;
  std::string address;
  std::string target_address;
  uint64_t tablet_id = 0;
  std::string rack;
};

using BalanceAction = std::function<Result<void>(MasterConnection&, const BalanceArguments&)>;

std::string format_mib(double size_bytes) {
  return fmt::format("{:.1f}", size_bytes / kBytesPerMib);
}

void print_replicas(const pb::GetBalanceStatusResponse& status) {
  constexpr std::string_view kRow = "{:<12} {:<32} {:>12}{:>16}\n";
  fmt::print(kRow, "TABLET", "TABLE", "MIB", "WRITTEN MIB/S");
  for (const auto& replica : status.replicas()) {
    fmt::print(kRow, replica.tablet_id(), replica.table_name(), format_mib(replica.disk_bytes()),
               format_mib(replica.write_bytes_per_second()));
  }
}

void print_progress(const pb::GetBalanceStatusResponse& status) {
  constexpr std::string_view kRow = "{:<23} {:>9}{:>12}{:>11}{:>16}\n";
  fmt::print(kRow, "TABLET SERVER", "REPLICAS", "MIB", "DISK USED", "WRITTEN MIB/S");
  double total_bytes = 0;
  std::vector<double> assignable_bytes;
  for (const auto& server : status.servers()) {
    const double used_fraction = server.disk_bytes() / std::max(1.0, server.disk_capacity_bytes());
    fmt::print(kRow, server.address(), server.replica_count(), format_mib(server.disk_bytes()),
               fmt::format("{:.0f}%", 100 * used_fraction),
               format_mib(server.write_bytes_per_second()));
    if (!server.is_assignable()) continue;
    total_bytes += server.disk_bytes();
    assignable_bytes.push_back(server.disk_bytes());
  }
  fmt::print("\n");
  for (const auto& move : status.moves()) {
    fmt::println(
        "Tablet {} of {}, {} MiB: {} to {}", move.replica().tablet_id(),
        move.replica().table_name(), format_mib(move.replica().disk_bytes()),
        move.source_address().empty() ? "repair, copying" : "moving from " + move.source_address(),
        move.target_address());
  }
  double excess_bytes = 0;
  for (const double server_bytes : assignable_bytes) {
    excess_bytes +=
        std::max(0.0, server_bytes - total_bytes / static_cast<double>(assignable_bytes.size()));
  }
  fmt::println("{} moves are running. After them, the servers hold {} MiB above the mean.",
               status.moves_size(), format_mib(excess_bytes));
  if (!status.wait_reason().empty()) fmt::println("Balancing waits: {}.", status.wait_reason());
}

Result<void> print_status(MasterConnection& masters, const BalanceArguments& arguments) {
  pb::GetBalanceStatusRequest request;
  request.set_address(arguments.address);
  ASSIGN_OR_RETURN(const auto status, masters.run_call(kGetBalanceStatusMethod, request));
  if (arguments.prints_json) {
    return encode_json(status).transform([](const std::string& json) { fmt::println("{}", json); });
  }
  arguments.address.empty() ? print_progress(status) : print_replicas(status);
  return {};
}

Result<void> set_balancing(bool is_paused, MasterConnection& masters, const BalanceArguments&) {
  pb::SetBalancingRequest request;
  request.set_is_paused(is_paused);
  RETURN_IF_ERROR(masters.run_call(kSetBalancingMethod, request));
  return {};
}

Result<void> move_replica(MasterConnection& masters, const BalanceArguments& arguments) {
  pb::MoveReplicaRequest request;
  request.set_tablet_id(arguments.tablet_id);
  request.set_source_address(arguments.address);
  request.set_target_address(arguments.target_address);
  Result<pb::MoveReplicaResponse> response;
  poll_until(std::chrono::nanoseconds::max(), [&] {
    response = masters.run_call(kMoveReplicaMethod, request);
    return !response || response->is_finished();
  });
  RETURN_IF_ERROR(response);
  fmt::println("Tablet {} has a replica on {}, and none on {}.", arguments.tablet_id,
               arguments.target_address, arguments.address);
  return {};
}

Result<void> repair_rack(MasterConnection& masters, const BalanceArguments& arguments) {
  pb::RepairRackRequest request;
  request.set_rack(arguments.rack);
  RETURN_IF_ERROR(masters.run_call(kRepairRackMethod, request));
  return {};
}

}  // namespace

void add_balance_commands(CLI::App& app) {
  const auto arguments = std::make_shared<BalanceArguments>();
  const auto add_command = [&](CLI::App& parent, const std::string& name,
                               const std::string& description, const BalanceAction& action) {
    CLI::App* command = parent.add_subcommand(name, description);
    add_connection_options(*command, arguments->connection);
    set_command_action(*command, [=]() -> Result<void> {
      ASSIGN_OR_RETURN(const auto endpoint, resolve_endpoint(arguments->connection));
      ASSIGN_OR_RETURN(auto masters, MasterConnection::create_connection(endpoint));
      return action(masters, *arguments);
    });
    return command;
  };
  const std::string address_help = "HOST:PORT, as in 'nyala status'";

  CLI::App& balance = *app.add_subcommand("balance", "Show and control the moves of replicas");
  balance.require_subcommand(1);
  CLI::App* status =
      add_command(balance, "status", "Show each server's load and the running moves", print_status);
  CLI::App* replicas =
      add_command(balance, "replicas", "List a server's replicas, largest first", print_status);
  replicas->add_option("address", arguments->address, address_help)->required();
  for (CLI::App* command : {status, replicas}) {
    command->add_flag("--json", arguments->prints_json, "Print one JSON line");
  }
  add_command(balance, "pause", "Start no balancing moves; repairs continue",
              std::bind_front(set_balancing, true));
  add_command(balance, "resume", "End the pause", std::bind_front(set_balancing, false));
  CLI::App* move = add_command(balance, "move", "Move one replica, and wait for it", move_replica);
  move->add_option("tablet", arguments->tablet_id, "As in 'nyala balance replicas'")->required();
  move->add_option("source", arguments->address, address_help)->required();
  move->add_option("target", arguments->target_address, address_help)->required();

  CLI::App& rack = *app.add_subcommand("rack", "Act on all tablet servers of a rack");
  rack.require_subcommand(1);
  add_command(rack, "repair", "Stop waiting for a rack that is down, and replace its replicas",
              repair_rack)
      ->add_option("rack", arguments->rack, "As in 'nyala status'")
      ->required();
}

}  // namespace nyala
