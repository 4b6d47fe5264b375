// nyala trust-disk
#include "cli/trust_disk_command.h"

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <set>

#include "cli/commands.h"
#include "cli/master_connection.h"
#include "cli/polling.h"
#include "server/disk_verifier.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCallTimeout = 3s;
/// Covers the registration of the tablet servers with a master that has just been elected.
constexpr Duration kReportTimeout = 5s;

struct TrustArguments {
  ConnectionOptions connection;
  std::vector<Address> addresses;
  bool accepts_data_loss = false;
};

/// Returns the number of replicas that were waiting on the server at `address`.
Result<size_t> send_trust_request(ClusterEndpoint endpoint, const Address& address,
                                  bool accepts_data_loss) {
  endpoint.master_addresses = {address};
  ASSIGN_OR_RETURN(auto server, MasterConnection::create_connection(endpoint));
  pb::TrustDiskRequest request;
  request.set_accepts_data_loss(accepts_data_loss);
  ASSIGN_OR_RETURN(const auto response, server.run_call(kTrustDiskMethod, request, kCallTimeout));
  if (!response.tablet_ids().empty()) {
    fmt::println("{} {} {}", address, accepts_data_loss ? "now votes for" : "is waiting for",
                 response.tablet_ids(0) == kCatalogTabletId.value
                     ? "the catalog"
                     : fmt::format("tablets {}", fmt::join(response.tablet_ids(), ", ")));
  }
  return response.tablet_ids().size();
}

Result<std::set<Address>> list_waiting_servers(const ClusterEndpoint& endpoint, Duration timeout) {
  ASSIGN_OR_RETURN(auto masters, MasterConnection::create_connection(endpoint));
  Result<pb::GetClusterStatusResponse> status;
  poll_until(timeout, [&] {
    status = masters.run_call(kGetClusterStatusMethod);
    return !status || std::ranges::all_of(status->servers(), &pb::ServerStatus::is_live);
  });
  RETURN_IF_ERROR(status);
  std::set<Address> addresses;
  for (const auto& replica : status->waiting_replicas()) addresses.insert(replica.address());
  return addresses;
}

Result<void> trust_disks(const TrustArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterEndpoint endpoint, resolve_endpoint(arguments.connection));
  std::set<Address> addresses(arguments.addresses.begin(), arguments.addresses.end());
  size_t waiting_count = 0;
  if (addresses.empty()) {
    for (const Address& address : endpoint.master_addresses) {
      const Result<size_t> count =
          send_trust_request(endpoint, address, arguments.accepts_data_loss);
      if (!count && count.error().code == ErrorCode::kPermissionDenied) RETURN_IF_ERROR(count);
      waiting_count += count.value_or(0);
    }
    // Masters that wait have no leader, and so no list of the tablet servers.
    if (waiting_count == 0 || arguments.accepts_data_loss) {
      ASSIGN_OR_RETURN(addresses,
                       list_waiting_servers(endpoint, waiting_count > 0 ? kReportTimeout : 0s));
    }
  }
  for (const Address& address : addresses) {
    ASSIGN_OR_RETURN(const size_t count,
                     send_trust_request(endpoint, address, arguments.accepts_data_loss));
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
    tablet_ids[{replica.address(), replica.table_name()}].push_back(replica.tablet_id());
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
