// The client's side of a scan: combines the servers' partial results into final rows.
#pragma once

#include <limits>
#include <memory>
#include <string_view>

#include "common/data/column_batch.h"
#include "common/result.h"
#include "exec/scan_plan.h"

namespace nyala {

namespace exec {
class ResultState;
}

/// One thread uses it at a time. After an error, discard it.
class ScanMerger {
 public:
  /// Requires that validate_scan_plan accepts `plan`, to which it keeps no reference. A state that
  /// outgrows memory_limit_bytes is a kLimitExceeded error.
  explicit ScanMerger(const ScanPlan& plan,
                      size_t memory_limit_bytes = std::numeric_limits<size_t>::max());
  ScanMerger(ScanMerger&&) noexcept;
  ScanMerger& operator=(ScanMerger&&) noexcept;
  ~ScanMerger();

  /// Declares that the partial results are of the plan with the lower `limit`, which is above 0.
  /// Requires sort keys without an aggregation, and plan_next_round.
  void set_partial_limit(uint64_t limit);

  /// Adds a result of ScanExecutor::take_partial_result for the same plan, in any order. Each row
  /// of the table must be in one partial result only. Malformed bytes are a kCorruption error.
  Result<void> add_partial_result(std::string_view partial_result);

  /// True if no further partial result can change the result.
  bool is_limit_reached() const;

  /// Call it after the last partial result, with the merger's plan. Returns nothing if take_result
  /// is exact, as it always is without allows_group_pruning and a partial limit. Otherwise the
  /// result is that of the returned plan without those two, on the same rows.
  std::optional<ScanPlan> plan_next_round(const ScanPlan& plan) const;

  /// Returns the final rows, with the columns of get_output_types: finalized, sorted and limited.
  /// A sum that does not fit its type is a kNumericOverflow error.
  ///
  /// For a streaming plan, call it any number of times: it returns the rows added since the last
  /// call, and the limit applies to the total. For another plan, call it once, at the end.
  Result<ColumnBatch> take_result();

 private:
  std::unique_ptr<exec::ResultState> state_;
};

}  // namespace nyala
