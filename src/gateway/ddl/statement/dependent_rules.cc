#include "protocol/catalog_change.pb.h"

#include "gateway/ddl/statement/dependent_rules.h"

#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/user_types.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/index.h>
#include <catalog/pg_attrdef.h>
#include <catalog/pg_constraint.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_namespace_d.h>
#include <catalog/pg_proc_d.h>
#include <utils/memutils.h>
}

namespace nyala {
namespace {

bool is_recording() { return get_statement_context().ddl.affected_relation_ids != nullptr; }

// These require PostgreSQL mode.

void add_relation(Oid relation_id) {
  List*& affected_relation_ids = *get_statement_context().ddl.affected_relation_ids;
  const MemoryContext outer_context = MemoryContextSwitchTo(TopTransactionContext);
  affected_relation_ids = list_append_unique_oid(affected_relation_ids, relation_id);
  MemoryContextSwitchTo(outer_context);
}

/// Does nothing unless the object is a default or a CHECK constraint.
void add_rule_owner(Oid class_id, Oid object_id) {
  if (class_id == AttrDefaultRelationId)
    add_relation(GetAttrDefaultColumnAddress(object_id).objectId);
  if (class_id != ConstraintRelationId) return;
  const HeapTuple tuple = SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(object_id));
  if (tuple == nullptr) return;
  const auto* constraint = static_cast<Form_pg_constraint>(GETSTRUCT(tuple));
  if (constraint->contype == CONSTRAINT_CHECK) add_relation(constraint->conrelid);
  if (!OidIsValid(constraint->contypid)) return;
  foreach_oid(relation_id, list_type_users(constraint->contypid)) add_relation(relation_id);
}

/// Does nothing unless the object is an index, sequence, function, type or schema.
void add_users(Oid class_id, Oid object_id) {
  if (class_id == RelationRelationId) {
    if (get_rel_relkind(object_id) == RELKIND_INDEX)
      add_relation(IndexGetRelation(object_id, true));
    if (get_rel_relkind(object_id) != RELKIND_SEQUENCE) return;
    Oid table_id = InvalidOid;
    if (int32 column = 0; sequenceIsOwned(object_id, DEPENDENCY_INTERNAL, &table_id, &column))
      add_relation(table_id);
    report_sequence_owner(object_id);
  } else if (class_id != ProcedureRelationId && class_id != NamespaceRelationId &&
             class_id != TypeRelationId) {
    return;
  }
  foreach_ptr(FormData_pg_depend, dependency, list_dependents(class_id, object_id)) {
    add_rule_owner(dependency->classid, dependency->objid);
    if (class_id == TypeRelationId && dependency->classid == RelationRelationId)
      add_relation(dependency->objid);
    if (class_id == NamespaceRelationId || dependency->classid == TypeRelationId)
      add_users(dependency->classid, dependency->objid);
  }
}

}  // namespace

void record_dependent_rules(const std::function<void()>& run_statement) {
  List* affected_relation_ids = NIL;
  const NestedContext context;
  context->ddl.affected_relation_ids = &affected_relation_ids;
  run_statement();
  pg_call([] { CommandCounterIncrement(); });
  foreach_oid(relation_id, affected_relation_ids) {
    if (!pg_call([&] { return is_nyala_relation(relation_id); })) continue;
    pb::TableChange change;
    *change.mutable_set_sql_rules() =
        read_relation_rules(OpenRelation(relation_id, AccessShareLock).get_relation());
    record_table_change(relation_id, get_table_name(relation_id), std::move(change));
  }
}

void report_changed_rules(Oid relation_id) {
  if (is_recording()) add_relation(relation_id);
}

void report_sequence_owner(Oid sequence_id) {
  if (!is_recording() || get_rel_relkind(sequence_id) != RELKIND_SEQUENCE) return;
  Oid table_id = InvalidOid;
  if (int32 column = 0; sequenceIsOwned(sequence_id, DEPENDENCY_AUTO, &table_id, &column))
    add_relation(table_id);
}

void report_object_change(ObjectAccessType access, Oid class_id, Oid object_id) {
  if (!is_recording()) return;
  if (access == OAT_DROP) add_rule_owner(class_id, object_id);
  if (access == OAT_DROP && class_id == RelationRelationId) report_sequence_owner(object_id);
  if (access == OAT_POST_ALTER) add_users(class_id, object_id);
}

}  // namespace nyala
