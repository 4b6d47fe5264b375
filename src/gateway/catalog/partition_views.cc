#include "gateway/catalog/partition_views.h"

#include "gateway/catalog/range_column.h"
#include "gateway/catalog/user_types.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_inherits.h>
#include <nodes/pathnodes.h>
#include <rewrite/rewriteHandler.h>
#include <storage/lmgr.h>
#include <utils/inval.h>
}

namespace nyala {
namespace {

/// Returns the column of `column >= constant` or `column < constant` with a built-in operator, and
/// otherwise InvalidAttrNumber. For the types of a range column, neither can fail.
AttrNumber find_bounded_attribute(const Node* condition, int table_index) {
  if (IsA(condition, RestrictInfo))
    condition = reinterpret_cast<Node*>(reinterpret_cast<const RestrictInfo*>(condition)->clause);
  if (!IsA(condition, OpExpr)) return InvalidAttrNumber;
  const auto* comparison = reinterpret_cast<const OpExpr*>(condition);
  const auto* operand = static_cast<Expr*>(linitial(comparison->args));
  while (IsA(operand, RelabelType)) operand = reinterpret_cast<const RelabelType*>(operand)->arg;
  if (!IsA(operand, Var) || !IsA(llast(comparison->args), Const) ||
      comparison->opno >= FirstGenbkiObjectId) {
    return InvalidAttrNumber;
  }
  const auto* column = reinterpret_cast<const Var*>(operand);
  const std::string_view name = get_opname(comparison->opno);
  if (column->varno != table_index || (name != ">=" && name != "<")) return InvalidAttrNumber;
  return column->varattno;
}

}  // namespace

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
  // Only for clients. PostgreSQL looks for no children while relhassubclass is false.
  StoreSingleInheritance(view_id, table_id, 1);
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

void lock_tables_and_partitions(const List* table_ids, const List* view_ids) {
  foreach_oid(table_id, table_ids) LockRelationOid(table_id, AccessExclusiveLock);
  List* locked_ids = list_copy(table_ids);
  foreach_oid(view_id, view_ids) {
    if (ConditionalLockRelationOid(view_id, AccessExclusiveLock)) {
      locked_ids = lappend_oid(locked_ids, view_id);
      continue;
    }
    // A query of that partition is waiting for its table. Repeating the attempt could starve.
    foreach_oid(id, locked_ids) UnlockRelationOid(id, AccessExclusiveLock);
    foreach_oid(id, list_concat_copy(view_ids, table_ids)) LockRelationOid(id, AccessExclusiveLock);
    return;
  }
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

List* move_bounds_to_front(List* conditions, Oid table_id, int table_index) {
  if (list_length(conditions) < 2) return conditions;
  const AttrNumber attribute = cpp_call([&] { return get_range_attribute(table_id); });
  if (attribute == InvalidAttrNumber) return conditions;
  List* bounds = NIL;
  List* others = NIL;
  bool changes_order = false;
  foreach_ptr(Node, condition, conditions) {
    const bool is_bound = find_bounded_attribute(condition, table_index) == attribute;
    changes_order |= is_bound && others != NIL;
    List*& destination = is_bound ? bounds : others;
    destination = lappend(destination, condition);
  }
  if (!changes_order || list_partitions(table_id) == NIL) return conditions;
  return list_concat(bounds, others);
}

}  // namespace nyala
