// Reads the latest values of a row whose block may have deferred writes. Each function requires the
// store's writer_mutex and `mutex`.
#pragma once

#include "storage/write/row_decision.h"

namespace nyala::storage {

/// Returns true if a saved write to the row, which RowOperation::saved_row lacks, may decide the
/// operation or set one of `other_columns`. Requires the slots of its block.
bool needs_saved_row(const RowOperation& operation, ColumnSpan other_columns = {});

/// Loads the pages that is_row_live needs, and those that read_latest_cell needs for the plan's
/// input columns and for `other_columns`.
Result<void> load_row_pages(StoreState& state, StoreLock& lock, const RowOperation& operation,
                            LoadMode mode, ColumnSpan other_columns = {})
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

/// Returns the value that a deferred write gives the cell, if one does. Requires load_row_pages. It
/// may ignore a saved write whose value decides the operation as the page's does.
[[gnu::always_inline]] inline std::optional<ValueView> find_deferred_value(
    const RowOperation& operation, const ColumnInfo& column) {
  const auto [block, row] = operation.location;
  if (!block->slots[column.slot].has_deferred_cells) [[likely]] {
    return std::nullopt;
  }
  if (const auto value = block->find_unsaved_value(column, row)) return value;
  if (block->saved_writes == nullptr ||
      !operation.saved_row->is_row_of(*block->saved_writes, block->get_index(), row)) {
    return std::nullopt;
  }
  return operation.saved_row->find_value(column.id);
}

[[gnu::always_inline]] inline ValueView read_latest_cell(const RowOperation& operation,
                                                         const ColumnInfo& column) {
  const auto [block, row] = operation.location;
  if (const auto value = find_deferred_value(operation, column)) [[unlikely]] {
    return *value;
  }
  if (const Page& page = block->slots[column.slot].page) [[likely]] {
    return page.get_value(row);
  }
  return view_value(*operation.stored_cells->find_value(*block, column));
}

[[gnu::always_inline]] inline bool is_row_live(const ColumnLayout& layout,
                                               const RowOperation& operation) {
  const Block* block = operation.location.block;
  const ColumnInfo& column = layout.get_deleted_column();
  if (block->summary.deleted_row_count != 0) return is_null(read_latest_cell(operation, column));
  return !block->has_deferred_writes() ||
         is_null(find_deferred_value(operation, column).value_or(ValueView()));
}

/// Returns whether the row is live and a column of its program is too long for the event loop.
/// Requires load_row_pages.
bool has_long_cell(const ColumnLayout& layout, const RowOperation& operation);

}  // namespace nyala::storage
