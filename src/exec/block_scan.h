// A scan of the blocks of several tablets, as tasks that workers claim.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "exec/cache/cache_matching.h"
#include "exec/cache/entry_corrector.h"
#include "exec/cache/entry_plan.h"
#include "exec/cache/scan_cache.h"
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
};

/// Prunes ranges of blocks, corrects and merges the cache entries that hit, and reads the other
/// blocks. It adds those to new entries where the cache allows it. Thread-safe.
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
  /// The scan's use of the entries of one plan.
  struct CacheUse {
    std::optional<exec::EntryPlan> entry_plan;
    std::shared_ptr<exec::CachedPlan> cached_plan;
    std::vector<exec::CacheHit> hits;
    /// ScanCache::finish_build is due.
    bool is_building = false;
    std::atomic<bool> is_build_disabled = false;
  };

  struct Task {
    enum class Kind : uint8_t { kCorrect, kScan, kBuild, kBuildRecent, kMerge };

    Kind kind = Kind::kScan;
    /// Null for kScan.
    CacheUse* use = nullptr;
    /// For kScan, only its `range`.
    exec::MissedRange blocks;
    /// One for kMerge. kCorrect makes one entry of them.
    std::span<const exec::CacheHit> hits;
    /// The position among its tablet's tasks of one kind, in the order of claiming.
    uint32_t rank = 0;
    /// Of this task and those before it.
    uint64_t total_cost = 0;
  };

  /// Adds the tasks that use or build entries, and removes their blocks from `ranges`.
  void apply_cache(std::vector<exec::SelectedRange>& ranges, const BlockScanOptions& options);
  /// The same for the entries that have `conjuncts`, with margins for those in bound_conjuncts.
  void apply_entries(CacheUse& use, exec::ConjunctSet conjuncts, exec::ConjunctSet bound_conjuncts,
                     std::vector<exec::SelectedRange>& ranges, const BlockScanOptions& options);
  /// Returns the blocks that no task has.
  std::vector<exec::SelectedRange> add_cache_tasks(CacheUse& use, exec::CacheMatch match);
  void add_scan_tasks(const exec::SelectedRange& range, uint32_t max_block_count);
  void order_tasks(bool is_descending);
  /// Returns null if there is none left.
  const Task* claim_task();
  size_t get_max_builder_bytes() const { return cache_->get_options().limit_bytes / 4; }

  const std::shared_ptr<const CompiledPlan> plan_;
  const exec::DirectoryList directories_;
  std::vector<Task> tasks_;
  std::atomic<size_t> next_task_index_ = 0;

  ScanCache* const cache_;
  CacheUse main_use_;
  /// For the blocks in which a bound lies that is true in most others.
  CacheUse boundary_use_;

  uint64_t pruned_block_count_ = 0;
  std::atomic<uint64_t> cached_row_count_ = 0;
  std::atomic<uint64_t> corrected_row_count_ = 0;
  /// The rows that were read for entries.
  std::atomic<uint64_t> built_row_count_ = 0;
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
  /// The memory of the entry that is being built or corrected.
  size_t get_size_bytes() const;

 private:
  /// These return their cost.
  Result<uint64_t> start_task(const Task& task, ScanExecutor& executor);
  uint64_t open_cursor(const exec::SelectedRange& range, bool is_building);
  Result<uint64_t> read_blocks(ScanExecutor& executor, size_t max_block_count);
  Result<uint64_t> continue_correction(ScanExecutor& executor, uint64_t max_cost);

  Result<void> finish_correction(ScanExecutor& executor);
  /// The scan reads the blocks of the entries instead.
  void abandon_correction();
  Result<void> finish_entry(ScanExecutor& executor);
  /// An entry reads more rows than the scan needs, and has a lower memory limit. So its errors are
  /// not the scan's, which then reads the blocks again.
  void abandon_entry();

  BlockScan& scan_;
  std::unique_ptr<BlockCursor> cursor_;
  size_t directory_index_ = 0;
  /// cursor_ belongs to the last of built_tasks_.
  bool is_cursor_building_ = false;
  /// Of builder_ or corrector_.
  CacheUse* use_ = nullptr;
  std::optional<ScanExecutor> builder_;
  std::vector<const Task*> built_tasks_;
  std::unique_ptr<exec::EntryCorrector> corrector_;
  std::span<const exec::CacheHit> corrected_hits_;
  /// Blocks that this worker must read with the scan's plan.
  std::vector<exec::SelectedRange> abandoned_ranges_;
};

}  // namespace nyala
