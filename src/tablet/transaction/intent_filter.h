// Tells a read which keys a blind update has to mark. docs/internals/transactions.md has the use.
#pragma once

#include <map>

#include "common/data/row_operation.h"

namespace nyala {

/// Each set of keys is the union of their get_key_bit.
struct IntentSummary {
  /// Returns the keys whose deletion was announced at or before `snapshot` and may commit after it,
  /// and those that were recently announced for an update.
  uint64_t get_key_bits(Timestamp snapshot) const;

  uint64_t deletion_bits = 0;
  /// Of the last commit that has ended an announced deletion.
  Timestamp release_time;
  /// Of the period that ends at period_end_time, and of the one before it.
  uint64_t update_bits = 0;
  uint64_t earlier_update_bits = 0;
  Timestamp period_end_time;
};

/// The MarkIntent of a tablet's marks. It is replicated state of bounded size, and outlasts their
/// eviction.
class IntentFilter {
 public:
  /// An update stays announced for one to two periods.
  static constexpr Duration kUpdatePeriod = std::chrono::seconds(30);
  /// Beyond this many owners, the oldest one's deletions stay announced forever.
  static constexpr size_t kMaxOwnerCount = 1024;

  bool has_deletions() const { return !deletions_.empty(); }
  const IntentSummary& get_summary() const { return summary_; }
  void add_intent(const MarkRequest& request, uint64_t key_bits, Timestamp timestamp);
  /// Call it for a commit of the owner, after which none of its earlier deletions can commit.
  void release_owner(uint64_t owner_id, Timestamp commit_time);

 private:
  friend struct SavedTransactions;

  /// By owner: the timestamp of its last announcement, and the keys.
  std::map<uint64_t, std::pair<Timestamp, uint64_t>> deletions_;
  uint64_t evicted_deletion_bits_ = 0;
  IntentSummary summary_;
};

}  // namespace nyala
