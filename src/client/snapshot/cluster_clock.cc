#include "client/snapshot/cluster_clock.h"

#include <algorithm>

#include "protocol/tserver_protocol.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxObservationAge = kRetryWindow / 6;
/// After this long, an observation replaces the anchor even if it lowers the estimate.
constexpr Duration kMaxAnchorAge = 100ms;

}  // namespace

void ClusterClock::observe_clock(Timestamp server_clock) {
  if (!server_clock) return;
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

}  // namespace nyala::client_internal
