#include "interchange/arrow/arrow_writes.h"

#include <arrow/api.h>

#include <algorithm>

#include "client/write/sql_values.h"
#include "common/data/hidden_key.h"
#include "interchange/arrow/arrow_text.h"
#include "interchange/import/parquet_columns.h"
#include "interchange/text/text_conversion.h"

namespace nyala {
namespace {

bool has_text_elements(const std::optional<SqlType>& type) {
  return type && type->is_array && type->name != "bytea";
}

}  // namespace

std::expected<std::shared_ptr<arrow::Array>, ConversionError> format_for_sql_type(
    const arrow::RecordBatch& rows, int field_index, const std::optional<SqlType>& type) {
  if (has_text_elements(type) && had_binary_elements(*rows.schema()->field(field_index)))
    return decode_binary_elements(*rows.column(field_index));
  return format_for_sql_type(rows.column(field_index), type);
}

std::expected<std::shared_ptr<arrow::Array>, ConversionError> format_for_sql_type(
    const std::shared_ptr<arrow::Array>& array, const std::optional<SqlType>& type) {
  if (!type || !(type->is_array || type->is_interval())) return array;
  const auto texts = type->is_array ? flatten_array(array) : format_intervals(array);
  if (!texts.ok()) return std::unexpected(ConversionError{0, convert_status(texts.status())});
  if (has_text_elements(type) && has_binary_elements(*array->type()))
    return decode_binary_elements(**texts);
  return *texts;
}

std::expected<Column, ConversionError> make_storable(Column values, const Schema& schema,
                                                     const ColumnSchema& column,
                                                     const SqlRules& rules) {
  if (!column.is_nullable && values.has_nulls()) {
    int64_t row = 0;
    while (!values.is_null(row)) ++row;
    return std::unexpected(
        ConversionError{row, {ErrorCode::kInvalidArgument, "the value must not be NULL"}});
  }
  auto normalized = normalize_sql_column(rules, schema, column, values);
  if (normalized) return *normalized ? **std::move(normalized) : std::move(values);
  return std::unexpected(
      ConversionError{static_cast<int64_t>(normalized.error().row), normalized.error().error});
}

Result<ArrowWriteConverter> ArrowWriteConverter::create_converter(
    const Schema& table_schema, const arrow::Schema& fields, const ArrowWriteOptions& options) {
  RETURN_IF_ERROR(check_keyless_operation(table_schema, options.kind));
  const Schema schema = remove_hidden_key(table_schema);
  std::vector<std::string> required_names = options.increment_columns;
  if (options.guard_column) required_names.push_back(*options.guard_column);
  for (const ColumnId id : schema.key_columns) {
    const std::string& name = schema.find_column(id)->name;
    if (std::ranges::contains(required_names, name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "key column \"{}\" cannot be a guard or be incremented", name);
    }
    required_names.push_back(name);
  }
  for (const std::string& name : required_names) {
    if (fields.GetFieldIndex(name) < 0) {
      return make_error(ErrorCode::kInvalidArgument, "the input needs exactly one column \"{}\"",
                        name);
    }
  }

  for (const auto& field : fields.fields()) {
    if (schema.find_column(field->name()) != nullptr) RETURN_IF_ERROR(check_extension_type(*field));
  }

  ArrowWriteConverter converter;
  converter.schema_ = schema;
  converter.spec_.kind = options.kind;
  for (const ColumnId id : schema.key_columns) {
    const ColumnSchema& column = *schema.find_column(id);
    converter.sources_.push_back({fields.GetFieldIndex(column.name), column});
  }
  for (int index = 0; index < fields.num_fields(); ++index) {
    const std::string& name = fields.field(index)->name();
    const ColumnSchema* column = schema.find_column(name);
    const bool is_version = column != nullptr && column->id == schema.version_column;
    if (options.kind == OperationKind::kDelete && !is_version) continue;
    if (column == nullptr)
      return make_error(ErrorCode::kInvalidArgument, "the table has no column \"{}\"", name);
    if (schema.is_key_column(column->id)) continue;
    const bool is_increment = std::ranges::contains(options.increment_columns, name);
    converter.spec_.assignments.push_back(
        {.column = column->id,
         .update_action = is_increment ? UpdateAction::kIncrement : UpdateAction::kSet,
         .guard = name == options.guard_column ? VersionGuard::kGreater : VersionGuard::kNone});
    converter.sources_.push_back({index, *column});
  }
  return converter;
}

Result<WriteBatch> ArrowWriteConverter::convert_batch(const arrow::RecordBatch& batch,
                                                      int64_t first_row_number,
                                                      const SqlRules& rules) const {
  RETURN_IF_ERROR(check_guard_types(rules, schema_, spec_));
  WriteBatch write{.spec = spec_, .rows = {.row_count = static_cast<size_t>(batch.num_rows())}};
  for (const auto& [field_index, column] : sources_) {
    const std::optional<SqlType> sql_type = find_text_stored_type(rules, column);
    auto values =
        format_for_sql_type(batch.column(field_index), sql_type).and_then([&](const auto& array) {
          return schema_.is_key_column(column.id) ? convert_without_rounding(array, column.type)
                                                  : convert_assigned_values(array, column.type);
        });
    // The key of an existing row may be one that an earlier version accepted.
    const bool is_lookup =
        schema_.is_key_column(column.id) && !sql_type && !may_store_new_key(schema_, spec_);
    if (values && (!is_lookup || values->has_nulls()))
      values = make_storable(*std::move(values), schema_, column, rules);
    if (!values) {
      return add_context(
          values.error().error,
          fmt::format("row {}, column \"{}\"", first_row_number + values.error().row, column.name));
    }
    write.rows.columns.push_back(*std::move(values));
  }
  if (auto valid = validate_write_batch(schema_, write).and_then([&] {
        return check_guard_values(rules, schema_, write);
      });
      !valid) {
    return add_context(valid.error(),
                       fmt::format("in the batch that starts at row {}", first_row_number));
  }
  return write;
}

}  // namespace nyala
