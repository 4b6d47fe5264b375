#include "gateway/read/executor/repeated_statements.h"

#include "gateway/context/statement_context.h"
#include "gateway/read/distributed/query_node.h"
#include "gateway/read/planner/plan_tree.h"
#include "gateway/read/planner/repeated_subqueries.h"

namespace nyala {
namespace {

bool count_user_calls(Node* node, int* call_count) {
  if (node == nullptr) return false;
  const auto is_user_function = [](Oid id, void*) { return id >= FirstNormalObjectId; };
  *call_count += check_functions_in_node(node, is_user_function, nullptr);
  return expression_tree_walker(node, count_user_calls, call_count);
}

/// True for the forms SELECT f(...) and SELECT ... FROM f(...), without another call.
bool calls_one_function_once(const PlannedStmt& statement) {
  if (statement.subplans != NIL) return false;
  int call_count = 0;
  int source_call_count = 0;
  visit_nodes(statement.planTree, [&](Plan* node) {
    count_user_calls(reinterpret_cast<Node*>(list_expressions(node)), &call_count);
  });
  Plan* source = statement.planTree;
  while (source->lefttree != nullptr && source->righttree == nullptr) source = source->lefttree;
  if (IsA(source, FunctionScan)) {
    count_user_calls(reinterpret_cast<Node*>(castNode(FunctionScan, source)->functions),
                     &source_call_count);
  } else if (IsA(source, Result)) {
    count_user_calls(reinterpret_cast<Node*>(source->targetlist), &source_call_count);
  }
  return call_count == 1 && source_call_count == 1;
}

bool has_repeating_caller() {
  for (const StatementContext& context : list_statement_contexts()) {
    const EState* caller = context.snapshot_scope.query;
    if (caller != nullptr && !calls_one_function_once(*caller->es_plannedstmt)) return true;
  }
  return false;
}

/// Returns `plan` with the fallback of each distributed query in its place.
Plan* remove_query_nodes(Plan* plan) {
  if (plan == nullptr) return nullptr;
  visit_children(plan, [](Plan*& child) { child = remove_query_nodes(child); });
  return is_custom_node(plan, kQueryMethods) ? plan->lefttree : plan;
}

}  // namespace

void sort_repeated_statement(const ExecutorStartCall& call) {
  if (!has_repeating_caller() || !depends_on_row_order(*call.query->plannedstmt)) return;
  auto* statement = castNode(PlannedStmt, copyObjectImpl(call.query->plannedstmt));
  statement->planTree = remove_query_nodes(statement->planTree);
  foreach_ptr(Plan, plan, statement->subplans) {
    lfirst(list_nth_cell(statement->subplans, foreach_current_index(plan))) =
        remove_query_nodes(plan);
  }
  sort_dependent_inputs(*statement);
  call.query->plannedstmt = statement;
}

}  // namespace nyala
