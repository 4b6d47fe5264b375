#include "storage/write/latest_row.h"

namespace nyala::storage {

Result<void> load_row_pages(StoreState& state, StoreLock& lock, const RowOperation& operation,
                            LoadMode mode, ColumnSpan other_columns) {
  const auto [block, row] = operation.location;
  const ColumnSpan columns = operation.plan->input_columns;
  const StoredCells* cells = operation.stored_cells;
  const auto is_absent = [&](const ColumnInfo* column) { return !block->slots[column->slot].page; };
  // A flush may take the deferred writes while a page loads, which changes the pages to load.
  while (true) {
    RETURN_IF_ERROR(load_slots(state, lock, *block, mode));
    if (block->has_saved_write(row) &&
        !operation.saved_row->is_row_of(*block->saved_writes, block->get_index(), row)) {
      if (mode == LoadMode::kCachedOnly) return make_not_cached_error();
      RETURN_IF_ERROR(run_unlocked(lock, [&, saved = block->get_saved_writes()] {
        return operation.saved_row->read_row(state.context, saved, operation.location.row);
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
