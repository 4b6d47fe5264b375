// One aggregation over a set of tablets, which each scan brings to its bounds.
#pragma once

#include <deque>
#include <vector>

#include "exec/view/bound_margin.h"
#include "exec/view/retractable_aggregation.h"
#include "exec/view/slice_index.h"
#include "exec/view/view.h"

namespace nyala::exec {

/// It is empty until add_build_result.
class AggregateView final : public View {
 public:
  AggregateView(const ViewPlan& plan, const ViewOptions& options);

  /// Returns the plan of a build, or of a differential one that replaces missed steps. The view
  /// then takes only the results of all tablets, and finish_build.
  ScanPlan start_build();
  /// Adds an untrusted result of ViewBuilder. If `is_reversed`, a differential result leads from
  /// its later snapshot to its earlier one.
  Result<void> add_build_result(std::string_view result, bool is_reversed = false);
  Result<void> finish_build() { return finish_update(); }

  Result<void> apply_steps(std::span<const ChangeStep* const> steps) override;
  Result<ViewAnswer> answer_scan(const ViewPlan& plan) override;
  /// Moves the bounds to where the next scan is expected, as far as the margins allow.
  Result<void> advance_bounds(std::span<const int64_t> positions);

  /// Returns the loads that answer_scan and advance_bounds have asked for.
  std::vector<MarginRequest> take_margin_requests() { return std::exchange(margin_requests_, {}); }
  /// See BoundMargin.
  Bounds get_adjoining_values(size_t bound_index) const {
    return bounds_[bound_index].margin.get_adjoining_values(get_position(bound_index));
  }
  /// Offers a load at the view's snapshot, of at least its columns.
  void start_margin_load(uint64_t load_id, const MarginRequest& request);
  /// `rows` is null if the load has failed.
  void finish_margin_load(uint64_t load_id, const std::shared_ptr<const MarginRows>& rows);

  /// True if further changes may soon end the view, which a new build would prevent.
  bool needs_refresh() const;
  uint64_t get_covered_row_count() const override { return covered_row_count_; }
  size_t get_size_bytes() const override;

 private:
  struct Bound {
    bool is_lower = false;
    BoundMargin margin;
    /// The position of the last scan, and the least and the greatest of any.
    int64_t scan_position = 0;
    Bounds scan_positions;
  };
  enum class MoveResult : uint8_t { kMoved, kNeedsMargin, kTooFar };

  int64_t get_position(size_t index) const;
  Result<void> apply_block(const RowBlock& block, RowSign sign);
  Result<MoveResult> move_bound(size_t index, int64_t target, bool is_scan);
  Result<void> finish_update();
  Result<ColumnBatch> compute_result(const ViewPlan& plan);
  BoundMargin::Limits get_margin_limits() const;

  const ViewOptions options_;
  RetractableAggregation aggregation_;
  const std::vector<ColumnId> column_ids_;
  SliceIndex slice_index_;
  std::deque<Bound> bounds_;
  /// By bound: the values of the rows that aggregation_ has.
  std::vector<Bounds> accepted_values_;
  std::vector<MarginRequest> margin_requests_;
  uint64_t covered_row_count_ = 0;
};

}  // namespace nyala::exec
