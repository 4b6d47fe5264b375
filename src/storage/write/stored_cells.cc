#include "storage/write/stored_cells.h"

namespace nyala::storage {
namespace {

/// No memory account covers the cells, so the strings of a larger block are read from their pages.
constexpr int64_t kMaxStringBytes = 1 << 20;
constexpr int64_t kMaxCellBytes = 1 << 10;

}  // namespace

Result<void> StoredCells::read_cells(StoreState& state, StoreLock& lock, RowLocation location,
                                     const WritePlan& plan, const ValueView* values,
                                     const ExtentBuffer& buffer) {
  cells_.clear();
  const Block& block = *location.block;
  if (!block.has_slots() || block.stored_pages == nullptr) return {};
  absl::InlinedVector<const ColumnInfo*, 8> absent_columns;
  const auto add_column = [&](const ColumnInfo* column) {
    if (block.has_page(column->slot) || block.find_unsaved_value(*column, location.row) ||
        (column->physical_type == PhysicalType::kBytes &&
         block.summary.string_bytes > kMaxStringBytes)) {
      return;
    }
    if (const auto cell =
            plan.find_equivalent_cell(*column, block.slots[column->slot].bounds, values)) {
      cells_.emplace_back(column->id, *cell);
    } else {
      absent_columns.push_back(column);
    }
  };
  std::ranges::for_each(plan.input_columns, add_column);
  if (block.summary.deleted_row_count != 0) add_column(&state.layout->get_deleted_column());
  source_ = block.stored;
  if (absent_columns.empty()) return {};
  return run_unlocked(lock, [&, image = block.get_image()]() -> Result<void> {
    for (const ColumnInfo* column : absent_columns) {
      ASSIGN_OR_RETURN(Value value,
                       read_stored_cell(state.context, image, *column, location.row, buffer));
      if (get_string_size(view_value(value)) <= kMaxCellBytes)
        cells_.emplace_back(column->id, std::move(value));
    }
    return {};
  });
}

const Value* StoredCells::find_value(const Block& block, const ColumnInfo& column) const {
  if (source_.owner_before(block.stored) || block.stored.owner_before(source_)) return nullptr;
  for (const auto& [id, value] : cells_) {
    if (id == column.id) return &value;
  }
  return nullptr;
}

}  // namespace nyala::storage
