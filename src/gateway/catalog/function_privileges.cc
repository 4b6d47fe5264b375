#include "gateway/catalog/function_privileges.h"

#include "gateway/catalog/relation_table.h"

extern "C" {
#include <catalog/pg_language_d.h>
#include <catalog/pg_namespace_d.h>
#include <catalog/pg_proc.h>
#include <utils/acl.h>
#include <utils/inval.h>
#include <utils/plancache.h>
}

namespace nyala {
namespace {

bool has_execute_privilege(Oid function_id) {
  return object_aclcheck(ProcedureRelationId, function_id, GetUserId(), ACL_EXECUTE) == ACLCHECK_OK;
}

void require_execute_privilege(Oid function_id) {
  if (has_execute_privilege(function_id)) return;
  aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_FUNCTION, get_func_name(function_id));
}

/// Returns the built-in function that `function_id` replaces, or InvalidOid.
Oid find_replaced_function(Oid function_id) {
  if (function_id < FirstNormalObjectId) return InvalidOid;
  const HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_id));
  if (tuple == nullptr) return InvalidOid;
  const auto* function = static_cast<Form_pg_proc>(GETSTRUCT(tuple));
  // Users cannot create functions in C.
  const Oid original_id =
      function->prolang != ClanguageId
          ? InvalidOid
          : GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, NameGetDatum(&function->proname),
                            PointerGetDatum(&function->proargtypes),
                            ObjectIdGetDatum(PG_CATALOG_NAMESPACE));
  ReleaseSysCache(tuple);
  return original_id;
}

struct QueryFunctions {
  bool uses_nyala_table = false;
  /// Selects the aggregates of all query levels, instead of all functions of one level.
  bool is_aggregate_search = false;
  /// The built-in functions that are not volatile, and whose privileges are not the default.
  List* restricted_ids = NIL;
};

bool add_restricted_function(Oid function_id, void* argument) {
  if (function_id >= FirstNormalObjectId) return false;
  const HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_id));
  if (!heap_attisnull(tuple, Anum_pg_proc_proacl, nullptr) &&
      static_cast<Form_pg_proc>(GETSTRUCT(tuple))->provolatile != PROVOLATILE_VOLATILE) {
    List*& ids = static_cast<QueryFunctions*>(argument)->restricted_ids;
    ids = list_append_unique_oid(ids, function_id);
  }
  ReleaseSysCache(tuple);
  return false;
}

bool collect_functions(Node* node, void* argument) {
  if (node == nullptr) return false;
  const bool is_aggregate_search = static_cast<QueryFunctions*>(argument)->is_aggregate_search;
  if (IsA(node, RangeTblEntry)) {
    static_cast<QueryFunctions*>(argument)->uses_nyala_table |=
        is_nyala_relation(castNode(RangeTblEntry, node)->relid);
    return false;
  }
  if (IsA(node, Query)) {
    return query_tree_walker(
        castNode(Query, node), collect_functions, argument,
        QTW_EXAMINE_RTES_BEFORE | (is_aggregate_search ? 0 : QTW_IGNORE_RC_SUBQUERIES));
  }
  // PostgreSQL checks no privilege for an I/O conversion or a row comparison.
  if (is_aggregate_search ? IsA(node, Aggref)
                          : !IsA(node, CoerceViaIO) && !IsA(node, RowCompareExpr)) {
    check_functions_in_node(node, add_restricted_function, argument);
  }
  return expression_tree_walker(node, collect_functions, argument);
}

/// Returns true if the result depends on the current role.
bool check_query_functions(void* node, QueryFunctions functions) {
  collect_functions(static_cast<Node*>(node), &functions);
  if (!functions.uses_nyala_table) functions.restricted_ids = NIL;
  foreach_oid(function_id, functions.restricted_ids) require_execute_privilege(function_id);
  return functions.restricted_ids != NIL;
}

}  // namespace

void check_planned_functions(PlannerInfo* root) {
  List* expressions = lappend(NIL, root->parse);
  // Only their relations have the expressions of the branches of a flattened UNION ALL.
  foreach_node(AppendRelInfo, branch, root->append_rel_list) {
    const RelOptInfo* relation = root->simple_rel_array[branch->child_relid];
    if (relation == nullptr) continue;
    expressions = lappend(expressions, relation->reltarget->exprs);
    for (const List* conditions : {relation->baserestrictinfo, relation->joininfo}) {
      foreach_node(RestrictInfo, condition, conditions) {
        expressions = lappend(expressions, condition->clause);
      }
    }
  }
  root->glob->dependsOnRole |= check_query_functions(expressions, {});
}

void check_write_functions(List* expressions, PlannedStmt* planned) {
  planned->dependsOnRole |= check_query_functions(expressions, {.uses_nyala_table = true});
}

AggregatePrivileges get_aggregate_privileges(Query* query) {
  QueryFunctions functions{.is_aggregate_search = true};
  collect_functions(reinterpret_cast<Node*>(query), &functions);
  foreach_oid(function_id, functions.restricted_ids) {
    if (!has_execute_privilege(function_id)) return AggregatePrivileges::kDenied;
  }
  return functions.restricted_ids == NIL ? AggregatePrivileges::kDefault
                                         : AggregatePrivileges::kGranted;
}

void check_replaced_function(Oid function_id) {
  const Oid original_id = find_replaced_function(function_id);
  if (OidIsValid(original_id)) require_execute_privilege(original_id);
}

// A cached plan records no dependency on a built-in function or on a role's privileges.
void invalidate_function_privileges(int cache_id) {
  if (cache_id == PROCOID || cache_id == AUTHOID || cache_id == AUTHMEMMEMROLE) ResetPlanCache();
}

}  // namespace nyala
