#include "client/query/plan_tree.h"

#include <algorithm>

#include "client/query/join_bounds.h"
#include "exec/query/query_validation.h"
#include "exec/query/row_run.h"

namespace nyala::client_internal {
namespace {

NodeHandle make_derived_node(const PlanNode& source, decltype(QueryNode::operation) operation,
                             std::vector<Type> types) {
  return std::make_unique<PlanNode>(PlanNode{.operation = std::move(operation),
                                             .types = std::move(types),
                                             .row_count = source.row_count,
                                             .origin_index = source.origin_index,
                                             .is_filtered = source.is_filtered,
                                             .max_row_count = source.max_row_count});
}

bool may_drop_rows(PlanNode& node) {
  if (const ScanPlan* plan = find_scan_plan(node)) {
    return plan->keys || plan->filter || plan->group_filter || plan->limit;
  }
  if (const auto* join = std::get_if<JoinNode>(&node.operation)) {
    return join->condition || join->kind == JoinKind::kSemi || join->kind == JoinKind::kAnti;
  }
  if (const auto* sort = std::get_if<SortNode>(&node.operation)) return sort->limit.has_value();
  return std::holds_alternative<ValuesNode>(node.operation);
}

/// Makes `expression` refer to the elements of `columns`, to which it adds those that it needs.
void rebind_expression(Expression& expression, std::vector<Expression>& columns) {
  for (Expression& argument : expression.arguments) rebind_expression(argument, columns);
  if (expression.kind != ExpressionKind::kColumn) return;
  const size_t index = std::ranges::find(columns, expression) - columns.begin();
  if (index == columns.size()) columns.push_back(expression);
  expression = make_input_reference(index, expression.type);
}

/// Makes the right input of a join that only tests for a match drop its duplicate keys, as far as
/// that is cheap, before they are exchanged.
void deduplicate_right_keys(PlanNode& node) {
  constexpr double kMinRowCount = 100'000;
  auto* join = std::get_if<JoinNode>(&node.operation);
  if (join == nullptr || join->condition || join->keys.empty() ||
      (join->kind != JoinKind::kSemi && join->kind != JoinKind::kAnti &&
       join->kind != JoinKind::kMark)) {
    return;
  }
  NodeHandle& right = node.inputs[1];
  const ScanPlan* right_plan = find_scan_plan(*right);
  if (right->max_row_count < kMinRowCount ||
      (right_plan != nullptr && right_plan->is_aggregation)) {
    return;
  }
  SelectNode select{{.is_aggregation = true}, true};
  std::vector<Type> types;
  for (JoinKey& key : join->keys) {
    types.push_back(right->types[key.right_index]);
    select.plan.projections.push_back(make_input_reference(key.right_index, types.back()));
    key.right_index = static_cast<uint32_t>(types.size() - 1);
  }
  add_parent_node(right, std::move(select), std::move(types));
}

}  // namespace

std::shared_ptr<Stage> build_plan_tree(const QueryPlan& plan) {
  std::vector<std::vector<Type>> types = get_query_types(plan);
  std::vector<size_t> consumer_counts(plan.nodes.size());
  for (const QueryNode& node : plan.nodes) {
    for (const NodeIndex input : node.inputs) ++consumer_counts[input];
  }
  std::vector<NodeHandle> nodes(plan.nodes.size());
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    const QueryNode& source = plan.nodes[index];
    NodeHandle& node = nodes[index] = std::make_unique<PlanNode>(
        PlanNode{.operation = source.operation,
                 .types = std::move(types[index]),
                 .row_count = source.estimated_row_count >= 1 ? source.estimated_row_count : 1,
                 .origin_index = index});
    node->is_filtered = may_drop_rows(*node);
    node->max_row_count = node->row_count;
    for (const NodeIndex input : source.inputs) {
      const PlanNode& child = *node->inputs.emplace_back(
          consumer_counts[input] > 1 ? copy_input_node(*nodes[input]) : std::move(nodes[input]));
      node->is_filtered |= child.is_filtered;
      node->max_row_count = std::max(node->max_row_count, child.max_row_count);
    }
    deduplicate_right_keys(*node);
    if (consumer_counts[index] > 1) {
      add_exchange(node, {});
      node->stage->is_shared = true;
    }
  }
  return std::make_shared<Stage>(Stage{.root = std::move(nodes.back()), .is_result = true});
}

void add_parent_node(NodeHandle& node, decltype(QueryNode::operation) operation,
                     std::vector<Type> types) {
  NodeHandle parent = make_derived_node(*node, std::move(operation), std::move(types));
  parent->inputs.push_back(std::move(node));
  node = std::move(parent);
}

void add_exchange(NodeHandle& node, ColumnIndexes partition_keys) {
  NodeHandle input = make_derived_node(*node, InputNode{}, node->types);
  input->correction = node->correction;
  input->stage = std::make_shared<Stage>(
      Stage{.root = std::move(node), .partition_keys = std::move(partition_keys)});
  node = std::move(input);
}

NodeHandle copy_input_node(const PlanNode& input) {
  NodeHandle copy = make_derived_node(input, InputNode{}, input.types);
  copy->stage = input.stage;
  return copy;
}

ScanPlan* find_scan_plan(PlanNode& node) {
  if (auto* table = std::get_if<TableNode>(&node.operation)) return &table->plan;
  auto* select = std::get_if<SelectNode>(&node.operation);
  return select != nullptr ? &select->plan : nullptr;
}

std::vector<Expression> rebind_columns(ScanPlan& plan) {
  std::vector<Expression> columns;
  for (Expression& projection : plan.projections) rebind_expression(projection, columns);
  for (Aggregate& aggregate : plan.aggregates) {
    if (aggregate.argument) rebind_expression(*aggregate.argument, columns);
    if (aggregate.filter) rebind_expression(*aggregate.filter, columns);
  }
  return columns;
}

ColumnBatch make_empty_batch(std::span<const Type> types) {
  ColumnBatch batch;
  for (const Type type : types) batch.columns.emplace_back(type);
  return batch;
}

Result<ColumnBatch> decode_rows(const SharedBytes& encoded, std::span<const Type> types) {
  ASSIGN_OR_RETURN(RunPointer run, decode_run(encoded.get_view()));
  ColumnBatch rows = make_batch({std::move(run)});
  if (!std::ranges::equal(rows.columns, types, [](const Column& column, Type type) {
        return get_physical_type(column.get_type()) == get_physical_type(type);
      })) {
    return make_error(ErrorCode::kCorruption, "a run does not have the columns of its stage");
  }
  return rows;
}

size_t choose_first_side(PlanNode& node) {
  if (node.first_side) return *node.first_side;
  const auto& join = std::get<JoinNode>(node.operation);
  const PlanNode& left = *node.inputs[0];
  const PlanNode& right = *node.inputs[1];
  bool is_left_first = left.get_cautious_row_count() < right.get_cautious_row_count();
  if (join.kind != JoinKind::kInner) {
    // The left input cannot be broadcast, so it goes first only to filter the right one.
    const bool can_filter =
        list_strict_keys(join).empty() ? can_bound_other_side(node, 0) : left.is_filtered;
    is_left_first =
        join.kind != JoinKind::kFull && can_filter && 2 * left.row_count < right.max_row_count;
  }
  return node.first_side.emplace(is_left_first ? 0 : 1);
}

}  // namespace nyala::client_internal
