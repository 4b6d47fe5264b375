// Rows and keys of column batches.
#pragma once

#include <span>
#include <vector>

#include "client/write/row_selection.h"
#include "common/data/column_batch.h"
#include "common/data/key_encoding.h"
#include "common/data/row_operation.h"
#include "common/data/schema.h"

namespace nyala {

/// Returns the values of the key columns. Requires a well-formed `key`.
inline std::vector<Value> decode_row_key(const Schema& schema, std::string_view key) {
  std::vector<Value> values;
  std::string scratch;
  for (const ColumnId id : schema.key_columns) {
    const PhysicalType type = get_physical_type(schema.find_column(id)->type);
    values.push_back(copy_value(decode_key_column(split_key_column(key, type), type, scratch)));
  }
  return values;
}

inline std::vector<std::string> encode_keys(const ColumnBatch& rows, size_t key_column_count) {
  std::vector<std::string> keys(rows.row_count);
  for (size_t row = 0; row < rows.row_count; ++row) {
    append_row_key(keys[row], rows, key_column_count, row);
  }
  return keys;
}

inline ColumnBatch decode_keys(const Schema& schema, std::span<const std::string> keys) {
  ColumnBatch rows{.row_count = keys.size()};
  for (const ColumnId id : schema.key_columns)
    rows.columns.emplace_back(schema.find_column(id)->type);
  for (const std::string& key : keys) {
    auto column = rows.columns.begin();
    for (const Value& value : decode_row_key(schema, key))
      column++->append_value(view_value(value));
  }
  return rows;
}

}  // namespace nyala
