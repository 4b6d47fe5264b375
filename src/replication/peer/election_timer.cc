#include "replication/peer/election_timer.h"

#include <algorithm>

#include "io/backoff.h"

namespace nyala {
namespace {

/// Deadlines are rounded up to it, so that the campaigns of many replicas share frames and syncs.
constexpr Duration kDeadlineGranularity = std::chrono::milliseconds(4);

}  // namespace

ElectionTimer::ElectionTimer(HostContext& context, TabletId tablet_id, const RaftGroup& group,
                             std::function<void()> on_timeout)
    : context_(context), tablet_id_(tablet_id), group_(group), on_timeout_(std::move(on_timeout)) {}

bool ElectionTimer::is_preceded_by(ServerId voter) const {
  const Configuration& configuration = group_.get_configuration();
  const auto get_order = [&](ServerId server_id) {
    const uint64_t hash = Random(server_id.value ^ (tablet_id_.value << 20)).draw_uint64();
    return std::tuple(context_.transport->get_condition(server_id),
                      server_id != configuration.preferred_leader, hash);
  };
  return get_order(voter) < get_order(context_.options.server_id);
}

size_t ElectionTimer::compute_rank() const {
  return std::ranges::count_if(group_.get_configuration().members, [&](const Member& member) {
    return member.is_voter && context_.transport->is_peer_up(member.server_id) &&
           is_preceded_by(member.server_id);
  });
}

void ElectionTimer::schedule_first_election() {
  const Configuration& configuration = group_.get_configuration();
  if (configuration.preferred_leader &&
      configuration.preferred_leader != context_.options.server_id) {
    earliest_time_ = context_.loop.get_monotonic_time() + context_.options.failure_timeout / 2;
  }
  schedule_election(ElectionTrigger::kLeaderLost);
}

void ElectionTimer::schedule_election(ElectionTrigger trigger) {
  const MonotonicTime now = context_.loop.get_monotonic_time();
  switch (trigger) {
    case ElectionTrigger::kLeaderLost:
      retry_interval_ = get_rank_interval() / 2;
      return start_timer(now + get_rank_interval() * compute_rank());
    case ElectionTrigger::kVoteGranted:
      earliest_time_ = std::max(earliest_time_, now + 2 * get_rank_interval());
      return start_timer(timer_ ? deadline_ : now);
    case ElectionTrigger::kDeposed:
      earliest_time_ = std::max(earliest_time_, now + get_rank_interval() / 2);
      return start_timer(timer_ ? deadline_ : now);
    case ElectionTrigger::kSplitVote:
      earliest_time_ = {};
      return start_timer(now);
    case ElectionTrigger::kCandidateStale:
      return start_timer(now);
  }
}

void ElectionTimer::start_timer(MonotonicTime deadline) {
  context_.loop.cancel_timer(timer_);
  deadline = std::max(deadline, earliest_time_);
  deadline_ = deadline + kDeadlineGranularity - deadline.time_since_epoch() % kDeadlineGranularity;
  timer_ = context_.loop.start_timer(deadline_ - context_.loop.get_monotonic_time(),
                                     [this] { handle_timeout(); });
}

void ElectionTimer::cancel_timer() {
  context_.loop.cancel_timer(std::exchange(timer_, {}));
  earliest_time_ = {};
}

void ElectionTimer::handle_timeout() {
  timer_ = {};
  if (group_.get_leader_id() || !group_.has_data()) return;
  const Backoff<Duration> backoff{get_rank_interval() / 2, context_.options.failure_timeout,
                                  /*growth_permille=*/1500};
  retry_interval_ = backoff.get_next_delay(retry_interval_);
  const Duration jitter(context_.environment.get_random().draw_below(retry_interval_.count()));
  start_timer(context_.loop.get_monotonic_time() + retry_interval_ / 2 + jitter);
  on_timeout_();
}

}  // namespace nyala
