#include "replication/takeover/takeover_coordinator.h"

#include <algorithm>

#include "common/version_gate.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 500us;
/// The leader must be silent for two typical round trips, and this much more.
constexpr Duration kSilenceMargin = 1ms;
/// On a fast network, this keeps the kernel's time slices from counting as stalls.
constexpr Duration kMinSilence = 7ms;
/// After this much more, a slow or saturated follower is a candidate too.
constexpr Duration kOverdueSilence = 100ms;
/// A takeover has gained nothing if the leader runs again within this time, or these round trips.
constexpr Duration kMinUsefulStall = 10ms;
constexpr int kMinUsefulStallRoundTrips = 3;
/// Each such takeover doubles the extra silence and adds the step. Any other halves it, and so does
/// each half-life.
constexpr Duration kExtraSilenceStep = 4ms;
constexpr Duration kMaxExtraSilence = 60ms;
constexpr Duration kExtraSilenceHalfLife = 30s;
/// The leader's reply may arrive together with another voter's, above all if this server was
/// paused, and must be read first.
constexpr Duration kReplyMargin = 500us;
/// A tablet takes one byte of a request, and about 60 while its response is built.
constexpr size_t kMaxRequestBytes = 1 << 20;
/// Beyond either limit, a request gets the present leaders at once.
constexpr size_t kMaxRequestCount = 10'000;
constexpr size_t kMaxPendingBytes = 4 * kMaxRequestBytes;

}  // namespace

TakeoverCoordinator::TakeoverCoordinator(HostContext& context,
                                         std::function<HostedReplica*(TabletId)> find_replica)
    : context_(context),
      find_replica_(std::move(find_replica)),
      takeovers_(get_counter(context.environment.get_metrics(), "nyala_raft_takeovers_total",
                             "Elections that a replica on this server started against a leader "
                             "that a client had found silent.")) {}

void TakeoverCoordinator::handle_request(const SharedBytes& encoded, RpcResponder responder) {
  const size_t size_bytes = encoded.get_size();
  if (size_bytes > kMaxRequestBytes) {
    return responder.send_error(make_error(ErrorCode::kLimitExceeded,
                                           "TakeoverRequest has {} bytes; the limit is {}",
                                           size_bytes, kMaxRequestBytes)
                                    .error());
  }
  Result<TakeoverRequest> request = TakeoverRequest::decode_request(encoded.get_view());
  if (!request) return responder.send_error(request.error());
  if (context_.environment.get_version_gate().is_feature_enabled(kTakeoverFeature)) {
    for (const TabletId tablet_id : request->tablet_ids) {
      HostedReplica* replica = find_replica_(tablet_id);
      if (replica != nullptr && replica->get_leader_hint().address == request->leader_address) {
        start_attempt(*replica, /*is_client_request=*/true);
      }
    }
  }
  PendingRequest pending{*std::move(request), std::move(responder),
                         context_.loop.get_monotonic_time() + get_attempt_timeout(), size_bytes};
  if (requests_.size() >= kMaxRequestCount || pending_bytes_ + size_bytes > kMaxPendingBytes) {
    return send_response(pending);
  }
  pending_bytes_ += size_bytes;
  requests_.push_back(std::move(pending));
  context_.schedule_flush();
}

void TakeoverCoordinator::start_attempt(HostedReplica& replica, bool is_client_request) {
  const RaftGroup& group = replica.get_group();
  // A server is not its own peer. A dropped replica names its last leader even if that is
  // forgotten.
  if (!context_.transport->is_peer_up(group.get_leader_id()) || group.is_unverified()) return;
  Attempt& attempt = attempts_[replica.get_tablet_id()];
  if (attempt.term == group.get_term() && attempt.leader_id == group.get_leader_id()) return;
  attempt = {.leader_id = group.get_leader_id(),
             .term = group.get_term(),
             .start_time = context_.loop.get_monotonic_time(),
             .bids = {Bid{}}};
  send_queries(replica, attempt, /*starts_attempts=*/is_client_request);
  schedule_poll();
}

void TakeoverCoordinator::send_queries(const HostedReplica& replica, Attempt& attempt,
                                       bool starts_attempts) {
  const RaftGroup& group = replica.get_group();
  const Bid bid{context_.options.server_id, group.get_voting_position(),
                is_candidate(replica, attempt)};
  attempt.bids.front() = bid;
  for (const Member& member : group.get_configuration().members) {
    if (!member.is_voter) continue;
    context_.transport->send_message(member.server_id, replica.get_tablet_id(),
                                     {.kind = MessageKind::kTakeoverQuery,
                                      .term = attempt.term,
                                      .id = bid.last_id,
                                      .index = LogIndex{starts_attempts},
                                      .round = bid.is_candidate});
  }
}

bool TakeoverCoordinator::is_candidate(const HostedReplica& replica, const Attempt& attempt) const {
  // A saturated server would only move the queue of an overloaded leader to itself.
  const bool is_fast = context_.transport->get_own_condition() == ServerCondition::kNormal &&
                       !context_.transport->is_saturated();
  return (is_fast || attempt.is_overdue) && replica.may_take_over();
}

void TakeoverCoordinator::handle_message(ServerId sender, HostedReplica& replica,
                                         const RaftMessage& message) {
  const TabletId tablet_id = replica.get_tablet_id();
  if (message.term != replica.get_term()) return;
  const bool is_query = message.kind == MessageKind::kTakeoverQuery;
  if (is_query && message.index) start_attempt(replica, /*is_client_request=*/false);
  const auto found = attempts_.find(tablet_id);
  const bool has_attempt = found != attempts_.end() && found->second.term == message.term;
  if (is_query && (has_attempt || replica.is_leader())) {
    const Bid bid = has_attempt ? found->second.bids.front() : Bid{};
    context_.transport->send_message(sender, tablet_id,
                                     {.kind = MessageKind::kTakeoverReply,
                                      .term = message.term,
                                      .id = bid.last_id,
                                      .round = bid.is_candidate});
  }
  if (!has_attempt) return;
  Attempt& attempt = found->second;
  if (sender == attempt.leader_id) {
    attempts_.erase(found);
    return;
  }
  const Bid bid{sender, message.id, message.round != 0};
  if (const auto known = std::ranges::find(attempt.bids, sender, &Bid::server_id);
      known != attempt.bids.end()) {
    *known = bid;
  } else {
    attempt.bids.push_back(bid);
    attempt.earliest_time = context_.loop.get_monotonic_time() + kReplyMargin;
  }
}

void TakeoverCoordinator::schedule_poll() {
  if (std::exchange(is_poll_scheduled_, true)) return;
  context_.loop.start_timer(kPollInterval, [this] {
    is_poll_scheduled_ = false;
    poll_attempts();
  });
}

void TakeoverCoordinator::poll_attempts() {
  const MonotonicTime now = context_.loop.get_monotonic_time();
  own_round_trip_ = context_.transport->get_own_round_trip();
  for (auto entry = attempts_.begin(); entry != attempts_.end();) {
    entry = advance_attempt(entry->first, entry->second, now) ? attempts_.erase(entry) : ++entry;
  }
  if (!requests_.empty()) context_.schedule_flush();
  if (!attempts_.empty()) schedule_poll();
}

bool TakeoverCoordinator::advance_attempt(TabletId tablet_id, Attempt& attempt, MonotonicTime now) {
  HostedReplica* replica = find_replica_(tablet_id);
  if (replica == nullptr || replica->get_term() != attempt.term ||
      replica->get_group().get_leader_id() != attempt.leader_id ||
      now - attempt.start_time >= get_attempt_timeout()) {
    return true;
  }
  const PeerTransport& transport = *context_.transport;
  const Duration silence =
      now - std::max(attempt.start_time, transport.get_receive_time(attempt.leader_id));
  // The second term follows a general overload within a tick.
  const Duration round_trip =
      std::max(transport.get_typical_round_trip(attempt.leader_id), own_round_trip_);
  const Duration min_silence =
      std::max(2 * round_trip + kSilenceMargin, kMinSilence) + get_extra_silence(now);
  if (silence >= min_silence + kOverdueSilence && !std::exchange(attempt.is_overdue, true) &&
      !attempt.bids.front().is_candidate) {
    send_queries(*replica, attempt, /*starts_attempts=*/false);
    // Another follower may be renewing its bid too.
    attempt.earliest_time = now + 2 * round_trip;
  }
  if (now < attempt.earliest_time || silence < min_silence ||
      !is_best_candidate(*replica, attempt)) {
    return false;
  }
  if (replica->take_over_leadership()) {
    takeovers_.Increment();
    review_takeover(attempt.leader_id, now, round_trip);
  }
  return true;
}

Duration TakeoverCoordinator::get_extra_silence(MonotonicTime now) const {
  return extra_silence_ /
         (1 << std::min<int64_t>((now - review_time_) / kExtraSilenceHalfLife, 30));
}

void TakeoverCoordinator::review_takeover(ServerId leader_id, MonotonicTime start_time,
                                          Duration round_trip) {
  if (!reviewed_leaders_.insert(leader_id).second) return;
  const Duration min_useful_stall =
      std::max(kMinUsefulStall, kMinUsefulStallRoundTrips * round_trip);
  context_.loop.start_timer(min_useful_stall, [=, this] {
    reviewed_leaders_.erase(leader_id);
    const MonotonicTime now = context_.loop.get_monotonic_time();
    const Duration extra_silence = get_extra_silence(now);
    const bool has_returned = context_.transport->get_receive_time(leader_id) > start_time;
    extra_silence_ = has_returned
                         ? std::min(2 * extra_silence + kExtraSilenceStep, kMaxExtraSilence)
                         : extra_silence / 2;
    review_time_ = now;
  });
}

bool TakeoverCoordinator::is_best_candidate(const HostedReplica& replica, const Attempt& attempt) {
  const Configuration& configuration = replica.get_group().get_configuration();
  const Bid& own_bid = attempt.bids.front();
  if (!own_bid.is_candidate) return false;
  size_t vote_count = 0;
  for (const Bid& bid : attempt.bids) {
    if (!configuration.has_voter(bid.server_id)) continue;
    const bool is_better = bid.last_id == own_bid.last_id ? replica.is_preceded_by(bid.server_id)
                                                          : bid.last_id > own_bid.last_id;
    if (is_better && bid.is_candidate) return false;
    vote_count += bid.last_id <= own_bid.last_id;
  }
  return 2 * vote_count > configuration.count_voters();
}

bool TakeoverCoordinator::has_outcome(TabletId tablet_id) const {
  const HostedReplica* replica = find_replica_(tablet_id);
  if (replica == nullptr || !replica->is_running()) return true;
  // The client's requests travel while the votes do.
  if (!replica->has_leader()) return static_cast<bool>(replica->get_expected_leader());
  const auto attempt = attempts_.find(tablet_id);
  return attempt == attempts_.end() || attempt->second.term != replica->get_term();
}

void TakeoverCoordinator::handle_flush() {
  renew_bids();
  answer_requests();
}

void TakeoverCoordinator::renew_bids() {
  for (auto& [tablet_id, attempt] : attempts_) {
    const HostedReplica* replica = find_replica_(tablet_id);
    if (replica != nullptr && replica->get_term() == attempt.term &&
        replica->get_group().get_voting_position() != attempt.bids.front().last_id) {
      send_queries(*replica, attempt, /*starts_attempts=*/false);
    }
  }
}

void TakeoverCoordinator::answer_requests() {
  if (requests_.empty()) return;
  const MonotonicTime now = context_.loop.get_monotonic_time();
  requests_.remove_if([&](PendingRequest& pending) {
    const std::vector<TabletId>& tablet_ids = pending.request.tablet_ids;
    size_t& index = pending.awaited_index;
    while (index < tablet_ids.size() && has_outcome(tablet_ids[index])) ++index;
    if (index < tablet_ids.size() && now < pending.deadline) return false;
    send_response(pending);
    pending_bytes_ -= pending.size_bytes;
    return true;
  });
}

void TakeoverCoordinator::send_response(const PendingRequest& pending) const {
  TakeoverResponse response;
  for (const TabletId tablet_id : pending.request.tablet_ids) {
    const HostedReplica* replica = find_replica_(tablet_id);
    Address address;
    if (replica != nullptr) {
      address = !replica->has_leader() && replica->is_about_to_lead()
                    ? context_.options.address
                    : replica->get_leader_hint().address;
    }
    if (address == pending.request.leader_address) address.clear();
    response.leader_addresses.push_back(std::move(address));
  }
  pending.responder.send_response(response.encode_response());
}

}  // namespace nyala
