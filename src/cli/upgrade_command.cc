// nyala upgrade status|finalize|force
#include "cli/upgrade_command.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "cli/commands.h"
#include "cli/polling.h"
#include "protocol/message_json.h"
#include "protocol/version_methods.h"

namespace nyala {
namespace {

constexpr Duration kFinalizeTimeout = std::chrono::minutes(1);
/// A gateway that has just restarted reports its release within this time.
constexpr Duration kGatewayReportTimeout = std::chrono::seconds(5);
constexpr Duration kForceTimeout = std::chrono::seconds(10);

struct UpgradeArguments {
  ConnectionOptions connection;
  bool prints_json = false;
};

void print_summary(const pb::VersionStatus& status) {
  const pb::ClusterVersions& versions = status.versions();
  std::map<std::string, size_t> process_counts;
  uint32_t newest_version = versions.min_version();
  for (const auto& process : status.processes()) {
    if (process.has_version()) ++process_counts[process.version().release()];
    newest_version = std::max(newest_version, process.version().newest_version());
  }
  fmt::print("Cluster version {}", versions.cluster_version());
  for (const auto& [release, count] : process_counts) {
    fmt::print("; release {} on {} of {} processes", release, count, status.processes_size());
  }
  fmt::print("\n");
  if (newest_version == versions.cluster_version()) return;
  fmt::println(
      "The upgrade to cluster version {} {} be rolled back, and awaits `nyala upgrade finalize`.",
      newest_version, versions.min_version() < newest_version ? "can still" : "can no longer");
}

Result<void> print_versions(MasterConnection& masters, const UpgradeArguments& arguments) {
  ASSIGN_OR_RETURN(const auto status, masters.run_call(kGetVersionStatusMethod));
  if (arguments.prints_json) {
    return encode_json(status).transform([](const std::string& json) { fmt::println("{}", json); });
  }
  constexpr std::string_view kRow = "{:<23} {:<15}{:<10}{}\n";
  fmt::print(kRow, "ADDRESS", "ROLE", "RELEASE", "CLUSTER VERSIONS");
  for (const auto& process : status.processes()) {
    const pb::ProcessVersion& version = process.version();
    const VersionRange range{static_cast<ClusterVersion>(version.oldest_version()),
                             static_cast<ClusterVersion>(version.newest_version())};
    fmt::print(kRow, process.address(), process.role(),
               process.has_version() ? version.release() : "unknown",
               process.has_version() ? format_as(range) : "unknown");
  }
  fmt::print("\n");
  print_summary(status);
  return {};
}

Result<void> finalize_upgrade(MasterConnection& masters, const UpgradeArguments&) {
  Result<pb::VersionStatus> status;
  poll_until(kGatewayReportTimeout, [&] {
    status = masters.run_call(kFinalizeUpgradeMethod, {}, kFinalizeTimeout);
    return status || status.error().code != ErrorCode::kConflict;
  });
  return status.transform(print_summary);
}

Result<void> force_upgrade(MasterConnection& masters, const UpgradeArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterEndpoint endpoint, resolve_endpoint(arguments.connection));
  RpcClient rpc_client(masters.get_environment());
  std::map<Address, Result<SharedBytes>> responses;
  size_t pending_count = endpoint.master_addresses.size();
  for (const Address& address : endpoint.master_addresses) {
    rpc_client.send_call(address, kForceUpgradeMethod, {}, kForceTimeout,
                         [&, address](Result<SharedBytes> response) {
                           responses[address] = std::move(response);
                           --pending_count;
                         });
  }
  masters.get_environment().get_loop().run_until([&] { return pending_count == 0; }, kForceTimeout);
  Error error{ErrorCode::kNotFound,
              "no master answers that it waits with a data directory of Nyala 0.4 or earlier"};
  bool is_forced = false;
  for (const auto& [address, response] : responses) {
    if (response) {
      fmt::println("{} converts its data directory", address);
      is_forced = true;
    } else if (response.error().code == ErrorCode::kPermissionDenied) {
      error = response.error();
    }
  }
  return is_forced ? Result<void>{} : std::unexpected(error);
}

}  // namespace

Result<void> print_version_summary(MasterConnection& masters) {
  return masters.run_call(kGetVersionStatusMethod).transform(print_summary);
}

void add_upgrade_command(CLI::App& app) {
  const auto arguments = std::make_shared<UpgradeArguments>();
  CLI::App& upgrade = *app.add_subcommand("upgrade", "Inspect and finish the upgrade of a cluster");
  upgrade.require_subcommand(1);
  const auto add_action = [&](const char* name, const char* description, auto action) {
    CLI::App* command = upgrade.add_subcommand(name, description);
    add_connection_options(*command, arguments->connection);
    set_command_action(*command, [=] {
      return resolve_endpoint(arguments->connection)
          .and_then(MasterConnection::create_connection)
          .and_then([&](MasterConnection masters) { return action(masters, *arguments); });
    });
    return command;
  };
  add_action("status", "Show the cluster version and the release of each process", print_versions)
      ->add_flag("--json", arguments->prints_json, "Print one JSON line");
  add_action("finalize", "Enable the new release's features, which ends the option to roll back",
             finalize_upgrade);
  add_action("force", "Upgrade from 0.4 or earlier although most servers are lost", force_upgrade);
}

}  // namespace nyala
