#include "tserver/read/chunk_job.h"

#include <algorithm>

#include "common/limits.h"
#include "exec/block_scan.h"
#include "exec/expression_builder.h"
#include "exec/plan/block_sampling.h"
#include "exec/plan/feature_checks.h"
#include "exec/plan/index_filter.h"
#include "exec/plan/key_selection.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"

namespace nyala {
namespace {

constexpr size_t kMaxTargetBytes = 32 << 20;
constexpr size_t kMaxIntervalRowCount = 1 << 20;
/// The guess for the first interval.
constexpr size_t kBytesPerValue = 12;
/// An interval that returns more than this, or than twice the target, is repeated with fewer rows.
constexpr size_t kMinIntervalLimitBytes = 4 << 20;
/// An interval of one row may return this much under any memory limit, so that every row is
/// readable.
constexpr size_t kMinRowLimitBytes = kMaxRowBytes + (2 << 20);
/// A selective plan responds after this much work, even if its chunk is small.
constexpr Duration kMaxCpuTime = std::chrono::milliseconds(200);
constexpr size_t kStepBlockCount = 8;
constexpr size_t kStepIntervalCount = 64;

/// The part of a KeySelection within [start key, end).
struct KeyInterval {
  std::vector<KeyRange> ranges;
  std::vector<std::string> keys;
  /// Empty if nothing is selected after this interval.
  std::string end;

  bool is_empty() const { return ranges.empty() && keys.empty(); }
};

KeyInterval select_keys(const std::vector<std::string>& keys, const TabletDescriptor& descriptor,
                        const std::string& start_key, size_t row_count) {
  KeyInterval interval;
  for (auto key = std::ranges::lower_bound(keys, start_key); key != keys.end(); ++key) {
    if (!descriptor.contains_key(*key)) continue;
    if (interval.keys.size() == row_count) {
      interval.end = *key;
      break;
    }
    interval.keys.push_back(*key);
  }
  return interval;
}

Result<KeyInterval> select_ranges(const std::vector<KeyRange>& ranges,
                                  const TabletSnapshot& snapshot, const std::string& start_key,
                                  size_t row_count) {
  const auto ends_by = [](const KeyRange& range, const std::string& key) {
    return !range.upper.empty() && range.upper <= key;
  };
  auto range = std::ranges::partition_point(
      ranges, [&](const KeyRange& candidate) { return ends_by(candidate, start_key); });
  KeyInterval interval;
  if (range == ranges.end()) return interval;
  const std::string& lower = std::max(start_key, range->lower);
  ASSIGN_OR_RETURN(const std::string end, snapshot.find_chunk_end(lower, row_count));
  for (; range != ranges.end() && (end.empty() || range->lower < end); ++range) {
    interval.ranges.push_back(
        {std::max(lower, range->lower), end.empty() || ends_by(*range, end) ? range->upper : end});
  }
  if (!ends_by(ranges.back(), end)) interval.end = end;
  return interval;
}

/// Compiles `plan` with the label of each change as its last projection.
Result<std::shared_ptr<const CompiledPlan>> compile_change_plan(ScanPlan plan,
                                                                const Schema& table_schema) {
  const Schema schema = add_change_column(table_schema);
  plan.projections.push_back(make_column_reference(schema.columns.back()));
  return compile_scan_plan(std::move(plan), schema);
}

/// A stream that has not ended with its first chunk is a long scan.
TaskPriority choose_priority(const ReadChunkRequest& request) {
  return std::ranges::all_of(request.start_keys, &std::string::empty) ? TaskPriority::kShortScan
                                                                      : TaskPriority::kLongScan;
}

class ChunkJob final : public ReadJob {
 public:
  ChunkJob(ReadResources& resources, ReadInput input, ReadChunkRequest request)
      : ReadJob(resources, std::move(input), choose_priority(request)),
        request_(std::move(request)),
        target_bytes_(std::clamp<size_t>(
            request_.target_bytes, 1,
            std::min(kMaxTargetBytes, resources.memory.get_limit_bytes() / 80))) {}

 private:
  class Worker;

  std::string_view get_encoded_plan() const override { return request_.scan.plan.get_view(); }
  Result<std::unique_ptr<ReadWorker>> prepare_job() override;
  size_t get_max_copied_bytes() const override {
    return std::max(kMinIntervalLimitBytes, 2 * target_bytes_);
  }

  Result<std::string> encode_response() override {
    const ReadInput& input = get_input();
    return encode_message(ReadChunkResponse{input.server_clock, input.snapshot, std::move(chunks_),
                                            input.errors, input.catalog_commit_time,
                                            input.announced_key_bits, get_attributed_time()});
  }

  /// Ends the chunks of the unread tablets in which the indexes and statistics leave no block.
  void finish_excluded_tablets();
  /// Returns the first tablet from `index` on that has not ended, or the number of tablets.
  size_t find_unfinished_tablet(size_t index) const {
    while (index < chunks_.size() && !chunks_[index].next_key) ++index;
    return index;
  }

  const ReadChunkRequest request_;
  const size_t target_bytes_;
  std::shared_ptr<const CompiledPlan> plan_;
  KeySelection selection_;
  /// A secondary index serves the filter, which selects no key list.
  bool uses_index_ = false;
  /// That index or a sample selects the blocks, of which there are probably few.
  bool selects_blocks_ = false;
  /// One per target.
  std::vector<TabletChunk> chunks_;
};

class ChunkJob::Worker final : public ReadWorker {
 public:
  Worker(ChunkJob& job, size_t interval_row_count)
      : job_(job),
        target_index_(job.find_unfinished_tablet(0)),
        interval_row_count_(interval_row_count) {}

  Result<bool> run_step() override {
    // A step costs a system call, which is more than a tablet that an index excludes does.
    for (size_t count = 1;; ++count) {
      Result<bool> is_finished = advance_interval();
      if (is_finished.value_or(true) || executor_ || count == kStepIntervalCount)
        return is_finished;
    }
  }

  size_t get_size_bytes() const override {
    return response_bytes_ + (executor_ ? executor_->get_size_bytes() : 0);
  }
  size_t get_scratch_bytes() const override {
    return executor_ ? executor_->get_scratch_bytes() : 0;
  }

 private:
  /// Returns true at the end of the response.
  Result<bool> advance_interval() {
    const ReadTarget& target = job_.get_input().targets[target_index_];
    Result<bool> is_interval_read = read_interval(target);
    if (!is_interval_read) {
      if (is_interval_read.error().code != ErrorCode::kLimitExceeded ||
          (interval_row_count_ == 1 && !is_whole_tablet_)) {
        return job_.attribute_error(target, std::move(is_interval_read).error());
      }
      close_interval();
      executor_.reset();
      may_read_whole_tablet_ = false;
      if (!is_whole_tablet_) interval_row_count_ = std::max<size_t>(1, interval_row_count_ / 8);
      return false;
    }
    if (!*is_interval_read) return false;
    finish_interval();
    return target_index_ == job_.chunks_.size() || response_bytes_ >= job_.target_bytes_ ||
           job_.get_cpu_time() >= kMaxCpuTime;
  }

  /// Returns true at the end of the interval.
  Result<bool> read_interval(const ReadTarget& target) {
    if (!cursor_ && !block_scan_) {
      executor_.reset();
      const KeySelection& selection = job_.selection_;
      const std::string& start_key = *job_.chunks_[target_index_].next_key;
      is_whole_tablet_ = start_key.empty() && try_open_whole_tablet(target);
      if (selection.keys) {
        interval_ =
            select_keys(*selection.keys, *target.descriptor, start_key, interval_row_count_);
      } else if (!is_whole_tablet_) {
        ASSIGN_OR_RETURN(interval_, select_ranges(selection.ranges, *target.snapshot, start_key,
                                                  interval_row_count_));
      }
      if (interval_.is_empty() ||
          (is_whole_tablet_ && block_scan_->get_progress().unclaimed_task_count == 0))
        return true;
      executor_.emplace(
          job_.plan_, interval_row_count_ == 1
                          ? std::max(job_.get_resources().get_max_state_bytes(), kMinRowLimitBytes)
                          : job_.get_max_copied_bytes());
      if (!job_.selects_blocks_) {
        cursor_ = target.snapshot->open_cursor({interval_.ranges, interval_.keys});
      } else if (!is_whole_tablet_) {
        open_block_scan(target);
      }
    }
    const size_t block_count = job_.get_step_block_count(kStepBlockCount);
    if (block_worker_) return block_worker_->run_step(*executor_, block_count);
    ASSIGN_OR_RETURN(const ScanProgress progress, executor_->consume_blocks(*cursor_, block_count));
    return progress != ScanProgress::kPaused;
  }

  /// Makes the whole selection one interval if few of its blocks are selected, because dividing
  /// it would read the keys of all the others.
  bool try_open_whole_tablet(const ReadTarget& target) {
    if (!job_.selects_blocks_ || !may_read_whole_tablet_) return false;
    interval_ = {.ranges = job_.selection_.ranges};
    open_block_scan(target);
    if (block_scan_->get_progress().unclaimed_cost <= kMaxIntervalRowCount) return true;
    close_interval();
    return false;
  }

  void open_block_scan(const ReadTarget& target) {
    RowSelection selection;
    if (interval_.ranges.front() != KeyRange{}) selection.key_ranges = interval_.ranges;
    exec::DirectoryList directories;
    directories.push_back(exec::sample_blocks(target.snapshot->open_directory(selection),
                                              get_scan_plan(*job_.plan_).block_sampling_factor,
                                              std::rotl(target.tablet_id.value, 32) ^
                                                  job_.get_input().snapshot.value ^
                                                  interval_count_++));
    block_worker_.emplace(
        block_scan_.emplace(job_.plan_, std::move(directories), BlockScanOptions()));
  }

  void close_interval() {
    cursor_.reset();
    block_worker_.reset();
    block_scan_.reset();
  }

  void finish_interval() {
    if (block_scan_) job_.add_counters(block_scan_->get_counters());
    close_interval();
    TabletChunk& chunk = job_.chunks_[target_index_];
    if (executor_) job_.add_counters(executor_->get_counters());
    const ColumnBatch rows = executor_ ? executor_->take_rows() : ColumnBatch();
    std::string encoded_rows;
    if (rows.row_count != 0) {
      encoded_rows.reserve(nyala::get_size_bytes(rows));
      ByteWriter writer(encoded_rows);
      write_column_batch(writer, rows);
    }
    const size_t interval_bytes = encoded_rows.size();
    response_bytes_ += interval_bytes;
    if (rows.row_count != 0) chunk.batches.emplace_back(std::move(encoded_rows));
    if (interval_.end.empty()) {
      chunk.next_key.reset();
      target_index_ = job_.find_unfinished_tablet(target_index_);
      return;
    }
    chunk.next_key = std::move(interval_.end);
    // The next interval should fill the rest of the response.
    const size_t remaining_bytes =
        job_.target_bytes_ - std::min(job_.target_bytes_, response_bytes_);
    const size_t scaled_row_count = interval_row_count_ * remaining_bytes / (interval_bytes + 1);
    interval_row_count_ = std::min({scaled_row_count + scaled_row_count / 8 + 1,
                                    interval_row_count_ * 8, kMaxIntervalRowCount});
  }

  ChunkJob& job_;
  size_t target_index_;
  size_t interval_row_count_;
  size_t response_bytes_ = 0;
  uint64_t interval_count_ = 0;
  KeyInterval interval_;
  /// Absent if the last interval had no block to read.
  std::optional<ScanExecutor> executor_;
  /// An open interval has either a cursor or, with selects_blocks_, a block scan.
  std::unique_ptr<BlockCursor> cursor_;
  std::optional<BlockScan> block_scan_;
  std::optional<BlockScan::Worker> block_worker_;
  bool is_whole_tablet_ = false;
  /// False once an interval has returned too much.
  bool may_read_whole_tablet_ = true;
};

Result<std::unique_ptr<ReadWorker>> ChunkJob::prepare_job() {
  const std::vector<ReadTarget>& targets = get_input().targets;
  const Schema& schema = targets.front().snapshot->get_schema();
  ASSIGN_OR_RETURN(ScanPlan plan, decode_scan_plan(request_.scan.plan.get_view()));
  RETURN_IF_ERROR(check_plan_features(get_resources().environment.get_version_gate(), plan));
  if (!is_streaming_plan(plan)) {
    return make_error(ErrorCode::kInvalidArgument, "a row stream cannot aggregate or sort");
  }
  plan.limit.reset();
  const std::vector<ColumnId> columns = get_referenced_columns(plan);
  estimate_memory(schema, columns, /*reads_keys=*/true, target_bytes_);
  const size_t row_bytes =
      std::max({kBytesPerValue * std::max<size_t>(1, plan.projections.size()),
                get_block_bytes() / kMaxBlockRows, count_default_bytes(schema, columns)});
  ASSIGN_OR_RETURN(plan_, request_.changes ? compile_change_plan(std::move(plan), schema)
                                           : compile_scan_plan(std::move(plan), schema));
  selection_ = derive_key_selection(get_scan_plan(*plan_), schema);
  const auto is_indexed = [&](ColumnId id) {
    const ColumnSchema* column = schema.find_column(id);
    return column != nullptr && column->is_indexed;
  };
  uses_index_ = !request_.changes && !selection_.keys && !selection_.is_empty() &&
                !exec::IndexFilter(get_scan_plan(*plan_).filter, is_indexed).is_empty();
  selects_blocks_ =
      uses_index_ || (get_scan_plan(*plan_).block_sampling_factor > 1 && !request_.changes &&
                      !selection_.keys && !selection_.is_empty());
  for (const ReadTarget& target : targets) {
    chunks_.push_back({target.tablet_id, request_.start_keys[target.request_index]});
  }
  if (uses_index_) finish_excluded_tablets();
  if (find_unfinished_tablet(0) == chunks_.size()) return nullptr;
  return std::make_unique<Worker>(
      *this, std::clamp<size_t>(target_bytes_ / row_bytes, 1, kMaxIntervalRowCount));
}

void ChunkJob::finish_excluded_tablets() {
  if (choose_priority(request_) != TaskPriority::kShortScan) return;
  RowSelection selection;
  if (selection_.ranges.front() != KeyRange{}) selection.key_ranges = selection_.ranges;
  exec::RangePruner pruner(*plan_);
  exec::DirectoryList directories;
  directories.reserve(chunks_.size());
  for (const ReadTarget& target : get_input().targets) {
    directories.push_back(target.snapshot->open_directory(selection));
  }
  ScanCounters counters;
  std::vector<exec::SelectedRange> ranges;
  for (size_t index = 0; index < chunks_.size(); ++index, ranges.clear()) {
    const uint64_t previous_count = pruner.get_pruned_block_count();
    if (directories[index] != nullptr) pruner.select_ranges(*directories[index], 0, ranges);
    if (!ranges.empty()) continue;
    counters.pruned_block_count += pruner.get_pruned_block_count() - previous_count;
    chunks_[index].next_key.reset();
  }
  add_counters(counters);
}

}  // namespace

std::shared_ptr<ReadJob> create_chunk_job(ReadResources& resources, ReadInput input,
                                          ReadChunkRequest request) {
  return std::make_shared<ChunkJob>(resources, std::move(input), std::move(request));
}

}  // namespace nyala
