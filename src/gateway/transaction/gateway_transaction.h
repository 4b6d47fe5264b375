// The state of a backend's current transaction: its writes, its DDL and its snapshot.
//
// This directory depends on none of read, write, ddl and sequence, which reach each other's
// transaction state only through it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "gateway/transaction/commit.h"
#include "gateway/transaction/commit_guard.h"
#include "gateway/transaction/pending_ddl.h"
#include "gateway/transaction/write_buffer.h"

namespace nyala {

/// Defined and used by snapshot.cc.
struct SharedSnapshot;

/// Their leases end with the transaction.
struct TransactionSnapshots {
  /// Null under READ COMMITTED, and before the first query.
  std::shared_ptr<SharedSnapshot> current;
  std::vector<std::shared_ptr<SharedSnapshot>> exported;
};

/// A write statement that is executing, and so may hold rows that are not yet in the buffer.
class RunningWrite {
 public:
  /// The command `command_id` reads or writes `relation`. Raises no error.
  virtual void report_table_use(Relation relation, CommandId command_id) = 0;

 protected:
  ~RunningWrite() = default;
};

/// The buffered operations of a statement that changed no row.
struct SkippedWrites {
  uint64_t operation_count = 0;
  /// The ascending indexes of the rows that RETURNING computed for them.
  std::vector<uint64_t> result_indexes;
};

/// One per backend. PostgreSQL's transaction and savepoint callbacks reset it. The commit methods
/// require C++ mode, and the others raise no error.
class GatewayTransaction {
 public:
  explicit GatewayTransaction(PendingDdl& ddl) : ddl_(ddl) {}

  WriteBuffer& get_writes() { return writes_; }
  const PendingDdl& get_ddl() const { return ddl_; }
  TransactionSnapshots& get_snapshots() { return snapshots_; }
  bool has_changes() const { return !writes_.is_empty() || ddl_.has_changes(); }

  void add_running_write(RunningWrite& write) { running_writes_.push_back(&write); }
  void remove_running_write(RunningWrite& write) { std::erase(running_writes_, &write); }
  /// Forwards to every running write.
  void report_table_use(Relation relation, CommandId command_id);

  /// Declares that the transaction is one statement, which runs again after a conflict.
  /// `sole_write` is its plan, if nothing but that plan's own node can write.
  void begin_attempt(const PlannedStmt* sole_write);
  void end_attempts();
  bool is_retriable() const { return is_retriable_; }
  const PlannedStmt* get_sole_write() const { return sole_write_; }
  /// True if commit_statement can tell which operations of the sole write were skipped.
  bool allows_conditional_results() const;
  /// Names the row of RETURNING for the next operation with ChunkOptions::has_conditional_results.
  void add_conditional_result(uint64_t index) { conditional_result_indexes_.push_back(index); }
  /// True if the attempt's commit has failed because of a conflict, and had no DDL.
  bool has_conflict() const { return has_conflict_; }
  /// True from the cluster's commit until the end of the local transaction.
  bool is_committed() const { return guard_.is_active(); }
  /// Increases whenever some of the backend's work may have become permanent.
  uint64_t get_commit_count() const { return commit_count_; }

  /// Commits the changes of an attempt before its statement ends. Returns nothing after a
  /// conflict. In both cases the buffer is then empty.
  std::optional<SkippedWrites> commit_statement();
  /// Commits the writes and the DDL as part of PostgreSQL's commit.
  void commit_transaction();
  /// Declares that the statement continues after PostgreSQL's next commit, but only to end.
  void extend_commit_guard() { is_guard_extended_ = true; }

  /// Undoes what a subtransaction and all later ones did.
  void discard_subtransaction(SubTransactionId subtransaction_id);
  void end_transaction(bool is_committed);

 private:
  /// Returns nothing after a conflict.
  std::optional<CommitOutcomes> send_changes();

  PendingDdl& ddl_;
  WriteBuffer writes_;
  TransactionSnapshots snapshots_;
  std::vector<RunningWrite*> running_writes_;
  bool is_retriable_ = false;
  const PlannedStmt* sole_write_ = nullptr;
  std::vector<uint64_t> conditional_result_indexes_;
  /// An earlier attempt had more than kMaxReportedRowCount rows.
  bool has_too_many_results_ = false;
  bool has_conflict_ = false;
  bool has_reserved_keys_ = false;
  uint64_t commit_count_ = 0;
  CommitGuard guard_;
  bool is_guard_extended_ = false;
};

/// Creates the backend's GatewayTransaction and registers its callbacks. `ddl` must outlive them.
void install_transaction_callbacks(PendingDdl& ddl);

GatewayTransaction& get_transaction();

}  // namespace nyala
