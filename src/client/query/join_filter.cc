#include "client/query/join_filter.h"

#include <algorithm>
#include <numeric>

#include "client/query/join_bounds.h"
#include "exec/expression_builder.h"
#include "exec/plan/plan_validation.h"

namespace nyala::client_internal {
namespace {

/// The left columns are those of the filtered node, and the right ones those of the source.
using FilterKeys = std::vector<JoinKey>;

/// Keeps the keys for which `find_column` returns a column.
FilterKeys map_keys(const FilterKeys& keys, const auto& find_column) {
  FilterKeys result;
  for (const JoinKey& key : keys) {
    if (const std::optional<uint32_t> column = find_column(key.left_index)) {
      result.push_back({*column, key.right_index, key.null_comparison});
    }
  }
  return result;
}

FilterKeys map_plan_keys(const FilterKeys& keys, const ScanPlan& plan) {
  if (plan.limit) return {};
  return map_keys(keys, [&](uint32_t index) {
    return index < plan.projections.size() ? find_copied_column(plan.projections[index])
                                           : std::nullopt;
  });
}

FilterKeys map_join_keys(const FilterKeys& keys, const PlanNode& node, size_t side) {
  const auto& join = std::get<JoinNode>(node.operation);
  const bool is_inner = join.kind == JoinKind::kInner || join.kind == JoinKind::kSemi;
  if (join.kind == JoinKind::kFull || (side == 1 && !is_inner)) return {};
  const auto left_count = static_cast<uint32_t>(node.inputs[0]->types.size());
  return map_keys(keys, [&](uint32_t index) -> std::optional<uint32_t> {
    const uint32_t column = join.output_indexes[index];
    if ((column >= left_count) == (side == 1)) return side == 1 ? column - left_count : column;
    if (!is_inner) return std::nullopt;
    for (const JoinKey& key : join.keys) {
      if (side == 1 && key.left_index == column) return key.right_index;
      if (side == 0 && key.right_index + left_count == column) return key.left_index;
    }
    return std::nullopt;
  });
}

/// Replaces an aggregating TableNode by a SelectNode over one that only filters.
void separate_aggregation(NodeHandle& node) {
  auto& table = std::get<TableNode>(node->operation);
  SelectNode select{std::exchange(table.plan, {}), std::exchange(table.is_partial, false)};
  table.plan.keys = std::exchange(select.plan.keys, std::nullopt);
  table.plan.filter = std::exchange(select.plan.filter, std::nullopt);
  table.plan.projections = rebind_columns(select.plan);
  std::vector<Type> types = std::exchange(node->types, get_output_types(table.plan));
  add_parent_node(node, std::move(select), std::move(types));
}

void add_conjunct(ScanPlan& plan, Expression conjunct) {
  if (!plan.filter) {
    plan.filter = std::move(conjunct);
  } else if (plan.filter->kind == ExpressionKind::kAnd) {
    plan.filter->arguments.push_back(std::move(conjunct));
  } else {
    plan.filter =
        make_predicate(ExpressionKind::kAnd, {*std::move(plan.filter), std::move(conjunct)});
  }
}

/// Applies `bound` to the tables from which `node` copies the column of `keys`, if it has one.
void push_bound(PlanNode& node, const FilterKeys& keys, const ColumnBound& bound,
                std::span<const TableHandle> tables) {
  if (keys.empty() || node.distribution) return;
  if (node.is_input()) {
    const Stage& stage = *node.stage;
    if (!stage.is_shared && stage.state == Stage::State::kWaiting) {
      push_bound(*stage.root, keys, bound, tables);
    }
  } else if (auto* table = std::get_if<TableNode>(&node.operation)) {
    for (const JoinKey& key : map_plan_keys(keys, table->plan)) {
      const ColumnSchema* column =
          tables[table->table_index]->schema.find_column(ColumnId{key.left_index + 1});
      if (column == nullptr || column->type != bound.type) continue;
      add_conjunct(table->plan,
                   make_predicate(bound.kind, {make_column_reference(*column), bound.constant}));
    }
  } else if (const auto* select = std::get_if<SelectNode>(&node.operation)) {
    push_bound(*node.inputs[0], map_plan_keys(keys, select->plan), bound, tables);
  } else if (std::holds_alternative<JoinNode>(node.operation)) {
    for (const size_t side : {0, 1}) {
      push_bound(*node.inputs[side], map_join_keys(keys, node, side), bound, tables);
    }
  } else if (std::holds_alternative<UnionNode>(node.operation)) {
    for (const NodeHandle& input : node.inputs) push_bound(*input, keys, bound, tables);
  }
}

class FilterPusher {
 public:
  FilterPusher(const PlanNode& source, std::span<const TableHandle> tables,
               const QueryThresholds& thresholds)
      : source_(source), tables_(tables), thresholds_(thresholds) {}

  /// `is_buffered`: the rows of `node` are aggregated or exchanged before they reach the join.
  void push_filter(NodeHandle& node, const FilterKeys& keys, bool is_buffered) {
    const auto* table = std::get_if<TableNode>(&node->operation);
    if (table != nullptr && table->plan.is_aggregation && !node->distribution &&
        !map_plan_keys(keys, table->plan).empty() && is_selective(*node)) {
      separate_aggregation(node);
    }
    if (!push_to_inputs(*node, keys, is_buffered) && is_buffered && is_selective(*node)) {
      add_semi_join(node, keys);
    }
  }
  Result<void> take_status() { return std::move(status_); }

 private:
  /// Returns false if the filter cannot go below `node`.
  bool push_to_inputs(PlanNode& node, const FilterKeys& keys, bool is_buffered);
  bool push_to_join(PlanNode& node, const FilterKeys& keys, bool is_buffered);
  /// Filters the right input of a join that keeps unmatched left rows, by keys of the left input.
  void push_to_outer_side(PlanNode& node, const FilterKeys& left_keys);
  Result<void> add_key_list(PlanNode& node, const FilterKeys& keys);
  void add_semi_join(NodeHandle& node, const FilterKeys& keys);
  double get_key_count() const { return static_cast<double>(source_.stage->row_count); }
  bool is_selective(const PlanNode& node) const {
    return get_key_count() * thresholds_.rows_per_filter_key <= node.max_row_count;
  }

  const PlanNode& source_;
  const std::span<const TableHandle> tables_;
  const QueryThresholds& thresholds_;
  Result<void> status_;
};

bool FilterPusher::push_to_inputs(PlanNode& node, const FilterKeys& keys, bool is_buffered) {
  if (node.is_input()) {
    if (node.stage->is_shared) return false;
    if (node.stage->state == Stage::State::kWaiting) push_filter(node.stage->root, keys, true);
    return true;
  }
  if (node.distribution) return false;
  if (std::holds_alternative<TableNode>(node.operation)) {
    if (status_) status_ = add_key_list(node, keys);
    return false;
  }
  if (std::holds_alternative<JoinNode>(node.operation))
    return push_to_join(node, keys, is_buffered);
  FilterKeys input_keys;
  if (const auto* select = std::get_if<SelectNode>(&node.operation)) {
    input_keys = map_plan_keys(keys, select->plan);
    is_buffered |= select->plan.is_aggregation;
  } else if (const auto* window = std::get_if<WindowNode>(&node.operation)) {
    input_keys = map_keys(keys, [&](uint32_t index) {
      return std::ranges::contains(window->partition_indexes, index) ? std::optional(index)
                                                                     : std::nullopt;
    });
    is_buffered = true;
  } else if (std::holds_alternative<UnionNode>(node.operation)) {
    input_keys = keys;
  }
  if (input_keys.empty()) return false;
  for (NodeHandle& input : node.inputs) push_filter(input, input_keys, is_buffered);
  return true;
}

bool FilterPusher::push_to_join(PlanNode& node, const FilterKeys& keys, bool is_buffered) {
  bool has_all_keys = false;
  for (size_t side = 0; side < 2; ++side) {
    const FilterKeys side_keys = map_join_keys(keys, node, side);
    if (side_keys.empty()) continue;
    const size_t first_side = choose_first_side(node);
    const bool is_exchanged =
        side == first_side ||
        (side == 1 && std::get<JoinNode>(node.operation).kind != JoinKind::kInner);
    push_filter(node.inputs[side], side_keys, is_buffered || is_exchanged);
    has_all_keys |= side_keys.size() == keys.size();
    if (side == 0) push_to_outer_side(node, side_keys);
  }
  return has_all_keys;
}

void FilterPusher::push_to_outer_side(PlanNode& node, const FilterKeys& left_keys) {
  const auto& join = std::get<JoinNode>(node.operation);
  NodeHandle& right = node.inputs[1];
  const bool has_started =
      right->distribution || (right->is_input() && right->stage->state != Stage::State::kWaiting);
  if (join.kind == JoinKind::kInner || join.kind == JoinKind::kSemi || has_started ||
      !is_selective(*right)) {
    return;
  }
  const std::vector<JoinKey> join_keys = list_strict_keys(join);
  const FilterKeys right_keys = map_keys(left_keys, [&](uint32_t column) {
    const auto key = std::ranges::find(join_keys, column, &JoinKey::left_index);
    return key != join_keys.end() ? std::optional(key->right_index) : std::nullopt;
  });
  if (right_keys.empty()) return;
  // A left row that has lost its matches must not reach the expressions above the join.
  add_semi_join(node.inputs[0], left_keys);
  push_filter(right, right_keys, true);
}

Result<void> FilterPusher::add_key_list(PlanNode& node, const FilterKeys& keys) {
  auto& [table_index, plan, is_partial] = std::get<TableNode>(node.operation);
  const Schema& schema = tables_[table_index]->schema;
  const FilterKeys table_keys = map_plan_keys(keys, plan);
  const auto key =
      std::ranges::find(table_keys, schema.key_columns.front().value - 1, &JoinKey::left_index);
  const auto is_kept = [](const StageOutput& output) { return output.summary.is_kept; };
  if (key == table_keys.end() || std::ranges::any_of(source_.stage->outputs, is_kept) ||
      get_key_count() * thresholds_.rows_per_lookup_key > node.row_count) {
    return {};
  }
  std::vector<Value> values;
  for (const StageOutput& output : source_.stage->outputs) {
    for (const SharedBytes& encoded : output.summary.runs) {
      ASSIGN_OR_RETURN(const ColumnBatch rows, decode_rows(encoded, source_.types));
      const Column& column = rows.columns[key->right_index];
      for (size_t row = 0; row < rows.row_count; ++row) {
        if (!column.is_null(row)) values.push_back(copy_value(column.get_value(row)));
      }
    }
  }
  if (values.empty()) return {};
  Expression is_listed = make_predicate(
      ExpressionKind::kIn, {make_column_reference(*schema.find_column(schema.key_columns.front()))},
      std::move(values));
  add_conjunct(plan, std::move(is_listed));
  return {};
}

void FilterPusher::add_semi_join(NodeHandle& node, const FilterKeys& keys) {
  JoinNode join{.kind = JoinKind::kSemi, .keys = keys};
  join.output_indexes.resize(node->types.size());
  std::ranges::iota(join.output_indexes, 0);
  add_parent_node(node, std::move(join), node->types);
  node->inputs.push_back(copy_input_node(source_));
  node->is_filtered = true;
  node->first_side = 1;
  node->has_pushed_filter = true;
}

}  // namespace

Result<void> push_join_filter(PlanNode& node, std::span<const TableHandle> tables,
                              const QueryThresholds& thresholds) {
  const auto& join = std::get<JoinNode>(node.operation);
  const size_t source_side = choose_first_side(node);
  const PlanNode& source = *node.inputs[source_side];
  const bool keeps_unmatched_rows =
      join.kind == JoinKind::kFull ||
      (source_side == 1 && join.kind != JoinKind::kInner && join.kind != JoinKind::kSemi);
  if (keeps_unmatched_rows) return {};
  for (const ColumnBound& bound : compute_join_bounds(node, source_side)) {
    push_bound(*node.inputs[1 - source_side], {JoinKey{bound.column_index}}, bound, tables);
  }
  FilterKeys keys = list_strict_keys(join);
  if (keys.empty() || !source.is_filtered) return {};
  if (source_side == 0) {
    for (JoinKey& key : keys) std::swap(key.left_index, key.right_index);
  }
  FilterPusher pusher(source, tables, thresholds);
  pusher.push_filter(node.inputs[1 - source_side], keys,
                     source_side == 0 && join.kind != JoinKind::kInner);
  return pusher.take_status();
}

}  // namespace nyala::client_internal
