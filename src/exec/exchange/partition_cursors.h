// The ways to read one partition of an exchange: as rows, as groups, or as each group's first row.
#pragma once

#include <memory>
#include <span>

#include "exec/exchange/partitioned_run.h"
#include "exec/exchange/stage_plan.h"
#include "exec/scan_executor.h"

namespace nyala::exec {

/// A cursor that may have to read its whole input before its first block.
class PartitionCursor : public BlockCursor {
 public:
  /// Reads about max_block_count blocks of the input. Returns true once the cursor can be advanced.
  virtual Result<bool> run_preparation_step(size_t max_block_count) = 0;
  virtual size_t get_size_bytes() const = 0;

  BlockStatistics get_statistics(ColumnId) override { return {}; }
  Result<const uint64_t*> read_visible_rows() override { return nullptr; }
};

/// Aggregates the rows and the partial results of one partition.
class PartitionAggregator {
 public:
  /// Column N of `aggregation` has row_types[N - 1]. It borrows the runs of `data`.
  PartitionAggregator(std::shared_ptr<const CompiledPlan> aggregation,
                      std::span<const Type> row_types, PartitionData data,
                      size_t memory_limit_bytes);

  /// Returns true once the executor has the whole partition.
  Result<bool> run_step(size_t max_block_count);
  ScanExecutor& get_executor() { return executor_; }
  size_t get_size_bytes() const { return executor_.get_size_bytes(); }

 private:
  ScanExecutor executor_;
  std::vector<std::string_view> partial_results_;
  std::unique_ptr<BlockCursor> rows_;
};

/// Returns the rows that `source` makes of one partition. `aggregation` is its compiled
/// aggregation, or null. The cursor borrows `source` and the runs of `data`.
std::unique_ptr<PartitionCursor> open_partition(const PartitionSource& source,
                                                std::shared_ptr<const CompiledPlan> aggregation,
                                                PartitionData data, size_t memory_limit_bytes);

}  // namespace nyala::exec
