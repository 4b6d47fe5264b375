// Drives TimestampQuorum for clients and tablet servers: sharing, pacing, retries and proxies.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "io/lifetime.h"
#include "protocol/timestamp_quorum.h"

namespace nyala {

/// Counts the fetches of one TimestampFetcher, in the order in which they begin.
using FetchNumber = TaggedInteger<struct FetchNumberTag>;

/// True if a voter's own vote and one other are a majority. Its second round is then local.
constexpr bool needs_one_remote_vote(size_t voter_count) { return voter_count / 2 == 1; }

struct TimestampFetcherOptions {
  /// kServerVoteMethod or kClientVoteMethod.
  RpcMethod vote_method;
  /// The callback must not run inside the call.
  std::function<void(const Address&, RpcMethod, std::string_view request, RpcCallback)> send_call;
  /// Runs periodically for each server whose response a delayed fetch awaits. May be null.
  std::function<void(const Address&)> check_server;
  /// True for a server that is known to be slow or unresponsive. May be null.
  std::function<bool(const Address&)> is_avoided;
  /// Only proxies are asked while it has no voters, and they are asked first if it names any.
  std::function<const pb::TimestampRoute&()> get_route;
  /// Returns tablet servers that can fetch for this caller, if the route names none.
  std::function<std::vector<Address>()> list_proxies;
  /// Sets the caller's own fields when a fetch begins. May be null.
  std::function<void(pb::TimestampRequest&)> fill_request;
  /// Gets each result, before the waiters do.
  std::function<void(const pb::FetchedTimestamp&, bool is_from_proxy)> on_result;
  /// Empty for a client.
  Address local_address;
};

struct TimestampWaiter {
  /// The result must be that of this fetch or a later one, and at least `min_timestamp`.
  FetchNumber min_fetch_number;
  Timestamp min_timestamp;
  /// False for the request of another fetcher, so that proxies form no cycle.
  bool may_use_proxy = true;
  /// Polled every TimestampFetcher::kPollInterval. If it is true, `on_done` gets kUnavailable.
  std::move_only_function<bool()> is_expired;
  /// May be null.
  std::move_only_function<void(const Result<pb::FetchedTimestamp>&)> on_done;
};

/// Runs one fetch at a time, for as long as a waiter can use its result. A client starts a second
/// one beside a slow one. An idle fetcher sends nothing. Thread ownership: the event loop.
class TimestampFetcher {
 public:
  static constexpr Duration kPollInterval = std::chrono::milliseconds(25);

  TimestampFetcher(Environment& environment, TimestampFetcherOptions options);

  /// The running fetch may have its votes already, so only this one and later ones return a
  /// timestamp above everything that was issued before this call.
  FetchNumber get_next_fetch_number() const { return last_fetch_number_ + 1; }
  /// `waiter.on_done` never runs inside this call, and must not destroy the fetcher.
  void add_waiter(TimestampWaiter waiter);

 private:
  struct Fetch {
    FetchNumber number;
    MonotonicTime start_time;
    TimestampQuorum quorum;
    pb::TimestampRequest request;
    bool asks_voters = false;
    bool has_asked_local_voter = false;
    /// The voters that repeat_vote_early has asked.
    std::vector<Address> repeated_addresses;
    size_t attempt_count = 1;
    /// Since the last attempt.
    size_t poll_count = 0;
  };

  bool may_start_fetch() const;
  void schedule_fetch();
  /// Returns the delay that keeps all tablet servers together within the voters' capacity.
  Duration reserve_start_delay();
  void start_fetch();
  void ask_voters(Fetch& fetch);
  void ask_proxies(Fetch& fetch);
  /// Returns false if `address` has too many unanswered calls.
  bool send_request(Fetch& fetch, const Address& address, RpcMethod method);
  void handle_vote(Fetch& fetch, const Address& address, const Result<SharedBytes>& bytes);
  /// A concurrent fetch can leave the first majority without a common tick. If no further voter
  /// will answer in time, this starts the second round before that is known.
  void repeat_vote_early(Fetch& fetch, const Address& address);
  void handle_proxy_response(Fetch& fetch, const Result<SharedBytes>& bytes);
  void finish_fetch(FetchNumber number, pb::FetchedTimestamp result, bool is_from_proxy);
  void complete_waiters(const std::function<bool(TimestampWaiter&)>& is_complete,
                        const Result<pb::FetchedTimestamp>& result);
  void schedule_poll();
  void poll_fetches();
  void repeat_requests(Fetch& fetch);

  EventLoop& loop_;
  const TimestampFetcherOptions options_;
  std::vector<TimestampWaiter> waiters_;
  /// The running fetches, by ascending number.
  std::list<Fetch> fetches_;
  FetchNumber last_fetch_number_;
  /// Includes the calls of finished fetches, which are not cancelled since that costs a message.
  absl::btree_map<std::pair<RpcMethod, Address>, size_t> pending_call_counts_;
  std::optional<Error> last_error_;
  size_t proxy_index_;
  /// A proxy was faster than the voters in the last fetch, so the next one asks both at once.
  bool was_proxy_faster_ = false;
  MonotonicTime paced_start_time_;
  bool is_fetch_scheduled_ = false;
  bool is_poll_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace nyala
