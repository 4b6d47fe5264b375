#include "gateway/transaction/gateway_transaction.h"

#include <utility>

#include "gateway/error_bridge.h"
#include "gateway/local_features.h"
#include "gateway/transaction/commit.h"
#include "gateway/transaction/per_row_commit.h"
#include "gateway/transaction/write_errors.h"

extern "C" {
#include <commands/tablecmds.h>
#include <mb/pg_wchar.h>
}

namespace nyala {
namespace {

GatewayTransaction* backend_transaction = nullptr;

void handle_transaction_event(XactEvent event, void*) {
  if (event == XACT_EVENT_PRE_COMMIT) {
    cpp_call([] { get_transaction().commit_transaction(); });
  } else if (event == XACT_EVENT_PRE_PREPARE) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("PREPARE TRANSACTION is not supported"));
  } else if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT) {
    get_transaction().end_transaction(event == XACT_EVENT_COMMIT);
  }
}

void handle_subtransaction_event(SubXactEvent event, SubTransactionId id, SubTransactionId, void*) {
  if (event == SUBXACT_EVENT_ABORT_SUB) get_transaction().discard_subtransaction(id);
}

}  // namespace

void GatewayTransaction::report_table_use(Relation relation, CommandId command_id) {
  for (RunningWrite* write : running_writes_) write->report_table_use(relation, command_id);
}

void GatewayTransaction::begin_attempt(const PlannedStmt* sole_write) {
  is_retriable_ = true;
  sole_write_ = sole_write;
  has_conflict_ = false;
  conditional_result_indexes_.clear();
}

// A skipped row must not fail the conversion to the client's encoding.
bool GatewayTransaction::allows_conditional_results() const {
  return is_atomic_commit_enabled() && !has_too_many_results_ &&
         pg_get_client_encoding() == GetDatabaseEncoding();
}

void GatewayTransaction::end_attempts() {
  is_retriable_ = false;
  sole_write_ = nullptr;
  has_too_many_results_ = false;
  conditional_result_indexes_ = std::vector<uint64_t>();
  if (std::exchange(has_reserved_keys_, false)) release_reserved_keys();
}

std::optional<CommitOutcomes> GatewayTransaction::send_changes() {
  pg_call([] {
    CHECK_FOR_INTERRUPTS();
    check_notification_queue();
  });
  const bool has_ddl = ddl_.has_changes();
  if (!is_atomic_commit_enabled() && !has_ddl && can_commit_per_row(writes_)) {
    ++commit_count_;
    return CommitOutcomes{commit_per_row(writes_)};
  }
  DdlCommit ddl = has_ddl ? ddl_.prepare_commit() : DdlCommit{};
  if (!ddl.decide_in_catalog && writes_.is_empty()) return CommitOutcomes{};
  const bool can_retry = is_retriable_ && !has_ddl;
  std::optional<CommitOutcomes> outcomes = commit_atomically(writes_, std::move(ddl), can_retry);
  has_conflict_ = has_reserved_keys_ = can_retry && !outcomes;
  return outcomes;
}

std::optional<SkippedWrites> GatewayTransaction::commit_statement() {
  const bool has_ddl = ddl_.has_changes();
  if (has_ddl && sole_write_ != nullptr) throw make_nested_write_error();
  if (!has_changes()) return SkippedWrites{};
  if (!conditional_result_indexes_.empty() && writes_.get_row_count() > kMaxReportedRowCount) {
    has_too_many_results_ = true;
    writes_.clear_writes();
    return std::nullopt;
  }
  const uint64_t operation_count = writes_.get_operation_count();
  const std::optional<CommitOutcomes> outcomes = send_changes();
  writes_.clear_writes();
  if (!outcomes) return std::nullopt;
  ++commit_count_;
  if (has_ddl) {
    guard_.guard_local_commit();
    ddl_.finish_commit();
  }
  guard_.guard_statement();
  SkippedWrites skipped{operation_count - outcomes->applied_count};
  for (size_t index = 0; index < conditional_result_indexes_.size(); ++index) {
    if (!outcomes->is_applied[index]) {
      skipped.result_indexes.push_back(conditional_result_indexes_[index]);
    }
  }
  return skipped;
}

void GatewayTransaction::commit_transaction() {
  if (!has_changes()) {
    if (guard_.is_active()) guard_.guard_local_commit();
    return;
  }
  // PostgreSQL runs these after this callback, when their errors could no longer undo the writes.
  pg_call([] { PreCommit_on_commit_actions(); });
  const bool has_ddl = ddl_.has_changes();
  if (!send_changes()) throw make_conflict_error();
  ++commit_count_;
  guard_.guard_local_commit();
  if (has_ddl) ddl_.finish_commit();
}

void GatewayTransaction::discard_subtransaction(SubTransactionId subtransaction_id) {
  // They may have a column that the rollback removes.
  if (ddl_.has_changes()) writes_.get_row_images().discard_images(0);
  ddl_.discard_subtransaction(subtransaction_id);
  writes_.discard_subtransaction(subtransaction_id);
}

void GatewayTransaction::end_transaction(bool is_committed) {
  ddl_.discard_subtransaction(TopSubTransactionId);
  writes_.clear_writes();
  snapshots_ = {};
  commit_count_ += is_committed;
  is_retriable_ = false;
  if (std::exchange(is_guard_extended_, false) && is_committed) {
    guard_.guard_statement();
  } else {
    guard_.release_guard();
  }
}

void install_transaction_callbacks(PendingDdl& ddl) {
  backend_transaction = new GatewayTransaction(ddl);
  RegisterXactCallback(handle_transaction_event, nullptr);
  RegisterSubXactCallback(handle_subtransaction_event, nullptr);
}

GatewayTransaction& get_transaction() { return *backend_transaction; }

}  // namespace nyala
