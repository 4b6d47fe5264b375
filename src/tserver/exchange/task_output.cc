#include "tserver/exchange/task_output.h"

#include <algorithm>

namespace nyala {
namespace {

constexpr uint32_t kExtentPartitionCount = 8;
constexpr size_t kFetchTargetBytes = 1 << 20;
constexpr size_t kSmallOutputBytes = 256 << 10;

}  // namespace

Result<void> TaskOutput::add_run(RunPointer run, bool must_spill) {
  if (run->get_row_count() == 0) return {};
  for (uint32_t partition = 0; partition < kRunPartitionCount; ++partition) {
    partition_row_counts_[partition] += run->get_row_count(partition, partition + 1);
  }
  value_count_ += run->get_row_count() * run->get_columns().size();
  size_bytes_ += run->get_size_bytes();
  // A small output stays in memory, so that small queries do not depend on the disk.
  if (!must_spill && (*total_bytes_ <= max_total_bytes_ || size_bytes_ <= kSmallOutputBytes)) {
    add_resident_bytes(run->get_size_bytes());
    runs_.push_back({std::move(run)});
    return {};
  }
  for (uint32_t first = 0; first < kRunPartitionCount; first += kExtentPartitionCount) {
    const RunSlice slice{run, first, first + kExtentPartitionCount};
    if (slice.get_row_count() == 0) continue;
    const std::string encoded = encode_run(slice);
    ASSIGN_OR_RETURN(const uint64_t offset, file_->append_bytes(encoded));
    spilled_bytes_ += encoded.size();
    runs_.push_back({nullptr, {first, slice.end_partition}, offset, encoded.size()});
    add_resident_bytes(sizeof(StoredRun));
  }
  return {};
}

void TaskOutput::add_resident_bytes(size_t size_bytes) {
  permit_.add_bytes(size_bytes);
  resident_bytes_ += size_bytes;
  *total_bytes_ += size_bytes;
}

TaskOutputSummary TaskOutput::make_summary(uint64_t max_inline_bytes) const {
  TaskOutputSummary summary{
      .row_count = std::ranges::fold_left(partition_row_counts_, uint64_t{0}, std::plus()),
      .size_bytes = size_bytes_,
      .spilled_bytes = spilled_bytes_};
  // The size in memory includes unused capacity. A value usually takes a byte at least.
  summary.is_kept = has_spilled_runs() || value_count_ > max_inline_bytes;
  uint64_t encoded_bytes = 0;
  for (auto stored = runs_.begin(); stored != runs_.end() && !summary.is_kept; ++stored) {
    encoded_bytes += summary.runs.emplace_back(encode_run({stored->run})).get_size();
    summary.is_kept = encoded_bytes > max_inline_bytes;
  }
  if (summary.is_kept) {
    summary.runs.clear();
    summary.partition_row_counts = partition_row_counts_;
  } else {
    summary.size_bytes = encoded_bytes;
  }
  return summary;
}

std::vector<RunSlice> TaskOutput::list_resident_slices(PartitionRange partitions) const {
  std::vector<RunSlice> slices;
  for (const StoredRun& stored : runs_) {
    if (stored.run && stored.run->get_row_count(partitions.first, partitions.end) > 0) {
      slices.push_back({stored.run, partitions.first, partitions.end});
    }
  }
  return slices;
}

Result<std::string> TaskOutput::read_spilled_run(const StoredRun& stored,
                                                 PartitionRange partitions) const {
  ASSIGN_OR_RETURN(std::string encoded, file_->read_bytes(stored.offset, stored.size_bytes));
  if (partitions.first <= stored.partitions.first && stored.partitions.end <= partitions.end)
    return encoded;
  // The other partitions would cost the reader's link and memory.
  ASSIGN_OR_RETURN(RunPointer run, decode_run(encoded));
  return encode_run({std::move(run), std::max(partitions.first, stored.partitions.first),
                     std::min(partitions.end, stored.partitions.end)});
}

Result<FetchOutputResponse> TaskOutput::read_runs(PartitionRange partitions,
                                                  uint64_t first_run_index,
                                                  bool skips_resident_runs) const {
  FetchOutputResponse response;
  size_t response_bytes = 0;
  for (uint64_t index = first_run_index; index < runs_.size(); ++index) {
    const StoredRun& stored = runs_[index];
    const bool has_rows =
        stored.run
            ? !skips_resident_runs &&
                  stored.run->get_row_count(partitions.first, partitions.end) > 0
            : stored.partitions.first < partitions.end && partitions.first < stored.partitions.end;
    if (!has_rows) continue;
    if (response_bytes >= kFetchTargetBytes) {
      response.next_run_index = index;
      break;
    }
    ASSIGN_OR_RETURN(std::string encoded,
                     stored.run ? encode_run({stored.run, partitions.first, partitions.end})
                                : read_spilled_run(stored, partitions));
    response_bytes += response.runs.emplace_back(std::move(encoded)).get_size();
  }
  return response;
}

}  // namespace nyala
