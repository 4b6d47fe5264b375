// The change consumers with which a cluster holds the snapshots of a backup between its runs.
#pragma once

#include "client/blocking_client.h"
#include "interchange/progress.h"

namespace nyala {

/// Each table has one consumer per backup. Its position is the last point, and its open batch ends
/// at the unfinished one. The masters invalidate it when a recovery may have lost writes.
class HeldHistory {
 public:
  enum class State : uint8_t {
    /// The duration or the credentials do not allow it.
    kNotHeld,
    kHeld,
    /// The consumer has also followed the table until the previous snapshot.
    kContinued,
  };

  /// `observer` learns why a table's history cannot be held.
  HeldHistory(BlockingClient& client, uint64_t backup_id, std::chrono::milliseconds duration,
              const ProgressObserver& observer);

  /// Holds `snapshot`, which the caller has leased.
  Result<State> hold_snapshot(const TableHandle& table, Timestamp previous_snapshot,
                              Timestamp snapshot);
  /// True if `snapshot` is held, and no recovery has followed it.
  Result<bool> is_snapshot_held(const TableHandle& table, Timestamp snapshot);
  /// Releases the point before `snapshot`. If that fails, the next hold_snapshot does.
  void release_previous_snapshot(const TableHandle& table, Timestamp snapshot);

 private:
  Result<State> open_batch(const TableHandle& table, Timestamp previous_snapshot,
                           Timestamp snapshot);
  /// Drops the consumers of other backups that have expired, or are too many.
  Result<void> drop_other_consumers(const TableHandle& table, Timestamp snapshot);

  BlockingClient& client_;
  const std::string consumer_name_;
  const std::chrono::milliseconds duration_;
  const ProgressObserver& observer_;
  bool has_reported_failure_ = false;
};

}  // namespace nyala
