// Defines decorrelate_subqueries of query_rewrites.h.
//
//   WHERE x > (SELECT avg(y) FROM t WHERE t.k = outer.k)
//
// becomes a left join with (SELECT k, avg(y) FROM t GROUP BY k), which has at most one row per key.
#include "gateway/read/aggregate_rewrite.h"
#include "gateway/read/aggregate_translation.h"
#include "gateway/read/join_analysis.h"
#include "gateway/read/partial_aggregation.h"
#include "gateway/read/query_rewrites.h"
#include "gateway/relation_table.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
}

namespace nyala {
namespace {

struct GroupedSubquery {
  /// The range table indexes of the subquery and of its left join, in the outer query.
  int subquery_index = 0;
  int join_index = 0;
  /// Over the table. The outputs are the keys, and then the Aggrefs.
  List* conditions = NIL;
  List* outputs = NIL;
  List* join_conditions = NIL;
  bool has_failed = false;
};

bool has_outer_reference(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (IsA(node, Var)) return castNode(Var, node)->varlevelsup > 0;
  return (IsA(node, Aggref) && castNode(Aggref, node)->agglevelsup > 0) ||
         IsA(node, GroupingFunc) || expression_tree_walker(node, has_outer_reference, nullptr);
}

/// True if `query` returns exactly one row of aggregates of one Nyala table.
bool is_table_total(const Query* query) {
  if (!query->hasAggs || query->hasSubLinks || query->hasWindowFuncs || query->hasTargetSRFs ||
      list_length(query->rtable) != 1 || list_length(query->targetList) != 1 ||
      query->groupingSets != NIL || query->havingQual != nullptr || query->cteList != NIL ||
      query->limitCount != nullptr || query->limitOffset != nullptr) {
    return false;
  }
  const RangeTblEntry* table = rt_fetch(kInputIndex, query->rtable);
  return table->rtekind == RTE_RELATION && is_nyala_relation(table->relid) &&
         table->securityQuals == NIL && table->tablesample == nullptr &&
         !has_outer_reference(reinterpret_cast<Node*>(query->targetList), nullptr);
}

Var* add_output(Node* output, GroupedSubquery& grouped) {
  grouped.outputs = lappend(grouped.outputs, output);
  return makeVar(grouped.subquery_index, static_cast<AttrNumber>(list_length(grouped.outputs)),
                 exprType(output), exprTypmod(output), exprCollation(output), 0);
}

bool is_column_of_level(Node* node, Index level) {
  if (IsA(node, RelabelType)) node = reinterpret_cast<Node*>(castNode(RelabelType, node)->arg);
  return IsA(node, Var) && castNode(Var, node)->varlevelsup == level &&
         castNode(Var, node)->varattno > 0;
}

/// Returns false unless `condition` equates a column of the table with one of the outer query.
bool add_key(Node* condition, GroupedSubquery& grouped) {
  if (!is_opclause(condition) || list_length(castNode(OpExpr, condition)->args) != 2) return false;
  OpExpr* equality = castNode(OpExpr, copyObjectImpl(condition));
  const int key_position = is_column_of_level(get_leftop(equality), 0) ? 0 : 1;
  auto* key = static_cast<Node*>(list_nth(equality->args, key_position));
  auto* outer_value = static_cast<Node*>(list_nth(equality->args, 1 - key_position));
  if (!is_column_of_level(key, 0) || !is_column_of_level(outer_value, 1) ||
      !has_comparable_keys(exprType(key), exprType(outer_value)) ||
      !has_native_equality(equality->opno, equality->inputcollid) ||
      !has_native_equality(equality->opno, exprCollation(key))) {
    return false;
  }
  IncrementVarSublevelsUp(outer_value, -1, 1);
  list_nth_cell(equality->args, key_position)->ptr_value = add_output(key, grouped);
  grouped.join_conditions = lappend(grouped.join_conditions, equality);
  return true;
}

/// The groups that no outer row reaches are computed too, so they must raise no error.
void divide_condition(Node* condition, GroupedSubquery& grouped) {
  if (condition == nullptr) return;
  if (is_andclause(condition)) {
    foreach_ptr(Node, conjunct, castNode(BoolExpr, condition)->args) {
      divide_condition(conjunct, grouped);
    }
  } else if (!add_key(condition, grouped)) {
    grouped.has_failed |= has_outer_reference(condition, nullptr) || can_expression_fail(condition);
    grouped.conditions = lappend(grouped.conditions, condition);
  }
}

Node* refer_to_aggregates(Node* node, GroupedSubquery* grouped) {
  using enum AggregateFunction;
  if (node == nullptr) return nullptr;
  if (!IsA(node, Aggref)) return expression_tree_mutator(node, refer_to_aggregates, grouped);
  const Aggref* call = castNode(Aggref, node);
  const AggregateFunction function = classify_aggregate(*call);
  const bool is_exact_sum = (function == kSum || function == kAverage) &&
                            (call->aggtype == NUMERICOID || call->aggtype == INT8OID);
  grouped->has_failed |=
      !(is_exact_sum || function == kCount || function == kMin || function == kMax) ||
      can_expression_fail(call->args) || can_expression_fail(call->aggfilter);
  Var* column = add_output(node, *grouped);
  column->varnullingrels = bms_make_singleton(grouped->join_index);
  auto* value = reinterpret_cast<Node*>(column);
  return function == kCount ? convert_to_count(value) : value;
}

void add_left_join(Query* query, const Query* total, const GroupedSubquery& grouped) {
  RangeTblEntry* subquery = makeNode(RangeTblEntry);
  subquery->rtekind = RTE_SUBQUERY;
  subquery->subquery = make_grouped_query(
      rt_fetch(kInputIndex, total->rtable),
      reinterpret_cast<Node*>(make_ands_explicit(grouped.conditions)), grouped.outputs);
  subquery->subquery->rteperminfos = total->rteperminfos;
  subquery->eref = makeAlias("totals", NIL);
  subquery->inFromCl = true;
  set_column_names(subquery);
  RangeTblEntry* join_entry = makeNode(RangeTblEntry);
  join_entry->rtekind = RTE_JOIN;
  join_entry->jointype = JOIN_LEFT;
  join_entry->eref = makeAlias("unnamed_join", NIL);
  query->rtable = lappend(lappend(query->rtable, subquery), join_entry);

  RangeTblRef* reference = makeNode(RangeTblRef);
  reference->rtindex = grouped.subquery_index;
  JoinExpr* join = makeNode(JoinExpr);
  join->jointype = JOIN_LEFT;
  join->larg = reinterpret_cast<Node*>(makeFromExpr(query->jointree->fromlist, nullptr));
  join->rarg = reinterpret_cast<Node*>(reference);
  join->quals = reinterpret_cast<Node*>(make_ands_explicit(grouped.join_conditions));
  join->rtindex = grouped.join_index;
  query->jointree->fromlist = lappend(NIL, join);
}

Node* replace_subqueries(Node* node, Query* query) {
  if (node == nullptr) return nullptr;
  if (!IsA(node, SubLink)) return expression_tree_mutator(node, replace_subqueries, query);
  const Query* total = castNode(Query, castNode(SubLink, node)->subselect);
  if (castNode(SubLink, node)->subLinkType != EXPR_SUBLINK || !is_table_total(total)) return node;
  GroupedSubquery grouped{.subquery_index = list_length(query->rtable) + 1,
                          .join_index = list_length(query->rtable) + 2};
  divide_condition(total->jointree->quals, grouped);
  Node* value = refer_to_aggregates(
      reinterpret_cast<Node*>(linitial_node(TargetEntry, total->targetList)->expr), &grouped);
  if (grouped.has_failed || grouped.join_conditions == NIL) return node;
  add_left_join(query, total, grouped);
  return value;
}

}  // namespace

Query* decorrelate_subqueries(const Query* original) {
  if (original->commandType != CMD_SELECT || !original->hasAggs || !original->hasSubLinks ||
      original->jointree->fromlist == NIL || !checkExprHasSubLink(original->jointree->quals)) {
    return nullptr;
  }
  Query* query = castNode(Query, copyObjectImpl(original));
  if (contain_volatile_functions(reinterpret_cast<Node*>(query))) return nullptr;
  query->jointree->quals = replace_subqueries(query->jointree->quals, query);
  return list_length(query->rtable) > list_length(original->rtable) ? query : nullptr;
}

}  // namespace nyala
