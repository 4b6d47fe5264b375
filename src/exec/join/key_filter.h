// Removes, at the source of a join's input, the rows whose key the other input lacks.
#pragma once

#include <memory>
#include <vector>

#include "exec/pipeline/stream.h"

namespace nyala::exec {

/// A superset of the values of a column of physical type kInt64: their bounds, and a bitmap. That
/// has one bit per value if it stays small, and is otherwise indexed by a hash. It has no NULL.
class KeyFilter {
 public:
  explicit KeyFilter(TaskContext& context) : charge_(context) {}

  /// Requires rows in memory. The methods below are thread-safe once these phases have ended.
  Phases build_filter(const StoredRows& rows, size_t column_index, const TaskContext& context);

  bool can_match(const BlockStatistics& statistics) const;
  void keep_possible_rows(const Operand& keys, RowSet& rows, ScratchArena& arena) const;

 private:
  /// Requires that `rows` are within bounds_. The other rows get a valid index too.
  uint32_t* compute_bit_indexes(const Operand& keys, const RowSet& rows, ScratchArena& arena) const;

  Bounds bounds_;
  /// 0 if the bitmap is exact.
  int hash_bit_count_ = 0;
  /// May be empty.
  std::vector<uint32_t> words_;
  MemoryCharge charge_;
};

/// A promise that a later join ignores the rows whose `column` is not in `filter`. Applying it is
/// optional.
struct ColumnFilter {
  ColumnId column;
  Type type;
  std::shared_ptr<const KeyFilter> filter;
};

using ColumnFilters = std::vector<ColumnFilter>;

/// Hides rows of the stream's cursors. It skips the filters that turn out to remove few.
void add_column_filters(Stream& stream, const ColumnFilters& filters, TaskContext& context);

}  // namespace nyala::exec
