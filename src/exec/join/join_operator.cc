#include "exec/join/join_operator.h"

#include "exec/join/join_cursors.h"

namespace nyala::exec {
namespace {

constexpr size_t kLeft = 0;
constexpr size_t kRight = 1;
/// A table of this many rows is built faster than another input is stored.
constexpr size_t kSmallBuildRowCount = 32 << 10;

uint32_t get_key_index(const JoinKey& key, size_t side) {
  return side == kLeft ? key.left_index : key.right_index;
}

/// True if the key's NULLs affect no other row.
bool is_plain_key(const JoinKey& key, const JoinNode& join) {
  return key.null_comparison == NullComparison::kNullIsDistinct ||
         (key.null_comparison == NullComparison::kNullIsUnknown && join.kind != JoinKind::kMark);
}

bool needs_unmatched_rows(const JoinNode& join, size_t side) {
  return get_lone_rows(join.kind, side == kLeft) >= LoneRows::kUnmatched;
}

/// True if the join has no keys, only tests whether a left row has a match, and can store its right
/// input. A left row then stops at its first match if it probes, but a right row must try every
/// pair.
bool prefers_right_build(const JoinNode& join, const std::array<JoinInput, 2>& inputs,
                         const TaskContext& context) {
  // So few pairs per right row cost less than sorting it.
  constexpr size_t kMinLeftRowCount = 64;
  constexpr double kBytesPerValue = 32;
  constexpr double kMaxMemoryShare = 0.25;
  const auto is_string = [](Type type) { return get_physical_type(type) == PhysicalType::kBytes; };
  const JoinInput& right = inputs[kRight];
  return join.keys.empty() && join.condition &&
         (join.kind == JoinKind::kSemi || join.kind == JoinKind::kAnti ||
          join.kind == JoinKind::kMark) &&
         inputs[kLeft].estimated_row_count >= kMinLeftRowCount &&
         std::ranges::none_of(right.types, is_string) &&
         right.estimated_row_count * static_cast<double>(right.types.size()) * kBytesPerValue <=
             kMaxMemoryShare * static_cast<double>(context.get_planned_bytes());
}

/// Returns the filters of each input that follow from those of the outputs.
std::array<ColumnFilters, 2> distribute_filters(const JoinNode& join,
                                                const std::array<JoinInput, 2>& inputs,
                                                const ColumnFilters& filters) {
  std::array<ColumnFilters, 2> input_filters;
  const size_t left_count = inputs[kLeft].types.size();
  for (const ColumnFilter& filter : filters) {
    const auto add_filter = [&](size_t side, uint32_t index) {
      input_filters[side].push_back(
          {ColumnId{index + 1}, inputs[side].types[index], filter.filter});
    };
    const uint32_t output_index = join.output_indexes[filter.column.value - 1];
    const size_t side = output_index < left_count ? kLeft : kRight;
    if (join.kind == JoinKind::kFull || (side == kRight && join.kind != JoinKind::kInner)) continue;
    const uint32_t index = output_index - (side == kLeft ? 0 : left_count);
    add_filter(side, index);
    for (const JoinKey& key : join.keys) {
      if (get_key_index(key, side) != index || !is_plain_key(key, join)) continue;
      add_filter(1 - side, get_key_index(key, 1 - side));
    }
  }
  return input_filters;
}

/// Adds to `filters` those of the other side's keys that follow from `rows`, of `side`.
Phases build_key_filters(const JoinNode& join, const std::array<JoinInput, 2>& inputs, size_t side,
                         const StoredRows& rows, TaskContext& context, ColumnFilters& filters) {
  if (rows.has_spilled()) co_return;
  for (const JoinKey& key : join.keys) {
    const uint32_t index = get_key_index(key, 1 - side);
    const Type type = inputs[1 - side].types[index];
    const uint32_t source_index = get_key_index(key, side);
    if (get_physical_type(type) != PhysicalType::kInt64) continue;
    if (!is_plain_key(key, join) &&
        summarize_column(rows.list_run_slices(), source_index).has_nulls) {
      continue;
    }
    if (key.null_comparison == NullComparison::kNullIsUnknown && has_unknown_keys(join)) continue;
    const auto filter = std::make_shared<KeyFilter>(context);
    YIELD_ALL(filter->build_filter(rows, source_index, context));
    filters.push_back({ColumnId{index + 1}, type, filter});
  }
}

/// Partitions both inputs by key, and joins one range of partitions after another.
Phases join_partitions(const JoinNode& join, std::array<Stream, 2>& streams, TaskContext& context,
                       Stream& result) {
  std::array<RowsPointer, 2> rows;
  std::array<std::vector<Type>, 2> types;
  for (const size_t side : {kLeft, kRight}) {
    std::vector<uint32_t> key_indexes;
    for (const JoinKey& key : join.keys) key_indexes.push_back(get_key_index(key, side));
    YIELD_ALL(streams[side].store_rows(context, std::move(key_indexes)));
    rows[side] = streams[side].get_stored_rows();
    types[side] = streams[side].get_types();
  }
  const StoredRows& smaller =
      *rows[rows[kLeft]->get_size_bytes() < rows[kRight]->get_size_bytes() ? kLeft : kRight];
  for (const PartitionRange range :
       group_partitions(smaller.count_partition_rows(), smaller.get_working_row_count())) {
    const std::array parts{select_partitions(rows[kLeft], range),
                           select_partitions(rows[kRight], range)};
    const size_t build =
        parts[kLeft]->get_size_bytes() < parts[kRight]->get_size_bytes() ? kLeft : kRight;
    const auto state =
        std::make_shared<JoinState>(join, types[kLeft], types[kRight], build == kLeft, context);
    Stream part(types[1 - build], parts[1 - build]);
    add_join_probe(part, state, parts[build]->get_row_count(), context);
    part.set_preparation([state, build_side = Stream(types[build], parts[build])] {
      return state->build_state(build_side);
    });
    if (range.first_partition == 0) result = Stream(part.get_types());
    result.append_stream(std::move(part));
  }
}

}  // namespace

Phases join_streams(const JoinNode& join, std::array<JoinInput, 2> inputs, ColumnFilters filters,
                    TaskContext& context, Stream& result) {
  std::array<ColumnFilters, 2> input_filters = distribute_filters(join, inputs, filters);
  std::array<Stream, 2> streams;
  const auto count_stored_rows = [&](size_t side) {
    return streams[side].get_stored_rows()->get_row_count();
  };
  const bool may_build_left =
      !has_unknown_keys(join) && !prefers_right_build(join, inputs, context);
  const size_t first =
      may_build_left && inputs[kLeft].estimated_row_count < inputs[kRight].estimated_row_count
          ? kLeft
          : kRight;
  const size_t second = 1 - first;
  YIELD_ALL(inputs[first].evaluate_input(std::move(input_filters[first]), streams[first]));
  YIELD_ALL(streams[first].store_rows(context));

  const size_t first_row_count = count_stored_rows(first);
  if (first_row_count == 0 && !needs_unmatched_rows(join, second)) {
    streams[second] = Stream(inputs[second].types);
  } else {
    if (!needs_unmatched_rows(join, second)) {
      YIELD_ALL(build_key_filters(join, inputs, first, *streams[first].get_stored_rows(), context,
                                  input_filters[second]));
    }
    YIELD_ALL(inputs[second].evaluate_input(std::move(input_filters[second]), streams[second]));
  }
  if (may_build_left && first_row_count > context.scale_threshold(kSmallBuildRowCount) &&
      static_cast<double>(first_row_count) > 2 * inputs[second].estimated_row_count) {
    YIELD_ALL(streams[second].store_rows(context));
  }
  const size_t build = may_build_left && streams[second].get_stored_rows() &&
                               count_stored_rows(second) < first_row_count
                           ? second
                           : first;
  if (may_build_left && !join.keys.empty() &&
      streams[build].get_stored_rows()->exceeds_working_memory()) {
    YIELD_ALL(join_partitions(join, streams, context, result));
    co_return;
  }

  const auto state = std::make_shared<JoinState>(join, inputs[kLeft].types, inputs[kRight].types,
                                                 build == kLeft, context);
  YIELD_ALL(state->build_state(std::move(streams[build])));
  result = std::move(streams[1 - build]);
  add_join_probe(result, state, state->table.get_row_count(), context);
}

}  // namespace nyala::exec
