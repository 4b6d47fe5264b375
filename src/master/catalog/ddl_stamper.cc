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
  return {.vote_method = kClientVoteMethod,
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
