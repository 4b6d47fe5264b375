// A scan of the blocks of several tablets, as tasks that workers claim.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "exec/cache/cache_matching.h"
#include "exec/cache/entry_plan.h"
#include "exec/cache/scan_cache.h"
#include "exec/row_gatherer.h"
#include "exec/scan_executor.h"

namespace nyala {

struct BlockScanOptions {
  /// May be null. It must outlive the scan's steps.
  ScanCache* cache = nullptr;
  /// Equal plans of different tables have separate entries and statistics.
  TableId table_id;
  /// As the directories' cursors have it.
  bool is_descending = false;
  uint32_t max_task_block_count = 32;
  /// If set, it is select_blocks of the scan's plan and directories. It must outlive the
  /// constructor.
  const exec::BlockSelection* selection = nullptr;
};

/// Prunes ranges of blocks, merges the cache entries that are valid, and reads the other blocks.
/// It adds those to new entries where the cache allows it. It copies the single rows that an index
/// has located into blocks of their own. Thread-safe.
class BlockScan {
 public:
  class Worker;

  /// Costs are in the time to scan one row, and count each block as full.
  struct Progress {
    uint64_t claimed_cost = 0;
    uint64_t unclaimed_cost = 0;
    size_t unclaimed_task_count = 0;
  };

  /// The directories are of different tablets. A null one has no rows. May read indexes.
  BlockScan(std::shared_ptr<const CompiledPlan> plan, exec::DirectoryList directories,
            const BlockScanOptions& options);
  BlockScan(const BlockScan&) = delete;
  ~BlockScan();

  Progress get_progress() const;
  /// Returns what the workers' executors have not counted.
  ScanCounters get_counters() const;

 private:
  struct Task {
    enum class Kind : uint8_t { kGather, kScan, kBuild, kMerge, kCombine };

    Kind kind = Kind::kScan;
    /// For kScan, only its `range`.
    exec::MissedRange blocks;
    /// For kMerge.
    const exec::CacheEntry* entry = nullptr;
    /// For kGather: a range of the gatherer's rows.
    uint32_t first_row = 0;
    uint32_t row_count = 0;
    /// For a top N with several tasks.
    std::optional<exec::SortKeyRange> sort_key_range;
    /// The position among its tablet's tasks of one kind, in the order of claiming.
    uint32_t rank = 0;
    /// Of this task and those before it.
    uint64_t total_cost = 0;
  };

  /// Sets entry_plan_ and cached_plan_, and returns nothing if the scan cannot use the cache.
  std::optional<exec::CacheMatch> match_cache(std::span<const exec::SelectedRange> ranges,
                                              const BlockScanOptions& options);
  void add_cache_tasks(exec::CacheMatch match, const BlockScanOptions& options);
  void add_gather_tasks(const exec::BlockSelection& selection, uint32_t max_block_count);
  void add_scan_tasks(const exec::SelectedRange& range, uint32_t max_block_count);
  void order_tasks(bool is_descending);
  /// Makes a top N start with the tasks that may have its first rows.
  void order_by_sort_key();
  /// Returns null if there is none left.
  const Task* claim_task();
  void combine_entries();
  size_t get_max_builder_bytes() const { return cache_->get_options().limit_bytes / 4; }

  const std::shared_ptr<const CompiledPlan> plan_;
  const exec::DirectoryList directories_;
  std::optional<exec::RowGatherer> gatherer_;
  std::vector<Task> tasks_;
  std::atomic<size_t> next_task_index_ = 0;

  ScanCache* const cache_;
  std::optional<exec::EntryPlan> entry_plan_;
  std::shared_ptr<exec::CachedPlan> cached_plan_;
  exec::CacheEntryList hits_;
  /// The inputs of the kCombine task.
  exec::CacheEntryList combined_entries_;
  std::shared_ptr<const CompiledPlan> build_plan_;
  /// ScanCache::finish_build is due.
  bool is_building_ = false;
  std::atomic<bool> has_build_failed_ = false;

  ScanCounters counters_;
  std::atomic<uint64_t> built_row_count_ = 0;
  /// Of the kScan tasks that a top N has skipped.
  std::atomic<uint64_t> skipped_block_count_ = 0;
};

/// One thread uses it at a time. It must not outlive its scan.
class BlockScan::Worker {
 public:
  explicit Worker(BlockScan& scan) : scan_(scan) {}

  /// Adds about max_block_count blocks to `executor`, which has the scan's plan and is the same in
  /// every call. Returns true once it has every row of the tasks that this worker has claimed, and
  /// no task is left. The errors are those of ScanExecutor.
  Result<bool> run_step(ScanExecutor& executor, size_t max_block_count);
  /// The index of the directory that was read last.
  size_t get_directory_index() const { return directory_index_; }
  /// The memory of the entry that is being built.
  size_t get_size_bytes() const;

 private:
  /// These return their cost.
  Result<uint64_t> start_task(const Task& task, ScanExecutor& executor);
  uint64_t open_cursor(const exec::SelectedRange& range, bool is_building);
  Result<uint64_t> read_blocks(ScanExecutor& executor, size_t max_block_count);

  Result<void> finish_entry(ScanExecutor& executor);
  /// An entry reads more rows than the scan needs, and has a lower memory limit. So its errors are
  /// not the scan's, which then reads the blocks again.
  void abandon_entry();

  BlockScan& scan_;
  std::unique_ptr<BlockCursor> cursor_;
  size_t directory_index_ = 0;
  /// cursor_ belongs to the last of built_tasks_.
  bool is_cursor_building_ = false;
  std::optional<ScanExecutor> builder_;
  std::vector<const Task*> built_tasks_;
  /// The blocks of abandoned entries, and those that the gatherer has skipped.
  std::vector<exec::SelectedRange> pending_ranges_;
};

}  // namespace nyala
