#include "client/routing/server_pool.h"

#include <algorithm>

#include "client/shared/shared_protocol.h"
#include "common/version_gate.h"
#include "protocol/deferred_issue.h"
#include "protocol/query_protocol.h"
#include "protocol/scan_batch_protocol.h"
#include "protocol/transaction_protocol.h"
#include "replication/takeover/takeover_protocol.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUnresponsiveIdleDuration = 150ms;
/// Long enough for the largest request to pass a slow link ahead of the ping.
constexpr Duration kMaxIdleDuration = 10s;
/// The idle duration of a stalled server, and the time for which its report holds.
constexpr Duration kStallDuration = 1s;
constexpr Duration kConditionPollInterval = 250ms;
constexpr Duration kMaxRecentResponseAge = 3ms;
constexpr Duration kMinRenewedConnectionSilence = 1s;

bool is_write_method(RpcMethod method) {
  return method == kWriteMethod || method == kDeferredIssueWriteMethod ||
         method == kTransactionMethod;
}

bool is_read_method(RpcMethod method) {
  return method == kLatestSnapshotMethod || method == kScanMethod || method == kScanBatchMethod ||
         method == kReadChunkMethod || method == kRunTaskMethod;
}

}  // namespace

ServerPool::ServerPool(Environment& environment, Scheduler& scheduler, ClusterClock& clock,
                       AvoidanceTable* avoidance_table)
    : version_gate_(environment.get_version_gate()),
      scheduler_(scheduler),
      clock_(clock),
      avoidance_table_(avoidance_table),
      shared_client_(kSharedClientAddress, SIZE_MAX, scheduler),
      silence_detector_(
          scheduler, [this](size_t index) { send_ping(servers_[index]); },
          [this](size_t index) { handle_silence(servers_[index]); }),
      rpc_client_(environment) {
  servers_by_address_[shared_client_.address] = &shared_client_;
  rpc_client_.set_disconnect_callback(
      [this](const Address& address, bool) { ++get_server(address).disconnect_count; });
  rpc_client_.enable_relays([this](const Address& target) {
    std::vector<Address> addresses;
    for (const RemoteServer* peer : get_server(target).peers) addresses.push_back(peer->address);
    if (!addresses.empty()) return addresses;
    if (list_master_addresses_) addresses = list_master_addresses_();
    for (const RemoteServer& server : servers_) {
      if (server.address != target) addresses.push_back(server.address);
    }
    return addresses;
  });
}

RemoteServer& ServerPool::get_server(const Address& address) {
  RemoteServer*& server = servers_by_address_[address];
  if (server != nullptr) return *server;
  server = &servers_.emplace_back(address, servers_.size(), scheduler_);
  if (auto* shared = avoidance_table_ ? avoidance_table_->find_or_add_server(address) : nullptr) {
    server->avoidance = shared;
  }
  return *server;
}

RpcFence ServerPool::make_fence(RpcMethod method) const {
  const bool is_read = is_read_method(method);
  const bool is_fenced = is_read || is_write_method(method) || method == kCatalogPrepareMethod;
  return {is_fenced ? get_gateway_generation() : 0, is_read};
}

std::optional<RequestOrigin> ServerPool::choose_origin(
    const std::optional<RequestOrigin>& origin) const {
  if (!version_gate_.is_feature_enabled(kQueryHistoryFeature)) return std::nullopt;
  return origin ? origin : account_.origin;
}

RpcCallId ServerPool::send_call(RemoteServer& server, RpcMethod method, std::string_view request,
                                RpcCallback on_response) {
  call_count_ += method != kPingMethod;
  const RpcFence fence = make_fence(method);
  server.needs_poll |= is_read_method(method);
  if (method != kPingMethod) poll_conditions();
  std::unique_ptr<SilenceDetector::TrackedCall> tracked_call;
  if (&server != &shared_client_) {
    tracked_call =
        std::make_unique<SilenceDetector::TrackedCall>(silence_detector_, server.index, method);
  }
  std::string attributed_request;
  // The ReadSettings of a scan have its origin.
  if (is_write_method(method) || method == kRunTaskMethod) {
    if (const std::optional<RequestOrigin> origin = choose_origin(std::nullopt)) {
      attributed_request.reserve(request.size() + 2 * sizeof(RequestOrigin));
      append_origin(attributed_request.append(request), *origin);
      request = attributed_request;
    }
  }
  const bool is_accounted = account_.origin && &server != &shared_client_ && method != kPingMethod;
  return rpc_client_.send_call(
      server.address, method, request, kMaxCallDuration,
      [this, &server, method, fence, disconnect_count = server.disconnect_count, is_accounted,
       start_time = is_accounted ? scheduler_.get_time() : MonotonicTime(),
       request_bytes = request.size(), tracked_call = std::move(tracked_call),
       on_response = std::move(on_response)](Result<SharedBytes> response) mutable {
        if (tracked_call && response) tracked_call->record_response();
        tracked_call.reset();
        is_last_call_slowest_ =
            is_accounted &&
            account_.add_call(server.address, scheduler_.get_time() - start_time,
                              request_bytes + (response ? response->get_size() : 0));
        // The denial of a single method leaves the connection open.
        if (!response && response.error().code == ErrorCode::kPermissionDenied &&
            server.disconnect_count != disconnect_count && check_denial_) {
          if (!is_denied_by_masters_) response.error().code = ErrorCode::kUnavailable;
          check_denial_();
        }
        if (response) {
          record_response(server);
          is_denied_by_masters_ = false;
        } else if (is_transient(response.error().code)) {
          server.avoidance->set_cause(AvoidanceCause::kUnreachable);
        } else if (response.error().code == ErrorCode::kStaleCatalog && get_generation_ &&
                   get_generation_() != fence.generation) {
          response.error().code = ErrorCode::kUnavailable;  // The next attempt has a later one.
        }
        on_response(std::move(response));
      },
      fence);
}

RpcCallId ServerPool::forward_call(RemoteServer& server, RpcMethod method, std::string_view request,
                                   RpcFence fence, RpcCallback on_response) {
  ++call_count_;
  return rpc_client_.send_call(
      server.address, method, request, kMaxCallDuration,
      [this, &server, on_response = std::move(on_response)](Result<SharedBytes> response) mutable {
        if (response) record_response(server);
        on_response(std::move(response));
      },
      fence);
}

void ServerPool::record_response(RemoteServer& server) {
  server.last_response_time = scheduler_.get_time();
  if (server.avoidance->get_cause() == AvoidanceCause::kUnreachable)
    server.avoidance->set_cause(AvoidanceCause::kNone);
}

void ServerPool::handle_silence(RemoteServer& server) {
  if (is_unresponsive(server)) server.avoidance->set_cause(AvoidanceCause::kUnreachable);
  if (on_silence_ && version_gate_.is_feature_enabled(kTakeoverFeature)) on_silence_(server);
}

bool ServerPool::has_recent_response(const RemoteServer& server) const {
  return scheduler_.get_time() - server.last_response_time < kMaxRecentResponseAge;
}

void ServerPool::poll_conditions() {
  const MonotonicTime now = scheduler_.get_loop().get_monotonic_time();
  if (!last_poll_time_) last_poll_time_ = now;
  if (now - *last_poll_time_ < kConditionPollInterval) return;
  last_poll_time_ = now;
  for (RemoteServer& server : servers_) {
    if (std::exchange(server.needs_poll, false) &&
        server.avoidance->claim_poll(now, kConditionPollInterval)) {
      send_ping(server);
    }
  }
}

void ServerPool::check_server(RemoteServer& server) {
  if (scheduler_.get_time() - server.ping_end_time >= kCheckDelay) send_ping(server);
}

void ServerPool::send_ping(RemoteServer& server) {
  if (server.ping_time) return;
  server.ping_time = scheduler_.get_time();
  enforce_idle_limit(server);
  send_call(server, kPingMethod, {}, [this, &server](const Result<SharedBytes>& response) {
    const ServerCondition condition = decode_condition(response ? response->get_view() : "");
    server.ping_time.reset();
    server.ping_timer.cancel_timer();
    server.ping_end_time = scheduler_.get_time();
    server.is_stalled = condition == ServerCondition::kStalled;
    if (!response) return;
    server.avoidance->set_cause(condition == ServerCondition::kNormal
                                    ? AvoidanceCause::kNone
                                    : AvoidanceCause::kReportedSlow);
  });
}

ServerCondition ServerPool::get_condition(const RemoteServer& server) const {
  if (server.is_stalled && scheduler_.get_time() - server.ping_end_time < kStallDuration) {
    return ServerCondition::kStalled;
  }
  return server.avoidance->get_cause() == AvoidanceCause::kReportedSlow ? ServerCondition::kSlow
                                                                        : ServerCondition::kNormal;
}

void ServerPool::enforce_idle_limit(RemoteServer& server) {
  const Duration remaining = kMaxIdleDuration - get_silence_duration(server, scheduler_.get_time());
  if (remaining <= 0s) return rpc_client_.close_connection(server.address);
  server.ping_timer.start_timer(remaining, [this, &server] { enforce_idle_limit(server); });
}

Duration ServerPool::get_idle_duration(const RemoteServer& server) const {
  return std::max(get_silence_duration(server, scheduler_.get_input_time()),
                  get_condition(server) == ServerCondition::kStalled ? kStallDuration : 0s);
}

Duration ServerPool::get_silence_duration(const RemoteServer& server, MonotonicTime now) {
  if (!server.ping_time) return {};
  return now - std::max(*server.ping_time, server.last_response_time);
}

bool ServerPool::is_unresponsive(const RemoteServer& server) const {
  return get_idle_duration(server) > kUnresponsiveIdleDuration;
}

bool ServerPool::may_have_lost_leaderships(const RemoteServer& server) const {
  return is_unresponsive(server) ||
         (server.ping_time &&
          scheduler_.get_input_time() - *server.ping_time > kUnresponsiveIdleDuration);
}

void ServerPool::renew_silent_connection(RemoteServer& server) {
  if (get_silence_duration(server, scheduler_.get_input_time()) < kMinRenewedConnectionSilence)
    return;
  rpc_client_.close_connection(server.address);
  // The failure of the ping is only posted, and other tablets may name the server before it runs.
  server.ping_time = scheduler_.get_time();
}

bool ServerPool::is_avoided(const RemoteServer& server) const {
  if (server.avoidance->get_cause() == AvoidanceCause::kNone) return is_unresponsive(server);
  server.needs_poll = true;
  return true;
}

std::vector<Address> ServerPool::list_healthy_addresses() const {
  std::vector<Address> healthy_addresses;
  std::vector<Address> avoided_addresses;
  for (const RemoteServer& server : servers_) {
    (is_avoided(server) ? avoided_addresses : healthy_addresses).push_back(server.address);
  }
  return healthy_addresses.empty() ? avoided_addresses : healthy_addresses;
}

bool is_transient(ErrorCode code) {
  switch (code) {
    case ErrorCode::kNotFound:
    case ErrorCode::kResourceExhausted:
    case ErrorCode::kDiskFull:
    case ErrorCode::kIoError:
    case ErrorCode::kCorruption:
    case ErrorCode::kUnavailable:
    case ErrorCode::kConnectionLost:
    case ErrorCode::kTimedOut:
    case ErrorCode::kOutcomeUnknown:
    case ErrorCode::kCancelled:
    case ErrorCode::kNotLeader:
    case ErrorCode::kReplicaLagging:
    case ErrorCode::kSchemaMismatch:
      return true;
    default:
      return false;
  }
}

bool is_ambiguous(ErrorCode code) {
  return code == ErrorCode::kConnectionLost || code == ErrorCode::kTimedOut ||
         code == ErrorCode::kOutcomeUnknown;
}

}  // namespace nyala::client_internal
