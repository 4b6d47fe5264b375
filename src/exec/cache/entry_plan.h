// The form of an aggregation that cache entries hold, which several scans can share.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "exec/cache/scan_cache.h"
#include "exec/plan/range_pruning.h"

namespace nyala::exec {

/// It has the scan's group keys and aggregates, without its group filter, order and limit. Each
/// conjunct of the scan is in one of three sets:
/// - *Applied* conjuncts are the filter of an entry.
/// - The column of a *slicing* conjunct, an equality or IN, splits an entry into one slice per
///   value. A scan merges the slices that match, so its constants are not part of the key.
/// - The others must be true for every row of an entry's blocks.
class EntryPlan {
 public:
  /// `conjuncts` are the applied and the slicing ones. `plan` must outlive this object.
  EntryPlan(const CompiledPlan& plan, ConjunctSet conjuncts, bool allows_slicing);

  bool has_slices() const { return !slice_filters_.empty(); }
  /// Equal keys mean that entries over the same rows are interchangeable.
  std::string encode_key(TableId table_id) const;

  /// Returns the plan of the executors that build entries.
  std::shared_ptr<const CompiledPlan> compile_build_plan() const;
  /// Returns the entry of a build executor's rows, without segments.
  Result<std::shared_ptr<CacheEntry>> make_entry(ScanExecutor builder) const;
  /// Requires entries with disjoint blocks.
  Result<std::shared_ptr<CacheEntry>> combine_entries(const CacheEntryList& entries,
                                                      size_t memory_limit_bytes) const;

  /// Adds the matching slices of `entry` to an executor of the scan's plan.
  Result<void> merge_entry(const CacheEntry& entry, ScanExecutor& executor) const;

 private:
  /// Its projections end with one column per slice filter.
  ScanPlan plan_;
  /// The accepted values of each slicing conjunct.
  std::vector<std::span<const Value>> slice_filters_;
};

}  // namespace nyala::exec
