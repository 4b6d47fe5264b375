// The form of an aggregation that cache entries hold, which several scans can share.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "exec/aggregate/aggregation_state.h"
#include "exec/cache/bound_margin.h"
#include "exec/cache/scan_cache.h"
#include "exec/plan/range_pruning.h"

namespace nyala::exec {

/// It has the scan's group keys and aggregates and the counts that retractions need, without its
/// group filter, order and limit. Each conjunct of the scan is in one of four sets:
/// - *Applied* conjuncts are the filter of an entry.
/// - The column of a *slicing* conjunct, an equality or IN, is a further group key. A scan merges
///   the groups that match, so its constants are not part of the key.
/// - A bound with a BoundMargin is applied up to the margin's far end. A further group key is the
///   column within the margin, and NULL outside it.
/// - The others must be true for every row of an entry's blocks.
class EntryPlan {
 public:
  /// `conjuncts` are those of the first three sets. `plan` must outlive this object.
  EntryPlan(const CompiledPlan& plan, ConjunctSet conjuncts, bool allows_slicing,
            std::span<const BoundMargin> margins);

  bool has_slices() const { return !slice_filters_.empty(); }
  /// Equal keys mean that entries over the same rows are interchangeable.
  std::string encode_key(TableId table_id) const;

  const ScanPlan& get_plan() const { return plan_; }
  /// Returns nothing if rows cannot be retracted from an entry.
  const std::optional<RetractionCounts>& get_retraction_counts() const {
    return retraction_counts_;
  }
  /// Returns the plan of the executors that build entries. It compiles it once. Thread-safe.
  const std::shared_ptr<const CompiledPlan>& compile_build_plan() const;
  /// Returns a plan that builds only the groups with `keys`, which has one column per group key.
  std::shared_ptr<const CompiledPlan> compile_group_plan(const ColumnBatch& keys) const;
  /// True if the slicing keys make so many groups that separate entries per constant are cheaper.
  /// Unless `is_complete`, the entry will get more rows.
  bool has_excess_groups(size_t group_count, uint64_t row_count, bool is_complete) const;

  /// Adds the matching groups of `entry` to an executor of the scan's plan.
  Result<void> merge_entry(const CacheEntry& entry, ScanExecutor& executor) const;

 private:
  /// Its projections end with one column per slice filter.
  ScanPlan plan_;
  std::optional<RetractionCounts> retraction_counts_;
  /// One for each slicing conjunct or margin.
  std::vector<KeyFilter> slice_filters_;
  size_t margin_count_ = 0;
  mutable std::once_flag build_plan_flag_;
  mutable std::shared_ptr<const CompiledPlan> build_plan_;
};

}  // namespace nyala::exec
