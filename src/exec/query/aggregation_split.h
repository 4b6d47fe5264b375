// Rewrites an aggregation into steps that can each run in parallel.
#pragma once

#include <vector>

#include "exec/scan_plan.h"

namespace nyala {

/// Plans, each over the rows of the one before, that together return the rows of one.
struct SplitAggregation {
  /// Runs on any subsets of the input. It satisfies is_partial_plan.
  ScanPlan partial;
  /// How many of the leading outputs of `partial` are the group keys of `merge`.
  uint32_t key_count = 0;
  /// Runs on subsets that have all rows of their keys. Without keys, it runs exactly once.
  ScanPlan merge;
  /// At most two ordinary plans over all the merged rows. The first is an aggregation, to be split
  /// in turn, if the merge has only removed the duplicates for a distinct count. A projection that
  /// converts counts and applies the limit may follow.
  std::vector<ScanPlan> final_plans;
};

/// Requires a valid plan with is_aggregation.
SplitAggregation split_aggregation(const ScanPlan& plan);

/// True if a node with this valid plan may have is_partial.
bool is_partial_plan(const ScanPlan& plan);

/// Returns the projection whose outputs are those of the partial aggregation `plan` for groups of
/// one row. A sum has the type of its argument.
ScanPlan make_single_row_plan(const ScanPlan& plan);

}  // namespace nyala
