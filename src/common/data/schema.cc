#include "common/data/schema.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/data/hidden_key.h"
#include "common/limits.h"

namespace nyala {
namespace {

/// Version 2 added is_indexed, and version 3 the version column. A schema has the lowest that it
/// can.
constexpr uint8_t kSchemaFormatVersion = 3;
constexpr std::chrono::days kMaxTombstoneRetention{3660};

Result<void> validate_column(const ColumnSchema& column) {
  if (!column.id || column.name.empty() || !validate_value({TypeKind::kText}, column.name)) {
    return make_error(ErrorCode::kInvalidArgument, "a column needs a nonzero ID and a UTF-8 name");
  }
  if (!is_valid_type(column.type) || column.type.kind == TypeKind::kInterval) {
    return make_error(ErrorCode::kUnsupported, "type {} is not a column type", column.type);
  }
  if (auto valid = validate_value(column.type, view_value(column.default_value)); !valid) {
    return add_context(valid.error(), "default");
  }
  return {};
}

}  // namespace

const ColumnSchema* Schema::find_column(ColumnId id) const {
  // IDs usually count from 1 in declaration order.
  if (id.value - 1 < columns.size() && columns[id.value - 1].id == id)
    return &columns[id.value - 1];
  const auto column = std::ranges::find(columns, id, &ColumnSchema::id);
  return column == columns.end() ? nullptr : &*column;
}

const ColumnSchema* Schema::find_column(std::string_view name) const {
  const auto column = std::ranges::find(columns, name, &ColumnSchema::name);
  return column == columns.end() ? nullptr : &*column;
}

bool Schema::is_key_column(ColumnId id) const { return std::ranges::contains(key_columns, id); }

std::vector<Type> Schema::get_key_types() const {
  std::vector<Type> types;
  for (const ColumnId id : key_columns) types.push_back(find_column(id)->type);
  return types;
}

Result<void> validate_schema(const Schema& schema) {
  const size_t column_count = std::ranges::count_if(
      schema.columns, [](const ColumnSchema& column) { return !is_hidden_column(column.id); });
  if (column_count > kMaxColumnCount || schema.key_columns.size() > kMaxKeyColumnCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "table has {} columns and {} key columns; the limits are {} and {}",
                      column_count, schema.key_columns.size(), kMaxColumnCount, kMaxKeyColumnCount);
  }
  absl::flat_hash_set<ColumnId> ids;
  absl::flat_hash_set<std::string_view> names;
  for (const ColumnSchema& column : schema.columns) {
    if (auto valid = validate_column(column); !valid) {
      return add_context(valid.error(), fmt::format("column \"{}\"", column.name));
    }
    if (!ids.insert(column.id).second || !names.insert(column.name).second) {
      return make_error(ErrorCode::kInvalidArgument, "column \"{}\" (ID {}) is defined twice",
                        column.name, column.id);
    }
  }
  if (schema.key_columns.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a table needs a primary key");
  }
  for (const ColumnId id : schema.key_columns) {
    if (ids.erase(id) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "key column ID {} is unknown or repeated", id);
    }
    if (const ColumnSchema* column = schema.find_column(id); column->is_nullable) {
      return make_error(ErrorCode::kInvalidArgument, "key column \"{}\" is nullable", column->name);
    }
  }
  if (!schema.version_column) return {};
  if (has_hidden_key(schema))
    return make_error(ErrorCode::kInvalidArgument, "a version column requires a primary key");
  if (schema.tombstone_retention < std::chrono::seconds(1) ||
      schema.tombstone_retention > kMaxTombstoneRetention) {
    return make_error(ErrorCode::kInvalidArgument,
                      "tombstone_retention must be from 1 s to {} days: tombstone_retention_ms={}",
                      kMaxTombstoneRetention.count(), schema.tombstone_retention.count());
  }
  const ColumnSchema* version_column = schema.find_column(schema.version_column);
  if (version_column != nullptr) return validate_version_column(schema, *version_column);
  return make_error(ErrorCode::kInvalidArgument, "the table needs its version column: column_id={}",
                    schema.version_column);
}

Result<void> validate_version_column(const Schema& schema, const ColumnSchema& column) {
  if (get_physical_type(column.type) == PhysicalType::kInt64 &&
      column.type.kind != TypeKind::kBoolean && !column.is_nullable &&
      !schema.is_key_column(column.id)) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "version column \"{}\" must be NOT NULL, outside the primary key, and an integer, "
      "a date, a timestamp or a numeric of up to 18 digits: type={}",
      column.name, column.type);
}

std::string encode_schema(const Schema& schema) {
  std::string encoded;
  ByteWriter writer(encoded);
  const bool has_index = std::ranges::any_of(schema.columns, &ColumnSchema::is_indexed);
  const uint8_t version = schema.version_column ? kSchemaFormatVersion : has_index ? 2 : 1;
  writer.write_fixed(version);
  writer.write_fixed(schema.version);
  writer.write_varint(schema.columns.size());
  for (const ColumnSchema& column : schema.columns) {
    writer.write_fixed(column.id);
    writer.write_string(column.name);
    write_type(writer, column.type);
    writer.write_fixed<uint8_t>(column.is_nullable);
    write_value(writer, view_value(column.default_value));
    if (version >= 2) writer.write_fixed<uint8_t>(column.is_indexed);
  }
  writer.write_varint(schema.key_columns.size());
  writer.write_array<ColumnId>(schema.key_columns);
  if (version >= 3) {
    writer.write_fixed(schema.version_column);
    writer.write_varint(schema.tombstone_retention.count());
  }
  return encoded;
}

Result<Schema> decode_schema(std::string_view encoded) {
  ByteReader reader(encoded);
  const auto version = reader.read_fixed<uint8_t>();
  if (version > kSchemaFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "decode_schema: format_version={} maximum={}",
                      version, kSchemaFormatVersion);
  }
  Schema schema{.version = reader.read_fixed<uint32_t>()};
  for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
    schema.columns.push_back({.id = reader.read_fixed<ColumnId>(),
                              .name = std::string(reader.read_string()),
                              .type = read_type(reader),
                              .is_nullable = reader.read_fixed<uint8_t>() != 0,
                              .default_value = read_value(reader),
                              .is_indexed = version >= 2 && reader.read_fixed<uint8_t>() != 0});
  }
  for (size_t count = reader.read_count(); count > 0; --count) {
    schema.key_columns.push_back(reader.read_fixed<ColumnId>());
  }
  if (version >= 3) {
    schema.version_column = reader.read_fixed<ColumnId>();
    schema.tombstone_retention = std::chrono::milliseconds(reader.read_varint());
  }
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "decode_schema: malformed schema: size={}",
                      encoded.size());
  }
  RETURN_IF_ERROR(validate_schema(schema));
  return schema;
}

uint32_t read_schema_version(std::string_view encoded) {
  return ByteReader(encoded.substr(sizeof kSchemaFormatVersion)).read_fixed<uint32_t>();
}

void write_schema_version(std::string& encoded, uint32_t version) {
  std::string field;
  ByteWriter(field).write_fixed(version);
  encoded.replace(sizeof kSchemaFormatVersion, field.size(), field);
}

}  // namespace nyala
