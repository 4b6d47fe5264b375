#include "master/catalog/sql_object_checks.h"

#include "common/data/schema.h"

namespace nyala {

Result<void> update_sql_dependencies(const pb::TableChange& change,
                                     const pb::TableDefinition& table,
                                     pb::SqlObjectNames& objects) {
  using Dependency = pb::SqlObjectNames::Dependency;
  auto& dependencies = *objects.mutable_dependencies();
  if (change.has_rename_table()) {
    for (Dependency& dependency : dependencies) {
      for (std::string* name :
           {dependency.mutable_table_name(), dependency.mutable_owner_table_name()}) {
        if (*name == table.name()) *name = change.rename_table();
      }
    }
  }
  uint32_t column_id = 0;
  if (change.has_drop_column()) {
    ASSIGN_OR_RETURN(const Schema schema, decode_schema(table.schema()));
    if (const ColumnSchema* column = schema.find_column(change.drop_column()))
      column_id = column->id.value;
  }
  if (column_id == 0 && !change.has_drop_table()) return {};
  const auto removed = std::ranges::remove_if(dependencies, [&](const Dependency& dependency) {
    return dependency.owner_table_name() == table.name() &&
           (column_id == 0 || dependency.owner_column_id() == column_id);
  });
  dependencies.erase(removed.begin(), removed.end());
  for (const Dependency& dependency : dependencies) {
    if (dependency.table_name() != table.name() || dependency.column_id() != column_id) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot drop {}table \"{}\" because {} depends on it; in SQL, CASCADE drops both",
        change.has_drop_column() ? fmt::format("column \"{}\" of ", change.drop_column()) : "",
        table.name(), dependency.object_description());
  }
  return {};
}

}  // namespace nyala
