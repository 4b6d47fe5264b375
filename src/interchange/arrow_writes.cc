#include "interchange/arrow_writes.h"

#include <arrow/api.h>

#include <algorithm>

#include "interchange/text_conversion.h"

namespace nyala {

Result<ArrowWriteConverter> ArrowWriteConverter::create_converter(
    const Schema& schema, const arrow::Schema& fields, const ArrowWriteOptions& options) {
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

  ArrowWriteConverter converter;
  converter.schema_ = schema;
  converter.spec_.kind = options.kind;
  for (const ColumnId id : schema.key_columns) {
    const ColumnSchema& column = *schema.find_column(id);
    converter.sources_.push_back({fields.GetFieldIndex(column.name), column});
  }
  for (int index = 0; options.kind != OperationKind::kDelete && index < fields.num_fields();
       ++index) {
    const std::string& name = fields.field(index)->name();
    const ColumnSchema* column = schema.find_column(name);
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

std::expected<WriteBatch, CellError> ArrowWriteConverter::convert_cells(
    const arrow::RecordBatch& batch, const ColumnConverter& convert_column) const {
  WriteBatch write{.spec = spec_, .rows = {.row_count = static_cast<size_t>(batch.num_rows())}};
  for (const Source& source : sources_) {
    auto column = convert_column(batch.column(source.field_index), source.column);
    for (size_t row = 0; column && !source.column.is_nullable && column->has_nulls(); ++row) {
      if (column->is_null(row)) {
        column = std::unexpected(
            ConversionError{static_cast<int64_t>(row),
                            {ErrorCode::kInvalidArgument, "the value must not be NULL"}});
      }
    }
    if (!column) return std::unexpected(CellError{source.field_index, column.error()});
    write.rows.columns.push_back(*std::move(column));
  }
  return write;
}

Result<WriteBatch> ArrowWriteConverter::convert_batch(const arrow::RecordBatch& batch,
                                                      int64_t first_row_number) const {
  auto write = convert_cells(batch, [this](const auto& array, const ColumnSchema& column) {
    return schema_.is_key_column(column.id) ? convert_without_rounding(array, column.type)
                                            : convert_assigned_values(array, column.type);
  });
  if (!write) {
    const auto& [field_index, cause] = write.error();
    return add_context(cause.error,
                       fmt::format("row {}, column \"{}\"", first_row_number + cause.row,
                                   batch.column_name(field_index)));
  }
  if (auto valid = validate_write_batch(schema_, *write); !valid) {
    return add_context(valid.error(),
                       fmt::format("in the batch that starts at row {}", first_row_number));
  }
  return *std::move(write);
}

}  // namespace nyala
