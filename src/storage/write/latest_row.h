// Reads the latest values of a row whose block may have deferred writes. Each function requires the
// store's writer_mutex and `mutex`.
#pragma once

#include "storage/index/key_lookup.h"

namespace nyala::storage {

/// Loads the pages that is_row_live needs, and those that read_latest_cell needs for `columns`.
Result<void> load_row_pages(StoreState& state, StoreLock& lock, RowLocation location,
                            ColumnSpan columns, LoadMode mode)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

[[gnu::always_inline]] inline ValueView read_latest_cell(RowLocation location,
                                                         const ColumnInfo& column) {
  if (const auto value = location.block->find_deferred_value(column, location.row)) [[unlikely]] {
    return *value;
  }
  return location.block->slots[column.slot].page.get_value(location.row);
}

[[gnu::always_inline]] inline bool is_row_live(const ColumnLayout& layout, RowLocation location) {
  if (location.block->deferred != nullptr) [[unlikely]] {
    const auto flag =
        location.block->find_deferred_value(layout.get_deleted_column(), location.row);
    if (flag) return is_null(*flag);
  }
  return !location.block->is_deleted(location.row);
}

/// Returns whether the row is live and one of `columns` is too long for a program on the event
/// loop. Requires load_row_pages.
bool has_long_cell(const ColumnLayout& layout, RowLocation location, ColumnSpan columns);

}  // namespace nyala::storage
