#include "master/catalog/sql_object_checks.h"

#include "common/data/schema.h"

namespace nyala {
namespace {

/// Follows a restore, a rename or a drop. A gateway does that too, but a backup may come first.
void update_table_objects(const pb::TableChange& change, const std::string& table_name,
                          pb::SqlObjectNames& objects) {
  auto& tables = *objects.mutable_table_objects();
  const auto table = std::ranges::find(tables, table_name, &pb::TableObjects::table_name);
  if (table == tables.end()) {
    const pb::SqlRules::Details& details = change.set_sql_rules().details();
    if (details.has_restored_objects()) *tables.Add() = details.restored_objects();
    return;
  }
  if (change.has_rename_table()) table->set_table_name(change.rename_table());
  if (change.has_drop_table()) tables.erase(table);
}

}  // namespace

Result<void> update_sql_dependencies(const pb::TableChange& change,
                                     const pb::TableDefinition& table,
                                     pb::SqlObjectNames& objects) {
  update_table_objects(change, table.name(), objects);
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
