// Blocking calls to the masters, for commands.
#pragma once

#include <algorithm>
#include <memory>

#include "cli/connection_options.h"
#include "io/rpc/relay_probe.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/master_client.h"
#include "protocol/tserver_protocol.h"

namespace nyala {

class MasterConnection {
 public:
  /// Opens no connection before the first call.
  static Result<MasterConnection> create_connection(const ClusterEndpoint& endpoint) {
    MasterConnection connection;
    ASSIGN_OR_RETURN(
        connection.environment_,
        create_real_environment({.credentials_directory = endpoint.credentials_directory}));
    connection.client_ =
        std::make_unique<MasterClient>(*connection.environment_, endpoint.master_addresses);
    return connection;
  }

  template <class Request, class Response>
  Result<Response> run_call(ProtobufMethod<Request, Response> method, const Request& request = {},
                            Duration timeout = std::chrono::seconds(15)) {
    return client_->run_call(method, request, timeout);
  }

  /// Returns each master's address with its reason for not answering a status request, or "leader".
  std::vector<std::pair<Address, std::string>> describe_masters() {
    constexpr Duration kTimeout = std::chrono::seconds(2);
    std::vector<std::pair<Address, std::string>> states;
    RpcClient rpc_client(*environment_);
    for (const Address& address : client_->get_addresses()) {
      rpc_client.send_call(address, kGetClusterStatusMethod.id, {}, kTimeout,
                           [&states, address](const Result<SharedBytes>& response) {
                             states.emplace_back(address,
                                                 response ? "leader" : response.error().message);
                           });
    }
    environment_->get_loop().run_until(
        [&] { return states.size() == client_->get_addresses().size(); }, 2 * kTimeout);
    std::ranges::sort(states);
    return states;
  }

  /// Asks the server itself. A refused connection may come from a firewall, so it is repeated
  /// through every other server.
  Result<ProbeResult> probe_tablet_server(const Address& address) {
    constexpr Duration kTimeout = std::chrono::seconds(3);
    ProbeResult result = ProbeResult::kUnresponsive;
    RpcClient rpc_client(*environment_);
    rpc_client.set_disconnect_callback([&](const Address&, bool is_rejected) {
      if (is_rejected) result = ProbeResult::kRejected;
    });
    rpc_client.send_call(address, kLatestSnapshotMethod,
                         encode_message(LatestSnapshotRequest{.timeout = kTimeout}), kTimeout,
                         [&](const Result<SharedBytes>& response) {
                           if (response) result = ProbeResult::kAnswered;
                         });
    environment_->get_loop().run_until([&] { return result != ProbeResult::kUnresponsive; },
                                       kTimeout);
    if (result != ProbeResult::kRejected) return result;
    pb::GetClusterStatusRequest request;
    request.set_accepts_missing_reports(true);
    ASSIGN_OR_RETURN(const auto status, run_call(kGetClusterStatusMethod, request));
    std::vector<Address> relays;
    for (const auto& master : status.masters()) relays.push_back(master.member().address());
    for (const pb::ServerStatus& server : status.servers()) relays.push_back(server.address());
    return probe_through_relays(*environment_, address, relays, kTimeout);
  }

  Environment& get_environment() { return *environment_; }

 private:
  std::unique_ptr<Environment> environment_;
  std::unique_ptr<MasterClient> client_;
};

}  // namespace nyala
