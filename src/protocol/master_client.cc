#include "protocol/master_client.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "common/check.h"
#include "common/version_gate.h"
#include "io/backoff.h"
#include "io/resource_errors.h"
#include "protocol/master_discovery_methods.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Bounds the delay that an unresponsive master causes. It doubles after each round of timeouts, so
/// that a slow master is still reached.
constexpr Backoff<Duration> kAttemptTimeouts{1s, 8s};
constexpr Backoff<Duration> kRetryBackoff{5ms, 200ms};

bool is_ambiguous(ErrorCode code) {
  return code == ErrorCode::kConnectionLost || code == ErrorCode::kTimedOut ||
         code == ErrorCode::kOutcomeUnknown;
}

bool is_retryable(ErrorCode code) {
  return is_ambiguous(code) || code == ErrorCode::kNotLeader || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kResourceExhausted;
}

}  // namespace

struct MasterClient::Call {
  RpcMethod method;
  std::string request;
  MonotonicTime deadline;
  Duration server_wait;
  RpcCallback on_response;
  Duration attempt_timeout = kAttemptTimeouts.first_delay;
  Duration retry_delay = kRetryBackoff.first_delay;
  size_t attempt_count = 0;
  size_t timeout_count = 0;
  bool may_have_effect = false;
  /// The last error from each master. The leader's is the informative one.
  std::map<Address, std::string> errors;
  /// The masters without a common version, by their index in addresses_.
  std::set<size_t> incompatible_indexes;
  TimerId retry_timer;
};

MasterClient::MasterClient(Environment& environment, std::vector<Address> master_addresses)
    : environment_(environment), rpc_client_(environment), addresses_(std::move(master_addresses)) {
  NYALA_CHECK(!addresses_.empty());
  configured_address_count_ = addresses_.size();
  rpc_client_.enable_relays([this](const Address&) { return addresses_; });
}

MasterClient::~MasterClient() {
  for (const auto& [call_id, call] : calls_) {
    if (call->retry_timer) environment_.get_loop().cancel_timer(call->retry_timer);
  }
}

void MasterClient::add_addresses(const std::vector<Address>& addresses) {
  for (const Address& address : addresses) {
    if (!std::ranges::contains(addresses_, address)) addresses_.push_back(address);
  }
}

void MasterClient::broadcast_call(
    RpcMethod method, std::string_view request, Duration timeout,
    std::move_only_function<void(std::vector<Result<SharedBytes>>)> on_responses) {
  struct Broadcast {
    size_t call_count;
    decltype(on_responses) on_done;
    std::vector<Result<SharedBytes>> responses;
  };
  const auto broadcast = std::make_shared<Broadcast>(addresses_.size(), std::move(on_responses));
  for (const Address& address : addresses_) {
    rpc_client_.send_call(address, method, request, timeout,
                          [broadcast](Result<SharedBytes> response) {
                            broadcast->responses.push_back(std::move(response));
                            if (broadcast->responses.size() == broadcast->call_count)
                              broadcast->on_done(std::move(broadcast->responses));
                          });
  }
}

void MasterClient::discover_masters(const Address& address, RpcMethod method) {
  if (std::exchange(is_discovering_, true)) return;
  rpc_client_.send_call(
      address, method, {}, kAttemptTimeouts.first_delay, [this](const Result<SharedBytes>& bytes) {
        is_discovering_ = false;
        if (!bytes) return;
        const auto response = parse_message<pb::ListMastersResponse>(bytes->get_view());
        if (!response) return;
        add_addresses({response->addresses().begin(), response->addresses().end()});
      });
}

void MasterClient::ask_tablet_server() {
  if (!list_servers_ || is_discovering_) return;
  const std::vector<Address> servers = list_servers_();
  if (servers.empty()) return;
  discover_masters(servers[server_request_count_++ % servers.size()], kListKnownMastersMethod);
}

void MasterClient::start_call(RpcMethod method, std::string request, Duration timeout,
                              Duration server_wait, RpcCallback on_response) {
  const MonotonicTime deadline = environment_.get_loop().get_monotonic_time() + timeout;
  calls_[++last_call_id_] = std::make_unique<Call>(method, std::move(request), deadline,
                                                   server_wait, std::move(on_response));
  send_attempt(last_call_id_);
}

void MasterClient::send_attempt(uint64_t call_id) {
  Call& call = *calls_.at(call_id);
  call.retry_timer = {};
  const Duration remaining = call.deadline - environment_.get_loop().get_monotonic_time();
  const Duration timeout =
      std::max<Duration>(1ms, std::min(remaining, call.attempt_timeout + call.server_wait));
  rpc_client_.send_call(addresses_[leader_index_], call.method, call.request, timeout,
                        [this, call_id, index = leader_index_](Result<SharedBytes> response) {
                          finish_attempt(call_id, index, std::move(response));
                        });
}

void MasterClient::finish_attempt(uint64_t call_id, size_t address_index,
                                  Result<SharedBytes> response) {
  Call& call = *calls_.at(call_id);
  // A learned address may belong to another cluster by now, whose rejection decides nothing.
  if (!response && response.error().code == ErrorCode::kPermissionDenied &&
      address_index >= configured_address_count_) {
    response.error().code = ErrorCode::kUnavailable;
  }
  // A minority of the masters may run another release.
  if (!response && response.error().code == ErrorCode::kUnavailable &&
      rpc_client_.has_version_mismatch(addresses_[address_index])) {
    call.incompatible_indexes.insert(address_index);
    if (!call.may_have_effect && 2 * call.incompatible_indexes.size() > addresses_.size()) {
      response.error().code = ErrorCode::kUnsupported;
    }
  }
  // A master that cannot log this attempt, or now rejects the caller, may commit an earlier one.
  if (!response &&
      (is_retryable(response.error().code) ||
       (call.may_have_effect && (is_resource_error(response.error()) ||
                                 response.error().code == ErrorCode::kPermissionDenied)))) {
    const ErrorCode code = response.error().code;
    call.may_have_effect |= is_ambiguous(code);
    call.errors[addresses_[address_index]] = response.error().message;
    if (leader_index_ == address_index) leader_index_ = (leader_index_ + 1) % addresses_.size();
    if (code == ErrorCode::kNotLeader && call.attempt_count + 1 >= addresses_.size()) {
      discover_masters(addresses_[address_index], kListMastersMethod.id);
    }
    if (code == ErrorCode::kTimedOut && ++call.timeout_count > 1) {
      call.attempt_timeout = kAttemptTimeouts.get_next_delay(call.attempt_timeout);
    }
    Duration delay{};
    if (++call.attempt_count % addresses_.size() == 0) {
      if (find_addresses_) add_addresses(find_addresses_());
      ask_tablet_server();
      delay = std::exchange(call.retry_delay, kRetryBackoff.get_next_delay(call.retry_delay));
    }
    EventLoop& loop = environment_.get_loop();
    if (loop.get_monotonic_time() + delay < call.deadline) {
      call.retry_timer = loop.start_timer(delay, [this, call_id] { send_attempt(call_id); });
      return;
    }
    response = make_error(call.may_have_effect ? ErrorCode::kTimedOut : ErrorCode::kUnavailable,
                          "no master completed the request: attempt_count={} errors={}",
                          call.attempt_count, call.errors);
  }
  RpcCallback on_response = std::move(call.on_response);
  calls_.erase(call_id);
  on_response(std::move(response));
}

}  // namespace nyala
