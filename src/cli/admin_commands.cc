// nyala status, nyala tables, nyala server ..., nyala master remove
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ranges>

#include "cli/commands.h"
#include "cli/master_connection.h"
#include "cli/polling.h"
#include "cli/recover_command.h"
#include "cli/trust_disk_command.h"
#include "cli/upgrade_command.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/message_json.h"
#include "server/identity/data_directory.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// A wait that ends when its condition holds or the user interrupts it.
constexpr auto kUnlimitedWait = std::chrono::nanoseconds::max();

struct AdminArguments {
  ConnectionOptions connection;
  std::string address;
  bool prints_json = false;
  bool skips_wait = false;
  bool accepts_data_loss = false;
};

using AdminAction = std::function<Result<void>(MasterConnection&, const AdminArguments&)>;

Result<void> print_json(const google::protobuf::Message& message) {
  ASSIGN_OR_RETURN(const std::string json, encode_json(message));
  fmt::println("{}", json);
  return {};
}

std::string describe_health(const pb::TabletHealth& health) {
  return fmt::format("{} unavailable, {} leaderless, {} under-replicated, {} moving, {} misplaced",
                     health.unavailable_count(), health.leaderless_count(),
                     health.under_replicated_count(), health.moving_count(),
                     health.misplaced_count());
}

std::string describe_state(const pb::ServerStatus& server) {
  const std::string state = server.is_live() ? "live" : server.is_replaced() ? "replaced" : "down";
  if (server.mode() == pb::SERVER_MODE_ACTIVE) return state;
  return state + (server.mode() == pb::SERVER_MODE_MAINTENANCE ? ", maintenance" : ", leaving");
}

void print_leaderless_status(MasterConnection& masters) {
  fmt::println("{:<24}{}", "MASTER", "STATE");
  for (const auto& [address, state] : masters.describe_masters())
    fmt::println("{:<23} {}", address, state);
  fmt::println(
      "\nCritical: no master leads. Start the servers that are down. If one cannot return after a "
      "power loss, see `nyala trust-disk`.");
}

Result<void> print_status(MasterConnection& masters, const AdminArguments& arguments) {
  const Result<pb::GetClusterStatusResponse> response = masters.run_call(kGetClusterStatusMethod);
  if (!response && !arguments.prints_json &&
      (response.error().code == ErrorCode::kUnavailable ||
       response.error().code == ErrorCode::kTimedOut)) {
    print_leaderless_status(masters);
  }
  RETURN_IF_ERROR(response);
  const pb::GetClusterStatusResponse& status = *response;
  if (arguments.prints_json) return print_json(status);
  fmt::println("Cluster {}\n\n{:<24}{:<18}{}", format_hex_id(status.cluster_id()), "MASTER", "ID",
               "STATE");
  for (const auto& master : status.masters()) {
    const pb::Member& member = master.member();
    fmt::println("{:<23} {:<18}{}", member.address(), format_hex_id(member.server_id()),
                 member.server_id() == status.leader_id() ? "leader"
                 : !master.is_live()                      ? "down"
                 : member.is_learner()                    ? "joining"
                                                          : "follower");
  }
  constexpr std::string_view kRow = "{:<23} {:<18}{:<19}{:>9}{:>9}{:>7}  {}\n";
  fmt::print("\n");
  fmt::print(kRow, "TABLET SERVER", "ID", "STATE", "REPLICAS", "LEADERS", "PEERS", "RACK");
  for (const pb::ServerStatus& server : status.servers()) {
    fmt::print(kRow, server.address(), format_hex_id(server.server_id()), describe_state(server),
               server.replica_count(), server.leader_count(), server.peer_count(), server.rack());
  }
  if (!status.gateways().empty()) fmt::println("\n{:<24}{}", "GATEWAY", "STATE");
  for (const auto& gateway : status.gateways()) {
    fmt::println("{:<23} {}", gateway.address(), gateway.is_live() ? "live" : "down");
  }
  auto timestamp_addresses = status.timestamp_tablet().members() |
                             std::views::filter(std::not_fn(&pb::Member::is_learner)) |
                             std::views::transform(&pb::Member::address);
  if (!timestamp_addresses.empty()) {
    fmt::print("\nTimestamp voters: {}", fmt::join(timestamp_addresses, ", "));
  }
  fmt::println("\n{} tablets: {}", status.health().tablet_count(),
               describe_health(status.health()));
  for (const auto& problem : status.problems()) {
    fmt::println("{}: {}", problem.is_critical() ? "Critical" : "Warning", problem.description());
  }
  print_waiting_replicas(status);
  return print_version_summary(masters);
}

Result<void> print_tables(MasterConnection& masters, const AdminArguments& arguments) {
  // A new leading master answers this only once it knows the health of the tablets.
  RETURN_IF_ERROR(masters.run_call(kGetClusterStatusMethod));
  ASSIGN_OR_RETURN(const auto response, masters.run_call(kListTablesMethod));
  if (arguments.prints_json) return print_json(response);
  constexpr std::string_view kRow = "{:<32} {:>8}{:>9}{:>16}{:>12}  {}\n";
  fmt::print(kRow, "TABLE", "TABLETS", "REPLICAS", "ESTIMATED ROWS", "MIB", "HEALTH");
  for (const auto& entry : response.tables()) {
    const pb::TabletHealth& health = entry.health();
    const bool is_healthy =
        health.leaderless_count() + health.under_replicated_count() + health.misplaced_count() == 0;
    const pb::TableStatistics& statistics = entry.statistics();
    const bool is_known = statistics.unreported_tablet_count() == 0;
    fmt::print(
        kRow, entry.table().name(), health.tablet_count(), entry.table().replication_factor(),
        is_known ? std::to_string(statistics.row_count()) : "unknown",
        is_known ? fmt::format("{:.1f}", static_cast<double>(statistics.disk_bytes()) / (1 << 20))
                 : "unknown",
        is_healthy ? "ok" : describe_health(health));
  }
  return {};
}

/// Waits until `count_remaining` is 0, and prints it as `unit` at most once a second. It returns
/// nothing while the count is unknown.
Result<void> wait_for_status(
    MasterConnection& masters, std::string_view unit,
    const std::function<std::optional<size_t>(const pb::GetClusterStatusResponse&)>&
        count_remaining) {
  Result<pb::GetClusterStatusResponse> status;
  size_t printed_count = 0;
  auto print_time = std::chrono::steady_clock::now();
  poll_until(kUnlimitedWait, [&] {
    status = masters.run_call(kGetClusterStatusMethod);
    if (!status) return true;
    const std::optional<size_t> remaining_count = count_remaining(*status);
    if (!remaining_count) return false;
    if (*remaining_count == 0) return true;
    if (const auto now = std::chrono::steady_clock::now();
        *remaining_count != printed_count && now - print_time > 1s) {
      fmt::println(stderr, "Waiting for {} {}", *remaining_count, unit);
      std::tie(printed_count, print_time) = std::tuple(*remaining_count, now);
    }
    return false;
  });
  return status.transform([](const auto&) {});
}

size_t sum_at_address(const pb::GetClusterStatusResponse& status, const std::string& address,
                      const std::function<size_t(const pb::ServerStatus&)>& get_count) {
  size_t sum = 0;
  for (const pb::ServerStatus& server : status.servers()) {
    if (server.address() == address) sum += get_count(server);
  }
  return sum;
}

/// True if the server has failed, and one of its tablets has lost its majority.
bool has_immovable_replicas(MasterConnection& masters, const Address& address) {
  const auto plan = masters.run_call(kRecoverTabletsMethod);
  return plan && std::ranges::contains(plan->lost_servers(), address,
                                       &pb::RecoverTabletsResponse::LostServer::address);
}

/// Returns kResourceExhausted if no replica moves, because a server lacks the capacity for one.
Result<void> check_repair_capacity(const pb::GetClusterStatusResponse& status) {
  for (const pb::ServerStatus& server : status.servers()) {
    if (server.exhausted_resource().empty() || status.health().moving_count() > 0) continue;
    return make_error(
        ErrorCode::kResourceExhausted,
        "the remaining replicas cannot move: {} has too little {}. They move once you "
        "add a server, delete data or raise that limit; `nyala server activate` cancels that",
        server.address(), server.exhausted_resource());
  }
  return {};
}

Result<void> decommission_server(MasterConnection& masters, const AdminArguments& arguments) {
  const Address& address = arguments.address;
  ASSIGN_OR_RETURN(const ProbeResult probe, masters.probe_tablet_server(address));
  pb::SetServerModeRequest request;
  request.set_address(address);
  request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
  request.set_is_unreachable(probe == ProbeResult::kRejected ||
                             (probe == ProbeResult::kUnresponsive && arguments.accepts_data_loss));
  request.set_accepts_data_loss(arguments.accepts_data_loss);
  ASSIGN_OR_RETURN(const auto response, masters.run_call(kSetServerModeMethod, request));
  const bool is_declared_lost = response.is_declared_lost();
  if (arguments.skips_wait) return {};
  bool is_blocked = false;
  Result<void> capacity;
  auto progress_time = std::chrono::steady_clock::now();
  RETURN_IF_ERROR(wait_for_status(masters, "replicas to move", [&](const auto& status) -> size_t {
    const size_t count = sum_at_address(status, address, [](const pb::ServerStatus& server) {
      return server.replica_count() + server.has_timestamp_replica();
    });
    is_blocked = count > 0 && status.health().unavailable_count() > 0 &&
                 has_immovable_replicas(masters, address);
    // No replica moves for a moment between two rounds of copies.
    const auto now = std::chrono::steady_clock::now();
    if (count == 0 || check_repair_capacity(status)) progress_time = now;
    if (now - progress_time > 5s) capacity = check_repair_capacity(status);
    return is_blocked || !capacity ? 0 : count;
  }));
  RETURN_IF_ERROR(capacity);
  if (!is_blocked) {
    RETURN_IF_ERROR(
        wait_for_status(masters, "records of removed tablets to move", [&](const auto& status) {
          // A completed split can list further replicas.
          return sum_at_address(status, address, [](const pb::ServerStatus& server) {
            return server.uncopied_archive_count() +
                   (server.is_live() ? server.replica_count() : 0);
          });
        }));
    fmt::println("{} holds no replicas and can be stopped.", address);
    return {};
  }
  const std::string message = fmt::format(
      "{} is down, and its replicas of tablets without a majority cannot move. {}", address,
      is_declared_lost ? "It now counts as lost: start it, or see `nyala recover`"
      : probe == ProbeResult::kAnswered
          ? "It runs, although the masters do not hear it: repair its network"
          : "It may still run: if it can never return, repeat with --accept-data-loss");
  if (!is_declared_lost || !arguments.accepts_data_loss) {
    return make_error(ErrorCode::kUnavailable, "{}", message);
  }
  fmt::println("{}.", message);
  return {};
}

/// True if each live server of `status` has sent a heartbeat since `earlier_status`.
bool has_new_heartbeats(const pb::GetClusterStatusResponse& earlier_status,
                        const pb::GetClusterStatusResponse& status) {
  return std::ranges::all_of(status.servers(), [&](const pb::ServerStatus& server) {
    const auto& servers = earlier_status.servers();
    const auto earlier =
        std::ranges::find(servers, server.server_id(), &pb::ServerStatus::server_id);
    return !server.is_live() || earlier == servers.end() ||
           earlier->heartbeat_sequence() != server.heartbeat_sequence();
  });
}

Result<void> wait_for_leader_moves(MasterConnection& masters, const Address& address) {
  // A stopped server counts as live for some seconds, so only later heartbeats confirm a status.
  std::optional<pb::GetClusterStatusResponse> unconfirmed_status;
  return wait_for_status(
      masters, "tablets to move their leader or regain a replica", [&](const auto& status) {
        const auto count_blockers = [&](const pb::ServerStatus& server) -> size_t {
          if (!server.is_live()) return 0;
          return server.leader_count() + status.health().under_replicated_count() +
                 status.health().leaderless_count();
        };
        if (const size_t count = sum_at_address(status, address, count_blockers)) {
          unconfirmed_status.reset();
          return std::optional(count);
        }
        if (!unconfirmed_status) unconfirmed_status = status;
        return has_new_heartbeats(*unconfirmed_status, status) ? std::optional<size_t>(0)
                                                               : std::nullopt;
      });
}

Result<void> begin_maintenance(MasterConnection& masters, const AdminArguments& arguments) {
  pb::SetServerModeRequest request;
  request.set_address(arguments.address);
  request.set_mode(pb::SERVER_MODE_MAINTENANCE);
  request.set_requires_majority(!arguments.skips_wait);
  RETURN_IF_ERROR(masters.run_call(kSetServerModeMethod, request));
  if (arguments.skips_wait) return {};
  request.set_approves_stop(true);
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    RETURN_IF_ERROR(wait_for_leader_moves(masters, arguments.address));
    const auto approved = masters.run_call(kSetServerModeMethod, request);
    if (approved) break;
    if (approved.error().code != ErrorCode::kConflict) return std::unexpected(approved.error());
    if (is_first_attempt) {
      fmt::println(stderr, "Waiting for another server in maintenance to restart or be activated");
    }
  }
  fmt::println("{} leads no tablets and can be stopped.", arguments.address);
  return {};
}

Result<void> activate_server(MasterConnection& masters, const AdminArguments& arguments) {
  pb::SetServerModeRequest request;
  request.set_address(arguments.address);
  request.set_mode(pb::SERVER_MODE_ACTIVE);
  RETURN_IF_ERROR(masters.run_call(kSetServerModeMethod, request));
  return {};
}

Result<void> remove_master(MasterConnection& masters, const AdminArguments& arguments) {
  ASSIGN_OR_RETURN(const auto status, masters.run_call(kGetClusterStatusMethod));
  if (std::ranges::none_of(status.masters(), [&](const auto& master) {
        return master.member().address() == arguments.address;
      })) {
    return make_error(ErrorCode::kNotFound, "no master has the address {}: see `nyala status`",
                      arguments.address);
  }
  pb::RemoveMasterRequest request;
  request.set_address(arguments.address);
  RETURN_IF_ERROR(masters.run_call(kRemoveMasterMethod, request));
  return {};
}

}  // namespace

void add_admin_commands(CLI::App& app) {
  const auto arguments = std::make_shared<AdminArguments>();
  const auto add_command = [&](CLI::App& parent, const std::string& name,
                               const std::string& description, const AdminAction& action) {
    CLI::App* command = parent.add_subcommand(name, description);
    add_connection_options(*command, arguments->connection);
    set_command_action(*command, [=]() -> Result<void> {
      ASSIGN_OR_RETURN(const auto endpoint, resolve_endpoint(arguments->connection));
      ASSIGN_OR_RETURN(auto masters, MasterConnection::create_connection(endpoint));
      return action(masters, *arguments);
    });
    return command;
  };

  for (CLI::App* command :
       {add_command(app, "status", "Show the servers and the health of the tablets", print_status),
        add_command(app, "tables", "List the tables with their size and health", print_tables)}) {
    command->add_flag("--json", arguments->prints_json, "Print one JSON line");
  }
  CLI::App& server = *app.add_subcommand("server", "Change the mode of a tablet server");
  CLI::App& master = *app.add_subcommand("master", "Change the set of masters");
  server.require_subcommand(1);
  master.require_subcommand(1);
  CLI::App* decommission =
      add_command(server, "decommission", "Move every replica off a server", decommission_server);
  CLI::App* maintenance = add_command(
      server, "maintenance", "Move its leaders away, and keep its replicas while it is down",
      begin_maintenance);
  for (CLI::App* command :
       {decommission, maintenance,
        add_command(server, "activate", "End maintenance or decommissioning", activate_server),
        add_command(master, "remove", "Remove a master that has been stopped", remove_master)}) {
    command->add_option("address", arguments->address, "HOST:PORT, as in 'nyala status'")
        ->required();
  }
  for (CLI::App* command : {decommission, maintenance}) {
    command->add_flag("--no-wait", arguments->skips_wait,
                      "Return before the server can be stopped");
  }
  decommission->add_flag("--accept-data-loss", arguments->accepts_data_loss,
                         "State that a server which does not answer can never run again");
  add_recover_command(app);
}

}  // namespace nyala
