// Row selection on column batches.
#pragma once

#include <span>

#include "common/column_batch.h"

namespace nyala {

/// Returns a copy of `rows` of `batch`, which must be ascending and distinct.
inline ColumnBatch select_rows(const ColumnBatch& batch, std::span<const uint32_t> rows) {
  if (rows.size() == batch.row_count) return batch;
  ColumnBatch selection{.row_count = rows.size()};
  for (const Column& source : batch.columns) {
    Column& target = selection.columns.emplace_back(source.get_type());
    target.reserve_rows(rows.size());
    for (const uint32_t row : rows) target.append_value(source.get_value(row));
  }
  return selection;
}

}  // namespace nyala
