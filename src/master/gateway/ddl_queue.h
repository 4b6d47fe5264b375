// Lets the DDL transactions of different gateways wait for each other, as those of one gateway do.
//
// An entry in the DDL log fails every transaction that does not commute with it, so short DDL would
// otherwise starve a long migration. The queue only avoids those conflicts: expected_position
// decides them. So it is kept in the leader's memory, and a new leader learns it from the renewals.
#pragma once

#include <list>
#include <map>

#include "master/membership/leader_gate.h"
#include "protocol/ddl_queue_methods.h"

namespace nyala {

/// Thread ownership: the event loop.
class DdlQueue {
 public:
  /// Registers the handler. The references must outlive this object.
  DdlQueue(EventLoop& loop, LeaderGate& gate, CatalogReplica& replica);

 private:
  struct Claim {
    pb::QueueDdlRequest request;
    MonotonicTime expiry_time;
    /// Orders the commits. 0 before the commit.
    uint64_t commit_number = 0;
    bool is_granted = false;
  };

  void queue_ddl(const pb::QueueDdlRequest& request, Reply<pb::QueueDdlResponse> reply);
  /// Returns true if the claim must wait.
  bool renew_claim(const pb::QueueDdlRequest& request);
  /// Returns true if the owner of the locks has been active recently.
  bool track_lock_use(const pb::QueueDdlRequest& request);

  EventLoop& loop_;
  CatalogReplica& replica_;
  /// In the order of arrival. At most one for each session that has begun DDL.
  std::list<Claim> claims_;
  uint64_t commit_count_ = 0;
  /// By claim, its last renewal of pb::RelationLocks, or else the first query of them.
  std::map<uint64_t, MonotonicTime> lock_use_times_;
};

}  // namespace nyala
