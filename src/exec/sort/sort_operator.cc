#include "exec/sort/sort_operator.h"

#include <numeric>

#include "common/random.h"
#include "exec/pipeline/partition_source.h"
#include "exec/pipeline/row_table.h"
#include "exec/rows/run_builder.h"
#include "exec/sort/splitters.h"

namespace nyala::exec {
namespace {

std::vector<uint32_t> list_rows(uint32_t first_row, size_t row_count) {
  std::vector<uint32_t> rows(row_count);
  std::iota(rows.begin(), rows.end(), first_row);
  return rows;
}

Result<void> add_runs(std::vector<RunPointer> runs, StoredRows& output) {
  for (RunPointer& run : runs) RETURN_IF_ERROR(output.add_run(std::move(run)));
  return {};
}

class Sorter {
 public:
  Sorter(std::vector<Type> types, const SortNode& sort, TaskContext& context)
      : types_(std::move(types)), sort_(sort), context_(context) {}

  Phases sort_rows(RowsPointer input, StoredRows& output) {
    std::vector<RowsPointer> parts;
    if (sort_.keys.empty()) {
      for (const StoredSlice& slice : input->get_slices()) {
        auto part = std::make_shared<StoredRows>(context_, std::vector<uint32_t>(), input);
        part->add_slice(slice);
        parts.push_back(std::move(part));
      }
    } else if (const size_t part_row_count = choose_range_row_count(*input);
               input->get_row_count() <= part_row_count) {
      parts.push_back(input);
    } else {
      // The sample is inexact, so a part is made of several smaller partitions.
      const size_t partition_count =
          std::min<size_t>(4 * input->get_row_count() / part_row_count, kRunPartitionCount);
      YIELD_ALL(choose_splitters(*input, partition_count));
      YIELD_ALL(partition_rows(input));
      for (const PartitionRange range :
           group_partitions(input->count_partition_rows(), part_row_count)) {
        parts.push_back(select_partitions(input, range));
      }
    }
    std::vector<uint64_t> first_positions{0};
    for (const RowsPointer& part : parts) {
      first_positions.push_back(first_positions.back() + part->get_row_count());
    }
    std::vector<std::optional<StoredRows>> sorted_parts(parts.size());
    co_yield make_loop_phase(parts.size(), 1, [&](size_t index, ScratchArena& arena) {
      sorted_parts[index].emplace(context_).allow_spilling();
      return sort_part(parts[index], first_positions[index], arena, *sorted_parts[index]);
    });
    for (std::optional<StoredRows>& part : sorted_parts) output.move_rows(*part);
  }

 private:
  Phases choose_splitters(const StoredRows& input, size_t partition_count) {
    constexpr size_t kSamplesPerPartition = 16;
    const auto sample = std::make_shared<StoredRows>(context_);
    const std::span slices = input.get_slices();
    co_yield make_loop_phase(
        slices.size(), 4, [&](size_t index, ScratchArena& arena) -> Result<void> {
          ASSIGN_OR_RETURN(const RunSlice slice, slices[index].load_slice(context_));
          Random random(index);
          const size_t row_count = slice.get_row_count();
          std::vector<uint32_t> rows(
              kSamplesPerPartition * partition_count * row_count / input.get_row_count() + 1);
          for (uint32_t& row : rows) row = slice.get_first_row() + random.draw_below(row_count);
          return add_runs(gather_runs(slice.run->get_columns(), types_, rows, arena), *sample);
        });
    const auto table = RowTable::load_table(sample, types_);
    YIELD_IF_ERROR(table);
    const std::vector<uint32_t> rows = order_rows(**table);
    std::vector<uint32_t> splitters;
    for (size_t partition = 1; partition < partition_count; ++partition) {
      splitters.push_back(rows[partition * rows.size() / partition_count]);
    }
    ScratchArena arena;
    for (RunPointer& run : gather_runs((*table)->get_columns(), types_, splitters, arena)) {
      splitters_.push_back({std::move(run)});
    }
  }

  /// Replaces `rows` by the same rows in partitions of ascending keys.
  Phases partition_rows(RowsPointer& rows) {
    auto partitioned = std::make_shared<StoredRows>(context_);
    partitioned->allow_spilling();
    const std::span slices = rows->get_slices();
    co_yield make_loop_phase(slices.size(), 1, [&](size_t index, ScratchArena& arena) {
      return partition_slice(slices[index], arena, *partitioned);
    });
    rows = std::move(partitioned);
  }

  Result<void> partition_slice(const StoredSlice& slice, ScratchArena& arena,
                               StoredRows& output) const {
    std::vector<RunSlice> slices = splitters_;
    ASSIGN_OR_RETURN(slices.emplace_back(), slice.load_slice(context_));
    ASSIGN_OR_RETURN(const auto table, RowTable::allocate(slices, types_, context_));
    table->copy_blocks();
    RowOrder order(table->get_columns(), sort_.keys);
    order.skip_common_prefixes(table->get_row_count());
    const size_t splitter_count = count_rows(splitters_);
    const std::vector<uint32_t> rows = list_rows(splitter_count, slice.row_count);
    ScratchArena bucket_arena;
    const uint32_t* buckets = find_buckets(order, splitter_count, rows, bucket_arena);
    return add_runs(gather_runs(table->get_columns(), types_, rows, arena, buckets), output);
  }

  std::vector<uint32_t> order_rows(const RowTable& table) const {
    RowOrder order(table.get_columns(), sort_.keys);
    order.skip_common_prefixes(table.get_row_count());
    std::vector<uint32_t> rows = list_rows(0, table.get_row_count());
    order.sort_rows(rows);
    return rows;
  }

  /// `position` is the number of rows in the parts before this one.
  Result<void> sort_part(const RowsPointer& part, uint64_t position, ScratchArena& arena,
                         StoredRows& output) const {
    const uint64_t first = std::max(position, sort_.offset);
    const uint64_t end = std::min(position + part->get_row_count(), get_end_position(sort_));
    if (first >= end) return {};
    ASSIGN_OR_RETURN(const auto table, RowTable::load_table(part, types_));
    MemoryCharge charge(context_);
    RETURN_IF_ERROR(charge.set_bytes(table->get_row_count() * RowOrder::kSortBytesPerRow));
    const std::vector<uint32_t> rows = order_rows(*table);
    return add_runs(gather_runs(table->get_columns(), types_,
                                std::span(rows).subspan(first - position, end - first), arena),
                    output);
  }

  const std::vector<Type> types_;
  const SortNode& sort_;
  TaskContext& context_;
  std::vector<RunSlice> splitters_;
};

}  // namespace

Phases sort_stream(Stream& stream, SortNode sort, TaskContext& context) {
  YIELD_ALL(
      stream.store_rows(context, {}, sort.keys.empty() ? get_end_position(sort) : kNoRowLimit));
  const auto output = std::make_shared<StoredRows>(context);
  RowsPointer input = stream.get_stored_rows();
  stream = Stream(stream.get_types(), output);
  Sorter sorter(stream.get_types(), sort, context);
  YIELD_ALL(sorter.sort_rows(std::move(input), *output));
}

}  // namespace nyala::exec
