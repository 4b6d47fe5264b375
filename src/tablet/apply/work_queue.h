// The work that a tablet has logged but not executed, and the order in which it executes.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "tablet/transaction/transaction_body.h"

namespace nyala {

/// A native write, a transaction, or only a reservation of keys.
struct Work {
  /// Zero for a native write.
  TransactionId id;
  /// Of two that need the same key, the one with the lower age goes first.
  Timestamp age;
  /// Of a native write: its log entry and its uncompressed payload.
  LogIndex write_index;
  SharedBytes write_command;
  /// Of a native write: those of the leading rows that earlier slices have applied.
  RowOutcomes write_outcomes;
  /// Of a reservation, and of the prepare that inherits its interval: an encoded ReadWriteSet.
  SharedBytes reserved_keys;
  TransactionBody body;
  /// The body's checks still have to pass.
  bool needs_verification = false;
  /// For these four, see TransactionHeader.
  bool locks_all_keys = false;
  std::optional<Timestamp> applied_catalog_time;
  std::map<TableId, uint32_t> min_write_versions;
  Timestamp min_commit_time;
  /// Of a committed transaction with several tablets: the timestamp of its dry run. Of parked work:
  /// that of its log entry, if a prepared transaction then had commuting keys.
  Timestamp prepare_time;
  /// Computed when it is first needed, which a stream of unchecked rows never does.
  mutable std::shared_ptr<const ReadWriteSet> read_write_set;

  const ReadWriteSet& get_read_write_set() const;
  bool has_checked_keys() const;
  bool has_commuting_keys() const;
  size_t get_memory_bytes() const;
};

/// Returns the work of a prepare or an execution, with an empty body.
Work make_transaction_work(const TransactionHeader& header);
bool checks_key_of(const Work& checker, const Work& other);
/// True if `other` is younger than `reservation`, and needs one of its checked keys.
bool reserves_key_of(const Work& reservation, const Work& other);

/// A function of the log alone. Work executes in the order of its final timestamp, which for a
/// prepared transaction is unknown but at least that of its prepare entry, and its
/// min_commit_time.
///
/// The checked keys of prepared transactions and reservations are locked. Work of one tablet that
/// needs a locked key is *parked*, and takes the timestamp of the entry that releases the key. A
/// shared key locks out only the work of one tablet that was logged after the vote, which has
/// therefore not counted it. See increment_bounds.h.
class WorkQueue {
 public:
  /// The transaction's ID orders equal timestamps alike on all tablets. It is zero for the work of
  /// one tablet, which keeps its order of insertion.
  using Position = std::pair<Timestamp, TransactionId>;
  using OrderedWork = std::multimap<Position, Work>;

  /// True if a write can execute at once.
  bool is_empty() const {
    return prepared_.empty() && ordered_.empty() && reservations_.empty() && parked_.empty();
  }
  /// Returns the timestamp of the first undecided prepare entry, or kMaxTimestamp.
  Timestamp get_first_undecided_time() const;
  bool has_undecided_ddl() const;
  /// Returns the least age of the reservations with locks_all_keys, or kMaxTimestamp.
  Timestamp get_ddl_reservation_age() const;
  /// Returns the lowest timestamp at which prepared or ordered work can execute, or kMaxTimestamp.
  Timestamp get_first_unexecuted_time() const;
  /// The same for the timestamps at which such work judges the expiry of tombstones.
  Timestamp get_first_decision_time() const;
  size_t get_memory_bytes() const { return memory_bytes_; }

  /// True if `work` cannot be prepared now: a lock or an older reservation excludes it, other
  /// work may change a key that it checks, or older parked work needs such a key.
  bool has_conflict(const Work& work) const;
  /// Returns the number of older reservations that exclude `work`, or UINT8_MAX if there are more.
  uint8_t count_preceding_reservations(const Work& work) const;

  void add_local_work(Timestamp timestamp, Work work);
  void add_prepared_work(Timestamp prepare_time, Work work);
  Work take_prepared_work(Timestamp prepare_time);
  void add_committed_work(Timestamp commit_time, Work work);
  /// Replaces the reservation of the same coordinator.
  const Work& add_reservation(Work work);
  void remove_reservation(ClientId coordinator_id);
  /// Call it after an entry that may have released keys.
  void resume_parked_work(Timestamp timestamp);

  /// Returns the first work, unless an undecided transaction may precede it.
  OrderedWork::value_type* find_executable_work();
  const OrderedWork::value_type* find_executable_work() const {
    return has_executable_work() ? &*ordered_.begin() : nullptr;
  }
  bool has_executable_work() const;
  /// Requires has_executable_work().
  Work take_executable_work();

  const std::map<Timestamp, Work>& get_prepared_work() const { return prepared_; }
  const std::map<ClientId, Work>& get_reservations() const { return reservations_; }
  const std::list<Work>& get_parked_work() const { return parked_; }
  /// Returns the hashes of the keys that `work`, which has no conflict, would share with other work
  /// if it were prepared, and that it or a prepared transaction checks.
  absl::flat_hash_set<uint64_t> find_shared_keys(const Work& work) const;
  /// Calls `visit` with each Work.
  void visit_work(const std::function<void(const Work&)>& visit) const;

 private:
  friend struct SavedTransactions;

  bool is_locked_out(const Work& work) const;
  /// Returns the lowest commit timestamp that prepared work can get, or `limit` if that is lower.
  Timestamp find_min_commit_time(Timestamp limit) const;

  std::map<Timestamp, Work> prepared_;
  OrderedWork ordered_;
  std::list<Work> parked_;
  std::map<ClientId, Work> reservations_;
  size_t memory_bytes_ = 0;
};

}  // namespace nyala
