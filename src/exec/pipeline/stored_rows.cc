#include "exec/pipeline/stored_rows.h"

namespace nyala::exec {

StoredSlice StoredSlice::make_from(RunSlice slice) {
  const size_t row_count = slice.get_row_count();
  const size_t size_bytes =
      slice.run->get_size_bytes() * row_count / std::max<size_t>(slice.run->get_row_count(), 1);
  return {std::move(slice), row_count, size_bytes};
}

Result<RunSlice> StoredSlice::load_slice(const TaskContext& context) const {
  if (slice.run) return slice;
  ASSIGN_OR_RETURN(const std::string bytes,
                   context.options.spill_file->read_bytes(file_offset, file_bytes));
  if (hash_bytes(bytes) != checksum) {
    return make_error(ErrorCode::kCorruption,
                      "spilled rows have a wrong checksum: offset={} size_bytes={}", file_offset,
                      file_bytes);
  }
  ASSIGN_OR_RETURN(RunPointer run, decode_run(bytes));
  return RunSlice{std::move(run)};
}

Result<void> StoredRows::add_run(RunPointer run) {
  if (may_spill_ &&
      context_.used_bytes + run->get_size_bytes() > context_.get_planned_bytes() / 2) {
    return spill_run(run);
  }
  const size_t size_bytes = run->get_size_bytes();
  add_slice(StoredSlice::make_from({std::move(run)}));
  const std::lock_guard lock(mutex_);
  return charge_.add_bytes(size_bytes);
}

Result<void> StoredRows::spill_run(const RunPointer& run) {
  std::string bytes;
  std::vector<StoredSlice> slices;
  for (uint32_t partition = 0; partition < kRunPartitionCount; ++partition) {
    if (run->get_row_count(partition, partition + 1) == 0) continue;
    StoredSlice& stored =
        slices.emplace_back(StoredSlice::make_from({run, partition, partition + 1}));
    const std::string encoded = encode_run(stored.slice);
    stored.slice.run = nullptr;
    stored.file_offset = bytes.size();
    stored.file_bytes = encoded.size();
    stored.checksum = hash_bytes(encoded);
    // It is read back as a run of its own, whose strings no longer share their bytes.
    stored.size_bytes = sizeof(RowRun) + std::max(stored.size_bytes, encoded.size());
    bytes += encoded;
  }
  ASSIGN_OR_RETURN(const uint64_t offset, context_.options.spill_file->append_bytes(bytes));
  for (StoredSlice& stored : slices) {
    stored.file_offset += offset;
    add_slice(std::move(stored));
  }
  return {};
}

void StoredRows::add_slice(StoredSlice slice) {
  if (slice.row_count == 0) return;
  const std::lock_guard lock(mutex_);
  row_count_ += slice.row_count;
  size_bytes_ += slice.size_bytes;
  has_spilled_ |= !slice.slice.run;
  slices_.push_back(std::move(slice));
}

Result<void> StoredRows::add_loaded_slice(const StoredSlice& slice) {
  ASSIGN_OR_RETURN(RunSlice loaded, slice.load_slice(context_));
  if (!slice.slice.run) return add_run(std::move(loaded.run));
  add_slice(slice);
  return {};
}

void StoredRows::move_rows(StoredRows& source) {
  for (StoredSlice& slice : std::exchange(source.slices_, {})) add_slice(std::move(slice));
  const std::lock_guard lock(mutex_);
  charge_.take_bytes(source.charge_);
}

std::vector<RunPointer> StoredRows::take_runs() {
  const std::lock_guard lock(mutex_);
  std::vector<RunPointer> runs;
  for (StoredSlice& stored : std::exchange(slices_, {}))
    runs.push_back(std::move(stored.slice.run));
  charge_.release_bytes();
  return runs;
}

std::vector<RunSlice> StoredRows::list_run_slices() const {
  std::vector<RunSlice> slices;
  slices.reserve(slices_.size());
  for (const StoredSlice& stored : slices_) slices.push_back(stored.slice);
  return slices;
}

std::array<size_t, kRunPartitionCount> StoredRows::count_partition_rows() const {
  std::array<size_t, kRunPartitionCount> row_counts{};
  for (const StoredSlice& stored : slices_) {
    const auto& [run, first_partition, end_partition] = stored.slice;
    for (uint32_t partition = first_partition; partition < end_partition; ++partition) {
      row_counts[partition] +=
          run ? run->get_row_count(partition, partition + 1) : stored.row_count;
    }
  }
  return row_counts;
}

size_t StoredRows::get_working_bytes() const {
  constexpr size_t kIndexBytesPerRow = 24;
  return size_bytes_ + row_count_ * kIndexBytesPerRow;
}

bool StoredRows::exceeds_working_memory() const {
  if (context_.options.spill_file == nullptr) return false;
  const size_t planned_bytes = context_.get_planned_bytes();
  const size_t free_bytes = planned_bytes - std::min<size_t>(context_.used_bytes, planned_bytes);
  return has_spilled_ || get_working_bytes() > free_bytes / 2;
}

size_t StoredRows::get_working_row_count() const {
  // The rows are loaded and copied, and several joins of one pipeline may do so at once.
  constexpr size_t kShareDivisor = 16;
  const size_t row_bytes = get_working_bytes() / std::max<size_t>(row_count_, 1) + 1;
  return context_.get_planned_bytes() / kShareDivisor / row_bytes;
}

std::vector<PartitionRange> group_partitions(
    const std::array<size_t, kRunPartitionCount>& row_counts, size_t max_row_count) {
  std::vector<PartitionRange> ranges(1);
  size_t row_count = 0;
  for (uint32_t partition = 0; partition < kRunPartitionCount; ++partition) {
    if (row_count > 0 && row_counts[partition] > 0 &&
        row_count + row_counts[partition] > max_row_count) {
      ranges.back().end_partition = partition;
      ranges.push_back({partition});
      row_count = 0;
    }
    row_count += row_counts[partition];
  }
  return ranges;
}

RowsPointer select_partitions(const RowsPointer& rows, PartitionRange range) {
  if (range.end_partition - range.first_partition == kRunPartitionCount) return rows;
  auto selected =
      std::make_shared<StoredRows>(rows->get_context(), rows->get_partition_key_indexes(), rows);
  for (const StoredSlice& stored : rows->get_slices()) {
    const uint32_t first = std::max(range.first_partition, stored.slice.first_partition);
    const uint32_t end = std::min(range.end_partition, stored.slice.end_partition);
    if (first >= end) continue;
    selected->add_slice(stored.slice.run ? StoredSlice::make_from({stored.slice.run, first, end})
                                         : stored);
  }
  return selected;
}

Phases load_rows(RowsPointer& rows) {
  if (!rows->has_spilled()) co_return;
  auto loaded =
      std::make_shared<StoredRows>(rows->get_context(), rows->get_partition_key_indexes(), rows);
  const std::span slices = rows->get_slices();
  constexpr size_t kBytesPerStep = 1 << 20;
  co_yield make_loop_phase(
      slices.size(), kBytesPerStep * slices.size() / (rows->get_size_bytes() + 1) + 1,
      [&](size_t index, ScratchArena&) { return loaded->add_loaded_slice(slices[index]); });
  rows = std::move(loaded);
}

}  // namespace nyala::exec
