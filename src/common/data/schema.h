// Table schemas.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/data/types.h"
#include "common/ids.h"

namespace nyala {

struct ColumnSchema {
  ColumnId id;
  std::string name;
  Type type;
  bool is_nullable = true;
  /// Stored when an insert omits the column, and read from rows older than the column.
  /// It never changes after the column is created.
  Value default_value;
  /// Each tablet keeps a secondary index of the column. No result depends on it.
  bool is_indexed = false;

  friend bool operator==(const ColumnSchema&, const ColumnSchema&) = default;
};

struct Schema {
  /// Starts at 1 and increases with each schema change.
  uint32_t version = 1;
  /// In declaration order. Key columns may be at any position.
  std::vector<ColumnSchema> columns;
  /// The primary key in key order. Never changes.
  std::vector<ColumnId> key_columns;
  /// If set, a write that would lower this column of a row gives kSkipped. For tombstone_retention
  /// after a deletion, so does an insert that does not exceed the deleted version. A deletion that
  /// assigns the column has that version, and applies to an absent row too. Neither ever changes.
  ColumnId version_column;
  std::chrono::milliseconds tombstone_retention = std::chrono::days(1);

  /// Return nullptr if there is no such column.
  const ColumnSchema* find_column(ColumnId id) const;
  const ColumnSchema* find_column(std::string_view name) const;
  bool is_key_column(ColumnId id) const;
  std::vector<Type> get_key_types() const;

  friend bool operator==(const Schema&, const Schema&) = default;
};

/// Checks limits, unique names and IDs, defaults, and that key columns exist and are not nullable.
Result<void> validate_schema(const Schema& schema);
/// Checks that `column` of `schema` can be its version column.
Result<void> validate_version_column(const Schema& schema, const ColumnSchema& column);

std::string encode_schema(const Schema& schema);
/// Decodes and validates.
Result<Schema> decode_schema(std::string_view encoded);
/// These two access Schema::version in a valid result of encode_schema, in constant time.
uint32_t read_schema_version(std::string_view encoded);
void write_schema_version(std::string& encoded, uint32_t version);

}  // namespace nyala
