#include "storage/read/cell_vectors.h"

#include <cstring>
#include <utility>

namespace nyala::storage {

CellVectors::CellVectors(size_t row, size_t row_count) : row_(row), row_count_(row_count) {
  all_rows_.fill(~uint64_t{0});
  other_rows_ = all_rows_;
  clear_bit(other_rows_.data(), row);
}

template <class Element>
Vector CellVectors::make_plain_vector(Element element) {
  static_assert(sizeof(Element) <= sizeof(Int128));
  if (cell_count_ % kCellsPerChunk == 0) {
    chunks_.push_back(std::make_unique_for_overwrite<Int128[]>(
        row_count_ + kCellsPerChunk + kVectorPaddingBytes / sizeof(Int128)));
  }
  auto* cell = reinterpret_cast<char*>(&chunks_.back()[row_ + cell_count_++ % kCellsPerChunk]);
  std::memcpy(cell, &element, sizeof element);
  return {.encoding = VectorEncoding::kPlain,
          .width = sizeof element,
          .data = cell - row_ * sizeof element};
}

Vector CellVectors::make_vector(PhysicalType type, const ValueView& value) {
  const auto get_element = [&]<class Element>(Element fallback) {
    return is_null(value) ? fallback : std::get<Element>(value);
  };
  Vector vector;
  switch (type) {
    case PhysicalType::kInt64:
      vector = {.base = get_element(int64_t{0}), .data = all_rows_.data()};
      break;
    case PhysicalType::kDouble:
      vector = make_plain_vector(get_element(0.0));
      break;
    case PhysicalType::kInt128:
      vector = make_plain_vector(get_element(Int128{0}));
      break;
    case PhysicalType::kBytes:
      vector = make_plain_vector(strings_.store_string(get_element(std::string_view(""))));
      break;
  }
  vector.null_bitmap = (is_null(value) ? all_rows_ : other_rows_).data();
  return vector;
}

}  // namespace nyala::storage
