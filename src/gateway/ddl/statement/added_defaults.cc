#include "gateway/ddl/statement/added_defaults.h"

#include "common/data/row_size_limit.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/transaction/table_reads.h"

extern "C" {
#include <catalog/pg_authid_d.h>
#include <tcop/tcopprot.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// Plans and runs a SELECT as `user_id`, but without privilege checks and row security. Requires
/// PostgreSQL mode.
uint64_t count_result_rows(const char* sql, Oid user_id) {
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
                      None_Receiver, nullptr, nullptr, 0);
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

/// Runs as the table's owner, whose functions the planner may call.
bool has_matching_row(Oid relation_id, const std::string& condition) {
  const Oid owner_id = OpenRelation(relation_id, NoLock).get_relation()->rd_rel->relowner;
  const std::string sql =
      fmt::format("SELECT FROM ONLY {} WHERE {} LIMIT 1", get_relation_sql(relation_id), condition);
  uint64_t row_count = 0;
  run_with_local_settings([&] {
    set_setting("search_path", "pg_catalog, pg_temp");
    set_setting("constraint_exclusion", "off");
    row_count = pg_call([&] { return count_result_rows(sql.c_str(), owner_id); });
  });
  return row_count != 0;
}

}  // namespace

void check_added_defaults(Oid relation_id, const Schema& before, const Schema& after) {
  size_t added_bytes = 0;
  size_t default_bytes = 0;
  size_t max_stored_bytes = 0;
  std::string stored_bytes_sql = "0::int8";
  for (const ColumnSchema& column : after.columns) {
    const size_t max_bytes = get_max_counted_bytes(column.type);
    default_bytes += get_counted_bytes(view_value(column.default_value));
    if (before.find_column(column.id) == nullptr) {
      added_bytes += get_counted_bytes(view_value(column.default_value));
    } else if (max_bytes != 0 && !after.is_key_column(column.id)) {
      max_stored_bytes += max_bytes;
      stored_bytes_sql += fmt::format(
          " + CASE WHEN octet_length({0}{1}) > {2} THEN octet_length({0}{1}) ELSE 0 END",
          quote_sql_identifier(column.name), column.type.kind == TypeKind::kBinary ? "" : "::text",
          kMaxUncountedCellBytes);
    }
  }
  if (added_bytes == 0 || max_stored_bytes + added_bytes <= kMaxRowBytes) return;
  const auto check_rows = [&] {
    if (!has_matching_row(relation_id, fmt::format("{} + {} > {}", stored_bytes_sql, added_bytes,
                                                   kMaxRowBytes))) {
      return;
    }
    throw_error(
        {ErrorCode::kLimitExceeded,
         fmt::format("new defaults of {} bytes would take a stored row past the limit of {} MiB",
                     added_bytes, kMaxRowBytes >> 20)});
  };
  // The tablets report only the inserts above half of the limit, so any write must then conflict.
  if (default_bytes > kMaxRowBytes / 2) return check_rows();
  run_row_size_check(relation_id, check_rows);
}

}  // namespace nyala
