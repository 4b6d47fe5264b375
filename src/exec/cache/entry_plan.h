// The form of an aggregation that cache entries hold, which several scans can share.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "exec/aggregate/aggregation_state.h"
#include "exec/cache/scan_cache.h"
#include "exec/plan/range_pruning.h"

namespace nyala::exec {

/// It has the scan's group keys and aggregates, without its group filter, order and limit. Each
/// conjunct of the scan is in one of three sets:
/// - *Applied* conjuncts are the filter of an entry.
/// - The column of a *slicing* conjunct, an equality or IN, is a further group key. A scan merges
///   the groups that match, so its constants are not part of the key.
/// - The others must be true for every row of an entry's blocks.
class EntryPlan {
 public:
  /// `conjuncts` are those of the first two sets. `plan` must outlive this object.
  EntryPlan(const CompiledPlan& plan, ConjunctSet conjuncts, bool allows_slicing);

  bool has_slices() const { return !slice_filters_.empty(); }
  /// Equal keys mean that entries over the same rows are interchangeable.
  std::string encode_key(TableId table_id) const;

  const ScanPlan& get_plan() const { return plan_; }
  std::span<const GroupKeyFilter> get_slice_filters() const { return slice_filters_; }
  /// Returns the plan of the executors that build entries.
  std::shared_ptr<const CompiledPlan> compile_build_plan() const;
  /// Requires entries with disjoint blocks.
  Result<std::shared_ptr<CacheEntry>> combine_entries(const CacheEntryList& entries,
                                                      size_t memory_limit_bytes) const;
  /// True if the slicing keys make so many groups that separate entries per constant are cheaper.
  /// Unless `is_complete`, the entry will get more rows.
  bool has_excess_groups(size_t group_count, uint64_t row_count, bool is_complete) const;

  /// Adds the matching groups of `entry` to an executor of the scan's plan.
  Result<void> merge_entry(const CacheEntry& entry, ScanExecutor& executor) const;

 private:
  /// Its projections end with one column per slice filter.
  ScanPlan plan_;
  /// One for each slicing conjunct.
  std::vector<GroupKeyFilter> slice_filters_;
};

}  // namespace nyala::exec
