#include "gateway/catalog/partition_errors.h"

#include <algorithm>
#include <array>

#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"

extern "C" {
#include <storage/lmgr.h>
}

namespace nyala {
namespace {

bool names_system_column(std::string_view message) {
  constexpr std::array kNames = {"tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"};
  return std::ranges::any_of(kNames, [&](const char* name) {
    return message.contains(fmt::format("\"{}\"", name)) ||
           message.contains(fmt::format(".{} ", name));
  });
}

/// Requires PostgreSQL mode.
bool has_locked_partition() {
  foreach_oid(table_id, list_nyala_relations(InvalidOid)) {
    foreach_oid(partition_id, list_partitions(table_id)) {
      if (CheckRelationOidLockedByMe(partition_id, AccessShareLock, true)) return true;
    }
  }
  return false;
}

}  // namespace

std::optional<SqlError> explain_partition_error(int sqlstate, std::string_view message) {
  if (sqlstate != ERRCODE_UNDEFINED_COLUMN || !names_system_column(message) ||
      !IsTransactionState() || !pg_call(has_locked_partition)) {
    return std::nullopt;
  }
  return SqlError{.sqlstate = ERRCODE_FEATURE_NOT_SUPPORTED,
                  .message = "a partition of a Nyala table has no system columns",
                  .detail = std::string(message)};
}

}  // namespace nyala
