// The hook for every statement other than SELECT, INSERT, UPDATE and DELETE.
#include "gateway/catalog/catalog_check.h"
#include "gateway/catalog/catalog_use.h"
#include "gateway/catalog/partition_markers.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/replay/replay_conflict.h"
#include "gateway/ddl/statement/ddl_statement.h"
#include "gateway/ddl/statement/lock_statement.h"
#include "gateway/ddl/statement/materialized_views.h"
#include "gateway/ddl/statement/statement_policy.h"
#include "gateway/ddl/table/create_table_as.h"
#include "gateway/ddl/table/partition_statements.h"
#include "gateway/ddl/table/rewrite_before_write.h"
#include "gateway/groups/group_catalog.h"
#include "gateway/hooks/hooks.h"
#include "gateway/hooks/steps.h"
#include "gateway/local_features.h"
#include "gateway/read/snapshot_statements.h"
#include "gateway/sequence/sequence_functions.h"
#include "gateway/write/executor/copy_statement.h"
#include "gateway/write/executor/dump_tombstones.h"
#include "gateway/write/pipeline/pipelined_writes.h"
#include "gateway/write/retry/autocommit.h"
#include "gateway/write/retry/client_protocol.h"
#include "gateway/write/retry/conflict_errors.h"
#include "gateway/write/retry/session_state.h"

namespace nyala {
namespace {

void run_in_postgres(const UtilityCall& call) {
  previous_hook<ProcessUtility_hook>(call.planned, call.query_string, call.is_read_only_tree,
                                     call.context, call.parameters, call.environment,
                                     call.destination, call.completion);
}

void record_writing_utility(const UtilityCall& call) {
  if (GetCommandLogLevel(call.get_statement()) != LOGSTMT_ALL)
    get_mutable_statement_context().is_in_writing_utility = true;
}

void dispatch_utility(PlannedStmt* planned, const char* query_string, bool is_read_only_tree,
                      ProcessUtilityContext context, ParamListInfo parameters,
                      QueryEnvironment* environment, DestReceiver* destination,
                      QueryCompletion* completion) {
  const UtilityCall call{planned,    query_string, is_read_only_tree, context,
                         parameters, environment,  destination,       completion};
  admit_statement(planned);
  run_steps<
      // It follows every wait of the later steps.
      follow_announced_changes,
      // The earlier statements of a pipeline precede every step.
      resolve_before_utility,
      // The replay of DDL can cancel any later step, including a commit and the wait for a retry.
      convert_replay_conflict,
      // Before the wait for other DDL.
      record_restored_copy,
      // For the retry of an enclosing statement.
      record_session_changes,
      // The remaining steps run once for each attempt.
      retry_autocommit_utility,
      // Handles the errors of a transaction that the previous step does not retry.
      convert_conflict_error,
      // No attempt sees what an earlier one has set.
      run_in_nested_context,
      // For the queries of the later steps.
      record_writing_utility,
      // No step may act on a stale catalog.
      confirm_utility_statement, check_group_statement,
      // Before the steps that reject such schemas.
      omit_temporary_schemas,
      // It runs DDL, which requires that the statement has not opened its table yet.
      rewrite_copy_target,
      // These run a query outside the DDL that is logged.
      run_create_table_as, fill_materialized_view,
      // It replaces a statement by range changes and the DDL of a view.
      run_partition_statement,
      // These precede the statements of a dump that they examine.
      check_dump_cursor, skip_restored_primary_key,
      // Each of these handles other statements, so their order does not matter.
      run_copy_statement, discard_sequence_state, run_lock_statement, run_ddl_statement,
      run_snapshot_statement, check_notification_statement, run_in_postgres>(call);
}

}  // namespace

void install_utility_hook() {
  install_hook<ProcessUtility_hook>(dispatch_utility, standard_ProcessUtility);
}

}  // namespace nyala
