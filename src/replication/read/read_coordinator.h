// Spreads a read request over the replicas that it names, and completes it.
#pragma once

#include <list>

#include "replication/hosted_replica.h"

namespace nyala {

/// Implements the read methods of ReplicaHost. Thread ownership: the event loop.
class ReadCoordinator {
 public:
  /// `find_replica` returns null unless the replica is running.
  ReadCoordinator(HostContext& context, std::function<HostedReplica*(TabletId)> find_replica);

  void confirm_leadership(std::span<const TabletId> tablet_ids, Duration timeout,
                          ReadCallback on_done);
  void wait_until_safe(std::span<const TabletId> tablet_ids, Timestamp timestamp, Duration timeout,
                       ReadCallback on_done);
  std::vector<TabletRejection> renew_closed_timestamp_limits(std::span<const TabletId> tablet_ids);
  Result<void> check_client_timestamp(Timestamp timestamp) const;

  /// True while a read that started at or before `tick` may refer to its replicas.
  bool has_reads_through(uint64_t tick) const {
    return !pending_reads_.empty() && pending_reads_.front().start_tick <= tick;
  }

 private:
  struct PendingRead {
    ReadRequest request;
    std::vector<HostedReplica*> replicas;
    /// HostedReplica::get_start_count of each replica, when the read began.
    std::vector<uint64_t> start_counts;
    TimerId timer;
    uint64_t start_tick = 0;
  };

  /// Looks the replicas up, and rejects the tablets that have none.
  PendingRead prepare_read(std::span<const TabletId> tablet_ids) const;
  /// Returns the clock, which it advances only if this server leads one of `replicas`.
  Timestamp choose_timestamp(std::span<HostedReplica* const> replicas);
  void start_read(PendingRead read, Duration timeout, ReadCallback on_done);
  /// Returns the grant, with the replicas that have stopped meanwhile rejected.
  static ReadGrant finish_grant(PendingRead& read);
  void complete_read(Result<ReadGrant> result, ReadCallback on_done);

  HostContext& context_;
  const std::function<HostedReplica*(TabletId)> find_replica_;
  std::list<PendingRead> pending_reads_;
};

}  // namespace nyala
