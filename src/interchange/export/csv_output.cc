#include "interchange/export/csv_output.h"

#include <absl/strings/ascii.h>
#include <fmt/compile.h>

#include <algorithm>

#include "client/write/sql_type_text.h"
#include "interchange/import/input_file.h"
#include "interchange/text/number_text.h"
#include "interchange/text/text_chunk_reader.h"
#include "interchange/text/text_conversion.h"

namespace nyala {
namespace {

void append_quoted(std::string_view text, std::string& output) {
  output += '"';
  for (size_t offset = text.find('"'); offset != std::string_view::npos; offset = text.find('"')) {
    output.append(text.substr(0, offset + 1)).append(1, '"');
    text.remove_prefix(offset + 1);
  }
  output.append(text).append(1, '"');
}

void append_number(auto value, std::string& output) {
  std::array<char, 48> buffer;
  output.append(buffer.data(), fmt::format_to(buffer.data(), FMT_COMPILE("{}"), value));
}

void append_decimal(Int128 value, size_t scale, std::string& output) {
  if (value < 0) output += '-';
  const size_t start = output.size();
  append_number(value < 0 ? -value : value, output);
  if (scale == 0) return;
  if (const size_t digit_count = output.size() - start; digit_count <= scale)
    output.insert(start, scale + 1 - digit_count, '0');
  output.insert(output.size() - scale, 1, '.');
}

void append_cell(const Column& column, size_t row, std::string& output) {
  const Type type = column.get_type();
  switch (type.kind) {
    case TypeKind::kBoolean:
      output += column.get_int64(row) != 0 ? "true" : "false";
      return;
    case TypeKind::kFloat32:
      return append_number(static_cast<float>(column.get_double(row)), output);
    case TypeKind::kFloat64:
      return append_number(column.get_double(row), output);
    case TypeKind::kDecimal:
      return append_decimal(get_physical_type(type) == PhysicalType::kInt128
                                ? column.get_int128(row)
                                : column.get_int64(row),
                            type.scale, output);
    case TypeKind::kText:
    case TypeKind::kVarchar:
      return append_quoted(column.get_bytes(row), output);
    case TypeKind::kInt16:
    case TypeKind::kInt32:
    case TypeKind::kInt64:
      return append_number(column.get_int64(row), output);
    default:
      output += format_cell(column, row);
  }
}

bool is_text_column(const Column& column) {
  const TypeKind kind = column.get_type().kind;
  return kind == TypeKind::kText || kind == TypeKind::kVarchar;
}

bool has_line_break(const ColumnBatch& batch, size_t row) {
  return std::ranges::any_of(batch.columns, [row](const Column& column) {
    return is_text_column(column) && !column.is_null(row) &&
           column.get_bytes(row).find_first_of("\r\n") != std::string_view::npos;
  });
}

bool needs_quotes(std::string_view text) {
  return text.find_first_of(",;|\t\r\n\"\\") != std::string_view::npos ||
         absl::StripAsciiWhitespace(text) != text || text.starts_with(kByteOrderMark);
}

/// Returns 1234e-3 for 1.234, which keeps the scale of a numeric.
std::string remove_decimal_point(std::string text) {
  const size_t point_offset = text.find('.');
  const size_t scale = text.size() - point_offset - 1;
  return fmt::format("{}e-{}", text.erase(point_offset, 1), scale);
}

}  // namespace

std::string format_csv_cell(const Column& column, size_t row) {
  std::string output;
  append_cell(column, row, output);
  return output;
}

CsvFormat::CsvFormat(const Schema& schema, const SqlRules& rules, char delimiter)
    : delimiter_(delimiter) {
  for (const ColumnSchema& column : schema.columns) {
    names_.push_back(column.name);
    plain_name_count_ += !needs_quotes(column.name);
    normalized_names_.push_back(normalize_name(column.name));
    const std::optional<SqlType> type = find_text_stored_type(rules, column);
    is_numeric_text_.push_back(type && type->name == "numeric" && !type->is_array);
  }
}

std::string CsvFormat::format_header() const {
  std::string output;
  for (const std::string& name : names_) {
    needs_quotes(name) ? append_quoted(name, output) : void(output += name);
    output += delimiter_;
  }
  output.back() = '\n';
  return output;
}

bool CsvFormat::has_header_text(const ColumnBatch& batch, size_t row) const {
  for (size_t index = 0; index < names_.size(); ++index) {
    const Column& column = batch.columns[index];
    if (!is_text_column(column) || column.is_null(row) ||
        normalize_name(column.get_bytes(row)) != normalized_names_[index]) {
      return false;
    }
  }
  return true;
}

bool CsvFormat::must_be_last(const ColumnBatch& batch, size_t row) const {
  return plain_name_count_ == 1 && has_header_text(batch, row);
}

std::optional<size_t> CsvFormat::find_unquoted_column(const ColumnBatch& batch, size_t row) const {
  if (plain_name_count_ < 2 || !has_header_text(batch, row)) return std::nullopt;
  std::optional<size_t> last_index;
  for (size_t index = 0; index < names_.size(); ++index) {
    const std::string_view text = batch.columns[index].get_bytes(row);
    if (!needs_quotes(names_[index]) && !text.empty() && !needs_quotes(text)) last_index = index;
  }
  return last_index;
}

std::string CsvFormat::format_rows(const ColumnBatch& batch) const {
  std::string output;
  output.reserve(2 * get_size_bytes(batch));
  for (size_t row = 0; row < batch.row_count; ++row) {
    // Otherwise the lines of one row could also be several rows of a file without quoting.
    const bool quotes_all = delimiter_ != ',' && has_line_break(batch, row);
    const std::optional<size_t> unquoted_index = find_unquoted_column(batch, row);
    for (size_t index = 0; index < batch.columns.size(); ++index) {
      const Column& column = batch.columns[index];
      const size_t start = output.size();
      // With a tab as the delimiter, 1.234 could also be a German thousand, and 1.2340 cannot.
      if (index == unquoted_index) {
        output += column.get_bytes(row);
      } else if (delimiter_ != ',' && is_numeric_text_[index] && !column.is_null(row) &&
                 is_ambiguous_number(column.get_bytes(row))) {
        append_quoted(remove_decimal_point(std::string(column.get_bytes(row))), output);
      } else if (!column.is_null(row)) {
        append_cell(column, row, output);
      }
      const TypeKind kind = column.get_type().kind;
      if (delimiter_ != ',' && kind >= TypeKind::kFloat32 && kind <= TypeKind::kDecimal &&
          is_ambiguous_number(std::string_view(output).substr(start))) {
        const size_t exponent_offset = output.find('e', start);
        output.insert(std::min(exponent_offset, output.size()), 1, '0');
      }
      if (quotes_all && output.size() > start && output[start] != '"') {
        output.insert(start, 1, '"') += '"';
      }
      output += delimiter_;
    }
    output.back() = '\n';
  }
  return output;
}

}  // namespace nyala
