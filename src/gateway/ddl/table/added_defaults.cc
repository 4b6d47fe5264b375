#include "gateway/ddl/table/added_defaults.h"

#include "common/data/row_size_limit.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/table/table_query.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/transaction/table_reads.h"

namespace nyala {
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
    const std::string sql =
        fmt::format("SELECT FROM ONLY {} WHERE {} + {} > {} LIMIT 1", get_relation_sql(relation_id),
                    stored_bytes_sql, added_bytes, kMaxRowBytes);
    if (run_table_query(relation_id, sql, None_Receiver) == 0) return;
    throw_error(
        {ErrorCode::kLimitExceeded,
         fmt::format("new defaults of {} bytes would take a stored row past the limit of {} MiB",
                     added_bytes, kMaxRowBytes >> 20)});
  };
  // The tablets report only the inserts above half of the limit, so any write must then conflict.
  if (default_bytes > kMaxRowBytes / 2) return check_rows();
  run_ddl_scan(relation_id, &TableReadTimes::row_size_check_time, check_rows);
}

}  // namespace nyala
