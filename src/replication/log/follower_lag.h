// Measures how far healthy followers are behind. See journal/design/bulk-writer.md.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "replication/hosted_replica.h"

namespace nyala {

/// A majority commits without its slowest follower, and only a leader retains the entries that the
/// follower lacks. A follower that is down, full or left behind is not healthy, and
/// neither is it afterwards until it has caught up. A slow or stalled one is, since a load can
/// saturate its link. Thread ownership: the event loop.
class FollowerLagMonitor {
 public:
  /// Call it at every tick.
  void observe_replicas(const HostContext& context,
                        const std::map<TabletId, std::unique_ptr<HostedReplica>>& replicas);
  /// See ReplicaHost::get_follower_lag.
  double get_max_lag() const { return max_lag_; }

 private:
  std::set<ServerId> healthy_ids_;
  double max_lag_ = 0;
};

}  // namespace nyala
