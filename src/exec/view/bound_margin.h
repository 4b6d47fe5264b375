// The rows near a moving bound, which a view adds or retracts as the bound passes them.
#pragma once

#include <span>
#include <vector>

#include "exec/expression/operand.h"
#include "exec/view/change_feed.h"
#include "exec/view/row_list_cursor.h"

namespace nyala::exec {

/// Holds every row whose `column` is in a range of values, whatever the view's filter. Not
/// thread-safe.
class BoundMargin {
 public:
  struct Limits {
    /// The rows that the margin aims to have beyond the required ones, at least.
    uint64_t target_row_count = 0;
    uint64_t max_row_count = 0;
    size_t max_bytes = 0;
    /// Of the blocks that statistics do not exclude.
    uint64_t max_scanned_row_count = 0;
  };

  /// The arguments are kColumn expressions. `columns` are those of the rows, and include `column`.
  BoundMargin(Expression column, std::vector<Expression> columns);

  bool contains_values(Bounds values) const { return values_.contains_bounds(values); }
  /// Reads the rows of `required` and some beyond, mostly in the direction of the move. Fails with
  /// kLimitExceeded if the rows or their blocks are too many.
  Result<void> load_rows(const TabletSetSnapshot& snapshot, Bounds required, bool is_rising,
                         const Limits& limits);
  /// Takes the changes within its range. It gives the range up once they outnumber max_row_count.
  void apply_changes(const ChangeFeed::DirectedStep& step, uint64_t max_row_count);

  /// The margin's rows are the added ones without the removed ones.
  const RowChanges& get_rows() const { return rows_; }
  size_t get_size_bytes() const;

 private:
  Result<void> read_range(const TabletSetSnapshot& snapshot, Bounds values, const Limits& limits);
  void copy_rows_in_range(const LabeledBatch& source, ColumnBatch& target) const;
  void clear_rows();

  Expression column_;
  std::vector<Expression> columns_;
  Bounds values_;
  RowChanges rows_;
  /// The values per row in the last range, or 0 before the first.
  double values_per_row_ = 0;
  /// Of the last load.
  uint64_t scanned_row_count_ = 0;
};

}  // namespace nyala::exec
