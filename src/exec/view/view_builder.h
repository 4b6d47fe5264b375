// A server's part of a view: the retractable aggregation of its tablets. A *differential* build has
// one for each of two snapshots, of only the blocks that may differ between them.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "exec/cache/cache_matching.h"
#include "exec/view/retractable_aggregation.h"

namespace nyala::exec {

/// Divides the blocks that statistics do not exclude among its workers. Thread-safe.
class ViewBuilder {
  /// Of the later and the earlier snapshot. Each is null until it has a block.
  using AggregationPair = std::array<std::unique_ptr<RetractableAggregation>, 2>;

 public:
  /// One thread uses it at a time. It must not outlive its builder.
  class Worker {
   public:
    explicit Worker(ViewBuilder& builder);

    /// Returns true once no block is left, and the builder has this worker's rows.
    Result<bool> run_step(size_t max_block_count);
    /// The index of the directory that was read last.
    size_t get_directory_index() const { return directory_index_; }
    size_t get_size_bytes() const { return size_bytes_; }

   private:
    ViewBuilder& builder_;
    AggregationPair aggregations_;
    size_t snapshot_index_ = 0;
    std::unique_ptr<BlockCursor> cursor_;
    size_t directory_index_ = 0;
    size_t size_bytes_ = 0;
  };

  /// Requires a plan of AggregateView::start_build. The limit applies to each of a worker's states.
  /// A differential build has the same tablets at an earlier snapshot in `earlier_directories`.
  /// A null directory has no rows.
  ViewBuilder(std::shared_ptr<const CompiledPlan> plan, DirectoryList directories,
              size_t memory_limit_bytes, DirectoryList earlier_directories = {});

  /// The rows that the workers read, and those that a plain build would. Both have deleted rows.
  uint64_t get_row_count() const { return row_count_; }
  uint64_t get_covered_row_count() const { return covered_row_count_; }
  /// Returns the input of AggregateView::add_build_result. Requires that every worker has finished.
  std::string encode_result() const;

 private:
  struct Range {
    uint32_t snapshot_index = 0;
    uint32_t directory_index = 0;
    BlockRange blocks;
  };

  void add_ranges(uint32_t directory_index, RangePruner& pruner);
  Result<void> merge_aggregations(AggregationPair aggregations);

  const std::shared_ptr<const CompiledPlan> plan_;
  /// By snapshot, as in AggregationPair.
  const std::array<DirectoryList, 2> directories_;
  const size_t memory_limit_bytes_;
  std::vector<Range> ranges_;
  uint64_t row_count_ = 0;
  uint64_t covered_row_count_ = 0;
  std::atomic<size_t> claimed_range_count_ = 0;
  std::mutex mutex_;
  /// The rows of the workers that have finished. Guarded by mutex_.
  AggregationPair merged_aggregations_;
};

}  // namespace nyala::exec
