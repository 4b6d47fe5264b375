// The source of a pipeline whose operator needs all rows of a key at once.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "exec/pipeline/stream.h"

namespace nyala::exec {

/// How many of the rows a worker should process at a time, for the sake of its cache, the balance
/// among the workers and the memory limit.
size_t choose_range_row_count(const StoredRows& rows);

/// Hands out ranges of partitions of about that size. Rows that are equal
/// in key_indexes are in one range, so there is only one unless they are partitioned by such
/// columns. Thread-safe.
class PartitionQueue {
 public:
  PartitionQueue(RowsPointer rows, std::span<const uint32_t> key_indexes);

  /// At least 1.
  size_t get_range_count() const { return ranges_.size(); }
  /// Returns null if none is left.
  RowsPointer claim_range() {
    const size_t index = next_index_.fetch_add(1, std::memory_order_relaxed);
    return index < ranges_.size() ? select_partitions(rows_, ranges_[index]) : nullptr;
  }

 private:
  const RowsPointer rows_;
  std::vector<PartitionRange> ranges_{PartitionRange()};
  std::atomic<size_t> next_index_ = 0;
};

/// True if `stream` is stored rows that a PartitionQueue can divide, or that are too few for that.
bool is_ready_for_keys(const Stream& stream, std::span<const uint32_t> key_indexes,
                       const TaskContext& context);

}  // namespace nyala::exec
