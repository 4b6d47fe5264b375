// The state of a backend's current transaction: its writes, its DDL and its snapshot.
//
// This directory depends on none of read, write, ddl and sequence, which reach each other's
// transaction state only through it.
#pragma once

#include <memory>
#include <vector>

#include "gateway/transaction/pending_ddl.h"
#include "gateway/transaction/write_buffer.h"

namespace nyala {

/// A write statement that is executing, and so may hold rows that are not yet in the buffer.
class RunningWrite {
 public:
  /// The command `command_id` reads or writes `relation`. Raises no error.
  virtual void report_table_use(Relation relation, CommandId command_id) = 0;

 protected:
  ~RunningWrite() = default;
};

/// One per backend. PostgreSQL's transaction and savepoint callbacks reset it. Only commit_changes
/// raises errors.
class GatewayTransaction {
 public:
  explicit GatewayTransaction(PendingDdl& ddl) : ddl_(ddl) {}

  WriteBuffer& get_writes() { return writes_; }
  const PendingDdl& get_ddl() const { return ddl_; }

  void add_running_write(RunningWrite& write) { running_writes_.push_back(&write); }
  void remove_running_write(RunningWrite& write) { std::erase(running_writes_, &write); }
  /// Forwards to every running write.
  void report_table_use(Relation relation, CommandId command_id);

  /// Commits the writes and the DDL in the cluster. Requires C++ mode.
  void commit_changes();
  /// Ignores cancellation and statement_timeout until the transaction ends. Call it once the
  /// cluster has all of the transaction's changes, when such an error would imply a rollback.
  void ignore_cancellation();

  /// Undoes what a subtransaction and all later ones did.
  void discard_subtransaction(SubTransactionId subtransaction_id);
  void end_transaction();

 private:
  PendingDdl& ddl_;
  WriteBuffer writes_;
  std::vector<RunningWrite*> running_writes_;
  bool is_ignoring_cancellation_ = false;
};

/// Creates the backend's GatewayTransaction and registers its callbacks. `ddl` must outlive them.
void install_transaction_callbacks(PendingDdl& ddl);

GatewayTransaction& get_transaction();

}  // namespace nyala
