#include "gateway/ddl/table/table_query.h"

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
  PlannedStmt* plan = pg_plan_query(query, call.query_string, 0, call.parameters);
  // Planning can rewrite a table, in a command that the query must follow.
  PushCopiedSnapshot(GetActiveSnapshot());
  UpdateActiveSnapshotCommandId();
  QueryDesc* execution = CreateQueryDesc(plan, call.query_string, GetActiveSnapshot(), nullptr,
                                         destination, call.parameters, call.environment, 0);
  ExecutorStart(execution, 0);
  ExecutorRun(execution, ForwardScanDirection, 0);
  const uint64_t row_count = execution->estate->es_processed;
  ExecutorFinish(execution);
  ExecutorEnd(execution);
  FreeQueryDesc(execution);
  PopActiveSnapshot();
  return row_count;
}

/// Plans and runs a SELECT as `user_id`, but without privilege checks and row security. A non-null
/// `condition` becomes its WHERE clause. Requires PostgreSQL mode.
uint64_t run_unchecked_query(const char* sql, Oid user_id, DestReceiver* destination,
                             QueryEnvironment* environment, Expr* condition) {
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
  if (condition != nullptr) query->jointree->quals = reinterpret_cast<Node*>(condition);
  SetUserIdAndSecContext(user_id, context);
  const uint64_t row_count =
      run_rewritten_query(query, {.query_string = sql, .environment = environment}, destination);
  PopActiveSnapshot();
  SetUserIdAndSecContext(caller_id, caller_context);
  return row_count;
}

/// The scans must read the latest rows.
void set_scan_settings() { set_setting("nyala.snapshot_timestamp", "0"); }

}  // namespace

uint64_t run_table_query(Oid relation_id, const std::string& sql, DestReceiver* destination,
                         QueryEnvironment* environment) {
  const Oid owner_id = OpenRelation(relation_id, NoLock).get_relation()->rd_rel->relowner;
  uint64_t row_count = 0;
  run_with_local_settings([&] {
    set_setting("search_path", "pg_catalog, pg_temp");
    set_scan_settings();
    row_count = pg_call([&] {
      return run_unchecked_query(sql.c_str(), owner_id, destination, environment, nullptr);
    });
  });
  return row_count;
}

bool has_matching_row(Oid relation_id, Expr* condition) {
  const std::string sql = fmt::format("SELECT FROM ONLY {} LIMIT 1", get_relation_sql(relation_id));
  uint64_t row_count = 0;
  run_with_local_settings([&] {
    set_scan_settings();
    row_count = pg_call([&] {
      return run_unchecked_query(sql.c_str(), GetUserId(), None_Receiver, nullptr, condition);
    });
  });
  return row_count != 0;
}

void run_analyzed_query(const Query* query, const UtilityCall& call, DestReceiver* destination) {
  Query* copy = castNode(Query, copyObjectImpl(query));
  // A materialized view's rule names its owner, who is the current user. With ONLY, that would
  // pass for a query of run_table_query, which may read all partitions.
  foreach_node(RTEPermissionInfo, permission, copy->rteperminfos) {
    if (!permission->inh) permission->checkAsUser = InvalidOid;
  }
  AcquireRewriteLocks(copy, true, false);
  run_rewritten_query(linitial_node(Query, QueryRewrite(copy)), call, destination);
}

}  // namespace nyala
