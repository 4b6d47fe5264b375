#include "exec/value_cursor.h"

#include <algorithm>
#include <cstring>

#include "exec/kernels/row_set.h"

namespace nyala {

Result<size_t> ValueCursor::advance_block() {
  first_row_ += block_row_count_;
  return block_row_count_ = std::min(kMaxBlockRows, row_count_ - first_row_);
}

Result<Vector> ValueCursor::read_column(ColumnId column, std::span<const uint16_t> selected_rows) {
  ColumnBuffers& buffers = columns_[column];
  buffers.elements.assign(block_row_count_ + kVectorPaddingBytes / sizeof(Int128), 0);
  buffers.null_bitmap.assign(
      exec::count_words(block_row_count_) + kVectorPaddingBytes / sizeof(uint64_t), 0);
  auto* elements = reinterpret_cast<char*>(buffers.elements.data());
  for (size_t row = 0; row < block_row_count_; ++row) {
    const ValueView value = get_value_(column, first_row_ + row);
    if (is_null(value)) {
      exec::set_bit(buffers.null_bitmap.data(), row);
    } else {
      std::visit(
          [&](auto typed) { std::memcpy(elements + row * sizeof typed, &typed, sizeof typed); },
          value);
    }
  }
  const bool is_integer = get_physical_type(get_type_(column)) == PhysicalType::kInt64;
  return Vector{.encoding = is_integer ? VectorEncoding::kFrameOfReference : VectorEncoding::kPlain,
                .width = is_integer ? uint8_t{sizeof(int64_t)} : uint8_t{0},
                .data = elements,
                .null_bitmap = buffers.null_bitmap.data()};
}

}  // namespace nyala
