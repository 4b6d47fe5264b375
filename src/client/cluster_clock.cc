#include "client/cluster_clock.h"

#include <algorithm>

#include "protocol/tserver_protocol.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxObservationAge = kRetryWindow / 6;
/// After this long, an observation replaces the anchor even if it lowers the estimate.
constexpr Duration kMaxAnchorAge = 100ms;
/// Covers the time that a request spends in the network and in the server's queue.
constexpr Duration kProposalMargin = 2ms;
/// A wall clock that is further ahead of the estimate is not used.
constexpr Duration kMaxWallClockLead = 20ms;
/// Proposals are suspended after three refusals in a row, or if a quarter of them are refused.
constexpr int kScorePerRefusal = 4;
constexpr int kMaxRefusalScore = 2 * kScorePerRefusal;
constexpr int kSuspendedProposalCount = 256;

}  // namespace

void ClusterClock::observe_clock(Timestamp server_clock) {
  const MonotonicTime now = loop_.get_monotonic_time();
  const Duration anchor_age = now - anchor_time_;
  if (!anchor_clock_ || anchor_age > kMaxAnchorAge ||
      server_clock > add_duration(anchor_clock_, anchor_age)) {
    anchor_clock_ = server_clock;
    anchor_time_ = now;
  }
  greatest_clock_ = std::max(greatest_clock_, server_clock);
}

void ClusterClock::reset_clock(Timestamp server_clock) {
  anchor_clock_ = {};
  observe_clock(server_clock);
}

std::optional<Timestamp> ClusterClock::find_recent_clock() const {
  const Duration age = loop_.get_monotonic_time() - anchor_time_;
  if (!anchor_clock_ || age > kMaxObservationAge) return std::nullopt;
  return anchor_clock_;
}

Timestamp ClusterClock::estimate_time() const {
  return add_duration(anchor_clock_, loop_.get_monotonic_time() - anchor_time_);
}

std::optional<Timestamp> ClusterClock::propose_timestamp() {
  if (suspended_proposal_count_ > 0) {
    --suspended_proposal_count_;
    return std::nullopt;
  }
  if (!find_recent_clock()) return std::nullopt;
  refusal_score_ = std::max(refusal_score_ - 1, 0);
  // Servers adopt the proposal and report it back. A margin on top of the estimate would therefore
  // accumulate with each query, so it is added to the wall clock, which has no such feedback.
  const Timestamp estimate = estimate_time();
  const Timestamp wall_clock = make_timestamp(std::max(loop_.get_wall_time(), 0us));
  if (wall_clock > add_duration(estimate, kMaxWallClockLead)) return estimate;
  return std::max(estimate, add_duration(wall_clock, kProposalMargin));
}

void ClusterClock::record_refused_proposal() {
  refusal_score_ = std::min(refusal_score_, kMaxRefusalScore) + kScorePerRefusal;
  // A wall clock that is behind cluster time gives proposals no margin.
  const bool is_wall_clock_behind =
      get_physical_time(estimate_time()) > loop_.get_wall_time() + 2 * kProposalMargin;
  if (refusal_score_ > kMaxRefusalScore || is_wall_clock_behind) {
    suspended_proposal_count_ = kSuspendedProposalCount;
  }
}

}  // namespace nyala::client_internal
