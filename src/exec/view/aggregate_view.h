// One aggregation over a set of tablets, which each scan brings to its snapshot and its bounds.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "exec/view/bound_margin.h"
#include "exec/view/range_reader.h"
#include "exec/view/retractable_aggregation.h"
#include "exec/view/view_plan.h"

namespace nyala::exec {

/// The plans of all calls must have equal keys. After an error, the view is unusable. Not
/// thread-safe.
class AggregateView {
 public:
  struct Options {
    size_t memory_limit_bytes = 0;
    /// See ViewCacheOptions.
    uint64_t margin_row_count = 0;
    PruningMode pruning_mode = PruningMode::kWhenSkewed;
  };

  enum class UpdateOutcome : uint8_t {
    kUpdated,
    /// After these two, the view remains usable for other scans.
    kSnapshotTooOld,
    kBoundTooFar,
  };

  AggregateView(const ViewPlan& plan, std::shared_ptr<ChangeFeed> feed, const Options& options);

  /// Returns the blocks of `snapshot` that the view must get.
  Result<RangeReader> start_build(const TabletSetSnapshot& snapshot);
  /// See RetractableAggregation::create_part.
  std::unique_ptr<RetractableAggregation> create_part() const { return aggregation_.create_part(); }
  /// Adds the next block of `cursor` to `part`, which is thread-safe, or if that is null to the
  /// view. Returns false at the end of the cursor.
  Result<bool> add_block(BlockCursor& cursor, RetractableAggregation* part);
  Result<void> merge_part(const RetractableAggregation& part);

  /// Requires a complete view.
  Result<UpdateOutcome> update_state(const ViewPlan& plan, const TabletSetSnapshot& snapshot);
  /// Returns the partial result of the scan's plan, after kUpdated. An error is that of a limit,
  /// and leaves the view usable.
  Result<std::string> encode_result(const ViewPlan& plan, bool may_prune_groups) const;

  /// The rows of the blocks that the build reads.
  uint64_t get_covered_row_count() const { return covered_row_count_; }
  /// Returns the row versions that were applied since the last call.
  uint64_t take_applied_row_count() { return std::exchange(applied_row_count_, 0); }
  size_t get_size_bytes() const;

 private:
  struct Bound {
    Expression column;
    bool is_lower = false;
    BoundMargin margin;
  };

  Result<void> apply_steps(const ChangeFeed::StepList& steps);
  /// Returns false if the bound would pass too many rows.
  Result<bool> move_bound(size_t index, int64_t position, const TabletSetSnapshot& snapshot);
  /// Adds the rows of `batch` that have accepted_values in the bounds' columns to pending_rows_.
  /// The bound at first_index is checked first.
  Result<void> select_rows(const LabeledBatch& batch, std::span<const Bounds> accepted_values,
                           size_t first_index, RowSign sign);
  Result<void> apply_pending_rows(RowSign sign);
  Result<void> finish_update();
  uint64_t get_max_margin_row_count() const;

  const Options options_;
  const bool has_slices_;
  const std::shared_ptr<ChangeFeed> feed_;
  std::shared_ptr<ChangeFeed::Subscription> subscription_;
  RetractableAggregation aggregation_;
  /// The kColumn expressions of the plan.
  std::vector<Expression> columns_;
  std::vector<Bound> bounds_;
  /// By bound: the values of the rows that aggregation_ has.
  std::vector<Bounds> accepted_values_;
  RowListCursor pending_rows_;
  uint64_t covered_row_count_ = 0;
  uint64_t applied_row_count_ = 0;
};

}  // namespace nyala::exec
