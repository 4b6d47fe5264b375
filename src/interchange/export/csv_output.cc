#include "interchange/export/csv_output.h"

#include <absl/strings/ascii.h>
#include <fmt/compile.h>

#include <algorithm>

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

bool has_line_break(const ColumnBatch& batch, size_t row) {
  return std::ranges::any_of(batch.columns, [row](const Column& column) {
    const TypeKind kind = column.get_type().kind;
    return (kind == TypeKind::kText || kind == TypeKind::kVarchar) && !column.is_null(row) &&
           column.get_bytes(row).find_first_of("\r\n") != std::string_view::npos;
  });
}

}  // namespace

std::string format_csv_cell(const Column& column, size_t row) {
  std::string output;
  append_cell(column, row, output);
  return output;
}

std::string format_csv_header(const Schema& schema, char delimiter) {
  std::string output;
  for (const ColumnSchema& column : schema.columns) {
    const bool is_plain = column.name.find_first_of(",;|\t\r\n\"\\") == std::string::npos &&
                          absl::StripAsciiWhitespace(column.name) == column.name &&
                          !column.name.starts_with(kByteOrderMark);
    is_plain ? void(output += column.name) : append_quoted(column.name, output);
    output += delimiter;
  }
  output.back() = '\n';
  return output;
}

std::string format_csv_rows(const ColumnBatch& batch, char delimiter) {
  std::string output;
  output.reserve(2 * get_size_bytes(batch));
  for (size_t row = 0; row < batch.row_count; ++row) {
    // Otherwise the lines of one row could also be several rows of a file without quoting.
    const bool quotes_all = delimiter != ',' && has_line_break(batch, row);
    for (const Column& column : batch.columns) {
      const size_t start = output.size();
      if (!column.is_null(row)) append_cell(column, row, output);
      // With this delimiter, 1.234 could also be a German thousand, and 1.2340 cannot.
      const TypeKind kind = column.get_type().kind;
      if (delimiter != ',' && kind >= TypeKind::kFloat32 && kind <= TypeKind::kDecimal &&
          is_ambiguous_number(std::string_view(output).substr(start))) {
        const size_t exponent_offset = output.find('e', start);
        output.insert(std::min(exponent_offset, output.size()), 1, '0');
      }
      if (quotes_all && output.size() > start && output[start] != '"') {
        output.insert(start, 1, '"') += '"';
      }
      output += delimiter;
    }
    output.back() = '\n';
  }
  return output;
}

}  // namespace nyala
