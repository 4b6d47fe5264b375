#include "replication/takeover/leader_balancer.h"

#include <algorithm>
#include <cmath>

namespace nyala {
namespace {

constexpr double kCapacityPerShare = 1.5;
/// The same for the groups of a slower leader, whose other voter may be slow or full too.
constexpr double kReserveCapacityPerShare = 2.5;
/// The transfers of one tick share their frames and syncs, and delay the same requests.
constexpr size_t kMaxRequestsPerTick = 64;
/// Most of an excess leaves sooner, for the voters that precede this server anyway.
constexpr uint64_t kMinExcessTicks = 2 * kTicksPerFailureTimeout;

constexpr uint64_t kTicksPerRelief = kTicksPerFailureTimeout;
/// Each step of a return has this many times the leaderships of the previous one.
constexpr size_t kReturnStepFactor = 4;
constexpr uint64_t kTicksPerReturnStep = kTicksPerFailureTimeout;
/// A cache that is too small for its pages never becomes warm.
constexpr uint64_t kMaxWarmingTicks = 30 * kTicksPerFailureTimeout;

double compute_share(ServerId server_id, std::span<HostedReplica* const> replicas) {
  double even_share = 0;
  double preferred_count = 0;
  for (const HostedReplica* replica : replicas) {
    const Configuration& configuration = replica->get_group().get_configuration();
    if (!configuration.has_voter(server_id)) continue;
    even_share += 1.0 / static_cast<double>(configuration.count_voters());
    preferred_count += configuration.preferred_leader == server_id;
  }
  return std::max(even_share, preferred_count);
}

void offer_relief(std::span<HostedReplica* const> replicas, size_t leader_count, size_t capacity,
                  size_t reserve_capacity) {
  const size_t max_count = std::min(reserve_capacity, leader_count + kMaxRequestsPerTick);
  for (HostedReplica* replica : replicas) {
    if (leader_count >= max_count) break;
    leader_count +=
        replica->offer_relief(std::max<size_t>(1, 1000 * (leader_count + 1) / capacity));
  }
}

}  // namespace

void LeaderBalancer::advance_return() {
  const auto& is_warming_cache = context_.options.is_warming_cache;
  if (++return_->step_tick_count < kTicksPerReturnStep ||
      (is_warming_cache && is_warming_cache() &&
       ++return_->warming_tick_count < kMaxWarmingTicks)) {
    return;
  }
  return_->step_tick_count = 0;
  return_->request_count = return_->step_size *= kReturnStepFactor;
  if (return_->step_size >= kMaxRequestsPerTick) return_.reset();
}

void LeaderBalancer::handle_tick(std::span<HostedReplica* const> replicas, bool may_request) {
  const PeerTransport& transport = *context_.transport;
  const double share = compute_share(context_.options.server_id, replicas);
  const size_t capacity = std::lround(kCapacityPerShare * share) + 1;
  const size_t reserve_capacity =
      transport.is_saturated() ? capacity : std::lround(kReserveCapacityPerShare * share) + 1;
  const size_t leader_count = std::ranges::count_if(replicas, &HostedReplica::is_leader);
  const size_t max_request_count = return_ ? return_->request_count : kMaxRequestsPerTick;
  size_t request_count = 0;
  for (HostedReplica* replica : replicas) {
    if (!may_request || request_count == max_request_count) break;
    const bool has_slower_leader = replica->has_slow_leader();
    if (!has_slower_leader && transport.has_recent_delay()) continue;
    request_count += replica->request_leadership(leader_count + request_count <
                                                 (has_slower_leader ? reserve_capacity : capacity));
  }
  if (may_request && !return_ && request_count == 0 && !transport.has_recent_delay() &&
      context_.tick_count % kTicksPerRelief == 0) {
    offer_relief(replicas, leader_count, capacity, reserve_capacity);
  }
  if (return_ && may_request) {
    return_->request_count -= request_count;
    advance_return();
  }
  context_.leader_capacity = capacity;
  excess_tick_count_ = leader_count > capacity ? excess_tick_count_ + 1 : 0;
  load_ = leader_count < capacity ? LeaderLoad::kNormal : LeaderLoad::kFull;
  if (excess_tick_count_ >= kMinExcessTicks) load_ = LeaderLoad::kExcessive;
  context_.excess_leader_count = load_ == LeaderLoad::kExcessive ? leader_count - capacity : 0;
}

}  // namespace nyala
