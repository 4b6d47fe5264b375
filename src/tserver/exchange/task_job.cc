#include "tserver/exchange/task_job.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>

#include "exec/plan/feature_checks.h"
#include "exec/plan/key_selection.h"
#include "exec/plan/plan_validation.h"
#include "exec/query/query_codec.h"
#include "exec/query/query_validation.h"
#include "exec/query/task_executor.h"
#include "tserver/exchange/input_loader.h"
#include "tserver/exchange/observed_directory.h"

namespace nyala {
namespace {

constexpr uint64_t kMaxInlineBytes = 8 << 20;
/// A shorter task would spend more on waking other threads than they save.
constexpr Duration kMinParallelCpuTime = std::chrono::microseconds(300);

/// A directory takes only ranges, so a key becomes the range that holds nothing else.
std::vector<KeyRange> convert_to_ranges(KeySelection selection) {
  if (!selection.keys) return std::move(selection.ranges);
  std::vector<KeyRange> ranges;
  ranges.reserve(selection.keys->size());
  for (const std::string& key : *selection.keys) ranges.push_back({key, key + '\0'});
  return ranges;
}

Result<void> check_query_features(const VersionGate& gate, const QueryPlan& plan) {
  for (const QueryNode& node : plan.nodes) {
    if (const auto* table = std::get_if<TableNode>(&node.operation)) {
      RETURN_IF_ERROR(check_plan_features(gate, table->plan));
    } else if (const auto* select = std::get_if<SelectNode>(&node.operation)) {
      RETURN_IF_ERROR(check_plan_features(gate, select->plan));
    } else if (const auto* join = std::get_if<JoinNode>(&node.operation)) {
      RETURN_IF_ERROR(check_plan_features(gate, {.filter = join->condition}));
    }
  }
  return {};
}

class TaskJob final : public ReadJob {
 public:
  TaskJob(ReadResources& resources, TaskResources& task_resources, ReadInput input, LoadedTask task)
      : ReadJob(resources, std::move(input), TaskPriority::kShortScan),
        task_resources_(task_resources),
        task_(std::move(task)),
        output_(std::make_shared<TaskOutput>(resources.scheduler, get_permit().get_resource_group(),
                                             task_resources.output_bytes,
                                             task_resources.spill_directory)) {}

 private:
  class Worker;

  Result<std::unique_ptr<ReadWorker>> prepare_job() override;
  Result<std::string> encode_response() override;

  /// Fills tables_, or errors_ if a tablet has another schema version.
  Result<void> resolve_tablets();
  Result<TaskInputs> open_inputs(const QueryPlan& plan);
  Result<TaskTable> open_table(const TableNode& node);
  Result<bool> run_step();
  /// Moves the executor's finished runs to the output, and accounts for its memory.
  Result<void> collect_runs();
  void add_workers();

  TaskResources& task_resources_;
  LoadedTask task_;
  std::vector<TabletError> errors_;
  /// Parallel to the request's tables.
  std::vector<std::vector<const ReadTarget*>> tables_;
  /// The directories borrow these.
  std::deque<std::vector<KeyRange>> key_ranges_;
  std::vector<NodeIndex> table_nodes_;
  const std::unique_ptr<SpillFile> spill_file_ = task_resources_.spill_directory.create_file();
  std::unique_ptr<TaskExecutor> executor_;
  const std::shared_ptr<std::atomic<size_t>> active_worker_count_ =
      std::make_shared<std::atomic<size_t>>();
  /// Those of them that are in TaskExecutor::run_step.
  std::atomic<size_t> stepping_worker_count_ = 0;

  std::mutex output_mutex_;
  std::shared_ptr<TaskOutput> output_;  ///< Guarded by output_mutex_ while workers run.
  size_t executor_bytes_ = 0;           ///< Guarded by output_mutex_.
};

class TaskJob::Worker final : public ReadWorker {
 public:
  explicit Worker(TaskJob& job) : job_(job) { ++*active_count_; }
  ~Worker() override { --*active_count_; }

  Result<bool> run_step() override { return job_.run_step(); }
  /// The job accounts for its memory in TaskMemory.
  size_t get_size_bytes() const override { return 0; }
  size_t get_scratch_bytes() const override { return 0; }

 private:
  TaskJob& job_;
  /// A worker that waits for memory is destroyed after the members of TaskJob.
  const std::shared_ptr<std::atomic<size_t>> active_count_ = job_.active_worker_count_;
};

Result<std::unique_ptr<ReadWorker>> TaskJob::prepare_job() {
  if (get_input().errors.empty()) RETURN_IF_ERROR(resolve_tablets());
  if (!get_input().errors.empty() || !errors_.empty()) return nullptr;
  Environment& environment = get_resources().environment;
  ASSIGN_OR_RETURN(TaskPlan plan, decode_task_plan(task_.request.plan.get_view()));
  RETURN_IF_ERROR(validate_task_plan(plan));
  RETURN_IF_ERROR(check_query_features(environment.get_version_gate(), plan.plan));
  ASSIGN_OR_RETURN(TaskInputs inputs, open_inputs(plan.plan));
  const size_t max_task_bytes = task_.memory->get_limit_bytes();
  const TaskOptions options{
      .memory_limit_bytes = max_task_bytes - std::min(max_task_bytes, task_.memory->get_bytes()),
      .spill_file = spill_file_.get(),
      .max_worker_count = environment.get_executor().get_thread_count(),
      .threshold_divisor =
          environment.should_inject_fault("tserver.small_task_thresholds") ? 4096U : 1U,
      .block_bytes = get_block_bytes()};
  ASSIGN_OR_RETURN(executor_, TaskExecutor::create(std::move(plan), std::move(inputs), options));
  return std::make_unique<Worker>(*this);
}

Result<void> TaskJob::resolve_tablets() {
  absl::flat_hash_map<TabletId, const ReadTarget*> targets_by_id;
  for (const ReadTarget& target : get_input().targets) targets_by_id[target.tablet_id] = &target;
  for (const auto& [expected_version, tablet_ids] : task_.request.tables) {
    std::vector<const ReadTarget*>& targets = tables_.emplace_back();
    for (const TabletId tablet_id : tablet_ids) {
      const ReadTarget& target = *targets.emplace_back(targets_by_id.at(tablet_id));
      if (target.descriptor->table_id != targets.front()->descriptor->table_id) {
        return make_error(ErrorCode::kInvalidArgument, "tablets {} and {} are of different tables",
                          targets.front()->tablet_id, tablet_id);
      }
      if (Result<void> checked = check_schema_version(target, expected_version); !checked) {
        errors_.push_back({tablet_id, std::move(checked).error()});
      }
    }
  }
  return {};
}

Result<TaskInputs> TaskJob::open_inputs(const QueryPlan& plan) {
  TaskInputs inputs{.runs = std::move(task_.inputs)};
  for (size_t index = 0; index < inputs.runs.size(); ++index) {
    const TaskInput& input = task_.request.inputs[index];
    ASSIGN_OR_RETURN(const std::vector<RunSlice> slices,
                     decode_slices(input.runs, input.partitions, *task_.memory));
    inputs.runs[index].append_range(slices);
  }
  for (NodeIndex index = 0; index < plan.nodes.size(); ++index) {
    const auto* node = std::get_if<TableNode>(&plan.nodes[index].operation);
    if (node == nullptr) continue;
    if (node->table_index != inputs.tables.size() || node->table_index >= tables_.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the task's TableNodes do not take its tables in order: table_index={}",
                        node->table_index);
    }
    ASSIGN_OR_RETURN(TaskTable table, open_table(*node));
    inputs.tables.push_back(std::move(table));
    table_nodes_.push_back(index);
  }
  return inputs;
}

Result<TaskTable> TaskJob::open_table(const TableNode& node) {
  const std::vector<const ReadTarget*>& targets = tables_[node.table_index];
  TaskTable table{.schema = targets.front()->snapshot->get_schema()};
  RETURN_IF_ERROR(validate_scan_plan(node.plan, table.schema));
  const std::vector<KeyRange>& ranges =
      key_ranges_.emplace_back(convert_to_ranges(derive_key_selection(node.plan, table.schema)));
  if (ranges.empty()) return table;
  RowSelection selection;
  const bool reads_keys = ranges.front() != KeyRange{};
  if (reads_keys) selection.key_ranges = ranges;
  estimate_memory(table.schema, get_referenced_columns(node.plan), reads_keys);
  for (const ReadTarget* target : targets) {
    table.directories.push_back(observe_cursors(
        target->snapshot->open_directory(selection),
        {.on_block = [this](size_t row_count) { add_counters({.scanned_row_count = row_count}); },
         .on_error = [this, target](
                         const Error& error) { std::ignore = attribute_error(*target, error); }}));
  }
  return table;
}

Result<bool> TaskJob::run_step() {
  add_workers();
  ++stepping_worker_count_;
  const Result<TaskProgress> progress = executor_->run_step();
  --stepping_worker_count_;
  if (!progress) return std::unexpected(progress.error());
  RETURN_IF_ERROR(collect_runs());
  return *progress != TaskProgress::kRunnable;
}

Result<void> TaskJob::collect_runs() {
  const std::scoped_lock lock(output_mutex_);
  for (RunPointer& run : executor_->take_runs()) {
    RETURN_IF_ERROR(output_->add_run(
        std::move(run), get_resources().environment.should_inject_fault("tserver.spill_run")));
  }
  const size_t previous_bytes = std::exchange(executor_bytes_, executor_->get_size_bytes());
  if (executor_bytes_ < previous_bytes)
    task_.memory->remove_bytes(previous_bytes - executor_bytes_);
  if (executor_bytes_ <= previous_bytes) return {};
  return task_.memory->add_bytes(executor_bytes_ - previous_bytes);
}

void TaskJob::add_workers() {
  const size_t thread_count = get_resources().environment.get_executor().get_thread_count();
  const size_t active_count = *active_worker_count_;
  if (active_count >= thread_count || get_cpu_time() < kMinParallelCpuTime ||
      is_executor_saturated()) {
    return;
  }
  const size_t useful_count = std::min(
      stepping_worker_count_ + std::min(executor_->get_available_parallelism(), thread_count),
      thread_count);
  for (size_t count = active_count; count < useful_count && *active_worker_count_ < useful_count;
       ++count) {
    if (!add_worker(std::make_unique<Worker>(*this))) return;
  }
}

Result<std::string> TaskJob::encode_response() {
  const ReadInput& input = get_input();
  RunTaskResponse response{.server_clock = input.server_clock,
                           .errors = input.errors.empty() ? errors_ : input.errors,
                           .catalog_commit_time = input.catalog_commit_time,
                           .cpu_time = get_cpu_time(),
                           .max_task_bytes = std::min(get_max_task_bytes(get_resources().scheduler),
                                                      input.limits.memory_bytes)};
  if (!executor_) return encode_message(response);
  const std::vector<uint64_t> row_counts = executor_->get_node_row_counts();
  for (const NodeIndex index : table_nodes_) response.scanned_row_count += row_counts[index];
  response.output =
      output_->make_summary(std::min(task_.request.max_inline_bytes, kMaxInlineBytes));
  if (response.output.is_kept) {
    // The fetches continue in the class of the task.
    output_->get_fetch_permit()->add_cpu_time(get_cpu_time());
    // This precedes the response, and follows a cancellation that the loop has already seen.
    get_resources().environment.get_loop().post_task(
        [&outputs = task_resources_.outputs, call_token = input.call_token,
         attempt_id = task_.request.attempt_id, start_time = task_.attempt_start_time,
         task_id = task_.request.task_id, output = std::move(output_)] {
          if (!call_token.expired()) outputs.add_output(attempt_id, start_time, task_id, output);
        });
  }
  return encode_message(response);
}

}  // namespace

std::shared_ptr<ReadJob> create_task_job(ReadResources& resources, TaskResources& task_resources,
                                         ReadInput input, LoadedTask task) {
  return std::make_shared<TaskJob>(resources, task_resources, std::move(input), std::move(task));
}

}  // namespace nyala
