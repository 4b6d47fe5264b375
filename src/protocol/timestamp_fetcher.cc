#include "protocol/timestamp_fetcher.h"

#include <algorithm>

#include "io/backoff.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Each voter serves every fetch on its event loop, so this is the limit of all servers together.
constexpr int kMaxClusterFetchesPerSecond = 25'000;
/// A shorter interval is about that of fetches without pacing, and not worth a timer.
constexpr Duration kMinPacingInterval = 500us;
constexpr int kMaxBurstFetchCount = 4;
constexpr size_t kMaxPendingCallsPerFetch = 2;
/// A client's new waiter does not wait for the end of a fetch that has taken this long.
constexpr Duration kMinOverlappedFetchAge = 1ms;
/// More than one, so that a slow proxy delays no fetch.
constexpr size_t kProxiesPerAttempt = 2;
/// In polls. The first poll can follow the start of a fetch at once.
constexpr Backoff<size_t> kRequestBackoff{.first_delay = 2, .max_delay = 8};

template <class Message>
Result<Message> parse_response(const Result<SharedBytes>& bytes) {
  RETURN_IF_ERROR(bytes);
  return parse_message<Message>(bytes->get_view());
}

}  // namespace

TimestampFetcher::TimestampFetcher(Environment& environment, TimestampFetcherOptions options)
    : loop_(environment.get_loop()),
      options_(std::move(options)),
      proxy_index_(environment.get_random().draw_below(UINT32_MAX)) {}

void TimestampFetcher::add_waiter(TimestampWaiter waiter) {
  waiters_.push_back(std::move(waiter));
  schedule_fetch();
  schedule_poll();
}

bool TimestampFetcher::may_start_fetch() const {
  if (waiters_.empty()) return false;
  if (fetches_.empty()) return true;
  return fetches_.size() == 1 && options_.local_address.empty() &&
         waiters_.back().min_fetch_number > last_fetch_number_ &&
         loop_.get_monotonic_time() - fetches_.front().start_time >= kMinOverlappedFetchAge;
}

void TimestampFetcher::schedule_fetch() {
  if (!may_start_fetch() || std::exchange(is_fetch_scheduled_, true)) return;
  Task start = lifetime_.guard_callback([this] { start_fetch(); });
  if (const Duration delay = reserve_start_delay(); delay > 0s) {
    loop_.start_timer(delay, std::move(start));
  } else {
    loop_.defer_task(std::move(start));
  }
}

Duration TimestampFetcher::reserve_start_delay() {
  const pb::TimestampRoute& route = options_.get_route();
  const int64_t fetcher_count =
      route.proxy_addresses().empty() ? route.server_count() : route.proxy_addresses_size();
  const Duration interval = Duration(1s) * fetcher_count / kMaxClusterFetchesPerSecond;
  if (interval < kMinPacingInterval) return {};
  const MonotonicTime now = loop_.get_monotonic_time();
  paced_start_time_ = std::max(paced_start_time_, now - kMaxBurstFetchCount * interval) + interval;
  return paced_start_time_ - now;
}

void TimestampFetcher::start_fetch() {
  is_fetch_scheduled_ = false;
  if (!may_start_fetch()) return;
  const pb::TimestampRoute& route = options_.get_route();
  pb::TimestampRequest request;
  request.set_tablet_id(route.tablet_id());
  if (options_.fill_request) options_.fill_request(request);
  Timestamp min_timestamp{request.min_timestamp()};
  for (const TimestampWaiter& waiter : waiters_) {
    min_timestamp = std::max(min_timestamp, waiter.min_timestamp);
  }
  const bool asks_voters = route.proxy_addresses().empty() ||
                           std::ranges::contains(route.proxy_addresses(), options_.local_address) ||
                           std::ranges::none_of(waiters_, &TimestampWaiter::may_use_proxy);
  Fetch& fetch =
      fetches_.emplace_back(++last_fetch_number_, loop_.get_monotonic_time(),
                            TimestampQuorum(route, min_timestamp), std::move(request), asks_voters);
  ask_voters(fetch);
  if (!asks_voters || was_proxy_faster_ || route.voter_addresses().empty()) ask_proxies(fetch);
}

void TimestampFetcher::ask_voters(Fetch& fetch) {
  if (!fetch.asks_voters) return;
  for (const Address& address : fetch.quorum.list_due_addresses()) {
    if (send_request(fetch, address, options_.vote_method)) fetch.quorum.record_request(address);
  }
}

void TimestampFetcher::ask_proxies(Fetch& fetch) {
  if (std::ranges::none_of(waiters_, &TimestampWaiter::may_use_proxy)) return;
  std::vector<Address> addresses(std::from_range, options_.get_route().proxy_addresses());
  if (addresses.empty()) addresses = options_.list_proxies();
  std::erase(addresses, options_.local_address);
  size_t sent_count = 0;
  for (size_t offset = 0; offset < addresses.size() && sent_count < kProxiesPerAttempt; ++offset) {
    const Address& address = addresses[(proxy_index_ + offset) % addresses.size()];
    if (send_request(fetch, address, kProxyFetchMethod)) ++sent_count;
  }
}

bool TimestampFetcher::send_request(Fetch& fetch, const Address& address, RpcMethod method) {
  std::pair key(method, address);
  size_t& pending_count = pending_call_counts_[key];
  if (pending_count >= kMaxPendingCallsPerFetch * fetches_.size()) return false;
  ++pending_count;
  auto on_response = [this, key = std::move(key),
                      fetch_number = fetch.number](const Result<SharedBytes>& bytes) {
    --pending_call_counts_[key];
    // A response to an earlier fetch may precede a timestamp that this one must exceed.
    const auto sender = std::ranges::find(fetches_, fetch_number, &Fetch::number);
    if (sender != fetches_.end()) {
      key.first == kProxyFetchMethod ? handle_proxy_response(*sender, bytes)
                                     : handle_vote(*sender, key.second, bytes);
    }
    for (Fetch& running : fetches_) ask_voters(running);
  };
  // The quorum raises the local clock once the other vote has arrived. Until then, it overtakes no
  // concurrent fetch.
  const bool defers_minimum =
      address == options_.local_address &&
      needs_one_remote_vote(options_.get_route().voter_addresses().size()) &&
      !std::exchange(fetch.has_asked_local_voter, true);
  fetch.request.set_min_timestamp(defers_minimum ? 0
                                                 : fetch.quorum.get_requested_timestamp().value);
  options_.send_call(address, method, fetch.request.SerializeAsString(),
                     lifetime_.guard_callback(std::move(on_response)));
  return true;
}

void TimestampFetcher::handle_vote(Fetch& fetch, const Address& address,
                                   const Result<SharedBytes>& bytes) {
  Result<pb::TimestampVote> vote = parse_response<pb::TimestampVote>(bytes);
  if (!vote) {
    last_error_ = std::move(vote).error();
    return fetch.quorum.record_failure(address);
  }
  if (auto result = fetch.quorum.add_vote(address, *std::move(vote))) {
    return finish_fetch(fetch.number, *std::move(result), /*is_from_proxy=*/false);
  }
  repeat_vote_early(fetch, address);
}

void TimestampFetcher::repeat_vote_early(Fetch& fetch, const Address& address) {
  if (!options_.is_avoided || std::ranges::contains(fetch.repeated_addresses, address)) return;
  const auto& voters = options_.get_route().voter_addresses();
  const int majority_count = voters.size() / 2 + 1;
  if (voters.size() - std::ranges::count_if(voters, options_.is_avoided) > majority_count ||
      std::ssize(fetch.repeated_addresses) == majority_count - 1) {
    return;
  }
  fetch.repeated_addresses.push_back(address);
  // The quorum does not record it, so a request with a greater minimum need not wait for it.
  send_request(fetch, address, options_.vote_method);
}

void TimestampFetcher::handle_proxy_response(Fetch& fetch, const Result<SharedBytes>& bytes) {
  Result<pb::FetchedTimestamp> result = parse_response<pb::FetchedTimestamp>(bytes);
  if (result && result->timestamp() <= kMaxTimestamp.value) {
    return finish_fetch(fetch.number, *std::move(result), /*is_from_proxy=*/true);
  }
  if (!result) last_error_ = std::move(result).error();
  ++proxy_index_;
}

void TimestampFetcher::finish_fetch(FetchNumber number, pb::FetchedTimestamp result,
                                    bool is_from_proxy) {
  was_proxy_faster_ = is_from_proxy && !options_.get_route().voter_addresses().empty();
  fetches_.remove_if([&](const Fetch& fetch) { return fetch.number <= number; });
  // The voters of a replaced tablet may still run.
  if (result.route().tablet_id() >= options_.get_route().tablet_id()) {
    last_error_.reset();
    options_.on_result(result, is_from_proxy);
    const auto is_satisfied = [&, timestamp = Timestamp{result.timestamp()}](const auto& waiter) {
      return waiter.min_fetch_number <= number && waiter.min_timestamp <= timestamp;
    };
    complete_waiters(is_satisfied, std::move(result));
    schedule_fetch();
  }
}

void TimestampFetcher::complete_waiters(const std::function<bool(TimestampWaiter&)>& is_complete,
                                        const Result<pb::FetchedTimestamp>& result) {
  // A callback may add waiters.
  std::vector<TimestampWaiter> completed;
  for (TimestampWaiter& waiter : std::exchange(waiters_, {})) {
    (is_complete(waiter) ? completed : waiters_).push_back(std::move(waiter));
  }
  for (TimestampWaiter& waiter : completed) {
    if (waiter.on_done) waiter.on_done(result);
  }
}

void TimestampFetcher::schedule_poll() {
  if (waiters_.empty() || std::exchange(is_poll_scheduled_, true)) return;
  loop_.start_timer(kPollInterval, lifetime_.guard_callback([this] {
    is_poll_scheduled_ = false;
    poll_fetches();
    schedule_fetch();
    schedule_poll();
  }));
}

void TimestampFetcher::poll_fetches() {
  complete_waiters([](TimestampWaiter& waiter) { return waiter.is_expired(); },
                   make_error(ErrorCode::kUnavailable,
                              "no majority of the timestamp tablet's voters has answered: {}",
                              last_error_ ? last_error_->message : "no response"));
  fetches_.remove_if([this](const Fetch& fetch) {
    const auto can_use_fetch = [&](const TimestampWaiter& waiter) {
      return waiter.min_fetch_number <= fetch.number;
    };
    return std::ranges::none_of(waiters_, can_use_fetch) ||
           fetch.quorum.get_tablet_id().value != options_.get_route().tablet_id();
  });
  for (Fetch& fetch : fetches_) repeat_requests(fetch);
}

void TimestampFetcher::repeat_requests(Fetch& fetch) {
  if (++fetch.poll_count < kRequestBackoff.get_delay(fetch.attempt_count)) return;
  fetch.poll_count = 0;
  ++fetch.attempt_count;
  for (const auto& [key, pending_count] : pending_call_counts_) {
    if (pending_count != 0 && options_.check_server) options_.check_server(key.second);
  }
  fetch.asks_voters = true;
  fetch.quorum.repeat_requests(options_.get_route());
  ask_voters(fetch);
  proxy_index_ += kProxiesPerAttempt;
  ask_proxies(fetch);
}

}  // namespace nyala
