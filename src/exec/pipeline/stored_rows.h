// Rows that a task holds, in memory or in its spill file.
#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "exec/pipeline/phase.h"
#include "exec/pipeline/task_context.h"
#include "exec/query/row_run.h"

namespace nyala::exec {

/// Some rows of one run. If they are spilled, slice.run is null and they are of one partition.
struct StoredSlice {
  RunSlice slice;
  size_t row_count = 0;
  /// About their size in memory.
  size_t size_bytes = 0;
  uint64_t file_offset = 0;
  size_t file_bytes = 0;
  uint64_t checksum = 0;

  static StoredSlice make_from(RunSlice slice);
  Result<RunSlice> load_slice(const TaskContext& context) const;
};

struct PartitionRange {
  uint32_t first_partition = 0;
  uint32_t end_partition = kRunPartitionCount;
};

class StoredRows;
using RowsPointer = std::shared_ptr<const StoredRows>;

/// The methods that add or take rows are thread-safe. The others require that those have ended.
class StoredRows {
 public:
  /// `owner` has the memory of the slices that are not added as runs.
  explicit StoredRows(TaskContext& context, std::vector<uint32_t> partition_key_indexes = {},
                      RowsPointer owner = nullptr)
      : context_(context),
        partition_key_indexes_(std::move(partition_key_indexes)),
        owner_(std::move(owner)),
        charge_(context) {}

  /// From now on, add_run spills whenever the task is short of memory.
  void allow_spilling() { may_spill_ = context_.options.spill_file != nullptr; }
  Result<void> add_run(RunPointer run);
  /// Its memory is not charged.
  void add_slice(StoredSlice slice);
  /// Adds a slice of the owner, and reads it if it is spilled.
  Result<void> add_loaded_slice(const StoredSlice& slice);
  /// Adds the rows of `source` after these, in their order. Requires that neither has an owner.
  void move_rows(StoredRows& source);
  /// Requires that all rows came from add_run, and are not spilled.
  std::vector<RunPointer> take_runs();

  TaskContext& get_context() const { return context_; }
  std::span<const StoredSlice> get_slices() const { return slices_; }
  size_t get_row_count() const { return row_count_; }
  size_t get_size_bytes() const { return size_bytes_; }
  bool has_spilled() const { return has_spilled_; }
  /// Requires !has_spilled().
  std::vector<RunSlice> list_run_slices() const;
  /// Empty if the rows are not known to be partitioned by hash.
  const std::vector<uint32_t>& get_partition_key_indexes() const { return partition_key_indexes_; }

  std::array<size_t, kRunPartitionCount> count_partition_rows() const;
  /// True if a copy of the rows, with an index, would take too much of the task's free memory.
  bool exceeds_working_memory() const;
  /// About how many of these rows the workers should process at a time.
  size_t get_working_row_count() const;

 private:
  Result<void> spill_run(const RunPointer& run);
  size_t get_working_bytes() const;

  TaskContext& context_;
  const std::vector<uint32_t> partition_key_indexes_;
  const RowsPointer owner_;
  bool may_spill_ = false;

  std::mutex mutex_;
  std::vector<StoredSlice> slices_;
  size_t row_count_ = 0;
  size_t size_bytes_ = 0;
  bool has_spilled_ = false;
  MemoryCharge charge_;
};

/// Returns consecutive ranges that cover all partitions. Each has at most max_row_count rows, or
/// only one partition that has rows.
std::vector<PartitionRange> group_partitions(
    const std::array<size_t, kRunPartitionCount>& row_counts, size_t max_row_count);

RowsPointer select_partitions(const RowsPointer& rows, PartitionRange range);

/// Replaces `rows` by the same rows in memory, in any order.
Phases load_rows(RowsPointer& rows);

}  // namespace nyala::exec
