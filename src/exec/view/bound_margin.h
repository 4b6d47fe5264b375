// The rows near a moving bound, which a view adds or retracts as the bound passes them.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "exec/view/change_step.h"
#include "exec/view/margin_rows.h"

namespace nyala::exec {

/// Holds the rows whose `column` is in one range of values, which touches the bound's position. It
/// grows by one load at a time, which any view may have requested. Not thread-safe.
class BoundMargin {
 public:
  struct Limits {
    uint64_t target_row_count = 0;
    uint64_t max_row_count = 0;
  };
  struct Move {
    /// Between the bound's old and new position.
    Bounds passed_values;
    bool is_rising = false;
    /// The passed values, and those that the next scan may pass again.
    Bounds retained_values;
  };
  /// Only the rows of `block` whose column is in `values` count.
  using BlockVisitor =
      absl::FunctionRef<Result<void>(const RowBlock& block, RowSign, Bounds values)>;

  /// The arguments are kColumn expressions. `columns` are those of the rows, and include `column`.
  BoundMargin(Expression column, std::span<const Expression> columns);

  const Expression& get_column() const { return column_; }
  /// Returns the values with which a load would have to extend it downward and upward.
  Bounds get_adjoining_values(int64_t position) const;
  bool contains_values(Bounds values) const { return get_values().contains_bounds(values); }
  /// False if `values` probably have too many rows.
  bool can_hold_values(Bounds values, const Limits& limits) const;
  /// Gives up the rows that are far from the move, if it has many.
  void trim_rows(const Move& move, const Limits& limits);
  /// Returns the load that the move needs or that is due ahead of it, unless one is running.
  std::optional<MarginRequest> plan_load(const Move& move, const Limits& limits) const;

  /// Starts to record the changes of the load's rows, if it can use them. `position` is the
  /// bound's.
  void start_load(uint64_t load_id, const MarginRequest& request, int64_t position,
                  const Limits& limits);
  /// `rows` are those at the start of the load, or null if it has failed.
  void finish_load(uint64_t load_id, std::shared_ptr<const MarginRows> rows);
  /// Discards all rows, and ignores the running load.
  void clear_rows();

  /// Takes the changes within its range, which it gives up once they are too many.
  void apply_step(const ChangeStep& step, const Limits& limits);
  /// Visits the blocks that may have `values`. The rows are the added ones without the removed.
  Result<void> visit_blocks(Bounds values, BlockVisitor visit) const;
  /// Has its share of the loaded rows.
  size_t get_size_bytes() const;

 private:
  struct Segment {
    Bounds values;
    /// They may exceed `values`.
    std::shared_ptr<const MarginRows> loaded_rows;
    /// Since the start of the load.
    ChangeStep changes;
    uint64_t row_count = 0;
    size_t change_bytes = 0;
  };

  Bounds get_values() const;
  uint64_t count_rows() const;
  bool is_full(const Limits& limits) const { return count_rows() > limits.max_row_count; }
  /// Returns how many values the margin should have ahead of a bound that has made this move.
  Int128 choose_lookahead(Bounds passed_values, const Limits& limits) const;
  /// Copies those of `rows` that belong to the segment.
  void copy_rows(const RowBlock& source, std::span<const uint32_t> rows, RowSign sign,
                 Segment& segment) const;

  Expression column_;
  std::vector<ColumnId> column_ids_;
  std::vector<Type> types_;
  /// Adjacent and ascending.
  std::deque<Segment> segments_;
  std::optional<Segment> loading_segment_;
  uint64_t load_id_ = 0;
  /// These are of the last load, or 0 before the first.
  double rows_per_value_ = 0;
  double loaded_value_count_ = 0;
};

}  // namespace nyala::exec
