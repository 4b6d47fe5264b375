// The client's fetches from the timestamp tablet. docs/internals/timestamps.md describes them.
#pragma once

#include <memory>

#include "client/operation.h"
#include "client/routing/server_pool.h"
#include "client/snapshot/recent_snapshots.h"

namespace nyala::client_internal {

/// Learns the voters from its first fetch, which goes through any known tablet server.
class TimestampClient {
 public:
  /// Destroying it drops the callback of its fetch.
  using PendingFetch = std::shared_ptr<void>;

  /// With `uses_shared_client`, only that is asked.
  TimestampClient(Environment& environment, Scheduler& scheduler, ClusterClock& clock,
                  ServerPool& servers, bool uses_shared_client = false);
  ~TimestampClient();

  /// Returns a timestamp at or above `min_timestamp`, and above every commit and snapshot that any
  /// client saw before this call. It also confirms the gateway's generation. `on_result` never runs
  /// inside this call. Errors: kTimedOut, kStaleCatalog.
  [[nodiscard]] PendingFetch fetch_snapshot(Timestamp min_timestamp, Duration timeout,
                                            Callback<IssuedTimestamp> on_result);
  /// Returns WriteRequest::issued for the writes that began before this call. If that takes long,
  /// it is empty, and their leaders fetch instead.
  [[nodiscard]] PendingFetch fetch_for_writes(
      std::move_only_function<void(const IssuedTimestamp&)> on_result,
      Timestamp min_timestamp = {});
  /// Returns the response to kSharedFetchMethod.
  [[nodiscard]] PendingFetch fetch_for_client(Timestamp min_timestamp, Duration timeout,
                                              Callback<SharedBytes> on_result);
  /// Makes the next fetch ask the voters not to follow the time. See protocol/deferred_issue.h.
  void hold_time();
  /// Makes the next fetch use a proxy, because the timestamp tablet has been replaced.
  void forget_voters();
  /// Has the results of fetch_snapshot.
  RecentSnapshots& get_recent_snapshots();

 private:
  /// Keeps protobuf out of this header.
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace nyala::client_internal
