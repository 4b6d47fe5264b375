#include "cli/recover_command.h"

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "cli/master_connection.h"
#include "cli/polling.h"

namespace nyala {
namespace {

using Adoption = pb::RecoverTabletsResponse::Adoption;

/// For the elections and drops that an adoption waits for.
constexpr auto kAdoptionTimeout = std::chrono::minutes(2);

struct RecoverArguments {
  ConnectionOptions connection;
  bool accepts_data_loss = false;
  bool accepts_resends = false;
  bool deletes_leftovers = false;
  bool replaces_timestamp_voters = false;
};

struct TabletCounts {
  size_t lost_count = 0;
  size_t waiting_count = 0;
};

/// Servers that only the masters cannot reach would keep serving beside the recovered tablets.
Result<void> check_server_is_down(MasterConnection& masters, const Address& address) {
  ASSIGN_OR_RETURN(const ProbeResult probe, masters.probe_tablet_server(address));
  if (probe != ProbeResult::kAnswered) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "nothing was changed: {} runs, although the masters do not hear it. Repair its "
                    "network, or stop it for good",
                    address);
}

Result<void> check_lost_servers_are_down(MasterConnection& masters) {
  ASSIGN_OR_RETURN(const auto plan, masters.run_call(kRecoverTabletsMethod));
  for (const auto& server : plan.lost_servers()) {
    if (!server.has_successor()) RETURN_IF_ERROR(check_server_is_down(masters, server.address()));
  }
  return {};
}

void print_lost_records(const pb::RecoverTabletsResponse& response, bool accepts_resends) {
  for (const std::string& name : response.lost_record_tables()) {
    fmt::println(
        "Table {}: the records of its producers are lost. {}", name,
        accepts_resends
            ? "Their writes now apply, including resends"
            : "Their writes to the removed ranges have an unknown outcome for 7 days, or until "
              "`nyala recover --accept-resends`");
  }
}

TabletCounts print_tablets(const pb::RecoverTabletsResponse& response) {
  TabletCounts counts;
  bool has_dropped_tablet = false;
  for (const auto& tablet : response.tablets()) {
    const std::string table_name = tablet.table_name().empty() ? "no table" : tablet.table_name();
    if (tablet.is_dropped()) {
      fmt::println("Tablet {}: removed by DDL, which waits for its lost servers or failed replicas",
                   tablet.tablet_id());
      has_dropped_tablet = true;
      continue;
    }
    if (tablet.is_unreported()) {
      counts.waiting_count += !tablet.awaited_address().empty();
      fmt::println("Tablet {} of {}: no server has reported it, and it may never have existed: {}",
                   tablet.tablet_id(), table_name,
                   tablet.awaited_address().empty()
                       ? "an empty tablet replaces it"
                       : "start or decommission " + tablet.awaited_address());
      continue;
    }
    if (!tablet.awaited_address().empty()) {
      ++counts.waiting_count;
      fmt::println("Tablet {} of {}: waits for its replica on {}", tablet.tablet_id(), table_name,
                   tablet.awaited_address());
      continue;
    }
    counts.lost_count += tablet.survivor_address().empty();
    fmt::println("Tablet {} of {}: {}", tablet.tablet_id(), table_name,
                 tablet.survivor_address().empty() ? "no replica survives"
                                                   : "survives on " + tablet.survivor_address());
  }
  if (has_dropped_tablet) {
    fmt::println(
        "If the table of a removed tablet remains, producers can write to its range only after "
        "`nyala recover --accept-resends`, or after 7 days.");
  }
  for (const auto& former : response.former_tables()) {
    fmt::println("Table {}: its rows from before a rewrite survive, as the table {}",
                 former.table_name(), former.recovered_name());
  }
  if (response.has_timestamp_tablet()) {
    fmt::println("The timestamp tablet: needs new voters without the lost servers{}",
                 response.tablets().empty() && response.unavailable_tablet_count() == 0
                     ? ". --replace-timestamp-voters loses nothing"
                     : "");
  }
  return counts;
}

/// Prints the lines of the plan that `printed_lines` lacks, and adds them.
void print_adoption(const Adoption& adoption, bool deletes_leftovers,
                    std::set<std::string>& printed_lines) {
  const auto print_line = [&](const std::string& line) {
    if (printed_lines.insert(line).second) fmt::println("{}", line);
  };
  const auto print_list = [&](std::string_view subject, const auto& items) {
    if (!items.empty()) print_line(fmt::format("{}: {}", subject, fmt::join(items, ", ")));
  };
  print_list("Tablet servers that have reported", adoption.live_addresses());
  print_list("Tablet servers that have yet to report", adoption.awaited_addresses());
  if (adoption.is_pending())
    print_line("Start any other tablet server first: tables would lack the ranges that it has.");
  for (const Adoption::Table& table : adoption.tables()) {
    const std::string source = !table.is_new() ? "gets"
                               : table.source_name().empty()
                                   ? "is created for an unknown table's"
                                   : fmt::format("is created for {}'s", table.source_name());
    print_line(fmt::format("Table {}: {} {} tablets in {} ranges", table.name(), source,
                           table.tablet_count(), table.range_count()));
  }
  print_list("Tablets that the lost changes have closed, which are deleted",
             adoption.closed_tablet_ids());
  print_list(deletes_leftovers
                 ? "Tablets without a majority or a complete range, which are deleted"
                 : "Tablets without a majority or a complete range, which stay in no table",
             adoption.leftover_tablet_ids());
}

/// Repeats `request` until the tablets are restarted, because a new leading master would not know
/// of it.
Result<void> restart_tablets(MasterConnection& masters, const pb::RecoverTabletsRequest& request,
                             const std::function<void(const Adoption&)>& on_plan) {
  Result<pb::RecoverTabletsResponse> remaining;
  poll_until(std::chrono::nanoseconds::max(), [&] {
    remaining = masters.run_call(kRecoverTabletsMethod, request);
    if (!remaining) return true;
    on_plan(remaining->adoption());
    // Every other recovery waits for that tablet.
    if (remaining->has_timestamp_tablet()) {
      return !remaining->timestamp_tablet().awaited_address().empty();
    }
    return std::ranges::all_of(
        remaining->tablets(), [](const auto& tablet) { return tablet.survivor_address().empty(); });
  });
  RETURN_IF_ERROR(remaining);
  if (!remaining->has_timestamp_tablet()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the new timestamp tablet waits for {}, which does not count as lost: start "
                    "it, or end its maintenance if it cannot return, and repeat the command",
                    remaining->timestamp_tablet().awaited_address());
}

Result<void> adopt_tablets(MasterConnection& masters, const pb::RecoverTabletsRequest& request,
                           const std::function<void(const Adoption&)>& on_plan) {
  Result<pb::RecoverTabletsResponse> remaining;
  poll_until(kAdoptionTimeout, [&] {
    remaining = masters.run_call(kRecoverTabletsMethod, request);
    if (!remaining) return true;
    on_plan(remaining->adoption());
    return !remaining->adoption().is_pending() ||
           !remaining->adoption().awaited_addresses().empty();
  });
  RETURN_IF_ERROR(remaining);
  const Adoption& adoption = remaining->adoption();
  if (!adoption.is_pending()) return {};
  if (!adoption.awaited_addresses().empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "the recovery waits for {}, which may have unlisted tablets: start or "
                      "decommission each, and repeat the command",
                      fmt::join(adoption.awaited_addresses(), ", "));
  }
  return make_error(ErrorCode::kTimedOut, "the recovery still waits for {}: see `nyala status`",
                    adoption.wait_reason().empty() ? "the catalog" : adoption.wait_reason());
}

Result<void> replace_timestamp_voters(MasterConnection& masters) {
  ASSIGN_OR_RETURN(const auto status, masters.run_call(kGetClusterStatusMethod));
  for (const pb::ServerStatus& server : status.servers()) {
    const auto is_successor = [&](const pb::ServerStatus& other) {
      return other.is_live() && other.address() == server.address();
    };
    if (server.has_timestamp_replica() && std::ranges::none_of(status.servers(), is_successor))
      RETURN_IF_ERROR(check_server_is_down(masters, server.address()));
  }
  pb::RecoverTabletsRequest request;
  request.set_replaces_timestamp_voters(true);
  ASSIGN_OR_RETURN(const auto response, masters.run_call(kRecoverTabletsMethod, request));
  if (!response.replaces_timestamp_voters()) {
    return make_error(
        ErrorCode::kUnsupported,
        "--replace-timestamp-voters needs a leading master of release 0.7.0 or later");
  }
  if (!response.has_timestamp_tablet()) {
    fmt::println("Nothing was changed: most timestamp voters are live.");
    return {};
  }
  RETURN_IF_ERROR(restart_tablets(masters, request, [](const Adoption&) {}));
  fmt::println("The timestamp tablet has new voters. The servers that are down may return.");
  return {};
}

/// Returns an error if a tablet lacks a majority, which the plan omits during the grace period.
Result<void> check_tablets_are_available(const pb::RecoverTabletsResponse& response) {
  const uint32_t tablet_count = response.unavailable_tablet_count();
  if (tablet_count == 0 && !response.is_timestamp_tablet_unavailable()) return {};
  if (tablet_count == 0) {
    return make_error(ErrorCode::kUnavailable,
                      "the timestamp tablet has no majority. Start its voters, or repeat with "
                      "--replace-timestamp-voters");
  }
  return make_error(ErrorCode::kUnavailable,
                    "{} tablets have no majority, but their servers count as lost only once they "
                    "have been replaced, or down for the repair grace period outside maintenance",
                    tablet_count);
}

Result<void> recover_cluster(const RecoverArguments& arguments) {
  ASSIGN_OR_RETURN(const auto endpoint, resolve_endpoint(arguments.connection));
  ASSIGN_OR_RETURN(auto masters, MasterConnection::create_connection(endpoint));
  if (arguments.replaces_timestamp_voters) return replace_timestamp_voters(masters);
  if (arguments.accepts_data_loss) RETURN_IF_ERROR(check_lost_servers_are_down(masters));
  pb::RecoverTabletsRequest request;
  request.set_accepts_data_loss(arguments.accepts_data_loss);
  request.set_accepts_resends(arguments.accepts_resends);
  request.set_deletes_leftovers(arguments.deletes_leftovers);
  ASSIGN_OR_RETURN(const auto response, masters.run_call(kRecoverTabletsMethod, request));
  print_lost_records(response, arguments.accepts_resends);
  const auto [lost_count, waiting_count] = print_tablets(response);
  std::set<std::string> printed_lines;
  const auto print_plan = [&](const Adoption& adoption) {
    print_adoption(adoption, arguments.deletes_leftovers, printed_lines);
  };
  print_plan(response.adoption());
  const bool has_restarts = response.has_timestamp_tablet() || !response.tablets().empty();
  if (!has_restarts) {
    const Result<void> available = check_tablets_are_available(response);
    if (available) fmt::println("No tablet has lost its majority.");
    if (!response.adoption().is_pending())
      return arguments.accepts_resends ? Result<void>() : available;
  }
  if (!arguments.accepts_data_loss) {
    if (!has_restarts && arguments.accepts_resends) return {};
    return make_error(ErrorCode::kCancelled,
                      "nothing was changed. If the lost servers can never return, repeat with "
                      "--accept-data-loss: writes that the survivors missed are then lost");
  }
  if (has_restarts) {
    RETURN_IF_ERROR(restart_tablets(masters, request, print_plan));
    fmt::println("Recovered {} tablets.", response.tablets_size() - lost_count - waiting_count);
  }
  if (waiting_count != 0) {
    return make_error(ErrorCode::kUnavailable,
                      "{} tablets wait for a server that does not count as lost: start it, or end "
                      "its maintenance if it cannot return, and repeat the command",
                      waiting_count);
  }
  if (response.has_adoption()) RETURN_IF_ERROR(adopt_tablets(masters, request, print_plan));
  if (lost_count == 0) return {};
  return make_error(ErrorCode::kNotFound,
                    "{} tablets have no replica: decommission the lost servers with "
                    "--accept-data-loss, drop these tables and restore them from a backup",
                    lost_count);
}

}  // namespace

void add_recover_command(CLI::App& app) {
  const auto arguments = std::make_shared<RecoverArguments>();
  CLI::App* command = app.add_subcommand(
      "recover", "Restart the tablets that have lost their majority, and find the unlisted ones");
  add_connection_options(*command, arguments->connection);
  CLI::Option* acceptance = command->add_flag(
      "--accept-data-loss", arguments->accepts_data_loss,
      "Act, although acknowledged writes may be lost (default: only print the plan)");
  CLI::Option* resends = command->add_flag(
      "--accept-resends", arguments->accepts_resends,
      "Let producers write where their records are lost, although a resend applies again");
  command
      ->add_flag("--delete-leftovers", arguments->deletes_leftovers,
                 "Delete the tablets that can join no table")
      ->needs(acceptance);
  command
      ->add_flag(
          "--replace-timestamp-voters", arguments->replaces_timestamp_voters,
          "Only replace a majority of the timestamp voters that is down, which loses nothing")
      ->excludes(acceptance, resends);
  set_command_action(*command, [arguments] { return recover_cluster(*arguments); });
}

}  // namespace nyala
