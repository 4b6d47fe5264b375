// A BlockCursor over values that are computed or held elsewhere.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "exec/block_cursor.h"

namespace nyala {

/// Presents rows 0 to row_count - 1, in order and without statistics.
class ValueCursor final : public BlockCursor {
 public:
  using GetType = std::function<Type(ColumnId column)>;
  /// A string must stay valid as long as the cursor.
  using GetValue = std::function<ValueView(ColumnId column, size_t row)>;

  ValueCursor(size_t row_count, GetType get_type, GetValue get_value)
      : row_count_(row_count), get_type_(std::move(get_type)), get_value_(std::move(get_value)) {}

  Result<size_t> advance_block() override;
  BlockStatistics get_statistics(ColumnId) override { return {}; }
  Result<const uint64_t*> read_visible_rows() override { return nullptr; }
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override;

 private:
  struct ColumnBuffers {
    /// Int128 is the largest element.
    std::vector<Int128> elements;
    std::vector<uint64_t> null_bitmap;
  };

  const size_t row_count_;
  const GetType get_type_;
  const GetValue get_value_;
  size_t first_row_ = 0;
  size_t block_row_count_ = 0;
  std::map<ColumnId, ColumnBuffers> columns_;
};

}  // namespace nyala
