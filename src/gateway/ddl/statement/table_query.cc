#include "gateway/ddl/statement/table_query.h"

#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/pg_authid_d.h>
#include <tcop/tcopprot.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// Plans and runs a SELECT as `user_id`, but without privilege checks and row security. Requires
/// PostgreSQL mode.
uint64_t run_unchecked_query(const char* sql, Oid user_id, DestReceiver* destination) {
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
                                                           nullptr, 0, nullptr);
  Query* query = linitial_node(Query, queries);
  foreach_node(RTEPermissionInfo, permissions, query->rteperminfos) permissions->checkAsUser =
      BOOTSTRAP_SUPERUSERID;
  SetUserIdAndSecContext(user_id, context);
  QueryDesc* execution =
      CreateQueryDesc(pg_plan_query(query, sql, 0, nullptr), sql, GetActiveSnapshot(), nullptr,
                      destination, nullptr, nullptr, 0);
  ExecutorStart(execution, 0);
  ExecutorRun(execution, ForwardScanDirection, 0);
  const uint64_t row_count = execution->estate->es_processed;
  ExecutorFinish(execution);
  ExecutorEnd(execution);
  FreeQueryDesc(execution);
  PopActiveSnapshot();
  SetUserIdAndSecContext(caller_id, caller_context);
  return row_count;
}

}  // namespace

uint64_t run_table_query(Oid relation_id, const std::string& sql, DestReceiver* destination) {
  const Oid owner_id = OpenRelation(relation_id, NoLock).get_relation()->rd_rel->relowner;
  uint64_t row_count = 0;
  run_with_local_settings([&] {
    set_setting("search_path", "pg_catalog, pg_temp");
    set_setting("constraint_exclusion", "off");
    set_setting("nyala.snapshot_timestamp", "0");
    row_count = pg_call([&] { return run_unchecked_query(sql.c_str(), owner_id, destination); });
  });
  return row_count;
}

}  // namespace nyala
