#include "gateway/postgres/query_repairs.h"

extern "C" {
#include <access/table.h>
#include <access/xact.h>
#include <catalog/indexing.h>
#include <catalog/objectaddress.h>
#include <catalog/pg_policy.h>
#include <catalog/pg_proc.h>
}

namespace nyala {
namespace {

/// The ID of a PARAM_MULTIEXPR has its subquery's ID above this many bits of column number.
constexpr int kSubqueryIdShift = 16;

/// In the text of a stored tree.
constexpr char kGroupingSetTag[] = "{GROUPINGSET ";

struct GroupingContext {
  const List* range_table = NIL;
  /// The current node is where the parser generates constants.
  bool is_generated = false;
};

/// Returns null unless `node` refers to a constant GROUP BY item.
const Node* find_grouped_constant(Node* node, const List* range_table) {
  if (!IsA(node, Var) || castNode(Var, node)->varlevelsup != 0) return nullptr;
  const Var* column = castNode(Var, node);
  const RangeTblEntry* entry = list_nth_node(RangeTblEntry, range_table, column->varno - 1);
  if (entry->rtekind != RTE_GROUP) return nullptr;
  const auto* item = static_cast<Node*>(list_nth(entry->groupexprs, column->varattno - 1));
  return IsA(item, Const) ? item : nullptr;
}

Node* restore_constants(Node* node, void* context_pointer) {
  if (node == nullptr || IsA(node, Query)) return node;
  const auto& context = *static_cast<GroupingContext*>(context_pointer);
  const Node* constant = find_grouped_constant(node, context.range_table);
  if (constant != nullptr && context.is_generated)
    return static_cast<Node*>(copyObjectImpl(constant));
  const bool has_generated_arguments =
      IsA(node, XmlExpr) || IsA(node, JsonExpr) || IsA(node, JsonBehavior) ||
      (IsA(node, FuncExpr) && castNode(FuncExpr, node)->funcformat != COERCE_EXPLICIT_CALL &&
       list_length(castNode(FuncExpr, node)->args) > 1);
  GroupingContext inner{context.range_table,
                        IsA(node, List) ? context.is_generated : has_generated_arguments};
  return expression_tree_mutator(node, restore_constants, &inner);
}

bool offset_subquery_ids(Node* node, int* offset) {
  if (node == nullptr) return false;
  if (IsA(node, Param) && castNode(Param, node)->paramkind == PARAM_MULTIEXPR)
    castNode(Param, node)->paramid += *offset << kSubqueryIdShift;
  if (IsA(node, SubLink) && castNode(SubLink, node)->subLinkType == MULTIEXPR_SUBLINK)
    castNode(SubLink, node)->subLinkId += *offset;
  return expression_tree_walker(node, offset_subquery_ids, offset);
}

/// The parser numbers the subqueries of SET (a, b) = (SELECT ...) from 1 in each clause of MERGE.
void assign_distinct_subquery_ids(Query* query) {
  int offset = 0;
  foreach_node(MergeAction, action, query->mergeActionList) {
    offset_subquery_ids(reinterpret_cast<Node*>(action->targetList), &offset);
    foreach_node(TargetEntry, entry, action->targetList) offset += entry->resjunk ? 1 : 0;
  }
}

bool restore_in_all_queries(Node* node, void*) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker(node, restore_in_all_queries, nullptr);
  Query* query = castNode(Query, node);
  if (query->groupingSets != NIL && query->hasGroupRTE) {
    GroupingContext context{query->rtable};
    query->targetList =
        castNode(List, restore_constants(reinterpret_cast<Node*>(query->targetList), &context));
    query->havingQual = restore_constants(query->havingQual, &context);
  }
  return query_tree_walker(query, restore_in_all_queries, nullptr, 0);
}

}  // namespace

void restore_generated_constants(Query* query) {
  restore_in_all_queries(reinterpret_cast<Node*>(query), nullptr);
}

void repair_stored_policy(Oid policy_id) {
  const Relation catalog = table_open(PolicyRelationId, RowExclusiveLock);
  const TupleDesc descriptor = RelationGetDescr(catalog);
  CommandCounterIncrement();
  const HeapTuple tuple = get_catalog_object_by_oid(catalog, Anum_pg_policy_oid, policy_id);
  HeapTuple repaired = tuple;
  for (const int number : {Anum_pg_policy_polqual, Anum_pg_policy_polwithcheck}) {
    bool is_null = false;
    const Datum stored_tree = heap_getattr(tuple, number, descriptor, &is_null);
    if (is_null || strstr(TextDatumGetCString(stored_tree), kGroupingSetTag) == nullptr) continue;
    auto* condition = static_cast<Node*>(stringToNode(TextDatumGetCString(stored_tree)));
    restore_in_all_queries(condition, nullptr);
    const Datum value = CStringGetTextDatum(nodeToString(condition));
    repaired = heap_modify_tuple_by_cols(repaired, descriptor, 1, &number, &value, &is_null);
  }
  if (repaired != tuple) CatalogTupleUpdate(catalog, &tuple->t_self, repaired);
  table_close(catalog, RowExclusiveLock);
}

bool may_need_query_repair(Oid function_id) {
  const HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_id));
  if (!HeapTupleIsValid(tuple)) return false;
  bool is_null = true;
  Datum body = 0;
  if (static_cast<Form_pg_proc>(GETSTRUCT(tuple))->proretset)
    body = SysCacheGetAttr(PROCOID, tuple, Anum_pg_proc_prosqlbody, &is_null);
  const bool has_grouping_sets =
      !is_null && strstr(TextDatumGetCString(body), kGroupingSetTag) != nullptr;
  ReleaseSysCache(tuple);
  return has_grouping_sets;
}

PlannedStmt* repair_query(const PlannerCall& call, NextPlanner plan_next) {
  // Stored views and policies have not passed the parser's hook.
  restore_generated_constants(call.query);
  assign_distinct_subquery_ids(call.query);
  foreach_node(CommonTableExpr, definition, call.query->cteList)
      assign_distinct_subquery_ids(castNode(Query, definition->ctequery));
  return plan_next(call);
}

}  // namespace nyala
