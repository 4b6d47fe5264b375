// Replaces the rows that a server has partitioned by partial results, if those are smaller.
#pragma once

#include <atomic>
#include <vector>

#include "exec/exchange/parallel_work.h"
#include "exec/exchange/partitioned_run.h"
#include "exec/scan_executor.h"

namespace nyala::exec {

/// The first worker aggregates the largest partitions, which hold the most frequent keys. The work
/// is abandoned unless they predict that the whole output shrinks.
class RunCombiner final : public ParallelWork {
 public:
  /// `rows` has partitions below partition_count. The other arguments are PartitionAggregator's.
  RunCombiner(std::shared_ptr<const CompiledPlan> aggregation, std::vector<Type> row_types,
              std::shared_ptr<const RunList> rows, uint32_t partition_count, RunSink add_run,
              size_t memory_limit_bytes);

  std::unique_ptr<Worker> create_worker() override;
  size_t count_unclaimed_tasks() const override;
  /// Requires that the work is complete. If false, discard the runs that add_run has received.
  bool has_combined_all() const { return is_worthwhile_; }

 private:
  class CombiningWorker;

  struct PartitionSize {
    size_t size_bytes = 0;
    uint32_t partition = 0;
  };

  /// Decides is_worthwhile_ at the last partition of the sample.
  void record_sample(size_t partition_index, size_t combined_bytes);

  const std::shared_ptr<const CompiledPlan> aggregation_;
  const std::vector<Type> row_types_;
  const StageInput rows_;
  const RunSink add_run_;
  const size_t memory_limit_bytes_;
  /// Those that are not empty, from the largest to the smallest.
  std::vector<PartitionSize> partitions_;
  size_t sample_combined_bytes_ = 0;
  std::atomic<size_t> next_partition_index_ = 0;
  std::atomic<bool> is_worthwhile_ = false;
};

}  // namespace nyala::exec
