#include "client/snapshot/timestamp_client.h"

#include "client/shared/shared_protocol.h"
#include "protocol/timestamp_fetcher.h"

namespace nyala::client_internal {
namespace {

constexpr Duration kWriteFetchTimeout = std::chrono::milliseconds(200);
constexpr Duration kRefreshTimeout = std::chrono::seconds(1);

IssuedTimestamp convert_result(const pb::FetchedTimestamp& result) {
  return {{result.timestamp()}, {result.route().tablet_id()}, result.fence().epoch()};
}

}  // namespace

class TimestampClient::Impl {
 public:
  Impl(Environment& environment, Scheduler& scheduler, ClusterClock& clock, ServerPool& servers,
       bool uses_shared_client)
      : scheduler(scheduler),
        recent_snapshots(scheduler, std::bind_front(&Impl::refresh_snapshot, this)),
        clock_(clock),
        servers_(servers),
        fetcher_(environment, uses_shared_client ? make_shared_options() : make_fetcher_options()) {
    if (uses_shared_client) route.add_proxy_addresses(kSharedClientAddress);
  }

  void fetch_timestamp(const std::weak_ptr<void>& token, Timestamp min_timestamp,
                       MonotonicTime deadline, decltype(TimestampWaiter::on_done) on_done) {
    fetcher_.add_waiter({.min_fetch_number = fetcher_.get_next_fetch_number(),
                         .min_timestamp = min_timestamp,
                         .is_expired =
                             [=, this] {
                               return token.expired() || scheduler.get_time() >= deadline ||
                                      servers_.is_denied_by_masters();
                             },
                         .on_done =
                             [token, on_done = std::move(on_done)](const auto& result) mutable {
                               if (!token.expired()) on_done(result);
                             }});
  }

  void fetch_snapshot(const std::weak_ptr<void>& token, Timestamp min_timestamp,
                      MonotonicTime deadline, Callback<IssuedTimestamp> on_result) {
    auto check_generation = [=, this, generation = servers_.get_gateway_generation(),
                             first_call_number = servers_.get_call_count() + 1,
                             start_time = scheduler.get_loop().get_monotonic_time(),
                             on_result = std::move(on_result)](
                                const Result<pb::FetchedTimestamp>& result) mutable {
      if (!result) {
        const ErrorCode code =
            servers_.is_denied_by_masters() ? ErrorCode::kPermissionDenied : ErrorCode::kTimedOut;
        return on_result(make_error(code, "{}", result.error().message));
      }
      const Result<void> current = check_gateway_generation(generation, result->gateway_fence());
      if (current) {
        servers_.record_confirmed_call(first_call_number);
        recent_snapshots.add_snapshot(start_time, convert_result(*result));
      } else if (servers_.get_gateway_generation() != generation) {
        return fetch_snapshot(token, min_timestamp, deadline, std::move(on_result));
      }
      on_result(current.transform([&] { return convert_result(*result); }));
    };
    fetch_timestamp(token, min_timestamp, deadline, std::move(check_generation));
  }

  Scheduler& scheduler;
  RecentSnapshots recent_snapshots;
  pb::TimestampRoute route;
  /// The shared client has yet to be told.
  bool has_stale_voters = false;
  bool holds_time = false;

 private:
  PendingFetch refresh_snapshot() {
    const PendingFetch token = std::make_shared<bool>();
    fetch_snapshot(token, {}, scheduler.get_time() + kRefreshTimeout, [](const auto&) {});
    return token;
  }

  TimestampFetcherOptions make_fetcher_options() {
    return {
        .vote_method = kClientVoteMethod,
        .send_call =
            [this](const Address& address, RpcMethod method, std::string_view request,
                   RpcCallback on_response) {
              servers_.send_call(servers_.get_server(address), method, request,
                                 std::move(on_response));
            },
        .check_server =
            [this](const Address& address) { servers_.check_server(servers_.get_server(address)); },
        .is_avoided =
            [this](const Address& address) {
              return servers_.is_avoided(servers_.get_server(address));
            },
        .get_route = [this]() -> const pb::TimestampRoute& { return route; },
        .list_proxies = std::bind_front(&ServerPool::list_healthy_addresses, &servers_),
        .fill_request =
            [this](pb::TimestampRequest& request) {
              request.set_holds_time(std::exchange(holds_time, false));
            },
        .on_result = std::bind_front(&Impl::adopt_result, this)};
  }

  TimestampFetcherOptions make_shared_options() {
    return {
        .send_call =
            [this](const Address&, RpcMethod, std::string_view request, RpcCallback on_response) {
              ask_shared_client(request, std::move(on_response));
            },
        .get_route = [this]() -> const pb::TimestampRoute& { return route; },
        .on_result =
            [this](const pb::FetchedTimestamp& result, bool) {
              clock_.observe_clock({result.timestamp()});
              route.set_tablet_id(result.route().tablet_id());
            }};
  }

  void ask_shared_client(std::string_view encoded_request, RpcCallback on_response) {
    SharedFetchRequest request{
        .min_timestamp = {parse_message<pb::TimestampRequest>(encoded_request)->min_timestamp()},
        .forgets_voters = std::exchange(has_stale_voters, false)};
    if (!std::exchange(was_last_call_answered_, false)) {
      request.server_addresses = servers_.list_healthy_addresses();
    }
    servers_.send_call(
        servers_.get_server(kSharedClientAddress), kSharedFetchMethod, request.encode_request(),
        [this, on_response = std::move(on_response)](Result<SharedBytes> response) mutable {
          was_last_call_answered_ = response.has_value();
          on_response(std::move(response));
        });
  }

  void adopt_result(const pb::FetchedTimestamp& result, bool is_from_proxy) {
    clock_.observe_clock({result.timestamp()});
    // A configuration can still have the former address of a voter that has moved.
    if (is_from_proxy || result.route().configuration_index() != route.configuration_index()) {
      route = result.route();
    }
  }

  ClusterClock& clock_;
  ServerPool& servers_;
  bool was_last_call_answered_ = false;
  TimestampFetcher fetcher_;
};

TimestampClient::TimestampClient(Environment& environment, Scheduler& scheduler,
                                 ClusterClock& clock, ServerPool& servers, bool uses_shared_client)
    : impl_(std::make_unique<Impl>(environment, scheduler, clock, servers, uses_shared_client)) {}

TimestampClient::~TimestampClient() = default;

TimestampClient::PendingFetch TimestampClient::fetch_snapshot(Timestamp min_timestamp,
                                                              Duration timeout,
                                                              Callback<IssuedTimestamp> on_result) {
  const PendingFetch token = std::make_shared<bool>();
  impl_->fetch_snapshot(token, min_timestamp, impl_->scheduler.get_time() + timeout,
                        std::move(on_result));
  return token;
}

TimestampClient::PendingFetch TimestampClient::fetch_for_writes(
    std::move_only_function<void(const IssuedTimestamp&)> on_result, Timestamp min_timestamp) {
  const PendingFetch token = std::make_shared<bool>();
  impl_->fetch_timestamp(token, min_timestamp, impl_->scheduler.get_time() + kWriteFetchTimeout,
                         [on_result = std::move(on_result)](const auto& result) mutable {
                           on_result(result ? convert_result(*result) : IssuedTimestamp{});
                         });
  return token;
}

TimestampClient::PendingFetch TimestampClient::fetch_for_client(Timestamp min_timestamp,
                                                                Duration timeout,
                                                                Callback<SharedBytes> on_result) {
  const PendingFetch token = std::make_shared<bool>();
  impl_->fetch_timestamp(token, min_timestamp, impl_->scheduler.get_time() + timeout,
                         [on_result = std::move(on_result)](const auto& result) mutable {
                           on_result(result.transform([](const pb::FetchedTimestamp& fetched) {
                             return SharedBytes(fetched.SerializeAsString());
                           }));
                         });
  return token;
}

void TimestampClient::hold_time() { impl_->holds_time = true; }

void TimestampClient::forget_voters() {
  impl_->route.clear_voter_addresses();
  impl_->has_stale_voters = true;
  impl_->recent_snapshots.clear_snapshots();
}

RecentSnapshots& TimestampClient::get_recent_snapshots() { return impl_->recent_snapshots; }

}  // namespace nyala::client_internal
