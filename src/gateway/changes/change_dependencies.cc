#include "gateway/changes/change_dependencies.h"

#include <array>

#include "gateway/catalog/internal_objects.h"
#include "gateway/context/statement_context.h"

extern "C" {
#include <storage/lmgr.h>
#include <tcop/utility.h>
}

namespace nyala {
namespace {

bool is_change_scan(const FuncExpr* call) {
  constexpr std::array<Oid, 4> kArgumentTypes = {ANYELEMENTOID, INT8OID, INT8OID, TEXTARRAYOID};
  return call->funcretset && call->funcid >= FirstGenbkiObjectId &&
         strcmp(get_func_name(call->funcid), "read_changes") == 0 &&
         call->funcid == find_internal_function("read_changes", kArgumentTypes);
}

/// Adds the OIDs of the scanned tables to a List*.
bool collect_scanned_tables(Node* node, void* relation_ids) {
  if (node == nullptr) return false;
  if (IsA(node, Query))
    return query_tree_walker(castNode(Query, node), collect_scanned_tables, relation_ids, 0);
  if (IsA(node, FuncExpr) && is_change_scan(castNode(FuncExpr, node))) {
    const Oid id =
        get_typ_typrelid(exprType(static_cast<Node*>(linitial(castNode(FuncExpr, node)->args))));
    List*& ids = *static_cast<List**>(relation_ids);
    if (OidIsValid(id)) ids = list_append_unique_oid(ids, id);
  }
  return expression_tree_walker(node, collect_scanned_tables, relation_ids);
}

/// The entry has the form of an expanded view that the query does not use. The plan cache locks its
/// relation before it validates the statement.
RangeTblEntry* make_dependency_entry(Oid relation_id) {
  RangeTblEntry* entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_SUBQUERY;
  entry->eref = makeAlias("read_changes", NIL);
  entry->relid = relation_id;
  entry->relkind = RELKIND_RELATION;
  entry->rellockmode = AccessShareLock;
  entry->subquery = makeNode(Query);
  entry->subquery->commandType = CMD_SELECT;
  entry->subquery->jointree = makeFromExpr(NIL, nullptr);
  return entry;
}

}  // namespace

void add_change_dependencies(Query* query) {
  // A stored query keeps its tables, whatever their names.
  if (get_statement_context().ddl.cluster_statement != nullptr) return;
  if (query->commandType == CMD_UTILITY) query = UtilityContainsQuery(query->utilityStmt);
  List* relation_ids = NIL;
  collect_scanned_tables(reinterpret_cast<Node*>(query), static_cast<void*>(&relation_ids));
  foreach_oid(relation_id, relation_ids) {
    LockRelationOid(relation_id, AccessShareLock);
    query->rtable = lappend(query->rtable, make_dependency_entry(relation_id));
  }
}

}  // namespace nyala
