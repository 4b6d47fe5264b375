// Stands in for a write's wait for the uncommitted writers of its rows, by making their commits
// fail. See tablet/transaction/row_marks.h.
//
// A statement in a transaction block marks its keys and then reads their rows. An autocommit
// statement shows nothing before its commit, so it marks only the writes that fail or are rolled
// back, afterwards and on the condition that their rows are unchanged.
#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <span>
#include <string>

#include "gateway/transaction/buffer/write_buffer.h"

namespace nyala {

/// Keys are encoded. Methods require C++ mode, except that the last five raise no error.
class StatementMarks {
 public:
  /// Afterwards, each earlier write of `keys` is visible to a latest read or can no longer commit.
  /// Throws a conflict if a probe finds that the transaction's own writes can no longer commit.
  void mark_keys(Oid relation_id, const TableHandle& table, std::span<const std::string> keys,
                 MarkAction action, MarkIntent intent);
  /// True if the session's last blind update of the relation needed marks, which the next one then
  /// sends without a read before them.
  bool expects_intents(Oid relation_id) const {
    return contended_relation_ids_.contains(relation_id);
  }
  void record_intents(Oid relation_id, bool has_intents);
  /// Call it if a commit may still execute, so that it releases no mark of a later transaction.
  void replace_owner() { owner_id_ = 0; }
  /// Marks the key for which a commit was rejected, without waiting. Returns false if `outcome` is
  /// kDuplicateKey and the row no longer exists.
  bool mark_rejected_key(Oid relation_id, const TableHandle& table, const std::string& key,
                         RowOutcome outcome);
  /// Returns the check for a write of `rows` that is buffered now. Unless they are `is_marked`, the
  /// transaction's first check reads a timestamp if the session has received none recently.
  MarkRequest make_check(const TableHandle& table, const ColumnBatch& rows, bool is_marked);

  /// Call it when the transaction reads stored values.
  void record_read() { checks_upserts_ |= has_unmarked_write_; }
  /// False while no read has followed an unconditional upsert. Such upserts count as executed at
  /// the commit, which omits their checks, so that they never conflict.
  bool checks_upserts() const { return checks_upserts_; }

  /// Records marks that require the `expected_outcome` of an update without assignments.
  void defer_marks(Oid relation_id, const TableHandle& table, std::span<const std::string> keys,
                   MarkAction action, RowOutcome expected_outcome, Timestamp unchanged_since);
  bool has_deferred_marks() const { return !deferred_.is_empty(); }
  /// True if the commit has marks or releases to send.
  bool needs_commit() const { return !rolled_back_ranges_.empty() || !sent_.is_empty(); }
  /// Returns false if one of their rows has changed. See commit_atomically for `attempt_duration`.
  bool send_deferred_marks(std::optional<Duration> attempt_duration);
  /// The same for those of rolled-back subtransactions, but few of them are added to `writes`.
  bool flush_rolled_back_marks(WriteBuffer& writes, std::optional<Duration> attempt_duration);

  /// Makes the commit of `writes` remove the marks of mark_keys, whose rows it checks itself. After
  /// the rollback of a subtransaction, it only ends their priority.
  void append_releases(WriteBuffer& writes);
  /// Returns the number of checks that append_releases has added.
  size_t get_release_count() const { return release_count_; }

  void record_commit(Timestamp timestamp);
  /// For a read that replaces a mark.
  void record_snapshot(Timestamp timestamp);
  void discard_subtransaction(SubTransactionId subtransaction_id);
  /// Call it before clear_marks.
  void record_transaction_end(bool is_committed);
  void clear_marks();

 private:
  WriteSpec make_spec(MarkAction action, bool can_wait);
  /// Commits marks or probes, and repeats that while they must wait. Returns false after any other
  /// rejection, or once `can_continue`, which precedes each attempt, returns false.
  bool send_marks(
      WriteBuffer& marks, std::optional<Duration> attempt_duration,
      absl::FunctionRef<bool()> can_continue = [] { return true; });
  /// Returns false if another session's mark rejects a buffered write. The marks of such a block
  /// would reject that session's retry in turn, without end. Sends nothing if that is unlikely.
  bool probe_writes();
  void enable_probes_if_idle();
  bool send_deferred_range(size_t begin_index, size_t end_index,
                           std::optional<Duration> attempt_duration);
  void copy_deferred_mark(const WriteChunk& mark, WriteBuffer& destination);

  uint64_t owner_id_ = 0;
  absl::flat_hash_set<Oid> contended_relation_ids_;
  /// The greatest timestamp that is known to be issued, and when the last one was received.
  Timestamp issued_timestamp_;
  std::chrono::steady_clock::time_point receive_time_;
  /// The next wait starts at half of it, or it would poll more often than the earlier waiters.
  uint64_t last_backoff_microseconds_ = 0;
  /// So many of the next marks follow a probe. The commit of a block resets it.
  int remaining_probe_count_ = 0;
  /// A block that continues from a savepoint is not probed again.
  bool has_failed_probe_ = false;
  /// The transaction has called make_check.
  bool has_checks_ = false;
  /// SharedState::last_mark_timestamp may precede a mark of this session.
  bool has_unpublished_marks_ = false;
  /// The commit timestamp of the transaction's first mark_keys.
  Timestamp first_mark_time_;
  size_t release_count_ = 0;
  bool has_rollback_ = false;
  bool has_unmarked_write_ = false;
  bool checks_upserts_ = false;
  /// The keys of mark_keys. This transaction's marks follow release_time_, and earlier ones do not.
  WriteBuffer sent_;
  Timestamp release_time_;
  WriteBuffer deferred_;
  /// Disjoint and ascending ranges of indexes into the checks of deferred_.
  std::vector<std::pair<size_t, size_t>> rolled_back_ranges_;
};

}  // namespace nyala
