// Lets the RpcClients of many processes on one machine share the connections of one process.
// Everything here belongs to the event loop's thread.
#pragma once

#include <functional>
#include <memory>

#include "io/rpc.h"

namespace nyala {

/// Where a caller sends its calls.
struct MultiplexerRoutes {
  Address address;
  /// For the methods with is_bulk_method, which must have no effect, and need no order relative to
  /// other calls.
  Address bulk_address;
  std::function<bool(RpcMethod)> is_bulk_method;
};

/// Returns `environment` with a network that connects only to the multiplexers, whatever server an
/// RpcClient calls. Errors keep their meaning: the failure of a multiplexer is kConnectionLost if
/// it may have forwarded a call. One-way messages are dropped. `environment` must outlive the
/// result, and the result its connections.
std::unique_ptr<Environment> create_multiplexed_environment(Environment& environment,
                                                            MultiplexerRoutes routes);

struct MultiplexedChannel;

/// A call that a multiplexer has received. Once it is not pending, its methods do nothing.
class MultiplexedCall {
 public:
  /// False after the response, a cancellation or the caller's disconnection.
  bool is_pending() const { return channel_ != nullptr; }
  /// `server_cluster_id` is 0 if it is unknown.
  void send_response(const SharedBytes& response, uint64_t server_cluster_id);
  void send_error(const Error& error);
  /// Closes the caller's connection to the server with `error`, or with kConnectionLost if another
  /// of its calls was forwarded with a different connection_number.
  void fail_connection(Error error);

  Address address;
  RpcMethod method;
  SharedBytes request;
  RpcFence fence;
  /// See RpcClient::set_cluster_pin.
  uint64_t cluster_id = 0;
  /// Equal for the calls whose order must be kept.
  uint64_t stream_id = 0;

  /// The handler sets these two when it forwards the call.
  uint64_t connection_number = 0;
  /// Runs if the call stops being pending without a response.
  Task on_cancel;

 private:
  friend struct MultiplexedChannel;

  MultiplexedChannel* channel_ = nullptr;
  uint64_t call_id_ = 0;
};

/// Trusts its callers, so it must listen where only they can connect.
class RpcMultiplexer {
 public:
  using CallHandler = std::function<void(const std::shared_ptr<MultiplexedCall>&)>;

  RpcMultiplexer(Environment& environment, CallHandler on_call);
  /// Cancels the pending calls.
  ~RpcMultiplexer();

  Result<void> start_listening(const Address& address);
  size_t get_caller_count() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace nyala
