#include "interchange/import/file_converter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <arrow/api.h>
#include <fmt/ranges.h>
#include <utf8_validity.h>

#include <nlohmann/json.hpp>
#include <random>
#include <ranges>

#include "common/data/hidden_key.h"
#include "interchange/arrow/write_splitting.h"
#include "interchange/import/change_labels.h"
#include "interchange/import/path_partitions.h"
#include "interchange/text/number_text.h"
#include "interchange/text/text_conversion.h"

namespace nyala {
namespace {

std::string get_cell_text(const arrow::Array& array, int64_t row) {
  const auto scalar = array.GetScalar(row);
  return scalar.ok() && (*scalar)->is_valid ? (*scalar)->ToString() : "";
}

bool is_common_null_spelling(std::string_view text) {
  return std::ranges::contains(std::array<std::string_view, 9>{"null", "na", "n/a", "#n/a", "none",
                                                               "nan", "nil", "\\n", "-"},
                               absl::AsciiStrToLower(text));
}

/// Makes a JSON document of each value that the file has as a string. Requires valid UTF-8.
Column quote_json_strings(const Column& values, const std::vector<bool>& is_string) {
  Column documents(values.get_type());
  for (size_t row = 0; row < values.get_row_count(); ++row) {
    is_string[row] ? documents.append_bytes(nlohmann::json(values.get_bytes(row)).dump())
                   : documents.append_value(values.get_value(row));
  }
  return documents;
}

bool is_numeric_text(const std::optional<SqlType>& type) {
  return type && type->name == "numeric" && !type->is_array;
}

/// Replaces the file's spelling of each number by that of SQL.
std::expected<Column, ConversionError> parse_numerics(const Column& values, NumberStyle style) {
  Column numbers(values.get_type());
  for (size_t row = 0; row < values.get_row_count(); ++row) {
    const std::string_view text =
        values.is_null(row) ? "" : absl::StripAsciiWhitespace(values.get_bytes(row));
    const Result<std::string> number = parse_numeric_text(text, style);
    if (!number) return std::unexpected(ConversionError{static_cast<int64_t>(row), number.error()});
    text.empty() ? numbers.append_null() : numbers.append_bytes(*number);
  }
  return numbers;
}

std::expected<Column, ConversionError> reject_rounding(Column values, const SqlType& type) {
  for (size_t row = 0; row < values.get_row_count(); ++row) {
    if (values.is_null(row)) continue;
    if (const Result<void> checked = check_numeric_scale(type, values.get_bytes(row)); !checked)
      return std::unexpected(ConversionError{static_cast<int64_t>(row), checked.error()});
  }
  return values;
}

}  // namespace

Result<void> check_numeric_scale(const SqlType& type, std::string_view text) {
  if (type.name != "numeric" || !type.modifier) return {};
  const SqlType exact_type{.name = type.name, .is_array = type.is_array};
  const std::string exact_text = make_canonical_text(exact_type, text).value_or("");
  for (const std::string_view element : absl::StrSplit(exact_text, absl::ByAnyChar("{,}"))) {
    const std::optional<DecimalNumber> number = scan_number(element, '.');
    if (!number || number->digits.empty() || number->exponent >= -type.scale) continue;
    return make_error(ErrorCode::kInvalidArgument, "has more {} than numeric({},{}) holds",
                      type.scale < 0 ? "significant digits" : "decimal places", *type.modifier,
                      type.scale);
  }
  return {};
}

std::array<int64_t, 2> generate_hidden_key() {
  std::random_device random;
  return HiddenKeyGenerator(std::uniform_int_distribution<uint64_t>()(random),
                            std::chrono::microseconds(absl::ToUnixMicros(absl::Now())))
      .generate_key();
}

void prepend_hidden_keys(const InputBatch& batch, std::array<int64_t, 2> first_key,
                         ColumnBatch& rows) {
  rows.columns.insert(rows.columns.begin(), first_key.size(), Column({TypeKind::kInt64}));
  for (int64_t row = 0; row < batch.rows->num_rows(); ++row) {
    rows.columns[0].append_int64(first_key[0] + batch.get_position(row));
    rows.columns[1].append_int64(first_key[1]);
  }
}

const ColumnSchema* match_column(const Schema& schema, const std::string& field_name) {
  if (const ColumnSchema* column = schema.find_column(field_name)) return column;
  auto matches = std::views::filter(
      schema.columns, [name = normalize_name(field_name)](const ColumnSchema& column) {
        return normalize_name(column.name) == name;
      });
  return std::ranges::distance(matches) == 1 ? &matches.front() : nullptr;
}

std::vector<KeyRange> list_ranges(const Table& table) {
  return table.partition_schema.range_key_index ? list_table_ranges(table)
                                                : std::vector<KeyRange>();
}

bool is_in_ranges(std::span<const KeyRange> ranges, const ValueView& value) {
  std::string encoded_value;
  append_key_column(encoded_value, value);
  const auto successor = std::ranges::upper_bound(ranges, encoded_value, {}, &KeyRange::lower);
  return successor != ranges.begin() && (successor - 1)->contains_key(encoded_value);
}

std::optional<size_t> find_row_outside_ranges(std::span<const KeyRange> ranges,
                                              const Column& values) {
  for (size_t row = 0; row < values.get_row_count(); ++row) {
    if (!is_in_ranges(ranges, values.get_value(row))) return row;
  }
  return std::nullopt;
}

Result<FileConverter> FileConverter::create_converter(const InputFile& file, const Table& table,
                                                      const ConversionOptions& options) {
  FileConverter converter;
  converter.schema_ = table.schema;
  converter.visible_schema_ = remove_hidden_key(table.schema);
  converter.partition_schema_ = table.partition_schema;
  converter.ranges_ = list_ranges(table);
  converter.sql_rules_ = table.sql_rules;
  converter.options_ = options;
  converter.file_format_ = file.format;
  converter.label_field_index_ = find_label_field(file, converter.visible_schema_);
  ASSIGN_OR_RETURN(const arrow::FieldVector fields, converter.match_fields(file));
  for (const ColumnSchema& column : converter.visible_schema_.columns) {
    if (!column.is_nullable && is_null(column.default_value) &&
        !std::ranges::contains(fields, column.name, &arrow::Field::name)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the file lacks column \"{}\", which is NOT NULL and has no constant default",
          column.name);
    }
  }
  ASSIGN_OR_RETURN(const auto field_converter,
                   ArrowWriteConverter::create_converter(
                       converter.visible_schema_, arrow::Schema(fields), {OperationKind::kUpsert}));
  converter.spec_ = field_converter.get_spec();
  RETURN_IF_ERROR(converter.check_sql_rules(converter.spec_));
  RETURN_IF_ERROR(converter.detect_formats(file));
  return converter;
}

Result<arrow::FieldVector> FileConverter::match_fields(const InputFile& file) {
  const arrow::Schema& fields = *file.fields;
  arrow::FieldVector matched_fields;
  for (int index = 0; index < fields.num_fields(); ++index) {
    if (index == label_field_index_) continue;
    const std::string& name = fields.field(index)->name();
    if (const ColumnSchema* column = match_column(visible_schema_, name)) {
      if (std::ranges::contains(matched_fields, column->name, &arrow::Field::name)) {
        return make_error(ErrorCode::kInvalidArgument, "the file has column \"{}\" twice",
                          column->name);
      }
      sources_[column->id].field_index = index;
      matched_fields.push_back(fields.field(index)->WithName(column->name));
    } else if (options_.ignores_unknown_columns) {
      continue;
    } else if (normalize_name(name).empty()) {
      unnamed_field_indexes_.push_back(index);
    } else {
      return make_error(ErrorCode::kInvalidArgument,
                        "the table has no column {:?}; its columns are {}. Rename the column, or "
                        "pass --ignore-unknown-columns",
                        name, std::views::transform(visible_schema_.columns, &ColumnSchema::name));
    }
  }
  if (std::ssize(matched_fields) <= file.partition_field_count &&
      fields.num_fields() > file.partition_field_count) {
    return make_error(ErrorCode::kInvalidArgument, "the file has none of the columns {}",
                      std::views::transform(visible_schema_.columns, &ColumnSchema::name));
  }
  return matched_fields;
}

Result<void> FileConverter::detect_formats(const InputFile& file) {
  InputBatch batch;
  if (file.format != FileFormat::kParquet) {
    ASSIGN_OR_RETURN(BlockReader reader, file.open_reader());
    ASSIGN_OR_RETURN(std::optional<InputBlock> block, reader());
    ASSIGN_OR_RETURN(batch, block ? block->decode_rows() : InputBatch{});
  }
  for (auto& [id, source] : sources_) {
    FormatDetector detector;
    const ColumnSchema& column = *schema_.find_column(id);
    const bool is_numeric = is_numeric_text(find_text_stored_type(sql_rules_, column));
    if (batch.rows != nullptr)
      detector.observe_values(*batch.rows->column(source.field_index),
                              is_numeric ? Type{TypeKind::kFloat64} : column.type);
    source.format = {.date_order = options_.date_order.value_or(
                         detector.find_date_order().value_or(DateOrder::kUnknown)),
                     .time_zone = options_.time_zone,
                     .rounds_timestamps = !schema_.is_key_column(id)};
    if (file.format != FileFormat::kCsv || is_partition_field(file, source.field_index)) continue;
    source.format.number_style =
        options_.number_style.value_or(detector.choose_number_style(file.delimiter));
  }
  return {};
}

std::expected<Column, ConversionError> FileConverter::convert_column(
    const InputBatch& batch, const ColumnSchema& column) const {
  const Source& source = sources_.at(column.id);
  const std::optional<SqlType> type = find_text_stored_type(sql_rules_, column);
  auto values =
      format_for_sql_type(*batch.rows, source.field_index, type).and_then([&](const auto& array) {
        return convert_input_column(array, column.type, source.format);
      });
  if (!values) return values;
  if (is_numeric_text(type)) values = parse_numerics(*values, source.format.number_style);
  if (values && type && type->name == "numeric" && type->modifier)
    values = reject_rounding(*std::move(values), *type);
  if (!values) return values;
  if (type && !type->is_array && type->name.starts_with("json") && !batch.is_json_string.empty()) {
    values = quote_json_strings(*values, batch.is_json_string[source.field_index]);
  }
  if (!batch.presence.empty() && !column.is_nullable && !schema_.is_key_column(column.id)) {
    // A row without the field is valid only if the column has a default. The value is never sent.
    Column completed(column.type);
    Value default_value = column.default_value;
    for (const SqlRules::EnumValue& value :
         type ? type->enum_values : std::span<const SqlRules::EnumValue>()) {
      if (column.default_value == Value(value.stored_text)) default_value = value.label;
    }
    for (size_t row = 0; row < values->get_row_count(); ++row) {
      completed.append_value(batch.presence[source.field_index][row] ? values->get_value(row)
                                                                     : view_value(default_value));
    }
    values = std::move(completed);
  }
  return make_storable(*std::move(values), schema_, column, sql_rules_);
}

Error FileConverter::describe_cell_error(const InputBatch& batch, const ColumnSchema& column,
                                         const ConversionError& cause) const {
  const std::string text =
      get_cell_text(*batch.rows->column(sources_.at(column.id).field_index), cause.row);
  std::string hint;
  if (file_format_ == FileFormat::kCsv && is_common_null_spelling(text)) {
    hint = fmt::format("; if it means NULL, pass --null '{}'", text);
  } else if (file_format_ == FileFormat::kCsv && !utf8_range::IsStructurallyValid(text)) {
    hint = "; pass the encoding of the file, as in --encoding windows-1252";
  }
  return {cause.error.code,
          fmt::format("{}, column {:?}, value {}: {}{}", batch.describe_position(cause.row),
                      column.name, quote_excerpt(text), cause.error.message, hint)};
}

Result<ColumnBatch> FileConverter::convert_columns(const InputBatch& batch,
                                                   std::span<const ColumnId> ids) const {
  ColumnBatch rows{.row_count = static_cast<size_t>(batch.rows->num_rows())};
  for (const ColumnId id : ids) {
    const ColumnSchema& column = *schema_.find_column(id);
    auto values = convert_column(batch, column);
    if (!values) return std::unexpected(describe_cell_error(batch, column, values.error()));
    rows.columns.push_back(*std::move(values));
  }
  return rows;
}

Result<ColumnBatch> FileConverter::convert_keys(const InputBatch& batch) const {
  return convert_columns(batch, schema_.key_columns);
}

Result<std::vector<WriteBatch>> FileConverter::convert_batch(const InputBatch& batch) const {
  RETURN_IF_ERROR(check_unnamed_fields(batch));
  std::vector<ColumnId> ids = visible_schema_.key_columns;
  std::vector<const std::vector<bool>*> presence;
  for (const Assignment& assignment : spec_.assignments) {
    ids.push_back(assignment.column);
    if (!batch.presence.empty())
      presence.push_back(&batch.presence[sources_.at(assignment.column).field_index]);
  }
  WriteBatch write{spec_};
  ASSIGN_OR_RETURN(write.rows, convert_columns(batch, ids));
  if (has_hidden_key(schema_)) prepend_hidden_keys(batch, first_hidden_key_, write.rows);
  const size_t key_column_count = schema_.key_columns.size();
  if (const Result<void> valid = validate_write_batch(schema_, write); !valid) {
    return add_context(valid.error(),
                       fmt::format("counting rows from 0 at {}", batch.describe_position(0)));
  }
  RETURN_IF_ERROR(check_ranges(batch, write));
  std::vector<WriteBatch> writes;
  std::vector<bool> is_deletion;
  if (label_field_index_) {
    ASSIGN_OR_RETURN(is_deletion, read_deletion_flags(batch, *label_field_index_, schema_));
  } else if (presence.empty()) {
    writes.push_back(std::move(write));
    return writes;
  }
  writes = label_field_index_ ? split_deletions(schema_, std::move(write), presence, is_deletion)
                              : split_by_presence(write, key_column_count, presence);
  for (const WriteBatch& part : writes) RETURN_IF_ERROR(check_sql_rules(part.spec));
  return writes;
}

Result<void> FileConverter::check_sql_rules(const WriteSpec& spec) const {
  const Result<void> is_allowed = reject_affected_writes(sql_rules_, schema_, {&spec, 1});
  if (is_allowed || options_.ignores_sql_rules) return {};
  return make_error(is_allowed.error().code,
                    "{}. \\copy in psql evaluates it, and --ignore-sql-rules skips it",
                    is_allowed.error().message);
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
  if (const auto row = find_row_outside_ranges(ranges_, write.rows.columns[key_index])) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}, column \"{}\": no range partition holds the value; add one with "
                      "nyala.add_range_partition",
                      batch.describe_position(*row),
                      schema_.find_column(schema_.key_columns[key_index])->name);
  }
  return {};
}

}  // namespace nyala
