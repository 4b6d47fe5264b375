// The definitions of a publication's tables.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "ingest/postgres/postgres_connection.h"

namespace nyala {

struct SourceEnumValue {
  uint32_t oid = 0;
  std::string label;
  /// Changes when the value is renamed.
  std::string catalog_version;

  friend bool operator==(const SourceEnumValue&, const SourceEnumValue&) = default;
};

struct SourceColumn {
  /// As pg_attribute.attnum, which a table never reuses.
  int32_t number = 0;
  std::string name;
  uint32_t type_oid = 0;
  int32_t type_modifier = 0;
  /// The SQL type of the target column. Empty for a composite type.
  std::string target_type;
  /// Changes with ALTER COLUMN ... TYPE, which also creates the default again, and with other DDL.
  std::string catalog_version;
  /// Of the column's type, or of its elements or bounds.
  std::vector<SourceEnumValue> enum_values;
  /// A SQL literal of the value that the rows which precede the column probably have.
  std::string initial_value;

  friend bool operator==(const SourceColumn&, const SourceColumn&) = default;
};

struct SourceTable {
  uint32_t oid = 0;
  std::string schema_name;
  std::string name;
  /// The published columns, by ascending number.
  std::vector<SourceColumn> columns;
  /// The replica identity's index, or else a primary key that is not deferrable, or else empty.
  std::vector<std::string> key_names;
  /// Changes with DDL that can interrupt the publication of the table, or its key constraint.
  std::string publication_version;
  /// Has SourceColumn::catalog_version of the row filter's columns, which need not be published.
  std::string filter_version;
  /// Changes when the table is rewritten or truncated.
  uint32_t file_node = 0;
  /// Unless it is zero, it changes when ALTER TABLE rewrites the table.
  uint32_t toast_oid = 0;
  bool is_partitioned = false;
  /// PostgreSQL forbids that only for a table that a publication names.
  bool can_be_unlogged = false;

  const SourceColumn* find_column(int32_t number) const;
  /// Returns `relation_name`, quoted and qualified with the table's schema.
  std::string qualify_name(std::string_view relation_name) const;
  std::string get_sql_name() const { return qualify_name(name); }

  friend bool operator==(const SourceTable&, const SourceTable&) = default;
};

/// Returns the tables by ascending OID. Fails unless the publication has all kinds of changes.
Result<std::vector<SourceTable>> read_published_tables(PostgresConnection& connection,
                                                       const std::string& publication_name);

}  // namespace nyala
