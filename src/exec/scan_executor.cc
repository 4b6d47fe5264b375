#include "exec/scan_executor.h"

#include "common/check.h"
#include "exec/aggregate/aggregate_input.h"
#include "exec/aggregate/aggregation_state.h"
#include "exec/expression/batch_evaluator.h"
#include "exec/plan/block_filter.h"
#include "exec/plan/block_pruning.h"
#include "exec/plan/compiled_plan.h"
#include "exec/plan/plan_validation.h"
#include "exec/result/row_buffer.h"
#include "exec/result/top_rows.h"

namespace nyala {

using namespace exec;

namespace {

auto make_statistics_reader(BlockCursor& cursor) {
  return [&cursor](ColumnId column) { return cursor.get_statistics(column); };
}

}  // namespace

class ScanExecutor::Implementation {
 public:
  Implementation(std::shared_ptr<const CompiledPlan> plan, size_t memory_limit_bytes)
      : plan_(std::move(plan)),
        evaluator_(*plan_, memory_limit_bytes),
        filter_(*plan_),
        outputs_(plan_->projections.size()) {
    if (plan_->source.is_aggregation) {
      aggregation_.emplace(plan_->source, memory_limit_bytes);
    } else {
      row_buffer_.emplace(plan_->source, memory_limit_bytes);
    }
  }

  Result<ScanProgress> consume_blocks(BlockCursor& cursor, size_t max_block_count) {
    constexpr size_t kPrunedBlocksPerBlock = 16;
    for (size_t cost = 0; !get_state().is_limit_reached();) {
      if (cost / kPrunedBlocksPerBlock >= max_block_count) return ScanProgress::kPaused;
      ASSIGN_OR_RETURN(const size_t row_count, cursor.advance_block());
      if (row_count == 0) return ScanProgress::kCursorEnded;
      NYALA_CHECK(row_count <= kMaxBlockRows, "row_count={}", row_count);
      if (can_block_match(cursor)) {
        RETURN_IF_ERROR(consume_block(cursor, row_count));
        cost += kPrunedBlocksPerBlock;
      } else {
        ++counters_.pruned_block_count;
        ++cost;
      }
    }
    return ScanProgress::kLimitReached;
  }

  bool can_change_result(const BlockStatistics& statistics) const {
    const std::optional<Value>& threshold = row_buffer_->get_threshold();
    return !threshold || can_precede_threshold(plan_->source, *threshold, statistics);
  }

  Result<void> merge_executor(Implementation& other) {
    NYALA_CHECK(other.plan_ == plan_);
    counters_.scanned_block_count += other.counters_.scanned_block_count;
    counters_.pruned_block_count += other.counters_.pruned_block_count;
    counters_.scanned_row_count += other.counters_.scanned_row_count;
    counters_.matched_row_count += other.counters_.matched_row_count;
    return get_state().merge_partial_result(other.get_state().take_partial_result());
  }

  void prune_groups(PruningMode mode) {
    if (plan_->source.allows_group_pruning) aggregation_->prune_groups(mode);
  }
  Result<void> keep_result_groups() { return aggregation_->keep_result_groups(); }

  AggregationState& get_aggregation() { return *aggregation_; }

  ColumnBatch take_rows() {
    NYALA_CHECK(is_streaming_plan(plan_->source));
    return row_buffer_->take_rows();
  }

  ResultState& get_state() {
    return aggregation_ ? static_cast<ResultState&>(*aggregation_) : *row_buffer_;
  }
  size_t get_group_count() const { return aggregation_->get_group_count(); }
  const ScanCounters& get_counters() const { return counters_; }
  size_t get_scratch_bytes() { return evaluator_.get_arena().get_size_bytes(); }

 private:
  NodeIndex get_first_sort_node() const {
    return plan_->projections[plan_->source.sort_keys[0].output_index];
  }

  bool can_block_match(BlockCursor& cursor) {
    if (!filter_.can_block_match(cursor)) return false;
    if (!row_buffer_ || !row_buffer_->get_threshold()) return true;
    return can_precede_threshold(
        plan_->source, *row_buffer_->get_threshold(),
        derive_statistics(*plan_, get_first_sort_node(), make_statistics_reader(cursor)));
  }

  Result<void> consume_block(BlockCursor& cursor, size_t row_count) {
    ++counters_.scanned_block_count;
    counters_.scanned_row_count += row_count;
    RETURN_IF_ERROR(evaluator_.start_block(cursor, row_count));
    for (uint32_t copy_index = 1; copy_index < plan_->source.copy_count; ++copy_index) {
      RETURN_IF_ERROR(consume_selected_rows(cursor));
      evaluator_.start_next_copy();
    }
    return consume_selected_rows(cursor);
  }

  Result<void> consume_selected_rows(BlockCursor& cursor) {
    RETURN_IF_ERROR(filter_.select_matching_rows(evaluator_));
    if (evaluator_.get_selected_count() == 0) return {};
    counters_.matched_row_count += evaluator_.get_selected_count();
    evaluator_.compact_sparse_batch();
    return aggregation_ ? aggregate_rows(cursor) : project_rows();
  }

  Result<void> evaluate_outputs() {
    for (size_t index = 0; index < outputs_.size(); ++index) {
      ASSIGN_OR_RETURN(outputs_[index], evaluator_.evaluate_node(plan_->projections[index],
                                                                 evaluator_.get_selected_rows()));
    }
    return {};
  }

  Result<void> aggregate_rows(BlockCursor& cursor) {
    // Without groups each column is read once, so copying its selected rows would not pay.
    const RowSet& rows = evaluator_.get_selected_rows();
    if (!outputs_.empty() &&
        is_worth_compacting(evaluator_.get_selected_count(), rows.get_batch_size())) {
      evaluator_.compact_batch();
    }
    RETURN_IF_ERROR(evaluate_outputs());
    RETURN_IF_ERROR(aggregation_->start_batch(outputs_, rows, evaluator_.get_arena()));
    for (size_t index = 0; index < plan_->aggregates.size(); ++index) {
      const CompiledAggregate& aggregate = plan_->aggregates[index];
      if (aggregate.is_skippable && !aggregation_->can_change_extreme(
                                        index, derive_statistics(*plan_, *aggregate.argument,
                                                                 make_statistics_reader(cursor)))) {
        continue;
      }
      AggregateInput input;
      RETURN_IF_ERROR(evaluate_aggregate_input(aggregate, evaluator_, input));
      RETURN_IF_ERROR(aggregation_->add_input(index, input, rows, evaluator_.get_arena()));
    }
    return aggregation_->finish_batch();
  }

  Result<void> project_rows() {
    RowSet rows = evaluator_.get_selected_rows();
    uint64_t remaining_count = row_buffer_->get_remaining_count();
    if (!plan_->source.sort_keys.empty()) {
      ASSIGN_OR_RETURN(
          const Operand keys,
          evaluator_.evaluate_node(get_first_sort_node(), evaluator_.get_selected_rows()));
      keep_top_candidates(plan_->source, row_buffer_->get_threshold(), keys, rows,
                          evaluator_.get_arena());
    } else if (evaluator_.get_selected_count() > remaining_count) {
      rows.keep_rows_if([&](size_t) { return remaining_count > 0 && remaining_count-- > 0; });
    }
    evaluator_.select_rows(rows);
    if (evaluator_.get_selected_count() == 0) return {};
    evaluator_.compact_batch();
    RETURN_IF_ERROR(evaluate_outputs());
    return row_buffer_->add_batch(outputs_, evaluator_.get_selected_count());
  }

  const std::shared_ptr<const CompiledPlan> plan_;
  BatchEvaluator evaluator_;
  BlockFilter filter_;
  /// Exactly one of these two is set.
  std::optional<AggregationState> aggregation_;
  std::optional<RowBuffer> row_buffer_;
  ScanCounters counters_;

  /// Valid for one block.
  std::vector<Operand> outputs_;
};

Result<std::shared_ptr<const CompiledPlan>> compile_scan_plan(ScanPlan plan, const Schema& schema) {
  RETURN_IF_ERROR(validate_scan_plan(plan, schema));
  return std::make_shared<const CompiledPlan>(std::move(plan));
}

const ScanPlan& get_scan_plan(const CompiledPlan& compiled_plan) { return compiled_plan.source; }

bool prefers_descending_order(const ScanPlan& plan) {
  if (!plan.is_aggregation) return !plan.sort_keys.empty() && plan.sort_keys[0].is_descending;
  return std::ranges::contains(plan.aggregates, AggregateKind::kMax, &Aggregate::kind);
}

ScanExecutor::ScanExecutor(std::shared_ptr<const CompiledPlan> plan, size_t memory_limit_bytes)
    : implementation_(std::make_unique<Implementation>(std::move(plan), memory_limit_bytes)) {}
ScanExecutor::ScanExecutor(ScanExecutor&&) noexcept = default;
ScanExecutor& ScanExecutor::operator=(ScanExecutor&&) noexcept = default;
ScanExecutor::~ScanExecutor() = default;

Result<ScanProgress> ScanExecutor::consume_blocks(BlockCursor& cursor, size_t max_block_count) {
  return implementation_->consume_blocks(cursor, max_block_count);
}

Result<void> ScanExecutor::merge_executor(ScanExecutor other) {
  return implementation_->merge_executor(*other.implementation_);
}

void ScanExecutor::prune_groups(PruningMode mode) { implementation_->prune_groups(mode); }

Result<void> ScanExecutor::keep_result_groups() { return implementation_->keep_result_groups(); }

std::string ScanExecutor::take_partial_result() {
  return implementation_->get_state().take_partial_result();
}

AggregationState& ScanExecutor::get_aggregation() { return implementation_->get_aggregation(); }

ColumnBatch ScanExecutor::take_rows() { return implementation_->take_rows(); }

Result<ColumnBatch> ScanExecutor::take_result() {
  return implementation_->get_state().take_result();
}

bool ScanExecutor::can_change_result(const BlockStatistics& statistics) const {
  return implementation_->can_change_result(statistics);
}

size_t ScanExecutor::get_group_count() const { return implementation_->get_group_count(); }

size_t ScanExecutor::get_size_bytes() const {
  return implementation_->get_state().get_size_bytes();
}

size_t ScanExecutor::get_scratch_bytes() const { return implementation_->get_scratch_bytes(); }

const ScanCounters& ScanExecutor::get_counters() const { return implementation_->get_counters(); }

}  // namespace nyala
