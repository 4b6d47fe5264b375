// Turns the single rows that an index has located in many blocks into blocks of their own.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "exec/plan/range_pruning.h"
#include "exec/plan/sort_key_range.h"

namespace nyala::exec {

/// A cursor over a stored block costs microseconds, mostly in cache misses that depend on each
/// other. This overlaps those of many rows instead. Thread-safe.
class RowGatherer {
 public:
  /// All the rows of some blocks.
  struct RowGroup {
    uint32_t first_row = 0;
    uint32_t row_count = 0;
    /// Only if the rows are ranked.
    std::optional<SortKeyRange> sort_key_range;
  };

  /// `plan` and `directories` must outlive this object.
  RowGatherer(const CompiledPlan& plan,
              std::span<const std::unique_ptr<BlockDirectory>> directories,
              const BlockSelection& selection);

  /// Divides the rows into groups that reach `row_count` with their last block. A top N gets them
  /// in the order of its first sort key, as far as statistics tell that. Call it once, and first.
  std::vector<RowGroup> divide_rows(size_t row_count);
  /// Returns a cursor with the plan's columns of a group. It lacks the blocks that it appends to
  /// `skipped_ranges`.
  std::unique_ptr<BlockCursor> gather_rows(size_t first_row, size_t row_count,
                                           std::vector<SelectedRange>& skipped_ranges) const;

 private:
  /// Returns the first index from `row_index` on at which a block's rows start, or the row count.
  /// Requires that `row_index` is positive.
  size_t find_block_end(size_t row_index) const;
  std::vector<RowGroup> rank_rows(size_t row_count);

  const CompiledPlan& plan_;
  const std::span<const std::unique_ptr<BlockDirectory>> directories_;
  std::vector<IndexedRow> rows_;
  std::vector<uint32_t> directory_indexes_;
  std::vector<ColumnId> columns_;
  /// By element of columns_.
  std::vector<Type> types_;
};

}  // namespace nyala::exec
