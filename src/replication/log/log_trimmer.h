// Keeps the shared WAL bounded.
#pragma once

#include <map>
#include <memory>

#include "replication/hosted_replica.h"

namespace nyala {

/// Ordered, so that iteration is deterministic.
using ReplicaMap = std::map<TabletId, std::unique_ptr<HostedReplica>>;

/// Releases the oldest segment when the WAL is too large or too old: it asks the replicas that pin
/// the segment to flush, moves the entries that are still needed to a spill file, and appends the
/// replica records and the clock upper bound again. Thread ownership: the event loop.
class LogTrimmer {
 public:
  LogTrimmer(HostContext& context, const ReplicaMap& replicas);

  void handle_tick();

 private:
  void trim_log();
  bool is_trimming_due() const;
  /// Returns true if a flush would release entries in [begin, end).
  bool request_flushes(WalPosition begin, WalPosition end, bool is_paced);
  /// Returns true if the oldest segment was released within the call.
  bool trim_oldest_segment();
  void release_oldest_segment();
  void trim_spill_files();
  uint64_t get_segment_bytes() const;
  uint64_t get_spill_bytes() const;
  /// Lagging and copying replicas get a bounded amount of spilled log.
  bool are_anchors_honored() const;

  HostContext& context_;
  const ReplicaMap& replicas_;
  bool is_spilling_ = false;
  /// For which the oldest segment has waited for flushes.
  size_t waiting_tick_count_ = 0;
  /// Grows by the number of replicas per tick. A paced request costs the ticks of a round.
  size_t flush_credit_ = 0;
  /// Paced requests take turns by ID, so that a stuck replica does not get them all.
  TabletId last_requested_id_;
  prometheus::Gauge& wal_bytes_;
  prometheus::Gauge& spill_bytes_;
};

}  // namespace nyala
