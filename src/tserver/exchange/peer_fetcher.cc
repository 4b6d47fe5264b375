#include "tserver/exchange/peer_fetcher.h"

#include <algorithm>

#include "common/version_gate.h"
#include "protocol/cluster_admin_methods.h"
#include "tserver/exchange/run_compression.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFetchTimeout = 10s;
constexpr Duration kMaxIdleDuration = 60s;
constexpr Duration kRefreshTimeout = 2s;
constexpr Duration kMinRefreshInterval = 1s;

}  // namespace

PeerFetcher::PeerFetcher(Environment& environment, ReplicaHost& host, ClusterMember& member)
    : environment_(environment), host_(host), member_(member), rpc_client_(environment) {
  rpc_client_.enable_relays([this](const Address&) { return host_.list_relay_addresses(); });
}

bool PeerFetcher::is_known_server(const Address& address) const {
  return connections_.contains(address) || member_.is_tablet_server(address) ||
         listed_addresses_.contains(address) ||
         std::ranges::contains(host_.get_peers(), address, &PeerStatus::address);
}

void PeerFetcher::fetch_output(const Address& address, const FetchOutputRequest& request,
                               RpcCallback on_response) {
  if (is_known_server(address)) return send_call(address, request, std::move(on_response));
  refresh_servers([this, address, request, on_response = std::move(on_response)] mutable {
    if (is_known_server(address)) return send_call(address, request, std::move(on_response));
    on_response(make_error(ErrorCode::kUnavailable, "{} is no known tablet server", address));
  });
}

void PeerFetcher::refresh_servers(Task on_done) {
  EventLoop& loop = environment_.get_loop();
  if (refresh_waiters_.empty() && loop.get_monotonic_time() < next_refresh_time_) return on_done();
  refresh_waiters_.push_back(std::move(on_done));
  if (refresh_waiters_.size() > 1) return;
  pb::GetClusterStatusRequest request;
  request.set_accepts_missing_reports(true);
  request.set_lists_only_addresses(true);
  member_.get_master_client().send_call(
      kGetClusterStatusMethod, request, kRefreshTimeout,
      [this, &loop](const Result<pb::GetClusterStatusResponse>& response) {
        next_refresh_time_ = loop.get_monotonic_time() + kMinRefreshInterval;
        if (response) {
          listed_addresses_.clear();
          for (const pb::ServerStatus& server : response->servers()) {
            listed_addresses_.insert(server.address());
          }
        }
        for (Task& waiter : std::exchange(refresh_waiters_, {})) waiter();
      });
}

void PeerFetcher::send_call(const Address& address, const FetchOutputRequest& request,
                            RpcCallback on_response) {
  EventLoop& loop = environment_.get_loop();
  PeerConnection& connection = connections_[address];
  ++connection.call_count;
  if (connection.idle_timer) loop.cancel_timer(std::exchange(connection.idle_timer, {}));
  const RpcMethod method =
      environment_.get_version_gate().is_feature_enabled(kCompressedRunsFeature)
          ? kFetchCompressedOutputMethod
          : kFetchOutputMethod;
  rpc_client_.send_call(address, method, encode_message(request), kFetchTimeout,
                        [this, &loop, &connection, address,
                         on_response = std::move(on_response)](Result<SharedBytes> bytes) mutable {
                          on_response(std::move(bytes));
                          if (--connection.call_count > 0) return;
                          connection.idle_timer = loop.start_timer(kMaxIdleDuration, [=, this] {
                            connections_.erase(address);
                            rpc_client_.close_connection(address);
                          });
                        });
}

}  // namespace nyala
