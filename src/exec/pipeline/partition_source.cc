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

size_t choose_range_row_count(const StoredRows& rows) {
  const TaskContext& context = rows.get_context();
  const size_t worker_count = context.options.max_worker_count;
  const size_t row_count = context.scale_threshold(
      std::clamp(rows.get_row_count() / (4 * worker_count), kMinRangeRowCount, kMaxRangeRowCount));
  return std::clamp<size_t>(rows.get_working_row_count() / worker_count, 1, row_count);
}

PartitionQueue::PartitionQueue(RowsPointer rows, std::span<const uint32_t> key_indexes)
    : rows_(std::move(rows)) {
  if (!is_partitioned_by(*rows_, key_indexes)) return;
  ranges_ = group_partitions(rows_->count_partition_rows(), choose_range_row_count(*rows_));
}

bool is_ready_for_keys(const Stream& stream, std::span<const uint32_t> key_indexes,
                       const TaskContext& context) {
  const StoredRows* rows = stream.get_stored_rows().get();
  return rows != nullptr && (rows->get_row_count() <= context.scale_threshold(kMinRangeRowCount) ||
                             is_partitioned_by(*rows, key_indexes));
}

}  // namespace nyala::exec
