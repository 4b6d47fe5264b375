#include "exec/sort/sort_operator.h"

#include <numeric>

#include "common/random.h"
#include "exec/pipeline/row_table.h"
#include "exec/rows/run_builder.h"
#include "exec/sort/row_order.h"

namespace nyala::exec {
namespace {

/// Assigns the rows of a table to buckets. Equal rows are ordered by index, so that a frequent key
/// spreads over several.
class Splitters {
 public:
  Splitters(const RowOrder& order, uint32_t row_count, size_t bucket_count) : order_(order) {
    constexpr size_t kSamplesPerBucket = 16;
    if (bucket_count == 1) return;
    Random random(row_count);
    std::vector<uint32_t> sample(bucket_count * kSamplesPerBucket);
    for (uint32_t& row : sample) row = random.draw_below(row_count);
    std::ranges::sort(sample,
                      [&](uint32_t left, uint32_t right) { return is_before(left, right); });
    for (size_t bucket = 1; bucket < bucket_count; ++bucket) {
      rows_.push_back(sample[bucket * kSamplesPerBucket]);
    }
    words_.resize(rows_.size());
    order.compute_first_words(rows_, words_.data());
  }

  void find_buckets(std::span<const uint32_t> rows, uint32_t* buckets, ScratchArena& arena) const {
    if (rows_.empty()) return static_cast<void>(std::fill_n(buckets, rows.size(), 0));
    auto* words = arena.allocate_array<uint64_t>(rows.size());
    order_.compute_first_words(rows, words);
    for (size_t index = 0; index < rows.size(); ++index) {
      // A binary search without branches.
      size_t bucket = 0;
      for (size_t length = words_.size() + 1; length > 1; length -= length / 2) {
        bucket += words_[bucket + length / 2 - 1] < words[index] ? length / 2 : 0;
      }
      if (bucket < words_.size() && words_[bucket] == words[index]) {
        const auto precedes_row = [&](uint32_t splitter) {
          return is_before(splitter, rows[index]);
        };
        const size_t end = std::ranges::upper_bound(words_, words[index]) - words_.begin();
        bucket =
            std::partition_point(&rows_[bucket], rows_.data() + end, precedes_row) - rows_.data();
      }
      buckets[index] = bucket;
    }
  }

 private:
  bool is_before(uint32_t left, uint32_t right) const {
    const std::weak_ordering order = order_.compare_rows(left, right);
    return order < 0 || (order == 0 && left < right);
  }

  const RowOrder& order_;
  std::vector<uint32_t> rows_;
  std::vector<uint64_t> words_;
};

/// Consecutive rows of the table, clustered by bucket.
struct Segment {
  std::vector<uint32_t> rows;
  /// By bucket, and then the row count.
  std::vector<uint32_t> offsets;

  void assign_rows(uint32_t first_row, size_t row_count, const Splitters& splitters,
                   size_t bucket_count, ScratchArena& arena) {
    rows.resize(row_count);
    std::iota(rows.begin(), rows.end(), first_row);
    auto* buckets = arena.allocate_array<uint32_t>(row_count);
    splitters.find_buckets(rows, buckets, arena);
    offsets.resize(bucket_count + 1);
    for (size_t index = 0; index < row_count; ++index) ++offsets[buckets[index]];
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    for (size_t index = row_count; index-- > 0;)
      rows[--offsets[buckets[index]]] = first_row + index;
  }
};

std::vector<RunPointer> copy_rows(const RowTable& table, std::span<const Type> types,
                                  std::span<const uint32_t> rows, ScratchArena& arena) {
  std::vector<RunPointer> runs;
  RunBuilder builder(types, {});
  std::vector<Operand> columns(types.size());
  while (!rows.empty()) {
    const std::span batch = rows.first(std::min(rows.size(), kMaxBlockRows));
    rows = rows.subspan(batch.size());
    arena.release_arrays();
    for (size_t index = 0; index < columns.size(); ++index) {
      columns[index] = table.get_columns()[index].gather_rows(batch, arena);
    }
    builder.add_batch(columns, batch.size());
    if (builder.is_full() || rows.empty()) runs.push_back(builder.take_run());
  }
  return runs;
}

size_t choose_bucket_count(size_t row_count, const TaskContext& context) {
  constexpr size_t kMinBucketRowCount = 4 << 10;
  constexpr size_t kMaxBucketRowCount = 16 << 10;
  constexpr size_t kMaxBucketCount = 4096;
  const size_t bucket_row_count = context.scale_threshold(std::clamp(
      row_count / (2 * context.options.max_worker_count), kMinBucketRowCount, kMaxBucketRowCount));
  return std::clamp<size_t>(row_count / bucket_row_count, 1, kMaxBucketCount);
}

}  // namespace

Phases sort_stream(Stream& stream, SortNode sort, TaskContext& context) {
  const uint64_t end_position = get_end_position(sort);
  YIELD_ALL(stream.store_rows(context, {}, sort.keys.empty() ? end_position : kNoRowLimit));
  const std::vector<Type> types = stream.get_types();
  const auto allocated = RowTable::allocate(stream.get_stored_rows()->get_slices(), types, context);
  YIELD_IF_ERROR(allocated);
  RowTable& table = **allocated;
  co_yield table.make_copy_phase();

  const uint32_t row_count = table.get_row_count();
  const RowOrder order(table.get_columns(), sort.keys);
  const size_t bucket_count = sort.keys.empty() ? 1 : choose_bucket_count(row_count, context);
  const Splitters splitters(order, row_count, bucket_count);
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
        StoredRows& output = buckets[bucket].emplace(context);
        uint64_t position = 0;
        for (const Segment& segment : segments) position += segment.offsets[bucket];
        if (position >= end_position) return {};
        std::vector<uint32_t> rows;
        for (const Segment& segment : segments) {
          rows.insert(rows.end(), segment.rows.begin() + segment.offsets[bucket],
                      segment.rows.begin() + segment.offsets[bucket + 1]);
        }
        const size_t skipped_count = sort.offset - std::min(sort.offset, position);
        if (skipped_count >= rows.size()) return {};
        order.sort_rows(rows);
        rows.resize(std::min(rows.size(), end_position - position));
        for (RunPointer& run :
             copy_rows(table, types, std::span(rows).subspan(skipped_count), arena)) {
          RETURN_IF_ERROR(output.add_run(std::move(run)));
        }
        return {};
      });

  const auto sorted_rows = std::make_shared<StoredRows>(context);
  for (std::optional<StoredRows>& bucket : buckets) {
    for (RunPointer& run : bucket->take_runs())
      YIELD_IF_ERROR(sorted_rows->add_run(std::move(run)));
  }
  stream = Stream(types, sorted_rows);
}

}  // namespace nyala::exec
