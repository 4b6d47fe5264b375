// The caller that finds the leading master. Each service's *_methods.h has its RPC methods.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "io/rpc.h"

namespace nyala {

/// An RPC method with its protobuf request and response types.
template <class Request, class Response>
struct ProtobufMethod {
  RpcMethod id;
  PeerRole required_role;
  /// How long the master may delay a response on purpose, in addition to a request's wait_ms.
  Duration max_server_wait{};
};

/// Sends each call to the leading master, and retries across the masters until a timeout.
/// Thread ownership: the event loop. Destroying it discards the pending callbacks.
class MasterClient {
 public:
  template <class Response>
  using Callback = std::move_only_function<void(Result<Response>)>;

  /// Requires at least one address.
  MasterClient(Environment& environment, std::vector<Address> master_addresses);
  ~MasterClient();

  /// Runs `on_response` exactly once, never inside this call. `timeout` must exceed the request's
  /// wait_ms, if it has one. After `timeout` the error is kUnavailable if no attempt can have had
  /// an effect, and kTimedOut otherwise. Other errors are the master's.
  template <class Request, class Response>
  void send_call(ProtobufMethod<Request, Response> method, const Request& request, Duration timeout,
                 std::type_identity_t<Callback<Response>> on_response) {
    Duration server_wait = method.max_server_wait;
    if constexpr (requires { request.wait_ms(); }) {
      server_wait += std::chrono::milliseconds(request.wait_ms());
    }
    start_call(method.id, request.SerializeAsString(), timeout, server_wait,
               [on_response = std::move(on_response)](Result<SharedBytes> bytes) mutable {
                 if (!bytes) return on_response(std::unexpected(std::move(bytes).error()));
                 on_response(parse_message<Response>(bytes->get_view()));
               });
  }

  /// Like send_call, but runs the event loop until the response. Must not be called from a task.
  template <class Request, class Response>
  Result<Response> run_call(ProtobufMethod<Request, Response> method, const Request& request,
                            Duration timeout) {
    std::optional<Result<Response>> result;
    send_call(method, request, timeout,
              [&](Result<Response> response) { result = std::move(response); });
    while (!result) environment_.get_loop().run_until([&] { return result.has_value(); }, timeout);
    return *std::move(result);
  }

  /// Sends one call to each known master, without retries. `on_responses` runs once all have ended.
  void broadcast_call(RpcMethod method, std::string_view request, Duration timeout,
                      std::move_only_function<void(std::vector<Result<SharedBytes>>)> on_responses);

  /// Appends the addresses that are not yet known, as after the replacement of a master.
  void add_addresses(const std::vector<Address>& addresses);
  /// `find_addresses` supplies further addresses whenever every known master has failed a call.
  void set_address_source(std::function<std::vector<Address>()> find_addresses) {
    find_addresses_ = std::move(find_addresses);
  }
  /// One of the tablet servers of `list_servers` is then asked for the masters too.
  void set_server_source(std::function<std::vector<Address>()> list_servers) {
    list_servers_ = std::move(list_servers);
  }
  /// See RpcClient::set_cluster_pin.
  void set_cluster_pin(std::shared_ptr<ClusterPin> pin) {
    rpc_client_.set_cluster_pin(std::move(pin));
  }
  /// Has the cluster version of the last response.
  const VersionGate& get_version_gate() const { return environment_.get_version_gate(); }
  const std::vector<Address>& get_addresses() const { return addresses_; }
  /// True if the presumed leader is reached through another master.
  bool is_relayed() const { return rpc_client_.is_relayed(addresses_[leader_index_]); }

 private:
  struct Call;

  void start_call(RpcMethod method, std::string request, Duration timeout, Duration server_wait,
                  RpcCallback on_response);
  void send_attempt(uint64_t call_id);
  void finish_attempt(uint64_t call_id, size_t address_index, Result<SharedBytes> response);
  /// Asks the server at `address` for the masters, in the background.
  void discover_masters(const Address& address, RpcMethod method);
  void ask_tablet_server();

  Environment& environment_;
  RpcClient rpc_client_;
  std::vector<Address> addresses_;
  std::function<std::vector<Address>()> find_addresses_;
  std::function<std::vector<Address>()> list_servers_;
  size_t server_request_count_ = 0;
  /// The addresses after this many were learned.
  size_t configured_address_count_ = 0;
  size_t leader_index_ = 0;
  bool is_discovering_ = false;
  uint64_t last_call_id_ = 0;
  std::map<uint64_t, std::unique_ptr<Call>> calls_;
};

}  // namespace nyala
