// Blocking calls to the masters, for commands.
#pragma once

#include <memory>

#include "cli/connection_options.h"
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

  /// Asks the server itself, and not the masters.
  bool is_tablet_server_reachable(const Address& address) {
    constexpr Duration kTimeout = std::chrono::seconds(3);
    std::optional<bool> is_reachable;
    RpcClient rpc_client(*environment_);
    rpc_client.send_call(
        address, kLatestSnapshotMethod, encode_message(LatestSnapshotRequest{.timeout = kTimeout}),
        kTimeout,
        [&](const Result<SharedBytes>& response) { is_reachable = response.has_value(); });
    environment_->get_loop().run_until([&] { return is_reachable.has_value(); }, kTimeout);
    return is_reachable.value_or(false);
  }

 private:
  std::unique_ptr<Environment> environment_;
  std::unique_ptr<MasterClient> client_;
};

}  // namespace nyala
