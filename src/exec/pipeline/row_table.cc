#include "exec/pipeline/row_table.h"

#include <cstring>

#include "exec/kernels/kernels.h"

namespace nyala::exec {

ColumnSummary summarize_column(std::span<const RunSlice> slices, size_t index) {
  ColumnSummary summary;
  for (const RunSlice& slice : slices) {
    if (slice.get_row_count() == 0) continue;
    const ColumnArray& column = slice.run->get_columns()[index];
    if (column.layout == Layout::kIntegers) summary.bounds.include_bounds(column.bounds);
    summary.is_wide |= column.layout == Layout::kWideIntegers;
    summary.has_nulls |= static_cast<bool>(column.null_flags);
  }
  return summary;
}

Result<std::unique_ptr<RowTable>> RowTable::allocate(std::span<const RunSlice> slices,
                                                     std::span<const Type> types,
                                                     TaskContext& context) {
  const size_t row_count = count_rows(slices);
  if (row_count > INT32_MAX) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a join or a sort has too many rows in one task: row_count={}", row_count);
  }
  auto table = std::make_unique<RowTable>(context);
  table->blocks_ = split_into_blocks(slices);
  for (const RunBlock& block : table->blocks_) {
    table->first_rows_.push_back(table->first_rows_.back() + block.row_count);
  }
  for (size_t index = 0; index < types.size(); ++index) {
    const ColumnSummary summary = summarize_column(slices, index);
    const auto allocate_rows = [&](size_t count) {
      return ColumnArray::allocate(types[index], summary.bounds, summary.is_wide, summary.has_nulls,
                                   count);
    };
    RETURN_IF_ERROR(table->charge_.add_bytes(
        row_count * (allocate_rows(0).width + (summary.has_nulls ? 1 : 0))));
    table->columns_.push_back(allocate_rows(row_count));
  }
  return table;
}

Result<std::unique_ptr<RowTable>> RowTable::load_table(const RowsPointer& rows,
                                                       std::span<const Type> types) {
  auto loaded = std::make_shared<StoredRows>(rows->get_context(), std::vector<uint32_t>(), rows);
  for (const StoredSlice& slice : rows->get_slices())
    RETURN_IF_ERROR(loaded->add_loaded_slice(slice));
  ASSIGN_OR_RETURN(auto table, allocate(loaded->list_run_slices(), types, rows->get_context()));
  table->loaded_rows_ = std::move(loaded);
  table->copy_blocks();
  return table;
}

Phase RowTable::make_copy_phase() {
  constexpr size_t kBlocksPerStep = 16;
  return make_loop_phase(blocks_.size(), kBlocksPerStep,
                         [this](size_t index, ScratchArena& arena) -> Result<void> {
                           copy_block(index, arena);
                           return {};
                         });
}

void RowTable::copy_blocks() {
  ScratchArena arena;
  for (size_t index = 0; index < blocks_.size(); ++index) copy_block(index, arena);
}

void RowTable::copy_block(size_t block_index, ScratchArena& arena) {
  const auto [run, first_source_row, row_count] = blocks_[block_index];
  const size_t first_row = first_rows_[block_index];
  for (size_t index = 0; index < columns_.size(); ++index) {
    const ColumnArray& source = run->get_columns()[index];
    const ColumnArray& target = columns_[index];
    if (source.null_flags) {
      std::copy_n(&source.null_flags[first_source_row], row_count, &target.null_flags[first_row]);
    } else if (target.null_flags) {
      std::fill_n(&target.null_flags[first_row], row_count, 0);
    }
    Operand values = source.view_elements(first_source_row);
    if (source.layout == Layout::kStrings) {
      const std::span strings(static_cast<const std::string_view*>(values.data), row_count);
      if (find_max_string_bytes(strings) > kMaxShortStringBytes) {
        has_long_strings_ = true;
      }
    }
    char* output = &target.elements[first_row * target.width];
    if (target.layout != source.layout) {
      for (size_t row = 0; row < row_count; ++row) {
        reinterpret_cast<Int128*>(output)[row] = values.get_integer(row);
      }
    } else if (target.width != 0) {
      if (source.width != target.width || source.base != target.base) {
        // The kernel writes past the end, where another thread may copy the next block.
        arena.release_arrays();
        void* converted = arena.allocate_bytes(size_t{row_count} * target.width);
        convert_integers(values, row_count, {converted, target.width, target.base});
        values.data = converted;
      }
      std::memcpy(output, values.data, size_t{row_count} * target.width);
    }
  }
}

}  // namespace nyala::exec
