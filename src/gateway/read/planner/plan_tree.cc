#include "gateway/read/planner/plan_tree.h"

namespace nyala {

void visit_children(Plan* plan, absl::FunctionRef<void(Plan*&)> visit) {
  check_stack_depth();
  CHECK_FOR_INTERRUPTS();
  const auto visit_list = [&](List* children) {
    for (int index = 0; index < list_length(children); ++index) {
      auto* child = static_cast<Plan*>(list_nth(children, index));
      visit(child);
      lfirst(list_nth_cell(children, index)) = child;
    }
  };
  switch (nodeTag(plan)) {
    case T_Append:
      return visit_list(castNode(Append, plan)->appendplans);
    case T_MergeAppend:
      return visit_list(castNode(MergeAppend, plan)->mergeplans);
    case T_SubqueryScan:
      return visit(castNode(SubqueryScan, plan)->subplan);
    case T_CustomScan:
      visit_list(castNode(CustomScan, plan)->custom_plans);
      break;
    default:
      break;
  }
  if (plan->lefttree != nullptr) visit(plan->lefttree);
  if (plan->righttree != nullptr) visit(plan->righttree);
}

void visit_nodes(Plan* plan, absl::FunctionRef<void(Plan*)> visit) {
  if (plan == nullptr) return;
  visit_children(plan, [&](Plan* child) { visit_nodes(child, visit); });
  visit(plan);
}

void visit_statement_nodes(const PlannedStmt& statement, absl::FunctionRef<void(Plan*)> visit) {
  visit_nodes(statement.planTree, visit);
  foreach_ptr(Plan, subplan, statement.subplans) visit_nodes(subplan, visit);
}

bool contains_node(Plan* plan, absl::FunctionRef<bool(Plan*)> is_match) {
  bool has_match = false;
  visit_nodes(plan, [&](Plan* node) { has_match = has_match || is_match(node); });
  return has_match;
}

bool is_custom_node(const Plan* plan, const CustomScanMethods& methods) {
  return IsA(plan, CustomScan) && reinterpret_cast<const CustomScan*>(plan)->methods == &methods;
}

List* list_expressions(Plan* plan) {
  List* expressions = lappend(lappend(NIL, plan->targetlist), plan->qual);
  const auto add_expressions = [&](void* first, void* second = nullptr) {
    return lappend(lappend(expressions, first), second);
  };
  switch (nodeTag(plan)) {
    case T_CustomScan:
      return add_expressions(castNode(CustomScan, plan)->custom_exprs);
    case T_FunctionScan:
      return add_expressions(castNode(FunctionScan, plan)->functions);
    case T_HashJoin:
      return add_expressions(castNode(HashJoin, plan)->join.joinqual,
                             castNode(HashJoin, plan)->hashclauses);
    case T_MergeJoin:
    case T_NestLoop:
      return add_expressions(reinterpret_cast<Join*>(plan)->joinqual);
    case T_Limit:
      return add_expressions(castNode(Limit, plan)->limitOffset, castNode(Limit, plan)->limitCount);
    case T_Result:
      return add_expressions(reinterpret_cast<::Result*>(plan)->resconstantqual);
    case T_TableFuncScan:
      return add_expressions(castNode(TableFuncScan, plan)->tablefunc);
    case T_ValuesScan:
      return add_expressions(castNode(ValuesScan, plan)->values_lists);
    case T_WindowAgg:
      return add_expressions(castNode(WindowAgg, plan)->startOffset,
                             castNode(WindowAgg, plan)->endOffset);
    default:
      return expressions;
  }
}

void initialize_parent_node(Plan& plan, Plan* input) {
  plan.disabled_nodes = input->disabled_nodes;
  plan.startup_cost = input->startup_cost;
  plan.total_cost = input->total_cost;
  plan.plan_rows = input->plan_rows;
  plan.plan_width = input->plan_width;
  plan.extParam = bms_copy(input->extParam);
  plan.allParam = bms_copy(input->allParam);
  plan.lefttree = input;
  foreach_node(TargetEntry, output, input->targetlist) {
    TargetEntry* column = flatCopyTargetEntry(output);
    column->expr = reinterpret_cast<Expr*>(makeVarFromTargetEntry(OUTER_VAR, output));
    plan.targetlist = lappend(plan.targetlist, column);
  }
}

CustomScan* make_parent_node(Plan* input, const CustomScanMethods& methods) {
  CustomScan* node = makeNode(CustomScan);
  initialize_parent_node(node->scan.plan, input);
  node->methods = &methods;
  return node;
}

}  // namespace nyala
