// Calls and one-way messages over Network. Everything here belongs to the event loop's thread.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "io/environment.h"

namespace nyala {

/// Each service defines constants in its own range: replication 1-99, tablet server 100-199,
/// master 200-299.
using RpcMethod = TaggedInteger<struct RpcMethodTag, uint16_t>;

/// Runs exactly once, never inside send_call, unless the call is cancelled or the RpcClient is
/// destroyed first. Errors: the handler's, kUnavailable and kPermissionDenied (no effect),
/// kConnectionLost and kTimedOut.
using RpcCallback = std::move_only_function<void(Result<SharedBytes>)>;
using RpcCallId = TaggedInteger<struct RpcCallIdTag, uint64_t>;

/// Returns the servers that may be able to relay a connection to `target`.
using RelayFinder = std::function<std::vector<Address>(const Address& target)>;

/// Makes a call fail with kStaleCatalog if the server's fence is above `generation`. Gateways use
/// it; see master/gateway/gateway_registry.h.
struct RpcFence {
  /// 0 is never rejected.
  uint64_t generation = 0;
  /// Also rejects the call if the fence has risen when it is answered. For calls without effect.
  bool is_checked_at_response = false;
};

/// Returns kStaleCatalog if a server with `fence` rejects `generation`.
Result<void> check_gateway_generation(uint64_t generation, uint64_t fence);

/// The ID of the first cluster that has answered, or 0. Another cluster at the same addresses has
/// other tables and sequences under the same IDs.
using ClusterPin = std::atomic<uint64_t>;

/// Keeps one connection per address, opened on demand. Use a second RpcClient for bulk traffic.
class RpcClient {
 public:
  explicit RpcClient(Environment& environment);
  ~RpcClient();

  RpcCallId send_call(const Address& address, RpcMethod method, std::string_view request,
                      Duration timeout, RpcCallback on_response, RpcFence fence = {});
  /// Drops the callback of a pending call and tells the server, which may then stop its work. A
  /// call that has already failed still reports its error.
  void cancel_call(const Address& address, RpcCallId call_id);
  /// Messages arrive in order, but any may be lost when a connection fails.
  void send_message(const Address& address, RpcMethod method, std::string_view message);
  /// Sends the concatenation. See Connection::send_shared_frame.
  void send_shared_message(const Address& address, RpcMethod method, std::string_view prefix,
                           const SharedBytes& suffix);
  /// Returns the bytes that `address` has not yet accepted, for flow control.
  size_t get_queued_bytes(const Address& address) const;
  /// Fails the pending calls with kConnectionLost. The next send reconnects.
  void close_connection(const Address& address);
  /// `on_disconnect` runs when a connection is reset or cannot be established. Its second argument
  /// is Connection::is_rejected.
  void set_disconnect_callback(std::function<void(const Address&, bool is_rejected)> on_disconnect);
  /// `on_message` gets what servers pass to RpcResponder::send_reverse_message.
  void set_reverse_message_handler(std::function<void(SharedBytes message)> on_message);
  /// From now on, a server that answers through a relay but not directly is reached through the
  /// relay (io/rpc/route_selector.h). A change of route is a disconnection.
  void enable_relays(RelayFinder find_relays);
  bool is_relayed(const Address& address) const;
  /// From now on, the servers of another cluster than that of `pin` reject calls with kUnavailable.
  void set_cluster_pin(std::shared_ptr<ClusterPin> pin);
  /// True if the last connection to `address` has failed because there is no common version.
  bool has_version_mismatch(const Address& address) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

enum class TrafficClass : uint8_t {
  kNormal,
  /// It stays within the windows of both ends' HeavyWorkGovernor. The call's timeout does not
  /// end while the response waits for those.
  kBackground,
};

class RpcSession;

/// Completes one call. It may be moved through other threads, and may outlive its connection.
/// For a one-way message, or once the connection has closed, responses are discarded.
class RpcResponder {
 public:
  RpcResponder() = default;
  RpcResponder(std::weak_ptr<RpcSession> session, uint64_t call_id, RpcFence fence)
      : session_(std::move(session)), call_id_(call_id), fence_(fence) {}

  /// A large response travels in parts, which smaller responses overtake.
  void send_response(std::string_view response) const;
  /// The same without a copy of the whole response, which would occupy the event loop.
  void send_shared_response(const SharedBytes& response,
                            TrafficClass traffic_class = TrafficClass::kNormal) const;
  void send_error(const Error& error) const;
  /// Sends the concatenation on the caller's connection, where it shares packets with TCP's
  /// acknowledgements. Requires a caller with RpcClient::set_reverse_message_handler.
  void send_reverse_message(std::string_view prefix, const SharedBytes& suffix = {}) const;
  /// Returns the bytes that the caller has not yet accepted, for flow control.
  size_t get_queued_bytes() const;
  /// Returns kStaleCatalog if the server's fence has risen above the call's generation since it
  /// arrived.
  Result<void> check_fence(uint64_t fence) const {
    return check_gateway_generation(fence_.generation, fence);
  }
  /// Returns a token that any thread may test. It expires when the caller cancels the call or
  /// disconnects, and with the response. Call this in the handler, before a cancellation can
  /// arrive.
  std::weak_ptr<void> track_call() const;
  bool has_same_connection(const RpcResponder& other) const {
    return !session_.owner_before(other.session_) && !other.session_.owner_before(session_);
  }
  /// The lowest role once the caller has disconnected.
  PeerRole get_caller_role() const;
  /// Returns the resource group of the caller's credentials, or for PeerRole::kAdmin and above,
  /// `claimed_group_id`. Call this in the handler.
  uint64_t get_group_id(uint64_t claimed_group_id) const;

 private:
  /// `owner` is null, or has the bytes of `response`.
  void send_bytes(std::string_view response, const SharedBytes* owner,
                  TrafficClass traffic_class) const;

  std::weak_ptr<RpcSession> session_;
  uint64_t call_id_ = 0;
  RpcFence fence_;
};

using RpcHandler = std::function<void(SharedBytes request, RpcResponder responder)>;

/// A method without a handler fails with kUnavailable, so a starting server can register late.
class RpcServer {
 public:
  explicit RpcServer(Environment& environment);
  ~RpcServer();

  /// See RpcFence. A lower value changes nothing.
  void raise_fence(uint64_t fence);
  uint64_t get_fence() const;
  /// See RpcClient::set_cluster_pin. While it is 0, no call is rejected.
  void set_cluster_id(uint64_t cluster_id);
  uint64_t get_cluster_id() const;

  /// Callers below `required_role` get kPermissionDenied. Replaces an earlier handler.
  void register_handler(RpcMethod method, PeerRole required_role, RpcHandler handler);
  Result<void> start_listening(const Address& address);
  /// Relays the connections of any caller, with the caller's role, to the addresses for which
  /// `is_allowed_target` is true.
  void serve_as_relay(std::function<bool(const Address&)> is_allowed_target);
  size_t count_relayed_connections() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// Parses a protobuf message from untrusted bytes.
template <class Message>
Result<Message> parse_message(std::string_view bytes) {
  Message message;
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return message;
  return make_error(ErrorCode::kCorruption, "parse_message: malformed {}: size={}",
                    std::string(message.GetTypeName()), bytes.size());
}

}  // namespace nyala
