#include "exec/pipeline/stream.h"

#include "exec/pipeline/forwarding_cursor.h"
#include "exec/pipeline/run_cursor.h"
#include "exec/plan/plan_validation.h"
#include "exec/query/query_validation.h"
#include "exec/rows/run_builder.h"

namespace nyala::exec {
namespace {

constexpr size_t kBlocksPerStep = 8;
/// The server learns the task's size between steps, so a step ends once that has grown by this
/// much.
constexpr size_t kMaxStepGrowthBytes = 4 << 20;
/// Fewer rows are read faster than another worker starts.
constexpr size_t kMinRowsPerWorker = 16 << 10;

class SelectionCursor final : public OperandCursor {
 public:
  SelectionCursor(CursorPointer input, Selection selection, TaskContext& context)
      : input_(std::move(input)), reader_(std::move(selection), *input_, context) {}

 private:
  Result<size_t> produce_block() override {
    ASSIGN_OR_RETURN(const bool has_batch, reader_.advance_batch());
    if (!has_batch) return 0;
    return reader_.get_selected_count() == 0 ? show_no_rows()
                                             : show_rows(reader_.get_selected_rows());
  }
  Result<Operand> read_output(size_t index) override { return reader_.read_output(index); }

  const CursorPointer input_;
  BatchReader reader_;
};

class CountingCursor final : public ForwardingCursor {
 public:
  CountingCursor(CursorPointer input, RowCounter& counter)
      : ForwardingCursor(std::move(input)), counter_(counter) {}
  ~CountingCursor() override { counter_ += total_row_count_; }

  Result<size_t> advance_block() override {
    ASSIGN_OR_RETURN(row_count_, input_->advance_block());
    return row_count_;
  }
  Result<const uint64_t*> read_visible_rows() override {
    ASSIGN_OR_RETURN(const uint64_t* visible_rows, input_->read_visible_rows());
    RowSet rows = RowSet::make_full(row_count_);
    if (visible_rows != nullptr) rows.keep_rows(visible_rows);
    total_row_count_ += rows.count_rows();
    return visible_rows;
  }

 private:
  RowCounter& counter_;
  size_t row_count_ = 0;
  uint64_t total_row_count_ = 0;
};

/// Replaces the pipeline's cursors by `CursorPointer wrap(CursorPointer)` of them.
template <class Wrap>
void wrap_cursors(Pipeline& pipeline, Wrap wrap) {
  pipeline.open_cursor = [open_input = std::move(pipeline.open_cursor), wrap = std::move(wrap)] {
    return CursorPointer(wrap(open_input()));
  };
}

void apply_selection(Pipeline& pipeline, TaskContext& context) {
  if (!pipeline.selection) return;
  wrap_cursors(pipeline,
               [selection = *std::exchange(pipeline.selection, {}), &context](CursorPointer input) {
                 return std::make_unique<SelectionCursor>(std::move(input), selection, context);
               });
}

class RunWriter {
 public:
  /// The writers of one stream share `row_count`.
  struct Target {
    StoredRows& rows;
    std::span<const Type> types;
    uint64_t min_row_count;
    RowCounter row_count = 0;

    bool is_complete() const { return row_count.load(std::memory_order_relaxed) >= min_row_count; }
  };

  RunWriter(const Pipeline& pipeline, Target& target, TaskContext& context)
      : target_(target),
        context_(context),
        input_(pipeline.open_cursor()),
        reader_(*pipeline.selection, *input_, context),
        builder_(target.types, target.rows.get_partition_key_indexes(),
                 context.scale_threshold(kMaxRunRows),
                 std::min(kMaxRunBytes,
                          context.get_planned_bytes() / (32 * context.options.max_worker_count))),
        outputs_(target.types.size()),
        charge_(context) {}

  Result<bool> run_step() {
    bool has_batch = true;
    const size_t max_used_bytes = context_.used_bytes + kMaxStepGrowthBytes;
    for (size_t count = 0; count < kBlocksPerStep && has_batch; ++count) {
      ASSIGN_OR_RETURN(has_batch, target_.is_complete() ? false : reader_.advance_batch());
      if (has_batch && reader_.get_selected_count() > 0) RETURN_IF_ERROR(add_batch());
      if (has_batch ? builder_.is_full() : !builder_.is_empty()) {
        RETURN_IF_ERROR(target_.rows.add_run(builder_.take_run()));
      }
      if (context_.used_bytes > max_used_bytes) break;
    }
    return !has_batch;
  }

 private:
  Result<void> add_batch() {
    reader_.compact_batch();
    size_t string_bytes = 0;
    for (size_t index = 0; index < outputs_.size(); ++index) {
      ASSIGN_OR_RETURN(outputs_[index], reader_.read_output(index));
      string_bytes += count_string_bytes(outputs_[index], reader_.get_selected_count());
    }
    // A constant or a dictionary can be far smaller than its copies.
    RETURN_IF_ERROR(charge_.add_bytes(string_bytes));
    builder_.add_batch(outputs_, reader_.get_selected_count());
    if (target_.min_row_count != kNoRowLimit) target_.row_count += reader_.get_selected_count();
    return charge_.set_bytes(builder_.get_size_bytes());
  }

  Target& target_;
  const TaskContext& context_;
  const CursorPointer input_;
  BatchReader reader_;
  RunBuilder builder_;
  std::vector<Operand> outputs_;
  MemoryCharge charge_;
};

}  // namespace

std::vector<Pipeline>& Stream::get_pipelines() {
  if (const auto rows = std::exchange(stored_rows_, nullptr); rows && rows->get_row_count() > 0) {
    const auto queue = std::make_shared<RunCursor::Queue>(rows);
    pipelines_.push_back({rows->get_row_count() / kMinRowsPerWorker + 1,
                          [queue] { return std::make_unique<RunCursor>(queue); }});
  }
  return pipelines_;
}

Selection Stream::take_selection(Pipeline& pipeline) const {
  if (pipeline.selection) return *std::exchange(pipeline.selection, {});
  return {std::make_shared<const CompiledPlan>(make_identity_plan(types_))};
}

void Stream::add_pipeline(Pipeline pipeline) { get_pipelines().push_back(std::move(pipeline)); }

void Stream::append_stream(Stream other) {
  for (Pipeline& pipeline : other.get_pipelines()) add_pipeline(std::move(pipeline));
}

void Stream::add_selection(std::shared_ptr<const CompiledPlan> plan, TaskContext& context) {
  for (Pipeline& pipeline : get_pipelines()) {
    apply_selection(pipeline, context);
    pipeline.selection = {plan};
  }
  types_ = get_output_types(plan->source);
}

void Stream::add_counter(RowCounter& counter) {
  if (stored_rows_) counter += stored_rows_->get_row_count();
  for (Pipeline& pipeline : pipelines_) {
    if (pipeline.selection) {
      pipeline.selection->counters.push_back(&counter);
      continue;
    }
    wrap_cursors(pipeline, [&counter](CursorPointer input) {
      return std::make_unique<CountingCursor>(std::move(input), counter);
    });
  }
}

void Stream::add_cursor_operator(std::vector<Type> types, TaskContext& context,
                                 const std::function<CursorPointer(CursorPointer)>& make_operator) {
  for (Pipeline& pipeline : get_pipelines()) {
    apply_selection(pipeline, context);
    wrap_cursors(pipeline, make_operator);
  }
  types_ = std::move(types);
}

void Stream::add_reader_operator(
    std::vector<Type> types,
    const std::function<CursorPointer(CursorPointer, Selection)>& make_operator) {
  for (Pipeline& pipeline : get_pipelines()) {
    wrap_cursors(pipeline,
                 [make_operator, selection = take_selection(pipeline)](CursorPointer input) {
                   return make_operator(std::move(input), selection);
                 });
  }
  types_ = std::move(types);
}

Phases Stream::write_rows(StoredRows& target, TaskContext& context, uint64_t min_row_count) {
  RunWriter::Target shared_target{target, types_, min_row_count};
  for (Pipeline& stored_pipeline : get_pipelines()) {
    // The pipeline's inputs and join tables are freed when it ends.
    Pipeline pipeline = std::exchange(stored_pipeline, {});
    if (shared_target.is_complete()) continue;
    if (pipeline.prepare_source) YIELD_ALL(pipeline.prepare_source());
    pipeline.selection = take_selection(pipeline);
    co_yield Phase{pipeline.max_worker_count, [&] -> PhaseWorker {
                     return [writer = std::make_unique<RunWriter>(
                                 pipeline, shared_target, context)] { return writer->run_step(); };
                   }};
  }
  pipelines_.clear();
}

Phases Stream::store_rows(TaskContext& context, std::vector<uint32_t> partition_key_indexes,
                          uint64_t min_row_count) {
  if (stored_rows_ && (partition_key_indexes.empty() ||
                       partition_key_indexes == stored_rows_->get_partition_key_indexes())) {
    co_return;
  }
  auto rows = std::make_shared<StoredRows>(context, std::move(partition_key_indexes));
  rows->allow_spilling();
  YIELD_ALL(write_rows(*rows, context, min_row_count));
  stored_rows_ = std::move(rows);
}

}  // namespace nyala::exec
