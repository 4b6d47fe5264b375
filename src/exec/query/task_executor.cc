#include "exec/query/task_executor.h"

#include <mutex>
#include <optional>

#include "exec/plan/plan_validation.h"
#include "exec/query/plan_evaluator.h"
#include "exec/query/query_validation.h"

namespace nyala {
namespace {

using namespace exec;

Result<void> validate_inputs(const QueryNode& node, const TaskInputs& inputs) {
  if (const auto* table = std::get_if<TableNode>(&node.operation)) {
    if (table->table_index >= inputs.tables.size()) {
      return make_error(ErrorCode::kInvalidArgument, "invalid task: table_index={} table_count={}",
                        table->table_index, inputs.tables.size());
    }
    return validate_scan_plan(table->plan, inputs.tables[table->table_index].schema);
  }
  const auto* input = std::get_if<InputNode>(&node.operation);
  if (input == nullptr) return {};
  const auto has_input_types = [&](const RunSlice& slice) {
    return std::ranges::equal(slice.run->get_columns(), input->types, {}, &ColumnArray::type);
  };
  if (input->input_index < inputs.runs.size() &&
      std::ranges::all_of(inputs.runs[input->input_index], has_input_types)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid task: an input is missing or has other types: input_index={}",
                    input->input_index);
}

TaskOptions limit_worker_count(TaskOptions options) {
  // Each worker has a batch of every operator, and an open run.
  constexpr size_t kMinBytesPerWorker = 4 << 20;
  // An operator copies a whole block before it can pass its state on, and that cannot spill.
  constexpr size_t kBlocksPerWorker = 6;
  const size_t worker_bytes = std::max(kMinBytesPerWorker, kBlocksPerWorker * options.block_bytes);
  options.max_worker_count = std::max<size_t>(
      std::min(options.max_worker_count, options.memory_limit_bytes / worker_bytes), 1);
  return options;
}

/// Lends the workers of the current phase to the threads that call run_step. The thread whose
/// worker finishes last starts the next phase.
class PhaseScheduler final : public TaskExecutor {
 public:
  PhaseScheduler(TaskPlan plan, TaskInputs inputs, const TaskOptions& options)
      : plan_(std::move(plan)),
        inputs_(std::move(inputs)),
        context_{limit_worker_count(options)},
        result_(context_, plan_.partition_key_indexes),
        evaluator_(plan_, inputs_, context_),
        phases_(evaluator_.write_result(result_)) {}

  Result<TaskProgress> run_step() override {
    std::unique_lock lock(mutex_);
    if (error_) return std::unexpected(*error_);
    if (is_finished_) return TaskProgress::kFinished;
    if (has_phase_ended()) return start_phase(lock);
    if (count_available_workers() == 0) return TaskProgress::kBlocked;

    PhaseWorker worker;
    if (idle_workers_.empty()) {
      --unstarted_count_;
    } else {
      worker = std::move(idle_workers_.back());
      idle_workers_.pop_back();
    }
    ++running_count_;
    lock.unlock();
    if (!worker) worker = make_worker_();
    const Result<bool> has_finished = worker();
    if (has_finished.value_or(true)) worker = nullptr;
    lock.lock();
    --running_count_;

    if (!has_finished && !error_) error_ = has_finished.error();
    if (error_) return std::unexpected(*error_);
    if (worker) {
      idle_workers_.push_back(std::move(worker));
      return TaskProgress::kRunnable;
    }
    unstarted_count_ = 0;
    if (has_phase_ended()) return start_phase(lock);
    return idle_workers_.empty() ? TaskProgress::kBlocked : TaskProgress::kRunnable;
  }

  size_t get_available_parallelism() const override {
    const std::lock_guard lock(mutex_);
    if (error_ || is_finished_) return 0;
    return has_phase_ended() ? 1 : count_available_workers();
  }

  std::vector<RunPointer> take_runs() override { return result_.take_runs(); }
  size_t get_size_bytes() const override { return context_.used_bytes; }
  std::vector<uint64_t> get_node_row_counts() const override { return evaluator_.get_row_counts(); }

 private:
  // These require mutex_.
  size_t count_available_workers() const { return idle_workers_.size() + unstarted_count_; }
  bool has_phase_ended() const { return running_count_ == 0 && count_available_workers() == 0; }

  TaskProgress start_phase(std::unique_lock<std::mutex>& lock) {
    ++running_count_;
    lock.unlock();
    make_worker_ = nullptr;
    if (position_) {
      ++*position_;
    } else {
      position_ = phases_.begin();
    }
    lock.lock();
    --running_count_;
    is_finished_ = *position_ == phases_.end();
    if (is_finished_) return TaskProgress::kFinished;
    Phase phase = **position_;
    make_worker_ = std::move(phase.make_worker);
    unstarted_count_ =
        std::max<size_t>(std::min(phase.max_worker_count, context_.options.max_worker_count), 1);
    return TaskProgress::kRunnable;
  }

  // Each member may refer to those before it.
  const TaskPlan plan_;
  const TaskInputs inputs_;
  TaskContext context_;
  StoredRows result_;
  PlanEvaluator evaluator_;
  Phases phases_;
  std::optional<std::ranges::iterator_t<Phases>> position_;
  std::function<PhaseWorker()> make_worker_;

  mutable std::mutex mutex_;
  std::vector<PhaseWorker> idle_workers_;
  size_t unstarted_count_ = 0;
  size_t running_count_ = 0;
  std::optional<Error> error_;
  bool is_finished_ = false;
};

}  // namespace

Result<std::unique_ptr<TaskExecutor>> TaskExecutor::create(TaskPlan plan, TaskInputs inputs,
                                                           const TaskOptions& options) {
  RETURN_IF_ERROR(validate_task_plan(plan));
  for (const QueryNode& node : plan.plan.nodes) RETURN_IF_ERROR(validate_inputs(node, inputs));
  return std::make_unique<PhaseScheduler>(std::move(plan), std::move(inputs), options);
}

}  // namespace nyala
