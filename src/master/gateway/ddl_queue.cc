#include "master/gateway/ddl_queue.h"

#include <algorithm>

namespace nyala {
namespace {

/// The claim of a failed gateway delays others this long. A running one renews it four times a
/// second.
constexpr Duration kClaimLifetime = std::chrono::seconds(4);
constexpr Duration kMaxIdleLockDuration = std::chrono::seconds(3);
constexpr Duration kLockUseRetention = std::chrono::minutes(10);

}  // namespace

DdlQueue::DdlQueue(EventLoop& loop, LeaderGate& gate, CatalogReplica& replica)
    : loop_(loop), replica_(replica) {
  gate.register_handler(kQueueDdlMethod, Admission::kLeader, *this, &DdlQueue::queue_ddl);
}

void DdlQueue::queue_ddl(const pb::QueueDdlRequest& request, Reply<pb::QueueDdlResponse> reply) {
  pb::QueueDdlResponse response;
  if (request.lock_use() != pb::QueueDdlRequest::LOCK_USE_NONE) {
    response.set_must_wait(track_lock_use(request));
    return reply(response);
  }
  const Catalog& catalog = replica_.get_catalog();
  std::erase_if(claims_, [&](const Claim& claim) {
    return claim.expiry_time < loop_.get_monotonic_time() ||
           (request.is_released() && claim.request.claim_id() == request.claim_id()) ||
           catalog.find_ddl_entry(claim.request.commit_request_id()) != nullptr;
  });
  response.set_must_wait(!request.is_released() && renew_claim(request));
  response.set_last_position(catalog.get_version());
  reply(response);
}

bool DdlQueue::track_lock_use(const pb::QueueDdlRequest& request) {
  const MonotonicTime now = loop_.get_monotonic_time();
  std::erase_if(lock_use_times_,
                [&](const auto& entry) { return entry.second + kLockUseRetention < now; });
  MonotonicTime& time = lock_use_times_.try_emplace(request.claim_id(), now).first->second;
  if (request.lock_use() == pb::QueueDdlRequest::LOCK_USE_RENEW) time = now;
  return now < time + kMaxIdleLockDuration;
}

bool DdlQueue::renew_claim(const pb::QueueDdlRequest& request) {
  auto own = std::ranges::find(claims_, request.claim_id(),
                               [](const Claim& claim) { return claim.request.claim_id(); });
  if (own == claims_.end()) own = claims_.emplace(claims_.end());
  // A renewal from before the commit can arrive late.
  if (own->commit_number == 0 || request.commit_request_id() != 0) own->request = request;
  own->expiry_time = loop_.get_monotonic_time() + kClaimLifetime;
  if (request.commit_request_id() != 0 && own->commit_number == 0)
    own->commit_number = ++commit_count_;
  const auto has_precedence = [&](const Claim& other) {
    // The gateway's own lock orders its transactions.
    return other.request.reader_id() != request.reader_id() &&
           other.request.priority() > request.max_ended_priority();
  };
  // Any entry fails a commit that has staged or prepared its rows.
  const auto commits_earlier = [&](const Claim& other) {
    return has_precedence(other) && other.commit_number != 0 &&
           other.commit_number < own->commit_number;
  };
  const auto is_conflicting = [&](const Claim& other) {
    return has_precedence(other) &&
           !(request.changes_only_tablets() && other.request.changes_only_tablets());
  };
  if (own->commit_number != 0 ? std::ranges::any_of(claims_, commits_earlier)
                              : std::any_of(claims_.begin(), own, is_conflicting)) {
    return true;
  }
  // A gateway runs one DDL transaction at a time, so it may not release the earlier ones.
  if (!std::exchange(own->is_granted, true)) {
    std::erase_if(claims_, [&](const Claim& other) {
      return other.is_granted && other.request.reader_id() == request.reader_id() &&
             other.request.claim_id() != request.claim_id();
    });
  }
  return false;
}

}  // namespace nyala
