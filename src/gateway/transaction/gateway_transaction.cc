#include "gateway/transaction/gateway_transaction.h"

#include <utility>

#include "gateway/error_bridge.h"
#include "gateway/transaction/commit.h"
#include "gateway/transaction/commit_check.h"

namespace nyala {
namespace {

GatewayTransaction* backend_transaction = nullptr;

void handle_transaction_event(XactEvent event, void*) {
  if (event == XACT_EVENT_PRE_COMMIT) {
    cpp_call([] { get_transaction().commit_changes(); });
  } else if (event == XACT_EVENT_PRE_PREPARE) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("PREPARE TRANSACTION is not supported"));
  } else if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT) {
    get_transaction().end_transaction();
  }
}

void handle_subtransaction_event(SubXactEvent event, SubTransactionId id, SubTransactionId, void*) {
  if (event == SUBXACT_EVENT_ABORT_SUB) get_transaction().discard_subtransaction(id);
}

}  // namespace

void GatewayTransaction::report_table_use(Relation relation, CommandId command_id) {
  for (RunningWrite* write : running_writes_) write->report_table_use(relation, command_id);
}

void GatewayTransaction::commit_changes() {
  check_for_conflicts(writes_);
  const bool has_writes = !writes_.get_chunks().empty();
  const bool has_ddl = ddl_.has_changes();
  if (has_ddl) ddl_.prepare_commit();
  try {
    commit_writes(writes_);
  } catch (SqlError& error) {
    if (has_ddl) error.detail += " The transaction's DDL statements were committed.";
    throw;
  }
  if (has_ddl || has_writes) ignore_cancellation();
  if (has_ddl) ddl_.finish_commit();
}

void GatewayTransaction::ignore_cancellation() {
  if (!std::exchange(is_ignoring_cancellation_, true)) HOLD_CANCEL_INTERRUPTS();
}

void GatewayTransaction::discard_subtransaction(SubTransactionId subtransaction_id) {
  ddl_.discard_subtransaction(subtransaction_id);
  writes_.discard_subtransaction(subtransaction_id);
}

void GatewayTransaction::end_transaction() {
  ddl_.discard_subtransaction(TopSubTransactionId);
  writes_.clear_writes();
  if (!std::exchange(is_ignoring_cancellation_, false)) return;
  QueryCancelPending = false;
  // An error has already reset the count.
  if (QueryCancelHoldoffCount > 0) RESUME_CANCEL_INTERRUPTS();
}

void install_transaction_callbacks(PendingDdl& ddl) {
  backend_transaction = new GatewayTransaction(ddl);
  RegisterXactCallback(handle_transaction_event, nullptr);
  RegisterSubXactCallback(handle_subtransaction_event, nullptr);
}

GatewayTransaction& get_transaction() { return *backend_transaction; }

}  // namespace nyala
