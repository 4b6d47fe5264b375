#include "master/sql_object_checks.h"

#include "common/schema.h"

namespace nyala {

Result<void> update_sql_dependencies(const pb::TableChange& change,
                                     const pb::TableDefinition& table,
                                     pb::SqlObjectNames& objects) {
  for (pb::SqlObjectNames::Dependency& dependency : *objects.mutable_dependencies()) {
    if (dependency.table_name() != table.name()) continue;
    if (change.has_rename_table()) dependency.set_table_name(change.rename_table());
    bool is_removed = change.has_drop_table() && dependency.column_id() == 0;
    if (change.has_drop_column()) {
      ASSIGN_OR_RETURN(const Schema schema, decode_schema(table.schema()));
      const ColumnSchema* column = schema.find_column(change.drop_column());
      is_removed = column != nullptr && column->id.value == dependency.column_id();
    }
    if (!is_removed) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot drop {}table \"{}\" because {} depends on it; in SQL, CASCADE drops both",
        change.has_drop_column() ? fmt::format("column \"{}\" of ", change.drop_column()) : "",
        table.name(), dependency.object_description());
  }
  return {};
}

}  // namespace nyala
