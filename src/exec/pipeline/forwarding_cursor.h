// The base of the cursors that return the blocks and columns of another.
#pragma once

#include "exec/pipeline/operand_cursor.h"

namespace nyala::exec {

class ForwardingCursor : public BlockCursor {
 public:
  explicit ForwardingCursor(CursorPointer input) : input_(std::move(input)) {}

  Result<size_t> advance_block() override { return input_->advance_block(); }
  BlockStatistics get_statistics(ColumnId column) override {
    return input_->get_statistics(column);
  }
  void prefetch_columns(std::span<const ColumnId> columns) override {
    input_->prefetch_columns(columns);
  }
  Result<const uint64_t*> read_visible_rows() override { return input_->read_visible_rows(); }
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override {
    return input_->read_column(column, selected_rows);
  }

 protected:
  CursorPointer input_;
};

}  // namespace nyala::exec
