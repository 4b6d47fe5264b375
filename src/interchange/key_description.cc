#include "interchange/key_description.h"

#include <fmt/ranges.h>

#include "common/data/key_encoding.h"
#include "interchange/export/csv_output.h"
#include "interchange/import/input_file.h"

namespace nyala {
namespace {

std::string describe_key_value(Type type, const ValueView& value) {
  Column column(type);
  column.append_value(value);
  if (type.kind == TypeKind::kText || type.kind == TypeKind::kVarchar)
    return quote_excerpt(column.get_bytes(0));
  constexpr size_t kMaxTextBytes = 64;
  const std::string text = format_csv_cell(column, 0);
  return text.size() > kMaxTextBytes ? text.substr(0, kMaxTextBytes) + "..." : text;
}

}  // namespace

std::string describe_key(const Schema& schema, std::string_view encoded_key) {
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const ColumnId id : schema.key_columns) {
    const ColumnSchema& column = *schema.find_column(id);
    const PhysicalType type = get_physical_type(column.type);
    std::string scratch;
    names.push_back(column.name);
    values.push_back(describe_key_value(
        column.type, decode_key_column(split_key_column(encoded_key, type), type, scratch)));
  }
  return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

}  // namespace nyala
