// Orders a transaction's commit against statements that would have waited for its row locks.
//
// No tablet knows of uncommitted writes. So a statement marks its keys before it shows anything
// that depends on their rows, and a tablet rejects the commit of a write that precedes such a mark.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "protocol/transaction_protocol.h"
#include "tablet/transaction/intent_filter.h"

namespace nyala {

/// The keys of one OperationGroup.
struct RowMark {
  size_t get_size_bytes() const;

  uint64_t owner_id = 0;
  Timestamp timestamp;
  /// Until then, other owners wait before they mark these keys. That only avoids conflicts.
  Timestamp priority_end_time;
  /// The one that has added it. With kNone it only gives its waiting owner priority.
  MarkAction action = MarkAction::kNone;
  /// The owner has committed since, or waits for these keys itself. So no other waits for it.
  bool is_released = false;
  /// Sorted.
  std::vector<uint64_t> key_hashes;
};

/// What remains of evicted marks.
struct MarkEviction {
  /// The latest evicted mark, and the latest of another owner.
  Timestamp time;
  uint64_t owner_id = 0;
  Timestamp other_time;
  /// Until holder_end_time, no eviction rejects this owner's writes from holder_start_time on. So
  /// one of several transactions that exceed the capacity commits.
  uint64_t holder_id = 0;
  Timestamp holder_start_time;
  Timestamp holder_end_time;
};

/// True if one of the valid OperationGroups in `groups` marks its keys.
bool has_marking_group(std::string_view groups);
/// True if all of them only add or release marks, and change no row.
bool has_only_mark_groups(std::string_view groups);

/// Replicated state of bounded size. Each `groups` is a sequence of valid OperationGroups.
class RowMarks {
 public:
  /// The range of the capacity. An evicted mark covers all keys. Marks older than kMaxAge are
  /// evicted down to the minimum.
  static constexpr size_t kMaxSizeBytes = 8 << 20;
  static constexpr size_t kMinSizeBytes = 16 << 10;
  static constexpr Duration kMaxAge = std::chrono::hours(1);
  static constexpr Duration kInitialPriorityDuration = std::chrono::milliseconds(100);
  static constexpr Duration kMaxPriorityDuration = std::chrono::seconds(10);

  struct CheckResult {
    std::optional<RowRejection> rejection;
    /// The transaction's later groups need no check, because their write times do not decrease.
    bool is_final = false;
  };

  bool is_empty() const { return marks_.empty() && !eviction_.time && !intents_.has_deletions(); }
  const IntentFilter& get_intents() const { return intents_; }
  size_t get_size_bytes() const { return size_bytes_; }
  /// The next mark evicts the excess.
  void set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  /// True if a mark of another owner follows the write time of `check`, whatever its keys.
  bool has_later_mark(const MarkRequest& check) const;
  /// Rejects the first write that precedes another owner's mark of its key.
  CheckResult check_writes(std::string_view groups) const;
  /// Adds the marks of a transaction that votes at `timestamp`, and updates the priorities. Returns
  /// a rejection with kNotApplied if one of the marks must wait, or that of a probe.
  std::optional<RowRejection> record_vote(std::string_view groups, Timestamp timestamp);
  /// Applies the kRelease and kRemove of a committed transaction.
  void record_commit(std::string_view groups, Timestamp commit_time);
  void release_marks(const MarkRequest& request, Timestamp commit_time);
  void remove_expired_marks(Timestamp log_time);
  void evict_oldest_marks(uint64_t max_bytes);

 private:
  friend struct SavedTransactions;

  bool has_later_eviction(const MarkRequest& check) const;
  /// Prefers a rejection with kConflict to one with kNotApplied.
  std::optional<RowRejection> check_probes(std::string_view groups, Timestamp timestamp) const;
  void add_mark(RowMark mark);
  void evict_mark(const std::deque<RowMark>::iterator& mark);
  /// Adds `mark` and evicts others. Returns false, without adding it, if `request` must wait.
  bool add_within_capacity(RowMark mark, const MarkRequest& request);

  /// In the order of their timestamps.
  std::deque<RowMark> marks_;
  size_t size_bytes_ = 0;
  uint64_t capacity_bytes_ = kMaxSizeBytes;
  MarkEviction eviction_;
  IntentFilter intents_;
};

}  // namespace nyala
