#include "tserver/read/read_job.h"

#include <algorithm>

#include "exec/plan/plan_codec.h"
#include "exec/rows/column_array.h"
#include "tablet/empty_snapshot.h"
#include "tserver/tablet_registry.h"

namespace nyala {
namespace {

/// A job that waits for the disk may run for this multiple of ReadInput::max_cpu_time.
constexpr int kMaxRunTimeFactor = 8;
constexpr Duration kMaxTaskCpuTime = std::chrono::milliseconds(2);
/// Ends a task whose steps wait for the disk, and so use little CPU time.
constexpr Duration kMaxTaskRunTime = std::chrono::milliseconds(10);
constexpr size_t kBytesPerColumn = kMaxBlockRows * sizeof(int64_t);
/// A block is in memory as read from its file, as decoded, and in intermediate values.
constexpr size_t kBlockCopyCount = 3;
constexpr size_t kMaxStepBytes = 4 << 20;
/// The workers of other jobs must not leave a scan that waits for the disk with a single one.
constexpr size_t kPreferredWorkerCount = 4;
/// A smaller encoded plan is decoded without a reservation.
constexpr size_t kLargePlanBytes = 16 << 10;
/// So is one that takes less than this once it is decoded.
constexpr size_t kLargeDecodedPlanBytes = 1 << 20;

size_t find_max_string_bytes(std::span<const ReadTarget> targets) {
  size_t string_bytes = 0;
  for (const ReadTarget& target : targets) {
    string_bytes = std::max(string_bytes, target.snapshot->get_block_string_bytes());
  }
  return string_bytes;
}

}  // namespace

ReadJob::ReadJob(ReadResources& resources, ReadInput input, TaskPriority initial_priority,
                 Duration max_light_cpu_time)
    : resources_(resources),
      input_(std::move(input)),
      owns_permit_(input_.permit == nullptr),
      permit_(!owns_permit_ ? std::exchange(input_.permit, nullptr)
                            : std::make_shared<Permit>(
                                  resources.scheduler,
                                  PermitOptions{.call_token = input_.call_token,
                                                .deadline = input_.deadline,
                                                .max_light_cpu_time =
                                                    initial_priority == TaskPriority::kLongScan
                                                        ? Duration()
                                                        : max_light_cpu_time,
                                                .retry_bytes = input_.retry_bytes,
                                                .resource_group = input_.limits.group})),
      start_time_(resources.environment.get_loop().get_monotonic_time()) {
  if (!owns_permit_) permit_->restart_clock();
}

void ReadJob::start_job(OutcomeCallback on_done) {
  on_done_ = std::move(on_done);
  // A rejection must not wait in the queue of an overloaded executor.
  if (input_.targets.empty() && !input_.runs_without_targets) return finish_job();
  if (input_.runs_on_event_loop) return run_on_event_loop();
  ++worker_count_;
  submit_worker({});
}

void ReadJob::run_on_event_loop() {
  ++worker_count_;
  WorkerState state;
  Result<bool> is_finished = false;
  if (resources_.memory.is_exhausted()) {
    is_finished = make_error(ErrorCode::kResourceExhausted, "the read must wait for memory");
  } else if (get_encoded_plan().size() >= kLargePlanBytes) {
    is_finished = make_error(ErrorCode::kUnavailable, "the plan is too large for the event loop");
  } else if (Result<bool> started = start_first_worker(state); !started) {
    is_finished = std::unexpected(std::move(started).error());
  }
  while (!is_finished.value_or(true)) is_finished = run_step(state);
  finish_worker(std::move(state.worker), std::move(is_finished));
}

bool ReadJob::reserve_added_worker() {
  for (size_t count = unused_reservation_count_; count > 0;) {
    if (unused_reservation_count_.compare_exchange_weak(count, count - 1)) return true;
  }
  return permit_->try_add_spare_bytes(get_worker_bytes(), worker_count_ < kPreferredWorkerCount);
}

bool ReadJob::add_worker(std::unique_ptr<ReadWorker> worker) {
  if (defers_added_workers_) {
    deferred_workers_.push_back(std::move(worker));
    return true;
  }
  if (!reserve_added_worker()) return false;
  ++worker_count_;
  submit_worker(make_worker_state(std::move(worker)));
  return true;
}

void ReadJob::start_deferred_workers() {
  defers_added_workers_ = false;
  for (auto& worker : std::exchange(deferred_workers_, {})) add_worker(std::move(worker));
}

void ReadJob::release_response() {
  permit_->submit_step([self = shared_from_this()] { self->finish_worker(nullptr, true); });
}

bool ReadJob::is_executor_saturated() const {
  return permit_->get_queue().get_waiting_count() >=
         resources_.environment.get_executor().get_thread_count();
}

void ReadJob::submit_worker(WorkerState state) {
  permit_->submit_step([self = shared_from_this(), state = std::move(state)] mutable {
    self->run_worker(std::move(state));
  });
}

void ReadJob::run_worker(WorkerState state) {
  // Reading this clock is a system call, so a job of one step does it only three times.
  const Executor& executor = resources_.environment.get_executor();
  const Duration task_start = executor.get_thread_cpu_time();
  Duration step_end = task_start;
  const auto add_cpu_time = [&] {
    const Duration step_start = std::exchange(step_end, executor.get_thread_cpu_time());
    permit_->add_cpu_time(step_end - step_start);
  };
  const Duration max_elapsed_time = get_elapsed_time() + kMaxTaskRunTime;
  if (!state.worker) {
    Result<bool> is_started = start_first_worker(state);
    if (is_started.value_or(false) && state.worker) is_started = reserve_memory(state);
    if (!is_started) return finish_worker(std::move(state.worker), std::move(is_started));
    if (!*is_started) return;
  }
  while (true) {
    Result<bool> is_finished = run_step(state);
    const bool has_more_steps = !is_finished.value_or(true);
    add_cpu_time();
    if (!has_more_steps) {
      finish_worker(std::move(state.worker), std::move(is_finished));
      add_cpu_time();
    }
    if (has_more_steps && step_end - task_start < kMaxTaskCpuTime &&
        get_elapsed_time() < max_elapsed_time) {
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
  ++unused_reservation_count_;
  if (--worker_count_ == 0) finish_job();
}

Result<void> ReadJob::check_call() const {
  RETURN_IF_ERROR(permit_->check_deadline());
  if (input_.limits.timeout && get_elapsed_time() > *input_.limits.timeout) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the read has exceeded its resource group's timeout of {} ms",
                      *input_.limits.timeout / std::chrono::milliseconds(1));
  }
  if (input_.max_cpu_time &&
      (permit_->get_expected_time() > *input_.max_cpu_time ||
       get_elapsed_time() - queue_wait_ > kMaxRunTimeFactor * *input_.max_cpu_time)) {
    return make_error(ErrorCode::kTimedOut, "the read needs more time than its batch allows");
  }
  return {};
}

Result<bool> ReadJob::start_first_worker(WorkerState& state) {
  queue_wait_ = get_elapsed_time();
  RETURN_IF_ERROR(check_call());
  if (plan_bytes_ == 0 && needs_snapshots()) {
    open_snapshots();
    if (input_.targets.empty() && !input_.runs_without_targets) return true;
    ASSIGN_OR_RETURN(const bool is_reserved, reserve_plan_memory());
    if (!is_reserved) return false;
  }
  if (plan_bytes_ != 0) permit_->add_bytes(plan_bytes_);
  ASSIGN_OR_RETURN(std::unique_ptr<ReadWorker> worker, prepare_job());
  state = input_.runs_on_event_loop ? WorkerState{.worker = std::move(worker)}
                                    : make_worker_state(std::move(worker));
  return true;
}

Result<bool> ReadJob::reserve_plan_memory() {
  if (get_encoded_plan().size() < kLargePlanBytes) return true;
  ASSIGN_OR_RETURN(const size_t plan_bytes, estimate_plan_bytes(get_encoded_plan()));
  if (plan_bytes <= kLargeDecodedPlanBytes) return true;
  if (plan_bytes > resources_.get_max_plan_bytes()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the scan's constants and keys need {} bytes, and the server's memory limit "
                      "allows {}",
                      plan_bytes, resources_.get_max_plan_bytes());
  }
  // A permit waits only once, so this also covers the largest block, whichever columns are read.
  plan_bytes_ = plan_bytes;
  return permit_->reserve_memory(
      plan_bytes + kBlockCopyCount * find_max_string_bytes(input_.targets),
      [self = shared_from_this()] { self->submit_worker({}); });
}

Result<bool> ReadJob::run_step(WorkerState& state) {
  if (has_failed_ || !state.worker) return true;
  RETURN_IF_ERROR(check_call());
  ASSIGN_OR_RETURN(const bool is_finished, state.worker->run_step());
  account_memory(state);
  if (!is_finished) RETURN_IF_ERROR(check_memory());
  return is_finished;
}

void ReadJob::estimate_memory(const Schema& schema, std::span<const ColumnId> columns,
                              bool reads_keys, size_t result_bytes) {
  const auto has_strings = [&](ColumnId id) {
    const ColumnSchema* column = schema.find_column(id);
    return column != nullptr && get_physical_type(column->type) == PhysicalType::kBytes;
  };
  size_t string_bytes = 0;
  if (std::ranges::any_of(columns, has_strings) ||
      (reads_keys && std::ranges::any_of(schema.key_columns, has_strings))) {
    string_bytes = find_max_string_bytes(input_.targets);
  }
  if (const size_t default_bytes = count_default_bytes(schema, columns); default_bytes != 0) {
    size_t row_count = 0;
    for (const ReadTarget& target : input_.targets) {
      row_count = std::max(row_count, target.snapshot->get_row_count_bound());
    }
    // The copies take twice their limit at most, while their array grows.
    string_bytes += std::min(default_bytes * std::min(row_count, kMaxBlockRows),
                             2 * get_max_copied_bytes() / kBlockCopyCount);
  }
  block_bytes_ =
      std::max(block_bytes_, string_bytes + std::max<size_t>(columns.size(), 1) * kBytesPerColumn);
  result_bytes_ = result_bytes;
}

size_t ReadJob::count_default_bytes(const Schema& schema, std::span<const ColumnId> columns) {
  size_t size_bytes = 0;
  for (const ColumnSchema& column : schema.columns) {
    const auto* bytes = std::get_if<std::string>(&column.default_value);
    if (bytes != nullptr && bytes->size() > exec::kMaxShortStringBytes &&
        std::ranges::contains(columns, column.id)) {
      size_bytes += bytes->size();
    }
  }
  return size_bytes;
}

size_t ReadJob::get_step_block_count(size_t max_count) const {
  return std::clamp<size_t>(kMaxStepBytes / block_bytes_, 1, max_count);
}

size_t ReadJob::get_worker_bytes() const {
  return kBlockCopyCount * block_bytes_ + 2 * result_bytes_;
}

ReadJob::WorkerState ReadJob::make_worker_state(std::unique_ptr<ReadWorker> worker) const {
  return {.worker = std::move(worker),
          .state_bytes = result_bytes_ + block_bytes_ / 2,
          .scratch_bytes = block_bytes_};
}

Result<bool> ReadJob::reserve_memory(WorkerState& state) {
  waiting_worker_ = std::move(state);
  const Result<bool> is_reserved =
      permit_->reserve_memory(get_worker_bytes(), [self = shared_from_this()] {
        self->queue_wait_ = self->get_elapsed_time();
        self->permit_->add_bytes(self->get_worker_bytes());
        self->start_deferred_workers();
        self->submit_worker(std::move(self->waiting_worker_));
      });
  if (is_reserved && !*is_reserved) return false;
  state = std::move(waiting_worker_);
  RETURN_IF_ERROR(is_reserved);
  permit_->add_bytes(get_worker_bytes());
  // An earlier reservation of the permit may not cover the worker.
  if (plan_bytes_ != 0 || !owns_permit_) RETURN_IF_ERROR(permit_->check_memory());
  start_deferred_workers();
  return true;
}

void ReadJob::account_memory(WorkerState& state) {
  const auto raise_size = [](size_t& accounted_bytes, size_t size_bytes) {
    return size_bytes > accounted_bytes ? size_bytes - std::exchange(accounted_bytes, size_bytes)
                                        : 0;
  };
  const size_t state_growth_bytes = raise_size(state.state_bytes, state.worker->get_size_bytes());
  const size_t growth_bytes =
      2 * state_growth_bytes + raise_size(state.scratch_bytes, state.worker->get_scratch_bytes());
  if (growth_bytes == 0) return;
  state_bytes_ += state_growth_bytes;
  permit_->add_bytes(growth_bytes);
}

Result<void> ReadJob::check_memory() {
  if (const size_t state_bytes = state_bytes_; state_bytes > input_.limits.memory_bytes) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the scan's state has {} bytes, and its resource group allows {}",
                      state_bytes, input_.limits.memory_bytes);
  }
  if (const size_t state_bytes = state_bytes_; state_bytes > resources_.get_max_state_bytes()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the scan's state has {} bytes, and the server's memory limit allows {}",
                      state_bytes, resources_.get_max_state_bytes());
  }
  return permit_->check_memory();
}

void ReadJob::prefetch_metadata(size_t depth, std::span<const ColumnId> columns) const {
  if (input_.targets.size() == 1) return;
  for (const ReadTarget& target : input_.targets) target.store->prefetch_metadata(depth, columns);
}

void ReadJob::open_snapshots() {
  if (!input_.targets.empty() && input_.targets.front().snapshot) return;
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
  auto snapshot = target.is_empty  ? create_empty_snapshot(target.store->get_schema())
                  : target.changes ? target.store->open_changes(*target.changes, input_.snapshot)
                                   : target.store->open_snapshot(input_.snapshot);
  if (!snapshot) {
    // Any other error has already failed the replica at apply or at a flush.
    const bool is_too_old = snapshot.error().code == ErrorCode::kSnapshotTooOld;
    return make_error(is_too_old ? ErrorCode::kSnapshotTooOld : ErrorCode::kUnavailable,
                      "tablet {}: {}", target.tablet_id, snapshot.error().message);
  }
  target.snapshot = *std::move(snapshot);
  if (!input_.schema_version) return {};
  return check_schema_version(target, *input_.schema_version);
}

Result<void> check_schema_version(const ReadTarget& target, uint32_t store_version,
                                  uint32_t expected_version) {
  const uint32_t version =
      expected_version < target.min_request_version ? target.min_request_version : store_version;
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
  resources_.metrics.scan_cache_hit_rows.Increment(static_cast<double>(counters.cached_row_count));
  resources_.metrics.scan_cache_corrected_rows.Increment(
      static_cast<double>(counters.corrected_row_count));
}

ScanResponse ReadJob::make_scan_response() const {
  ScanResponse response{.server_clock = input_.server_clock,
                        .snapshot = input_.snapshot,
                        .errors = input_.errors,
                        .catalog_commit_time = input_.catalog_commit_time,
                        .announced_key_bits = input_.announced_key_bits,
                        .snapshot_wait = input_.snapshot_wait,
                        .other_leaders = input_.other_leaders};
  response.covered_tablets.reserve(input_.targets.size());
  for (const ReadTarget& target : input_.targets) {
    response.covered_tablets.push_back(target.tablet_id);
  }
  return response;
}

Result<std::string> ReadJob::encode_scan_response(ScanResponse response) const {
  if (response.partial_result.get_size() > kMaxResultBytes) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the scan's result on one server has {} bytes; the limit is {}",
                      response.partial_result.get_size(), kMaxResultBytes);
  }
  response.attributed_cpu_time = get_attributed_time();
  response.queue_wait = get_queue_wait();
  response.scan_time = get_elapsed_time() - get_queue_wait();
  return encode_message(response);
}

void ReadJob::finish_job() {
  deferred_workers_.clear();
  Outcome outcome{.response = error_ ? std::unexpected(*std::move(error_)) : encode_response(),
                  .damaged_tablet = damaged_tablet_,
                  .cpu_time = get_cpu_time(),
                  .queue_wait = queue_wait_,
                  .run_time = get_elapsed_time() - queue_wait_};
  if (owns_permit_ && permit_->get_retry_bytes() != 0 && !outcome.response &&
      outcome.response.error().code == ErrorCode::kResourceExhausted) {
    outcome.needs_more_memory = true;
    input_.retry_bytes = permit_->get_retry_bytes();
  }
  // The last reference to a snapshot may free much memory, which the event loop should not do.
  for (ReadTarget& target : input_.targets) target.snapshot.reset();
  outcome.input = std::move(input_);
  resources_.environment.get_loop().post_task([&resources = resources_, permit = permit_,
                                               on_done = std::move(on_done_),
                                               outcome = std::move(outcome)] mutable {
    on_done(std::move(outcome));
    // The response is now in the socket's queue, so the permit need not cover it any longer.
    resources.memory.set_response_bytes(
        resources.environment.get_network().get_memory_usage().response_bytes);
  });
}

}  // namespace nyala
