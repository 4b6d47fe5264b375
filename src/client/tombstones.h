// Reads the tombstones of a table with a version column, and writes them to another.
#pragma once

#include "client/scan.h"

namespace nyala {

/// Returns the key columns in key order, and the version column: those of a versioned deletion.
inline std::vector<ColumnId> list_tombstone_columns(const Schema& schema) {
  std::vector<ColumnId> columns = schema.key_columns;
  columns.push_back(schema.version_column);
  return columns;
}

/// For ScanOptions::changes.
inline constexpr ChangeSelection kAllTombstones{.selects_tombstones = true};

}  // namespace nyala
