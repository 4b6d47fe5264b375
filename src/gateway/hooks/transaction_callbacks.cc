// The callbacks for the end of a transaction, and for the start and end of a subtransaction.
#include "gateway/catalog/catalog_check.h"
#include "gateway/catalog/catalog_use.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/remote_locks.h"
#include "gateway/hooks/hooks.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/error_classification.h"
#include "gateway/transaction/borrowed_snapshots.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/write/pipeline/pipelined_writes.h"
#include "gateway/write/retry/client_protocol.h"

namespace nyala {
namespace {

void dispatch_pre_commit() {
  commit_pipelined_writes();
  // Decides how the client receives an error of the next step.
  record_commit_start();
  cpp_call([] { get_transaction().commit_transaction(); });
  // PostgreSQL warns about snapshots that are still registered after this event.
  cpp_call(release_borrowed_snapshots);
}

/// No step may raise an error.
void dispatch_transaction_end(bool is_committed) {
  if (!is_committed) crash_with_remote_locks();
  // Its wait for the masters runs last, because call_after_commit reverses the order.
  if (is_committed) stamp_own_ddl();
  // These three pass on what outlives the transaction.
  if (is_committed) publish_own_catalog_commit();
  remove_revoked_functions();
  end_statement_check();
  // These two release what the cluster and PostgreSQL hold for it.
  get_transaction().end_transaction(is_committed);
  cpp_call(release_borrowed_snapshots);
  get_transaction_context() = {};
}

void dispatch_transaction_event(XactEvent event, void*) {
  switch (event) {
    case XACT_EVENT_PRE_COMMIT:
      return dispatch_pre_commit();
    case XACT_EVENT_COMMIT:
    case XACT_EVENT_ABORT:
      return dispatch_transaction_end(event == XACT_EVENT_COMMIT);
    case XACT_EVENT_PRE_PREPARE:
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("PREPARE TRANSACTION is not supported"));
    default:
      // A parallel worker neither reads nor writes Nyala tables, but can call SQL functions.
      return cpp_call(release_borrowed_snapshots);
  }
}

void dispatch_subtransaction_event(SubXactEvent event, SubTransactionId id, SubTransactionId,
                                   void*) {
  if (event == SUBXACT_EVENT_START_SUB) observe_subtransaction_errors();
  if (event == SUBXACT_EVENT_ABORT_SUB) get_transaction().discard_subtransaction(id);
}

}  // namespace

void install_transaction_callbacks() {
  RegisterXactCallback(dispatch_transaction_event, nullptr);
  RegisterSubXactCallback(dispatch_subtransaction_event, nullptr);
}

}  // namespace nyala
