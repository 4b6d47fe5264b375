#include "tserver/read_job.h"

#include "tablet/empty_snapshot.h"
#include "tserver/tablet_registry.h"

namespace nyala {
namespace {

constexpr Duration kMaxTaskCpuTime = std::chrono::milliseconds(2);
/// Ends a task whose steps wait for the disk, and so use little CPU time.
constexpr size_t kMaxTaskStepCount = 64;
/// A job below this size is never rejected because of the memory of other jobs.
constexpr size_t kSmallJobBytes = 256 << 10;

}  // namespace

void ReadJob::start_job(OutcomeCallback on_done) {
  on_done_ = std::move(on_done);
  // A refusal must not wait in the queue of an overloaded executor.
  if (input_.targets.empty()) return finish_job();
  if (input_.runs_on_event_loop) return run_on_event_loop();
  add_worker(nullptr);
}

void ReadJob::run_on_event_loop() {
  ++worker_count_;
  WorkerState state;
  Result<bool> is_finished = false;
  while (!is_finished.value_or(true)) is_finished = run_step(state);
  finish_worker(std::move(state.worker), std::move(is_finished));
}

void ReadJob::add_worker(std::unique_ptr<ReadWorker> worker) {
  ++worker_count_;
  submit_worker({.worker = std::move(worker)});
}

void ReadJob::submit_worker(WorkerState state) {
  resources_.environment.get_executor().submit_task(
      get_priority(), [self = shared_from_this(), state = std::move(state)] mutable {
        self->run_worker(std::move(state));
      });
}

void ReadJob::run_worker(WorkerState state) {
  // Reading this clock is a system call, so a job of one step does it only twice.
  const Executor& executor = resources_.environment.get_executor();
  const Duration task_start = executor.get_thread_cpu_time();
  Duration step_start = task_start;
  for (size_t step = 1;; ++step) {
    Result<bool> is_finished = run_step(state);
    const bool has_more_steps = !is_finished.value_or(true);
    if (!has_more_steps) finish_worker(std::move(state.worker), std::move(is_finished));
    const Duration step_end = executor.get_thread_cpu_time();
    cpu_nanoseconds_ += (step_end - std::exchange(step_start, step_end)).count();
    if (has_more_steps && step < kMaxTaskStepCount && step_end - task_start < kMaxTaskCpuTime) {
      continue;
    }
    resources_.metrics.scan_cpu_seconds.Increment(convert_to_seconds(step_end - task_start));
    if (has_more_steps) submit_worker(std::move(state));
    return;
  }
}

void ReadJob::finish_worker(std::unique_ptr<ReadWorker> worker, Result<bool> last_step) {
  if (!last_step) {
    const std::scoped_lock lock(failure_mutex_);
    if (!error_) error_ = std::move(last_step).error();
    has_failed_ = true;
  }
  worker.reset();
  if (--worker_count_ == 0) finish_job();
}

Result<bool> ReadJob::run_step(WorkerState& state) {
  if (has_failed_) return true;
  if (is_cancelled()) {
    return make_error(ErrorCode::kCancelled, "the client has cancelled the read or disconnected");
  }
  if (resources_.environment.get_loop().get_monotonic_time() >= input_.deadline) {
    return make_error(ErrorCode::kTimedOut, "the read did not finish within its timeout");
  }
  if (!state.worker) {
    open_snapshots();
    if (input_.targets.empty()) return true;
    ASSIGN_OR_RETURN(state.worker, prepare_job());
  }
  ASSIGN_OR_RETURN(const bool is_finished, state.worker->run_step());
  if (!is_finished) RETURN_IF_ERROR(account_memory(state));
  return is_finished;
}

Result<void> ReadJob::account_memory(WorkerState& state) {
  const size_t size_bytes = state.worker->get_size_bytes();
  if (size_bytes <= state.accounted_bytes) return {};
  const size_t growth_bytes = size_bytes - std::exchange(state.accounted_bytes, size_bytes);
  const size_t job_bytes = memory_bytes_ += growth_bytes;
  const size_t server_bytes = resources_.memory_bytes += growth_bytes;
  const size_t limit_bytes = resources_.memory_limit_bytes;
  if (server_bytes <= limit_bytes || job_bytes <= kSmallJobBytes) return {};
  return make_error(
      job_bytes > limit_bytes ? ErrorCode::kLimitExceeded : ErrorCode::kResourceExhausted,
      "the scan needs {} bytes, all scans {} bytes, and the server's memory limit allows {}",
      job_bytes, server_bytes, limit_bytes);
}

void ReadJob::prefetch_metadata(size_t depth, std::span<const ColumnId> columns) const {
  if (input_.targets.size() == 1) return;
  for (const ReadTarget& target : input_.targets) target.store->prefetch_metadata(depth, columns);
}

void ReadJob::open_snapshots() {
  for (size_t depth = 0; depth < TabletStore::kColumnDepth; ++depth) prefetch_metadata(depth, {});
  std::vector<ReadTarget> opened_targets;
  opened_targets.reserve(input_.targets.size());
  for (ReadTarget& target : input_.targets) {
    if (Result<void> opened = open_snapshot(target)) {
      opened_targets.push_back(std::move(target));
    } else {
      input_.errors.push_back(make_tablet_error(target.tablet_id, std::move(opened).error()));
    }
  }
  input_.targets = std::move(opened_targets);
}

Result<void> ReadJob::open_snapshot(ReadTarget& target) const {
  auto snapshot = target.is_empty ? create_empty_snapshot(target.store->get_schema())
                                  : target.store->open_snapshot(input_.snapshot);
  if (!snapshot) {
    // Any other error has already failed the replica at apply or at a flush.
    const bool is_too_old = snapshot.error().code == ErrorCode::kSnapshotTooOld;
    return make_error(is_too_old ? ErrorCode::kSnapshotTooOld : ErrorCode::kUnavailable,
                      "tablet {}: {}", target.tablet_id, snapshot.error().message);
  }
  target.snapshot = *std::move(snapshot);
  const uint32_t version = target.snapshot->get_schema().version;
  const uint32_t expected_version = input_.schema_version.value_or(version);
  if (version == expected_version) return {};
  return make_error(
      version < expected_version ? ErrorCode::kReplicaLagging : ErrorCode::kSchemaMismatch,
      "tablet {} has schema version {} and the request has version {}", target.tablet_id, version,
      expected_version);
}

std::unexpected<Error> ReadJob::attribute_error(const ReadTarget& target, Error error) {
  if (error.code == ErrorCode::kCorruption || error.code == ErrorCode::kIoError ||
      error.code == ErrorCode::kNotFound) {
    const std::scoped_lock lock(failure_mutex_);
    if (!error_) {
      error_ = error;
      damaged_tablet_ = target.tablet_id;
    }
  }
  return std::unexpected(std::move(error));
}

void ReadJob::add_counters(const ScanCounters& counters) {
  resources_.metrics.scanned_rows.Increment(static_cast<double>(counters.scanned_row_count));
  resources_.metrics.pruned_blocks.Increment(static_cast<double>(counters.pruned_block_count));
}

void ReadJob::finish_job() {
  Outcome outcome{.response = error_ ? std::unexpected(*std::move(error_)) : encode_response(),
                  .damaged_tablet = damaged_tablet_,
                  .cpu_time = get_cpu_time()};
  // The last reference to a snapshot may free much memory, which the event loop should not do.
  for (ReadTarget& target : input_.targets) target.snapshot.reset();
  outcome.input = std::move(input_);
  resources_.memory_bytes -= memory_bytes_;
  resources_.environment.get_loop().post_task(
      [on_done = std::move(on_done_), outcome = std::move(outcome)] mutable {
        on_done(std::move(outcome));
      });
}

}  // namespace nyala
