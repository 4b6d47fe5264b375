// nyala trust-disk
#include "cli/trust_disk_command.h"

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "cli/commands.h"
#include "cli/master_connection.h"
#include "cli/polling.h"
#include "protocol/catalog_read_methods.h"
#include "server/identity/trust_disk.h"
#include "server/server.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Covers the registration of the tablet servers with a master that has just been elected.
constexpr Duration kReportTimeout = 5s;

struct TrustArguments {
  ConnectionOptions connection;
  std::vector<Address> addresses;
  bool accepts_data_loss = false;
};

/// Returns the number of replicas that were waiting on the server at `address`.
Result<size_t> send_trust_request(MasterConnection& masters, const Address& address,
                                  const std::vector<Address>& relay_addresses,
                                  bool accepts_data_loss) {
  ASSIGN_OR_RETURN(const auto response, run_trust_request(masters.get_environment(), address,
                                                          relay_addresses, accepts_data_loss));
  if (!response.tablet_ids().empty()) {
    fmt::println("{} {} {}", address, accepts_data_loss ? "now votes for" : "is waiting for",
                 response.tablet_ids(0) == kCatalogTabletId.value
                     ? "the catalog"
                     : fmt::format("tablets {}", fmt::join(response.tablet_ids(), ", ")));
  }
  return response.tablet_ids().size();
}

/// Maps each server to those that can relay to it.
using RelayMap = std::map<Address, std::vector<Address>>;

std::vector<Address> list_replica_addresses(MasterConnection& masters,
                                            const pb::TimestampTabletStatus& timestamp_tablet,
                                            const pb::WaitingReplica& replica) {
  std::vector<Address> addresses;
  if (replica.tablet_id() == timestamp_tablet.tablet_id()) {
    for (const pb::Member& member : timestamp_tablet.members())
      addresses.push_back(member.address());
    return addresses;
  }
  pb::GetTableRequest request;
  request.set_name(replica.table_name());
  const auto table = masters.run_call(kGetTableMethod, request).value_or(pb::GetTableResponse());
  for (const pb::TabletLocation& tablet : table.tablets()) {
    if (tablet.tablet_id() != replica.tablet_id()) continue;
    for (const pb::Member& member : tablet.replicas()) addresses.push_back(member.address());
  }
  return addresses;
}

Result<RelayMap> list_waiting_servers(MasterConnection& masters, Duration timeout) {
  // `timeout` starts once the masters have a leader.
  RETURN_IF_ERROR(masters.run_call(kGetClusterStatusMethod));
  Result<pb::GetClusterStatusResponse> status;
  poll_until(timeout, [&] {
    status = masters.run_call(kGetClusterStatusMethod);
    return !status || std::ranges::all_of(status->servers(), &pb::ServerStatus::is_live);
  });
  RETURN_IF_ERROR(status);
  RelayMap servers;
  for (const auto& replica : status->waiting_replicas()) {
    if (servers.contains(replica.address())) continue;
    servers[replica.address()] =
        list_replica_addresses(masters, status->timestamp_tablet(), replica);
  }
  return servers;
}

Result<void> trust_disks(const TrustArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterEndpoint endpoint, resolve_endpoint(arguments.connection));
  ASSIGN_OR_RETURN(auto masters, MasterConnection::create_connection(endpoint));
  RelayMap servers;
  for (const Address& address : arguments.addresses) servers[address] = arguments.addresses;
  size_t waiting_count = 0;
  if (servers.empty()) {
    for (const Address& address : endpoint.master_addresses) {
      const Result<size_t> count = send_trust_request(masters, address, endpoint.master_addresses,
                                                      arguments.accepts_data_loss);
      if (!count && count.error().code == ErrorCode::kPermissionDenied) RETURN_IF_ERROR(count);
      waiting_count += count.value_or(0);
    }
    // Masters that wait have no leader, and so no list of the tablet servers.
    if (waiting_count == 0 || arguments.accepts_data_loss) {
      ASSIGN_OR_RETURN(servers,
                       list_waiting_servers(masters, waiting_count > 0 ? kReportTimeout : 0s));
    }
  }
  for (const auto& [address, relay_addresses] : servers) {
    ASSIGN_OR_RETURN(const size_t count, send_trust_request(masters, address, relay_addresses,
                                                            arguments.accepts_data_loss));
    waiting_count += count;
  }
  if (waiting_count == 0) fmt::println("No replica is waiting.");
  if (waiting_count == 0 || arguments.accepts_data_loss) return {};
  return make_error(ErrorCode::kCancelled,
                    "nothing was changed. Start the servers that are down, or repeat with "
                    "--accept-data-loss: if a waiting server's disk was restored from an image, "
                    "acknowledged writes can then be lost");
}

}  // namespace

void print_waiting_replicas(const pb::GetClusterStatusResponse& status) {
  if (status.waiting_replicas().empty()) return;
  std::map<std::pair<Address, std::string>, std::vector<uint64_t>> tablet_ids;
  for (const pb::WaitingReplica& replica : status.waiting_replicas()) {
    const bool has_table = replica.tablet_id() != status.timestamp_tablet().tablet_id();
    tablet_ids[{replica.address(), has_table ? replica.table_name() : "(timestamps)"}].push_back(
        replica.tablet_id());
  }
  fmt::println("\n{:<24}{:<33}{}", "WAITING ON", "TABLE", "TABLETS");
  for (const auto& [key, ids] : tablet_ids) {
    fmt::println("{:<23} {:<32} {}", key.first, key.second, fmt::join(ids, ", "));
  }
  fmt::println(
      "These replicas are waiting for their other voters to show that their disk is current.\n"
      "Start the servers that are down, or see `nyala trust-disk`.");
}

void add_trust_disk_command(CLI::App& app) {
  const auto arguments = std::make_shared<TrustArguments>();
  CLI::App& command = *app.add_subcommand(
      "trust-disk", "Let replicas vote although their disk cannot be shown to be current");
  add_connection_options(command, arguments->connection);
  command.add_option("address", arguments->addresses,
                     "HOST:PORT of masters or tablet servers (default: all that are waiting)");
  command.add_flag(
      "--accept-data-loss", arguments->accepts_data_loss,
      "Act, although acknowledged writes may be lost (default: only list the tablets)");
  set_command_action(command, [arguments] { return trust_disks(*arguments); });
}

}  // namespace nyala
