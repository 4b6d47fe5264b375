// The subqueries and parameters of PlanTranslator.
#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/expression_trees.h"
#include "gateway/read/distributed/plan_translator.h"
#include "gateway/read/planner/plan_tree.h"

namespace nyala {
namespace {

/// Removes and returns the columns that a join has appended to the first `count`.
std::vector<Node*> take_columns(QueryRows& rows, size_t count) {
  std::vector<Node*> columns(rows.columns.begin() + static_cast<ptrdiff_t>(count),
                             rows.columns.end());
  rows.columns.resize(count);
  return columns;
}

/// Returns `condition` IS NOT TRUE. Requires PostgreSQL mode.
Node* make_not_true_test(Node* condition) {
  BooleanTest* test = makeNode(BooleanTest);
  test->arg = reinterpret_cast<Expr*>(condition);
  test->booltesttype = IS_NOT_TRUE;
  return reinterpret_cast<Node*>(test);
}

}  // namespace

QueryRows PlanTranslator::translate_correlated_plan(
    Plan* plan, const QueryRows& outer, std::span<const std::pair<int, Node*>> parameters,
    bool* is_aggregate_subquery) {
  const absl::Cleanup restore_scope =
      [this, outer_parameters = parameters_, outer_rows = builder_.exchange_outer_rows(&outer),
       outer_root = subquery_root_, was_aggregate = is_aggregate_subquery_]() mutable {
        parameters_ = std::move(outer_parameters);
        builder_.exchange_outer_rows(outer_rows);
        subquery_root_ = outer_root;
        is_aggregate_subquery_ = was_aggregate;
      };
  for (const auto& [id, value] : parameters) parameters_[id] = value;
  subquery_root_ = is_aggregate_subquery != nullptr ? plan : nullptr;
  is_aggregate_subquery_ = false;
  QueryRows rows = translate_node(plan);
  if (is_aggregate_subquery != nullptr) *is_aggregate_subquery = is_aggregate_subquery_;
  return rows;
}

QueryRows PlanTranslator::share_subplan(int plan_id) {
  if (!shared_subplans_.contains(plan_id)) {
    // Its parameters would have to be the same for all of its readers.
    const absl::Cleanup restore_parameters = [this,
                                              outer = std::exchange(parameters_, {})]() mutable {
      parameters_ = std::move(outer);
    };
    QueryRows rows = translate_node(get_subplan(*statement_.statement, plan_id));
    shared_subplans_.emplace(plan_id, std::move(rows));
  }
  return builder_.share_rows(shared_subplans_.at(plan_id));
}

const SubPlan* PlanTranslator::find_init_plan(int parameter_id) {
  const SubPlan* result = nullptr;
  pg_call([&] {
    visit_statement_nodes(*statement_.statement, [&](const Plan* node) {
      foreach_node(SubPlan, subquery, node->initPlan) {
        if (list_member_int(subquery->setParam, parameter_id)) result = subquery;
      }
    });
  });
  return result;
}

bool PlanTranslator::is_independent(const SubPlan& subquery) {
  // A WITH query must run only once, because a second run can return other rows.
  const Plan* plan = get_subplan(*statement_.statement, subquery.plan_id);
  for (int id = -1; (id = bms_next_member(plan->extParam, id)) >= 0;) {
    const SubPlan* source = find_init_plan(id);
    if (source == nullptr || source->subLinkType == CTE_SUBLINK || !is_independent(*source)) {
      return false;
    }
  }
  bool has_with_query = false;
  pg_call([&] {
    visit_nodes(const_cast<Plan*>(plan),
                [&](const Plan* node) { has_with_query |= IsA(node, CteScan); });
  });
  return !has_with_query;
}

bool PlanTranslator::needs_subquery_join(const Node* expression) {
  const auto is_candidate = [](const Node* node) { return IsA(node, SubPlan) || IsA(node, Param); };
  return std::ranges::any_of(find_nodes(expression, is_candidate), [&](Node* node) {
    if (IsA(node, SubPlan)) return true;
    const Param& parameter = *castNode(Param, node);
    const SubPlan* source =
        parameter.paramkind == PARAM_EXEC ? find_init_plan(parameter.paramid) : nullptr;
    return source != nullptr && !is_independent(*source);
  });
}

Node* PlanTranslator::bind_case(const CaseExpr& selection, NodeInputs inputs) {
  std::vector<std::pair<Node*, Node*>> branches;
  foreach_node(CaseWhen, branch, selection.args) {
    Node* condition = bind_expression(branch->expr, inputs);
    inputs.guards.emplace_back(condition, true);
    branches.emplace_back(condition, bind_expression(branch->result, inputs));
    inputs.guards.back().second = false;
  }
  Node* value = bind_expression(selection.defresult, inputs);
  for (const auto& [condition, result] : branches | std::views::reverse) {
    value = make_conditional(condition, result, value);
    castNode(CaseExpr, value)->casetype = selection.casetype;
    castNode(CaseExpr, value)->casecollid = selection.casecollid;
  }
  return value;
}

Node* PlanTranslator::bind_parameter(Param& parameter, const NodeInputs& inputs) {
  if (const auto value = parameters_.find(parameter.paramid); value != parameters_.end()) {
    return value->second;
  }
  const SubPlan* subquery = find_init_plan(parameter.paramid);
  require_support(subquery != nullptr && (subquery->subLinkType == EXPR_SUBLINK ||
                                          subquery->subLinkType == EXISTS_SUBLINK));
  if (!is_independent(*subquery)) return join_subquery(*subquery, inputs);
  const auto translate_subquery = [&] {
    TranslatedQuery query = translate_plan(
        statement_, get_subplan(*statement_.statement, subquery->plan_id), /*needs_order=*/false);
    if (subquery->subLinkType == EXISTS_SUBLINK) {
      require_support(query.conditions == NIL);
      const auto last_node = static_cast<NodeIndex>(query.plan.nodes.size() - 1);
      query.plan.nodes.push_back({SortNode{.limit = 1}, {last_node}, 1});
    }
    return query;
  };
  if (statement_.source == nullptr) {
    translate_subquery();
  } else {
    statement_.source->run_subquery(*subquery, translate_subquery);
  }
  return reinterpret_cast<Node*>(&parameter);
}

Node* PlanTranslator::join_subquery(const SubPlan& subquery, const NodeInputs& inputs,
                                    std::optional<JoinKind> filter_kind) {
  const SubLinkType type = subquery.subLinkType;
  const bool is_scalar = type == EXPR_SUBLINK;
  require_support(inputs.rows != nullptr && (is_scalar || type == EXISTS_SUBLINK ||
                                             type == ANY_SUBLINK || type == ALL_SUBLINK));
  QueryRows& rows = *inputs.rows;
  std::vector<std::pair<int, Node*>> parameters;
  foreach_int(id, subquery.parParam) {
    Node* value = bind_expression(list_nth(subquery.args, foreach_current_index(id)), inputs);
    for (const auto& [condition, is_true] : inputs.guards | std::views::reverse) {
      Node* null = make_null_of(value);
      value = make_conditional(condition, is_true ? value : null, is_true ? null : value);
    }
    parameters.emplace_back(id, value);
  }
  bool is_aggregate_subquery = false;
  QueryRows result =
      subquery.setParam != NIL
          ? share_subplan(subquery.plan_id)
          : translate_correlated_plan(get_subplan(*statement_.statement, subquery.plan_id), rows,
                                      parameters, is_scalar ? &is_aggregate_subquery : nullptr);

  std::vector<JoinCondition> conditions;
  if (subquery.testexpr != nullptr) {
    foreach_int(id, subquery.paramIds) parameters_[id] = result.columns[foreach_current_index(id)];
    Node* test = bind_expression(subquery.testexpr, inputs);
    foreach_int(id, subquery.paramIds) parameters_.erase(id);
    if (type == ALL_SUBLINK) {
      require_support(filter_kind == JoinKind::kAnti);
      test = pg_call([&] { return make_not_true_test(test); });
    }
    const bool is_null_false = filter_kind || subquery.unknownEqFalse;
    foreach_ptr(Node, conjunct,
                pg_call([&] { return make_ands_implicit(reinterpret_cast<Expr*>(test)); })) {
      conditions.push_back({conjunct, is_null_false ? NullComparison::kNullIsDistinct
                                                    : NullComparison::kNullIsUnknown});
    }
  }
  JoinKind kind = filter_kind.value_or(JoinKind::kMark);
  if (is_scalar) {
    kind = is_aggregate_subquery ? JoinKind::kLeft : JoinKind::kSingle;
    result.columns.resize(1);
  }
  const size_t column_count = rows.columns.size();
  rows = builder_.join_rows(std::move(rows), std::move(result), kind, std::move(conditions),
                            is_aggregate_subquery);
  return filter_kind ? nullptr : take_columns(rows, column_count).front();
}

bool PlanTranslator::apply_subquery_condition(const Node* condition, const NodeInputs& inputs) {
  const bool is_negated = is_notclause(condition);
  if (is_negated) condition = reinterpret_cast<const Node*>(get_notclausearg(condition));
  if (!IsA(condition, SubPlan)) return false;
  const auto& subquery = *reinterpret_cast<const SubPlan*>(condition);
  const SubLinkType type = subquery.subLinkType;
  const bool is_two_valued =
      type == EXISTS_SUBLINK || (type == ANY_SUBLINK && subquery.unknownEqFalse);
  if (!is_two_valued && (is_negated || (type != ANY_SUBLINK && type != ALL_SUBLINK))) return false;
  join_subquery(subquery, inputs,
                is_negated || type == ALL_SUBLINK ? JoinKind::kAnti : JoinKind::kSemi);
  return true;
}

}  // namespace nyala
