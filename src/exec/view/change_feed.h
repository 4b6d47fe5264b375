// The changes of a set of tablets, read from storage once for all views of that set.
#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "common/data/expression.h"
#include "exec/versioned_rows.h"

namespace nyala::exec {

/// Tablets of one table at one snapshot.
struct TabletSetSnapshot {
  std::span<VersionedRows* const> tablets;
  uint32_t schema_version = 0;
  Timestamp timestamp;
};

/// A sequence of *steps*, each of which leads from the snapshot of one scan to that of the next.
/// The snapshots need not ascend. Every call must name the same tablets and schema version.
/// Thread-safe.
class ChangeFeed {
 public:
  using StepList = std::vector<std::shared_ptr<const RowChanges>>;
  /// One view's position. The feed keeps the later steps until it is destroyed or has expired.
  struct Subscription;

  /// A snapshot may precede the latest one so far by this much. An older one would have its changes
  /// read twice for each of its scans.
  static constexpr Duration kMaxSnapshotLag = std::chrono::milliseconds(100);

  explicit ChangeFeed(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  /// Returns a position at `snapshot`, or null if that is too old. Its steps have `columns`, which
  /// are kColumn expressions. It expires once it is more than max_row_count row versions behind.
  std::shared_ptr<Subscription> add_subscription(const TabletSetSnapshot& snapshot,
                                                 std::span<const Expression> columns,
                                                 uint64_t max_row_count);
  /// Moves `subscription` to `snapshot`, and returns the steps in between. Returns nothing, and has
  /// no effect, if the snapshot is too old. After an error, the subscription has expired.
  Result<std::optional<StepList>> read_steps(const TabletSetSnapshot& snapshot,
                                             Subscription& subscription);
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Step {
    std::shared_ptr<const RowChanges> changes;
    /// The row versions of this step and all earlier ones.
    uint64_t end_position = 0;
    size_t size_bytes = 0;
  };

  // These require mutex_.
  bool is_too_old(Timestamp timestamp) const;
  /// Adds a step unless no row has changed. After an error, every subscription has expired.
  Result<void> advance_to(const TabletSetSnapshot& snapshot);
  /// Forgets the subscriptions that have ended or are too far behind, and the steps that none
  /// needs.
  void trim_steps();
  void reset_next_step();

  const size_t limit_bytes_;
  std::atomic<size_t> size_bytes_ = 0;
  /// Held while storage is read, since every other caller needs the same changes.
  std::mutex mutex_;
  /// The snapshot after the last step, and the latest one so far.
  Timestamp timestamp_;
  Timestamp max_timestamp_;
  uint64_t end_position_ = 0;
  std::deque<Step> steps_;
  std::vector<std::weak_ptr<Subscription>> subscriptions_;
  /// Has no rows between calls, and the columns of all subscriptions.
  RowChanges next_step_;
};

}  // namespace nyala::exec
