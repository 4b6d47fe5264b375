// The first rows of a changing set, in the order of some sort keys.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/data/column_batch.h"
#include "common/result.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// Holds exactly those rows of the set that precede its *threshold*, or all if it has none. The
/// sort keys and the column types must be the same in all calls.
class FirstRows {
 public:
  /// `sorted_rows` are the first of the set, or all of it if is_complete.
  FirstRows(ColumnBatch sorted_rows, bool is_complete, std::span<const SortKey> sort_keys);

  /// Beyond max_row_count rows, it lowers the threshold and keeps half of them.
  void add_row(const ColumnBatch& source, uint32_t row, std::span<const SortKey> sort_keys,
               size_t max_row_count);
  /// Fails if the set cannot have the row.
  Result<void> remove_row(const ColumnBatch& source, uint32_t row,
                          std::span<const SortKey> sort_keys);

  bool is_complete() const { return threshold_.empty(); }
  /// Has removed rows too.
  const ColumnBatch& get_batch() const { return rows_; }
  /// The indexes in get_batch of the rows, in order.
  std::span<const uint32_t> get_order() const { return order_; }
  size_t get_size_bytes() const;

 private:
  bool precedes_threshold(const ColumnBatch& source, uint32_t row,
                          std::span<const SortKey> sort_keys) const;
  /// Returns the first element of order_ that does not precede the row.
  std::vector<uint32_t>::iterator find_position(const ColumnBatch& source, uint32_t row,
                                                std::span<const SortKey> sort_keys);
  /// Makes the row at `position` of order_ the threshold.
  void lower_threshold(size_t position, std::span<const SortKey> sort_keys);
  void discard_removed_rows();

  ColumnBatch rows_;
  std::vector<uint32_t> order_;
  /// By sort key, or empty.
  std::vector<Value> threshold_;
};

}  // namespace nyala::exec
