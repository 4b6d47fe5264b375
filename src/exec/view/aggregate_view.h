// One aggregation over a set of tablets, which each scan brings to its bounds.
#pragma once

#include <deque>
#include <vector>

#include "exec/view/bound_margin.h"
#include "exec/view/retractable_aggregation.h"
#include "exec/view/slice_index.h"
#include "exec/view/view.h"

namespace nyala::exec {

class AggregateView final : public View {
 public:
  AggregateView(const ViewPlan& plan, const ViewOptions& options);

  Result<void> add_build_result(std::string_view result) override;
  Result<void> apply_steps(std::span<const ChangeStep* const> steps) override;
  Result<ViewAnswer> answer_scan(const ViewPlan& plan) override;
  Result<void> finish_load(uint64_t load_id, Result<ColumnBatch> rows) override;
  uint64_t get_covered_row_count() const override { return covered_row_count_; }
  size_t get_size_bytes() const override;

 private:
  struct Bound {
    Expression column;
    BoundMargin margin;
    /// Of the margin's last load.
    uint64_t load_id = 0;
  };

  Result<void> apply_block(const RowBlock& block, RowSign sign);
  /// Returns the answer if the bound cannot move now.
  Result<std::optional<ViewAnswer>> move_bound(size_t index, const MovingBound& target);
  void load_margin(Bound& bound, Bounds values);
  Result<void> finish_update();
  Result<ColumnBatch> compute_result(const ViewPlan& plan);
  BoundMargin::Limits get_margin_limits() const;

  const ViewOptions options_;
  /// The kColumn expressions of the plan.
  const std::vector<Expression> columns_;
  RetractableAggregation aggregation_;
  SliceIndex slice_index_;
  std::deque<Bound> bounds_;
  /// By bound: the values of the rows that aggregation_ has.
  std::vector<Bounds> accepted_values_;
  uint64_t covered_row_count_ = 0;
};

}  // namespace nyala::exec
