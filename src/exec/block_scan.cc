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
constexpr uint64_t kMergedBytesPerCost = 4;
/// A correction decodes and encodes the entry, before the scan merges it.
constexpr uint64_t kMergesPerCorrection = 3;
/// An entry is large enough once it has this many rows per byte of its result. Merging it then
/// takes a small part of the time to scan it.
constexpr uint64_t kRowsPerResultByte = 16;
/// A smaller one is combined once merging it has cost as much as this many rebuilds, which shows
/// that scans are far more frequent than changes.
constexpr uint64_t kRebuildsBeforeCombining = 8;
constexpr size_t kMaxCombinedEntryCount = 8;
/// A small entry is not combined with a much larger one, which its next change would invalidate.
constexpr uint64_t kMaxCombinedSizeRatio = 4;
/// A plan with the time in its constants gets a few lookups, and then no more. These are the first
/// that build entries with a margin, which cost about three scans, and others of recent blocks.
constexpr uint64_t kFirstMarginBuildLookup = 3;
constexpr uint64_t kFirstRecentBuildLookup = 9;
/// A result above both of these sizes is not stored.
constexpr uint64_t kMaxBytesPerRow = 8;
constexpr uint64_t kMinWastefulBytes = 64 << 10;

/// An entry with many groups takes more rows, because its corrections cost as much as its groups.
bool is_entry_full(const ScanExecutor& builder, uint64_t entry_row_count) {
  constexpr uint64_t kRowsPerGroup = 16;
  constexpr uint64_t kMaxSizeFactor = 4;
  return builder.get_counters().scanned_row_count >=
         std::clamp(kRowsPerGroup * builder.get_group_count(), entry_row_count,
                    kMaxSizeFactor * entry_row_count);
}

uint64_t estimate_merge_cost(const CacheEntry& entry) {
  return kTaskCost + entry.partial_result.size() / kMergedBytesPerCost;
}

uint64_t estimate_hit_cost(const CacheHit& hit) {
  const uint64_t merge_cost = estimate_merge_cost(*hit.entry);
  if (hit.changed_blocks.empty()) return merge_cost;
  return kMergesPerCorrection * merge_cost + hit.changed_blocks.size() * kTaskCost;
}

/// Moves small entries of similar size that are due for combining to the end of `hits`, which are
/// in descending order of row count. Returns their number, which is not 1.
size_t choose_combined_entries(std::span<CacheHit> hits, uint64_t entry_row_count) {
  std::vector<CacheHit*> chosen;
  uint64_t row_count = 0;
  for (CacheHit& hit : std::views::reverse(hits)) {
    const CacheEntry& entry = *hit.entry;
    const uint64_t target_row_count =
        std::max(entry_row_count / 2, kRowsPerResultByte * entry.partial_result.size());
    if (entry.row_count >= target_row_count ||
        entry.hit_count * estimate_hit_cost(hit) < kRebuildsBeforeCombining * entry.row_count) {
      continue;
    }
    if (entry.row_count > kMaxCombinedSizeRatio * row_count) {
      if (chosen.size() > 1) break;
      chosen.clear();
      row_count = 0;
    }
    chosen.push_back(&hit);
    row_count += entry.row_count;
    if (row_count >= target_row_count || chosen.size() == kMaxCombinedEntryCount) break;
  }
  if (chosen.size() == 1) return 0;
  for (size_t index = 0; index < chosen.size(); ++index) {
    std::swap(*chosen[index], hits[hits.size() - 1 - index]);
  }
  return chosen.size();
}

}  // namespace

BlockScan::BlockScan(std::shared_ptr<const CompiledPlan> plan, DirectoryList directories,
                     const BlockScanOptions& options)
    : plan_(std::move(plan)), directories_(std::move(directories)), cache_(options.cache) {
  std::vector<SelectedRange> ranges;
  RangePruner pruner(*plan_);
  for (uint32_t index = 0; index < directories_.size(); ++index) {
    if (directories_[index] != nullptr) pruner.select_ranges(*directories_[index], index, ranges);
  }
  pruned_block_count_ = pruner.get_pruned_block_count();
  apply_cache(ranges, options);
  for (const SelectedRange& range : ranges) add_scan_tasks(range, options.max_task_block_count);
  order_tasks(options.is_descending);
}

BlockScan::~BlockScan() {
  for (const CacheUse* use : {&main_use_, &boundary_use_}) {
    if (use->is_building) ScanCache::finish_build(*use->cached_plan);
  }
}

void BlockScan::apply_cache(std::vector<SelectedRange>& ranges, const BlockScanOptions& options) {
  const ScanPlan& source = plan_->source;
  if (cache_ == nullptr || ranges.empty() || !source.is_aggregation || !source.allows_scan_cache ||
      source.keys || source.limit == 0U || plan_->conjuncts.size() > kMaxConjunctCount) {
    return;
  }
  // A distinct count would have a bitmap for each row of a margin.
  const bool allows_margins =
      !std::ranges::contains(source.aggregates, AggregateKind::kCountDistinct, &Aggregate::kind);
  const auto find_bounds = [&](ConjunctSet conjuncts, bool requires_timestamp) {
    return allows_margins ? find_bound_conjuncts(*plan_, conjuncts, requires_timestamp) : 0;
  };
  // A margin slows the build, so in most blocks only a bound that is likely to move gets one.
  const ConjunctSet conjuncts = choose_entry_conjuncts(ranges);
  const ConjunctSet bounds = find_bounds(conjuncts, /*requires_timestamp=*/true);
  ConjunctSet other_conjuncts = 0;
  for (const SelectedRange& range : ranges)
    other_conjuncts |= range.undecided_conjuncts & ~conjuncts;
  const ConjunctSet other_bounds = find_bounds(other_conjuncts, /*requires_timestamp=*/false);
  const auto has_other_bound = [=](const SelectedRange& range) {
    return (range.undecided_conjuncts & other_bounds) != 0;
  };
  auto boundary_ranges =
      ranges | std::views::filter(has_other_bound) | std::ranges::to<std::vector>();
  std::erase_if(ranges, has_other_bound);
  apply_entries(main_use_, conjuncts, bounds, ranges, options);
  apply_entries(boundary_use_, conjuncts | other_bounds, bounds | other_bounds, boundary_ranges,
                options);
  ranges.append_range(boundary_ranges);
  std::ranges::sort(ranges, {}, [](const SelectedRange& range) {
    return std::tuple(range.directory_index, range.blocks.rowset_index, range.blocks.first_block);
  });
}

void BlockScan::apply_entries(CacheUse& use, ConjunctSet conjuncts, ConjunctSet bound_conjuncts,
                              std::vector<SelectedRange>& ranges, const BlockScanOptions& options) {
  if (ranges.empty()) return;
  std::vector<BoundMargin> margins = choose_margins(*plan_, bound_conjuncts, directories_, ranges,
                                                    cache_->get_options().margin_row_count);
  const auto find_plan = [&](bool allows_slicing) {
    if (!allows_slicing) margins.clear();
    use.entry_plan.emplace(*plan_, conjuncts, allows_slicing, margins);
    return cache_->find_plan(use.entry_plan->encode_key(options.table_id));
  };
  PlanLookup lookup = find_plan(true);
  if (lookup.is_suspended && use.entry_plan->has_slices() && &use == &main_use_) {
    lookup = find_plan(false);
  }
  if (lookup.plan == nullptr) return;
  use.cached_plan = lookup.plan;
  use.is_build_disabled =
      lookup.is_suspended || (!margins.empty() && lookup.number < kFirstMarginBuildLookup);
  lookup.builds_recent_blocks &= !margins.empty() || lookup.number >= kFirstRecentBuildLookup;
  CacheMatch match = match_entries(
      {.directories = directories_,
       .ranges = ranges,
       .entry_conjuncts = conjuncts,
       .columns = get_referenced_columns(use.entry_plan->get_plan()),
       .min_block_age = cache_->get_options().min_block_age,
       .max_block_count = std::min(kMaxBuildBlockCount, options.max_task_block_count)},
      lookup);
  ranges = add_cache_tasks(use, std::move(match));
}

std::vector<SelectedRange> BlockScan::add_cache_tasks(CacheUse& use, CacheMatch match) {
  use.hits = std::move(match.hits);
  CacheUsage usage;
  for (const CacheHit& hit : use.hits) {
    usage.hit_row_count += hit.row_count;
    usage.merge_cost += hit.entry->partial_result.size() / kMergedBytesPerCost;
  }
  for (const MissedRange& missed : match.missed_ranges) usage.missed_row_count += missed.row_count;
  cached_row_count_ += usage.hit_row_count;

  const std::optional<uint64_t> allowed_row_count =
      use.is_build_disabled ? std::nullopt : cache_->start_build(*use.cached_plan, usage);
  size_t combined_count = 0;
  if (allowed_row_count) {
    combined_count = choose_combined_entries(use.hits, cache_->get_options().entry_row_count);
    use.is_building = *allowed_row_count != 0 || combined_count != 0;
    if (!use.is_building) ScanCache::finish_build(*use.cached_plan);
  }
  for (const CacheHit& hit : std::span(use.hits).first(use.hits.size() - combined_count)) {
    const Task::Kind kind = hit.changed_blocks.empty() ? Task::Kind::kMerge : Task::Kind::kCorrect;
    tasks_.push_back({.kind = kind, .use = &use, .hits = {&hit, 1}});
  }
  if (combined_count != 0) {
    tasks_.push_back({.kind = Task::Kind::kCorrect,
                      .use = &use,
                      .hits = std::span(use.hits).last(combined_count)});
  }
  uint64_t built_row_count = 0;
  std::vector<SelectedRange> scanned_ranges = std::move(match.uncacheable_ranges);
  for (const MissedRange& missed : match.missed_ranges) {
    if (built_row_count < allowed_row_count.value_or(0)) {
      built_row_count += missed.row_count;
      const Task::Kind kind = missed.is_recent ? Task::Kind::kBuildRecent : Task::Kind::kBuild;
      tasks_.push_back({.kind = kind, .use = &use, .blocks = missed});
    } else {
      scanned_ranges.push_back(missed.range);
    }
  }
  return scanned_ranges;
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
  const auto get_phase = [this](const Task& task) {
    return std::pair(task.kind, task.use == &boundary_use_);
  };
  const auto get_group = [&](const Task& task) {
    return std::pair(get_phase(task), task.blocks.range.directory_index);
  };
  std::ranges::stable_sort(tasks_, {}, get_phase);
  for (size_t index = 1; index < tasks_.size(); ++index) {
    const Task& previous = tasks_[index - 1];
    if (get_group(previous) == get_group(tasks_[index])) tasks_[index].rank = previous.rank + 1;
  }
  std::ranges::stable_sort(tasks_, {},
                           [&](const Task& task) { return std::pair(get_phase(task), task.rank); });
  uint64_t total_cost = 0;
  for (Task& task : tasks_) {
    for (const CacheHit& hit : task.hits) total_cost += estimate_hit_cost(hit);
    if (task.hits.empty()) {
      total_cost += kTaskCost + task.blocks.range.blocks.get_block_count() * kMaxBlockRows;
    }
    task.total_cost = total_cost;
  }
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
  return {.pruned_block_count = pruned_block_count_,
          .scanned_row_count = built_row_count_,
          .cached_row_count = cached_row_count_,
          .corrected_row_count = corrected_row_count_};
}

Result<bool> BlockScan::Worker::run_step(ScanExecutor& executor, size_t max_block_count) {
  const uint64_t max_cost = max_block_count * kMaxBlockRows;
  for (uint64_t cost = 0; cost < max_cost;) {
    Result<uint64_t> added_cost = 0;
    if (cursor_ != nullptr) {
      added_cost = read_blocks(executor, (max_cost - cost + kMaxBlockRows - 1) / kMaxBlockRows);
    } else if (corrector_ != nullptr) {
      added_cost = continue_correction(executor, max_cost - cost);
    } else if (!abandoned_ranges_.empty()) {
      added_cost = open_cursor(abandoned_ranges_.back(), /*is_building=*/false);
      abandoned_ranges_.pop_back();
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
  if (builder_ && (built_tasks_.back()->kind != task.kind || use_ != task.use)) {
    RETURN_IF_ERROR(finish_entry(executor));
  }
  use_ = task.use;
  if (task.kind == Task::Kind::kMerge) {
    RETURN_IF_ERROR(use_->entry_plan->merge_entry(*task.hits[0].entry, executor));
    return estimate_merge_cost(*task.hits[0].entry);
  }
  if (task.kind == Task::Kind::kCorrect) {
    corrected_hits_ = task.hits;
    corrector_ = std::make_unique<EntryCorrector>(*use_->entry_plan, scan_.directories_, task.hits,
                                                  scan_.get_max_builder_bytes());
    return kTaskCost;
  }
  const bool is_building = task.kind != Task::Kind::kScan && !use_->is_build_disabled;
  if (is_building) {
    if (!builder_) {
      builder_.emplace(use_->entry_plan->compile_build_plan(), scan_.get_max_builder_bytes());
    }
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

Result<uint64_t> BlockScan::Worker::continue_correction(ScanExecutor& executor, uint64_t max_cost) {
  const uint64_t previous_cost = corrector_->get_cost();
  const Result<bool> is_finished = corrector_->run_step(max_cost);
  uint64_t cost = corrector_->get_cost() - previous_cost;
  if (is_finished == false) return cost;
  scan_.built_row_count_ += corrector_->get_scanned_row_count();
  if (!is_finished) {
    abandon_correction();
    return cost;
  }
  for (const CacheHit& hit : corrected_hits_) {
    cost += kMergesPerCorrection * estimate_merge_cost(*hit.entry);
  }
  RETURN_IF_ERROR(finish_correction(executor));
  return cost;
}

Result<void> BlockScan::Worker::finish_correction(ScanExecutor& executor) {
  const std::unique_ptr<EntryCorrector> corrector = std::move(corrector_);
  scan_.corrected_row_count_ += corrector->get_corrected_row_count();
  const std::shared_ptr<const CacheEntry>& entry = corrector->get_entry();
  if (entry != corrected_hits_[0].entry && !corrector->reverts_entries()) {
    CacheEntryList replaced;
    for (const CacheHit& hit : corrected_hits_) replaced.push_back(hit.entry);
    scan_.cache_->add_entry(*use_->cached_plan, entry, replaced);
  }
  return use_->entry_plan->merge_entry(*entry, executor);
}

void BlockScan::Worker::abandon_correction() {
  const std::unique_ptr<EntryCorrector> corrector = std::move(corrector_);
  for (const CacheHit& hit : corrected_hits_) {
    abandoned_ranges_.append_range(hit.ranges);
    scan_.cached_row_count_ -= hit.row_count;
    // An entry that is newer than this snapshot still serves the later ones.
    if (!corrector->reverts_entries()) scan_.cache_->discard_entry(*use_->cached_plan, *hit.entry);
  }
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
        use_->entry_plan->has_excess_groups(builder_->get_group_count(), after.scanned_row_count,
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
  } else if (is_entry_full(*builder_, scan_.cache_->get_options().entry_row_count)) {
    RETURN_IF_ERROR(finish_entry(executor));
  }
  return cost;
}

Result<void> BlockScan::Worker::finish_entry(ScanExecutor& executor) {
  const auto entry = std::make_shared<CacheEntry>();
  entry->group_count = builder_->get_group_count();
  entry->partial_result = std::exchange(builder_, std::nullopt)->take_partial_result();
  entry->partial_result.shrink_to_fit();
  entry->segments.reserve(built_tasks_.size());
  for (const Task* task : std::exchange(built_tasks_, {})) {
    const SelectedRange& range = task->blocks.range;
    const BlockDirectory& directory = *scan_.directories_[range.directory_index];
    entry->segments.push_back({directory.get_rowset_id(range.blocks.rowset_index),
                               range.blocks.first_block, range.blocks.end_block,
                               directory.get_timestamp().value});
    entry->row_count += task->blocks.row_count;
  }
  // The entry lists about one group or distinct value per row, so a hit would save nothing.
  if (entry->partial_result.size() >
          std::max(kMinWastefulBytes, kMaxBytesPerRow * entry->row_count) ||
      use_->entry_plan->has_excess_groups(entry->group_count, entry->row_count,
                                          /*is_complete=*/true)) {
    use_->is_build_disabled = true;
    scan_.cache_->suspend_plan(*use_->cached_plan);
  } else {
    scan_.cache_->add_entry(*use_->cached_plan, entry);
  }
  return use_->entry_plan->merge_entry(*entry, executor);
}

void BlockScan::Worker::abandon_entry() {
  builder_.reset();
  for (const Task* task : std::exchange(built_tasks_, {}))
    abandoned_ranges_.push_back(task->blocks.range);
  use_->is_build_disabled = true;
  scan_.cache_->suspend_plan(*use_->cached_plan);
}

size_t BlockScan::Worker::get_size_bytes() const {
  return (builder_ ? builder_->get_size_bytes() : 0) +
         (corrector_ ? corrector_->get_size_bytes() : 0);
}

}  // namespace nyala
