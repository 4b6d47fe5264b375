#include "storage/write/latest_row.h"

namespace nyala::storage {

Result<void> load_row_pages(StoreState& state, StoreLock& lock, RowLocation location,
                            ColumnSpan columns, LoadMode mode) {
  const auto [block, row] = location;
  const auto is_absent = [&](const ColumnInfo* column) { return !block->slots[column->slot].page; };
  // A flush may take the deferred writes while a page loads, which changes the pages to load.
  while (true) {
    RETURN_IF_ERROR(load_slots(state, lock, *block, mode));
    absl::InlinedVector<const ColumnInfo*, 8> needed(columns.begin(), columns.end());
    if (block->summary.deleted_row_count != 0) {
      needed.push_back(&state.layout->get_deleted_column());
    }
    const auto removed = std::ranges::remove_if(needed, [&](const ColumnInfo* column) {
      return is_absent(column) && block->find_deferred_value(*column, row);
    });
    needed.erase(removed.begin(), removed.end());
    const bool must_load = std::ranges::any_of(needed, is_absent);
    RETURN_IF_ERROR(load_pages(state, lock, *block, needed, mode));
    if (!must_load) return {};
  }
}

bool has_long_cell(const ColumnLayout& layout, RowLocation location, ColumnSpan columns) {
  constexpr size_t kMaxShortCellBytes = 4 << 10;
  if (columns.empty() || !location || !is_row_live(layout, location)) return false;
  return std::ranges::any_of(columns, [&](const ColumnInfo* column) {
    const ValueView value = read_latest_cell(location, *column);
    const auto* bytes = std::get_if<std::string_view>(&value);
    return bytes != nullptr && bytes->size() > kMaxShortCellBytes;
  });
}

}  // namespace nyala::storage
