#include "gateway/read/distributed/plan_simplification.h"

#include <numeric>
#include <ranges>

#include "exec/plan/plan_validation.h"
#include "exec/query/query_validation.h"
#include "gateway/read/distributed/shared_filters.h"
#include "gateway/read/translation/expression_algebra.h"

namespace nyala {
namespace {

using IndexVisitor = absl::FunctionRef<void(uint32_t&)>;

ScanPlan* find_scan_plan(QueryNode& node) {
  if (auto* table = std::get_if<TableNode>(&node.operation)) return &table->plan;
  auto* select = std::get_if<SelectNode>(&node.operation);
  return select != nullptr ? &select->plan : nullptr;
}

void visit_input_expressions(ScanPlan& plan, absl::FunctionRef<void(Expression&)> visit) {
  if (plan.filter) visit(*plan.filter);
  for (Expression& projection : plan.projections) visit(projection);
  for (Aggregate& aggregate : plan.aggregates) {
    if (aggregate.argument) visit(*aggregate.argument);
    if (aggregate.filter) visit(*aggregate.filter);
  }
}

void visit_column_indexes(Expression& expression, IndexVisitor visit) {
  visit_columns(expression, [&](Expression& column) {
    uint32_t index = column.column.value - 1;
    visit(index);
    column.column.value = index + 1;
  });
}

/// Visits the indexes by which `node` refers to its concatenated inputs. That of a mark is the
/// left input's column count.
void visit_input_indexes(QueryNode& node, IndexVisitor visit) {
  if (auto* select = std::get_if<SelectNode>(&node.operation)) {
    visit_input_expressions(select->plan,
                            [&](Expression& root) { visit_column_indexes(root, visit); });
  } else if (auto* join = std::get_if<JoinNode>(&node.operation)) {
    if (join->condition) visit_column_indexes(*join->condition, visit);
  } else if (auto* sort = std::get_if<SortNode>(&node.operation)) {
    for (SortKey& key : sort->keys) visit(key.output_index);
  } else if (auto* window = std::get_if<WindowNode>(&node.operation)) {
    for (uint32_t& index : window->partition_indexes) visit(index);
    for (SortKey& key : window->order_keys) visit(key.output_index);
    for (SortKey& key : window->tie_keys) visit(key.output_index);
    for (WindowFunction& function : window->functions) {
      if (function.argument_index) visit(*function.argument_index);
      if (function.default_index) visit(*function.default_index);
    }
  }
}

template <class T>
void keep_elements(std::vector<T>& elements, const std::vector<bool>& is_kept, size_t offset = 0) {
  std::vector<T> kept;
  for (size_t index = 0; index < elements.size(); ++index) {
    if (is_kept[offset + index]) kept.push_back(std::move(elements[index]));
  }
  elements = std::move(kept);
}

class ColumnPruning {
 public:
  ColumnPruning(QueryPlan& plan, std::span<const std::vector<Type>> types) : nodes_(plan.nodes) {
    for (size_t node = 0; node < nodes_.size(); ++node) is_kept_.emplace_back(types[node].size());
  }

  void prune_columns(std::span<uint32_t* const> output_indexes) {
    std::vector<bool> is_read(nodes_.size());
    is_read.back() = true;
    for (const uint32_t* index : output_indexes) is_kept_.back()[*index] = true;
    for (size_t node = nodes_.size(); node-- > 0;) {
      if (!is_read[node]) continue;
      for (const NodeIndex input : nodes_[node].inputs) is_read[input] = true;
      remove_outputs(nodes_[node], is_kept_[node]);
      mark_inputs(nodes_[node], is_kept_[node]);
    }
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (is_read[node]) renumber_inputs(nodes_[node], is_kept_[node]);
    }
    for (uint32_t* index : output_indexes) *index = get_new_index(nodes_.size() - 1, *index);
  }

 private:
  static bool returns_input(const QueryNode& node) {
    return std::holds_alternative<SortNode>(node.operation) ||
           std::holds_alternative<WindowNode>(node.operation);
  }

  uint32_t get_new_index(NodeIndex node, size_t index) const {
    return std::ranges::count(is_kept_[node] | std::views::take(index), true);
  }

  void remove_outputs(QueryNode& node, std::vector<bool>& is_kept) const {
    if (ScanPlan* plan = find_scan_plan(node)) {
      const size_t key_count = plan->projections.size();
      if (plan->is_aggregation) std::fill_n(is_kept.begin(), key_count, true);
      keep_elements(plan->projections, is_kept);
      keep_elements(plan->aggregates, is_kept, key_count);
    } else if (auto* values = std::get_if<ValuesNode>(&node.operation)) {
      keep_elements(values->rows.columns, is_kept);
    } else if (auto* join = std::get_if<JoinNode>(&node.operation)) {
      keep_elements(join->output_indexes, is_kept);
    } else if (auto* window = std::get_if<WindowNode>(&node.operation)) {
      keep_elements(window->functions, is_kept, is_kept_[node.inputs[0]].size());
    }
  }

  void mark_inputs(QueryNode& node, const std::vector<bool>& is_kept) {
    if (node.inputs.empty()) return;
    std::vector<bool>& first = is_kept_[node.inputs[0]];
    const auto mark_column = [&](size_t index) {
      (index < first.size() ? first[index] : is_kept_[node.inputs[1]][index - first.size()]) = true;
    };
    visit_input_indexes(node, mark_column);
    if (auto* join = std::get_if<JoinNode>(&node.operation)) {
      for (const JoinKey& key : join->keys) {
        mark_column(key.left_index);
        mark_column(first.size() + key.right_index);
      }
      for (const uint32_t index : join->output_indexes) {
        if (index < first.size() || join->kind != JoinKind::kMark) mark_column(index);
      }
    } else if (returns_input(node)) {
      for (size_t index = 0; index < first.size(); ++index) {
        if (is_kept[index]) first[index] = true;
      }
    } else if (std::holds_alternative<UnionNode>(node.operation)) {
      for (const NodeIndex input : node.inputs) is_kept_[input] = is_kept;
    }
  }

  void renumber_inputs(QueryNode& node, std::vector<bool>& is_kept) const {
    if (node.inputs.empty()) return;
    const std::vector<bool>& first = is_kept_[node.inputs[0]];
    const auto renumber_column = [&](uint32_t& index) {
      index = get_new_index(node.inputs[0], index) +
              (index > first.size() ? get_new_index(node.inputs[1], index - first.size()) : 0);
    };
    visit_input_indexes(node, renumber_column);
    if (auto* join = std::get_if<JoinNode>(&node.operation)) {
      for (JoinKey& key : join->keys) {
        key.left_index = get_new_index(node.inputs[0], key.left_index);
        key.right_index = get_new_index(node.inputs[1], key.right_index);
      }
      std::ranges::for_each(join->output_indexes, renumber_column);
    } else if (returns_input(node)) {
      std::copy(first.begin(), first.end(), is_kept.begin());
    }
  }

  std::vector<QueryNode>& nodes_;
  /// For each original output of each node.
  std::vector<std::vector<bool>> is_kept_;
};

std::vector<size_t> count_consumers(const QueryPlan& plan) {
  std::vector<size_t> counts(plan.nodes.size());
  counts.back() = 1;
  for (size_t node = counts.size(); node-- > 0;) {
    if (counts[node] == 0) continue;
    for (const NodeIndex input : plan.nodes[node].inputs) ++counts[input];
  }
  return counts;
}

void prepend_conjunct(std::optional<Expression>& filter, std::optional<Expression> conjunct) {
  if (!conjunct) return;
  filter = filter ? combine_predicates(ExpressionKind::kAnd,
                                       make_arguments(*std::move(conjunct), *std::move(filter)))
                  : *std::move(conjunct);
}

/// Merges a SelectNode with `input`, which has no other consumer, as far as possible.
void merge_select(QueryNode& node, QueryNode& input) {
  ScanPlan& plan = std::get<SelectNode>(node.operation).plan;
  ScanPlan* source = find_scan_plan(input);
  if (source == nullptr) return;
  if (source->is_aggregation) {
    prepend_conjunct(plan.filter, std::move(source->group_filter));
    source->group_filter = std::exchange(plan.filter, {});
    return;
  }
  ScanPlan merged = plan;
  visit_input_expressions(merged, [&](Expression& root) {
    visit_columns(root, [&](Expression& column) {
      // A reference can have a wider text type than its column.
      const Type type = column.type;
      column = source->projections[column.column.value - 1];
      column.type = type;
    });
  });
  prepend_conjunct(merged.filter, source->filter);
  merged.allows_scan_cache = source->allows_scan_cache;
  if (!validate_scan_plan(merged)) return;
  *source = std::move(merged);
  node.operation = std::move(input.operation);
  node.inputs = std::exchange(input.inputs, {});
  input.operation = ValuesNode{};
}

bool is_identity(const QueryNode& node, std::span<const std::vector<Type>> types) {
  const auto* select = std::get_if<SelectNode>(&node.operation);
  return select != nullptr && !select->plan.filter && !select->plan.is_aggregation &&
         select->plan.projections == make_identity_plan(types[node.inputs[0]]).projections;
}

/// Removes the nodes that no other reads, and with `types` those that return their input.
QueryPlan remove_unused_nodes(QueryPlan plan, std::span<const std::vector<Type>> types = {}) {
  const std::vector<size_t> consumer_counts = count_consumers(plan);
  QueryPlan result;
  std::vector<NodeIndex> new_indexes;
  for (QueryNode& node : plan.nodes) {
    const bool is_read = consumer_counts[new_indexes.size()] != 0;
    if (is_read && !types.empty() && is_identity(node, types)) {
      new_indexes.push_back(new_indexes[node.inputs[0]]);
      continue;
    }
    for (NodeIndex& input : node.inputs) input = new_indexes[input];
    new_indexes.push_back(result.nodes.size());
    if (is_read) result.nodes.push_back(std::move(node));
  }
  return result;
}

}  // namespace

void visit_columns(Expression& expression, absl::FunctionRef<void(Expression&)> visit) {
  if (expression.kind == ExpressionKind::kColumn) return visit(expression);
  for (Expression& argument : expression.arguments) visit_columns(argument, visit);
}

QueryPlan simplify_plan(QueryPlan plan, std::span<const std::vector<Type>> types,
                        std::span<uint32_t* const> output_indexes) {
  ColumnPruning(plan, types).prune_columns(output_indexes);
  plan = remove_unused_nodes(std::move(plan));
  const std::vector<size_t> consumer_counts = count_consumers(plan);
  for (QueryNode& node : plan.nodes) {
    if (std::holds_alternative<SelectNode>(node.operation) &&
        consumer_counts[node.inputs[0]] == 1) {
      merge_select(node, plan.nodes[node.inputs[0]]);
    }
  }
  const std::vector<std::vector<Type>> merged_types = get_query_types(plan);
  plan = remove_unused_nodes(std::move(plan), merged_types);
  push_shared_filters(plan, count_consumers(plan));
  return plan;
}

}  // namespace nyala
