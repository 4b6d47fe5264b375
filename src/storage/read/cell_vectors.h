// Vectors in which only one row has a value.
#pragma once

#include <memory>
#include <vector>

#include "storage/format/bitmap.h"
#include "storage/format/string_arena.h"

namespace nyala::storage {

/// Makes each vector in constant time. The other rows are NULL and so have arbitrary elements,
/// which lets the vectors overlap in memory.
class CellVectors {
 public:
  CellVectors(size_t row, size_t row_count);

  /// The result is valid while this object exists.
  Vector make_vector(PhysicalType type, const ValueView& value);

 private:
  static constexpr size_t kCellsPerChunk = 64;

  template <class Element>
  Vector make_plain_vector(Element element);

  const size_t row_;
  const size_t row_count_;
  RowBitmap other_rows_;
  RowBitmap all_rows_;
  /// Each has room for the other rows around its cells.
  std::vector<std::unique_ptr<Int128[]>> chunks_;
  size_t cell_count_ = 0;
  StringArena strings_;
};

}  // namespace nyala::storage
