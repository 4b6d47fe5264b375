#include "common/data/expression.h"

#include "common/limits.h"
#include "common/list_reader.h"

namespace nyala {
namespace {

Expression read_subtree(ByteReader& reader, size_t depth,
                        const std::function<std::vector<Value>(ExpressionKind)>& read_values) {
  Expression expression;
  if (depth > kMaxExpressionDepth) {
    reader.mark_failed();
    return expression;
  }
  expression.kind = reader.read_fixed<ExpressionKind>();
  expression.type = read_type(reader);
  if (expression.kind == ExpressionKind::kColumn) {
    const uint64_t id = reader.read_varint();
    if (id > UINT32_MAX) reader.mark_failed();
    expression.column = ColumnId{static_cast<uint32_t>(id)};
    return expression;
  }
  expression.values = read_values(expression.kind);
  expression.arguments =
      read_list(reader, [&] { return read_subtree(reader, depth + 1, read_values); });
  return expression;
}

}  // namespace

void write_expression(ByteWriter& writer, const Expression& expression) {
  writer.write_fixed(expression.kind);
  write_type(writer, expression.type);
  if (expression.kind == ExpressionKind::kColumn) {
    writer.write_varint(expression.column.value);
    return;
  }
  writer.write_varint(expression.values.size());
  for (const Value& value : expression.values) write_value(writer, view_value(value));
  writer.write_varint(expression.arguments.size());
  for (const Expression& argument : expression.arguments) write_expression(writer, argument);
}

Expression read_expression(ByteReader& reader) {
  return read_expression(reader, [&](ExpressionKind) {
    return read_list(reader, [&] { return read_value(reader); });
  });
}

Expression read_expression(ByteReader& reader,
                           const std::function<std::vector<Value>(ExpressionKind)>& read_values) {
  return read_subtree(reader, 1, read_values);
}

}  // namespace nyala
