// Defines aggregate_union_branches of query_rewrites.h.
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/default_arguments.h"
#include "gateway/read/planner/aggregate_rewrite.h"
#include "gateway/read/planner/partial_aggregation.h"
#include "gateway/read/planner/query_rewrites.h"
#include "gateway/read/translation/aggregate_translation.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <optimizer/tlist.h>
#include <parser/parse_oper.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
}

namespace nyala {
namespace {

/// True for a tree of UNION ALL whose branches need no conversion.
bool is_plain_union(const Node* node, const Query* query) {
  const auto* root = castNode(SetOperationStmt, query->setOperations);
  if (IsA(node, SetOperationStmt)) {
    const auto* operation = reinterpret_cast<const SetOperationStmt*>(node);
    return operation->op == SETOP_UNION && operation->all &&
           equal(operation->colTypes, root->colTypes) && is_plain_union(operation->larg, query) &&
           is_plain_union(operation->rarg, query);
  }
  List* outputs = rt_fetch(reinterpret_cast<const RangeTblRef*>(node)->rtindex, query->rtable)
                      ->subquery->targetList;
  return tlist_same_datatypes(outputs, root->colTypes, true) &&
         tlist_same_collations(outputs, root->colCollations, true);
}

bool reads_nyala_table(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (IsA(node, RangeTblEntry)) {
    const RangeTblEntry* entry = castNode(RangeTblEntry, node);
    return entry->rtekind == RTE_RELATION && is_nyala_relation(entry->relid);
  }
  if (!IsA(node, Query)) return expression_tree_walker(node, reads_nyala_table, nullptr);
  return query_tree_walker(castNode(Query, node), reads_nyala_table, nullptr,
                           QTW_EXAMINE_RTES_BEFORE);
}

/// Returns the union that is the only input of `query`, if there is one.
Query* find_aggregated_union(const Query* query) {
  if (query->commandType != CMD_SELECT || !(query->hasAggs || query->groupClause != NIL) ||
      query->hasSubLinks || list_length(query->rtable) != (query->hasGroupRTE ? 2 : 1)) {
    return nullptr;
  }
  const RangeTblEntry* input = rt_fetch(kInputIndex, query->rtable);
  if (input->rtekind != RTE_SUBQUERY || input->security_barrier) return nullptr;
  Query* operation = input->subquery;
  const bool is_plain = operation->setOperations != nullptr && operation->sortClause == NIL &&
                        operation->limitCount == nullptr && operation->limitOffset == nullptr &&
                        is_plain_union(operation->setOperations, operation);
  return is_plain && reads_nyala_table(reinterpret_cast<Node*>(operation), nullptr) ? operation
                                                                                    : nullptr;
}

/// True for a reference that cannot move into a branch: to an outer query, or to the whole row.
bool has_unmovable_reference(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (IsA(node, Var)) {
    return castNode(Var, node)->varlevelsup > 0 || castNode(Var, node)->varattno <= 0;
  }
  return (IsA(node, Aggref) && castNode(Aggref, node)->agglevelsup > 0) ||
         IsA(node, GroupingFunc) || expression_tree_walker(node, has_unmovable_reference, nullptr);
}

struct AggregateDivision {
  /// The outputs of each branch: the group keys, and then Aggrefs.
  List* outputs = NIL;
  /// The columns of the union that hold the group keys.
  List* keys = NIL;
  bool has_failed = false;
};

/// Returns the column of the union that has `expression`.
Node* add_branch_output(Node* expression, AggregateDivision& division) {
  division.outputs = lappend(division.outputs, expression);
  return reinterpret_cast<Node*>(
      makeVar(kInputIndex, static_cast<AttrNumber>(list_length(division.outputs)),
              exprType(expression), exprTypmod(expression), exprCollation(expression), 0));
}

Node* divide_aggregates(Node* node, AggregateDivision* division) {
  if (node == nullptr) return nullptr;
  // The arguments of GROUPING repeat the expressions of the keys.
  for (int index = 0; index < list_length(division->keys); ++index) {
    if (equal(node, list_nth(division->outputs, index))) {
      return static_cast<Node*>(copyObjectImpl(list_nth(division->keys, index)));
    }
  }
  division->has_failed |= IsA(node, Var) && castNode(Var, node)->varno == kInputIndex &&
                          castNode(Var, node)->varlevelsup == 0;
  if (!IsA(node, Aggref)) return expression_tree_mutator(node, divide_aggregates, division);
  Node* result = combine_partial_aggregates(*castNode(Aggref, node), [&](Node* partial_call) {
    return add_branch_output(partial_call, *division);
  });
  division->has_failed |= result == nullptr;
  return result;
}

/// Wraps the branch in a query that applies `condition` and computes `outputs`.
void aggregate_branch(RangeTblEntry* branch, Node* condition, List* outputs) {
  auto* input = static_cast<RangeTblEntry*>(copyObjectImpl(branch));
  IncrementVarSublevelsUp(reinterpret_cast<Node*>(input->subquery), 1, 1);
  branch->subquery = make_grouped_query(input, condition, outputs);
  set_column_names(branch);
}

void set_union_types(Node* node, List* outputs) {
  if (!IsA(node, SetOperationStmt)) return;
  SetOperationStmt* operation = castNode(SetOperationStmt, node);
  operation->colTypes = operation->colTypmods = operation->colCollations = NIL;
  foreach_ptr(Node, output, outputs) {
    operation->colTypes = lappend_oid(operation->colTypes, exprType(output));
    operation->colTypmods = lappend_int(operation->colTypmods, exprTypmod(output));
    operation->colCollations = lappend_oid(operation->colCollations, exprCollation(output));
  }
  set_union_types(operation->larg, outputs);
  set_union_types(operation->rarg, outputs);
}

/// True if each group clause compares by the default equality of its type.
bool has_default_equality(const Query* query) {
  foreach_node(SortGroupClause, clause, query->groupClause) {
    Oid equality = InvalidOid;
    get_sort_group_operators(exprType(get_sortgroupclause_expr(clause, query->targetList)), false,
                             false, false, nullptr, &equality, nullptr, nullptr);
    if (equality != clause->eqop) return false;
  }
  return true;
}

}  // namespace

void aggregate_union_branches(Query* query) {
  Query* operation = find_aggregated_union(query);
  if (operation == nullptr || may_call_volatile_function(query) || !has_default_equality(query)) {
    return;
  }
  // Outside of aggregates, the query refers to its keys through this range table entry.
  RangeTblEntry* grouping = query->hasGroupRTE ? llast_node(RangeTblEntry, query->rtable) : nullptr;
  AggregateDivision division;
  foreach_ptr(Node, key, grouping != nullptr ? grouping->groupexprs : NIL) {
    if (!contain_vars_of_level(key, 0) || expression_returns_set(key)) return;
    division.keys = lappend(division.keys, add_branch_output(key, division));
  }
  Node* outputs = divide_aggregates(reinterpret_cast<Node*>(query->targetList), &division);
  Node* having_condition = divide_aggregates(query->havingQual, &division);
  Node* condition = query->jointree->quals;
  if (division.has_failed || division.outputs == NIL ||
      has_unmovable_reference(condition, nullptr) ||
      has_unmovable_reference(reinterpret_cast<Node*>(division.outputs), nullptr)) {
    return;
  }

  foreach_node(RangeTblEntry, branch, operation->rtable) {
    // The query of a view may have other entries, which only carry permissions.
    if (branch->rtekind != RTE_SUBQUERY) continue;
    aggregate_branch(branch, condition, division.outputs);
  }
  set_union_types(operation->setOperations, division.outputs);
  const Node* first_branch = operation->setOperations;
  while (IsA(first_branch, SetOperationStmt)) {
    first_branch = reinterpret_cast<const SetOperationStmt*>(first_branch)->larg;
  }
  operation->targetList = make_target_list(division.outputs);
  foreach_node(TargetEntry, output, operation->targetList) {
    output->expr = reinterpret_cast<Expr*>(makeVarFromTargetEntry(
        reinterpret_cast<const RangeTblRef*>(first_branch)->rtindex, output));
  }
  set_column_names(rt_fetch(kInputIndex, query->rtable));
  if (grouping != nullptr) grouping->groupexprs = division.keys;
  query->targetList = castNode(List, outputs);
  query->havingQual = having_condition;
  query->jointree->quals = nullptr;
}

}  // namespace nyala
