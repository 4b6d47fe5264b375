#include "master/catalog/ddl_stamper.h"

#include "master/placement/timestamp_placement.h"

namespace nyala {

DdlStamper::DdlStamper(Environment& environment, CatalogReplica& replica, Coordinator& coordinator)
    : replica_(replica),
      coordinator_(coordinator),
      rpc_client_(environment),
      fetcher_(environment, make_fetcher_options()) {
  rpc_client_.enable_relays(std::bind_front(&Coordinator::list_peer_addresses, &coordinator));
}

TimestampFetcherOptions DdlStamper::make_fetcher_options() {
  const auto send_call = [this](const Address& address, RpcMethod method, std::string_view request,
                                RpcCallback on_response) {
    rpc_client_.send_call(
        address, method, request, coordinator_.get_options().liveness_timeout,
        [this, address, on_response = std::move(on_response)](Result<SharedBytes> bytes) mutable {
          // TCP backs off for minutes, so a connection across a partition is replaced.
          if (!bytes && bytes.error().code == ErrorCode::kTimedOut)
            rpc_client_.close_connection(address);
          on_response(std::move(bytes));
        });
  };
  const auto get_route = [this]() -> const pb::TimestampRoute& {
    if (replica_.is_leader()) route_ = make_timestamp_route(replica_.get_catalog());
    return route_;
  };
  return {.vote_method = kServerVoteMethod,
          .send_call = send_call,
          .get_route = get_route,
          .list_proxies =
              [this] { return std::vector<Address>(std::from_range, route_.voter_addresses()); },
          .on_result = [](const pb::FetchedTimestamp&, bool) {}};
}

void DdlStamper::stamp_entries(uint64_t position) {
  const Catalog& catalog = replica_.get_catalog();
  if (position <= std::max(catalog.get_stamped_position(), pending_position_)) return;
  pending_position_ = position;
  // No row can precede the first tablet server.
  if (catalog.get_servers().empty()) return propose_timestamp(position, Timestamp{1});
  fetcher_.add_waiter({.min_fetch_number = fetcher_.get_next_fetch_number(),
                       .is_expired = [this] { return !replica_.is_leader(); },
                       .on_done =
                           [this, position](const Result<pb::FetchedTimestamp>& fetched) {
                             if (fetched && replica_.is_leader())
                               return propose_timestamp(position, {fetched->timestamp()});
                             pending_position_ = 0;
                           }});
}

void DdlStamper::issue_reported_timestamps(Duration timeout, CompletionCallback on_done) {
  const Catalog& catalog = replica_.get_catalog();
  if (catalog.get_servers().empty()) return on_done({});
  // A dropped tablet may have reported only to an earlier leader.
  const Timestamp timestamp = std::max(coordinator_.get_view().get_timestamp(),
                                       {catalog.get_timestamp_record().max_drop_timestamp()});
  const EventLoop& loop = coordinator_.get_environment().get_loop();
  const MonotonicTime deadline = loop.get_monotonic_time() + timeout;
  auto on_fetched = [on_done = std::move(on_done)](const auto& fetched) mutable {
    if (fetched) return on_done({});
    on_done(make_error(ErrorCode::kOutcomeUnknown,
                       "the change is committed, and takes effect once its timestamp is issued: {}",
                       fetched.error().message));
  };
  fetcher_.add_waiter(
      {.min_timestamp = timestamp,
       .is_expired = [&loop, deadline] { return loop.get_monotonic_time() >= deadline; },
       .on_done = std::move(on_fetched)});
}

void DdlStamper::propose_timestamp(uint64_t position, Timestamp timestamp) {
  pb::CatalogEntry entry;
  entry.mutable_stamp_ddl()->set_position(position);
  entry.mutable_stamp_ddl()->set_effective_timestamp(timestamp.value);
  replica_.propose_entry(entry, [this, position](const Result<void>& applied) {
    if (pending_position_ == position) pending_position_ = 0;
    if (applied && replica_.is_leader()) coordinator_.check_waiters();
  });
}

}  // namespace nyala
