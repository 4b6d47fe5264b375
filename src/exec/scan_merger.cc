#include "exec/scan_merger.h"

#include "exec/aggregation_state.h"
#include "exec/row_buffer.h"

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

Result<void> ScanMerger::add_partial_result(std::string_view partial_result) {
  return state_->merge_partial_result(partial_result);
}

bool ScanMerger::is_limit_reached() const { return state_->is_limit_reached(); }

Result<ColumnBatch> ScanMerger::take_result() { return state_->take_result(); }

}  // namespace nyala
