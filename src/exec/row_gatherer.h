// Turns the single rows that an index has located in many blocks into blocks of their own.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "exec/plan/range_pruning.h"

namespace nyala::exec {

/// A cursor over a stored block costs microseconds, mostly in cache misses that depend on each
/// other. This overlaps those of many rows instead. Thread-safe.
class RowGatherer {
 public:
  /// `directories` must outlive this object.
  RowGatherer(const CompiledPlan& plan,
              std::span<const std::unique_ptr<BlockDirectory>> directories,
              const BlockSelection& selection);

  /// Returns the first index from `row_index` on at which a block's rows start, or the row count.
  /// Requires that `row_index` is positive.
  size_t find_block_end(size_t row_index) const;
  /// Returns a cursor with the plan's columns of `row_count` rows from `first_row` on, which are
  /// all the rows of their blocks. It lacks the blocks that it appends to `skipped_ranges`.
  std::unique_ptr<BlockCursor> gather_rows(size_t first_row, size_t row_count,
                                           std::vector<SelectedRange>& skipped_ranges) const;

 private:
  const std::span<const std::unique_ptr<BlockDirectory>> directories_;
  const std::vector<IndexedRow> rows_;
  const std::vector<uint32_t> directory_indexes_;
  std::vector<ColumnId> columns_;
  /// By element of columns_.
  std::vector<Type> types_;
};

}  // namespace nyala::exec
