// The parts of a table's definition that only SQL gateways can evaluate.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/data/row_operation.h"

namespace nyala {

struct SqlRules {
  struct Check {
    std::string name;
    std::vector<ColumnId> columns;
  };

  struct EnumValue {
    std::string label;
    /// What rows contain. It differs from the label after a RENAME VALUE.
    std::string stored_text;
  };

  struct ColumnType {
    ColumnId column;
    /// As PostgreSQL's format_type prints it, but with "enum" for any enum type.
    std::string type_name;
    /// In the order of the enum type.
    std::vector<EnumValue> enum_values;
  };

  /// The enforced CHECK constraints.
  std::vector<Check> checks;
  /// The columns whose SQL default is not ColumnSchema::default_value.
  std::vector<ColumnId> default_columns;
  /// The SQL types that ColumnSchema::type does not express, such as jsonb and timestamp(0).
  /// sql_values.h applies them.
  std::vector<ColumnType> column_types;
  /// Only REFRESH writes the table.
  bool is_materialized_view = false;
  /// Scans fail, as queries do.
  bool is_unpopulated_view = false;
};

/// Returns kUnsupported if a gateway would evaluate one of `rules` for a write with one of `specs`.
Result<void> reject_affected_writes(const SqlRules& rules, const Schema& schema,
                                    std::span<const WriteSpec> specs);

void write_sql_rules(ByteWriter& writer, const SqlRules& rules);
/// Marks `reader` failed on malformed input.
SqlRules read_sql_rules(ByteReader& reader);

}  // namespace nyala
