#include "exec/pipeline/aggregation_operators.h"

#include "exec/pipeline/partition_source.h"
#include "exec/pipeline/run_cursor.h"
#include "exec/plan/plan_validation.h"
#include "exec/query/aggregation_split.h"
#include "exec/scan_executor.h"

namespace nyala::exec {
namespace {

using PlanPointer = std::shared_ptr<const CompiledPlan>;

/// Feeds a ScanExecutor, then returns its result. It can do so repeatedly.
class ExecutorCursor : public OperandCursor {
 protected:
  ExecutorCursor(PlanPointer plan, TaskContext& context)
      : plan_(std::move(plan)), context_(context), charge_(context) {}

  /// Like produce_block, when the last result has been returned.
  virtual Result<size_t> consume_input() = 0;

  /// Returns false at the end of `input`.
  Result<bool> consume_blocks(BlockCursor& input) {
    if (!executor_) executor_.emplace(plan_, context_.options.memory_limit_bytes);
    ASSIGN_OR_RETURN(const ScanProgress progress,
                     executor_->consume_blocks(input, /*max_block_count=*/1));
    RETURN_IF_ERROR(
        charge_.set_bytes(executor_->get_size_bytes() + executor_->get_scratch_bytes()));
    return progress == ScanProgress::kPaused;
  }
  /// The next blocks return the result, and consume_blocks then starts a new one.
  Result<void> finish_result() {
    ASSIGN_OR_RETURN(result_, executor_->take_result());
    executor_.reset();
    end_row_ = 0;
    return charge_.set_bytes(get_size_bytes(result_));
  }

  Result<Operand> read_output(size_t index) override {
    return read_column_rows(result_.columns[index], end_row_ - get_block_row_count(),
                            get_block_row_count(), get_arena());
  }

  const PlanPointer plan_;
  TaskContext& context_;
  std::optional<ScanExecutor> executor_;

 private:
  Result<size_t> produce_block() final {
    if (end_row_ < result_.row_count) {
      const size_t row_count = std::min(kMaxBlockRows, result_.row_count - end_row_);
      end_row_ += row_count;
      return row_count;
    }
    result_ = {};
    return consume_input();
  }

  ColumnBatch result_;
  size_t end_row_ = 0;
  MemoryCharge charge_;
};

/// An aggregation returns its groups when they take too much memory. If it has hardly reduced the
/// rows, and is unlikely to, it then passes rows through for a while, because the merge has to hash
/// them in any case.
class PartialCursor final : public ExecutorCursor {
 public:
  /// single_row_plan is null if the state is bounded without that.
  PartialCursor(CursorPointer input, PlanPointer plan, PlanPointer single_row_plan,
                TaskContext& context)
      : ExecutorCursor(std::move(plan), context),
        input_(std::move(input)),
        single_row_plan_(std::move(single_row_plan)) {}

 private:
  static constexpr size_t kSampleGroupCount = 32 << 10;
  static constexpr double kMinRowsPerGroup = 1.25;
  static constexpr size_t kPassedRowsPerSampleRow = 32;
  static constexpr size_t kMaxStateBytes = 64 << 20;
  /// A worker rarely sees enough rows to repeat more groups than this.
  static constexpr size_t kMaxUsefulGroupCount = 512 << 10;

  Result<size_t> consume_input() override {
    if (has_ended_) return 0;
    if (remaining_passed_count_ > 0) return pass_rows();
    reader_.reset();
    ASSIGN_OR_RETURN(const bool has_more_rows, consume_blocks(*input_));
    has_ended_ = !has_more_rows;
    if (has_ended_ || (single_row_plan_ && decide_flush())) RETURN_IF_ERROR(finish_result());
    return show_no_rows();
  }

  bool decide_flush() {
    const TaskOptions& options = context_.options;
    const bool is_full = executor_->get_size_bytes() >
                         std::min(context_.scale_threshold(kMaxStateBytes),
                                  options.memory_limit_bytes / (3 * options.max_worker_count));
    const size_t group_count = executor_->get_group_count();
    if (!is_full && group_count < context_.scale_threshold(kSampleGroupCount)) return false;
    const uint64_t row_count = executor_->get_counters().matched_row_count;
    const auto rows = static_cast<double>(row_count);
    const auto groups = static_cast<double>(group_count);
    if (rows >= kMinRowsPerGroup * groups) return is_full;
    // Few rows of many equally frequent groups have about rows^2 / (2 * groups) duplicates.
    const double estimated_group_count = rows * rows / (2 * (rows - groups) + 1);
    if (!is_full && estimated_group_count < context_.scale_threshold(kMaxUsefulGroupCount)) {
      return false;
    }
    remaining_passed_count_ = row_count * kPassedRowsPerSampleRow;
    return true;
  }

  Result<size_t> pass_rows() {
    if (!reader_) reader_.emplace(Selection{single_row_plan_}, *input_, context_);
    ASSIGN_OR_RETURN(const bool has_batch, reader_->advance_batch());
    if (!has_batch) return 0;
    if (reader_->get_selected_count() == 0) return show_no_rows();
    remaining_passed_count_ -= std::min(remaining_passed_count_, reader_->get_selected_count());
    return show_rows(reader_->get_selected_rows());
  }

  Result<Operand> read_output(size_t index) override {
    return reader_ ? reader_->read_output(index) : ExecutorCursor::read_output(index);
  }

  const CursorPointer input_;
  const PlanPointer single_row_plan_;
  std::optional<BatchReader> reader_;
  size_t remaining_passed_count_ = 0;
  bool has_ended_ = false;
};

class PartitionAggregationCursor final : public ExecutorCursor {
 public:
  PartitionAggregationCursor(PartitionQueue& queue, PlanPointer plan, TaskContext& context)
      : ExecutorCursor(std::move(plan), context), queue_(queue) {}

 private:
  Result<size_t> consume_input() override {
    if (!input_) {
      const RowsPointer range = queue_.claim_range();
      if (range == nullptr) return 0;
      input_.emplace(std::make_shared<RunCursor::Queue>(range));
    }
    ASSIGN_OR_RETURN(const bool has_more_rows, consume_blocks(*input_));
    if (!has_more_rows) {
      input_.reset();
      RETURN_IF_ERROR(finish_result());
    }
    return show_no_rows();
  }

  PartitionQueue& queue_;
  std::optional<RunCursor> input_;
};

void add_partial_operator(Stream& stream, ScanPlan plan, PlanPointer single_row_plan,
                          TaskContext& context) {
  const auto compiled = std::make_shared<const CompiledPlan>(std::move(plan));
  stream.add_cursor_operator(get_output_types(compiled->source), context,
                             [=, &context](CursorPointer input) {
                               return std::make_unique<PartialCursor>(std::move(input), compiled,
                                                                      single_row_plan, context);
                             });
}

}  // namespace

void add_partial_aggregation(Stream& stream, ScanPlan plan, TaskContext& context) {
  PlanPointer single_row_plan;
  if (!plan.projections.empty()) {
    single_row_plan = std::make_shared<const CompiledPlan>(make_single_row_plan(plan));
  }
  add_partial_operator(stream, std::move(plan), std::move(single_row_plan), context);
}

void add_partial_top_rows(Stream& stream, ScanPlan plan, TaskContext& context) {
  add_partial_operator(stream, std::move(plan), nullptr, context);
}

void add_partition_aggregation(Stream& stream, ScanPlan plan, std::span<const uint32_t> key_indexes,
                               TaskContext& context) {
  const auto queue = std::make_shared<PartitionQueue>(stream.get_stored_rows(), key_indexes);
  const auto compiled = std::make_shared<const CompiledPlan>(std::move(plan));
  stream = Stream(get_output_types(compiled->source));
  stream.add_pipeline({queue->get_range_count(), [=, &context] {
                         return std::make_unique<PartitionAggregationCursor>(*queue, compiled,
                                                                             context);
                       }});
}

}  // namespace nyala::exec
