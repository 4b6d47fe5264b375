// Decoded rows in the form that the scan kernels read.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "common/data/column_batch.h"
#include "exec/block_cursor.h"
#include "exec/expression/operand.h"

namespace nyala::exec {

/// Requires a kInt64 column.
inline bool has_value_in(const Column& column, size_t row, Bounds values) {
  const int64_t value = column.get_int64(row);
  return value >= values.min && value <= values.max && !column.is_null(row);
}

/// Between 1 and kMaxBlockRows rows. Strings get a dictionary, which all readers share. Immutable.
class RowBlock {
 public:
  using Bitmap = std::array<uint64_t, kMaxBlockRows / 64>;
  struct Updates {
    /// The versions of updated rows, whose other versions are in the same step.
    Bitmap rows{};
    /// By column: those of `rows` whose versions differ in it. It may be empty without any rows.
    std::vector<Bitmap> differences;
  };

  RowBlock(std::span<const ColumnId> column_ids, ColumnBatch rows)
      : RowBlock(column_ids, std::move(rows), Updates{}) {}
  RowBlock(std::span<const ColumnId> column_ids, ColumnBatch rows, Updates updates);
  RowBlock(RowBlock&&) = default;
  RowBlock& operator=(RowBlock&&) = default;

  const ColumnBatch& get_rows() const { return rows_; }
  // These require that the block has the column.
  const Column& get_column(ColumnId id) const { return rows_.columns[find_index(id)]; }
  const Vector& get_vector(ColumnId id) const { return columns_[find_index(id)].vector; }
  /// Of the values of a kInt64 column that are not NULL.
  Bounds get_bounds(ColumnId id) const { return columns_[find_index(id)].bounds; }
  /// Sets the bits of all rows but the updates that change none of `columns`.
  void find_effective_rows(std::span<const ColumnId> columns, Bitmap& rows) const;
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  struct PreparedColumn {
    ColumnId id;
    Vector vector;
    Bounds bounds;
    /// What `vector` refers to.
    std::unique_ptr<uint64_t[]> elements;
    std::vector<uint64_t> null_bitmap;
    std::vector<std::string_view> entries;
  };

  size_t find_index(ColumnId id) const;
  void prepare_column(const Column& source, PreparedColumn& column);

  ColumnBatch rows_;
  std::vector<PreparedColumn> columns_;
  Updates updates_;
  size_t size_bytes_ = 0;
};

/// Has one block. The arguments must outlive it.
class RowBlockCursor final : public BlockCursor {
 public:
  explicit RowBlockCursor(const RowBlock& block, const RowBlock::Bitmap* visible_rows = nullptr)
      : block_(block), visible_rows_(visible_rows) {}

  Result<size_t> advance_block() override {
    return std::exchange(is_started_, true) ? 0 : block_.get_rows().row_count;
  }
  BlockStatistics get_statistics(ColumnId column) override;
  Result<const uint64_t*> read_visible_rows() override {
    return visible_rows_ != nullptr ? visible_rows_->data() : nullptr;
  }
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t>) override {
    return block_.get_vector(column);
  }

 private:
  const RowBlock& block_;
  const RowBlock::Bitmap* visible_rows_;
  bool is_started_ = false;
};

}  // namespace nyala::exec
