#include "gateway/write/statement_restart.h"

#include "gateway/backend_client.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/write/held_output.h"

extern "C" {
#include <commands/portalcmds.h>
#include <executor/tstoreReceiver.h>
#include <tcop/pquery.h>
#include <tcop/tcopprot.h>
#include <tcop/utility.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

uint64_t get_removal_count() {
  return cpp_call(
      [] { return get_backend_client().get_async_client().get_statistics().tablet_removal_count; });
}

bool is_caused_by_ddl(const ErrorData& error, uint64_t initial_removal_count) {
  // A procedural language raises any SQLSTATE that its user names.
  if (strcmp(error.domain, PG_TEXTDOMAIN("postgres")) != 0) return false;
  return error.sqlerrcode == ERRCODE_T_R_SERIALIZATION_FAILURE ||
         (error.sqlerrcode == get_sqlstate(ErrorCode::kSnapshotTooOld) &&
          get_removal_count() != initial_removal_count);
}

/// An active portal survives an abort, as for ROLLBACK in a procedure, but loses its resources.
void replace_transaction() {
  const Portal portal = ActivePortal;
  if (portal->tupDesc != nullptr) portal->tupDesc = CreateTupleDescCopy(portal->tupDesc);
  // The abort would call ExecutorEnd, which is not allowed after an error.
  portal->queryDesc = nullptr;
  portal->portalSnapshot = portal->holdSnapshot = nullptr;
  AbortCurrentTransaction();
  MemoryContextDeleteChildren(portal->portalContext);
  StartTransactionCommand();
  MemoryContextSwitchTo(portal->portalContext);
  portal->cleanup = PortalCleanup;
  portal->resowner = ResourceOwnerCreate(CurTransactionResourceOwner, "Portal");
  CurrentResourceOwner = portal->resowner;
}

/// Requires an active snapshot.
PlannedStmt* plan_statement() {
  const Portal portal = ActivePortal;
  if (portal->holdStore != nullptr) {
    tuplestore_clear(portal->holdStore);
    portal->holdSnapshot = RegisterSnapshot(GetActiveSnapshot());
  }
  const ParamListInfo parameters = portal->portalParams;
  const int parameter_count = parameters != nullptr ? parameters->numParams : 0;
  Oid* parameter_types = palloc_array(Oid, parameter_count);
  for (int index = 0; index < parameter_count; ++index) {
    parameter_types[index] = parameters->params[index].ptype;
  }
  const char* text = portal->sourceText;
  List* queries =
      pg_analyze_and_rewrite_fixedparams(linitial_node(RawStmt, pg_parse_query(text)), text,
                                         parameter_types, parameter_count, nullptr);
  portal->stmts = pg_plan_queries(queries, text, CURSOR_OPT_PARALLEL_OK, parameters);
  return linitial_node(PlannedStmt, portal->stmts);
}

void set_result_type(TupleDesc descriptor) {
  const Portal portal = ActivePortal;
  if (portal->tupDesc == nullptr || (descriptor && equalRowTypes(portal->tupDesc, descriptor))) {
    return;
  }
  // Only the client of a simple query, whose portal is hidden, has not been told the type yet.
  if (portal->visible || descriptor == nullptr) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("cached plan must not change result type"));
  }
  portal->tupDesc = descriptor;
  portal->formats = nullptr;
}

}  // namespace

const char* run_or_roll_back(DestReceiver* destination, absl::FunctionRef<void()> run_statement) {
  const GatewayTransaction& transaction = get_transaction();
  const uint64_t commit_count = transaction.get_commit_count();
  const uint64_t removal_count = get_removal_count();
  const char* volatile message = nullptr;
  PG_TRY();
  {
    run_statement();
  }
  PG_CATCH();
  {
    MemoryContextSwitchTo(ActivePortal->portalContext);
    const ErrorData* error = CopyErrorData();
    if (transaction.get_commit_count() != commit_count ||
        !is_caused_by_ddl(*error, removal_count) || !discard_held_output()) {
      PG_RE_THROW();
    }
    FlushErrorState();
    message = error->message;
  }
  PG_END_TRY();
  if (message == nullptr) return nullptr;
  // It would free its buffers, which are in the executor's memory, when it starts again.
  if (ActivePortal->strategy == PORTAL_ONE_SELECT) destination->rShutdown(destination);
  if (destination->mydest == DestTuplestore) {
    // It must accept another result type, which set_result_type checks.
    SetTuplestoreDestReceiverParams(destination, ActivePortal->holdStore, ActivePortal->holdContext,
                                    false, nullptr, nullptr);
  }
  replace_transaction();
  return message;
}

void restart_executor(QueryDesc* query) {
  // The portal pops it in place of the snapshot that it had pushed.
  PushCopiedSnapshot(GetTransactionSnapshot());
  PlannedStmt* planned = plan_statement();
  *query = *CreateQueryDesc(planned, query->sourceText, GetActiveSnapshot(), nullptr, query->dest,
                            query->params, query->queryEnv, 0);
  ExecutorStart(query, 0);
  if (ActivePortal->strategy == PORTAL_ONE_SELECT) ActivePortal->queryDesc = query;
  set_result_type(query->tupDesc);
}

PlannedStmt* restart_utility() {
  EnsurePortalSnapshotExists();
  PlannedStmt* planned = plan_statement();
  set_result_type(UtilityTupleDescriptor(planned->utilityStmt));
  return planned;
}

}  // namespace nyala
