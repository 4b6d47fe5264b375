#include "client/shared_client.h"

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>

#include "client/admission/shared_permits.h"
#include "client/shared/scan_coordinator.h"
#include "client/shared/shared_protocol.h"
#include "client/snapshot/timestamp_client.h"
#include "io/multiplexer.h"

namespace nyala {
namespace {

using namespace client_internal;
using namespace std::chrono_literals;
using CallHandle = std::shared_ptr<MultiplexedCall>;

constexpr RpcMethod kFirstMasterMethod{200};
constexpr RpcMethod kLastMasterMethod{299};
/// The client repeats a fetch that fails.
constexpr Duration kFetchTimeout = 2s;
/// A large request waits while a connection has this backlog. That bounds the delay of the other
/// clients' small requests, and keeps the connection below its limit.
constexpr size_t kMaxBacklogBytes = 2 << 20;
constexpr size_t kMinLargeRequestBytes = 64 << 10;
constexpr Duration kBacklogPollInterval = 1ms;

/// The calls that wait for one tablet server.
struct ServerQueue {
  explicit ServerQueue(Scheduler& scheduler) : backlog_timer(scheduler) {}

  std::deque<CallHandle> delayed_calls;
  /// The number of those, by MultiplexedCall::stream_id.
  absl::flat_hash_map<uint64_t, size_t> delayed_counts;
  Timer backlog_timer;
  /// Not empty while one ping is sent for them all.
  std::vector<CallHandle> pings;
};

}  // namespace

class SharedClient::Impl {
 public:
  Impl(Environment& environment, const ClientOptions& options, WaitObserver observe_wait)
      : environment_(environment),
        options_(options),
        observe_wait_(std::move(observe_wait)),
        cluster_pin_(options.cluster_pin ? options.cluster_pin : std::make_shared<ClusterPin>()),
        scheduler_(environment.get_loop()),
        clock_(environment.get_loop()),
        servers_(environment, scheduler_, clock_),
        masters_(environment),
        timestamps_(environment, scheduler_, clock_, servers_),
        raised_timestamps_(environment, scheduler_, clock_, servers_),
        multiplexer_(environment, std::bind_front(&Impl::handle_call, this)) {
    add_coordinator();
    servers_.set_cluster_pin(cluster_pin_);
    servers_.set_master_source([this] { return list_master_addresses(); });
    masters_.set_cluster_pin(cluster_pin_);
    masters_.enable_relays([this](const Address&) { return list_master_addresses(); });
  }

  RpcMultiplexer& get_multiplexer() { return multiplexer_; }
  const ScanCoordinator& get_coordinator() const { return coordinators_.back(); }

 private:
  void add_coordinator() {
    ClientOptions options = options_;
    options.cluster_pin = cluster_pin_;
    coordinators_.emplace_back(environment_, std::move(options));
  }

  /// The wait lasts as long as the result.
  CallHandle start_wait(const CallHandle& call) const {
    if (!observe_wait_) return call;
    observe_wait_(true);
    return {call.get(), [this, call](MultiplexedCall*) { observe_wait_(false); }};
  }

  void run_scan(const CallHandle& call) {
    if (coordinators_.back().has_many_unused_tables()) add_coordinator();
    while (coordinators_.size() > 1 && coordinators_.front().is_idle()) coordinators_.pop_front();
    coordinators_.back().handle_call(call);
  }

  std::vector<Address> list_master_addresses() const {
    std::vector<Address> addresses;
    if (options_.find_master_addresses) addresses = options_.find_master_addresses();
    return addresses.empty() ? options_.master_addresses : addresses;
  }

  void handle_call(const CallHandle& call) {
    if (!pin_cluster(call->cluster_id)) {
      call->send_error({ErrorCode::kUnavailable,
                        fmt::format("the shared client belongs to cluster {:016x}, not to {:016x}",
                                    cluster_pin_->load(), call->cluster_id)});
    } else if (call->method == kForwardedScanMethod) {
      run_scan(start_wait(call));
    } else if (call->method == kHoldPermitMethod) {
      permits_.handle_call(start_wait(call), *cluster_pin_);
    } else if (call->method == kAwaitPermitMethod) {
      permits_.handle_call(call, *cluster_pin_);
    } else if (call->method == kSharedFetchMethod) {
      fetch_timestamp(call);
    } else if (call->method >= kFirstMasterMethod && call->method <= kLastMasterMethod) {
      forward_to_master(call);
    } else if (call->method == kPingMethod) {
      share_ping(servers_.get_server(call->address), call);
    } else {
      schedule_call(servers_.get_server(call->address), call);
    }
  }

  bool pin_cluster(uint64_t cluster_id) const {
    uint64_t pinned_id = *cluster_pin_;
    if (cluster_id == 0 || cluster_id == pinned_id) return true;
    pinned_id = 0;
    return cluster_pin_->compare_exchange_strong(pinned_id, cluster_id) || pinned_id == cluster_id;
  }

  void send_result(MultiplexedCall& call, const Result<SharedBytes>& result) const {
    result ? call.send_response(*result, *cluster_pin_) : call.send_error(result.error());
  }

  void fetch_timestamp(const CallHandle& call) {
    const auto request = SharedFetchRequest::decode_request(call->request.get_view());
    if (!request) return call->send_error(request.error());
    for (const Address& address : request->server_addresses) servers_.get_server(address);
    if (request->forgets_voters) {
      timestamps_.forget_voters();
      raised_timestamps_.forget_voters();
    }
    TimestampClient& timestamps = request->min_timestamp ? raised_timestamps_ : timestamps_;
    // The call owns the fetch, which ends with it.
    call->on_cancel = [fetch = timestamps.fetch_for_client(
                           request->min_timestamp, kFetchTimeout,
                           [this, weak = std::weak_ptr(call)](const Result<SharedBytes>& result) {
                             if (const CallHandle call = weak.lock()) send_result(*call, result);
                           })] {};
  }

  void forward_to_master(const CallHandle& call) {
    call->connection_number = ++master_call_count_;
    const RpcCallId call_id = masters_.send_call(
        call->address, call->method, call->request.get_view(), ServerPool::kMaxCallDuration,
        [this, call](const Result<SharedBytes>& result) {
          if (!result && result.error().code == ErrorCode::kUnavailable &&
              masters_.has_version_mismatch(call->address)) {
            return call->fail_connection({ErrorCode::kUnsupported, result.error().message});
          }
          send_result(*call, result);
        },
        call->fence);
    call->request = {};
    call->on_cancel = [this, address = call->address, call_id] {
      masters_.cancel_call(address, call_id);
    };
  }

  ServerQueue& get_queue(const RemoteServer& server) {
    while (queues_.size() <= server.index) queues_.emplace_back(scheduler_);
    return queues_[server.index];
  }

  void share_ping(RemoteServer& server, const CallHandle& call) {
    // This updates the condition, and closes the connection after a long silence.
    servers_.check_server(server);
    if (servers_.has_recent_response(server)) {
      return call->send_response(SharedBytes(encode_condition(servers_.get_condition(server))),
                                 *cluster_pin_);
    }
    std::vector<CallHandle>& pings = get_queue(server).pings;
    pings.push_back(call);
    if (pings.size() > 1) return;
    servers_.forward_call(server, call->method, call->request.get_view(), {},
                          [this, &pings](const Result<SharedBytes>& result) {
                            for (const CallHandle& ping : std::exchange(pings, {})) {
                              send_result(*ping, result);
                            }
                          });
  }

  bool has_backlog(const RemoteServer& server) const {
    return servers_.get_queued_bytes(server) >= kMaxBacklogBytes;
  }

  void schedule_call(RemoteServer& server, const CallHandle& call) {
    ServerQueue& queue = get_queue(server);
    const bool is_delayed = call->request.get_size() >= kMinLargeRequestBytes
                                ? !queue.delayed_calls.empty() || has_backlog(server)
                                : queue.delayed_counts.contains(call->stream_id);
    if (!is_delayed) return forward_to_server(server, call);
    queue.delayed_calls.push_back(call);
    ++queue.delayed_counts[call->stream_id];
    call->on_cancel = [&request = call->request] { request = {}; };
    if (!queue.backlog_timer.is_pending()) send_delayed_calls(server);
  }

  void send_delayed_calls(RemoteServer& server) {
    ServerQueue& queue = get_queue(server);
    for (; !queue.delayed_calls.empty(); queue.delayed_calls.pop_front()) {
      const CallHandle& call = queue.delayed_calls.front();
      if (call->is_pending() && has_backlog(server)) {
        return queue.backlog_timer.start_timer(kBacklogPollInterval,
                                               [this, &server] { send_delayed_calls(server); });
      }
      if (--queue.delayed_counts[call->stream_id] == 0) queue.delayed_counts.erase(call->stream_id);
      if (call->is_pending()) forward_to_server(server, call);
    }
  }

  void forward_to_server(RemoteServer& server, const CallHandle& call) {
    call->connection_number = server.disconnect_count + 1;
    const RpcCallId call_id = servers_.forward_call(
        server, call->method, call->request.get_view(), call->fence,
        [this, &server, call](const Result<SharedBytes>& result) {
          // The caller tells the denial of a connection from that of a method.
          if (!result && result.error().code == ErrorCode::kPermissionDenied &&
              call->connection_number != server.disconnect_count + 1) {
            return call->fail_connection(result.error());
          }
          send_result(*call, result);
        });
    call->request = {};
    call->on_cancel = [this, &server, call_id] { servers_.cancel_call(server, call_id); };
  }

  Environment& environment_;
  const ClientOptions options_;
  const WaitObserver observe_wait_;
  const std::shared_ptr<ClusterPin> cluster_pin_;
  Scheduler scheduler_;
  ClusterClock clock_;
  ServerPool servers_;
  RpcClient masters_;
  uint64_t master_call_count_ = 0;
  TimestampClient timestamps_;
  /// For the fetches with a minimum. One that the voters reject would stall all others.
  TimestampClient raised_timestamps_;
  /// Indexed by RemoteServer::index.
  std::deque<ServerQueue> queues_;
  PermitService permits_{scheduler_};
  /// The last gets the new scans.
  std::list<ScanCoordinator> coordinators_;
  /// Its destruction cancels calls through the other members.
  RpcMultiplexer multiplexer_;
};

SharedClient::SharedClient(Environment& environment, const ClientOptions& options,
                           WaitObserver observe_wait)
    : impl_(std::make_unique<Impl>(environment, options, std::move(observe_wait))) {}

SharedClient::~SharedClient() = default;

Result<void> SharedClient::start_listening(const Address& address) {
  return impl_->get_multiplexer().start_listening(address);
}

ClientStatistics SharedClient::get_scan_statistics() const {
  return impl_->get_coordinator().get_statistics();
}

ScanLoad SharedClient::get_scan_load() const { return impl_->get_coordinator().get_load(); }

size_t SharedClient::get_client_count() const {
  return impl_->get_multiplexer().get_caller_count();
}

}  // namespace nyala
