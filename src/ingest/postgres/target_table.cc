#include "ingest/postgres/target_table.h"

#include <algorithm>

#include "ingest/postgres/schema_changes.h"

namespace nyala {

Result<TargetTable> TargetTable::bind_columns(SourceTable source, TableHandle table,
                                              bool ignores_sql_rules,
                                              std::string_view staging_prefix) {
  TargetTable target(std::move(source),
                     {std::move(table), ignores_sql_rules, {}, /*trusts_sql_values=*/true});
  const Schema& schema = target.builder_.get_schema();
  for (const SourceColumn& column : target.source_.columns) {
    const ColumnSchema* target_column =
        staging_prefix.empty()
            ? nullptr
            : schema.find_column(fmt::format("{}{}", staging_prefix, column.number));
    if (target_column == nullptr) target_column = schema.find_column(column.name);
    if (target_column == nullptr) {
      return std::unexpected(make_schema_error(
          target.source_, fmt::format("its table in Nyala has lost column \"{}\"", column.name)));
    }
    if (schema.is_key_column(target_column->id))
      target.key_indexes_.push_back(target.column_indexes_.size());
    target.column_indexes_.push_back(target_column - schema.columns.data());
  }
  return target;
}

Result<void> TargetTable::set_values(OperationKind kind, const Tuple& tuple) {
  builder_.start_row(kind);
  for (size_t index = 0; index < tuple.size(); ++index) {
    const size_t column_index = column_indexes_[index];
    if (tuple[index].kind == TupleValue::Kind::kUnchanged || !builder_.is_used(column_index))
      continue;
    RETURN_IF_ERROR(tuple[index].kind == TupleValue::Kind::kNull
                        ? builder_.set_null(column_index)
                        : builder_.set_text(column_index, tuple[index].text));
  }
  return {};
}

Result<void> TargetTable::describe_failure(Result<void> result, const Tuple& tuple) const {
  if (result) return result;
  std::string context = "source table " + source_.get_sql_name();
  for (const size_t index : key_indexes_)
    context += fmt::format(", {}={:.100}", source_.columns[index].name, tuple[index].text);
  return add_context(result.error(), context);
}

Result<void> TargetTable::add_row(ChangeBuffer& changes, OperationKind kind, const Tuple& tuple) {
  Result<void> result = set_values(kind, tuple);
  if (result) result = changes.add_row(builder_);
  return describe_failure(std::move(result), tuple);
}

std::vector<ColumnId> TargetTable::list_column_ids() const {
  std::vector<ColumnId> column_ids;
  for (const size_t index : column_indexes_)
    column_ids.push_back(builder_.get_schema().columns[index].id);
  return column_ids;
}

Result<void> TargetTable::add_stored_values(ChangeBuffer& changes, const Tuple& tuple,
                                            const ColumnBatch& stored_rows, size_t row) {
  Result<void> result = set_values(OperationKind::kUpdate, tuple);
  for (size_t index = 0; result && index < tuple.size(); ++index) {
    if (tuple[index].kind == TupleValue::Kind::kUnchanged)
      result =
          builder_.set_value(column_indexes_[index], stored_rows.columns[index].get_value(row));
  }
  if (result) result = changes.add_row(builder_);
  return describe_failure(std::move(result), tuple);
}

}  // namespace nyala
