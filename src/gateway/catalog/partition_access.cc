#include "gateway/catalog/partition_access.h"

#include "gateway/catalog/partition_defaults.h"
#include "gateway/catalog/partition_dump.h"
#include "gateway/catalog/partition_views.h"

extern "C" {
#include <catalog/pg_attrdef_d.h>
#include <catalog/pg_authid_d.h>
#include <optimizer/clauses.h>
#include <optimizer/optimizer.h>
#include <parser/parse_relation.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteHandler.h>
#include <rewrite/rowsecurity.h>
#include <utils/acl.h>
#include <utils/rls.h>
}

namespace nyala {
namespace {

/// Values of RangeTblEntry::enrtuples, which PostgreSQL copies but reads only for a tuplestore.
constexpr double kResolvedPartitionMark = -1;
constexpr double kHiddenStatisticsMark = -2;

struct AccessContext {
  const PlannerCall* call = nullptr;
  /// Collects the dependencies of inlined functions.
  PlannerGlobal dependencies{.type = T_PlannerGlobal};
  int partition_count = 0;
  /// The row types of the partitions that have dropped columns.
  List* sparse_type_ids = NIL;
  /// A function that returns a set was not inlined.
  bool has_function_scan = false;
  /// The tables whose policies contain the current node.
  List* policy_table_ids = NIL;
};

const FormData_pg_class& get_class_row(Oid relation_id) {
  const HeapTuple tuple = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(relation_id));
  return *static_cast<Form_pg_class>(GETSTRUCT(tuple));
}

bool has_forced_row_security(Oid table_id) {
  const FormData_pg_class& table = get_class_row(table_id);
  return table.relrowsecurity && table.relforcerowsecurity;
}

/// Returns the role whose privileges apply to `entry` of `query`.
Oid get_entry_role(const Query* query, RangeTblEntry* entry) {
  const Oid role_id = getRTEPermissionInfo(query->rteperminfos, entry)->checkAsUser;
  return OidIsValid(role_id) ? role_id : GetUserId();
}

void restrict_statistics(RangeTblEntry* table, Oid role_id) {
  if (pg_class_aclcheck(table->relid, role_id, ACL_SELECT) != ACLCHECK_OK ||
      check_enable_rls(table->relid, role_id, true) == RLS_ENABLED) {
    table->enrtuples = kHiddenStatisticsMark;
  }
}

/// `view_query` is the rewritten query of a partition that `role_id` reads. A policy of its table
/// reads it without policies, as in PostgreSQL.
Query* resolve_read(Query* view_query, Oid role_id, const AccessContext& context) {
  RangeTblEntry* table = linitial_node(RangeTblEntry, view_query->rtable);
  RTEPermissionInfo* permission = getRTEPermissionInfo(view_query->rteperminfos, table);
  permission->requiredPerms = 0;
  restrict_statistics(table, role_id);
  table->securityQuals = NIL;
  if (!has_forced_row_security(table->relid) ||
      list_member_oid(context.policy_table_ids, table->relid)) {
    permission->checkAsUser = get_class_row(table->relid).relowner;
    return view_query;
  }
  permission->checkAsUser = role_id;
  return linitial_node(Query, QueryRewrite(view_query));
}

/// Removes the policies that the rewriter has selected for the target of `query`. The conditions of
/// security barriers follow them, and remain.
void remove_target_policies(Query* query, RangeTblEntry* table) {
  List* conditions = NIL;
  List* checks = NIL;
  bool has_row_security = false;
  bool has_subqueries = false;
  get_row_security_policies(query, table, query->resultRelation, &conditions, &checks,
                            &has_row_security, &has_subqueries);
  table->securityQuals = list_copy_tail(table->securityQuals, list_length(conditions));
  foreach_node(WithCheckOption, check, query->withCheckOptions) {
    if (check->kind >= WCO_RLS_INSERT_CHECK && check->kind <= WCO_RLS_MERGE_DELETE_CHECK)
      query->withCheckOptions = foreach_delete_current(query->withCheckOptions, check);
  }
}

/// `role_id` writes the target of `query` through a partition.
void resolve_write(Query* query, Oid role_id) {
  RangeTblEntry* table = rt_fetch(query->resultRelation, query->rtable);
  if (has_partition_row_security(table->relid, role_id)) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("writing under row security is not supported on Nyala tables"),
            errhint("Write to the partition as a role that is not subject to it."));
  }
  remove_target_policies(query, table);
  restrict_statistics(table, role_id);
  getRTEPermissionInfo(query->rteperminfos, table)->checkAsUser =
      get_partition_writer(table->relid, role_id);
}

bool has_dropped_column(Oid view_id) {
  const Relation view = table_open(view_id, NoLock);
  bool is_dropped = false;
  for (int index = 0; index < RelationGetNumberOfAttributes(view); ++index)
    is_dropped |= TupleDescAttr(RelationGetDescr(view), index)->attisdropped;
  table_close(view, NoLock);
  return is_dropped;
}

/// PostgreSQL expands the row of a view to ROW(...) with a NULL for each dropped column, and splits
/// IS NOT NULL into a test of each argument. A conversion to its own type prevents the latter.
Node* wrap_sparse_rows(Node* node, void* type_ids) {
  if (node == nullptr) return nullptr;
  if (IsA(node, Query)) {
    return reinterpret_cast<Node*>(
        query_tree_mutator(castNode(Query, node), wrap_sparse_rows, type_ids, QTW_DONT_COPY_QUERY));
  }
  Node* copy = expression_tree_mutator(node, wrap_sparse_rows, type_ids);
  const bool is_row = IsA(node, RowExpr) || (IsA(node, Var) && castNode(Var, node)->varattno == 0);
  if (!is_row || !list_member_oid(static_cast<List*>(type_ids), exprType(node))) return copy;
  ConvertRowtypeExpr* conversion = makeNode(ConvertRowtypeExpr);
  conversion->arg = reinterpret_cast<Expr*>(copy);
  conversion->resulttype = exprType(node);
  conversion->convertformat = COERCE_IMPLICIT_CAST;
  conversion->location = -1;
  return reinterpret_cast<Node*>(conversion);
}

void resolve_view(Query* query, RangeTblEntry* view, AccessContext& context) {
  const Oid table_id = find_partition_parent(view->relid);
  if (!OidIsValid(table_id)) return;
  ++context.partition_count;
  if (has_dropped_column(view->relid))
    context.sparse_type_ids = lappend_oid(context.sparse_type_ids, get_rel_type_id(view->relid));
  if (view->enrtuples == kResolvedPartitionMark) return;
  view->enrtuples = kResolvedPartitionMark;
  if (view->rtekind == RTE_SUBQUERY)
    view->subquery = resolve_read(view->subquery, get_entry_role(query, view), context);
  if (view->rellockmode == RowExclusiveLock && query->resultRelation > 0 &&
      rt_fetch(query->resultRelation, query->rtable)->relid == table_id) {
    resolve_write(query, get_entry_role(query, view));
  }
}

void check_only_clause(Query* query, RangeTblEntry* table, const PlannerCall& call) {
  if (table->inh || !table->inFromCl || list_partitions(table->relid) == NIL) return;
  // The write planner checks a target.
  if (query->resultRelation > 0 && rt_fetch(query->resultRelation, query->rtable) == table) return;
  // Both copy every row of the table. Only run_table_query has a role outside a view.
  const bool is_internal_query =
      query == call.query && query->commandType == CMD_SELECT &&
      OidIsValid(getRTEPermissionInfo(query->rteperminfos, table)->checkAsUser);
  if (is_internal_query || is_dump_cursor(call.query_string)) return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("ONLY is not supported on table \"%s\", which has partitions",
                 get_rel_name(table->relid)),
          errhint("The table holds all their rows."));
}

bool resolve_node(Node* node, void* context);

/// The planner inlines a SQL function after this step. So one that reads a partition is inlined
/// here.
void resolve_function(Query* query, RangeTblEntry* entry, AccessContext& context) {
  Node* call = linitial_node(RangeTblFunction, entry->functions)->funcexpr;
  if (!IsA(call, FuncExpr) || !castNode(FuncExpr, call)->funcretset ||
      castNode(FuncExpr, call)->funcid < FirstNormalObjectId) {
    return;
  }
  PlannerInfo root{.type = T_PlannerInfo, .parse = query, .glob = &context.dependencies};
  RangeTblEntry* copy = castNode(RangeTblEntry, copyObjectImpl(entry));
  copy->functions =
      castNode(List, eval_const_expressions(&root, reinterpret_cast<Node*>(copy->functions)));
  Query* body = inline_set_returning_function(&root, copy);
  const int former_count = context.partition_count;
  resolve_node(reinterpret_cast<Node*>(body), &context);
  if (context.partition_count == former_count) {
    context.has_function_scan = true;
    return;
  }
  entry->rtekind = RTE_SUBQUERY;
  entry->subquery = body;
  entry->functions = copy->functions;
}

void resolve_policies(RangeTblEntry* table, AccessContext& context) {
  if (table->securityQuals == NIL) return;
  context.policy_table_ids = lappend_oid(context.policy_table_ids, table->relid);
  resolve_node(reinterpret_cast<Node*>(table->securityQuals), &context);
  context.policy_table_ids = list_delete_last(context.policy_table_ids);
}

bool resolve_node(Node* node, void* context) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker(node, resolve_node, context);
  check_stack_depth();
  CHECK_FOR_INTERRUPTS();
  AccessContext& access = *static_cast<AccessContext*>(context);
  Query* query = castNode(Query, node);
  List* functions = NIL;
  bool reads_defaults = false;
  foreach_node(RangeTblEntry, entry, query->rtable) {
    if (entry->relkind == RELKIND_VIEW) resolve_view(query, entry, access);
    if (entry->relkind == RELKIND_RELATION) check_only_clause(query, entry, *access.call);
    reads_defaults |= entry->relid == AttrDefaultRelationId;
    if (entry->rtekind == RTE_FUNCTION) functions = lappend(functions, entry);
  }
  if (query->hasSubLinks || query->cteList != NIL) {
    foreach_node(RangeTblEntry, entry, query->rtable) resolve_policies(entry, access);
    query_tree_walker(query, resolve_node, context, 0);
  } else {
    // This skips the expressions, which can be long lists of values.
    foreach_node(RangeTblEntry, entry, query->rtable)
        resolve_node(reinterpret_cast<Node*>(entry->subquery), context);
  }
  foreach_node(RangeTblEntry, entry, functions) resolve_function(query, entry, access);
  // Last, because it adds a subquery of that catalog.
  if (reads_defaults) resolve_default_expressions(query);
  return false;
}

/// The planner can simplify the arguments of a function further than resolve_function, and then
/// inline it with the policies of a partition's owner.
void check_resolved_partitions(const PlannedStmt* planned) {
  foreach_node(RangeTblEntry, entry, planned->rtable) {
    if (entry->relkind != RELKIND_VIEW || entry->enrtuples == kResolvedPartitionMark ||
        !OidIsValid(find_partition_parent(entry->relid))) {
      continue;
    }
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("this call of a function that reads partition \"%s\" is not supported",
                   get_rel_name(entry->relid)),
            errhint("Declare the function VOLATILE."));
  }
}

}  // namespace

bool has_partition_row_security(Oid table_id, Oid role_id) {
  return has_forced_row_security(table_id) &&
         check_enable_rls(table_id, role_id, false) == RLS_ENABLED;
}

Oid get_partition_writer(Oid table_id, Oid role_id) {
  // The table's owner can be subject to forced row security.
  return has_bypassrls_privilege(role_id) ? BOOTSTRAP_SUPERUSERID
                                          : get_class_row(table_id).relowner;
}

PlannedStmt* plan_partition_access(const PlannerCall& call, NextPlanner plan_next) {
  AccessContext context{.call = &call};
  context.dependencies.boundParams = call.parameters;
  resolve_node(reinterpret_cast<Node*>(call.query), &context);
  if (context.sparse_type_ids != NIL)
    wrap_sparse_rows(reinterpret_cast<Node*>(call.query), context.sparse_type_ids);
  PlannedStmt* planned = plan_next(call);
  if (context.has_function_scan) check_resolved_partitions(planned);
  if (context.partition_count == 0) return planned;
  planned->dependsOnRole = true;
  planned->invalItems = list_concat(planned->invalItems, context.dependencies.invalItems);
  return planned;
}

bool has_hidden_statistics(const RangeTblEntry* entry) {
  return entry->rtekind == RTE_RELATION && entry->enrtuples == kHiddenStatisticsMark;
}

void hide_index_statistics(PlannerInfo* root, RelOptInfo* table) {
  if (!has_hidden_statistics(planner_rt_fetch(table->relid, root))) return;
  foreach_node(IndexOptInfo, index, table->indexlist) {
    if (index->indexprs != NIL) table->indexlist = foreach_delete_current(table->indexlist, index);
  }
}

}  // namespace nyala
