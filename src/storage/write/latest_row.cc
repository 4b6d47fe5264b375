#include "storage/write/latest_row.h"

namespace nyala::storage {

bool needs_saved_row(const RowOperation& operation, ColumnSpan other_columns) {
  const auto [block, row] = operation.location;
  if (!block->has_saved_write(row) ||
      operation.saved_row->is_row_of(*block->saved_writes, block->get_index(), row)) {
    return false;
  }
  const auto may_be_saved = [&](const ColumnInfo* column) {
    return block->slots[column->slot].has_deferred_cells &&
           !block->find_unsaved_value(*column, row);
  };
  // The bounds cover both the page's value and the saved one.
  const auto may_decide = [&](const ColumnInfo* column) {
    return may_be_saved(column) &&
           !operation.plan->find_equivalent_cell(*column, block->slots[column->slot].bounds,
                                                 operation.values);
  };
  return block->saved_writes->has_deletion_flag(block->get_index(), row) ||
         std::ranges::any_of(operation.plan->input_columns, may_decide) ||
         std::ranges::any_of(other_columns, may_be_saved);
}

Result<void> load_row_pages(StoreState& state, StoreLock& lock, const RowOperation& operation,
                            LoadMode mode, ColumnSpan other_columns) {
  const auto [block, row] = operation.location;
  const ColumnSpan columns = operation.plan->input_columns;
  const StoredCells* cells = operation.stored_cells;
  const auto is_absent = [&](const ColumnInfo* column) { return !block->slots[column->slot].page; };
  // A flush may take the deferred writes while a page loads, which changes the pages to load.
  while (true) {
    RETURN_IF_ERROR(load_slots(state, lock, *block, mode));
    if (needs_saved_row(operation, other_columns)) {
      if (mode == LoadMode::kCachedOnly) return make_not_cached_error();
      RETURN_IF_ERROR(run_unlocked(lock, [&, saved = block->get_saved_writes()] {
        SavedWriteReader reader(state.context);
        return operation.saved_row->read_row(reader, saved, operation.location.row);
      }));
      continue;
    }
    absl::InlinedVector<const ColumnInfo*, 8> needed(columns.begin(), columns.end());
    for (const ColumnInfo* column : other_columns) {
      if (!std::ranges::contains(needed, column)) needed.push_back(column);
    }
    if (block->summary.deleted_row_count != 0) {
      needed.push_back(&state.layout->get_deleted_column());
    }
    const auto removed = std::ranges::remove_if(needed, [&](const ColumnInfo* column) {
      return is_absent(column) &&
             ((cells != nullptr && cells->find_value(*block, *column) != nullptr) ||
              find_deferred_value(operation, *column));
    });
    needed.erase(removed.begin(), removed.end());
    const bool must_load = std::ranges::any_of(needed, is_absent);
    RETURN_IF_ERROR(load_pages(state, lock, *block, needed, mode));
    if (!must_load) return {};
  }
}

bool has_long_cell(const ColumnLayout& layout, const RowOperation& operation) {
  const ColumnSpan columns = operation.plan->program_columns;
  constexpr size_t kMaxShortCellBytes = 4 << 10;
  if (columns.empty() || !operation.location || !is_row_live(layout, operation)) return false;
  return std::ranges::any_of(columns, [&](const ColumnInfo* column) {
    const ValueView value = read_latest_cell(operation, *column);
    const auto* bytes = std::get_if<std::string_view>(&value);
    return bytes != nullptr && bytes->size() > kMaxShortCellBytes;
  });
}

}  // namespace nyala::storage
