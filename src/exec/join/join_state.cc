#include "exec/join/join_state.h"

namespace nyala::exec {

LoneRows get_lone_rows(JoinKind kind, bool is_left) {
  if (kind == JoinKind::kFull) return LoneRows::kUnmatched;
  if (!is_left || kind == JoinKind::kInner) return LoneRows::kNone;
  if (kind == JoinKind::kSemi) return LoneRows::kMatched;
  return kind == JoinKind::kMark ? LoneRows::kAll : LoneRows::kUnmatched;
}

bool has_unknown_keys(const JoinNode& join) {
  return join.kind == JoinKind::kMark &&
         std::ranges::contains(join.keys, NullComparison::kNullIsUnknown,
                               &JoinKey::null_comparison);
}

JoinState::JoinState(const JoinNode& join, std::span<const Type> left_types,
                     std::span<const Type> right_types, bool builds_left, TaskContext& context)
    : returns_pairs(join.kind != JoinKind::kSemi && join.kind != JoinKind::kAnti &&
                    join.kind != JoinKind::kMark),
      lone_probe_rows(get_lone_rows(join.kind, !builds_left)),
      lone_build_rows(get_lone_rows(join.kind, builds_left)),
      limits_probe_matches(join.kind == JoinKind::kSingle && !builds_left),
      limits_build_matches(join.kind == JoinKind::kSingle && builds_left),
      has_unknown_keys(exec::has_unknown_keys(join)),
      table(context),
      charge(context) {
  using enum JoinColumn::Side;
  for (const JoinKey& key : join.keys) {
    keys.emplace_back(key.left_index, key.right_index, key.null_comparison);
    if (builds_left) std::swap(keys.back().probe_index, keys.back().build_index);
  }
  if (join.condition) {
    condition.emplace(ScanPlan{.filter = join.condition});
    range_index =
        RangeIndex::create(*join.condition, builds_left ? 0 : left_types.size(),
                           left_types.size() + (builds_left ? 0 : right_types.size()), context);
  }
  for (uint32_t index = 0; index < left_types.size(); ++index) {
    inputs.emplace_back(builds_left ? kBuild : kProbe, index, left_types[index]);
  }
  for (uint32_t index = 0; index < right_types.size(); ++index) {
    inputs.emplace_back(builds_left ? kProbe : kBuild, index, right_types[index]);
  }
  for (const uint32_t index : join.output_indexes) {
    const bool is_mark = !returns_pairs && index == left_types.size();
    outputs.push_back(is_mark ? JoinColumn{kMark, 0, {TypeKind::kBoolean}} : inputs[index]);
  }
}

Phases JoinState::build_state(Stream build_side) {
  std::vector<JoinTable::Key> table_keys;
  for (const Key& key : keys) {
    table_keys.emplace_back(key.build_index, key.null_comparison == NullComparison::kNullIsEqual);
  }
  YIELD_ALL(table.build_table(build_side.get_stored_rows(), build_side.get_types(), table_keys));
  // Trying this many rows costs about as much as a search.
  constexpr size_t kMinChainLength = 8;
  const size_t chain_count = table.get_row_count() - table.get_successor_count();
  if (table.get_row_count() <= chain_count * kMinChainLength) range_index.reset();
  if (range_index) YIELD_ALL(range_index->build_index(table));
  if (lone_build_rows != LoneRows::kNone) {
    YIELD_IF_ERROR(charge.add_bytes(table.get_row_count()));
    build_match_flags.resize(table.get_row_count() + kVectorPaddingBytes);
  }
  if (!has_unknown_keys) co_return;
  std::vector<const ColumnArray*> columns;
  for (const Key& key : keys) {
    const ColumnArray& column = table.get_column(key.build_index);
    if (key.null_comparison == NullComparison::kNullIsUnknown && column.null_flags) {
      columns.push_back(&column);
    }
  }
  for (uint32_t row = 0; !columns.empty() && row < table.get_row_count(); ++row) {
    const auto is_null = [&](const ColumnArray* column) { return column->is_null(row); };
    if (std::ranges::any_of(columns, is_null)) unknown_build_rows.push_back(row);
  }
  YIELD_IF_ERROR(charge.add_bytes(unknown_build_rows.capacity() * sizeof(uint32_t)));
}

}  // namespace nyala::exec
