#include "gateway/write/planner/view_conflicts.h"

#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/version_column.h"
#include "gateway/postgres/query_repairs.h"

extern "C" {
#include <parser/parsetree.h>
#include <rewrite/rewriteHandler.h>
#include <rewrite/rewriteManip.h>
}

namespace nyala {
namespace {

/// The varno of the written row in a check that is not yet part of its statement.
constexpr int kRowVarno = 1;

bool can_replace_rows(const Query* query, Oid table_id) {
  if (query->onConflict != nullptr) return query->onConflict->action == ONCONFLICT_UPDATE;
  bool is_inserting = query->commandType == CMD_INSERT;
  foreach_node(MergeAction, action, query->mergeActionList) is_inserting |=
      action->commandType == CMD_INSERT;
  if (!is_inserting) return false;
  const Relation table = table_open(table_id, NoLock);
  const bool is_versioned = has_version_column(table);
  table_close(table, NoLock);
  return is_versioned;
}

/// Translates `checks` from the columns of `view` to those of its base relation, and prepends the
/// view's own check.
List* add_view_check(List* checks, RangeTblEntry* view) {
  const Relation relation = table_open(view->relid, NoLock);
  Query* definition = castNode(Query, copyObjectImpl(get_view_query(relation)));
  table_close(relation, NoLock);
  const int base_index = linitial_node(RangeTblRef, definition->jointree->fromlist)->rtindex;
  ChangeVarNodes(reinterpret_cast<Node*>(definition->targetList), base_index, kRowVarno, 0);
  bool has_subqueries = false;
  checks = castNode(List, ReplaceVarsFromTargetList(reinterpret_cast<Node*>(checks), kRowVarno, 0,
                                                    view, definition->targetList, 0,
                                                    REPLACEVARS_REPORT_ERROR, 0, &has_subqueries));
  // The key determines the partition, and the proposed row is checked against its bounds.
  if (definition->jointree->quals == nullptr || OidIsValid(find_partition_parent(view->relid)))
    return checks;
  WithCheckOption* check = makeNode(WithCheckOption);
  check->kind = kViewConflictCheck;
  check->relname = get_rel_name(view->relid);
  check->qual = definition->jointree->quals;
  ChangeVarNodes(check->qual, base_index, kRowVarno, 0);
  return lcons(check, checks);
}

/// Locks the relations that the subqueries of `checks` read, and applies their views and policies.
List* rewrite_subqueries(List* checks) {
  RangeTblEntry* row = makeNode(RangeTblEntry);
  row->rtekind = RTE_RESULT;
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->canSetTag = true;
  query->hasSubLinks = true;
  query->rtable = lappend(NIL, row);
  query->jointree = makeFromExpr(NIL, nullptr);
  query->withCheckOptions = checks;
  AcquireRewriteLocks(query, true, false);
  query = linitial_node(Query, QueryRewrite(query));
  restore_generated_constants(query);
  return query->withCheckOptions;
}

/// Returns true if a check has a subquery.
bool add_conflict_checks(Query* query) {
  if (query->resultRelation <= 1) return false;
  const Oid table_id = rt_fetch(query->resultRelation, query->rtable)->relid;
  if (!is_nyala_relation(table_id) || !can_replace_rows(query, table_id)) return false;
  foreach_node(WithCheckOption, check, query->withCheckOptions) {
    if (check->kind == kViewConflictCheck)
      query->withCheckOptions = foreach_delete_current(query->withCheckOptions, check);
  }
  List* checks = NIL;
  // The rewriter leaves the entry of each written view, the outermost first.
  foreach_node(RangeTblEntry, entry, query->rtable) {
    if (entry->relkind == RELKIND_VIEW && entry->rellockmode == RowExclusiveLock)
      checks = add_view_check(checks, entry);
  }
  if (checks == NIL) return false;
  if (query->commandType == CMD_MERGE) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("MERGE cannot insert through a view with WHERE into a table with a version "
                   "column"),
            errhint("Use INSERT ... ON CONFLICT."));
  }
  const bool has_subqueries = checkExprHasSubLink(reinterpret_cast<Node*>(checks));
  if (has_subqueries) checks = rewrite_subqueries(checks);
  ChangeVarNodes(reinterpret_cast<Node*>(checks), kRowVarno, query->resultRelation, 0);
  query->withCheckOptions = list_concat(query->withCheckOptions, checks);
  query->hasSubLinks |= has_subqueries;
  return has_subqueries;
}

}  // namespace

PlannedStmt* plan_view_conflicts(const PlannerCall& call, NextPlanner plan_next) {
  bool has_subqueries = add_conflict_checks(call.query);
  foreach_node(CommonTableExpr, definition, call.query->cteList) has_subqueries |=
      add_conflict_checks(castNode(Query, definition->ctequery));
  PlannedStmt* planned = plan_next(call);
  // The plan cache has not seen the policies of those subqueries.
  planned->dependsOnRole |= has_subqueries;
  return planned;
}

}  // namespace nyala
