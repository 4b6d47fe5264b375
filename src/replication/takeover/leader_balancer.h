// Moves leaderships to this server, within its capacity.
#pragma once

#include <span>

#include "replication/hosted_replica.h"

namespace nyala {

/// A server's *share* is the number of groups that prefer it, or of those that it would lead if
/// each of their voters led as often, whichever is greater. Its capacity is 1.5 times that, which
/// suffices for the loss of one of three racks. It exceeds that only for the groups of slower
/// servers, and only while it has CPU time to spare. Thread ownership: the event loop.
class LeaderBalancer {
 public:
  explicit LeaderBalancer(HostContext& context) : context_(context) {}

  /// Updates the load and HostContext::excess_leader_count. With `may_request`, each of `replicas`
  /// that should lead then asks its leader for a transfer.
  void handle_tick(std::span<HostedReplica* const> replicas, bool may_request);
  LeaderLoad get_load() const { return load_; }

 private:
  HostContext& context_;
  LeaderLoad load_ = LeaderLoad::kNormal;
  uint64_t excess_tick_count_ = 0;
};

}  // namespace nyala
