#include "gateway/ddl/statement/table_query.h"

#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/pg_authid_d.h>
#include <rewrite/rewriteHandler.h>
#include <tcop/tcopprot.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// Returns the row count. Requires PostgreSQL mode.
uint64_t run_rewritten_query(Query* query, const UtilityCall& call, DestReceiver* destination) {
  QueryDesc* execution = CreateQueryDesc(
      pg_plan_query(query, call.query_string, 0, call.parameters), call.query_string,
      GetActiveSnapshot(), nullptr, destination, call.parameters, call.environment, 0);
  ExecutorStart(execution, 0);
  ExecutorRun(execution, ForwardScanDirection, 0);
  const uint64_t row_count = execution->estate->es_processed;
  ExecutorFinish(execution);
  ExecutorEnd(execution);
  FreeQueryDesc(execution);
  return row_count;
}

/// Plans and runs a SELECT as `user_id`, but without privilege checks and row security. Requires
/// PostgreSQL mode.
uint64_t run_unchecked_query(const char* sql, Oid user_id, DestReceiver* destination,
                             QueryEnvironment* environment) {
  Oid caller_id = InvalidOid;
  int caller_context = 0;
  GetUserIdAndSecContext(&caller_id, &caller_context);
  const int context = caller_context | SECURITY_LOCAL_USERID_CHANGE | SECURITY_RESTRICTED_OPERATION;
  // The analysis calls no user-defined function. After an error, the abort restores the user.
  SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, context);
  CommandCounterIncrement();
  PushActiveSnapshot(GetTransactionSnapshot());
  const List* statements = pg_parse_query(sql);
  const List* queries = pg_analyze_and_rewrite_fixedparams(linitial_node(RawStmt, statements), sql,
                                                           nullptr, 0, environment);
  Query* query = linitial_node(Query, queries);
  foreach_node(RTEPermissionInfo, permissions, query->rteperminfos) permissions->checkAsUser =
      BOOTSTRAP_SUPERUSERID;
  SetUserIdAndSecContext(user_id, context);
  const uint64_t row_count =
      run_rewritten_query(query, {.query_string = sql, .environment = environment}, destination);
  PopActiveSnapshot();
  SetUserIdAndSecContext(caller_id, caller_context);
  return row_count;
}

}  // namespace

uint64_t run_table_query(Oid relation_id, const std::string& sql, DestReceiver* destination,
                         QueryEnvironment* environment) {
  const Oid owner_id = OpenRelation(relation_id, NoLock).get_relation()->rd_rel->relowner;
  uint64_t row_count = 0;
  run_with_local_settings([&] {
    set_setting("search_path", "pg_catalog, pg_temp");
    set_setting("constraint_exclusion", "off");
    set_setting("nyala.snapshot_timestamp", "0");
    row_count = pg_call(
        [&] { return run_unchecked_query(sql.c_str(), owner_id, destination, environment); });
  });
  return row_count;
}

void run_analyzed_query(const Query* query, const UtilityCall& call, DestReceiver* destination) {
  Query* copy = castNode(Query, copyObjectImpl(query));
  AcquireRewriteLocks(copy, true, false);
  PushCopiedSnapshot(GetActiveSnapshot());
  UpdateActiveSnapshotCommandId();
  run_rewritten_query(linitial_node(Query, QueryRewrite(copy)), call, destination);
  PopActiveSnapshot();
}

}  // namespace nyala
