#include "exec/pipeline/partition_source.h"

namespace nyala::exec {
namespace {

/// Fewer rows are processed faster than they are partitioned.
constexpr size_t kMinRangeRowCount = 8 << 10;
constexpr size_t kMaxRangeRowCount = 32 << 10;

bool is_partitioned_by(const StoredRows& rows, std::span<const uint32_t> key_indexes) {
  const auto is_key = [&](uint32_t index) { return std::ranges::contains(key_indexes, index); };
  return !rows.get_partition_key_indexes().empty() &&
         std::ranges::all_of(rows.get_partition_key_indexes(), is_key);
}

}  // namespace

PartitionQueue::PartitionQueue(RowsPointer rows, std::span<const uint32_t> key_indexes,
                               const TaskContext& context)
    : rows_(std::move(rows)) {
  if (!is_partitioned_by(*rows_, key_indexes)) return;
  const size_t worker_count = context.options.max_worker_count;
  const size_t row_count = context.scale_threshold(std::clamp(
      rows_->get_row_count() / (4 * worker_count), kMinRangeRowCount, kMaxRangeRowCount));
  ranges_ = group_partitions(rows_->count_partition_rows(),
                             std::min(row_count, rows_->get_working_row_count() / worker_count));
}

bool is_ready_for_keys(const Stream& stream, std::span<const uint32_t> key_indexes,
                       const TaskContext& context) {
  const StoredRows* rows = stream.get_stored_rows().get();
  return rows != nullptr && (rows->get_row_count() <= context.scale_threshold(kMinRangeRowCount) ||
                             is_partitioned_by(*rows, key_indexes));
}

}  // namespace nyala::exec
