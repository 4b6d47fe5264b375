#include "gateway/changes/change_arguments.h"

#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/error_bridge.h"

namespace nyala {

TableHandle open_changed_table(Relation relation) {
  const std::string_view name = RelationGetRelationName(relation);
  if (!is_nyala_relation(relation)) {
    throw SqlError{.sqlstate = ERRCODE_WRONG_OBJECT_TYPE,
                   .message = fmt::format("\"{}\" is not a permanent table", name)};
  }
  if (TableHandle table = open_table_for_scan(relation)) return table;
  throw_unsupported(fmt::format(
      "table \"{}\" has no changes yet, because this transaction has created or replaced it",
      name));
}

Timestamp get_timestamp_argument(FunctionCallInfo fcinfo, int index, std::string_view name) {
  if (!PG_ARGISNULL(index) && PG_GETARG_INT64(index) >= 0)
    return {static_cast<uint64_t>(PG_GETARG_INT64(index))};
  throw SqlError{.sqlstate = ERRCODE_INVALID_PARAMETER_VALUE,
                 .message = fmt::format("argument \"{}\" must not be NULL or negative", name)};
}

}  // namespace nyala
