// The hooks through which SELECT, INSERT, UPDATE, DELETE and MERGE are executed.
#include "gateway/catalog/catalog_check.h"
#include "gateway/catalog/catalog_use.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/replay/replay_conflict.h"
#include "gateway/ddl/statement/ddl_statement.h"
#include "gateway/ddl/statement/materialized_views.h"
#include "gateway/groups/session_group.h"
#include "gateway/hooks/hooks.h"
#include "gateway/hooks/steps.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/repeated_statements.h"
#include "gateway/transaction/borrowed_snapshots.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/write/executor/write_node.h"
#include "gateway/write/pipeline/pipelined_writes.h"
#include "gateway/write/retry/autocommit.h"
#include "gateway/write/retry/client_protocol.h"
#include "gateway/write/retry/conflict_errors.h"

namespace nyala {
namespace {

void start_in_postgres(const ExecutorStartCall& call) {
  previous_hook<ExecutorStart_hook>(call.query, call.flags);
}

void dispatch_executor_start(QueryDesc* query, int flags) {
  admit_statement(query->plannedstmt);
  // The earlier statements of a pipeline precede every step.
  run_steps<resolve_before_start, run_in_nested_context,
            // A cached plan is valid for the invalidations so far, and the next step processes
            // more.
            record_catalog_use, follow_group_change,
            // A tablet's response confirms the catalog only if the check began before the request.
            begin_query_check, check_populated_views,
            // Can send the statement's first request.
            prepare_query_snapshot, sort_repeated_statement, start_in_postgres>(
      ExecutorStartCall{query, flags});
}

/// PostgreSQL calls it from standard_ExecutorStart and for COPY. The steps are independent.
bool dispatch_permission_check(List* range_table, List* permissions, bool reports_error) {
  record_write_permissions(permissions);
  check_catalog_permissions(permissions);
  check_snapshot_catalogs(permissions);
  return previous_hook<ExecutorCheckPerms_hook>(range_table, permissions, reports_error);
}

void mark_query_running(const ExecutorRunCall& call) {
  get_mutable_statement_context().running_query = call.query->estate;
}

void run_in_snapshot_scope(const ExecutorRunCall& call, NextStep<ExecutorRunCall> run_next) {
  set_query_scope(call.query->estate, call.row_limit != 0);
  run_next(call);
  cpp_call(release_unused_snapshots);
}

void run_in_postgres(const ExecutorRunCall& call) {
  previous_hook<ExecutorRun_hook>(call.query, call.direction, call.row_limit);
}

void dispatch_executor_run(QueryDesc* query, ScanDirection direction, uint64 row_limit) {
  const ExecutorRunCall call{query, direction, row_limit};
  admit_statement();
  run_steps<
      // It follows every wait of the later steps.
      follow_announced_changes,
      // The portal may be older than those statements.
      resolve_before_run,
      // The replay of DDL can cancel any later step, including a commit and the wait for a retry.
      convert_replay_conflict,
      // The remaining steps run once for each attempt.
      retry_autocommit_query,
      // Handles the errors of a transaction that the previous step does not retry.
      convert_conflict_error,
      // The commit and the prediction of a conflict above are not reads of this query.
      run_in_nested_context, mark_query_running,
      // Withholds the first row until the catalog is confirmed.
      confirm_query_results, recheck_catalog_dependency,
      // Releases the snapshots of nested statements before the previous step can wait.
      run_in_snapshot_scope,
      // Last, so that all other steps cover those writes.
      complete_with_writes, run_in_postgres>(call);
}

void finish_in_postgres(const ExecutorRunCall& call) {
  previous_hook<ExecutorFinish_hook>(call.query);
}

/// ExecutorFinish runs triggers and the remaining writes in WITH, which can call functions.
void dispatch_executor_finish(QueryDesc* query) {
  const ExecutorRunCall call{query, ForwardScanDirection, 0};
  run_steps<run_in_nested_context, run_in_snapshot_scope, finish_in_postgres>(call);
}

}  // namespace

void install_executor_hooks() {
  install_hook<ExecutorStart_hook>(dispatch_executor_start, standard_ExecutorStart);
  install_hook<ExecutorCheckPerms_hook>(
      dispatch_permission_check, +[](List*, List*, bool) { return true; });
  install_hook<ExecutorRun_hook>(dispatch_executor_run, standard_ExecutorRun);
  install_hook<ExecutorFinish_hook>(dispatch_executor_finish, standard_ExecutorFinish);
}

}  // namespace nyala
