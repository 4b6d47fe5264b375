// Subsets of the rows of a batch.
#pragma once

#include <span>

#include "common/data/column_batch.h"

namespace nyala {

/// Copies `rows`, which must be ascending and distinct.
inline ColumnBatch select_rows(const ColumnBatch& batch, std::span<const uint32_t> rows) {
  ColumnBatch selection{.row_count = rows.size()};
  selection.columns.reserve(batch.columns.size());
  for (const Column& source : batch.columns) {
    Column& target = selection.columns.emplace_back(source.get_type());
    target.reserve_rows(rows.size());
    for (const uint32_t row : rows) target.append_value(source.get_value(row));
  }
  return selection;
}

}  // namespace nyala
