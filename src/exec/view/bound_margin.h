// The rows near a moving bound, which a view adds or retracts as the bound passes them.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <vector>

#include "exec/view/change_step.h"

namespace nyala::exec {

/// Holds the rows whose `column` is in one range of values, which touches the bound's position. It
/// grows by one load at a time. Not thread-safe.
class BoundMargin {
 public:
  struct Limits {
    uint64_t target_row_count = 0;
    uint64_t max_row_count = 0;
  };

  /// The arguments are kColumn expressions. `columns` are those of the rows, and include `column`.
  BoundMargin(const Expression& column, std::span<const Expression> columns, int64_t position);

  bool contains_values(Bounds values) const { return get_values().contains_bounds(values); }
  bool is_loading() const { return loading_segment_.has_value(); }
  /// False if `values` probably have too many rows.
  bool can_hold_values(Bounds values, const Limits& limits) const;

  /// Returns the values to load, so that the bound can pass `passed_values`. Requires !is_loading.
  Bounds start_load(Bounds passed_values, bool is_rising, const Limits& limits);
  /// Follows a move of the bound. Returns the values of a load that is due ahead of it, if any.
  std::optional<Bounds> follow_move(Bounds passed_values, bool is_rising, const Limits& limits);
  /// `rows` include those at the start of the load, or nothing if they exceeded max_row_count.
  void finish_load(const std::optional<ColumnBatch>& rows, const Limits& limits);

  /// Takes the changes within its range, which it gives up once they are too many.
  void apply_step(const ChangeStep& step, const Limits& limits);
  /// Visits the blocks that may have `values`. The rows are the added ones without the removed.
  Result<void> visit_blocks(Bounds values,
                            absl::FunctionRef<Result<void>(const RowBlock&, RowSign)> visit) const;
  size_t get_size_bytes() const;

 private:
  struct Segment {
    Bounds values;
    ChangeStep rows;
    uint64_t row_count = 0;
  };

  Bounds get_values() const;
  uint64_t count_rows() const;
  /// Returns how many values the margin should have ahead of a bound that has made this move.
  Int128 choose_lookahead(Bounds passed_values, const Limits& limits) const;
  void copy_rows(const RowBlock& source, RowSign sign, Segment& segment) const;

  ColumnId column_id_;
  std::vector<ColumnId> column_ids_;
  std::vector<Type> types_;
  /// Adjacent and ascending.
  std::deque<Segment> segments_;
  /// Has the changes since the start of its load.
  std::optional<Segment> loading_segment_;
  /// The running load no longer extends segments_.
  bool is_load_abandoned_ = false;
  /// The values that the bound has ever passed, and its first position.
  Bounds visited_values_;
  /// These are of the last load, or 0 before the first.
  double rows_per_value_ = 0;
  double loaded_value_count_ = 0;
};

}  // namespace nyala::exec
