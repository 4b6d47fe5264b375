#include "tserver/timestamp/timestamp_voter.h"

#include <algorithm>

#include "protocol/deferred_issue.h"
#include "protocol/timestamp_fetcher.h"

namespace nyala {
namespace {

/// How far a vote for another voter may be behind this server's time.
constexpr Duration kMaxVoteLag = std::chrono::milliseconds(10);
constexpr Duration kHoldDuration = std::chrono::milliseconds(500);

}  // namespace

TimestampVoter::TimestampVoter(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
                               TimestampMembership& membership, ServerId server_id)
    : loop_(environment.get_loop()),
      rpc_server_(rpc_server),
      host_(host),
      membership_(membership),
      server_id_(server_id),
      vote_counter_(get_counter(environment.get_metrics(), "nyala_timestamp_votes_total",
                                "Requests answered as a voter of the timestamp tablet.")) {
  for (const auto& [method, role] : {std::pair(kServerVoteMethod, PeerRole::kServer),
                                     {kClientVoteMethod, PeerRole::kReadOnly}}) {
    rpc_server.register_handler(
        method, role, [this, method](const SharedBytes& encoded, RpcResponder responder) {
          handle_request(method, encoded.get_view(),
                         [responder = std::move(responder)](const Result<SharedBytes>& vote) {
                           vote ? responder.send_response(vote->get_view())
                                : responder.send_error(vote.error());
                         });
        });
  }
}

void TimestampVoter::handle_request(RpcMethod method, std::string_view encoded,
                                    RpcCallback on_vote) {
  const Result<pb::TimestampVote> vote = parse_message<pb::TimestampRequest>(encoded).and_then(
      std::bind_front(&TimestampVoter::cast_vote, this, method));
  if (!vote) return on_vote(std::unexpected(vote.error()));
  vote_counter_.Increment();
  // Invariant 2.
  host_.advance_clock_durably(
      {vote->clock()},
      [on_vote = std::move(on_vote), bytes = SharedBytes(vote->SerializeAsString())]() mutable {
        on_vote(std::move(bytes));
      });
}

void TimestampVoter::hold_time() { hold_end_time_ = loop_.get_monotonic_time() + kHoldDuration; }

Timestamp TimestampVoter::limit_time(Timestamp now) const {
  const bool is_held = now && loop_.get_monotonic_time() < hold_end_time_;
  return is_held ? add_duration(now, -kMaxIssueDelay) : now;
}

Result<pb::TimestampVote> TimestampVoter::cast_vote(RpcMethod method,
                                                    const pb::TimestampRequest& request) {
  if (method == kServerVoteMethod && request.caller_id() != 0) {
    membership_.observe_fetcher({request.caller_id()});
  }
  const TabletId tablet_id{request.tablet_id()};
  if (tablet_id.value < membership_.get_timestamp_route().tablet_id()) {
    return make_error(ErrorCode::kConflict, "timestamp tablet {} has been replaced", tablet_id);
  }
  const Configuration* configuration = host_.find_voter_configuration(tablet_id);
  const pb::LoggedFence* fence = configuration ? membership_.find_logged_fence(tablet_id) : nullptr;
  const Timestamp now = host_.read_clock();
  if (fence == nullptr || !now || host_.is_disk_hung()) {
    return make_error(ErrorCode::kUnavailable,
                      "server {:016x} is no voter, is starting, or waits for its disk check",
                      server_id_.value);
  }
  const Timestamp min_timestamp{request.min_timestamp()};
  if (min_timestamp.value > kMaxTimestamp.value - kTimestampsPerTick) {
    return make_error(ErrorCode::kInvalidArgument, "min_timestamp={} is out of range",
                      min_timestamp);
  }
  if (method == kClientVoteMethod) RETURN_IF_ERROR(host_.check_client_timestamp(min_timestamp));

  // Invariant 3.
  if (tablet_id != tablet_id_ || *configuration != configuration_) {
    tablet_id_ = tablet_id;
    configuration_ = *configuration;
    clock_ = round_down_to_tick(host_.get_last_timestamp());
  }
  pb::TimestampVote vote;
  vote.set_previous_clock(clock_.value);
  // Advancing to the current time makes the intervals of remote votes overlap, but overtakes the
  // fetches that other voters have answered. A caller that needs only one such vote does without.
  const auto is_caller = [&](const Member& member) {
    return member.is_voter && member.server_id.value == request.caller_id();
  };
  const bool may_lag = needs_one_remote_vote(configuration->count_voters()) &&
                       std::ranges::any_of(configuration->members, is_caller);
  if (request.holds_time()) hold_time();
  const Timestamp time = std::min(may_lag ? add_duration(now, -kMaxVoteLag) : now, limit_time(now));
  // Invariant 1.
  clock_ = std::max(
      {clock_ + kTimestampsPerTick, round_down_to_tick(time), round_up_to_tick(min_timestamp)});
  vote.set_clock(clock_.value);

  vote.set_server_id(server_id_.value);
  vote.set_configuration_index(configuration->index.value);
  for (const Member& member : configuration->members) {
    if (!member.is_voter) continue;
    pb::TimestampVote::Voter& voter = *vote.add_voters();
    voter.set_server_id(member.server_id.value);
    voter.set_address(get_current_address(member));
    voter.set_disk_generation(membership_.get_disk_generation(member.server_id));
  }
  *vote.mutable_fence() = select_fence_fields(*fence, request);
  vote.set_gateway_fence(rpc_server_.get_fence());
  return vote;
}

const Address& TimestampVoter::get_current_address(const Member& member) {
  if (const MonotonicTime now = loop_.get_monotonic_time(); now >= peer_expiry_time_) {
    peers_ = host_.get_peers();
    peer_expiry_time_ = now + std::chrono::seconds(1);
  }
  const auto peer = std::ranges::lower_bound(peers_, member.server_id, {}, &PeerStatus::server_id);
  const bool is_alive =
      peer != peers_.end() && peer->server_id == member.server_id && peer->is_alive;
  return is_alive ? peer->address : member.address;
}

}  // namespace nyala
