#include "client/sql_rules.h"

#include <algorithm>

#include "common/list_reader.h"

namespace nyala {
namespace {

/// Release 0.6.0 reads it as any materialized view.
constexpr uint64_t kUnpopulatedViewTag = 2;

Result<void> reject_affected_write(const SqlRules& rules, const Schema& schema,
                                   const WriteSpec& spec) {
  if (rules.is_materialized_view) {
    return make_error(ErrorCode::kUnsupported,
                      "the table is a materialized view, which only REFRESH can write");
  }
  const bool may_insert =
      spec.kind == OperationKind::kInsert || spec.kind == OperationKind::kUpsert;
  const auto is_changed = [&](ColumnId id) {
    if (spec.kind == OperationKind::kDelete) return false;
    return std::ranges::any_of(spec.assignments, [&](const Assignment& assignment) {
      return assignment.column == id && assignment.update_action != UpdateAction::kKeep;
    });
  };
  const auto is_set_on_insert = [&](ColumnId id) {
    return schema.is_key_column(id) ||
           std::ranges::any_of(spec.assignments, [&](const Assignment& assignment) {
             return assignment.column == id && assignment.sets_on_insert;
           });
  };
  for (const SqlRules::Check& check : rules.checks) {
    if (!may_insert && spec.program.empty() && std::ranges::none_of(check.columns, is_changed))
      continue;
    return make_error(
        ErrorCode::kUnsupported,
        "the write is subject to CHECK constraint \"{}\", which only a SQL gateway can evaluate",
        check.name);
  }
  for (const ColumnId id : rules.default_columns) {
    const ColumnSchema* column = schema.find_column(id);
    if (!may_insert || column == nullptr || is_set_on_insert(id)) continue;
    return make_error(
        ErrorCode::kUnsupported,
        "the write omits column \"{}\", whose default only a SQL gateway can evaluate",
        column->name);
  }
  return {};
}

void write_column_ids(ByteWriter& writer, std::span<const ColumnId> ids) {
  writer.write_varint(ids.size());
  writer.write_array(ids);
}

std::vector<ColumnId> read_column_ids(ByteReader& reader) {
  std::vector<ColumnId> ids(reader.read_count());
  for (ColumnId& id : ids) id = reader.read_fixed<ColumnId>();
  return ids;
}

}  // namespace

Result<void> reject_affected_writes(const SqlRules& rules, const Schema& schema,
                                    std::span<const WriteSpec> specs) {
  for (const WriteSpec& spec : specs) RETURN_IF_ERROR(reject_affected_write(rules, schema, spec));
  return {};
}

void write_sql_rules(ByteWriter& writer, const SqlRules& rules) {
  writer.write_varint(rules.checks.size());
  for (const SqlRules::Check& check : rules.checks) {
    writer.write_string(check.name);
    write_column_ids(writer, check.columns);
  }
  write_column_ids(writer, rules.default_columns);
  writer.write_varint(rules.column_types.size());
  for (const SqlRules::ColumnType& type : rules.column_types) {
    writer.write_fixed(type.column);
    writer.write_string(type.type_name);
    writer.write_varint(type.enum_values.size());
    for (const SqlRules::EnumValue& value : type.enum_values) {
      writer.write_string(value.label);
      writer.write_string(value.stored_text);
    }
  }
  writer.write_varint(rules.is_unpopulated_view ? kUnpopulatedViewTag : rules.is_materialized_view);
}

SqlRules read_sql_rules(ByteReader& reader) {
  SqlRules rules;
  for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
    rules.checks.push_back({std::string(reader.read_string()), read_column_ids(reader)});
  }
  rules.default_columns = read_column_ids(reader);
  for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
    rules.column_types.push_back(
        {reader.read_fixed<ColumnId>(), std::string(reader.read_string())});
    rules.column_types.back().enum_values = read_list(reader, [&] {
      return SqlRules::EnumValue{std::string(reader.read_string()),
                                 std::string(reader.read_string())};
    });
  }
  const uint64_t view_tag = reader.read_varint();
  rules.is_materialized_view = view_tag != 0;
  rules.is_unpopulated_view = view_tag == kUnpopulatedViewTag;
  return rules;
}

}  // namespace nyala
