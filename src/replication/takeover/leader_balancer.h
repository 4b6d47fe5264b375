// Moves leaderships to this server, within its capacity.
#pragma once

#include <optional>
#include <span>

#include "replication/hosted_replica.h"

namespace nyala {

/// A server's *share* is the number of groups that prefer it, or of those that it would lead if
/// each of their voters led as often, whichever is greater. Its capacity is 1.5 times that, which
/// suffices for the loss of one of three racks. It exceeds that only for the groups of slower
/// or fuller servers, and only while it has CPU time to spare. Thread ownership: the event loop.
class LeaderBalancer {
 public:
  explicit LeaderBalancer(HostContext& context) : context_(context) {}

  /// Updates the load and HostContext::excess_leader_count. With `may_request`, each of `replicas`
  /// that should lead then asks its leader for a transfer.
  void handle_tick(std::span<HostedReplica* const> replicas, bool may_request);
  /// Makes the next leaderships return in growing steps, each once the cache is warm. The first one
  /// brings the reads that start the warm-up.
  void restart_return() { return_ = Return(); }
  LeaderLoad get_load() const { return load_; }

 private:
  struct Return {
    size_t step_size = 1;
    /// The requests that the present step still allows.
    size_t request_count = 1;
    uint64_t step_tick_count = 0;
    uint64_t warming_tick_count = 0;
  };

  void advance_return();

  HostContext& context_;
  std::optional<Return> return_;
  LeaderLoad load_ = LeaderLoad::kNormal;
  uint64_t excess_tick_count_ = 0;
};

}  // namespace nyala
