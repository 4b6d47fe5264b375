#include "replication/read/read_waiters.h"

#include <algorithm>

namespace nyala {
namespace {

/// After this, another replica is likely to answer sooner than this follower.
constexpr uint64_t kMaxFollowerWaitTicks = kTicksPerFailureTimeout / 2;
constexpr size_t kMaxWaiterCount = 100'000;
/// Below the least lead of a clock upper bound. An election moves cluster time ahead by at most
/// this much. A promise starts from physical time, so that a series of elections does not
/// accumulate it.
constexpr Duration kClosedTimestampLimitLead = ServerClock::kClockUpperBoundMargin * 2 / 5;
/// Limits the rounds of a leader whose clock stands ahead of its physical time.
constexpr Duration kMinLimitExtension = kClosedTimestampLimitLead / 4;

}  // namespace

ReadWaiters::ReadWaiters(HostContext& context, BatchedWorker& owner, const Replica& replica,
                         RaftGroup& group, const LogApplier& applier)
    : context_(context), owner_(owner), replica_(replica), group_(group), applier_(applier) {}

Timestamp ReadWaiters::get_safe_time() const {
  return std::max(closed_timestamp_, applier_.get_applied_timestamp());
}

void ReadWaiters::send_message(ServerId target, MessageKind kind, Timestamp timestamp,
                               LogIndex index) {
  context_.transport->send_message(
      target, replica_.get_tablet_id(),
      {.kind = kind, .term = group_.get_term(), .index = index, .timestamp = timestamp});
}

bool ReadWaiters::reject_waiter(const Waiter& waiter, ErrorCode code) {
  if (waiter.request == nullptr) {
    send_message(waiter.follower, MessageKind::kCloseRejection, waiter.timestamp);
  } else {
    waiter.request->grant.rejections.push_back(
        {replica_.get_tablet_id(), code, replica_.get_leader_hint()});
    waiter.request->finish_tablet();
  }
  return true;
}

void ReadWaiters::add_request(ReadRequest& request) {
  if (!request.needs_confirmation && request.grant.timestamp <= get_safe_time()) {
    return request.finish_tablet();
  }
  add_waiter({.request = &request, .timestamp = request.grant.timestamp});
}

void ReadWaiters::add_waiter(Waiter waiter) {
  waiter.start_tick = context_.tick_count;
  if (waiters_.size() >= kMaxWaiterCount) {
    reject_waiter(waiter, ErrorCode::kReplicaLagging);
  } else if (!request_closure(waiter) && !advance_promised_waiter(waiter)) {
    waiters_.push_back(waiter);
    if (group_.is_leader()) context_.schedule_worker(owner_);
  }
}

bool ReadWaiters::advance_promised_waiter(Waiter& waiter) {
  return waiter.request != nullptr && waiter.stage == Stage::kAwaitingRound && waiter.round == 0 &&
         advance_waiter(waiter, /*confirmed_round=*/0);
}

void ReadWaiters::renew_closed_timestamp_limit() {
  const Timestamp requested = group_.get_requested_closed_timestamp_limit();
  const ServerClock& clock = *context_.clock;
  if (requested > add_duration(clock.get_last_timestamp(), kClosedTimestampLimitLead / 2)) return;
  const Timestamp promise = add_duration(clock.get_physical_timestamp(), kClosedTimestampLimitLead);
  if (promise < add_duration(requested, kMinLimitExtension)) return;
  group_.request_closed_timestamp_limit(promise);
  context_.schedule_worker(owner_);
}

bool ReadWaiters::is_promised(const Waiter& waiter) const {
  return (waiter.request == nullptr || !waiter.request->needs_confirmation) &&
         waiter.timestamp < group_.get_promised_time();
}

bool ReadWaiters::request_closure(Waiter& waiter) {
  waiter.leader_epoch = group_.get_leader_epoch();
  if (group_.is_leader()) {
    context_.raise_entry_timestamp_floor(waiter.timestamp);
    if (waiter.request == nullptr || !waiter.request->needs_confirmation) {
      renew_closed_timestamp_limit();
    }
    waiter.stage = Stage::kAwaitingRound;
    waiter.round = is_promised(waiter) ? 0 : group_.request_round();
    waiter.closing_index = group_.find_closing_index(waiter.timestamp);
    return false;
  }
  if (waiter.request == nullptr || waiter.request->needs_confirmation) {
    return reject_waiter(waiter, ErrorCode::kNotLeader);
  }
  if ((!group_.get_leader_id() && !replica_.is_about_to_lead()) || applier_.is_replaying()) {
    return reject_waiter(waiter, ErrorCode::kReplicaLagging);
  }
  waiter.stage = Stage::kAwaitingLeader;
  if (requested_epoch_ != waiter.leader_epoch || requested_timestamp_ < waiter.timestamp) {
    requested_epoch_ = waiter.leader_epoch;
    requested_timestamp_ = waiter.timestamp;
    send_message(group_.get_leader_id(), MessageKind::kCloseRequest, waiter.timestamp);
  }
  return false;
}

bool ReadWaiters::advance_waiter(Waiter& waiter, uint64_t confirmed_round) {
  ReadRequest* const request = waiter.request;
  const bool needs_confirmation = request != nullptr && request->needs_confirmation;
  if (request != nullptr && !needs_confirmation && waiter.timestamp <= get_safe_time()) {
    request->finish_tablet();
    return true;
  }
  if (waiter.leader_epoch != group_.get_leader_epoch()) {
    // The timestamp was chosen or checked under the earlier leadership, so it may be stale.
    if (needs_confirmation) return reject_waiter(waiter, ErrorCode::kNotLeader);
    if (group_.is_leader()) context_.schedule_worker(owner_);
    return request_closure(waiter);
  }
  if (waiter.stage == Stage::kAwaitingRound) {
    // This server is part of the majority, so its own clock upper bound must cover the timestamp
    // too.
    if (context_.clock->find_pending_clock_upper_bound(waiter.timestamp)) {
      context_.schedule_after_sync(owner_);
    } else if (waiter.round <= confirmed_round || is_promised(waiter)) {
      waiter.stage = Stage::kClosed;
    }
  }
  if (waiter.stage != Stage::kClosed) return false;

  const bool is_applied = applier_.get_applied_index() >= waiter.closing_index;
  if (is_applied) closed_timestamp_ = std::max(closed_timestamp_, waiter.timestamp);
  if (request == nullptr) {
    if (group_.get_commit_index() < waiter.closing_index) return false;
    group_.send_commit_index(waiter.follower);
    send_message(waiter.follower, MessageKind::kCloseGrant, waiter.timestamp, waiter.closing_index);
    return true;
  }
  if (request->needs_safe_time && !is_applied) {
    applier_.expedite_applies(waiter.closing_index);
    return false;
  }
  request->finish_tablet();
  return true;
}

void ReadWaiters::process_waiters() {
  if (waiters_.empty()) return;
  const uint64_t confirmed_round = group_.is_leader() ? group_.get_confirmed_round() : 0;
  size_t kept_count = 0;
  for (Waiter& waiter : waiters_) {
    if (!advance_waiter(waiter, confirmed_round)) waiters_[kept_count++] = waiter;
  }
  waiters_.resize(kept_count);
}

void ReadWaiters::handle_message(ServerId sender, const RaftMessage& message) {
  if (message.kind == MessageKind::kCloseRequest) {
    context_.clock->observe_timestamp(message.timestamp);
    if (!group_.is_leader() || message.timestamp > get_safe_time()) {
      return add_waiter({.follower = sender, .timestamp = message.timestamp});
    }
    group_.send_commit_index(sender);
    return send_message(sender, MessageKind::kCloseGrant, message.timestamp,
                        applier_.get_applied_index());
  }
  if (message.timestamp >= requested_timestamp_) requested_timestamp_ = {};
  // The leader sent its entries and its commit index first, unless this follower is behind.
  const bool is_granted =
      message.kind == MessageKind::kCloseGrant && message.index <= group_.get_commit_index();
  const auto is_answered = [&](const Waiter& waiter) {
    return waiter.stage == Stage::kAwaitingLeader && waiter.timestamp <= message.timestamp;
  };
  if (!is_granted) {
    std::erase_if(waiters_, [&](const Waiter& waiter) {
      return is_answered(waiter) && reject_waiter(waiter, ErrorCode::kReplicaLagging);
    });
    return;
  }
  for (Waiter& waiter : waiters_) {
    if (!is_answered(waiter)) continue;
    waiter.stage = Stage::kClosed;
    waiter.closing_index = message.index;
  }
}

void ReadWaiters::handle_tick() {
  if (group_.is_leader()) return;
  const bool has_no_leader = !group_.get_leader_id() && !replica_.is_about_to_lead();
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    return (has_no_leader || context_.tick_count - waiter.start_tick > kMaxFollowerWaitTicks) &&
           reject_waiter(waiter, ErrorCode::kReplicaLagging);
  });
}

void ReadWaiters::expire_request(const ReadRequest& request) {
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    return waiter.request == &request && reject_waiter(waiter, ErrorCode::kTimedOut);
  });
}

void ReadWaiters::reject_requests() {
  for (const Waiter& waiter : waiters_) reject_waiter(waiter, ErrorCode::kNotFound);
  waiters_.clear();
}

}  // namespace nyala
