#include "io/rpc.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <optional>

#include "common/limits.h"
#include "common/resource_group.h"
#include "common/version_gate.h"
#include "io/heavy_work_governor.h"
#include "io/lifetime.h"
#include "io/rpc/response_parts.h"
#include "io/rpc/route_selector.h"
#include "io/rpc/rpc_frame.h"
#include "io/rpc/rpc_relay.h"
#include "io/runtime/descriptor_budget.h"

namespace nyala {
namespace {

/// A connection above the client limit is closed unless a server or an administrator uses it within
/// this time, or else as soon as the rejection of its request has been sent.
constexpr Duration kAdmissionTimeout = std::chrono::seconds(2);
constexpr Duration kRejectionCloseDelay = std::chrono::milliseconds(1);
/// A call with such a timeout has none, which spares a fan-out two timer operations per server.
constexpr Duration kMinUnlimitedTimeout = std::chrono::hours(24);
/// The simulator divides some responses from this size on.
constexpr size_t kMinInjectedPartBytes = 256;

Error make_size_error(size_t size) {
  return make_error(ErrorCode::kLimitExceeded, "message has {} bytes; the limit is {}", size,
                    kMaxMessageBytes)
      .error();
}

Error make_cluster_error(ErrorCode code, uint64_t caller_cluster_id, uint64_t server_cluster_id) {
  return {code, fmt::format("the server belongs to cluster {:016x}, and this client to {:016x}: if "
                            "that cluster is gone, restart the client or gateway",
                            server_cluster_id, caller_cluster_id)};
}

}  // namespace

Result<void> check_gateway_generation(uint64_t generation, uint64_t fence) {
  if (generation == 0 || generation >= fence) return {};
  return make_error(ErrorCode::kStaleCatalog,
                    "this gateway may have missed DDL: generation={} fence={}", generation, fence);
}

class RpcClient::Impl {
 public:
  explicit Impl(Environment& environment)
      : loop_(environment.get_loop()),
        network_(environment.get_network()),
        version_gate_(environment.get_version_gate()),
        receive_window_(environment.get_governor().get_receive_window()) {}

  ~Impl() {
    if (tick_timer_) loop_.cancel_timer(tick_timer_);
    for (const auto& [address, channel] : channels_) {
      for (const auto& [call_id, call] : channel->calls) loop_.cancel_timer(call.timer);
    }
  }

  RpcCallId send_call(const Address& address, RpcMethod method, std::string_view request,
                      Duration timeout, RpcCallback on_response, RpcFence fence) {
    if (request.size() > kMaxMessageBytes) {
      post_failure(std::move(on_response), make_size_error(request.size()));
      return {};
    }
    Channel& channel = get_channel(address);
    const uint64_t call_id = ++last_call_id_;
    channel.calls.emplace(
        call_id, PendingCall{std::move(on_response), start_call_timer(channel, call_id, timeout)});
    send_rpc_frame(*channel.connection,
                   add_versions({FrameKind::kRequest, method.value, call_id,
                                 2 * fence.generation + fence.is_checked_at_response,
                                 cluster_pin ? cluster_pin->load() : 0}),
                   request);
    return {call_id};
  }

  void cancel_call(const Address& address, uint64_t call_id) {
    const auto found = channels_.find(address);
    if (found == channels_.end()) return;
    Channel& channel = *found->second;
    const auto node = channel.calls.extract(call_id);
    if (node.empty()) return;
    loop_.cancel_timer(node.mapped().timer);
    send_rpc_frame(*channel.connection, {FrameKind::kCancel, 0, call_id}, {});
  }

  void send_message(const Address& address, RpcMethod method, std::string_view message) {
    send_rpc_frame(*get_channel(address).connection,
                   add_versions({FrameKind::kRequest, method.value}), message);
  }

  void send_shared_message(const Address& address, RpcMethod method, std::string_view prefix,
                           const SharedBytes& suffix) {
    std::string header;
    ByteWriter(header).write_fixed(add_versions({FrameKind::kRequest, method.value}));
    get_channel(address).connection->send_shared_frame(header.append(prefix), suffix);
  }

  size_t get_queued_bytes(const Address& address) const {
    const auto found = channels_.find(address);
    return found == channels_.end() ? 0 : found->second->connection->get_queued_bytes();
  }

  void close_channel(const Address& address, const Error& error) {
    const auto node = channels_.extract(address);
    if (node.empty()) return;
    for (auto& [call_id, call] : node.mapped()->calls) {
      loop_.cancel_timer(call.timer);
      post_failure(std::move(call.on_response), error);
    }
  }

  void enable_relays(RelayFinder find_relays) { routes_.emplace(network_, std::move(find_relays)); }

  void report_failure(const Address& address) {
    if (!routes_) return;
    routes_->report_failure(address);
    start_tick_timer();
  }

  bool is_relayed(const Address& address) const { return routes_ && routes_->is_relayed(address); }

  std::function<void(const Address&, bool is_rejected)> on_disconnect;
  std::function<void(SharedBytes)> on_reverse_message;
  std::shared_ptr<ClusterPin> cluster_pin;
  absl::flat_hash_set<Address> mismatched_addresses;

 private:
  /// A channel that awaits a frame is pinged after the first count of unresponsive ticks, and
  /// counts as failing from the second.
  static constexpr uint32_t kTicksBeforePing = 3;
  static constexpr uint32_t kTicksBeforeFailure = 5;

  struct PendingCall {
    RpcCallback on_response;
    TimerId timer;
    std::unique_ptr<ResponseAssembler> parts;
  };
  struct Channel {
    Address address;
    std::unique_ptr<Connection> connection;
    absl::btree_map<uint64_t, PendingCall> calls;
    /// A frame was sent after the last one arrived.
    bool has_unanswered_frame = true;
    uint32_t unresponsive_tick_count = 0;
    /// When the last kResponsePart arrived.
    MonotonicTime part_time;
  };

  TimerId start_call_timer(Channel& channel, uint64_t call_id, Duration timeout) {
    if (timeout >= kMinUnlimitedTimeout) return {};
    return loop_.start_timer(timeout, [this, &channel, call_id, timeout] {
      PendingCall& call = channel.calls.at(call_id);
      if (call.parts && call.parts->is_background() &&
          loop_.get_monotonic_time() - channel.part_time < timeout) {
        call.timer = start_call_timer(channel, call_id, timeout);
        return;
      }
      complete_call(channel, call_id,
                    make_error(ErrorCode::kTimedOut, "{} did not answer within {} ms",
                               channel.address, timeout / std::chrono::milliseconds(1)));
    });
  }

  FrameHeader add_versions(FrameHeader header) const {
    header.cluster_version = version_gate_.get_cluster_version();
    header.supported_versions = version_gate_.get_program().supported_versions;
    return header;
  }

  /// Returns the channel on which to send a frame.
  Channel& get_channel(const Address& address) {
    start_tick_timer();
    std::unique_ptr<Channel>& channel = channels_[address];
    if (channel) {
      channel->has_unanswered_frame = true;
      return *channel;
    }
    mismatched_addresses.erase(address);
    channel = std::make_unique<Channel>(address);
    Channel* const target = channel.get();
    channel->connection = open_routed_connection(
        network_, address, routes_ ? routes_->get_relay(address) : Address(),
        {.on_frame = [this, target](SharedBytes frame) { handle_frame(*target, std::move(frame)); },
         .on_close = [this, target](const Error& error) { handle_close(*target, error); }});
    return *channel;
  }

  void start_tick_timer() {
    if (tick_timer_ || !routes_) return;
    tick_timer_ = loop_.start_timer(RouteSelector::kTickInterval, [this] { handle_tick(); });
  }

  /// Counts ticks and not time, so that a client whose loop did not run suspects nobody.
  void handle_tick() {
    tick_timer_ = {};
    bool awaits_frame = false;
    for (const auto& [address, channel] : channels_) {
      if (!channel->has_unanswered_frame && channel->calls.empty()) continue;
      awaits_frame = true;
      if (++channel->unresponsive_tick_count == kTicksBeforePing) {
        send_rpc_frame(*channel->connection, {FrameKind::kPing}, {});
      }
      if (channel->unresponsive_tick_count >= kTicksBeforeFailure) routes_->report_failure(address);
    }
    const std::vector<Address> rerouted_addresses = routes_->handle_tick();
    if (awaits_frame || routes_->needs_ticks()) start_tick_timer();
    for (const Address& address : rerouted_addresses) {
      close_channel(address, {ErrorCode::kConnectionLost, "changed the route to " + address});
      if (on_disconnect) on_disconnect(address, false);
    }
  }

  void handle_frame(Channel& channel, SharedBytes frame) {
    channel.has_unanswered_frame = false;
    channel.unresponsive_tick_count = 0;
    const FrameHeader header = split_header(frame);
    if (header.kind == FrameKind::kPong) return;
    const std::string_view body = frame.get_view();
    if (header.kind == FrameKind::kResponse) {
      handle_response(channel, header, std::move(frame));
    } else if (header.kind == FrameKind::kResponsePart) {
      handle_part(channel, header, body);
    } else if (header.kind == FrameKind::kReverseMessage && on_reverse_message &&
               channel.connection->get_peer_role() == PeerRole::kServer) {
      on_reverse_message(std::move(frame));
    } else if (header.kind == FrameKind::kError && !body.empty()) {
      auto error = make_error(static_cast<ErrorCode>(body.front()), "{}", body.substr(1));
      if (header.cluster_version != 0 && version_gate_.on_rejection) {
        version_gate_.on_rejection(error.error());
      }
      complete_call(channel, header.call_id, std::move(error));
    } else {
      reject_frame(channel);
    }
  }

  void handle_response(Channel& channel, const FrameHeader& header, SharedBytes response) {
    complete_call(channel, header.call_id, pin_cluster(header.cluster_id).transform([&] {
      version_gate_.observe_cluster_version(header.cluster_version);
      return std::move(response);
    }));
  }

  void handle_part(Channel& channel, const FrameHeader& header, std::string_view part) {
    send_rpc_frame(*channel.connection, {FrameKind::kPartReceipt}, {});
    const auto found = channel.calls.find(uint64_t{header.call_id});
    if (found == channel.calls.end()) {
      // The call has timed out, and the server would keep an offered response.
      if (part.empty())
        send_rpc_frame(*channel.connection, {FrameKind::kCancel, 0, header.call_id}, {});
      return;
    }
    channel.part_time = loop_.get_monotonic_time();
    std::unique_ptr<ResponseAssembler>& parts = found->second.parts;
    if (!parts) parts = std::make_unique<ResponseAssembler>(receive_window_, *channel.connection);
    if (!parts->add_part(header, part)) return reject_frame(channel);
    if (parts->is_complete()) handle_response(channel, header, parts->get_response());
  }

  void reject_frame(Channel& channel) {
    handle_close(channel,
                 {ErrorCode::kConnectionLost, channel.address + " sent a malformed frame"});
  }

  /// Fails if another cluster has been pinned since the request was sent.
  Result<void> pin_cluster(uint64_t cluster_id) const {
    if (!cluster_pin || cluster_id == 0 || *cluster_pin == cluster_id) return {};
    uint64_t pinned_id = 0;
    if (cluster_pin->compare_exchange_strong(pinned_id, cluster_id) || pinned_id == cluster_id)
      return {};
    return std::unexpected(make_cluster_error(ErrorCode::kConnectionLost, pinned_id, cluster_id));
  }

  void handle_close(Channel& channel, Error error) {
    if (error.code == ErrorCode::kUnsupported) {
      error.code = ErrorCode::kUnavailable;
      mismatched_addresses.insert(channel.address);
    }
    const Address address = std::move(channel.address);
    const bool is_rejected = channel.connection->is_rejected() && !is_relayed(address);
    close_channel(address, error);
    if (error.code != ErrorCode::kPermissionDenied) report_failure(address);
    if (on_disconnect) on_disconnect(address, is_rejected);
  }

  /// The callback may destroy `channel` and this client.
  void complete_call(Channel& channel, uint64_t call_id, Result<SharedBytes> result) {
    auto node = channel.calls.extract(call_id);
    if (node.empty()) return;
    loop_.cancel_timer(node.mapped().timer);
    node.mapped().parts.reset();
    node.mapped().on_response(std::move(result));
  }

  void post_failure(RpcCallback on_response, Error error) {
    loop_.post_task(lifetime_.guard_callback(
        [on_response = std::move(on_response), error = std::move(error)]() mutable {
          on_response(std::unexpected(std::move(error)));
        }));
  }

  EventLoop& loop_;
  Network& network_;
  VersionGate& version_gate_;
  TransferWindow& receive_window_;
  /// Ordered, so that destruction closes the connections in the same order in every simulation.
  absl::btree_map<Address, std::unique_ptr<Channel>> channels_;
  std::optional<RouteSelector> routes_;
  TimerId tick_timer_;
  uint64_t last_call_id_ = 0;
  Lifetime lifetime_;
};

RpcClient::RpcClient(Environment& environment) : impl_(std::make_unique<Impl>(environment)) {}
RpcClient::~RpcClient() = default;

RpcCallId RpcClient::send_call(const Address& address, RpcMethod method, std::string_view request,
                               Duration timeout, RpcCallback on_response, RpcFence fence) {
  return impl_->send_call(address, method, request, timeout, std::move(on_response), fence);
}

void RpcClient::cancel_call(const Address& address, RpcCallId call_id) {
  impl_->cancel_call(address, call_id.value);
}

void RpcClient::send_message(const Address& address, RpcMethod method, std::string_view message) {
  impl_->send_message(address, method, message);
}

void RpcClient::send_shared_message(const Address& address, RpcMethod method,
                                    std::string_view prefix, const SharedBytes& suffix) {
  impl_->send_shared_message(address, method, prefix, suffix);
}

size_t RpcClient::get_queued_bytes(const Address& address) const {
  return impl_->get_queued_bytes(address);
}

void RpcClient::close_connection(const Address& address) {
  // The owner may give up on each connection before its silence counts as a failure.
  impl_->report_failure(address);
  impl_->close_channel(address,
                       {ErrorCode::kConnectionLost, "closed the connection to " + address});
}

void RpcClient::set_disconnect_callback(
    std::function<void(const Address&, bool is_rejected)> on_disconnect) {
  impl_->on_disconnect = std::move(on_disconnect);
}

void RpcClient::set_reverse_message_handler(std::function<void(SharedBytes)> on_message) {
  impl_->on_reverse_message = std::move(on_message);
}

void RpcClient::enable_relays(RelayFinder find_relays) {
  impl_->enable_relays(std::move(find_relays));
}

bool RpcClient::is_relayed(const Address& address) const { return impl_->is_relayed(address); }

bool RpcClient::has_version_mismatch(const Address& address) const {
  return impl_->mismatched_addresses.contains(address);
}

void RpcClient::set_cluster_pin(std::shared_ptr<ClusterPin> pin) {
  impl_->cluster_pin = std::move(pin);
}

/// An accepted connection.
class RpcSession {
 public:
  PeerRole get_role() const { return std::min(connection->get_peer_role(), max_role); }

  std::unique_ptr<Connection> connection;
  /// Lowered by a relay to the role of its caller.
  PeerRole max_role = PeerRole::kServer;
  /// Of the relay's caller.
  uint64_t relayed_group_id = 0;
  /// A relayed connection is not relayed again.
  bool is_relayed = false;
  /// If set, it takes every frame.
  std::unique_ptr<RpcRelay> relay;
  /// Those of the server, which owns the session.
  const uint64_t* fence = nullptr;
  const uint64_t* cluster_id = nullptr;
  Environment* environment = nullptr;
  /// Null until the first large response.
  std::unique_ptr<ResponseSender> large_responses;
  /// The owners of the tokens from track_call, by call ID.
  absl::node_hash_map<uint64_t, Lifetime> tracked_calls;
  bool is_admitted = true;
};

std::weak_ptr<void> RpcResponder::track_call() const {
  const auto session = session_.lock();
  if (!session || call_id_ == 0) return {};
  return session->tracked_calls[call_id_].get_token();
}

PeerRole RpcResponder::get_caller_role() const {
  const std::shared_ptr<RpcSession> session = session_.lock();
  return session ? session->get_role() : PeerRole::kReadOnly;
}

uint64_t RpcResponder::get_group_id(uint64_t claimed_group_id) const {
  const auto session = session_.lock();
  if (!session || session->get_role() >= PeerRole::kAdmin) return claimed_group_id;
  return session->relayed_group_id != 0 ? session->relayed_group_id
                                        : session->connection->get_peer_group_id();
}

void RpcResponder::send_response(std::string_view response) const {
  send_bytes(response, nullptr, TrafficClass::kNormal);
}

void RpcResponder::send_shared_response(const SharedBytes& response,
                                        TrafficClass traffic_class) const {
  send_bytes(response.get_view(), &response, traffic_class);
}

void RpcResponder::send_bytes(std::string_view response, const SharedBytes* owner,
                              TrafficClass traffic_class) const {
  const auto session = session_.lock();
  if (!session || call_id_ == 0) return;
  session->tracked_calls.erase(call_id_);
  if (response.size() > kMaxMessageBytes) return send_error(make_size_error(response.size()));
  if (const Result<void> current = check_fence(*session->fence);
      !current && fence_.is_checked_at_response) {
    return send_error(current.error());
  }
  Environment& environment = *session->environment;
  const VersionGate& gate = environment.get_version_gate();
  const FrameHeader header{FrameKind::kResponse,      0, call_id_, 0, *session->cluster_id,
                           gate.get_cluster_version()};
  HeavyWorkGovernor& governor = environment.get_governor();
  if (!governor.is_active()) traffic_class = TrafficClass::kNormal;
  const bool is_large = response.size() >= ResponseSender::get_min_divided_bytes(traffic_class);
  if (!gate.is_feature_enabled(kResponsePartsFeature) ||
      (!is_large && (response.size() < kMinInjectedPartBytes ||
                     !environment.should_inject_fault("rpc.small_parts")))) {
    return send_rpc_frame(*session->connection, header, response);
  }
  if (!session->large_responses) {
    session->large_responses = std::make_unique<ResponseSender>(
        environment.get_loop(), governor.get_send_window(), *session->connection);
  }
  session->large_responses->add_response(
      header, owner != nullptr ? *owner : SharedBytes(std::string(response)), traffic_class,
      is_large ? ResponseSender::kPartBytes : response.size() / 3);
}

void RpcResponder::send_reverse_message(std::string_view prefix, const SharedBytes& suffix) const {
  const auto session = session_.lock();
  if (!session) return;
  const FrameHeader header{FrameKind::kReverseMessage};
  if (suffix.get_size() == 0) return send_rpc_frame(*session->connection, header, prefix);
  std::string header_bytes;
  ByteWriter(header_bytes).write_fixed(header);
  session->connection->send_shared_frame(header_bytes.append(prefix), suffix);
}

size_t RpcResponder::get_queued_bytes() const {
  const auto session = session_.lock();
  return session ? session->connection->get_queued_bytes() : 0;
}

void RpcResponder::send_error(const Error& error) const {
  const auto session = session_.lock();
  if (!session || call_id_ == 0) return;
  session->tracked_calls.erase(call_id_);
  send_error_frame(*session->connection, call_id_, error);
}

class RpcServer::Impl {
 public:
  struct Registration {
    PeerRole required_role;
    std::shared_ptr<RpcHandler> handler;  ///< Shared, because a handler may replace itself.
  };

  explicit Impl(Environment& environment)
      : environment_(environment),
        loop_(environment.get_loop()),
        network_(environment.get_network()),
        metrics_(environment.get_metrics()),
        version_gate_(environment.get_version_gate()) {}

  void serve_as_relay(std::function<bool(const Address&)> is_allowed_target) {
    is_allowed_target_ = std::move(is_allowed_target);
    relay_gauge_ = &get_gauge(metrics_, "nyala_relayed_connections",
                              "Connections that this server relays around a broken link");
  }

  size_t count_relayed_connections() const {
    return relay_gauge_ == nullptr ? 0 : static_cast<size_t>(relay_gauge_->Value());
  }

  Result<void> start_listening(const Address& address) {
    const auto on_accept = [this](std::unique_ptr<Connection> connection) {
      const uint64_t session_id = ++last_session_id_;
      RpcSession& session =
          *(sessions_[session_id] = std::make_shared<RpcSession>(std::move(connection)));
      session.is_admitted = !session.connection->exceeds_client_limit();
      if (!session.is_admitted) close_unless_admitted(session_id, kAdmissionTimeout);
      session.fence = &fence;
      session.cluster_id = &cluster_id;
      session.environment = &environment_;
      return ConnectionCallbacks{
          .on_frame =
              [this, session_id](SharedBytes frame) { handle_frame(session_id, std::move(frame)); },
          .on_close = [this, session_id](const Error&) { sessions_.erase(session_id); },
          .on_oversized_frame =
              [this, session_id](SharedBytes prefix, const Error& error) {
                RpcResponder(sessions_.at(session_id), split_header(prefix).call_id, {})
                    .send_error(error);
              }};
    };
    ASSIGN_OR_RETURN(listener_, network_.open_listener(address, on_accept));
    return {};
  }

  absl::flat_hash_map<RpcMethod, Registration> registrations;
  uint64_t fence = 0;
  uint64_t cluster_id = 0;

 private:
  void close_unless_admitted(uint64_t session_id, Duration delay) {
    // The session expires with this object at the latest.
    loop_.start_timer(delay, [this, session_id, weak = std::weak_ptr(sessions_.at(session_id))] {
      const std::shared_ptr<RpcSession> session = weak.lock();
      if (session && !session->is_admitted) sessions_.erase(session_id);
    });
  }

  bool may_relay(const RpcSession& session, const Address& target) const {
    if (session.is_relayed || !is_allowed_target_ || !is_allowed_target_(target)) return false;
    if (session.get_role() == PeerRole::kServer) return true;
    // The outgoing connection may get any descriptor, so every session must have room for one.
    return session.is_admitted &&
           2 * sessions_.size() <= DescriptorBudget::read_budget().client_end;
  }

  void handle_frame(uint64_t session_id, SharedBytes frame) {
    const std::shared_ptr<RpcSession>& session = sessions_.at(session_id);
    if (session->relay) return session->relay->forward_frame(frame);
    const FrameHeader header = split_header(frame);
    const std::string_view body = frame.get_view();
    if (header.kind == FrameKind::kRequest) {
      handle_request(session_id, header, std::move(frame));
    } else if (header.kind == FrameKind::kCancel) {
      session->tracked_calls.erase(uint64_t{header.call_id});
      if (session->large_responses) session->large_responses->cancel_response(header.call_id);
    } else if (header.kind == FrameKind::kPartReceipt && session->large_responses) {
      if (!session->large_responses->handle_receipt()) sessions_.erase(session_id);
    } else if (header.kind == FrameKind::kPartGrant && session->large_responses) {
      session->large_responses->handle_grant(header.call_id);
    } else if (header.kind == FrameKind::kPing) {
      send_rpc_frame(*session->connection, {FrameKind::kPong}, {});
    } else if (header.kind == FrameKind::kRelayedRole &&
               (body.size() == 1 || body.size() == 1 + sizeof(uint64_t))) {
      // The relay's own frame is the first, and lowers the role.
      if (body.size() > 1 && session->get_role() == PeerRole::kServer)
        session->relayed_group_id = ByteReader(body.substr(1)).read_fixed<uint64_t>();
      session->max_role = std::min(session->max_role, static_cast<PeerRole>(body.front()));
      session->is_relayed = true;
    } else if (header.kind == FrameKind::kRelayTo && may_relay(*session, Address(body))) {
      session->is_admitted = true;
      // A server does not expect that one frame of a connection is discarded.
      if (session->get_role() == PeerRole::kServer) session->connection->exempt_from_limits();
      const uint64_t group_id = version_gate_.is_feature_enabled(kResourceGroupFeature)
                                    ? session->connection->get_peer_group_id()
                                    : 0;
      session->relay = std::make_unique<RpcRelay>(
          network_, *session->connection, session->get_role(), group_id, Address(body),
          *relay_gauge_, [this, session_id] { sessions_.erase(session_id); });
    } else {
      sessions_.erase(session_id);
    }
  }

  /// Until it has joined a cluster, a server does not know the minimum version.
  Result<void> check_caller(const FrameHeader& header) const {
    return cluster_id == 0 ? Result<void>{} : version_gate_.check_caller(header.supported_versions);
  }

  void handle_request(uint64_t session_id, FrameHeader header, SharedBytes frame) {
    const std::shared_ptr<RpcSession>& session = sessions_.at(session_id);
    const uint64_t generation = header.fence / 2;
    RpcResponder responder(session, header.call_id, {generation, header.fence % 2 == 1});
    const RpcMethod method{header.method};
    const auto found = registrations.find(method);
    if (found == registrations.end()) {
      responder.send_error({ErrorCode::kUnavailable,
                            fmt::format("the server does not serve method {} now", method)});
    } else if (session->get_role() < found->second.required_role) {
      responder.send_error({ErrorCode::kPermissionDenied,
                            fmt::format("method {} requires {} credentials; the caller has {}",
                                        method, found->second.required_role, session->get_role())});
    } else if (!session->is_admitted && found->second.required_role < PeerRole::kAdmin) {
      responder.send_error(
          {ErrorCode::kUnavailable,
           "the server has too many connections for its descriptor or memory limit"});
      close_unless_admitted(session_id, kRejectionCloseDelay);
    } else if (header.cluster_id != cluster_id && header.cluster_id != 0 && cluster_id != 0) {
      responder.send_error(
          make_cluster_error(ErrorCode::kUnavailable, header.cluster_id, cluster_id));
    } else if (const Result<void> supported = check_caller(header); !supported) {
      if (header.call_id == 0) return;
      send_error_frame(*session->connection, header.call_id, supported.error(),
                       version_gate_.get_min_version());
    } else if (const Result<void> current = check_gateway_generation(generation, fence); !current) {
      responder.send_error(current.error());
    } else {
      session->is_admitted = true;
      if (found->second.required_role == PeerRole::kServer) {
        session->connection->exempt_from_limits();
      }
      version_gate_.observe_cluster_version(header.cluster_version);
      const auto handler = found->second.handler;
      (*handler)(std::move(frame), std::move(responder));
    }
  }

  Environment& environment_;
  EventLoop& loop_;
  Network& network_;
  MetricRegistry& metrics_;
  VersionGate& version_gate_;
  std::function<bool(const Address&)> is_allowed_target_;
  prometheus::Gauge* relay_gauge_ = nullptr;
  absl::btree_map<uint64_t, std::shared_ptr<RpcSession>> sessions_;
  uint64_t last_session_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

RpcServer::RpcServer(Environment& environment) : impl_(std::make_unique<Impl>(environment)) {}
RpcServer::~RpcServer() = default;

void RpcServer::raise_fence(uint64_t fence) { impl_->fence = std::max(impl_->fence, fence); }

uint64_t RpcServer::get_fence() const { return impl_->fence; }

void RpcServer::set_cluster_id(uint64_t cluster_id) { impl_->cluster_id = cluster_id; }

uint64_t RpcServer::get_cluster_id() const { return impl_->cluster_id; }

void RpcServer::register_handler(RpcMethod method, PeerRole required_role, RpcHandler handler) {
  impl_->registrations[method] = {required_role, std::make_shared<RpcHandler>(std::move(handler))};
}

Result<void> RpcServer::start_listening(const Address& address) {
  return impl_->start_listening(address);
}

void RpcServer::serve_as_relay(std::function<bool(const Address&)> is_allowed_target) {
  impl_->serve_as_relay(std::move(is_allowed_target));
}

size_t RpcServer::count_relayed_connections() const { return impl_->count_relayed_connections(); }

}  // namespace nyala
