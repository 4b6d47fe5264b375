// Defines aggregate_before_joins of query_rewrites.h.
//
// The largest table is replaced by its groups, whose keys are the columns that the query uses
// outside of aggregates. The rows of a group join the same rows, so the aggregates can be added up
// later.
#include <algorithm>
#include <array>

#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/datum_conversion.h"
#include "gateway/postgres/default_arguments.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/planner/aggregate_rewrite.h"
#include "gateway/read/planner/partial_aggregation.h"
#include "gateway/read/planner/query_rewrites.h"
#include "gateway/read/translation/aggregate_translation.h"

extern "C" {
#include <optimizer/clauses.h>
#include <optimizer/optimizer.h>
#include <parser/parse_relation.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

struct TableGrouping {
  const Query* query = nullptr;
  int table_index = 0;
  /// The outer joins that can make the table's columns NULL.
  Bitmapset* nulling_joins = nullptr;
  /// Over the table at kInputIndex. The outputs are keys and Aggrefs, in any order.
  List* conditions = NIL;
  List* outputs = NIL;
  bool has_failed = false;
};

int find_largest_table(const Query* query) {
  int largest_index = 0;
  double max_row_count = -1;
  foreach_node(RangeTblEntry, entry, query->rtable) {
    if (entry->lateral) return 0;
    if (entry->rtekind != RTE_RELATION || !is_nyala_relation(entry->relid)) continue;
    const Relation relation = table_open(entry->relid, NoLock);
    const double row_count = cpp_call([&] { return get_row_count_estimate(relation); });
    table_close(relation, NoLock);
    if (row_count <= max_row_count) continue;
    max_row_count = row_count;
    largest_index = foreach_current_index(entry) + 1;
  }
  return largest_index;
}

/// True if `node` uses anything but ordinary columns of the table.
bool uses_other_input(Node* node, TableGrouping* grouping) {
  if (node == nullptr) return false;
  if (!IsA(node, Var)) return expression_tree_walker(node, uses_other_input, grouping);
  const Var* column = castNode(Var, node);
  return column->varno != grouping->table_index || column->varlevelsup > 0 || column->varattno <= 0;
}

Node* move_into_subquery(Node* node, void* /*context*/) {
  if (node == nullptr) return nullptr;
  if (!IsA(node, Var)) return expression_tree_mutator(node, move_into_subquery, nullptr);
  const Var* column = castNode(Var, node);
  return reinterpret_cast<Node*>(makeVar(kInputIndex, column->varattno, column->vartype,
                                         column->vartypmod, column->varcollid, 0));
}

/// The subquery also computes the aggregates of rows that join nothing, which must raise no error.
bool can_fail(Node* node, void* /*context*/) {
  constexpr std::array<Oid, 6> kSafeFunctions = {F_NUMERIC_ADD,  F_NUMERIC_SUB,  F_NUMERIC_MUL,
                                                 F_NUMERIC_INT2, F_NUMERIC_INT4, F_NUMERIC_INT8};
  if (node == nullptr) return false;
  switch (nodeTag(node)) {
    case T_FuncExpr:
      if (!std::ranges::contains(kSafeFunctions, castNode(FuncExpr, node)->funcid)) return true;
      break;
    case T_OpExpr: {
      const Oid operator_id = castNode(OpExpr, node)->opno;
      if (!is_builtin_comparison(operator_id) &&
          !std::ranges::contains(kSafeFunctions, get_opcode(operator_id))) {
        return true;
      }
      break;
    }
    case T_BoolExpr:
    case T_CaseExpr:
    case T_CoalesceExpr:
    case T_Const:
    case T_List:
    case T_NullTest:
    case T_RelabelType:
    case T_TargetEntry:
    case T_Var:
      break;
    default:
      return true;
  }
  return expression_tree_walker(node, can_fail, nullptr);
}

/// Returns the column of the subquery that has `expression`.
Node* add_output(Node* expression, const Bitmapset* nulling_joins, TableGrouping& grouping) {
  Node* output = move_into_subquery(expression, nullptr);
  grouping.outputs = list_append_unique(grouping.outputs, output);
  AttrNumber number = 1;
  while (!equal(list_nth(grouping.outputs, number - 1), output)) ++number;
  Var* column = makeVar(grouping.table_index, number, exprType(output), exprTypmod(output),
                        exprCollation(output), 0);
  column->varnullingrels = bms_copy(nulling_joins);
  return reinterpret_cast<Node*>(column);
}

/// True if equal values of `key` cannot be told apart.
bool has_identical_equal_values(const Node* key) {
  const Oid type = exprType(key);
  const Oid collation = exprCollation(key);
  return (find_type(type, exprTypmod(key)) || (type == BPCHAROID && exprTypmod(key) > 0)) &&
         type != FLOAT4OID && type != FLOAT8OID &&
         (collation == InvalidOid || get_collation_isdeterministic(collation));
}

/// Returns the column if `node` is one, or truncates a timestamp column. Otherwise returns nullptr.
const Var* find_key_column(Node* node) {
  if (IsA(node, Var)) return castNode(Var, node);
  if (!IsA(node, FuncExpr)) return nullptr;
  const FuncExpr* call = castNode(FuncExpr, node);
  const bool is_truncation = call->funcid == F_DATE_TIMESTAMP ||
                             call->funcid == F_DATE_TIMESTAMPTZ ||
                             ((call->funcid == F_DATE_TRUNC_TEXT_TIMESTAMP ||
                               call->funcid == F_DATE_TRUNC_TEXT_TIMESTAMPTZ) &&
                              IsA(linitial(call->args), Const));
  return is_truncation && IsA(llast(call->args), Var) ? llast_node(Var, call->args) : nullptr;
}

/// Returns nullptr if the subquery cannot compute a part of `call`.
Node* divide_aggregate(Aggref* call, TableGrouping& grouping) {
  auto* arguments = reinterpret_cast<Node*>(call->args);
  auto* filter = reinterpret_cast<Node*>(call->aggfilter);
  if (uses_other_input(reinterpret_cast<Node*>(call), &grouping) || can_fail(arguments, nullptr) ||
      can_fail(filter, nullptr)) {
    return nullptr;
  }
  // The row that an outer join adds must count for count(*), and for nothing else.
  const bool is_nullable = grouping.nulling_joins != nullptr;
  if (is_nullable && (call->aggstar ? filter != nullptr
                                    : !contain_vars_of_level(arguments, 0) ||
                                          contain_nonstrict_functions(arguments))) {
    return nullptr;
  }
  return combine_partial_aggregates(*call, [&](Node* partial_call) {
    Node* column = add_output(partial_call, grouping.nulling_joins, grouping);
    if (!is_nullable || !call->aggstar) return column;
    CoalesceExpr* count = makeNode(CoalesceExpr);
    count->coalescetype = INT8OID;
    count->args = lappend(lappend(NIL, column), makeConst(INT8OID, -1, InvalidOid, sizeof(int64),
                                                          Int64GetDatum(1), false, true));
    count->location = -1;
    return reinterpret_cast<Node*>(count);
  });
}

Node* refer_to_groups(Node* node, TableGrouping* grouping) {
  if (node == nullptr) return nullptr;
  if (const Var* column = find_key_column(node); column != nullptr && column->varlevelsup == 0) {
    grouping->has_failed |= rt_fetch(column->varno, grouping->query->rtable)->rtekind == RTE_JOIN;
    if (column->varno == grouping->table_index) {
      grouping->has_failed |= column->varattno <= 0 || !has_identical_equal_values(node);
      return add_output(node, column->varnullingrels, *grouping);
    }
  }
  if (IsA(node, Aggref)) {
    Aggref* call = castNode(Aggref, node);
    if (Node* result = divide_aggregate(call, *grouping)) return result;
    const AggregateFunction function = classify_aggregate(*call);
    const bool ignores_duplicates = call->aggdistinct != NIL ||
                                    function == AggregateFunction::kMin ||
                                    function == AggregateFunction::kMax;
    grouping->has_failed |= !ignores_duplicates || call->agglevelsup > 0;
  }
  return expression_tree_mutator(node, refer_to_groups, grouping);
}

/// Moves the conjuncts on the table alone into the subquery, and returns the others.
Node* move_conditions(Node* condition, TableGrouping& grouping) {
  if (condition == nullptr) return nullptr;
  if (is_andclause(condition)) {
    foreach_ptr(Node, conjunct, castNode(BoolExpr, condition)->args) {
      list_nth_cell(castNode(BoolExpr, condition)->args, foreach_current_index(conjunct))
          ->ptr_value = move_conditions(conjunct, grouping);
    }
    return condition;
  }
  if (uses_other_input(condition, &grouping) || !contain_vars_of_level(condition, 0)) {
    return condition;
  }
  grouping.conditions = lappend(grouping.conditions, move_into_subquery(condition, nullptr));
  return makeBoolConst(true, false);
}

/// Moves conditions, and finds the nulling joins. Returns true if the table is below `node`.
bool visit_joins(Node* node, TableGrouping& grouping) {
  if (IsA(node, RangeTblRef)) return castNode(RangeTblRef, node)->rtindex == grouping.table_index;
  JoinExpr* join = castNode(JoinExpr, node);
  const bool is_left = visit_joins(join->larg, grouping);
  if (!is_left && !visit_joins(join->rarg, grouping)) return false;
  const bool is_optional = join->jointype == (is_left ? JOIN_RIGHT : JOIN_LEFT);
  if (grouping.nulling_joins == nullptr && (join->jointype == JOIN_INNER || is_optional)) {
    join->quals = move_conditions(join->quals, grouping);
  }
  if (is_optional || join->jointype == JOIN_FULL) {
    grouping.nulling_joins = bms_add_member(grouping.nulling_joins, join->rtindex);
  }
  return true;
}

void replace_table(Query* query, const TableGrouping& grouping) {
  RangeTblEntry* table = rt_fetch(grouping.table_index, query->rtable);
  Node* condition = grouping.conditions != NIL
                        ? reinterpret_cast<Node*>(make_ands_explicit(grouping.conditions))
                        : nullptr;
  RangeTblEntry* entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_SUBQUERY;
  entry->subquery = make_grouped_query(table, condition, grouping.outputs);
  entry->subquery->rteperminfos = lappend(NIL, getRTEPermissionInfo(query->rteperminfos, table));
  table->perminfoindex = 1;
  entry->eref = table->eref;
  entry->inFromCl = true;
  set_column_names(entry);
  list_nth_cell(query->rtable, grouping.table_index - 1)->ptr_value = entry;
}

}  // namespace

bool may_aggregate_before_joins(const Query* query) {
  const List* inputs = query->jointree != nullptr ? query->jointree->fromlist : NIL;
  return query->commandType == CMD_SELECT && query->hasAggs && !query->hasSubLinks &&
         (list_length(inputs) > 1 || (inputs != NIL && IsA(linitial(inputs), JoinExpr)));
}

bool aggregate_before_joins(Query* original) {
  if (!may_aggregate_before_joins(original)) return false;
  TableGrouping grouping{.query = original, .table_index = find_largest_table(original)};
  if (grouping.table_index == 0 || may_call_volatile_function(original)) {
    return false;
  }
  const RangeTblEntry* table = rt_fetch(grouping.table_index, original->rtable);
  if (table->securityQuals != NIL || table->tablesample != nullptr || table->perminfoindex == 0) {
    return false;
  }
  Query* query = castNode(Query, copyObjectImpl(original));
  foreach_ptr(Node, input, query->jointree->fromlist) visit_joins(input, grouping);
  if (grouping.nulling_joins == nullptr) {
    query->jointree->quals = move_conditions(query->jointree->quals, grouping);
  }
  const auto rewrite = [&]<class T>(T*& node) {
    node = reinterpret_cast<T*>(refer_to_groups(reinterpret_cast<Node*>(node), &grouping));
  };
  rewrite(query->jointree);
  foreach_node(RangeTblEntry, entry, query->rtable) rewrite(entry->groupexprs);
  // Without a key, the subquery would have a row even if the table has none.
  if (grouping.outputs == NIL) return false;
  rewrite(query->targetList);
  rewrite(query->havingQual);
  if (grouping.has_failed) return false;
  replace_table(query, grouping);
  *original = *query;
  return true;
}

}  // namespace nyala
