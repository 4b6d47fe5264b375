// A server's part of a new view: the retractable aggregation of its tablets.
#pragma once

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
    std::unique_ptr<RetractableAggregation> aggregation_;
    std::unique_ptr<BlockCursor> cursor_;
    size_t directory_index_ = 0;
    size_t size_bytes_ = 0;
  };

  /// Requires a plan of ViewPlan::make_build_plan. A null directory has no rows. The limit applies
  /// to each worker's state.
  ViewBuilder(std::shared_ptr<const CompiledPlan> plan, DirectoryList directories,
              size_t memory_limit_bytes);

  /// Of the selected blocks, with deleted rows.
  uint64_t get_row_count() const { return row_count_; }
  /// Returns the input of View::add_build_result. Requires that every worker, and at least one, has
  /// finished.
  std::string encode_result() const;

 private:
  Result<void> merge_aggregation(std::unique_ptr<RetractableAggregation> aggregation);

  const std::shared_ptr<const CompiledPlan> plan_;
  const DirectoryList directories_;
  const size_t memory_limit_bytes_;
  std::vector<SelectedRange> ranges_;
  uint64_t row_count_ = 0;
  std::atomic<size_t> claimed_range_count_ = 0;
  std::mutex mutex_;
  /// The rows of the workers that have finished. Guarded by mutex_.
  std::unique_ptr<RetractableAggregation> merged_aggregation_;
};

}  // namespace nyala::exec
