#include "client/routing/server_pool.h"

#include <algorithm>

#include "client/shared/shared_protocol.h"
#include "protocol/query_protocol.h"
#include "protocol/transaction_protocol.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUnresponsiveIdleDuration = 150ms;
/// Long enough for the largest request to pass a slow link ahead of the ping.
constexpr Duration kMaxIdleDuration = 10s;

const std::string& get_ping_request() {
  static const std::string request =
      encode_message(LatestSnapshotRequest{.timeout = kMaxIdleDuration});
  return request;
}

}  // namespace

ServerPool::ServerPool(Environment& environment, Scheduler& scheduler, ClusterClock& clock,
                       CircuitBreakerTable* avoidance_table)
    : scheduler_(scheduler),
      clock_(clock),
      circuit_breaker_table_(avoidance_table),
      shared_client_(kSharedClientAddress, SIZE_MAX, scheduler),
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
  if (auto* shared =
          circuit_breaker_table_ ? circuit_breaker_table_->find_or_add_server(address) : nullptr) {
    server->circuit_breaker = shared;
  }
  return *server;
}

RpcFence ServerPool::make_fence(RpcMethod method) const {
  const bool is_read = method == kLatestSnapshotMethod || method == kScanMethod ||
                       method == kReadChunkMethod || method == kRunTaskMethod;
  const bool is_fenced = is_read || method == kWriteMethod || method == kTransactionMethod ||
                         method == kCatalogPrepareMethod;
  return {is_fenced ? get_gateway_generation() : 0, is_read};
}

RpcCallId ServerPool::send_call(RemoteServer& server, RpcMethod method, std::string_view request,
                                RpcCallback on_response) {
  ++call_count_;
  const RpcFence fence = make_fence(method);
  return rpc_client_.send_call(
      server.address, method, request, kMaxCallDuration,
      [this, &server, fence, disconnect_count = server.disconnect_count,
       on_response = std::move(on_response)](Result<SharedBytes> response) mutable {
        // The denial of a single method leaves the connection open.
        if (!response && response.error().code == ErrorCode::kPermissionDenied &&
            server.disconnect_count != disconnect_count && check_denial_) {
          if (!is_denied_by_masters_) response.error().code = ErrorCode::kUnavailable;
          check_denial_();
        }
        if (response) {
          server.last_response_time = scheduler_.get_time();
          is_denied_by_masters_ = false;
        } else if (is_transient(response.error().code)) {
          server.circuit_breaker->record_failure(scheduler_.get_loop().get_monotonic_time());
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
        if (response) server.last_response_time = scheduler_.get_time();
        on_response(std::move(response));
      },
      fence);
}

bool ServerPool::is_ping(RpcMethod method, std::string_view request) {
  return method == kLatestSnapshotMethod && request == get_ping_request();
}

void ServerPool::check_server(RemoteServer& server) {
  if (server.ping_time || has_recent_response(server)) return;
  server.ping_time = scheduler_.get_time();
  enforce_idle_limit(server);
  send_call(server, kLatestSnapshotMethod, get_ping_request(),
            [&server](const Result<SharedBytes>&) {
              server.ping_time.reset();
              server.ping_timer.cancel_timer();
            });
}

void ServerPool::enforce_idle_limit(RemoteServer& server) {
  const Duration remaining = kMaxIdleDuration - get_idle_duration(server);
  if (remaining <= 0s) return rpc_client_.close_connection(server.address);
  server.ping_timer.start_timer(remaining, [this, &server] { enforce_idle_limit(server); });
}

Duration ServerPool::get_idle_duration(const RemoteServer& server) const {
  if (!server.ping_time) return {};
  return scheduler_.get_time() - std::max(*server.ping_time, server.last_response_time);
}

bool ServerPool::is_unresponsive(const RemoteServer& server) const {
  return get_idle_duration(server) > kUnresponsiveIdleDuration;
}

void ServerPool::record_hedge(RemoteServer& server) {
  if (is_unresponsive(server)) {
    server.circuit_breaker->record_failure(scheduler_.get_loop().get_monotonic_time());
  } else {
    hedge_debt_ += kFanOutsPerHedge;
  }
}

void ServerPool::record_slowness(RemoteServer& server) {
  server.circuit_breaker->record_slowness(scheduler_.get_loop().get_monotonic_time());
}

bool ServerPool::is_avoided(const RemoteServer& server) const {
  if (server.circuit_breaker->may_be_avoided()) {
    const MonotonicTime now = scheduler_.get_loop().get_monotonic_time();
    if (server.circuit_breaker->is_avoided(now)) return true;
    server.circuit_breaker->expire_circuit_breaker(now);
  }
  return is_unresponsive(server);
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
