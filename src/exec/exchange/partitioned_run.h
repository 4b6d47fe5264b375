// The encoded output of a stage, as servers retain and fetch it.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"

namespace nyala::exec {

/// A part of each of some consecutive partitions.
struct PartitionedRun {
  /// Empty if the run has no data of `partition`.
  std::string_view get_partition(uint32_t partition) const {
    const uint32_t index = partition - first_partition;
    if (index >= end_offsets.size()) return {};
    const size_t offset = index == 0 ? 0 : end_offsets[index - 1];
    return bytes.get_view().substr(offset, end_offsets[index] - offset);
  }
  size_t get_size_bytes() const {
    return sizeof *this + bytes.get_size() + end_offsets.size() * sizeof(size_t);
  }

  SharedBytes bytes;
  uint32_t first_partition = 0;
  std::vector<size_t> end_offsets;
  /// Each part is one partial result of the consumer's aggregation, and otherwise chunks of rows.
  bool is_aggregated = false;
};

inline PartitionedRun make_single_run(uint32_t partition, SharedBytes bytes, bool is_aggregated) {
  const size_t size_bytes = bytes.get_size();
  return {std::move(bytes), partition, {size_bytes}, is_aggregated};
}

using RunList = std::vector<PartitionedRun>;
/// Thread-safe. It fails if no memory is left for the run.
using RunSink = std::function<Result<void>(PartitionedRun)>;
/// The runs of one input of a stage, from any number of servers.
using StageInput = std::vector<std::shared_ptr<const RunList>>;

/// The data of one partition. It borrows the runs.
struct PartitionData {
  /// Each has one or more chunks. See RowTable.
  std::vector<std::string_view> chunk_lists;
  std::vector<std::string_view> partial_results;
};

inline PartitionData find_partition_data(const StageInput& input, uint32_t partition) {
  PartitionData data;
  for (const std::shared_ptr<const RunList>& runs : input) {
    for (const PartitionedRun& run : *runs) {
      const std::string_view part = run.get_partition(partition);
      if (part.empty()) continue;
      (run.is_aggregated ? data.partial_results : data.chunk_lists).push_back(part);
    }
  }
  return data;
}

}  // namespace nyala::exec
