#include "gateway/catalog/partition_views.h"

#include "gateway/catalog/user_types.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/pg_depend.h>
#include <rewrite/rewriteHandler.h>
#include <utils/inval.h>
}

namespace nyala {

Oid find_partition_parent(Oid relation_id) {
  Oid table_id = InvalidOid;
  // sequenceIsOwned accepts any relation. PostgreSQL gives no view such a dependency.
  if (int32 column = 0; get_rel_relkind(relation_id) == RELKIND_VIEW)
    sequenceIsOwned(relation_id, DEPENDENCY_AUTO, &table_id, &column);
  return table_id;
}

void set_partition_parent(Oid view_id, Oid table_id) {
  const ObjectAddress view = {RelationRelationId, view_id, 0};
  const ObjectAddress table = {RelationRelationId, table_id, 0};
  recordDependencyOn(&view, &table, DEPENDENCY_AUTO);
  CacheInvalidateRelcacheByRelid(table_id);
  CommandCounterIncrement();
}

List* list_partitions(Oid table_id) {
  List* view_ids = NIL;
  foreach_ptr(FormData_pg_depend, dependency, list_dependents(RelationRelationId, table_id)) {
    if (dependency->classid == RelationRelationId && dependency->deptype == DEPENDENCY_AUTO &&
        get_rel_relkind(dependency->objid) == RELKIND_VIEW) {
      view_ids = lappend_oid(view_ids, dependency->objid);
    }
  }
  list_sort(view_ids, list_oid_cmp);
  return view_ids;
}

List* list_partition_checks(Relation partition) {
  const Node* condition = get_view_query(partition)->jointree->quals;
  if (condition == nullptr) return NIL;
  WithCheckOption* check = makeNode(WithCheckOption);
  check->kind = WCO_VIEW_CHECK;
  check->relname = pstrdup(RelationGetRelationName(partition));
  check->qual = static_cast<Node*>(copyObjectImpl(condition));
  return lappend(NIL, check);
}

}  // namespace nyala
