#include "gateway/transaction.h"

#include <utility>

#include "gateway/ddl/ddl_transaction.h"
#include "gateway/error_bridge.h"
#include "gateway/write/commit.h"
#include "gateway/write/commit_check.h"

namespace nyala {
namespace {

bool is_ignoring_cancellation = false;

void commit_transaction() {
  WriteBuffer& buffer = get_write_buffer();
  check_for_conflicts(buffer);
  const bool has_writes = !buffer.get_chunks().empty();
  const bool has_committed_ddl = commit_ddl();
  try {
    commit_writes(buffer);
  } catch (SqlError& error) {
    if (has_committed_ddl) error.detail += " The transaction's DDL statements were committed.";
    throw;
  }
  if (has_committed_ddl || has_writes) ignore_cancellation();
}

void restore_cancellation() {
  if (!std::exchange(is_ignoring_cancellation, false)) return;
  QueryCancelPending = false;
  // An error has already reset the count.
  if (QueryCancelHoldoffCount > 0) RESUME_CANCEL_INTERRUPTS();
}

void handle_transaction_event(XactEvent event, void*) {
  if (event == XACT_EVENT_PRE_COMMIT) {
    cpp_call(commit_transaction);
  } else if (event == XACT_EVENT_PRE_PREPARE) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("PREPARE TRANSACTION is not supported"));
  } else if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT) {
    discard_ddl(TopSubTransactionId);
    get_write_buffer().clear_writes();
    restore_cancellation();
  }
}

void handle_subtransaction_event(SubXactEvent event, SubTransactionId id, SubTransactionId, void*) {
  if (event != SUBXACT_EVENT_ABORT_SUB) return;
  discard_ddl(id);
  get_write_buffer().discard_subtransaction(id);
}

}  // namespace

void ignore_cancellation() {
  if (!std::exchange(is_ignoring_cancellation, true)) HOLD_CANCEL_INTERRUPTS();
}

void install_transaction_callbacks() {
  RegisterXactCallback(handle_transaction_event, nullptr);
  RegisterSubXactCallback(handle_subtransaction_event, nullptr);
}

}  // namespace nyala
