#include "gateway/postgres/leaky_conditions.h"

extern "C" {
#include <optimizer/appendinfo.h>
#include <optimizer/clauses.h>
#include <optimizer/optimizer.h>
#include <optimizer/restrictinfo.h>
}

namespace nyala {
namespace {

bool hides_rows(const RangeTblEntry* entry) {
  return entry->securityQuals != NIL || entry->security_barrier;
}

bool has_hidden_rows(Node* node, void*) {
  if (node == nullptr) return false;
  if (IsA(node, RangeTblEntry)) return hides_rows(castNode(RangeTblEntry, node));
  if (!IsA(node, Query)) return expression_tree_walker(node, has_hidden_rows, nullptr);
  return query_tree_walker(castNode(Query, node), has_hidden_rows, nullptr,
                           QTW_EXAMINE_RTES_BEFORE);
}

/// The planner can turn a column of an outer query into one of the same level.
bool has_column(Node* node, void* = nullptr) {
  if (node == nullptr) return false;
  return IsA(node, Var) || IsA(node, Query) || expression_tree_walker(node, has_column, nullptr);
}

Node* replace_case_tests(Node* node, void* = nullptr) {
  if (node == nullptr) return nullptr;
  if (!IsA(node, CaseTestExpr)) return expression_tree_mutator(node, replace_case_tests, nullptr);
  return reinterpret_cast<Node*>(
      makeVar(1, 1, exprType(node), exprTypmod(node), exprCollation(node), 0));
}

/// Returns the argument that `node` passes to a leaky function through a CaseTestExpr, or nullptr.
Expr** find_leaked_argument(Node* node) {
  Expr** argument = nullptr;
  List* uses = NIL;
  if (IsA(node, ArrayCoerceExpr)) {
    argument = &castNode(ArrayCoerceExpr, node)->arg;
    uses = lappend(uses, castNode(ArrayCoerceExpr, node)->elemexpr);
  } else if (IsA(node, CaseExpr) && castNode(CaseExpr, node)->arg != nullptr) {
    argument = &castNode(CaseExpr, node)->arg;
    foreach_node(CaseWhen, clause, castNode(CaseExpr, node)->args) uses =
        lappend(uses, clause->expr);
  }
  const bool is_leaked = argument != nullptr && has_column(reinterpret_cast<Node*>(*argument)) &&
                         contain_leaked_vars(replace_case_tests(reinterpret_cast<Node*>(uses)));
  return is_leaked ? argument : nullptr;
}

/// contain_leaked_vars is true for each expression that has a CoalesceExpr.
bool wrap_leaked_arguments(Node* node, void*) {
  if (node == nullptr) return false;
  if (IsA(node, Query))
    return query_tree_walker(castNode(Query, node), wrap_leaked_arguments, nullptr, 0);
  if (Expr** argument = find_leaked_argument(node)) {
    CoalesceExpr* wrapper = makeNode(CoalesceExpr);
    wrapper->coalescetype = exprType(reinterpret_cast<Node*>(*argument));
    wrapper->coalescecollid = exprCollation(reinterpret_cast<Node*>(*argument));
    wrapper->args = lappend(NIL, *argument);
    wrapper->location = -1;
    *argument = reinterpret_cast<Expr*>(wrapper);
  }
  return expression_tree_walker(node, wrap_leaked_arguments, nullptr);
}

/// Examines each subexpression, because the planner derives conditions from the operands of an OR
/// or of an equality, without the leaky rest.
bool has_unmarked_leak(Node* node, void* = nullptr) {
  if (node == nullptr) return false;
  return (find_leaked_argument(node) != nullptr && !contain_leaked_vars(node)) ||
         expression_tree_walker(node, has_unmarked_leak, nullptr);
}

/// Returns the expressions that the conditions of a UNION ALL become in its member `table`.
Node* translate_conditions(PlannerInfo* root, RelOptInfo* table) {
  RelOptInfo* parent = table->top_parent;
  const auto translate_list = [&](List* expressions) {
    return adjust_appendrel_attrs_multilevel(root, reinterpret_cast<Node*>(expressions), table,
                                             parent);
  };
  List* columns = NIL;
  List* variables =
      pull_var_clause(reinterpret_cast<Node*>(root->parse->jointree), PVC_RECURSE_PLACEHOLDERS);
  foreach_node(Var, variable, variables) {
    if (variable->varno != static_cast<int>(parent->relid)) continue;
    Var* column = castNode(Var, copyObjectImpl(variable));
    column->varnullingrels = nullptr;
    columns = lappend(columns, column);
  }
  // The planner simplifies these again, which can inline a function or remove a leaky one.
  Node* restrictions = eval_const_expressions(
      root, translate_list(extract_actual_clauses(parent->baserestrictinfo, false)));
  return reinterpret_cast<Node*>(lappend(lappend(NIL, translate_list(columns)), restrictions));
}

}  // namespace

void mark_leaky_expressions(const PlannerCall& call) {
  auto* query = reinterpret_cast<Node*>(call.query);
  if (has_hidden_rows(query, nullptr)) wrap_leaked_arguments(query, nullptr);
}

void check_leaky_conditions(PlannerInfo* root, RelOptInfo* table, const RangeTblEntry* entry) {
  if (!hides_rows(entry)) return;
  if (!has_unmarked_leak(reinterpret_cast<Node*>(root->parse->jointree)) &&
      (table->top_parent == nullptr || !has_unmarked_leak(translate_conditions(root, table)))) {
    return;
  }
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("under row security or a security barrier, a cast of an array or a simple CASE "
                 "that is not leakproof cannot be combined with an inlined function"),
          errhint("Declare the function with LANGUAGE plpgsql or a SET clause."));
}

}  // namespace nyala
