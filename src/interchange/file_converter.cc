#include "interchange/file_converter.h"

#include <absl/strings/ascii.h>
#include <arrow/api.h>
#include <fmt/ranges.h>

#include <ranges>

#include "interchange/text_conversion.h"

namespace nyala {
namespace {

/// Returns nullptr unless exactly one column matches.
const ColumnSchema* match_column(const Schema& schema, const std::string& field_name) {
  if (const ColumnSchema* column = schema.find_column(field_name)) return column;
  auto matches = std::views::filter(
      schema.columns, [name = normalize_name(field_name)](const ColumnSchema& column) {
        return normalize_name(column.name) == name;
      });
  return std::ranges::distance(matches) == 1 ? &matches.front() : nullptr;
}

std::string get_cell_text(const arrow::Array& array, int64_t row) {
  const auto scalar = array.GetScalar(row);
  return scalar.ok() && (*scalar)->is_valid ? (*scalar)->ToString() : "";
}

bool is_common_null_spelling(std::string_view text) {
  return std::ranges::contains(std::array<std::string_view, 9>{"null", "na", "n/a", "#n/a", "none",
                                                               "nan", "nil", "\\n", "-"},
                               absl::AsciiStrToLower(text));
}

}  // namespace

std::vector<KeyRange> list_ranges(const Table& table) {
  std::vector<KeyRange> ranges;
  for (const TabletRoute& tablet : table.tablets) {
    if (table.partition_schema.range_key_index && tablet.partition.bucket == 0)
      ranges.push_back(tablet.partition.range);
  }
  return ranges;
}

Result<FileConverter> FileConverter::create_converter(const InputFile& file, const Table& table,
                                                      const ConversionOptions& options) {
  FileConverter converter;
  converter.schema_ = table.schema;
  converter.partition_schema_ = table.partition_schema;
  converter.ranges_ = list_ranges(table);
  converter.is_csv_ = file.format == FileFormat::kCsv;
  ASSIGN_OR_RETURN(const arrow::FieldVector fields,
                   converter.match_fields(*file.fields, options.ignores_unknown_columns));
  for (const ColumnSchema& column : table.schema.columns) {
    if (!column.is_nullable && is_null(column.default_value) &&
        !std::ranges::contains(fields, column.name, &arrow::Field::name)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the file lacks column \"{}\", which is NOT NULL and has no constant default",
          column.name);
    }
  }
  ASSIGN_OR_RETURN(converter.converter_,
                   ArrowWriteConverter::create_converter(table.schema, arrow::Schema(fields), {}));
  RETURN_IF_ERROR(converter.detect_format(file, fields, options));
  return converter;
}

Result<arrow::FieldVector> FileConverter::match_fields(const arrow::Schema& fields,
                                                       bool ignores_unknown_columns) {
  arrow::FieldVector matched_fields;
  for (int index = 0; index < fields.num_fields(); ++index) {
    const std::string& name = fields.field(index)->name();
    if (const ColumnSchema* column = match_column(schema_, name)) {
      if (std::ranges::contains(matched_fields, column->name, &arrow::Field::name)) {
        return make_error(ErrorCode::kInvalidArgument, "the file has column \"{}\" twice",
                          column->name);
      }
      field_indexes_.push_back(index);
      matched_fields.push_back(fields.field(index)->WithName(column->name));
    } else if (ignores_unknown_columns) {
      continue;
    } else if (normalize_name(name).empty()) {
      unnamed_field_indexes_.push_back(index);
    } else {
      return make_error(ErrorCode::kInvalidArgument,
                        "the table has no column {:?}; its columns are {}. Rename the column, or "
                        "pass --ignore-unknown-columns",
                        name, std::views::transform(schema_.columns, &ColumnSchema::name));
    }
  }
  return matched_fields;
}

Result<void> FileConverter::detect_format(const InputFile& file,
                                          const arrow::FieldVector& matched_fields,
                                          const ConversionOptions& options) {
  FormatDetector detector;
  if (file.format != FileFormat::kParquet) {
    ASSIGN_OR_RETURN(BlockReader reader, file.open_reader());
    ASSIGN_OR_RETURN(std::optional<InputBlock> block, reader());
    ASSIGN_OR_RETURN(const InputBatch batch, block ? block->decode_rows() : InputBatch{});
    for (size_t index = 0; block && index < matched_fields.size(); ++index) {
      detector.observe_values(*batch.rows->column(field_indexes_[index]),
                              schema_.find_column(matched_fields[index]->name())->type);
    }
  }
  format_ = {.date_order = options.date_order.value_or(
                 detector.find_date_order().value_or(DateOrder::kUnknown)),
             .time_zone = options.time_zone};
  if (is_csv_) {
    format_.number_style =
        options.number_style.value_or(detector.find_number_style().value_or(file.number_style));
  }
  return {};
}

Result<WriteBatch> FileConverter::convert_batch(const InputBatch& batch) const {
  RETURN_IF_ERROR(check_unnamed_fields(batch));
  ASSIGN_OR_RETURN(const auto rows, convert_result(batch.rows->SelectColumns(field_indexes_)));
  auto write =
      converter_.convert_cells(*rows, [this](const auto& array, const ColumnSchema& column) {
        return convert_input_column(array, column.type, format_);
      });
  if (!write) {
    const auto& [field_index, cause] = write.error();
    const std::string text = get_cell_text(*rows->column(field_index), cause.row);
    const bool suggests_null = is_csv_ && is_common_null_spelling(text);
    return make_error(
        cause.error.code, "{}, column {:?}, value {}: {}{}", batch.describe_position(cause.row),
        rows->column_name(field_index), quote_excerpt(text), cause.error.message,
        suggests_null ? fmt::format("; if it means NULL, pass --null '{}'", text) : "");
  }
  if (const Result<void> valid = validate_write_batch(schema_, *write); !valid) {
    return add_context(valid.error(),
                       fmt::format("counting rows from 0 at {}", batch.describe_position(0)));
  }
  RETURN_IF_ERROR(check_ranges(batch, *write));
  return *std::move(write);
}

Result<void> FileConverter::check_unnamed_fields(const InputBatch& batch) const {
  for (const int index : unnamed_field_indexes_) {
    const arrow::Array& array = *batch.rows->column(index);
    for (int64_t row = 0; row < array.length(); ++row) {
      if (array.IsNull(row) || get_cell_text(array, row).empty()) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "{}: column {} has the value {} but no name. Name the column, or pass "
                        "--ignore-unknown-columns",
                        batch.describe_position(row), index + 1,
                        quote_excerpt(get_cell_text(array, row)));
    }
  }
  return {};
}

Result<void> FileConverter::check_ranges(const InputBatch& batch, const WriteBatch& write) const {
  if (!partition_schema_.range_key_index) return {};
  const uint32_t key_index = *partition_schema_.range_key_index;
  std::string encoded_value;
  for (size_t row = 0; row < write.rows.row_count; ++row) {
    encoded_value.clear();
    append_key_column(encoded_value, write.rows.columns[key_index].get_value(row));
    const auto successor = std::ranges::upper_bound(ranges_, encoded_value, {}, &KeyRange::lower);
    if (successor != ranges_.begin() && (successor - 1)->contains_key(encoded_value)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{}, column \"{}\": no range partition holds the value; add one with "
                      "nyala.add_range_partition",
                      batch.describe_position(row),
                      schema_.find_column(schema_.key_columns[key_index])->name);
  }
  return {};
}

}  // namespace nyala
