#include "exec/view/row_list_cursor.h"

#include <algorithm>

#include "exec/kernels/row_set.h"

namespace nyala::exec {

const Column& LabeledBatch::get_column(ColumnId id) const {
  return rows->columns[std::ranges::find(column_ids, id) - column_ids.begin()];
}

void RowListCursor::clear_rows() {
  segments_.clear();
  rows_.clear();
  arena_.release_arrays();
}

size_t RowListCursor::get_size_bytes() const {
  return segments_.capacity() * sizeof(Segment) + rows_.capacity() * sizeof(uint32_t) +
         arena_.get_size_bytes();
}

template <auto kGetValue>
Vector RowListCursor::gather_values(ColumnId column_id) {
  using Element = std::invoke_result_t<decltype(kGetValue), const Column&, size_t>;
  auto* elements = arena_.allocate_array<Element>(rows_.size());
  uint64_t* null_bitmap = nullptr;
  size_t first_index = 0;
  for (const auto& [batch, end_index] : segments_) {
    const Column& column = batch.get_column(column_id);
    for (size_t index = first_index; index < end_index; ++index) {
      elements[index] = (column.*kGetValue)(rows_[index]);
    }
    for (size_t index = first_index; index < end_index && column.has_nulls(); ++index) {
      if (!column.is_null(rows_[index])) continue;
      if (null_bitmap == nullptr) {
        null_bitmap = arena_.allocate_array<uint64_t>(count_words(rows_.size()));
        std::fill_n(null_bitmap, count_words(rows_.size()), 0);
      }
      set_bit(null_bitmap, index);
    }
    first_index = end_index;
  }
  constexpr bool kIsInteger = std::is_same_v<Element, int64_t>;
  return {.encoding = kIsInteger ? VectorEncoding::kFrameOfReference : VectorEncoding::kPlain,
          .width = kIsInteger ? sizeof(int64_t) : 0,
          .data = elements,
          .null_bitmap = null_bitmap};
}

Result<Vector> RowListCursor::read_column(ColumnId column, std::span<const uint16_t>) {
  switch (get_physical_type(segments_.front().batch.get_column(column).get_type())) {
    case PhysicalType::kInt64:
      return gather_values<&Column::get_int64>(column);
    case PhysicalType::kDouble:
      return gather_values<&Column::get_double>(column);
    case PhysicalType::kInt128:
      return gather_values<&Column::get_int128>(column);
    case PhysicalType::kBytes:
      return gather_values<&Column::get_bytes>(column);
  }
  std::unreachable();
}

}  // namespace nyala::exec
