#include "exec/block_scan.h"

#include <algorithm>
#include <ranges>

#include "exec/plan/plan_validation.h"

namespace nyala {
namespace {

using namespace exec;

/// Entries take a few blocks from each tablet, so that they hold rows of similar age.
constexpr uint32_t kMaxBuildBlockCount = 16;
/// To open a cursor, or to start a merge.
constexpr uint64_t kTaskCost = 512;
/// To copy the cells of one row.
constexpr uint64_t kGatheredRowCost = 256;
/// A task gathers this many rows instead of reading one block.
constexpr size_t kGatheredRowsPerBlock = 8;
constexpr uint64_t kMergedBytesPerCost = 4;
/// An entry is large enough once it has this many rows per byte of its result. Merging it then
/// takes a small part of the time to scan it.
constexpr uint64_t kRowsPerResultByte = 16;
/// A smaller one is combined once merging it has cost as much as this many rebuilds, which shows
/// that scans are far more frequent than changes.
constexpr uint64_t kRebuildsBeforeCombining = 8;
constexpr size_t kMaxCombinedEntryCount = 8;
/// A small entry is not combined with a much larger one, which its next change would invalidate.
constexpr uint64_t kMaxCombinedSizeRatio = 4;
/// A result above both of these sizes is not stored.
constexpr uint64_t kMaxBytesPerRow = 8;
constexpr uint64_t kMinWastefulBytes = 64 << 10;

uint64_t estimate_merge_cost(const CacheEntry& entry) {
  return kTaskCost + entry.get_result_bytes() / kMergedBytesPerCost;
}

/// Returns no entry, or small entries of similar size that are due for combining.
/// `hits` are in descending order of row count.
CacheEntryList choose_combined_entries(const CacheEntryList& hits, uint64_t entry_row_count) {
  CacheEntryList chosen;
  uint64_t row_count = 0;
  for (const auto& entry : std::views::reverse(hits)) {
    const uint64_t target_row_count =
        std::max(entry_row_count / 2, kRowsPerResultByte * entry->get_result_bytes());
    if (entry->row_count >= target_row_count || entry->hit_count * estimate_merge_cost(*entry) <
                                                    kRebuildsBeforeCombining * entry->row_count) {
      continue;
    }
    if (entry->row_count > kMaxCombinedSizeRatio * row_count) {
      if (chosen.size() > 1) break;
      chosen.clear();
      row_count = 0;
    }
    chosen.push_back(entry);
    row_count += entry->row_count;
    if (row_count >= target_row_count || chosen.size() == kMaxCombinedEntryCount) break;
  }
  if (chosen.size() == 1) chosen.clear();
  return chosen;
}

/// A large scan gets longer tasks, because each needs a request per column that is not cached.
uint32_t choose_task_block_count(std::span<const SelectedRange> ranges,
                                 const BlockScanOptions& options) {
  constexpr uint32_t kMinTaskCount = 64;
  constexpr uint32_t kMaxFactor = 4;
  uint32_t block_count = 0;
  for (const SelectedRange& range : ranges) block_count += range.blocks.get_block_count();
  return options.max_task_block_count *
         std::clamp(block_count / (kMinTaskCount * options.max_task_block_count), 1U, kMaxFactor);
}

}  // namespace

BlockScan::BlockScan(std::shared_ptr<const CompiledPlan> plan, DirectoryList directories,
                     const BlockScanOptions& options)
    : plan_(std::move(plan)), directories_(std::move(directories)), cache_(options.cache) {
  const BlockSelection own_selection =
      options.selection == nullptr ? select_blocks(*plan_, directories_) : BlockSelection();
  const BlockSelection& selection =
      options.selection == nullptr ? own_selection : *options.selection;
  const std::vector<SelectedRange>& ranges = selection.ranges;
  counters_.pruned_block_count = selection.pruned_block_count;
  add_gather_tasks(selection, options.max_task_block_count);
  if (std::optional<CacheMatch> match = match_cache(ranges, options)) {
    add_cache_tasks(*std::move(match), options);
  } else {
    const uint32_t task_block_count = choose_task_block_count(ranges, options);
    for (const SelectedRange& range : ranges) add_scan_tasks(range, task_block_count);
  }
  order_tasks(options.is_descending);
}

BlockScan::~BlockScan() {
  if (is_building_) ScanCache::finish_build(*cached_plan_);
}

std::optional<CacheMatch> BlockScan::match_cache(std::span<const SelectedRange> ranges,
                                                 const BlockScanOptions& options) {
  const ScanPlan& source = plan_->source;
  // An entry may cover the blocks of gathered rows.
  if (gatherer_) return std::nullopt;
  if (cache_ == nullptr || ranges.empty() || !source.is_aggregation || !source.allows_scan_cache ||
      source.keys || source.limit == 0U || plan_->conjuncts.size() > kMaxConjunctCount) {
    return std::nullopt;
  }
  const ConjunctSet conjuncts = choose_entry_conjuncts(ranges);
  const auto find_plan = [&](bool allows_slicing) {
    entry_plan_.emplace(*plan_, conjuncts, allows_slicing);
    return cache_->find_plan(entry_plan_->encode_key(options.table_id));
  };
  PlanLookup lookup = find_plan(true);
  if (lookup.is_suspended && entry_plan_->has_slices()) lookup = find_plan(false);
  if (lookup.plan == nullptr) return std::nullopt;
  cached_plan_ = lookup.plan;
  has_build_failed_ = lookup.is_suspended;
  return match_entries(
      {.directories = directories_,
       .ranges = ranges,
       .entry_conjuncts = conjuncts,
       .columns = get_referenced_columns(source),
       .min_block_age = cache_->get_options().min_block_age,
       .max_block_count = std::min(kMaxBuildBlockCount, options.max_task_block_count)},
      lookup);
}

void BlockScan::add_cache_tasks(CacheMatch match, const BlockScanOptions& options) {
  hits_ = std::move(match.hits);
  CacheUsage usage;
  for (const auto& entry : hits_) {
    usage.hit_row_count += entry->row_count;
    usage.merge_cost += entry->get_result_bytes() / kMergedBytesPerCost;
    tasks_.push_back({.kind = Task::Kind::kMerge, .entry = entry.get()});
  }
  for (const MissedRange& missed : match.missed_ranges) usage.missed_row_count += missed.row_count;
  counters_.cached_row_count = usage.hit_row_count;

  const std::optional<uint64_t> allowed_row_count =
      has_build_failed_ ? std::nullopt : cache_->start_build(*cached_plan_, usage);
  if (allowed_row_count) {
    combined_entries_ = choose_combined_entries(hits_, cache_->get_options().entry_row_count);
    if (!combined_entries_.empty()) tasks_.push_back({.kind = Task::Kind::kCombine});
    if (*allowed_row_count != 0) build_plan_ = entry_plan_->compile_build_plan();
    is_building_ = build_plan_ != nullptr || !combined_entries_.empty();
    if (!is_building_) ScanCache::finish_build(*cached_plan_);
  }
  uint64_t built_row_count = 0;
  std::vector<SelectedRange>& scanned_ranges = match.uncacheable_ranges;
  for (const MissedRange& missed : match.missed_ranges) {
    if (built_row_count < allowed_row_count.value_or(0)) {
      built_row_count += missed.row_count;
      tasks_.push_back({.kind = Task::Kind::kBuild, .blocks = missed});
    } else {
      scanned_ranges.push_back(missed.range);
    }
  }
  std::ranges::sort(scanned_ranges, {}, [](const SelectedRange& range) {
    return std::tuple(range.directory_index, range.blocks.rowset_index, range.blocks.first_block);
  });
  const uint32_t task_block_count = choose_task_block_count(scanned_ranges, options);
  for (const SelectedRange& range : scanned_ranges) add_scan_tasks(range, task_block_count);
}

void BlockScan::add_gather_tasks(const BlockSelection& selection, uint32_t max_block_count) {
  if (selection.rows.empty()) return;
  RowGatherer& gatherer = gatherer_.emplace(*plan_, directories_, selection);
  for (const auto& group : gatherer.divide_rows(max_block_count * kGatheredRowsPerBlock)) {
    tasks_.push_back({.kind = Task::Kind::kGather,
                      .first_row = group.first_row,
                      .row_count = group.row_count,
                      .sort_key_range = group.sort_key_range});
  }
}

void BlockScan::add_scan_tasks(const SelectedRange& range, uint32_t max_block_count) {
  for (uint32_t block = range.blocks.first_block; block < range.blocks.end_block;) {
    const auto can_extend = [&](const Task& task) {
      const SelectedRange& last = task.blocks.range;
      return task.kind == Task::Kind::kScan && last.directory_index == range.directory_index &&
             last.blocks.rowset_index == range.blocks.rowset_index &&
             last.blocks.end_block == block && last.blocks.get_block_count() < max_block_count;
    };
    if (tasks_.empty() || !can_extend(tasks_.back())) {
      tasks_.push_back(
          {.blocks = {{range.directory_index, {range.blocks.rowset_index, block, block}}}});
    }
    BlockRange& blocks = tasks_.back().blocks.range.blocks;
    block = blocks.end_block =
        std::min(range.blocks.end_block, blocks.first_block + max_block_count);
  }
}

void BlockScan::order_tasks(bool is_descending) {
  if (is_descending) std::ranges::reverse(tasks_);
  // Consecutive tasks are of different tablets, so that workers do not share a store's mutex.
  const auto get_group = [](const Task& task) {
    return std::pair(task.kind, task.blocks.range.directory_index);
  };
  for (size_t index = 1; index < tasks_.size(); ++index) {
    const Task& previous = tasks_[index - 1];
    if (get_group(previous) == get_group(tasks_[index])) tasks_[index].rank = previous.rank + 1;
  }
  std::ranges::stable_sort(tasks_, {},
                           [](const Task& task) { return std::pair(task.kind, task.rank); });
  if (tasks_.size() > 1 && SortKeyRange::is_supported_plan(plan_->source)) order_by_sort_key();
  uint64_t total_cost = 0;
  for (Task& task : tasks_) {
    total_cost += task.entry != nullptr
                      ? estimate_merge_cost(*task.entry)
                      : kTaskCost + task.blocks.range.blocks.get_block_count() * kMaxBlockRows +
                            task.row_count * kGatheredRowCost;
    task.total_cost = total_cost;
  }
}

void BlockScan::order_by_sort_key() {
  for (Task& task : tasks_) {
    if (task.kind != Task::Kind::kScan) continue;
    const SelectedRange& range = task.blocks.range;
    task.sort_key_range.emplace(*plan_, *directories_[range.directory_index], range.blocks);
  }
  std::ranges::stable_sort(tasks_, {}, [](const Task& task) {
    return task.sort_key_range.transform(&SortKeyRange::get_rank);
  });
}

const BlockScan::Task* BlockScan::claim_task() {
  const size_t index = next_task_index_++;
  return index < tasks_.size() ? &tasks_[index] : nullptr;
}

BlockScan::Progress BlockScan::get_progress() const {
  if (tasks_.empty()) return {};
  const size_t claimed_count = std::min(next_task_index_.load(), tasks_.size());
  const uint64_t claimed_cost = claimed_count == 0 ? 0 : tasks_[claimed_count - 1].total_cost;
  return {claimed_cost, tasks_.back().total_cost - claimed_cost, tasks_.size() - claimed_count};
}

ScanCounters BlockScan::get_counters() const {
  ScanCounters counters = counters_;
  counters.scanned_row_count = built_row_count_;
  counters.pruned_block_count += skipped_block_count_;
  return counters;
}

void BlockScan::combine_entries() {
  if (auto entry = entry_plan_->combine_entries(combined_entries_, get_max_builder_bytes())) {
    cache_->add_entry(*cached_plan_, *std::move(entry), combined_entries_);
  } else {
    cache_->suspend_plan(*cached_plan_);
  }
}

Result<bool> BlockScan::Worker::run_step(ScanExecutor& executor, size_t max_block_count) {
  const uint64_t max_cost = max_block_count * kMaxBlockRows;
  for (uint64_t cost = 0; cost < max_cost;) {
    Result<uint64_t> added_cost = 0;
    if (cursor_ != nullptr) {
      added_cost = read_blocks(executor, (max_cost - cost + kMaxBlockRows - 1) / kMaxBlockRows);
    } else if (!pending_ranges_.empty()) {
      added_cost = open_cursor(pending_ranges_.back(), /*is_building=*/false);
      pending_ranges_.pop_back();
    } else if (const Task* task = scan_.claim_task()) {
      added_cost = start_task(*task, executor);
    } else if (builder_) {
      RETURN_IF_ERROR(finish_entry(executor));
    } else {
      return true;
    }
    if (!added_cost) return std::unexpected(std::move(added_cost).error());
    cost += *added_cost;
  }
  return false;
}

Result<uint64_t> BlockScan::Worker::start_task(const Task& task, ScanExecutor& executor) {
  if (task.sort_key_range && !executor.can_change_result(task.sort_key_range->get_statistics())) {
    scan_.skipped_block_count_ += task.blocks.range.blocks.get_block_count();
    return 1;
  }
  if (task.kind == Task::Kind::kMerge) {
    RETURN_IF_ERROR(scan_.entry_plan_->merge_entry(*task.entry, executor));
    return estimate_merge_cost(*task.entry);
  }
  if (task.kind == Task::Kind::kCombine) {
    scan_.combine_entries();
    return kTaskCost;
  }
  if (task.kind == Task::Kind::kGather) {
    is_cursor_building_ = false;
    cursor_ = scan_.gatherer_->gather_rows(task.first_row, task.row_count, pending_ranges_);
    return kTaskCost + task.row_count * kGatheredRowCost;
  }
  const bool is_building = !scan_.has_build_failed_ && task.kind == Task::Kind::kBuild;
  if (is_building) {
    if (!builder_) builder_.emplace(scan_.build_plan_, scan_.get_max_builder_bytes());
    built_tasks_.push_back(&task);
  }
  return open_cursor(task.blocks.range, is_building);
}

uint64_t BlockScan::Worker::open_cursor(const SelectedRange& range, bool is_building) {
  is_cursor_building_ = is_building;
  directory_index_ = range.directory_index;
  cursor_ = scan_.directories_[directory_index_]->open_cursor(range.blocks,
                                                              /*reads_all_keys=*/is_building);
  return kTaskCost;
}

Result<uint64_t> BlockScan::Worker::read_blocks(ScanExecutor& executor, size_t max_block_count) {
  ScanExecutor& consumer = is_cursor_building_ ? *builder_ : executor;
  const ScanCounters before = consumer.get_counters();
  Result<ScanProgress> progress = consumer.consume_blocks(*cursor_, max_block_count);
  const ScanCounters after = consumer.get_counters();
  const uint64_t cost = kMaxBlockRows * (after.scanned_block_count - before.scanned_block_count) +
                        kMaxBlockRows / 16 * (after.pruned_block_count - before.pruned_block_count);
  if (is_cursor_building_) {
    scan_.built_row_count_ += after.scanned_row_count - before.scanned_row_count;
    if (!progress ||
        scan_.entry_plan_->has_excess_groups(builder_->get_group_count(), after.scanned_row_count,
                                             /*is_complete=*/false)) {
      cursor_.reset();
      abandon_entry();
      return cost;
    }
  }
  if (progress == ScanProgress::kPaused) return cost;
  cursor_.reset();
  if (!is_cursor_building_) {
    if (!progress) return std::unexpected(std::move(progress).error());
    if (*progress == ScanProgress::kLimitReached) scan_.next_task_index_ = scan_.tasks_.size();
  } else if (after.scanned_row_count >= scan_.cache_->get_options().entry_row_count) {
    RETURN_IF_ERROR(finish_entry(executor));
  }
  return cost;
}

Result<void> BlockScan::Worker::finish_entry(ScanExecutor& executor) {
  const size_t group_count = builder_->get_group_count();
  const auto entry = std::make_shared<CacheEntry>();
  entry->partial_result = std::exchange(builder_, std::nullopt)->take_partial_result();
  entry->partial_result.shrink_to_fit();
  entry->segments.reserve(built_tasks_.size());
  for (const Task* task : std::exchange(built_tasks_, {})) {
    const SelectedRange& range = task->blocks.range;
    const BlockDirectory& directory = *scan_.directories_[range.directory_index];
    entry->segments.push_back({directory.get_rowset_id(range.blocks.rowset_index),
                               range.blocks.first_block, range.blocks.end_block,
                               task->blocks.changed_at});
    entry->row_count += task->blocks.row_count;
  }
  // The entry lists about one group or distinct value per row, so a hit would save nothing.
  if (entry->get_result_bytes() > std::max(kMinWastefulBytes, kMaxBytesPerRow * entry->row_count) ||
      scan_.entry_plan_->has_excess_groups(group_count, entry->row_count, /*is_complete=*/true)) {
    scan_.has_build_failed_ = true;
    scan_.cache_->suspend_plan(*scan_.cached_plan_);
  } else {
    scan_.cache_->add_entry(*scan_.cached_plan_, entry);
  }
  return scan_.entry_plan_->merge_entry(*entry, executor);
}

void BlockScan::Worker::abandon_entry() {
  builder_.reset();
  for (const Task* task : std::exchange(built_tasks_, {})) {
    pending_ranges_.push_back(task->blocks.range);
  }
  scan_.has_build_failed_ = true;
  scan_.cache_->suspend_plan(*scan_.cached_plan_);
}

size_t BlockScan::Worker::get_size_bytes() const {
  return builder_ ? builder_->get_size_bytes() : 0;
}

}  // namespace nyala
