// The aggregations, set operations, windows and limits of PlanTranslator.
#include <ranges>

#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/expression_trees.h"
#include "gateway/read/distributed/plan_translator.h"

namespace nyala {
namespace {

using Order = std::optional<std::vector<OrderKey>>;

void require_native_equalities(const Oid* operator_ids, int count) {
  for (const Oid id : std::span(operator_ids, count)) {
    require_support(get_builtin_operator_name(id) == "=");
  }
}

/// Returns the order of the groups of an input that has `order`. `results` replace `keys`.
Order derive_group_order(const Order& order, std::span<Node* const> keys,
                         std::span<Node* const> results) {
  if (!order) return std::nullopt;
  std::vector<OrderKey> derived;
  for (OrderKey key : *order) {
    if (derived.size() == keys.size()) break;
    const auto match = std::ranges::find_if(
        keys, [&](const Node* node) { return are_nodes_equal(node, key.expression); });
    if (match == keys.end()) return std::nullopt;
    key.expression = results[match - keys.begin()];
    derived.push_back(key);
  }
  return derived;
}

Node* make_integer_constant(Oid type, int64_t value) {
  return pg_call([&] {
    return reinterpret_cast<Node*>(
        makeConst(type, -1, InvalidOid, get_typlen(type), Int64GetDatum(value), false, true));
  });
}

/// Returns the value of GROUPING(...) for the rows whose set has the index `set_index`.
Node* make_grouping_value(const GroupingFunc& call, Node* set_index, const Aggregation& aggregation,
                          std::span<const AttrNumber> key_columns) {
  Node* value = nullptr;
  for (const auto [index, set] : std::views::enumerate(aggregation.grouping_sets)) {
    int64_t bits = 0;
    foreach_int(column, call.cols) {
      bits = bits << 1 |
             std::ranges::none_of(set, [&](size_t key) { return key_columns[key] == column; });
    }
    Node* constant = make_integer_constant(INT4OID, bits);
    value = value == nullptr
                ? constant
                : make_conditional(make_equality(set_index, make_integer_constant(INT8OID, index)),
                                   constant, value);
  }
  return value != nullptr ? value : make_integer_constant(INT4OID, 0);
}

std::vector<Node*> find_output_nodes(const Plan& plan, NodePredicate is_match) {
  std::vector<Node*> nodes = find_nodes(plan.targetlist, is_match);
  nodes.append_range(find_nodes(plan.qual, is_match));
  return nodes;
}

/// True if the result can change with the order of the rows that the window's keys do not order.
bool depends_on_peer_order(const WindowFunc& call, const WindowFrame& frame) {
  if (call.winagg)
    return frame.unit == FrameUnit::kRows && (frame.start_offset || frame.end_offset);
  const std::string_view name = get_builtin_function_name(call.winfnoid);
  return name != "rank" && name != "dense_rank" && name != "percent_rank" && name != "cume_dist";
}

}  // namespace

QueryRows PlanTranslator::translate_grouping(Plan* plan, std::span<const AttrNumber> key_columns,
                                             Aggregation aggregation, bool keeps_order) {
  const bool may_lack_groups = subquery_root_ == plan && plan->qual == NIL;
  QueryRows input = translate_node(plan->lefttree);
  const NodeInputs input_columns{.columns = input.columns, .rows = &input};
  std::vector<AttrNumber> output_columns(key_columns.begin(), key_columns.end());
  for (const AttrNumber column : key_columns) aggregation.keys.push_back(input.columns[column - 1]);
  std::vector<Node*> calls;
  std::vector<Node*> grouping_calls;
  for (Node* node : find_output_nodes(*plan, [](const Node* node) {
         return IsA(node, Var) || IsA(node, Aggref) || IsA(node, GroupingFunc);
       })) {
    if (!IsA(node, Var)) {
      (IsA(node, Aggref) ? calls : grouping_calls).push_back(node);
    } else if (const AttrNumber column = castNode(Var, node)->varattno;
               !std::ranges::contains(output_columns, column)) {
      output_columns.push_back(column);
      aggregation.dependent_values.push_back(input.columns[column - 1]);
    }
  }
  // For a semi join, the planner groups by expressions and outputs their arguments from any one
  // row.
  require_support(
      aggregation.dependent_values.empty() || !calls.empty() ||
      std::ranges::all_of(key_columns, [&](AttrNumber column) {
        return IsA(list_nth_node(TargetEntry, plan->lefttree->targetlist, column - 1)->expr, Var);
      }));
  for (const Node* call : calls) aggregation.calls.push_back(bind_expression(call, input_columns));
  const Order input_order = input.order;
  QueryRows rows = builder_.aggregate_rows(std::move(input), aggregation);
  if (keeps_order) rows.order = derive_group_order(input_order, aggregation.keys, rows.columns);

  NodeInputs inputs{.columns = std::vector<Node*>(input_columns.columns.size()), .rows = &rows};
  auto next_column = rows.columns.begin();
  for (const AttrNumber column : output_columns) inputs.columns[column - 1] = *next_column++;
  for (const Node* call : calls) inputs.calls.emplace(call, *next_column++);
  for (Node* call : grouping_calls) {
    inputs.calls.emplace(call, make_grouping_value(*castNode(GroupingFunc, call),
                                                   rows.columns.back(), aggregation, key_columns));
  }
  const NodeIndex groups_node = rows.node;
  const bool lacks_groups = !aggregation.is_grouped && !rows.correlated_conditions.empty();
  apply_outputs(*plan, inputs);
  if (lacks_groups) {
    require_support(may_lack_groups && rows.node == groups_node);
    is_aggregate_subquery_ = true;
  }
  return rows;
}

QueryRows PlanTranslator::translate_aggregate(Agg& aggregate) {
  require_support(aggregate.aggsplit == AGGSPLIT_SIMPLE);
  std::vector<AttrNumber> key_columns;
  Aggregation aggregation{.is_grouped = aggregate.aggstrategy != AGG_PLAIN};
  const auto add_keys = [&](const Agg& phase, int count) {
    require_native_equalities(phase.grpOperators, count);
    std::vector<size_t> set;
    for (const AttrNumber column : std::span(phase.grpColIdx, count)) {
      set.push_back(std::ranges::find(key_columns, column) - key_columns.begin());
      if (set.back() == key_columns.size()) key_columns.push_back(column);
    }
    if (aggregate.groupingSets != NIL) aggregation.grouping_sets.push_back(std::move(set));
  };
  const auto add_phase = [&](const Agg& phase) {
    if (phase.groupingSets == NIL || phase.aggstrategy == AGG_HASHED ||
        phase.aggstrategy == AGG_MIXED) {
      return add_keys(phase, phase.numCols);
    }
    foreach_ptr(List, set, phase.groupingSets) add_keys(phase, list_length(set));
  };
  add_phase(aggregate);
  foreach_node(Agg, phase, aggregate.chain) add_phase(*phase);
  return translate_grouping(&aggregate.plan, key_columns, std::move(aggregation),
                            aggregate.aggstrategy == AGG_SORTED && aggregate.chain == NIL);
}

QueryRows PlanTranslator::translate_unique(Unique& unique) {
  require_native_equalities(unique.uniqOperators, unique.numCols);
  const std::span<const AttrNumber> key_columns(unique.uniqColIdx, unique.numCols);
  if (std::ranges::all_of(find_variables(unique.plan.targetlist), [&](const Var* column) {
        return std::ranges::contains(key_columns, column->varattno);
      })) {
    return translate_grouping(&unique.plan, key_columns, {}, /*keeps_order=*/true);
  }
  QueryRows rows = translate_node(unique.plan.lefttree);
  std::vector<Node*> keys;
  for (const AttrNumber column : key_columns) keys.push_back(rows.columns[column - 1]);
  builder_.limit_rows(rows, 0, 1, std::move(keys));
  return rows;
}

QueryRows PlanTranslator::translate_set_operation(const SetOp& operation) {
  require_support(operation.cmd == SETOPCMD_INTERSECT || operation.cmd == SETOPCMD_EXCEPT);
  require_native_equalities(operation.cmpOperators, operation.numCols);
  QueryRows left = translate_node(operation.plan.lefttree);
  QueryRows right = translate_node(operation.plan.righttree);
  require_support(operation.numCols == std::ssize(left.columns));
  std::vector<JoinCondition> conditions;
  for (int index = 0; index < operation.numCols; ++index) {
    const int column = operation.cmpColIdx[index] - 1;
    conditions.push_back({make_operator_call(operation.cmpOperators[index], left.columns[column],
                                             right.columns[column], operation.cmpCollations[index]),
                          NullComparison::kNullIsEqual});
  }
  const Aggregation distinct{.keys = left.columns};
  const Order order = left.order;
  const JoinKind kind = operation.cmd == SETOPCMD_INTERSECT ? JoinKind::kSemi : JoinKind::kAnti;
  QueryRows rows = builder_.aggregate_rows(
      builder_.join_rows(std::move(left), std::move(right), kind, std::move(conditions)), distinct);
  if (operation.strategy == SETOP_SORTED) {
    rows.order = derive_group_order(order, distinct.keys, rows.columns);
  }
  return rows;
}

std::optional<int64_t> PlanTranslator::compute_row_count(const Node* expression) {
  if (expression == nullptr) return std::nullopt;
  const auto [type, datum] = builder_.compute_constant(bind_expression(expression, {}));
  require_support(type == INT2OID || type == INT4OID || type == INT8OID);
  if (datum.isnull) return std::nullopt;
  const int64_t count = type == INT8OID ? DatumGetInt64(datum.value) : DatumGetInt32(datum.value);
  // The fallback raises the error.
  require_support(count >= 0);
  return count;
}

WindowFrame PlanTranslator::translate_frame(const WindowAgg& window,
                                            std::span<const OrderKey> order) {
  const auto has_option = [&](int option) { return (window.frameOptions & option) != 0; };
  require_support(!has_option(FRAMEOPTION_EXCLUSION));
  WindowFrame frame{.unit = has_option(FRAMEOPTION_ROWS) ? FrameUnit::kRows : FrameUnit::kGroups};
  if (has_option(FRAMEOPTION_RANGE) &&
      has_option(FRAMEOPTION_START_OFFSET | FRAMEOPTION_END_OFFSET)) {
    require_support(order.size() == 1);
    const Oid type = pg_call([&] { return exprType(order[0].expression); });
    require_support(type == INT2OID || type == INT4OID || type == INT8OID);
    frame.unit = FrameUnit::kRange;
  }
  const auto translate_bound = [&](const Node* offset, bool is_unbounded,
                                   bool is_preceding) -> std::optional<int64_t> {
    if (is_unbounded) return std::nullopt;
    if (offset == nullptr) return 0;
    const std::optional<int64_t> count = compute_row_count(offset);
    if (!count) throw UnsupportedExpression{};
    return is_preceding ? -*count : *count;
  };
  frame.start_offset =
      translate_bound(window.startOffset, has_option(FRAMEOPTION_START_UNBOUNDED_PRECEDING),
                      has_option(FRAMEOPTION_START_OFFSET_PRECEDING));
  frame.end_offset =
      translate_bound(window.endOffset, has_option(FRAMEOPTION_END_UNBOUNDED_FOLLOWING),
                      has_option(FRAMEOPTION_END_OFFSET_PRECEDING));
  return frame;
}

QueryRows PlanTranslator::translate_window(const WindowAgg& window) {
  const Plan& plan = window.plan;
  require_native_equalities(window.partOperators, window.partNumCols);
  QueryRows rows = translate_node(plan.lefttree);
  NodeInputs inputs{.columns = rows.columns, .rows = &rows};
  WindowDefinition definition;
  for (const AttrNumber column : std::span(window.partColIdx, window.partNumCols)) {
    definition.partition_keys.push_back(rows.columns[column - 1]);
  }
  // The node has only equality operators. The directions are those by which its input is sorted,
  // which omits the keys that are constant within a partition.
  if (!rows.order) require_support(window.ordNumCols == 0);
  for (const AttrNumber column : std::span(window.ordColIdx, window.ordNumCols)) {
    const Node* expression = rows.columns[column - 1];
    const auto key = std::ranges::find_if(*rows.order, [&](const OrderKey& candidate) {
      return are_nodes_equal(candidate.expression, expression);
    });
    require_support(key != rows.order->end());
    // PostgreSQL may have sorted by an equivalent column, whose direction is then the window's.
    require_support(std::all_of(rows.order->begin(), key, [&](const OrderKey& earlier) {
      const auto is_same = std::bind_front(are_nodes_equal, earlier.expression);
      return std::ranges::any_of(definition.partition_keys, is_same) ||
             std::ranges::any_of(definition.order, is_same, &OrderKey::expression);
    }));
    definition.order.push_back(*key);
  }
  definition.frame = translate_frame(window, definition.order);

  const std::vector<Node*> calls =
      find_output_nodes(plan, [](const Node* node) { return IsA(node, WindowFunc); });
  std::vector<Node*> bound_calls;
  bound_calls.reserve(calls.size());
  for (const Node* call : calls) {
    WindowFunc copy = *reinterpret_cast<const WindowFunc*>(call);
    copy.runCondition = NIL;
    bound_calls.push_back(bind_expression(&copy, inputs));
  }
  if (std::ranges::any_of(calls, [&](Node* call) {
        return depends_on_peer_order(*castNode(WindowFunc, call), definition.frame);
      })) {
    builder_.add_ordered_window_functions(rows, definition, bound_calls);
  } else {
    builder_.add_window_functions(rows, definition, bound_calls);
  }
  for (const auto [call, result] :
       std::views::zip(calls, rows.columns | std::views::drop(inputs.columns.size()))) {
    inputs.calls.emplace(call, result);
  }
  apply_outputs(plan, inputs);
  // The condition refers to the node's own outputs. That of a lower window is in the top's `qual`.
  if (window.topWindow) {
    apply_conditions(window.runCondition, {.columns = rows.columns, .rows = &rows},
                     /*allows_local=*/true);
  }
  return rows;
}

QueryRows PlanTranslator::translate_limit(const Limit& limit) {
  require_support(limit.limitOption == LIMIT_OPTION_COUNT);
  QueryRows rows = translate_node(limit.plan.lefttree);
  builder_.limit_rows(rows, compute_row_count(limit.limitOffset).value_or(0),
                      compute_row_count(limit.limitCount));
  return rows;
}

}  // namespace nyala
