#include "tserver/timestamp/timestamp_source.h"

#include <algorithm>
#include <set>

#include "protocol/deferred_issue.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFetchTimeout = 2s;

}  // namespace

TimestampSource::TimestampSource(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
                                 TimestampMembership& membership, ServerId server_id,
                                 Address local_address, std::vector<Address> master_addresses)
    : loop_(environment.get_loop()),
      rpc_server_(rpc_server),
      host_(host),
      membership_(membership),
      server_id_(server_id),
      local_address_(std::move(local_address)),
      master_addresses_(std::move(master_addresses)),
      fetch_counter_(get_counter(environment.get_metrics(), "nyala_timestamp_fetches_total",
                                 "Timestamps that this server has fetched.")),
      rpc_client_(environment),
      voter_(environment, rpc_server, host, membership, server_id),
      fetcher_(environment, make_fetcher_options()) {
  rpc_client_.set_cluster_pin(std::make_shared<ClusterPin>(rpc_server.get_cluster_id()));
  rpc_client_.enable_relays([this](const Address&) { return list_relays(); });
  rpc_server.register_handler(kProxyFetchMethod, PeerRole::kReadOnly,
                              std::bind_front(&TimestampSource::handle_proxy_request, this));
  host.set_time_source([this](TabletId tablet_id) {
    if (tablet_id.value == membership_.get_timestamp_route().tablet_id()) return false;
    start_fetch();
    return true;
  });
}

TimestampFetcherOptions TimestampSource::make_fetcher_options() {
  return {.vote_method = kServerVoteMethod,
          .send_call = std::bind_front(&TimestampSource::send_call, this),
          .get_route = std::bind_front(&TimestampMembership::get_timestamp_route, &membership_),
          .list_proxies = std::bind_front(&TimestampSource::list_proxies, this),
          .fill_request =
              [this](pb::TimestampRequest& request) {
                request.set_caller_id(server_id_.value);
                request.set_min_timestamp(voter_.limit_time(host_.read_clock()).value);
                request.set_known_fence_epoch(membership_.get_adopted_fence().epoch());
              },
          .on_result = [this](const pb::FetchedTimestamp& result, bool) { adopt_result(result); },
          .local_address = local_address_};
}

void TimestampSource::send_call(const Address& address, RpcMethod method, std::string_view request,
                                RpcCallback on_response) {
  if (address == local_address_) {
    return loop_.defer_task([this, method, request = std::string(request),
                             on_response = std::move(on_response)]() mutable {
      voter_.handle_request(method, request, std::move(on_response));
    });
  }
  rpc_client_.send_call(
      address, method, request, kFetchTimeout,
      [this, address, on_response = std::move(on_response)](Result<SharedBytes> response) mutable {
        // TCP backs off for minutes, so a connection across a partition is replaced instead.
        if (!response && response.error().code == ErrorCode::kTimedOut) {
          rpc_client_.close_connection(address);
        }
        if (!response && response.error().code == ErrorCode::kConflict) ask_for_successor(address);
        on_response(std::move(response));
      });
}

std::vector<Address> TimestampSource::list_proxies() const {
  std::set<Address> addresses(std::from_range, membership_.get_timestamp_route().voter_addresses());
  for (const PeerStatus& peer : host_.get_peers()) {
    if (peer.is_alive) addresses.insert(peer.address);
  }
  return {std::from_range, addresses};
}

std::vector<Address> TimestampSource::list_relays() const {
  std::set<Address> addresses(std::from_range, host_.list_relay_addresses());
  addresses.insert_range(membership_.get_timestamp_route().voter_addresses());
  addresses.insert_range(master_addresses_);
  addresses.erase(local_address_);
  return {std::from_range, addresses};
}

void TimestampSource::ask_for_successor(const Address& address) {
  pb::TimestampRequest request;
  request.set_known_fence_epoch(membership_.get_adopted_fence().epoch());
  rpc_client_.send_call(address, kProxyFetchMethod, request.SerializeAsString(), kFetchTimeout,
                        [this](const Result<SharedBytes>& bytes) {
                          if (!bytes) return;
                          const auto result =
                              parse_message<pb::FetchedTimestamp>(bytes->get_view());
                          if (result) adopt_route_and_fence(*result);
                        });
}

void TimestampSource::adopt_route_and_fence(const pb::FetchedTimestamp& result) {
  membership_.observe_timestamp_voters(result.route());
  if (result.fence().epoch() > membership_.get_adopted_fence().epoch()) {
    membership_.adopt_fence(result.fence());
  }
  rpc_server_.raise_fence(result.gateway_fence());
}

void TimestampSource::adopt_result(const pb::FetchedTimestamp& result) {
  fetch_counter_.Increment();
  finished_fetch_number_ = fetcher_.get_next_fetch_number() - 1;
  adopt_route_and_fence(result);
  const Timestamp timestamp{result.timestamp()};
  host_.synchronize_clock(timestamp);
  host_.observe_server_timestamp(timestamp);
  issued_tick_ = std::max(issued_tick_, timestamp);
}

void TimestampSource::handle_proxy_request(const SharedBytes& encoded, RpcResponder responder) {
  const auto request = parse_message<pb::TimestampRequest>(encoded.get_view());
  if (!request) return responder.send_error(request.error());
  const Timestamp min_timestamp{request->min_timestamp()};
  if (const Result<void> valid = host_.check_client_timestamp(min_timestamp); !valid) {
    return responder.send_error(valid.error());
  }
  auto send_result = [this, request = *request,
                      responder = std::move(responder)](const Result<void>& fetched) {
    if (!fetched) return responder.send_error(fetched.error());
    pb::FetchedTimestamp result;
    result.set_timestamp(issued_tick_.value);
    *result.mutable_route() = membership_.get_timestamp_route();
    result.mutable_route()->clear_server_count();
    result.mutable_route()->clear_proxy_addresses();
    *result.mutable_fence() = select_fence_fields(membership_.get_adopted_fence(), request);
    result.set_gateway_fence(rpc_server_.get_fence());
    responder.send_response(result.SerializeAsString());
  };
  wait_for_fetch({.min_fetch_number = fetcher_.get_next_fetch_number(),
                  .min_timestamp = min_timestamp,
                  .may_use_proxy = false},
                 std::move(send_result));
}

void TimestampSource::wait_for_fetch(TimestampWaiter waiter, CompletionCallback on_done) {
  waiter.is_expired = [this, deadline = loop_.get_monotonic_time() + kFetchTimeout,
                       is_abandoned = std::move(waiter.is_expired)]() mutable {
    return loop_.get_monotonic_time() >= deadline || (is_abandoned && is_abandoned());
  };
  if (on_done) {
    waiter.on_done = [this, on_done = std::move(on_done)](const auto& result) mutable {
      on_done(result.and_then([this](const auto&) { return membership_.check_fence(); }));
    };
  }
  fetcher_.add_waiter(std::move(waiter));
}

bool TimestampSource::is_up_to_date(const IssuedTimestamp& issued) const {
  return issued.tablet_id &&
         issued.tablet_id.value == membership_.get_timestamp_route().tablet_id() &&
         issued.fence_epoch <= membership_.get_adopted_fence().epoch();
}

bool TimestampSource::adopt_client_fetch(const IssuedTimestamp& issued) {
  if (!is_up_to_date(issued) || !host_.observe_client_timestamp(issued.timestamp)) return false;
  issued_tick_ = std::max(issued_tick_, round_down_to_tick(issued.timestamp));
  return true;
}

void TimestampSource::admit_write(const IssuedTimestamp& issued, std::function<bool()> is_abandoned,
                                  CompletionCallback on_done) {
  if (adopt_client_fetch(issued)) return on_done(membership_.check_fence());
  TimestampWaiter waiter{.min_fetch_number = fetcher_.get_next_fetch_number(),
                         .is_expired = std::move(is_abandoned)};
  wait_for_fetch(std::move(waiter), std::move(on_done));
}

// The voters accept only a limited lead from a client.
bool TimestampSource::can_defer_issue(Timestamp timestamp, const IssuedTimestamp& issued) const {
  return is_up_to_date(issued) && issued.timestamp > membership_.get_adoption_timestamp() &&
         timestamp <= add_duration(issued.timestamp, kMaxIssueDelay + 1ms) &&
         membership_.check_fence();
}

void TimestampSource::fetch_snapshot(
    std::move_only_function<void(const Result<IssuedTimestamp>&)> on_result) {
  wait_for_fetch({fetcher_.get_next_fetch_number(), membership_.get_adoption_timestamp() + 1},
                 [this, on_result = std::move(on_result)](const Result<void>& fetched) mutable {
                   on_result(fetched.transform([this] {
                     return IssuedTimestamp{issued_tick_,
                                            {membership_.get_timestamp_route().tablet_id()},
                                            membership_.get_adopted_fence().epoch()};
                   }));
                 });
}

// Such a snapshot would lack commits that a replaced timestamp tablet has issued.
Result<void> TimestampSource::check_snapshot_fetch(const IssuedTimestamp& issued) const {
  const Timestamp adoption_timestamp = membership_.get_adoption_timestamp();
  if (!issued.tablet_id || issued.timestamp > adoption_timestamp) return {};
  return make_error(
      ErrorCode::kSnapshotNotConfirmed,
      "the snapshot precedes the return of a lost server: snapshot={} adoption_timestamp={}",
      issued.timestamp, adoption_timestamp);
}

Result<void> TimestampSource::check_table_snapshot(TableId table_id, Timestamp snapshot) const {
  if (!membership_.may_lack_earlier_commits(table_id, snapshot)) return {};
  return make_error(ErrorCode::kSnapshotNotConfirmed,
                    "the snapshot precedes the return of a lost server: snapshot={} table_id={}",
                    snapshot, table_id);
}

void TimestampSource::admit_read(Timestamp timestamp, const IssuedTimestamp& issued,
                                 CompletionCallback on_done) {
  if (const Result<void> checked = check_snapshot_fetch(issued); !checked) {
    // The fetch raises the client's next one above the adoption timestamp.
    return wait_for_fetch(
        {fetcher_.get_next_fetch_number(), membership_.get_adoption_timestamp() + 1},
        [checked, on_done = std::move(on_done)](const Result<void>& fetched) mutable {
          on_done(fetched ? checked : fetched);
        });
  }
  const bool is_known_issued = issued.tablet_id
                                   ? is_up_to_date(issued) && timestamp <= issued.timestamp
                                   : is_issued(timestamp);
  if (host_.observe_client_timestamp(timestamp) && is_known_issued) {
    return on_done(membership_.check_fence());
  }
  // The fetch also corrects this server's clock, if that is far behind the cluster's.
  auto check_timestamp = [this, timestamp, tablet_id = issued.tablet_id]() -> Result<void> {
    if (tablet_id && tablet_id.value != membership_.get_timestamp_route().tablet_id()) {
      return make_error(ErrorCode::kSnapshotNotConfirmed,
                        "the snapshot precedes a recovery of the timestamp tablet: snapshot={}",
                        timestamp);
    }
    return host_.observe_client_timestamp(timestamp);
  };
  wait_for_fetch({.min_fetch_number = fetcher_.get_next_fetch_number()},
                 [=, this, on_done = std::move(on_done)](const Result<void>& fetched) mutable {
                   const Result<void> checked = fetched.and_then(check_timestamp);
                   if (!checked) return on_done(checked);
                   wait_until_issued(timestamp, {}, std::move(on_done));
                 });
}

FetchNumber TimestampSource::start_fetch() {
  const FetchNumber fetch_number = fetcher_.get_next_fetch_number();
  wait_for_fetch({.min_fetch_number = fetch_number}, nullptr);
  return fetch_number;
}

void TimestampSource::announce_process() {
  start_fetch();
  // The fetch may use proxies, which do not name their callers.
  pb::TimestampRequest request;
  request.set_tablet_id(membership_.get_timestamp_route().tablet_id());
  request.set_caller_id(server_id_.value);
  for (const Address& address : membership_.get_timestamp_route().voter_addresses()) {
    send_call(address, kServerVoteMethod, request.SerializeAsString(),
              [](const Result<SharedBytes>&) {});
  }
}

void TimestampSource::start_issuing(Timestamp timestamp) {
  if (!is_issued(timestamp))
    wait_for_fetch({.min_timestamp = round_down_to_tick(timestamp)}, nullptr);
}

void TimestampSource::wait_until_issued(Timestamp timestamp, FetchNumber fetch_number,
                                        CompletionCallback on_done) {
  if (is_issued(timestamp) && fetch_number <= finished_fetch_number_) {
    return on_done(membership_.check_fence());
  }
  wait_for_fetch({fetch_number, round_down_to_tick(timestamp)}, std::move(on_done));
}

}  // namespace nyala
