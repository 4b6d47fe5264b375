#include "exec/sort/sort_operator.h"

#include <numeric>

#include "common/random.h"
#include "exec/pipeline/row_table.h"
#include "exec/rows/run_builder.h"
#include "exec/sort/memory_sort.h"
#include "exec/sort/splitters.h"

namespace nyala::exec {
namespace {

/// Adds each row of `input` to `sample` with the same probability.
Phases sample_rows(const StoredRows& input, std::span<const Type> types, TaskContext& context,
                   StoredRows& sample) {
  constexpr size_t kSampleRowCount = 16 * kRunPartitionCount;
  const std::span slices = input.get_slices();
  co_yield make_loop_phase(
      slices.size(), 1, [&](size_t index, ScratchArena& arena) -> Result<void> {
        ASSIGN_OR_RETURN(const RunSlice slice, slices[index].load_slice(context));
        Random random(index);
        const size_t row_count = slice.get_row_count();
        std::vector<uint32_t> rows(
            std::min(row_count, kSampleRowCount * row_count / input.get_row_count() + 1));
        for (uint32_t& row : rows) row = slice.get_first_row() + random.draw_below(row_count);
        for (RunPointer& run : gather_runs(slice.run->get_columns(), types, rows, arena)) {
          RETURN_IF_ERROR(sample.add_run(std::move(run)));
        }
        return {};
      });
}

/// Adds the rows of `slice` to `output`, in the partitions that the rows of `splitter_runs` end.
Result<void> partition_slice(const RunSlice& slice, std::span<const RunPointer> splitter_runs,
                             std::span<const Type> types, std::span<const SortKey> keys,
                             TaskContext& context, ScratchArena& arena, StoredRows& output) {
  std::vector<RunSlice> slices;
  for (const RunPointer& run : splitter_runs) slices.push_back({run});
  std::vector<uint32_t> splitter_rows(count_rows(slices));
  std::iota(splitter_rows.begin(), splitter_rows.end(), 0);
  slices.push_back(slice);
  ASSIGN_OR_RETURN(const auto table, RowTable::allocate(slices, types, context));
  table->copy_blocks();
  const RowOrder order(table->get_columns(), keys);
  const Splitters splitters(order, splitter_rows);
  std::vector<uint32_t> rows(slice.get_row_count());
  std::iota(rows.begin(), rows.end(), splitter_rows.size());
  ScratchArena bucket_arena;
  const uint32_t* buckets = splitters.find_buckets(rows, bucket_arena);
  for (RunPointer& run : gather_runs(table->get_columns(), types, rows, arena, buckets)) {
    RETURN_IF_ERROR(output.add_run(std::move(run)));
  }
  return {};
}

/// Replaces `rows` by the same rows in partitions of ascending keys.
Phases partition_by_range(RowsPointer& rows, std::span<const Type> types,
                          std::span<const SortKey> keys, TaskContext& context) {
  std::vector<RunPointer> splitter_runs;
  {
    StoredRows sample(context);
    YIELD_ALL(sample_rows(*rows, types, context, sample));
    const auto table = RowTable::allocate(sample.list_run_slices(), types, context);
    YIELD_IF_ERROR(table);
    co_yield (*table)->make_copy_phase();
    const RowOrder order((*table)->get_columns(), keys);
    ScratchArena arena;
    splitter_runs = gather_runs(
        (*table)->get_columns(), types,
        Splitters::choose_rows(order, sample.get_row_count(), kRunPartitionCount), arena);
  }
  auto partitioned = std::make_shared<StoredRows>(context);
  partitioned->allow_spilling();
  const std::span slices = rows->get_slices();
  co_yield make_loop_phase(
      slices.size(), 1, [&](size_t index, ScratchArena& arena) -> Result<void> {
        ASSIGN_OR_RETURN(const RunSlice slice, slices[index].load_slice(context));
        return partition_slice(slice, splitter_runs, types, keys, context, arena, *partitioned);
      });
  rows = std::move(partitioned);
}

}  // namespace

Phases sort_stream(Stream& stream, SortNode sort, TaskContext& context) {
  PositionRange positions{sort.offset, get_end_position(sort)};
  YIELD_ALL(stream.store_rows(context, {}, sort.keys.empty() ? positions.end : kNoRowLimit));
  const std::vector<Type> types = stream.get_types();
  RowsPointer input = std::exchange(stream, {}).get_stored_rows();

  std::vector<RowsPointer> parts;
  if (input->get_row_count() == 0 || !input->exceeds_working_memory()) {
    parts.push_back(input);
  } else if (sort.keys.empty()) {
    for (const StoredSlice& slice : input->get_slices()) {
      auto part = std::make_shared<StoredRows>(context, std::vector<uint32_t>(), input);
      part->add_slice(slice);
      parts.push_back(std::move(part));
    }
  } else {
    YIELD_ALL(partition_by_range(input, types, sort.keys, context));
    for (const PartitionRange range :
         group_partitions(input->count_partition_rows(), input->get_working_row_count())) {
      parts.push_back(select_partitions(input, range));
    }
  }

  const auto output = std::make_shared<StoredRows>(context);
  for (RowsPointer& part : parts) {
    const uint64_t row_count = part->get_row_count();
    if (positions.first < std::min(positions.end, row_count)) {
      YIELD_ALL(sort_in_memory(std::move(part), types, sort.keys, positions, context, *output));
    }
    positions.first -= std::min(positions.first, row_count);
    positions.end -= std::min(positions.end, row_count);
  }
  stream = Stream(types, output);
}

}  // namespace nyala::exec
