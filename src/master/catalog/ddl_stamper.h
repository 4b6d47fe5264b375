// Fetches timestamps for DDL, and assigns pb::DdlEntry::effective_timestamp.
#pragma once

#include "master/coordinator.h"
#include "protocol/timestamp_fetcher.h"

namespace nyala {

/// Thread ownership: the event loop. The references must outlive this object.
class DdlStamper {
 public:
  DdlStamper(Environment& environment, CatalogReplica& replica, Coordinator& coordinator);

  /// Starts to stamp the entries through `position`, which must change definitions and be in force.
  /// After a failure, the next call tries again. Requires that this master leads.
  void stamp_entries(uint64_t position);
  /// Issues the timestamps of all schema changes and drops that tablets have reported. Requires
  /// that this master leads. Errors: kOutcomeUnknown.
  void issue_reported_timestamps(Duration timeout, CompletionCallback on_done);

 private:
  TimestampFetcherOptions make_fetcher_options();
  void propose_timestamp(uint64_t position, Timestamp timestamp);

  CatalogReplica& replica_;
  Coordinator& coordinator_;
  RpcClient rpc_client_;
  pb::TimestampRoute route_;
  TimestampFetcher fetcher_;
  /// Of the last call of stamp_entries, or 0 once that has ended.
  uint64_t pending_position_ = 0;
};

}  // namespace nyala
