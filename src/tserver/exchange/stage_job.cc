#include "tserver/exchange/stage_job.h"

#include <algorithm>
#include <deque>
#include <map>

#include "exec/exchange/run_combiner.h"
#include "exec/exchange/stage_executor.h"
#include "exec/plan/key_selection.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"
#include "exec/plan/range_pruning.h"

namespace nyala {
namespace {

using namespace exec;

constexpr uint32_t kMorselBlockCount = 16;
/// Another worker costs a wake-up and a merge, which a shorter job does not repay.
constexpr Duration kMinParallelCpuTime = std::chrono::microseconds(400);
constexpr size_t kMaxAddedWorkersPerStep = 4;
constexpr size_t kMinWorkerBytes = 8 << 20;
/// A smaller output is transferred faster than it is combined.
constexpr size_t kMinCombinedBytes = 16 << 20;

class StageJob final : public ReadJob {
 public:
  StageJob(std::shared_ptr<const StageArguments> arguments, ReadResources& resources,
           ReadInput input)
      : ReadJob(resources, std::move(input),
                arguments->request.is_long ? TaskPriority::kLongScan : TaskPriority::kShortScan),
        arguments_(std::move(arguments)),
        output_(std::make_shared<RunBuffer>(arguments_->memory, RunPurpose::kOutput)) {}

 private:
  class Worker;

  bool reads_tablets() const override { return !arguments_->stage.source; }
  Result<std::unique_ptr<ReadWorker>> prepare_job() override;
  Result<std::string> encode_response() override;

  Result<std::vector<StageUnit>> make_tablet_units();
  void add_morsels(const ReadTarget& target, const CompiledPlan& table_plan, StageUnit& unit);
  void add_workers(ParallelWork& work);
  /// Runs when the last worker of `work` has finished. Returns the next work, or null.
  ParallelWork* start_next_work(const ParallelWork& work);
  Result<void> retain_output(StageResponse& response);

  const std::shared_ptr<const StageArguments> arguments_;
  /// The cursors of the morsels borrow these three.
  KeySelection selection_;
  std::deque<std::vector<std::string>> target_keys_;
  std::vector<std::unique_ptr<BlockDirectory>> directories_;

  std::shared_ptr<RunBuffer> output_;
  std::optional<StageExecutor> executor_;
  std::shared_ptr<RunBuffer> combined_output_;
  std::optional<RunCombiner> combiner_;
  std::atomic<size_t> active_worker_count_ = 0;
};

class StageJob::Worker final : public ReadWorker {
 public:
  Worker(StageJob& job, ParallelWork& work) : job_(job), work_(&work) {
    ++job.active_worker_count_;
  }
  /// ReadJob::add_worker may drop a worker, but only while another is active.
  ~Worker() override {
    if (work_ != nullptr) --job_.active_worker_count_;
  }

  Result<bool> run_step() override {
    if (!worker_) worker_ = work_->create_worker();
    ASSIGN_OR_RETURN(const bool is_finished, worker_->run_step());
    if (!is_finished) {
      job_.add_workers(*work_);
      return false;
    }
    worker_.reset();
    work_ = --job_.active_worker_count_ == 0 ? job_.start_next_work(*work_) : nullptr;
    if (work_ != nullptr) ++job_.active_worker_count_;
    return work_ == nullptr;
  }

  size_t get_size_bytes() const override { return worker_ ? worker_->get_size_bytes() : 0; }
  size_t get_scratch_bytes() const override { return 0; }

 private:
  /// A queued task may destroy its reference to the job before its worker.
  StageJob& job_;
  const std::shared_ptr<ReadJob> job_owner_ = job_.shared_from_this();
  /// Null once the worker has finished.
  ParallelWork* work_;
  std::unique_ptr<ParallelWork::Worker> worker_;
};

Result<std::unique_ptr<ReadWorker>> StageJob::prepare_job() {
  const Schema schema = reads_tablets() ? get_input().targets[0].snapshot->get_schema() : Schema();
  RETURN_IF_ERROR(validate_stage_plan(arguments_->stage, schema));
  std::vector<StageUnit> units;
  if (reads_tablets()) {
    ASSIGN_OR_RETURN(units, make_tablet_units());
  } else {
    for (const uint32_t partition : arguments_->request.partitions) units.push_back({partition});
  }
  executor_.emplace(arguments_->stage, schema, arguments_->inputs, std::move(units),
                    std::bind_front(&RunBuffer::add_run, output_.get()),
                    get_resources().get_max_state_bytes());
  return std::make_unique<Worker>(*this, *executor_);
}

Result<std::vector<StageUnit>> StageJob::make_tablet_units() {
  const StageRequest& request = arguments_->request;
  const Schema& schema = get_input().targets[0].snapshot->get_schema();
  ASSIGN_OR_RETURN(ScanPlan plan, decode_scan_plan(request.scan.plan.get_view()));
  ASSIGN_OR_RETURN(const auto table_plan, compile_scan_plan(std::move(plan), schema));
  selection_ = derive_key_selection(table_plan->source, schema);
  estimate_memory(get_referenced_columns(table_plan->source), /*reads_keys=*/true);
  std::map<uint32_t, StageUnit> units;
  for (const ReadTarget& target : get_input().targets) {
    const uint32_t bucket = target.descriptor->partition.bucket;
    if (!std::ranges::binary_search(request.partitions, bucket)) {
      return make_error(ErrorCode::kInvalidArgument, "the stage lacks bucket {} of tablet {}",
                        bucket, target.tablet_id);
    }
    if (selection_.is_empty()) continue;
    add_morsels(target, *table_plan, units.try_emplace(bucket, bucket).first->second);
  }
  return units | std::views::values | std::views::as_rvalue | std::ranges::to<std::vector>();
}

void StageJob::add_morsels(const ReadTarget& target, const CompiledPlan& table_plan,
                           StageUnit& unit) {
  const auto report_error = [this, &target](const Error& error) { attribute_error(target, error); };
  if (selection_.keys) {
    std::vector<std::string>& keys = target_keys_.emplace_back();
    std::ranges::copy_if(*selection_.keys, std::back_inserter(keys),
                         [&](const auto& key) { return target.descriptor->contains_key(key); });
    if (keys.empty()) return;
    unit.morsels.push_back(
        {[&target, &keys] { return target.snapshot->open_cursor({.keys = keys}); }, report_error});
    return;
  }
  RowSelection selection;
  if (selection_.ranges.front() != KeyRange{}) selection.key_ranges = selection_.ranges;
  const BlockDirectory* directory =
      directories_.emplace_back(target.snapshot->open_directory(selection)).get();
  if (directory == nullptr) return;
  std::vector<SelectedRange> ranges;
  RangePruner(table_plan).select_ranges(*directory, 0, ranges);
  const uint32_t block_count =
      get_resources().environment.should_inject_fault("tserver.small_morsels") ? 1
                                                                               : kMorselBlockCount;
  for (const SelectedRange& range : ranges) {
    for (BlockRange blocks = range.blocks; blocks.first_block < range.blocks.end_block;
         blocks.first_block = blocks.end_block) {
      blocks.end_block = std::min(range.blocks.end_block, blocks.first_block + block_count);
      unit.morsels.push_back(
          {[=] { return directory->open_cursor(blocks, /*reads_all_keys=*/false); }, report_error});
    }
  }
}

void StageJob::add_workers(ParallelWork& work) {
  if (get_cpu_time() < kMinParallelCpuTime) return;
  const size_t useful_count =
      std::min({work.count_unclaimed_tasks() + 1, active_worker_count_ + kMaxAddedWorkersPerStep,
                get_resources().get_max_state_bytes() / kMinWorkerBytes,
                get_resources().environment.get_executor().get_thread_count()});
  for (size_t count = active_worker_count_; count < useful_count && count_idle_threads() != 0;
       ++count) {
    add_worker(std::make_unique<Worker>(*this, work));
  }
}

ParallelWork* StageJob::start_next_work(const ParallelWork& work) {
  const StagePlan& stage = arguments_->stage;
  if (&work != &*executor_ || !stage.output || !stage.output->combiner ||
      stage.output->is_by_bucket || stage.plan.is_aggregation ||
      (output_->get_size_bytes() < kMinCombinedBytes &&
       !get_resources().environment.should_inject_fault("exchange.combine_small_output"))) {
    return nullptr;
  }
  combined_output_ = std::make_shared<RunBuffer>(arguments_->memory, RunPurpose::kInput);
  return &combiner_.emplace(std::make_shared<const CompiledPlan>(*stage.output->combiner),
                            get_output_types(stage.plan), output_->share_runs(),
                            stage.output->partition_count,
                            std::bind_front(&RunBuffer::add_run, combined_output_.get()),
                            get_resources().get_max_state_bytes());
}

Result<void> StageJob::retain_output(StageResponse& response) {
  ScanExecutor& state = executor_->get_merged_state();
  if (arguments_->stage.plan.is_aggregation) {
    RETURN_IF_ERROR(output_->add_run(
        make_single_run(0, SharedBytes(state.take_partial_result()), /*is_aggregated=*/true)));
  }
  if (get_resources().environment.should_inject_fault("exchange.memory_shortage")) {
    return make_error(ErrorCode::kLimitExceeded, "injected fault: no memory for the output");
  }
  const RunBuffer& output =
      combiner_ && combiner_->has_combined_all() ? *combined_output_ : *output_;
  response.output_id = arguments_->output_id;
  response.output_bytes = output.get_size_bytes();
  arguments_->outputs.add_output(arguments_->request.exchange_id, arguments_->output_id,
                                 output.share_runs(), get_input().call_token);
  return {};
}

Result<std::string> StageJob::encode_response() {
  const ReadInput& input = get_input();
  StageResponse response{.server_clock = input.server_clock,
                         .snapshot = input.snapshot,
                         .errors = input.errors,
                         .catalog_commit_time = input.catalog_commit_time,
                         .max_input_bytes = arguments_->memory->get_max_input_bytes()};
  for (const ReadTarget& target : input.targets) {
    response.covered_tablets.push_back(target.tablet_id);
  }
  if (!executor_) return encode_message(response);
  ScanExecutor& state = executor_->get_merged_state();
  if (reads_tablets()) add_counters(state.get_counters());
  if (arguments_->stage.output && state.get_overflow() == StateOverflow::kNone) {
    RETURN_IF_ERROR(retain_output(response));
  } else {
    response.partial_result = SharedBytes(state.take_partial_result());
  }
  return encode_message(response);
}

}  // namespace

std::shared_ptr<ReadJob> create_stage_job(std::shared_ptr<const StageArguments> arguments,
                                          ReadResources& resources, ReadInput input) {
  return std::make_shared<StageJob>(std::move(arguments), resources, std::move(input));
}

}  // namespace nyala
