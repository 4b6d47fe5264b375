// The state of a backend's current transaction: its writes, its DDL and its snapshot.
//
// This directory depends on none of read, write, ddl and sequence, which reach each other's
// transaction state only through it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "gateway/transaction/buffer/write_buffer.h"
#include "gateway/transaction/commit_guard.h"
#include "gateway/transaction/pending_ddl.h"
#include "gateway/transaction/returned_row.h"
#include "gateway/transaction/rolled_back_writes.h"
#include "gateway/transaction/row_locks.h"
#include "gateway/transaction/statement_marks.h"
#include "gateway/transaction/table_reservation.h"

namespace nyala {

/// Defined and used by snapshot.cc.
struct SharedSnapshot;

/// Their leases end with the transaction.
struct TransactionSnapshots {
  /// Null under READ COMMITTED, and before the first query.
  std::shared_ptr<SharedSnapshot> current;
  std::vector<std::shared_ptr<SharedSnapshot>> exported;
};

/// A scan of stored rows.
struct StoredRead {
  Oid relation_id = InvalidOid;
  const EState* statement = nullptr;
  Timestamp timestamp;
  std::span<const ColumnId> columns;
};

/// A write statement that is executing, and so may hold rows that are not yet in the buffer.
class RunningWrite {
 public:
  /// The command `command_id` is about to read or write `relation`. Requires C++ mode.
  virtual void report_table_use(Relation relation, CommandId command_id) = 0;
  /// Raises no error.
  virtual void report_read(const StoredRead& read) = 0;

 protected:
  ~RunningWrite() = default;
};

/// One per backend. PostgreSQL's transaction and savepoint callbacks reset it. The commit and
/// report methods require C++ mode, and the others raise no error.
class GatewayTransaction {
 public:
  explicit GatewayTransaction(PendingDdl& ddl) : ddl_(ddl) {}

  WriteBuffer& get_writes() { return writes_; }
  RowLocks& get_row_locks() { return row_locks_; }
  StatementMarks& get_marks() { return marks_; }
  TableReservation& get_reservation() { return reservation_; }
  ReturnedRow& get_returned_row() { return returned_row_; }
  PendingDdl& get_ddl() const { return ddl_; }
  TransactionSnapshots& get_snapshots() { return snapshots_; }
  bool has_changes() const {
    return !writes_.is_empty() || ddl_.has_changes() || must_retry_ || !rolled_back_.is_empty() ||
           marks_.needs_commit() || has_deferred_writes_;
  }
  /// Finished statements have rows that are not in the buffer yet. The rollback of the current
  /// subtransaction discards them.
  void set_has_deferred_writes(bool has_writes) {
    has_deferred_writes_ = has_writes;
    deferring_subtransaction_id_ = GetCurrentSubTransactionId();
  }
  bool has_deferred_writes() const { return has_deferred_writes_; }

  void add_running_write(RunningWrite& write) { running_writes_.push_back(&write); }
  void remove_running_write(RunningWrite& write) { std::erase(running_writes_, &write); }
  /// Forwards to every running write.
  void report_table_use(Relation relation, CommandId command_id);

  /// The same for a scan. `is_checked` means that the commit checks all of its rows.
  void report_read(const StoredRead& read, bool is_checked);
  /// Records that a statement has read rows in order to write them. See RowRequest::reveals_values.
  void report_write_read(Timestamp timestamp, bool reveals_values);
  /// Counts the backend's reads that have revealed more than whether written rows exist.
  uint64_t get_value_read_count() const { return value_read_count_; }

  /// Declares that the transaction is one statement, which runs again after a conflict.
  /// `single_write` is its plan, if nothing but that plan's own node can write.
  void begin_attempt(const PlannedStmt* single_write);
  void end_attempts();
  /// Makes the commit of the attempt a conflict, whatever is rolled back before it. After a
  /// procedure's ROLLBACK, that is the commit of its next transaction.
  void require_retry() { must_retry_ = true; }
  /// The same, and the commit reserves `key` for the next attempt. Requires C++ mode.
  void require_retry(Relation relation, std::string_view key);
  bool has_reserved_tables() const { return !reservation_.is_empty(); }
  /// Ends the TableReservation before a commit that neither needs nor ends it.
  void release_tables();
  bool must_retry() const { return must_retry_; }
  bool is_retriable() const { return is_retriable_; }
  const PlannedStmt* get_single_write() const { return single_write_; }
  /// True if the attempt's commit has failed because of a conflict.
  bool has_conflict() const { return has_conflict_; }
  /// True from the cluster's commit until the end of the local transaction.
  bool is_committed() const { return guard_.is_active(); }

  /// True if others have written rows that PostgreSQL would have locked for the first
  /// `operation_count` operations. The transaction's reads may then disagree with each other. An
  /// attempt reserves those keys. Requires C++ mode.
  bool detect_concurrent_writes(OperationIndex operation_count);
  /// True if concurrent writes would make the commit fail now. Requires C++ mode.
  bool predict_conflict();
  /// Marks the rows of an attempt that is about to report an error. Returns false if one has
  /// changed since it was read, and reserves its key. Requires C++ mode.
  bool mark_failed_writes();

  /// Commits the writes of an attempt before its statement ends. Returns the number of operations
  /// that changed no row, or nothing after a conflict. In both cases the buffer is then empty.
  std::optional<uint64_t> commit_statement();
  /// Commits the writes and the DDL as part of PostgreSQL's commit.
  void commit_transaction();
  /// The same for a transaction that has only operations without predictions. Returns their
  /// outcomes, or nothing if one was rejected. In both cases the buffer is then empty, and
  /// commit_transaction must follow.
  std::optional<std::vector<RowOutcome>> commit_blind_writes();
  /// Declares that the statement continues after PostgreSQL's next commit, but only to end.
  void extend_commit_guard() { is_guard_extended_ = true; }

  /// Undoes what a subtransaction and all later ones did.
  void discard_subtransaction(SubTransactionId subtransaction_id);
  void end_transaction(bool is_committed);

 private:
  void reserve_conflicting_keys();
  /// Releases the tables that the subtransaction has reserved, and the keys of a last attempt.
  void release_abandoned_keys(SubTransactionId subtransaction_id);
  /// Returns nothing unless the transaction is retriable.
  std::optional<Duration> get_attempt_duration() const;
  /// Returns the number of operations that changed a row, or nothing after a conflict.
  std::optional<uint64_t> send_changes();
  /// The same, but a stale plan of a retriable statement counts as a conflict.
  std::optional<uint64_t> try_send_changes();

  PendingDdl& ddl_;
  WriteBuffer writes_;
  RowLocks row_locks_{writes_};
  RolledBackWrites rolled_back_{writes_};
  StatementMarks marks_;
  ReturnedRow returned_row_;
  uint64_t value_read_count_ = 0;
  TransactionSnapshots snapshots_;
  std::vector<RunningWrite*> running_writes_;
  /// From begin_attempt to end_attempts, also if a procedure ends transactions in between.
  bool is_attempt_running_ = false;
  bool is_retriable_ = false;
  std::chrono::steady_clock::time_point attempt_start_time_;
  const PlannedStmt* single_write_ = nullptr;
  bool has_deferred_writes_ = false;
  SubTransactionId deferring_subtransaction_id_ = InvalidSubTransactionId;
  bool has_conflict_ = false;
  bool must_retry_ = false;
  /// A failing check for each key of require_retry.
  WriteBuffer conflicts_;
  bool has_reserved_keys_ = false;
  TableReservation reservation_;
  CommitGuard guard_;
  bool is_guard_extended_ = false;
};

/// Creates the backend's GatewayTransaction. `ddl` must outlive it.
void create_gateway_transaction(PendingDdl& ddl);

GatewayTransaction& get_transaction();

}  // namespace nyala
