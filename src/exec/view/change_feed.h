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
#include "exec/view/row_list_cursor.h"

namespace nyala::exec {

/// Tablets of one table at one snapshot.
struct TabletSetSnapshot {
  std::span<VersionedRows* const> tablets;
  uint32_t schema_version = 0;
  Timestamp timestamp;
};

/// A sequence of *steps* between the ascending snapshots of scans. A scan of an earlier snapshot
/// reverts steps. If that snapshot lies inside one, the scan reads a *branch* from the step's start
/// to it, which its view's next scan reverts. Every call must name the same tablets and schema
/// version. Thread-safe, but the calls for one subscription must not overlap.
class ChangeFeed {
 public:
  struct DirectedStep {
    LabeledBatch get_added_rows() const {
      return {changes->columns, is_reverted ? &changes->removed_rows : &changes->added_rows};
    }
    LabeledBatch get_removed_rows() const {
      return {changes->columns, is_reverted ? &changes->added_rows : &changes->removed_rows};
    }

    std::shared_ptr<const RowChanges> changes;
    bool is_reverted = false;
  };
  using StepList = std::vector<DirectedStep>;
  /// One view's position. The feed keeps the later steps until it is destroyed or has expired.
  struct Subscription;

  /// A snapshot may precede the latest one of its view by this much. A view would apply the changes
  /// of an older one twice for each of its scans.
  static constexpr Duration kMaxSnapshotLag = std::chrono::milliseconds(250);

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
  /// The size of the subscription's branch, which get_size_bytes omits.
  static size_t get_branch_bytes(const Subscription& subscription);

 private:
  struct Step {
    std::shared_ptr<const RowChanges> changes;
    /// No row is written between the end of one step and the start of the next.
    Timestamp start_timestamp;
    Timestamp end_timestamp;
    /// Counts this step, the earlier ones, and their row versions.
    uint64_t end_position = 0;
    size_t size_bytes = 0;
  };

  // These require mutex_.
  bool is_too_old(Timestamp timestamp) const;
  /// Adds a step unless no row was written. After an error, every subscription has expired.
  Result<void> advance_to(const TabletSetSnapshot& snapshot);
  /// Forgets the subscriptions that have ended or are too far behind, and the steps that none
  /// needs.
  void trim_steps();
  /// Appends the steps from one position to another.
  void list_steps(uint64_t origin, uint64_t target, StepList& steps) const;
  void reset_next_step();

  const size_t limit_bytes_;
  std::atomic<size_t> size_bytes_ = 0;
  /// Held while storage is read, since every other caller needs the same changes.
  std::mutex mutex_;
  /// The snapshots that the steps cover.
  Timestamp min_timestamp_;
  Timestamp max_timestamp_;
  uint64_t first_position_ = 0;
  uint64_t end_position_ = 0;
  std::deque<Step> steps_;
  std::vector<std::weak_ptr<Subscription>> subscriptions_;
  /// Has no rows between calls, and the columns of all subscriptions.
  RowChanges next_step_;
};

}  // namespace nyala::exec
