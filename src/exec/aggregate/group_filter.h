// Evaluates ScanPlan::group_filter.
#pragma once

#include <vector>

#include "common/data/column_batch.h"
#include "exec/plan/compiled_plan.h"

namespace nyala::exec {

/// Immutable.
class GroupFilter {
 public:
  /// Requires the group filter of a valid plan.
  explicit GroupFilter(const Expression& filter);

  /// The outputs that the filter reads, ascending.
  const std::vector<size_t>& get_output_indexes() const { return output_indexes_; }
  /// Returns the rows that pass, ascending. `outputs` needs only the columns that are read.
  Result<std::vector<uint32_t>> find_passing_rows(const ColumnBatch& outputs) const;

 private:
  CompiledPlan plan_;
  std::vector<size_t> output_indexes_;
};

}  // namespace nyala::exec
