#include "client/outdated_handles.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "client/context.h"

namespace nyala::client_internal {
namespace {

std::string_view get_type_name(const Table& table, ColumnId id) {
  const auto& types = table.sql_rules.column_types;
  const auto type = std::ranges::find(types, id, &SqlRules::ColumnType::column);
  return type == types.end() ? std::string_view() : type->type_name;
}

/// True if a label of the enum type of one of `columns` denotes another value in `newest`.
bool has_reused_label(const Table& earlier, const Table& newest,
                      std::span<const ColumnId> columns) {
  if (!newest.enum_rename_time || earlier.schema.version == newest.schema.version) return false;
  const auto& newest_types = newest.sql_rules.column_types;
  for (const SqlRules::ColumnType& type : earlier.sql_rules.column_types) {
    const auto newest_type =
        std::ranges::find(newest_types, type.column, &SqlRules::ColumnType::column);
    if (newest_type == newest_types.end() || !std::ranges::contains(columns, type.column)) continue;
    std::map<std::string_view, std::string_view> stored_texts;
    for (const SqlRules::EnumValue& value : type.enum_values)
      stored_texts[value.label] = value.stored_text;
    for (const SqlRules::EnumValue& value : newest_type->enum_values) {
      const auto former = stored_texts.find(value.label);
      if (former != stored_texts.end() && former->second != value.stored_text) return true;
    }
  }
  return false;
}

/// Returns the name of `column`, and the names that it has got since and given up before `newest`.
std::span<const std::string> list_names_since(const ColumnSchema& column, const Table& newest) {
  const ColumnSchema* current = newest.schema.find_column(column.id);
  const auto history =
      current ? newest.former_column_names.find(current->name) : newest.former_column_names.end();
  if (history != newest.former_column_names.end()) {
    const auto first_name = std::ranges::find(history->second, column.name);
    if (first_name != history->second.end()) return {first_name, history->second.end()};
  }
  return {&column.name, 1};
}

}  // namespace

Result<void> check_table_name(const Table& requested, const Table& newest, Timestamp snapshot) {
  const auto lost_name = newest.lost_names.find(requested.name);
  if (lost_name == newest.lost_names.end() || snapshot < lost_name->second) return {};
  return make_error(ErrorCode::kNotFound,
                    "table \"{}\" was renamed to \"{}\", and another table has taken its name, or "
                    "one that it had since: open the table again",
                    requested.name, newest.name);
}

Result<void> check_column_names(const Table& requested, const Table& newest,
                                std::span<const ColumnId> columns) {
  if (!newest.name_reuse_time || requested.schema.version == newest.schema.version) return {};
  for (const ColumnId id : columns) {
    const ColumnSchema* column = requested.schema.find_column(id);
    if (column == nullptr) continue;
    for (const std::string& name : list_names_since(*column, newest)) {
      const ColumnSchema* named = newest.schema.find_column(name);
      if (named == nullptr || named->id == id) continue;
      return make_error(
          ErrorCode::kSchemaMismatch,
          "another column of table \"{}\" has taken the name \"{}\": open the table again",
          newest.name, name);
    }
  }
  return {};
}

bool has_changed_type(const Table& earlier, const Table& newest,
                      std::span<const ColumnId> columns) {
  return earlier.schema.version != newest.schema.version &&
         std::ranges::any_of(columns, [&](ColumnId id) {
           return get_type_name(earlier, id) != get_type_name(newest, id) &&
                  earlier.schema.find_column(id) && newest.schema.find_column(id);
         });
}

std::vector<ColumnId> list_written_columns(const Schema& schema,
                                           std::span<const WriteBatch> batches) {
  std::vector<ColumnId> columns = schema.key_columns;
  for (const WriteBatch& batch : batches)
    columns.append_range(batch.spec.assignments | std::views::transform(&Assignment::column));
  std::ranges::sort(columns);
  columns.erase(std::ranges::unique(columns).begin(), columns.end());
  return columns;
}

WrittenDefinition::WrittenDefinition(const Context& context, const TableHandle& requested,
                                     const TableHandle& newest,
                                     std::span<const WriteBatch> batches) {
  // A gateway resolves names and types in its own catalog.
  if (context.options.get_gateway_generation) return;
  requested_ = requested;
  normalizing_table_ = context.options.trusts_sql_values ? requested : newest;
  columns_ = list_written_columns(requested->schema, batches);
}

Result<void> WrittenDefinition::check_table(const Table& newest) const {
  if (requested_ == nullptr) return {};
  RETURN_IF_ERROR(check_table_name(*requested_, newest, kMaxTimestamp));
  RETURN_IF_ERROR(check_column_names(*requested_, newest, columns_));
  if (normalizing_table_ == nullptr) return {};
  if (has_reused_label(*normalizing_table_, newest, columns_)) {
    return make_error(ErrorCode::kSchemaMismatch,
                      "another value of an enum type of table \"{}\" has taken a label since the "
                      "written values were converted",
                      newest.name);
  }
  if (!has_changed_type(*normalizing_table_, newest, columns_)) return {};
  return make_error(ErrorCode::kSchemaMismatch,
                    "a written column of table \"{}\" has another type than its values were "
                    "converted to",
                    newest.name);
}

}  // namespace nyala::client_internal
