#include <algorithm>

#include "exec/plan/feature_checks.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"
#include "exec/view/view_builder.h"
#include "exec/view/view_plan.h"
#include "tserver/view/view_jobs.h"

namespace nyala {
namespace {

/// These take about a millisecond.
constexpr size_t kStepBlockCount = 16;
/// Another worker costs a copy of the state and its merge.
constexpr uint64_t kMinWorkerRowCount = 1 << 20;
/// A differential build may read this many rows more than a plain one, which costs another call.
constexpr uint64_t kMaxExcessRowCount = 1 << 20;

class BuildJob final : public ReadJob {
 public:
  BuildJob(ReadResources& resources, ReadInput input, BuildViewRequest request)
      // Many light queries wait for a build.
      : ReadJob(resources, std::move(input), TaskPriority::kShortScan, Permit::kMaxMediumCpuTime),
        request_(std::move(request)) {}

 private:
  class Worker;

  std::string_view get_encoded_plan() const override { return request_.scan.plan.get_view(); }
  Result<std::unique_ptr<ReadWorker>> prepare_job() override;
  Result<std::string> encode_response() override;

  /// Returns no directory for a plain build.
  Result<exec::DirectoryList> open_earlier_directories() const;

  const BuildViewRequest request_;
  std::optional<exec::ViewBuilder> builder_;
};

class BuildJob::Worker final : public ReadWorker {
 public:
  explicit Worker(BuildJob& job) : job_(job), worker_(*job.builder_) {}

  Result<bool> run_step() override {
    Result<bool> is_finished = worker_.run_step(job_.get_step_block_count(kStepBlockCount));
    if (is_finished) return is_finished;
    return job_.attribute_error(job_.get_input().targets[worker_.get_directory_index()],
                                std::move(is_finished).error());
  }
  size_t get_size_bytes() const override { return worker_.get_size_bytes(); }
  size_t get_scratch_bytes() const override { return 0; }

 private:
  BuildJob& job_;
  exec::ViewBuilder::Worker worker_;
};

Result<std::unique_ptr<ReadWorker>> BuildJob::prepare_job() {
  ReadResources& resources = get_resources();
  const Schema& schema = get_input().targets.front().snapshot->get_schema();
  ASSIGN_OR_RETURN(ScanPlan plan, decode_scan_plan(get_encoded_plan()));
  RETURN_IF_ERROR(check_plan_features(resources.environment.get_version_gate(), plan));
  ASSIGN_OR_RETURN(auto compiled_plan, compile_scan_plan(std::move(plan), schema));
  const ScanPlan& valid_plan = get_scan_plan(*compiled_plan);
  if (!valid_plan.is_aggregation || !exec::is_viewable_plan(valid_plan)) {
    return make_error(ErrorCode::kInvalidArgument, "the plan of a view is not retractable");
  }
  estimate_memory(schema, get_referenced_columns(valid_plan), /*reads_keys=*/false);
  exec::DirectoryList directories;
  for (const ReadTarget& target : get_input().targets) {
    directories.push_back(target.snapshot->open_directory({}));
  }
  ASSIGN_OR_RETURN(exec::DirectoryList earlier_directories, open_earlier_directories());
  builder_.emplace(std::move(compiled_plan), std::move(directories),
                   std::min<size_t>(request_.max_state_bytes, resources.get_max_state_bytes()),
                   std::move(earlier_directories));
  if (builder_->get_row_count() > builder_->get_covered_row_count() + kMaxExcessRowCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a differential build has row_count={}, and a plain one {}",
                      builder_->get_row_count(), builder_->get_covered_row_count());
  }
  if (!request_.earlier_timestamp) resources.metrics.view_builds.Increment();
  add_counters({.scanned_row_count = builder_->get_row_count()});
  const size_t worker_count = resources.environment.should_inject_fault("tserver.small_morsels")
                                  ? 2
                                  : std::min<size_t>(builder_->get_row_count() / kMinWorkerRowCount,
                                                     count_available_threads() + 1);
  for (size_t count = 1; count < worker_count; ++count) add_worker(std::make_unique<Worker>(*this));
  return std::make_unique<Worker>(*this);
}

Result<exec::DirectoryList> BuildJob::open_earlier_directories() const {
  exec::DirectoryList directories;
  if (!request_.earlier_timestamp) return directories;
  for (const ReadTarget& target : get_input().targets) {
    if (target.is_empty) {
      directories.push_back(target.snapshot->open_directory({}));
      continue;
    }
    ASSIGN_OR_RETURN(directories.emplace_back(),
                     target.store->open_directory(target.snapshot->get_schema().version,
                                                  request_.earlier_timestamp));
  }
  return directories;
}

Result<std::string> BuildJob::encode_response() {
  ScanResponse response = make_scan_response();
  if (builder_) response.partial_result = SharedBytes(builder_->encode_result());
  builder_.reset();
  return encode_scan_response(response);
}

}  // namespace

std::shared_ptr<ReadJob> create_build_job(ReadResources& resources, ReadInput input,
                                          BuildViewRequest request) {
  return std::make_shared<BuildJob>(resources, std::move(input), std::move(request));
}

}  // namespace nyala
