// The parts of a table's definition that only SQL gateways can evaluate.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/row_operation.h"

namespace nyala {

struct SqlRules {
  struct Check {
    std::string name;
    std::vector<ColumnId> columns;
  };

  /// The enforced CHECK constraints.
  std::vector<Check> checks;
  /// The columns whose SQL default is not ColumnSchema::default_value.
  std::vector<ColumnId> default_columns;
  /// The columns that store the text form of another SQL type, such as jsonb.
  std::vector<ColumnId> text_stored_columns;
};

/// Returns kUnsupported if a gateway would evaluate one of `rules` for a write with one of `specs`.
Result<void> refuse_affected_writes(const SqlRules& rules, const Schema& schema,
                                    std::span<const WriteSpec> specs);

void write_sql_rules(ByteWriter& writer, const SqlRules& rules);
/// Marks `reader` failed on malformed input.
SqlRules read_sql_rules(ByteReader& reader);

}  // namespace nyala
