// Narrows the long chains of a join table by the inequalities of the join's condition.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "exec/expression/batch_evaluator.h"
#include "exec/join/join_table.h"

namespace nyala::exec {

/// Positions in a RangeIndex, from `first` to before `end`.
struct PositionRange {
  uint32_t first = 0;
  uint32_t end = 0;
};

/// An "inequality" is a conjunct that compares a number of the build row with one of the probe row.
/// Each chain is sorted by the first such number. An inequality then has a monotonic array, of
/// running maxima or minima, in which a binary search finds the rows at either end that cannot
/// satisfy it. That is exact for a point within a range, and for disjoint or similarly long
/// intervals.
///
/// The join still evaluates its whole condition. It is immutable and thread-safe once it is built.
class RangeIndex {
 public:
  /// Returns a column of one side for the current batch.
  using ReadColumn = std::function<Result<Operand>(size_t index)>;

  /// The condition's columns from first_build_column to before end_build_column, from 0, are those
  /// of the build side. Returns null if it has no inequality.
  static std::unique_ptr<RangeIndex> create(const Expression& condition, size_t first_build_column,
                                            size_t end_build_column, TaskContext& context);
  explicit RangeIndex(TaskContext& context) : context_(context), charge_(context) {}

  Phases build_index(const JoinTable& table);

  const CompiledPlan& get_probe_plan() const { return *probe_plan_; }
  /// Stores in ranges[i] the positions to try for the i-th of `rows`, whose chain starts with
  /// chains[i]. `evaluator` is of get_probe_plan().
  void find_ranges(BatchEvaluator& evaluator, const ReadColumn& read_column, const RowSet& rows,
                   const uint32_t* chains, PositionRange* ranges) const;
  /// The build row at each position.
  const uint32_t* get_rows() const { return rows_.get_data(); }

 private:
  /// Projection i of both plans belongs to inequality i.
  struct Inequality {
    /// True if the build number must be the greater one.
    bool is_lower_bound = false;
    bool is_strict = false;
    /// By row until the chains are sorted.
    PaddedArray<int64_t> row_numbers;
    /// By position: the greatest number up to it if is_lower_bound, or else the least from it on.
    PaddedArray<int64_t> extremes;
  };

  void evaluate_block(const JoinTable& table, size_t first_row, ScratchArena& arena);
  void sort_chain(const JoinTable& table, uint32_t first_row);

  TaskContext& context_;
  MemoryCharge charge_;
  std::optional<CompiledPlan> build_plan_;
  std::optional<CompiledPlan> probe_plan_;
  std::vector<Inequality> inequalities_;
  PaddedArray<uint32_t> rows_;
  /// By the first row of a chain.
  PaddedArray<PositionRange> chain_ranges_;
  std::atomic<uint32_t> next_position_ = 0;
};

}  // namespace nyala::exec
