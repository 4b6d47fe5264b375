// Row selection on column batches.
#pragma once

#include <algorithm>
#include <span>

#include "common/column_batch.h"

namespace nyala {

/// Copies `rows`, which must be ascending and distinct, of at most `column_count` leading columns.
inline ColumnBatch select_rows(const ColumnBatch& batch, std::span<const uint32_t> rows,
                               size_t column_count = SIZE_MAX) {
  ColumnBatch selection{.row_count = rows.size()};
  selection.columns.reserve(std::min(column_count, batch.columns.size()));
  for (const Column& source :
       std::span(batch.columns).first(std::min(column_count, batch.columns.size()))) {
    if (rows.size() == batch.row_count) {
      selection.columns.push_back(source);
      continue;
    }
    Column& target = selection.columns.emplace_back(source.get_type());
    target.reserve_rows(rows.size());
    for (const uint32_t row : rows) target.append_value(source.get_value(row));
  }
  return selection;
}

}  // namespace nyala
