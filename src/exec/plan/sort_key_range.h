// Lets a top N read the most promising blocks first, and skip the others without opening them.
#pragma once

#include "exec/block_directory.h"
#include "exec/plan/compiled_plan.h"

namespace nyala::exec {

/// The values of a plan's first sort key in some blocks.
class SortKeyRange {
 public:
  /// True for a top N whose first sort key is no string. The rest requires such a plan.
  static bool is_supported_plan(const ScanPlan& plan);

  SortKeyRange(const CompiledPlan& plan, const BlockDirectory& directory, BlockRange blocks);

  void include_range(const SortKeyRange& other);
  const BlockStatistics& get_statistics() const { return statistics_; }
  /// A range with a lower rank may have an earlier row. It is rounded, and so decides no result.
  double get_rank() const { return rank_; }

 private:
  BlockStatistics statistics_;
  double rank_ = 0;
};

}  // namespace nyala::exec
