// The connections to tablet servers, and the client's opinion of each server's health.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <string_view>

#include "client/routing/avoidance_table.h"
#include "client/routing/queue_estimate.h"
#include "client/routing/silence_detector.h"
#include "client/scheduler.h"
#include "client/snapshot/cluster_clock.h"
#include "client/work_account.h"
#include "io/rpc.h"
#include "protocol/tserver_protocol.h"
#include "replication/server_condition.h"

namespace nyala::client_internal {

struct RemoteServer {
  RemoteServer(Address address, size_t index, Scheduler& scheduler)
      : address(std::move(address)), index(index), ping_timer(scheduler) {}

  const Address address;
  /// Dense, for arrays with one element per server.
  const size_t index;
  /// The servers with which it shares a tablet, and which can therefore relay calls to it.
  std::vector<const RemoteServer*> peers;
  MonotonicTime last_response_time;
  /// Set while a ping is unanswered.
  std::optional<MonotonicTime> ping_time;
  Timer ping_timer;
  /// The end of the last ping, and whether its response was ServerCondition::kStalled.
  MonotonicTime ping_end_time;
  bool is_stalled = false;
  /// Since the last poll, it has received a read or has been avoided.
  mutable bool needs_poll = false;
  uint64_t disconnect_count = 0;
  QueueEstimate lookup_queue;
  ServerAvoidance private_avoidance;
  /// Points into the AvoidanceTable instead, if there is one.
  ServerAvoidance* avoidance = &private_avoidance;
};

/// Calls have no timeout of their own: a slow server may take as long as it needs, provided that it
/// answers pings. Whoever waits for a call passes its server to check_server on each tick.
class ServerPool {
 public:
  /// The age from which a call's server is checked.
  static constexpr Duration kCheckDelay = std::chrono::milliseconds(100);
  static constexpr Duration kMaxCallDuration = std::chrono::hours(24);

  ServerPool(Environment& environment, Scheduler& scheduler, ClusterClock& clock,
             AvoidanceTable* avoidance_table = nullptr);

  /// The result lives as long as the pool.
  RemoteServer& get_server(const Address& address);
  size_t get_server_count() const { return servers_.size(); }
  /// Ordered by RemoteServer::index.
  std::deque<RemoteServer>& get_servers() { return servers_; }
  Timestamp get_catalog_commit_time() const { return catalog_commit_time_; }
  void observe_catalog_commit_time(Timestamp commit_time) {
    catalog_commit_time_ = std::max(catalog_commit_time_, commit_time);
  }
  /// Excludes pings.
  uint64_t get_call_count() const { return call_count_; }
  /// Counts a call that is sent by other means, and returns the new get_call_count.
  uint64_t allocate_call_number() { return ++call_count_; }

  /// See ClientOptions::get_gateway_generation and ClientStatistics::last_confirmed_call.
  void set_generation_source(std::function<uint64_t()> source) {
    get_generation_ = std::move(source);
  }
  /// Returns 0 unless the client is a gateway.
  uint64_t get_gateway_generation() const { return get_generation_ ? get_generation_() : 0; }
  /// The masters and all other servers may relay for a server that has no peers.
  void set_master_source(std::function<std::vector<Address>()> list_addresses) {
    list_master_addresses_ = std::move(list_addresses);
  }
  /// A server that denies a connection may belong to another cluster, which has taken the address.
  /// So its calls fail with kUnavailable unless the masters deny this client too. `check` runs
  /// after each such call, and should lead to set_denied_by_masters.
  void set_denial_check(std::function<void()> check) { check_denial_ = std::move(check); }
  void set_denied_by_masters(bool is_denied) { is_denied_by_masters_ = is_denied; }
  bool is_denied_by_masters() const { return is_denied_by_masters_; }
  bool is_empty() const { return servers_.empty(); }
  void set_cluster_pin(std::shared_ptr<ClusterPin> pin) {
    rpc_client_.set_cluster_pin(std::move(pin));
  }
  /// `call_number` counts like get_call_count. An RpcCallId also counts pings.
  void record_confirmed_call(uint64_t call_number) {
    last_confirmed_call_ = std::max(last_confirmed_call_, call_number);
  }
  uint64_t get_last_confirmed_call() const { return last_confirmed_call_; }
  WorkAccount& get_work_account() { return account_; }
  /// Returns `origin`, or else that of the account, if the cluster's version allows one.
  std::optional<RequestOrigin> choose_origin(const std::optional<RequestOrigin>& origin) const;

  RpcCallId send_call(RemoteServer& server, RpcMethod method, std::string_view request,
                      RpcCallback on_response);
  /// Sends the call of another client, which has chosen `fence` and judges the errors.
  RpcCallId forward_call(RemoteServer& server, RpcMethod method, std::string_view request,
                         RpcFence fence, RpcCallback on_response);
  size_t get_queued_bytes(const RemoteServer& server) const {
    return rpc_client_.get_queued_bytes(server.address);
  }
  /// See RpcClient::cancel_call.
  void cancel_call(const RemoteServer& server, RpcCallId call_id) {
    rpc_client_.cancel_call(server.address, call_id);
  }
  /// Decodes a response and observes its clock.
  template <class Response>
  Result<Response> decode_response(const Result<SharedBytes>& bytes) {
    if (!bytes) return std::unexpected(bytes.error());
    Result<Response> response = decode_message<Response>(*bytes);
    if (response) clock_.observe_clock(response->server_clock);
    if constexpr (requires { response->catalog_commit_time; }) {
      if (response) observe_catalog_commit_time(response->catalog_commit_time);
    }
    if (response && account_.origin) account_response(*response);
    return response;
  }

  /// Pings `server`, at most once per kCheckDelay. A long silence fails its calls with
  /// kConnectionLost.
  void check_server(RemoteServer& server);
  /// Returns what the server's last ping has shown. A stall expires unless a ping confirms it.
  ServerCondition get_condition(const RemoteServer& server) const;
  /// True if a ping could show no more than the server's last response does.
  bool has_recent_response(const RemoteServer& server) const;
  /// `on_silence` is that of the SilenceDetector, which watches the calls of send_call. It runs
  /// only if the cluster has takeovers.
  void set_silence_handler(std::function<void(RemoteServer&)> on_silence) {
    on_silence_ = std::move(on_silence);
  }
  /// See SilenceDetector. It ends with the next response.
  bool is_silent(const RemoteServer& server) const {
    return silence_detector_.is_silent(server.index);
  }
  /// The time for which a ping has been unanswered without any other response, as of
  /// Scheduler::get_input_time. It is at least 1 s for a stalled server, whose requests must move
  /// as if it were silent.
  Duration get_idle_duration(const RemoteServer& server) const;
  bool is_unresponsive(const RemoteServer& server) const;
  /// Also true while the server works through a long backlog of earlier calls.
  bool may_have_lost_leaderships(const RemoteServer& server) const;
  /// Replaces the connection to a server that another has named as a new leader, if it has long
  /// been silent. After a partition, TCP would repeat its packets only seconds later.
  void renew_silent_connection(RemoteServer& server);

  /// True if other replicas are preferable. The server is then pinged until that ends.
  bool is_avoided(const RemoteServer& server) const;
  /// Returns the servers that are not avoided, or all if there is none.
  std::vector<Address> list_healthy_addresses() const;

 private:
  void account_response(const auto& response) {
    if constexpr (requires { response.attributed_cpu_time; })
      account_.server_cpu_time += response.attributed_cpu_time.value_or(Duration());
    if constexpr (requires { response.cpu_time; }) account_.server_cpu_time += response.cpu_time;
    if constexpr (requires { response.queue_wait; }) {
      if (!is_last_call_slowest_) return;
      account_.slowest_call.snapshot_wait = response.snapshot_wait;
      account_.slowest_call.queue_wait = response.queue_wait;
    }
  }
  RpcFence make_fence(RpcMethod method) const;
  void send_ping(RemoteServer& server);
  void enforce_idle_limit(RemoteServer& server);
  static Duration get_silence_duration(const RemoteServer& server, MonotonicTime now);
  void handle_silence(RemoteServer& server);
  void record_response(RemoteServer& server);
  /// Periodically pings the servers with RemoteServer::needs_poll.
  void poll_conditions();

  const VersionGate& version_gate_;
  Scheduler& scheduler_;
  ClusterClock& clock_;
  AvoidanceTable* const avoidance_table_;
  std::deque<RemoteServer> servers_;
  /// Has kSharedClientAddress, and is not one of the servers.
  RemoteServer shared_client_;
  absl::flat_hash_map<Address, RemoteServer*> servers_by_address_;
  uint64_t call_count_ = 0;
  Timestamp catalog_commit_time_;
  std::function<uint64_t()> get_generation_;
  std::function<std::vector<Address>()> list_master_addresses_;
  uint64_t last_confirmed_call_ = 0;
  WorkAccount account_;
  /// The call that has ended last is WorkAccount::slowest_call.
  bool is_last_call_slowest_ = false;
  /// In the loop's time. Unset until the first call.
  std::optional<MonotonicTime> last_poll_time_;
  std::function<void()> check_denial_;
  bool is_denied_by_masters_ = false;
  std::function<void(RemoteServer&)> on_silence_;
  SilenceDetector silence_detector_;
  RpcClient rpc_client_;
};

/// True if another attempt, perhaps on another replica, may succeed.
bool is_transient(ErrorCode code);
/// True if the failed attempt may have had an effect.
bool is_ambiguous(ErrorCode code);

}  // namespace nyala::client_internal
