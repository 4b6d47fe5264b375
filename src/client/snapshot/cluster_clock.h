// What the client knows of cluster time. No promise depends on the accuracy of its estimates.
#pragma once

#include <optional>

#include "io/event_loop.h"

namespace nyala::client_internal {

class ClusterClock {
 public:
  explicit ClusterClock(const EventLoop& loop) : loop_(loop) {}

  /// Ignores zero, which a server reports until it has the cluster's time.
  void observe_clock(Timestamp server_clock);

  /// Forgets the earlier observations, because a server has rejected a timestamp based on them.
  void reset_clock(Timestamp server_clock);

  /// Returns a server's clock, if one was seen recently enough to leave a write most
  /// of its retry window.
  std::optional<Timestamp> find_recent_clock() const;
  Timestamp get_greatest_clock() const { return greatest_clock_; }
  /// Extrapolates from a recent response. Requires an earlier observe_clock to be meaningful.
  Timestamp estimate_time() const;

 private:
  const EventLoop& loop_;
  Timestamp greatest_clock_;
  /// The most advanced of the recent observations. One wrong clock therefore has no lasting effect.
  Timestamp anchor_clock_;
  MonotonicTime anchor_time_;
};

}  // namespace nyala::client_internal
