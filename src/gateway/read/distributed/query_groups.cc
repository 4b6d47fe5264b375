// The aggregations of QueryBuilder.
#include <ranges>

#include "exec/plan/plan_validation.h"
#include "exec/query/query_validation.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/expression_trees.h"
#include "gateway/read/distributed/query_builder.h"

namespace nyala {
namespace {

/// Returns the aggregate that combines the results of `kind` for parts of a group, if there is one.
std::optional<AggregateKind> find_combining_kind(AggregateKind kind) {
  if (kind == AggregateKind::kCountDistinct || kind == AggregateKind::kSquaredDeviation) return {};
  return kind == AggregateKind::kCount ? AggregateKind::kSum : kind;
}

/// If each correlated condition equates an integer variable with an outer one, returns the former.
/// Grouping by those needs no join with the outer rows, whose keys still filter the scans.
std::vector<Node*> find_equated_variables(const QueryRows& rows) {
  const auto is_integer_variable = [](Node* node) {
    const Oid type = IsA(node, Var) ? castNode(Var, node)->vartype : InvalidOid;
    return type == INT2OID || type == INT4OID || type == INT8OID;
  };
  std::vector<Node*> variables;
  for (const JoinCondition& condition : rows.correlated_conditions) {
    if (!IsA(condition.expression, OpExpr)) return {};
    const OpExpr& call = *castNode(OpExpr, condition.expression);
    auto* inner = static_cast<Node*>(linitial(call.args));
    auto* outer = static_cast<Node*>(llast(call.args));
    if (!rows.has_variables_of(inner)) std::swap(inner, outer);
    if (!is_integer_variable(inner) || !is_integer_variable(outer) ||
        !rows.has_variables_of(inner) || get_builtin_operator_name(call.opno) != "=") {
      return {};
    }
    variables.push_back(inner);
  }
  return variables;
}

}  // namespace

Node* QueryBuilder::add_aggregate_variable(QueryRows& rows, const Aggref& call,
                                           const OutputColumn& layout) {
  // See translate_stored_variable.
  const bool is_stored =
      layout.function == AggregateFunction::kAverage
          ? call.aggtype == NUMERICOID && (layout.is_stored_text || layout.display_scale_index)
          : layout.is_stored_text && layout.function == AggregateFunction::kSum;
  return add_variable(rows, call.aggtype, -1, call.aggcollid, layout, /*is_computed=*/!is_stored);
}

/// Returns a node with the outputs of `plan`, followed by the index of the set. `sets` select among
/// the first `key_count` projections, and every set groups by the others.
NodeIndex QueryBuilder::add_grouping_sets(NodeIndex input, const ScanPlan& plan, size_t key_count,
                                          std::span<const std::vector<size_t>> sets) {
  const std::vector<Type> types = get_output_types(plan);
  ScanPlan source = plan;
  const bool can_combine = std::ranges::all_of(plan.aggregates, [](const Aggregate& aggregate) {
    return find_combining_kind(aggregate.kind).has_value();
  });
  if (can_combine) {
    input = add_select(input, plan);
    for (size_t index = 0; index < types.size(); ++index) {
      Expression column = make_input_reference(index, types[index]);
      if (index < plan.projections.size()) {
        source.projections[index] = std::move(column);
        continue;
      }
      Aggregate& aggregate = source.aggregates[index - plan.projections.size()];
      aggregate = {*find_combining_kind(aggregate.kind), std::move(column)};
    }
  }
  QueryNode united{UnionNode{}};
  for (const std::vector<size_t>& set : sets) {
    ScanPlan groups{.aggregates = source.aggregates, .is_aggregation = true};
    ScanPlan outputs;
    for (size_t index = 0; index < source.projections.size(); ++index) {
      if (index < key_count && !std::ranges::contains(set, index)) {
        outputs.projections.push_back(make_constant(types[index], {}));
        continue;
      }
      outputs.projections.push_back(make_input_reference(groups.projections.size(), types[index]));
      groups.projections.push_back(source.projections[index]);
    }
    for (size_t index = 0; index < groups.aggregates.size(); ++index) {
      Expression value = make_input_reference(groups.projections.size() + index,
                                              get_aggregate_type(groups.aggregates[index]));
      if (can_combine && plan.aggregates[index].kind == AggregateKind::kCount) {
        value = make_node(ExpressionKind::kCoalesce, kBigintType,
                          cast_expression(std::move(value), kBigintType), make_bigint(0));
      }
      outputs.projections.push_back(std::move(value));
    }
    outputs.projections.push_back(make_bigint(std::ssize(united.inputs)));
    united.inputs.push_back(add_select(add_select(input, std::move(groups)), std::move(outputs)));
  }
  std::vector<Type> united_types = types_[united.inputs[0]];
  return add_node(std::move(united), std::move(united_types));
}

QueryRows QueryBuilder::aggregate_rows(QueryRows rows, const Aggregation& aggregation) {
  require_support(rows.local_conditions.empty());
  std::vector<Node*> keys = aggregation.keys;
  std::vector<Node*> dependent_values = aggregation.dependent_values;
  std::vector<Node*> calls = aggregation.calls;
  std::vector<Node**> expressions;
  for (std::vector<Node*>* nodes : {&keys, &dependent_values, &calls}) {
    for (Node*& node : *nodes) expressions.push_back(&node);
  }
  std::vector<Node*> partition_keys = find_equated_variables(rows);
  if (partition_keys.empty() || !std::ranges::all_of(expressions, [&](Node** expression) {
        return rows.has_variables_of(*expression);
      })) {
    partition_keys = decorrelate_rows(rows, expressions);
  }
  const bool has_sets = !aggregation.grouping_sets.empty();
  require_support(!has_sets || (partition_keys.empty() && dependent_values.empty()));
  keys.append_range(partition_keys);

  ScanPlan plan{.is_aggregation = true};
  for (Node* key : keys) {
    require_bytewise_equality(pg_call([&] { return exprCollation(key); }));
    plan.projections.push_back(translate_key(rows, key, /*needs_order=*/false));
  }
  if (keys.empty() && aggregation.is_grouped && !has_sets) {
    plan.projections.push_back(make_boolean(true));
  }
  QueryRows result;
  // A minimum is one of the group's values, and one of their scales.
  const auto add_representative = [&](Node* expression, std::optional<uint32_t> key_index) {
    const PhysicalValue value = translate_value(rows, expression);
    const auto& [number, display_scale] = value.operand;
    const bool is_key = key_index && number == plan.projections[*key_index];
    const bool is_exact_key = is_key && !is_float(number.type);
    // The minimum would not be NULL in the sets that lack the key.
    require_support(is_exact_key || !has_sets);
    OutputColumn layout{.value_index =
                            is_exact_key ? *key_index
                                         : add_plan_aggregate(plan, {AggregateKind::kMin, number})};
    if (display_scale) {
      layout.display_scale_index = add_plan_aggregate(plan, {AggregateKind::kMin, display_scale});
    }
    return add_variable(result, expression, value, layout);
  };
  std::vector<Node*> key_variables;
  for (Node* key : keys) key_variables.push_back(add_representative(key, key_variables.size()));
  result.columns.assign_range(key_variables | std::views::take(aggregation.keys.size()));
  for (Node* value : dependent_values) result.columns.push_back(add_representative(value, {}));
  for (Node* call : calls) {
    OutputColumn layout;
    call_translator(rows, types_[rows.node], call, [&](auto& translator, Node* node) {
      layout = add_aggregate(plan, translator, *castNode(Aggref, node));
    });
    require_support(layout.function != AggregateFunction::kPercentile);
    result.columns.push_back(add_aggregate_variable(result, *castNode(Aggref, call), layout));
  }
  require_support(validate_scan_plan(plan).has_value());

  for (JoinCondition condition : rows.correlated_conditions) {
    condition.expression = replace_nodes(
        condition.expression, [](const Node* node) { return IsA(node, Var); },
        [&](Node* variable) {
          const auto key = std::ranges::find_if(
              keys, [&](const Node* node) { return are_nodes_equal(node, variable); });
          return key != keys.end() ? key_variables[key - keys.begin()] : variable;
        });
    result.correlated_conditions.push_back(condition);
  }
  if (!has_sets) {
    result.node = add_select(rows.node, std::move(plan));
    return result;
  }
  result.node = add_grouping_sets(rows.node, plan, keys.size(), aggregation.grouping_sets);
  const OutputColumn layout{.value_index = static_cast<uint32_t>(types_[result.node].size() - 1)};
  result.columns.push_back(
      add_variable(result, INT8OID, -1, InvalidOid, layout, /*is_computed=*/true));
  return result;
}

}  // namespace nyala
