// An aggregation that stays in memory while rows are added and retracted.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "exec/aggregate/grouping.h"
#include "exec/expression/batch_evaluator.h"
#include "exec/plan/block_filter.h"
#include "exec/view/retractable_accumulator.h"

namespace nyala::exec {

/// Groups that lose all their rows keep their numbers, and are left out of results. After an error,
/// the state is unusable. Not thread-safe.
class RetractableAggregation {
 public:
  /// The last bound_count projections of `plan` are not group keys, but the kInt64 columns that
  /// apply_block restricts. Every aggregate must be retractable.
  RetractableAggregation(ScanPlan plan, size_t bound_count, size_t memory_limit_bytes);

  /// Applies those rows of the current block of `cursor` that pass the filter and, unless
  /// `accepted_values` is empty, have each bound column in its element of that.
  Result<void> apply_block(BlockCursor& cursor, size_t row_count, RowSign sign,
                           std::span<const Bounds> accepted_values);
  /// Requires that every retracted row has been added. It must precede the functions below.
  Result<void> finish_update();
  void write_state(ByteWriter& writer) const;
  /// Adds or retracts the rest of `reader`: an untrusted state with the same group keys and
  /// aggregates. finish_update must follow a retraction.
  Result<void> merge_state(ByteReader& reader, RowSign sign);
  /// See RetractableAccumulator.
  bool needs_refresh() const;

  /// A plan without keys always has its group.
  void remove_empty_groups(std::vector<uint32_t>& groups) const;
  /// Keeps a superset of the groups within the limit of `plan`. Requires is_prunable_plan.
  void keep_top_groups(const ScanPlan& plan, std::vector<uint32_t>& groups) const;
  /// Returns a partial result with the ascending `groups`.
  std::string encode_groups(std::span<const uint32_t> groups) const;

  const Grouping& get_grouping() const { return grouping_; }
  const CompiledPlan& get_plan() const { return plan_; }
  /// With the empty ones.
  size_t get_group_count() const { return grouping_.get_group_count(); }
  size_t get_empty_group_count() const { return empty_group_count_; }
  size_t get_size_bytes() const;

 private:
  struct AggregateState {
    AggregateKind kind;
    /// The state of this count is the number of the rows that it omits.
    bool counts_omitted_rows = false;
    std::unique_ptr<RetractableAccumulator> accumulator;
    /// By group: the rows that are NULL or fail the aggregate's filter. Empty if there was none.
    std::vector<int64_t> omitted_counts;

    size_t get_size_bytes() const;
  };

  Result<const uint32_t*> assign_groups();
  Result<void> resize_groups();
  /// Each aggregate may grow to the whole memory limit, so their sum is checked after each.
  Result<void> check_size(size_t size_bytes) const;
  Result<void> apply_to_aggregate(size_t index, const uint32_t* groups, RowSign sign);
  int64_t count_values(const AggregateState& aggregate, uint32_t group) const {
    return row_counts_[group] -
           (aggregate.omitted_counts.empty() ? 0 : aggregate.omitted_counts[group]);
  }
  void write_aggregate(const AggregateState& aggregate, std::span<const uint32_t> groups,
                       ByteWriter& writer) const;

  const CompiledPlan plan_;
  const size_t memory_limit_bytes_;
  BatchEvaluator evaluator_;
  BlockFilter filter_;
  /// Valid for one block.
  std::vector<Operand> keys_;
  Grouping grouping_;
  /// By group.
  std::vector<int64_t> row_counts_{0};
  size_t empty_group_count_ = 0;
  std::vector<AggregateState> aggregates_;
};

}  // namespace nyala::exec
