#include "exec/scan_merger.h"

#include "exec/aggregate/aggregation_state.h"
#include "exec/aggregate/top_groups.h"
#include "exec/plan/plan_validation.h"
#include "exec/result/row_buffer.h"

namespace nyala {

ScanMerger::ScanMerger(const ScanPlan& plan, size_t memory_limit_bytes) {
  if (plan.is_aggregation) {
    state_ = std::make_unique<exec::AggregationState>(plan, memory_limit_bytes);
  } else {
    state_ = std::make_unique<exec::RowBuffer>(plan, memory_limit_bytes);
  }
}

ScanMerger::ScanMerger(ScanMerger&&) noexcept = default;
ScanMerger& ScanMerger::operator=(ScanMerger&&) noexcept = default;
ScanMerger::~ScanMerger() = default;

void ScanMerger::set_partial_limit(uint64_t limit) {
  static_cast<exec::RowBuffer&>(*state_).set_partial_limit(limit);
}

Result<void> ScanMerger::add_partial_result(std::string_view partial_result) {
  return state_->merge_partial_result(partial_result);
}

bool ScanMerger::is_limit_reached() const { return state_->is_limit_reached(); }

std::optional<ScanPlan> ScanMerger::plan_next_round(const ScanPlan& plan) const {
  if (!plan.is_aggregation) {
    if (static_cast<exec::RowBuffer&>(*state_).is_result_exact()) return std::nullopt;
    return plan;
  }
  std::optional<ColumnBatch> candidate_keys;
  if (!plan.allows_group_pruning ||
      static_cast<const exec::AggregationState&>(*state_).is_result_exact(candidate_keys)) {
    return std::nullopt;
  }
  ScanPlan full_plan = plan;
  full_plan.allows_group_pruning = false;
  if (!candidate_keys) return full_plan;
  // The added conditions could exceed the limit on the depth of expressions.
  ScanPlan restricted_plan = restrict_to_groups(full_plan, *candidate_keys);
  return validate_scan_plan(restricted_plan) ? std::move(restricted_plan) : std::move(full_plan);
}

Result<ColumnBatch> ScanMerger::take_result() { return state_->take_result(); }

}  // namespace nyala
