#include "tserver/read/scan_job.h"

#include <algorithm>

#include "exec/aggregate/top_groups.h"
#include "exec/block_scan.h"
#include "exec/plan/feature_checks.h"
#include "exec/plan/key_selection.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"

namespace nyala {
namespace {

constexpr size_t kMorselKeyCount = 256;
constexpr size_t kMaxEventLoopKeyCount = 4;
/// A step ends after this many blocks, or when it has opened kStepMorselCount morsels of keys.
constexpr size_t kStepBlockCount = 32;
constexpr size_t kStepMorselCount = 8;
/// A step that is expected to take longer has fewer blocks. Before the cost of a block is known, a
/// step has kFirstStepBlockCount.
constexpr Duration kMaxStepTime = std::chrono::milliseconds(1);
constexpr size_t kFirstStepBlockCount = 8;
/// On an idle server, a scan starts with one worker for this many rows, which take about 0.3 ms.
constexpr uint64_t kRowsPerInitialWorker = 100'000;
/// Such a server has ended no scan for this long.
constexpr Duration kMinIdleTime = std::chrono::milliseconds(3);
/// A longer wake-up of the first worker shows that other processes are using the CPUs.
constexpr Duration kMaxIdleQueueWait = std::chrono::microseconds(200);
/// Another worker costs a wake-up and a merge, so it must have at least this much to do.
constexpr Duration kMinWorkerCpuTime = std::chrono::microseconds(800);
/// The first step spends about this long on cold caches, which says nothing about the later ones.
constexpr Duration kStartupCpuTime = std::chrono::microseconds(250);
/// What each byte of a worker's state adds to that, for building and merging another copy.
constexpr Duration kMergeTimePerByte = std::chrono::nanoseconds(1);

size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

/// A part of a key list.
struct Morsel {
  const ReadTarget* target = nullptr;
  RowSelection selection;
  size_t part_index = 0;
  size_t part_count = 1;
};

class ScanJob final : public ReadJob {
 public:
  ScanJob(ReadResources& resources, ReadInput input, SharedBytes encoded_plan,
          TaskPriority priority)
      : ReadJob(resources, std::move(input), priority), encoded_plan_(std::move(encoded_plan)) {}

 private:
  class Worker;

  std::string_view get_encoded_plan() const override { return encoded_plan_.get_view(); }
  Result<std::unique_ptr<ReadWorker>> prepare_job() override;
  Result<std::string> encode_response() override;

  /// Sets plan_ and has_whole_groups_.
  Result<void> compile_plan(const Schema& schema);
  void add_morsels();
  void start_block_scan(bool is_whole_table);
  /// True if further workers would use CPU time that nothing else needs.
  bool is_server_idle() const;
  /// Returns null if there is none left.
  const Morsel* claim_morsel();
  BlockScan::Progress get_progress() const;
  /// Starts workers until each has about kMinWorkerCpuTime of the estimated remaining work.
  void adjust_worker_count(size_t state_bytes);
  /// Uses only available threads, since a worker that had to wait would merely add a merge.
  void raise_worker_count(size_t worker_count);
  /// The CPU time per unit of BlockScan::Progress so far.
  std::chrono::duration<double, std::nano> measure_unit_time() const;
  size_t choose_step_block_count() const;
  /// Applies ScanPlan::max_result_bytes to a state, unless the result may omit most of it.
  Result<void> check_state_size(const ScanExecutor& executor) const;
  Result<void> check_result_size(size_t size_bytes) const;
  Result<void> merge_state(ScanExecutor executor);

  const SharedBytes encoded_plan_;
  std::shared_ptr<const CompiledPlan> plan_;
  /// No other job has a part of this one's groups.
  bool has_whole_groups_ = false;
  KeySelection selection_;
  /// With a key list: the keys of each target, and their morsels. Otherwise block_scan_ is set.
  std::vector<std::vector<std::string>> target_keys_;
  std::vector<Morsel> morsels_;
  std::vector<ColumnId> read_columns_;
  std::optional<BlockScan> block_scan_;

  std::atomic<size_t> next_morsel_index_ = 0;
  std::atomic<size_t> started_worker_count_ = 1;
  /// The cost of the steps of block_scan_ that have ended.
  std::atomic<uint64_t> finished_cost_ = 0;
  std::mutex merge_mutex_;
  /// The state of the workers that have finished. Guarded by merge_mutex_.
  std::optional<ScanExecutor> merged_state_;
};

class ScanJob::Worker final : public ReadWorker {
 public:
  explicit Worker(ScanJob& job) : job_(job) {
    if (job.block_scan_) block_worker_.emplace(*job.block_scan_);
  }

  Result<bool> run_step() override {
    if (!executor_) executor_.emplace(job_.plan_, job_.get_resources().get_max_state_bytes());
    job_.adjust_worker_count(executor_->get_size_bytes() + get_builder_bytes());
    RETURN_IF_ERROR(job_.check_state_size(*executor_));
    const size_t step_block_count = job_.choose_step_block_count();
    return block_worker_ ? read_blocks(step_block_count) : read_morsels(step_block_count);
  }

  size_t get_size_bytes() const override {
    return executor_ ? executor_->get_size_bytes() : final_size_bytes_;
  }
  size_t get_scratch_bytes() const override {
    return executor_ ? executor_->get_scratch_bytes() + get_builder_bytes() : 0;
  }

 private:
  size_t get_builder_bytes() const { return block_worker_ ? block_worker_->get_size_bytes() : 0; }

  Result<bool> read_blocks(size_t step_block_count) {
    Result<bool> is_finished = block_worker_->run_step(*executor_, step_block_count);
    job_.finished_cost_ += step_block_count * kMaxBlockRows;
    if (is_finished) return *is_finished ? finish_scan() : false;
    const std::vector<ReadTarget>& targets = job_.get_input().targets;
    const size_t index = block_worker_->get_directory_index();
    // The directory of a clustered copy follows those of the targets.
    if (index == targets.size()) return is_finished;
    return job_.attribute_error(targets[index], std::move(is_finished).error());
  }

  Result<bool> read_morsels(size_t step_block_count) {
    const uint64_t last_block_count =
        executor_->get_counters().scanned_block_count + step_block_count;
    for (size_t count = 0; count < kStepMorselCount; ++count) {
      if (!cursor_) {
        morsel_ = job_.claim_morsel();
        if (morsel_ == nullptr) return finish_scan();
        cursor_ = morsel_->target->snapshot->open_cursor(morsel_->selection, morsel_->part_index,
                                                         morsel_->part_count);
      }
      Result<ScanProgress> progress = executor_->consume_blocks(*cursor_, step_block_count);
      if (!progress) return job_.attribute_error(*morsel_->target, std::move(progress).error());
      if (*progress == ScanProgress::kLimitReached) {
        job_.next_morsel_index_ = job_.morsels_.size();
        return finish_scan();
      }
      if (*progress == ScanProgress::kPaused) break;
      cursor_.reset();
      if (executor_->get_counters().scanned_block_count >= last_block_count) break;
    }
    return false;
  }

  Result<bool> finish_scan() {
    final_size_bytes_ = executor_->get_size_bytes();
    RETURN_IF_ERROR(job_.merge_state(*std::exchange(executor_, std::nullopt)));
    return true;
  }

  ScanJob& job_;
  std::optional<ScanExecutor> executor_;
  size_t final_size_bytes_ = 0;
  std::optional<BlockScan::Worker> block_worker_;
  const Morsel* morsel_ = nullptr;
  std::unique_ptr<BlockCursor> cursor_;
};

Result<void> ScanJob::compile_plan(const Schema& schema) {
  ASSIGN_OR_RETURN(ScanPlan plan, decode_scan_plan(encoded_plan_.get_view()));
  RETURN_IF_ERROR(check_plan_features(get_resources().environment.get_version_gate(), plan));
  const bool runs_on_event_loop = get_input().runs_on_event_loop;
  if (runs_on_event_loop && (!plan.keys || plan.keys->size() > kMaxEventLoopKeyCount)) {
    return make_error(ErrorCode::kUnavailable, "the scan is too large for the event loop");
  }
  ASSIGN_OR_RETURN(plan_, compile_scan_plan(std::move(plan), schema));
  has_whole_groups_ = can_select_groups_by_tablet(
      get_scan_plan(*plan_), schema, get_input().targets.front().descriptor->partition_schema);
  return {};
}

Result<std::unique_ptr<ReadWorker>> ScanJob::prepare_job() {
  const Schema& schema = get_input().targets.front().snapshot->get_schema();
  RETURN_IF_ERROR(compile_plan(schema));
  selection_ = derive_key_selection(get_scan_plan(*plan_), schema);
  const std::vector<ColumnId> columns = get_referenced_columns(get_scan_plan(*plan_));
  const bool is_whole_table =
      !selection_.keys && !selection_.is_empty() && selection_.ranges.front() == KeyRange{};
  estimate_memory(schema, columns, /*reads_keys=*/!is_whole_table);

  if (selection_.keys) {
    add_morsels();
  } else if (!selection_.is_empty()) {
    prefetch_metadata(TabletStore::kColumnDepth, columns);
    start_block_scan(is_whole_table);
  }
  return std::make_unique<Worker>(*this);
}

void ScanJob::add_morsels() {
  const ReadInput& input = get_input();
  // The event loop reads no file.
  if (!input.runs_on_event_loop) read_columns_ = get_referenced_columns(get_scan_plan(*plan_));
  target_keys_.reserve(input.targets.size());
  for (const ReadTarget& target : input.targets) {
    std::vector<std::string>& keys = target_keys_.emplace_back();
    std::ranges::copy_if(*selection_.keys, std::back_inserter(keys),
                         [&](const auto& key) { return target.descriptor->contains_key(key); });
    const RowSelection selection{.keys = keys,
                                 .is_cached_only = input.runs_on_event_loop,
                                 .absent_since = get_scan_plan(*plan_).absent_since,
                                 .checks_all_writes = get_scan_plan(*plan_).checks_all_writes,
                                 .columns = read_columns_};
    const size_t part_count = divide_rounding_up(keys.size(), kMorselKeyCount);
    for (size_t part_index = 0; part_index < part_count; ++part_index) {
      morsels_.push_back({&target, selection, part_index, part_count});
    }
  }
  // Consecutive morsels are of different tablets, so that workers do not share a store's mutex.
  std::ranges::stable_sort(morsels_, {}, &Morsel::part_index);
}

void ScanJob::start_block_scan(bool is_whole_table) {
  const std::vector<ReadTarget>& targets = get_input().targets;
  RowSelection selection{.is_descending = prefers_descending_order(get_scan_plan(*plan_))};
  if (!is_whole_table) selection.key_ranges = selection_.ranges;
  exec::DirectoryList directories;
  directories.reserve(targets.size());
  for (const ReadTarget& target : targets) {
    directories.push_back(target.snapshot->open_directory(selection));
  }
  // A background scan exists to load pages, which a hit would skip.
  const bool is_background = get_permit().get_class() == WorkClass::kHeavy;
  BlockScanOptions options{.cache = is_background ? nullptr : get_resources().scan_cache,
                           .table_id = targets.front().descriptor->table_id,
                           .is_descending = selection.is_descending};
  ClusteredCopies::Substitution substitution;
  if (ClusteredCopies* copies = get_resources().clustered_copies;
      copies != nullptr && !is_background) {
    substitution = copies->substitute_blocks(options.table_id, *plan_, directories);
    if (substitution.selection) options.selection = &*substitution.selection;
    if (substitution.uses_copy) {
      options.cache = nullptr;
      get_resources().metrics.clustered_scans.Increment();
    }
    if (substitution.removed_block_count != 0) {
      add_counters({.pruned_block_count = substitution.removed_block_count});
    }
  }
  const bool uses_small_tasks =
      get_resources().environment.should_inject_fault("tserver.small_morsels");
  if (uses_small_tasks) options.max_task_block_count = 1;
  block_scan_.emplace(plan_, std::move(directories), options);
  if (uses_small_tasks) add_worker(std::make_unique<Worker>(*this));
  const ScanPlan& plan = get_scan_plan(*plan_);
  const bool may_end_early = plan.limit && plan.sort_keys.empty() && !plan.is_aggregation;
  if (is_background || may_end_early || !is_server_idle()) return;
  const BlockScan::Progress progress = get_progress();
  raise_worker_count(
      std::min(progress.unclaimed_cost / kRowsPerInitialWorker, progress.unclaimed_task_count));
}

bool ScanJob::is_server_idle() const {
  Environment& environment = get_resources().environment;
  return get_queue_wait() < kMaxIdleQueueWait &&
         count_idle_threads() + 1 >= environment.get_executor().get_thread_count() &&
         get_resources().scheduler.get_last_light_time() <
             environment.get_loop().get_monotonic_time() - kMinIdleTime;
}

const Morsel* ScanJob::claim_morsel() {
  const size_t index = next_morsel_index_++;
  return index < morsels_.size() ? &morsels_[index] : nullptr;
}

BlockScan::Progress ScanJob::get_progress() const {
  if (block_scan_) return block_scan_->get_progress();
  const size_t claimed_count = std::min(next_morsel_index_.load(), morsels_.size());
  return {claimed_count, morsels_.size() - claimed_count, morsels_.size() - claimed_count};
}

std::chrono::duration<double, std::nano> ScanJob::measure_unit_time() const {
  const uint64_t finished_cost = block_scan_ ? finished_cost_.load() : get_progress().claimed_cost;
  return std::max(get_cpu_time() - kStartupCpuTime, {}) /
         static_cast<double>(std::max<uint64_t>(finished_cost, 1));
}

size_t ScanJob::choose_step_block_count() const {
  if (!block_scan_) return get_step_block_count(kStepBlockCount);
  if (finished_cost_ == 0) return get_step_block_count(kFirstStepBlockCount);
  const auto block_time = measure_unit_time() * kMaxBlockRows;
  if (block_time * kStepBlockCount <= kMaxStepTime) return get_step_block_count(kStepBlockCount);
  return get_step_block_count(std::max<size_t>(static_cast<size_t>(kMaxStepTime / block_time), 1));
}

void ScanJob::adjust_worker_count(size_t state_bytes) {
  const BlockScan::Progress progress = get_progress();
  if (progress.unclaimed_task_count == 0) return;
  if (block_scan_ ? finished_cost_ == 0 : progress.claimed_cost == 0) return;
  const auto remaining_time = std::chrono::duration_cast<Duration>(
      measure_unit_time() * static_cast<double>(progress.unclaimed_cost));
  set_remaining_time(remaining_time);
  const auto worker_time = kMinWorkerCpuTime + kMergeTimePerByte * state_bytes;
  raise_worker_count(
      std::min(static_cast<size_t>(remaining_time / worker_time), progress.unclaimed_task_count));
}

void ScanJob::raise_worker_count(size_t worker_count) {
  size_t started_count = started_worker_count_;
  const size_t useful_count =
      std::min({worker_count, started_count + count_available_threads(),
                get_resources().environment.get_executor().get_thread_count()});
  if (useful_count <= started_count ||
      !started_worker_count_.compare_exchange_strong(started_count, useful_count)) {
    return;
  }
  for (; started_count < useful_count; ++started_count) add_worker(std::make_unique<Worker>(*this));
}

Result<void> ScanJob::check_state_size(const ScanExecutor& executor) const {
  const ScanPlan& plan = get_scan_plan(*plan_);
  if (!plan.max_result_bytes || plan.allows_group_pruning || has_whole_groups_) return {};
  return check_result_size(executor.get_size_bytes());
}

Result<void> ScanJob::check_result_size(size_t size_bytes) const {
  const uint64_t limit_bytes =
      std::min(get_scan_plan(*plan_).max_result_bytes.value_or(kMaxResultBytes), kMaxResultBytes);
  if (size_bytes <= limit_bytes) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the scan's result on one server has {} bytes; the limit is {}", size_bytes,
                    limit_bytes);
}

Result<void> ScanJob::merge_state(ScanExecutor executor) {
  // Merging happens outside the lock, so the workers of a large aggregation merge in a tree.
  while (true) {
    RETURN_IF_ERROR(check_state_size(executor));
    if (!has_whole_groups_) executor.prune_groups(exec::PruningMode::kWhenSkewed);
    std::unique_lock lock(merge_mutex_);
    if (!merged_state_) {
      merged_state_ = std::move(executor);
      return {};
    }
    ScanExecutor other = *std::exchange(merged_state_, std::nullopt);
    lock.unlock();
    if (other.get_size_bytes() > executor.get_size_bytes()) std::swap(executor, other);
    RETURN_IF_ERROR(executor.merge_executor(std::move(other)));
  }
}

Result<std::string> ScanJob::encode_response() {
  ScanResponse response = make_scan_response();
  if (block_scan_) {
    add_counters(block_scan_->get_counters());
    block_scan_.reset();
  }
  if (merged_state_) {
    add_counters(merged_state_->get_counters());
    if (has_whole_groups_) RETURN_IF_ERROR(merged_state_->keep_result_groups());
    response.partial_result = SharedBytes(merged_state_->take_partial_result());
    merged_state_.reset();
  }
  if (plan_) RETURN_IF_ERROR(check_result_size(response.partial_result.get_size()));
  return encode_scan_response(std::move(response));
}

}  // namespace

std::shared_ptr<ReadJob> create_scan_job(ReadResources& resources, ReadInput input,
                                         SharedBytes encoded_plan, TaskPriority priority) {
  return std::make_shared<ScanJob>(resources, std::move(input), std::move(encoded_plan), priority);
}

}  // namespace nyala
