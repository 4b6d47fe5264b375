#include "exec/sort/memory_sort.h"

#include <numeric>

#include "exec/pipeline/row_table.h"
#include "exec/rows/run_builder.h"
#include "exec/sort/splitters.h"

namespace nyala::exec {
namespace {

/// Consecutive rows of the table, clustered by bucket.
struct Segment {
  std::vector<uint32_t> rows;
  /// By bucket, and then the row count.
  std::vector<uint32_t> offsets;

  void assign_rows(uint32_t first_row, size_t row_count, const Splitters& splitters,
                   size_t bucket_count, ScratchArena& arena) {
    rows.resize(row_count);
    std::iota(rows.begin(), rows.end(), first_row);
    const uint32_t* buckets = splitters.find_buckets(rows, arena);
    offsets.resize(bucket_count + 1);
    for (size_t index = 0; index < row_count; ++index) ++offsets[buckets[index]];
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    for (size_t index = row_count; index-- > 0;)
      rows[--offsets[buckets[index]]] = first_row + index;
  }
};

size_t choose_bucket_count(size_t row_count, const TaskContext& context) {
  constexpr size_t kMinBucketRowCount = 4 << 10;
  constexpr size_t kMaxBucketRowCount = 16 << 10;
  constexpr size_t kMaxBucketCount = 4096;
  const size_t bucket_row_count = context.scale_threshold(std::clamp(
      row_count / (2 * context.options.max_worker_count), kMinBucketRowCount, kMaxBucketRowCount));
  return std::clamp<size_t>(row_count / bucket_row_count, 1, kMaxBucketCount);
}

}  // namespace

Phases sort_in_memory(RowsPointer input, std::span<const Type> types, std::span<const SortKey> keys,
                      PositionRange positions, TaskContext& context, StoredRows& output) {
  YIELD_ALL(load_rows(input));
  const auto allocated = RowTable::allocate(input->list_run_slices(), types, context);
  YIELD_IF_ERROR(allocated);
  RowTable& table = **allocated;
  co_yield table.make_copy_phase();

  const uint32_t row_count = table.get_row_count();
  const RowOrder order(table.get_columns(), keys);
  const size_t bucket_count = keys.empty() ? 1 : choose_bucket_count(row_count, context);
  const Splitters splitters(order, Splitters::choose_rows(order, row_count, bucket_count));
  const size_t segment_row_count = context.scale_threshold(32 << 10);
  std::vector<Segment> segments((row_count + segment_row_count - 1) / segment_row_count);
  MemoryCharge charge(context);
  YIELD_IF_ERROR(charge.set_bytes((row_count + segments.size() * bucket_count) * sizeof(uint32_t)));
  co_yield make_loop_phase(
      segments.size(), 1, [&](size_t index, ScratchArena& arena) -> Result<void> {
        const size_t first_row = index * segment_row_count;
        segments[index].assign_rows(first_row, std::min(segment_row_count, row_count - first_row),
                                    splitters, bucket_count, arena);
        return {};
      });

  std::vector<std::optional<StoredRows>> buckets(bucket_count);
  co_yield make_loop_phase(
      bucket_count, 1, [&](size_t bucket, ScratchArena& arena) -> Result<void> {
        StoredRows& sorted_rows = buckets[bucket].emplace(context);
        sorted_rows.allow_spilling();
        uint64_t position = 0;
        for (const Segment& segment : segments) position += segment.offsets[bucket];
        if (position >= positions.end) return {};
        std::vector<uint32_t> rows;
        for (const Segment& segment : segments) {
          rows.insert(rows.end(), segment.rows.begin() + segment.offsets[bucket],
                      segment.rows.begin() + segment.offsets[bucket + 1]);
        }
        const size_t skipped_count = positions.first - std::min(positions.first, position);
        if (skipped_count >= rows.size()) return {};
        order.sort_rows(rows);
        rows.resize(std::min(rows.size(), positions.end - position));
        for (RunPointer& run : gather_runs(table.get_columns(), types,
                                           std::span(rows).subspan(skipped_count), arena)) {
          RETURN_IF_ERROR(sorted_rows.add_run(std::move(run)));
        }
        return {};
      });

  for (std::optional<StoredRows>& bucket : buckets) output.move_rows(*bucket);
}

}  // namespace nyala::exec
