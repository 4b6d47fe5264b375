// The expressions, scans and joins of PlanTranslator.
#include "gateway/read/distributed/plan_translator.h"

#include <ranges>

#include "gateway/catalog/relation_table.h"
#include "gateway/context/settings.h"
#include "gateway/postgres/default_arguments.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/expression_trees.h"
#include "gateway/read/distributed/query_node.h"
#include "gateway/read/executor/aggregate_node.h"
#include "gateway/read/executor/read_ahead.h"
#include "gateway/read/executor/rewind_node.h"
#include "gateway/read/executor/row_scan_node.h"
#include "gateway/read/planner/repeated_subqueries.h"

extern "C" {
#include <optimizer/clauses.h>
#include <parser/parsetree.h>
}

namespace nyala {
namespace {

struct JoinShape {
  JoinKind kind = JoinKind::kInner;
  /// PostgreSQL's inner input is the left one.
  bool is_swapped = false;
};

JoinShape get_join_shape(JoinType type) {
  switch (type) {
    case JOIN_INNER:
      return {JoinKind::kInner};
    case JOIN_LEFT:
    case JOIN_RIGHT:
      return {JoinKind::kLeft, type == JOIN_RIGHT};
    case JOIN_FULL:
      return {JoinKind::kFull};
    case JOIN_SEMI:
    case JOIN_RIGHT_SEMI:
      return {JoinKind::kSemi, type == JOIN_RIGHT_SEMI};
    case JOIN_ANTI:
    case JOIN_RIGHT_ANTI:
      return {JoinKind::kAnti, type == JOIN_RIGHT_ANTI};
    default:
      throw UnsupportedExpression{};
  }
}

List* get_key_conditions(Join& join) {
  if (IsA(&join, HashJoin)) return castNode(HashJoin, &join)->hashclauses;
  return IsA(&join, MergeJoin) ? castNode(MergeJoin, &join)->mergeclauses : NIL;
}

bool is_executor_parameter(const Node* node) {
  return IsA(node, Param) && reinterpret_cast<const Param*>(node)->paramkind == PARAM_EXEC;
}

bool is_subquery_or_parameter(const Node* node) {
  return IsA(node, SubPlan) || is_executor_parameter(node);
}

/// The translation repeats or drops expressions. A volatile call gets here if the planner has
/// inlined a SQL function that is declared STABLE.
void require_stable_expression(const void* expression) {
  require_support(
      !pg_call([&] { return may_call_volatile_function(const_cast<void*>(expression)); }));
}

QueryTable describe_table(uint32_t index, Oid relation_id) {
  const OpenRelation relation(relation_id, NoLock);
  QueryTable table{.index = index,
                   .row_count = get_row_count_estimate(relation.get_relation()),
                   .allows_scan_cache = get_settings().allows_scan_cache};
  const std::shared_ptr<const RelationTable> stored = get_relation_table(relation.get_relation());
  for (const ColumnId id : stored->schema.key_columns) {
    table.key_columns.push_back(make_column_reference(*stored->schema.find_column(id)));
  }
  return table;
}

QueryBuilder::ValueEvaluator make_evaluator(TranslationSource* source) {
  if (source == nullptr) return {};
  return std::bind_front(&TranslationSource::evaluate_value, source);
}

}  // namespace

PlanTranslator::PlanTranslator(StatementTranslation& statement)
    : statement_(statement), builder_(make_evaluator(statement.source)) {}

TranslatedQuery translate_plan(StatementTranslation& statement, Plan* plan, bool needs_order) {
  return PlanTranslator(statement).translate_query(plan, needs_order);
}

TranslatedQuery PlanTranslator::translate_query(Plan* plan, bool needs_order) && {
  QueryRows rows = translate_node(plan);
  return {std::move(builder_).finish_query(std::move(rows), needs_order),
          std::move(relation_indexes_)};
}

Node* PlanTranslator::bind_expression(const void* expression, const NodeInputs& inputs) {
  require_stable_expression(expression);
  const auto is_input = [&](const Node* node) {
    return IsA(node, Var) || is_subquery_or_parameter(node) || inputs.calls.contains(node) ||
           (IsA(node, CaseExpr) && reinterpret_cast<const CaseExpr*>(node)->arg == nullptr &&
            contain_subplans(const_cast<Node*>(node)));
  };
  return replace_nodes(expression, is_input, [&](Node* node) {
    if (IsA(node, CaseExpr)) return bind_case(*castNode(CaseExpr, node), inputs);
    if (IsA(node, Param)) return bind_parameter(*castNode(Param, node), inputs);
    if (IsA(node, SubPlan)) return join_subquery(*castNode(SubPlan, node), inputs);
    if (inputs.calls.contains(node)) return inputs.calls.at(node);
    const Var& column = *castNode(Var, node);
    const std::vector<Node*>& columns =
        column.varno == INNER_VAR ? inputs.inner_columns : inputs.columns;
    require_support(column.varattno > 0 && column.varattno <= std::ssize(columns) &&
                    columns[column.varattno - 1] != nullptr);
    return columns[column.varattno - 1];
  });
}

void PlanTranslator::apply_conditions(const List* conditions, const NodeInputs& inputs,
                                      bool allows_local) {
  foreach_ptr(Node, condition, conditions) {
    if (apply_subquery_condition(condition, inputs)) continue;
    builder_.filter_rows(*inputs.rows, bind_expression(condition, inputs), allows_local);
  }
}

void PlanTranslator::apply_outputs(const Plan& plan, const NodeInputs& inputs) {
  apply_conditions(plan.qual, inputs, /*allows_local=*/true);
  std::vector<Node*> columns;
  foreach_node(TargetEntry, output, plan.targetlist) {
    columns.push_back(bind_expression(output->expr, inputs));
  }
  inputs.rows->columns = std::move(columns);
}

QueryRows PlanTranslator::finish_node(const Plan& plan, QueryRows rows) {
  apply_outputs(plan, {.columns = rows.columns, .rows = &rows});
  return rows;
}

QueryRows PlanTranslator::translate_node(Plan* plan) {
  require_support(!statement_.unsupported_nodes.contains(plan));
  pg_call([] {
    check_stack_depth();
    CHECK_FOR_INTERRUPTS();
  });
  try {
    QueryRows rows = dispatch_node(plan);
    // The estimate of a correlated plan is for one outer row.
    if (rows.correlated_conditions.empty()) builder_.set_row_estimate(rows, plan->plan_rows);
    statement_.translated_nodes.insert(plan);
    return rows;
  } catch (const UnsupportedExpression&) {
    statement_.unsupported_nodes.insert(plan);
    throw;
  }
}

QueryRows PlanTranslator::dispatch_node(Plan* plan) {
  const auto translate_equivalent = [&](Plan* child) {
    if (subquery_root_ == plan) subquery_root_ = child;
    return translate_node(child);
  };
  switch (nodeTag(plan)) {
    case T_CustomScan: {
      const CustomScan& scan = *castNode(CustomScan, plan);
      if (scan.methods == &kRowScanMethods) return translate_table_scan(scan);
      if (scan.methods == &kAggregateScanMethods) {
        return translate_equivalent(static_cast<Plan*>(linitial(scan.custom_plans)));
      }
      require_support(scan.methods == &kQueryMethods || scan.methods == &kRewindMethods ||
                      scan.methods == &kReadAheadMethods);
      return translate_equivalent(plan->lefttree);
    }
    case T_Hash:
    case T_Material:
    case T_Memoize:
      return translate_equivalent(plan->lefttree);
    case T_SubqueryScan:
      return finish_node(*plan, translate_node(castNode(SubqueryScan, plan)->subplan));
    case T_CteScan:
      return finish_node(*plan, share_subplan(castNode(CteScan, plan)->ctePlanId));
    case T_ValuesScan:
      return translate_values(*castNode(ValuesScan, plan));
    case T_FunctionScan:
      return translate_function_scan(*castNode(FunctionScan, plan));
    case T_Result:
      return translate_result(*reinterpret_cast<::Result*>(plan));
    case T_HashJoin:
    case T_MergeJoin:
    case T_NestLoop:
      return translate_join(*reinterpret_cast<Join*>(plan));
    case T_Append:
      require_support(castNode(Append, plan)->part_prune_index < 0);
      return translate_union(*plan, castNode(Append, plan)->appendplans);
    case T_MergeAppend: {
      const MergeAppend& merge = *castNode(MergeAppend, plan);
      require_support(merge.part_prune_index < 0);
      QueryRows rows = translate_union(*plan, merge.mergeplans);
      rows.order = list_order_keys(merge, rows.columns);
      return rows;
    }
    case T_IncrementalSort:
    case T_Sort: {
      QueryRows rows = translate_node(plan->lefttree);
      const Sort& sort = *reinterpret_cast<Sort*>(plan);
      // The servers compute a subquery once, so they need no keys that only break its ties.
      rows.order.emplace(list_order_keys(sort, rows.columns)).resize(pg_call([&] {
        return count_original_keys(sort);
      }));
      rows.is_sorted = false;
      return rows;
    }
    case T_Agg:
      return translate_aggregate(*castNode(Agg, plan));
    case T_Group: {
      const Group& group = *castNode(Group, plan);
      return translate_grouping(plan, {group.grpColIdx, static_cast<size_t>(group.numCols)}, {},
                                /*keeps_order=*/true);
    }
    case T_Unique:
      return translate_unique(*castNode(Unique, plan));
    case T_SetOp:
      return translate_set_operation(*castNode(SetOp, plan));
    case T_WindowAgg:
      return translate_window(*castNode(WindowAgg, plan));
    case T_Limit:
      return translate_limit(*castNode(Limit, plan));
    default:
      throw UnsupportedExpression{};
  }
}

QueryRows PlanTranslator::translate_table_scan(const CustomScan& scan) {
  const Plan& plan = scan.scan.plan;
  const bool has_hidden_rows = unpack_description(scan).has_security_order;
  // The row counts of the stages would reveal facts about those.
  require_support(plan.qual == NIL || !has_hidden_rows);
  List* const conditions = lsecond_node(List, scan.custom_exprs);
  std::vector<Var*> columns = find_variables(conditions);
  columns.append_range(find_variables(plan.targetlist));
  std::ranges::sort(columns, {}, &Var::varattno);
  columns.erase(std::ranges::unique(columns, {}, &Var::varattno).begin(), columns.end());

  const auto get_relation_id = [&](Index index) {
    return rt_fetch(index, statement_.statement->rtable)->relid;
  };
  const Oid relation_id = get_relation_id(scan.scan.scanrelid);
  const size_t table_index = std::ranges::find(relation_indexes_, relation_id, get_relation_id) -
                             relation_indexes_.begin();
  if (table_index == relation_indexes_.size()) relation_indexes_.push_back(scan.scan.scanrelid);
  QueryTable table = describe_table(table_index, relation_id);
  table.has_hidden_rows = has_hidden_rows;
  QueryRows rows = builder_.scan_table(table, columns);

  NodeInputs inputs{.rows = &rows};
  for (const auto [column, variable] : std::views::zip(columns, rows.columns)) {
    inputs.columns.resize(column->varattno);
    inputs.columns.back() = variable;
  }
  apply_conditions(conditions, inputs, /*allows_local=*/false);
  apply_outputs({.targetlist = plan.targetlist}, inputs);
  return rows;
}

QueryRows PlanTranslator::translate_values(const ValuesScan& scan) {
  std::vector<Node*> columns;
  foreach_ptr(Node, value, linitial_node(List, scan.values_lists)) {
    // The rows can have different type modifiers.
    columns.push_back(pg_call([&] {
      return reinterpret_cast<Node*>(makeNullConst(exprType(value), -1, exprCollation(value)));
    }));
  }
  require_stable_expression(scan.values_lists);
  require_support(find_nodes(scan.values_lists, is_subquery_or_parameter).empty());
  std::vector<NullableDatum> values;
  foreach_node(List, row, statement_.source != nullptr ? scan.values_lists : NIL) {
    foreach_ptr(Node, value, row) values.push_back(statement_.source->evaluate_value(value));
  }
  const size_t row_count = statement_.source != nullptr ? list_length(scan.values_lists) : 0;
  return finish_node(scan.scan.plan, builder_.add_values(columns, values, row_count));
}

QueryRows PlanTranslator::translate_function_scan(const FunctionScan& scan) {
  require_support(list_length(scan.functions) == 1 && !scan.funcordinality);
  RangeTblFunction function = *linitial_node(RangeTblFunction, scan.functions);
  require_support(IsA(function.funcexpr, FuncExpr) && function.funccolcount == 1);
  const FuncExpr& call = *castNode(FuncExpr, function.funcexpr);
  const std::string_view name = get_builtin_function_name(call.funcid);
  require_support(name == "generate_series" || name == "unnest");
  function.funcexpr = bind_expression(function.funcexpr, {});
  require_support(find_variables(function.funcexpr).empty());
  std::vector<NullableDatum> values;
  if (statement_.source != nullptr) values = statement_.source->read_function(function);
  return finish_node(scan.scan.plan,
                     builder_.add_values({&function.funcexpr, 1}, values, values.size()));
}

QueryRows PlanTranslator::translate_result(const ::Result& result) {
  const Plan& plan = result.plan;
  QueryRows rows =
      plan.lefttree != nullptr ? translate_node(plan.lefttree) : builder_.add_values({}, {}, 1);
  NodeInputs inputs{.columns = rows.columns, .rows = &rows};
  if (plan.lefttree == nullptr) {
    // These belong to relations that the planner has proved empty.
    for (Var* column : find_variables(plan.targetlist)) {
      auto* node = reinterpret_cast<Node*>(column);
      inputs.calls.emplace(node, make_null_of(node));
    }
  }
  // The one-time condition precedes all conditions of the input.
  std::vector<Node*> input_conditions = std::exchange(rows.local_conditions, {});
  apply_conditions(castNode(List, result.resconstantqual), inputs, /*allows_local=*/false);
  rows.local_conditions = std::move(input_conditions);
  apply_outputs(plan, inputs);
  return rows;
}

QueryRows PlanTranslator::translate_join(Join& join) {
  const auto [kind, is_swapped] = get_join_shape(join.jointype);
  QueryRows left = translate_node(join.plan.lefttree);
  std::vector<std::pair<int, Node*>> parameters;
  foreach_node(NestLoopParam, parameter,
               IsA(&join, NestLoop) ? castNode(NestLoop, &join)->nestParams : NIL) {
    parameters.emplace_back(parameter->paramno,
                            bind_expression(parameter->paramval, {.columns = left.columns}));
  }
  bool is_aggregate_subquery = false;
  const bool is_unconditional = kind == JoinKind::kLeft && join.joinqual == NIL;
  QueryRows right =
      parameters.empty()
          ? translate_node(join.plan.righttree)
          : translate_correlated_plan(
                join.plan.righttree, left, parameters,
                kind == JoinKind::kInner || is_unconditional ? &is_aggregate_subquery : nullptr);

  NodeInputs inputs{.columns = left.columns, .inner_columns = right.columns};
  std::vector<JoinCondition> conditions;
  List* later_conditions = NIL;
  for (List* list : {get_key_conditions(join), join.joinqual}) {
    foreach_ptr(Node, condition, list) {
      if (kind == JoinKind::kInner && (is_aggregate_subquery || needs_subquery_join(condition))) {
        later_conditions = pg_call([&] { return lappend(later_conditions, condition); });
      } else {
        conditions.push_back({bind_expression(condition, inputs)});
      }
    }
  }
  if (is_swapped) {
    std::swap(left, right);
    std::swap(inputs.columns, inputs.inner_columns);
  }
  QueryRows rows = builder_.join_rows(std::move(left), std::move(right),
                                      is_aggregate_subquery ? JoinKind::kLeft : kind,
                                      std::move(conditions), is_aggregate_subquery);
  if (rows.correlated_conditions.empty()) builder_.set_row_estimate(rows, join.plan.plan_rows);
  const auto right_begin = rows.columns.begin() + std::ssize(inputs.columns);
  inputs.columns.assign(rows.columns.begin(), right_begin);
  if (kind == JoinKind::kAnti) {
    for (Node*& column : inputs.inner_columns) column = make_null_of(column);
  } else {
    inputs.inner_columns.assign(right_begin, rows.columns.end());
  }
  if (is_swapped) std::swap(inputs.columns, inputs.inner_columns);
  if (IsA(&join, HashJoin) || kind == JoinKind::kFull) {
    rows.order.emplace();
  } else if (is_swapped) {
    rows.order.reset();
  }
  inputs.rows = &rows;
  apply_conditions(later_conditions, inputs, /*allows_local=*/true);
  apply_outputs(join.plan, inputs);
  return rows;
}

QueryRows PlanTranslator::translate_union(const Plan& plan, const List* branches) {
  std::vector<QueryRows> inputs;
  foreach_ptr(Plan, branch, branches) {
    QueryRows& rows = inputs.emplace_back(translate_node(branch));
    require_support(std::ssize(rows.columns) >= list_length(plan.targetlist));
    rows.columns.resize(list_length(plan.targetlist));
  }
  return builder_.unite_rows(std::move(inputs));
}

}  // namespace nyala
