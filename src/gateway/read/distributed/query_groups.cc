// The aggregations of QueryBuilder.
#include <ranges>

#include "exec/plan/plan_validation.h"
#include "exec/query/query_validation.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/expression_trees.h"
#include "gateway/read/distributed/query_builder.h"

namespace nyala {
namespace {

/// With fewer texts of one table among the keys, a second aggregation costs more than it saves.
/// See journal/design/plan-translation.md.
constexpr size_t kMinLateTextCount = 3;
/// From this ratio on, a subquery waits for the outer rows, and aggregates only for their keys.
constexpr double kMinRowsPerOuterRow = 8;

/// Returns the aggregate that combines the results of `kind` for parts of a group, if there is one.
std::optional<AggregateKind> find_combining_kind(AggregateKind kind) {
  if (kind == AggregateKind::kCountDistinct || kind == AggregateKind::kSquaredDeviation) return {};
  return kind == AggregateKind::kCount ? AggregateKind::kSum : kind;
}

bool has_combinable_aggregates(const ScanPlan& plan) {
  return std::ranges::all_of(plan.aggregates, [](const Aggregate& aggregate) {
    return find_combining_kind(aggregate.kind).has_value();
  });
}

/// Returns the aggregates that combine those of `plan`, which are the inputs from `first_index` on.
std::vector<Aggregate> make_combining_aggregates(const ScanPlan& plan, size_t first_index) {
  std::vector<Aggregate> aggregates;
  for (const Aggregate& aggregate : plan.aggregates) {
    aggregates.push_back(
        {find_combining_kind(aggregate.kind).value_or(aggregate.kind),
         make_input_reference(first_index + aggregates.size(), get_aggregate_type(aggregate))});
  }
  return aggregates;
}

/// Appends the aggregates of `groups` to the projections of its consumer, as those of `original`.
void add_aggregate_outputs(const ScanPlan& groups, const ScanPlan& original, ScanPlan& consumer) {
  for (const auto [index, aggregate] : std::views::enumerate(groups.aggregates)) {
    Expression value =
        make_input_reference(groups.projections.size() + index, get_aggregate_type(aggregate));
    // Only a count is combined by another kind.
    if (aggregate.kind != original.aggregates[index].kind) {
      value = make_node(ExpressionKind::kCoalesce, kBigintType,
                        cast_expression(std::move(value), kBigintType), make_bigint(0));
    }
    consumer.projections.push_back(std::move(value));
  }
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

NodeIndex QueryBuilder::add_late_keys(const QueryRows& rows, const ScanPlan& plan,
                                      const TableScan& scan,
                                      std::span<const std::optional<size_t>> scan_columns) {
  const std::vector<Type> scan_types = types_[scan.node];
  ScanPlan first{.aggregates = plan.aggregates, .is_aggregation = true};
  // An outer join may have made the table's columns NULL.
  JoinNode join{.kind = JoinKind::kLeft};
  for (size_t index = scan_types.size() - scan.key_count; index < scan_types.size(); ++index) {
    const auto variable = static_cast<AttrNumber>(scan.first_variable + index);
    join.keys.push_back(
        {static_cast<uint32_t>(first.projections.size()), static_cast<uint32_t>(index)});
    first.projections.push_back(
        make_input_reference(rows.variables.at(variable).value_index, scan_types[index]));
  }
  std::vector<size_t> first_indexes(plan.projections.size());
  for (const auto [index, key] : std::views::enumerate(plan.projections)) {
    if (!scan_columns[index]) first_indexes[index] = add_distinct_element(first.projections, key);
  }
  ScanPlan second{.aggregates = make_combining_aggregates(plan, first.projections.size()),
                  .is_aggregation = true};
  const NodeIndex groups = add_select(rows.node, std::move(first));
  std::vector<Type> types = types_[groups];
  ScanPlan outputs;
  for (const auto [index, key] : std::views::enumerate(plan.projections)) {
    const std::optional<size_t> column = scan_columns[index];
    second.projections.push_back(
        make_input_reference(column ? types.size() + *column : first_indexes[index], key.type));
    outputs.projections.push_back(make_input_reference(index, key.type));
  }
  add_aggregate_outputs(second, plan, outputs);

  types.append_range(scan_types);
  join.output_indexes.assign_range(std::views::iota(0U, static_cast<uint32_t>(types.size())));
  const NodeIndex table =
      add_node({plan_.nodes[scan.node].operation, {}, scan.row_count}, scan_types);
  const NodeIndex joined = add_node({std::move(join), {groups, table}}, std::move(types));
  return add_select(add_select(joined, std::move(second)), std::move(outputs));
}

NodeIndex QueryBuilder::add_aggregation(const QueryRows& rows, ScanPlan plan,
                                        std::span<Node* const> keys) {
  const double input_row_count = plan_.nodes[rows.node].estimated_row_count;
  for (const TableScan& scan : table_scans_) {
    const size_t column_count = types_[scan.node].size();
    const auto last_variable = static_cast<AttrNumber>(scan.first_variable + column_count - 1);
    if (!rows.variables.contains(last_variable) || scan.row_count >= input_row_count) continue;
    std::vector<std::optional<size_t>> scan_columns(plan.projections.size());
    size_t text_count = 0;
    for (const auto [key, value, column] : std::views::zip(keys, plan.projections, scan_columns)) {
      if (!IsA(key, Var) || value.kind != ExpressionKind::kColumn) continue;
      const int variable = castNode(Var, key)->varattno;
      if (variable < scan.first_variable || variable > last_variable) continue;
      column = variable - scan.first_variable;
      text_count += is_text(value.type) ? 1 : 0;
    }
    if (text_count >= kMinLateTextCount && has_combinable_aggregates(plan)) {
      return add_late_keys(rows, plan, scan, scan_columns);
    }
  }
  return add_select(rows.node, std::move(plan));
}

/// Returns a node with the outputs of `plan`, followed by the index of the set.
NodeIndex QueryBuilder::add_grouping_sets(const QueryRows& rows, const ScanPlan& plan,
                                          std::span<Node* const> keys,
                                          std::span<const std::vector<size_t>> sets) {
  const std::vector<Type> types = get_output_types(plan);
  NodeIndex input = rows.node;
  ScanPlan source = plan;
  if (has_combinable_aggregates(plan)) {
    input = add_aggregation(rows, plan, keys);
    source = make_identity_plan(std::span(types).first(keys.size()));
    source.aggregates = make_combining_aggregates(plan, keys.size());
  }
  QueryNode united{UnionNode{}};
  for (const std::vector<size_t>& set : sets) {
    ScanPlan groups{.aggregates = source.aggregates, .is_aggregation = true};
    ScanPlan outputs;
    for (size_t index = 0; index < source.projections.size(); ++index) {
      if (!std::ranges::contains(set, index)) {
        outputs.projections.push_back(make_constant(types[index], {}));
        continue;
      }
      outputs.projections.push_back(make_input_reference(groups.projections.size(), types[index]));
      groups.projections.push_back(source.projections[index]);
    }
    add_aggregate_outputs(groups, plan, outputs);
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
  const bool has_few_outer_rows =
      outer_rows_ != nullptr &&
      plan_.nodes[outer_rows_->node].estimated_row_count * kMinRowsPerOuterRow <
          plan_.nodes[rows.node].estimated_row_count;
  std::vector<Node*> partition_keys;
  if (!has_few_outer_rows) partition_keys = find_equated_variables(rows);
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
    result.node = add_aggregation(rows, std::move(plan), keys);
    return result;
  }
  result.node = add_grouping_sets(rows, plan, keys, aggregation.grouping_sets);
  const OutputColumn layout{.value_index = static_cast<uint32_t>(types_[result.node].size() - 1)};
  result.columns.push_back(
      add_variable(result, INT8OID, -1, InvalidOid, layout, /*is_computed=*/true));
  return result;
}

}  // namespace nyala
