#include "gateway/transaction/relation_locks.h"

#include <set>
#include <string>

#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/view_privileges.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/namespace.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_namespace.h>
#include <catalog/pg_rewrite.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteHandler.h>
#include <storage/lmgr.h>
#include <storage/proc.h>
#include <utils/fmgroids.h>
#include <utils/lsyscache.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// Whether a lookup sees this transaction's changes.
enum class CatalogState : uint8_t { kCommitted, kCurrent };

/// Like scan_catalog for the rows whose `attribute` is `id`.
void scan_rows(CatalogState state, Oid catalog_id, Oid index_id, AttrNumber attribute, Oid id,
               const auto& visit_row) {
  ScanKeyData key;
  SnapshotData* const snapshot = pg_call([&] {
    ScanKeyInit(&key, attribute, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(id));
    return RegisterSnapshot(GetCatalogSnapshot(catalog_id));
  });
  // RegisterSnapshot has made a copy.
  if (state == CatalogState::kCommitted) snapshot->curcid = FirstCommandId;
  scan_catalog(catalog_id, visit_row, snapshot, index_id, &key);
  pg_call([&] { UnregisterSnapshot(snapshot); });
}

/// Requires PostgreSQL mode.
Query* read_rule_query(HeapTuple rule, TupleDesc descriptor) {
  bool is_null = false;
  const Datum action = heap_getattr(rule, Anum_pg_rewrite_ev_action, descriptor, &is_null);
  return linitial_node(Query, castNode(List, stringToNode(TextDatumGetCString(action))));
}

/// Returns the relation that receives the writes to the view of `rule`, or InvalidOid. Requires
/// PostgreSQL mode.
Oid find_base_relation(HeapTuple rule, TupleDesc descriptor) {
  Query* query = read_rule_query(rule, descriptor);
  if (view_query_is_auto_updatable(query, /*check_cols=*/false) != nullptr) return InvalidOid;
  const int index = linitial_node(RangeTblRef, query->jointree->fromlist)->rtindex;
  return rt_fetch(index, query->rtable)->relid;
}

bool is_permanent_view(Oid relation_id, CatalogState state) {
  bool is_view = false;
  scan_rows(state, RelationRelationId, ClassOidIndexId, Anum_pg_class_oid, relation_id,
            [&](HeapTuple tuple) {
              const auto* row = static_cast<Form_pg_class>(GETSTRUCT(tuple));
              is_view = row->relkind == RELKIND_VIEW && row->relpersistence != RELPERSISTENCE_TEMP;
            });
  return is_view;
}

/// False if the owner of the committed view lacks the privileges to write its relation `base_id`.
bool may_write_base_relation(Oid view_id, Oid base_id) {
  const OpenRelation classes(RelationRelationId, AccessShareLock);
  bool is_denied = false;
  scan_rows(CatalogState::kCommitted, RelationRelationId, ClassOidIndexId, Anum_pg_class_oid,
            view_id, [&](HeapTuple view) {
              is_denied =
                  lacks_write_privileges(view, RelationGetDescr(classes.get_relation()), base_id);
            });
  // The writes to a partition need no privileges of its owner.
  return !is_denied || is_committed_partition(view_id);
}

/// Returns what the committed schema and name of the relation denote in this transaction, or
/// InvalidOid.
Oid resolve_committed_name(Oid relation_id) {
  const RelationName name = get_committed_name(relation_id);
  return pg_call([&] {
    return get_relname_relid(name.name.c_str(),
                             get_namespace_oid(name.schema_name.c_str(), /*missing_ok=*/true));
  });
}

/// Returns the relation that receives the writes to `relation_id`, which may be that one, or
/// InvalidOid.
Oid follow_views(Oid relation_id, CatalogState state) {
  const OpenRelation rules(RewriteRelationId, AccessShareLock);
  // Views can form a cycle.
  std::set<Oid> visited_ids;
  while (is_permanent_view(relation_id, state)) {
    const Oid view_id = relation_id;
    if (!visited_ids.insert(view_id).second) return InvalidOid;
    scan_rows(state, RewriteRelationId, RewriteRelRulenameIndexId, Anum_pg_rewrite_ev_class,
              relation_id, [&](HeapTuple rule) {
                if (static_cast<Form_pg_rewrite>(GETSTRUCT(rule))->ev_type != '0' + CMD_SELECT)
                  return;
                relation_id = find_base_relation(rule, RelationGetDescr(rules.get_relation()));
              });
    if (state == CatalogState::kCommitted && OidIsValid(relation_id) &&
        !may_write_base_relation(view_id, relation_id)) {
      return InvalidOid;
    }
  }
  return relation_id;
}

}  // namespace

Oid find_written_table(Oid view_id) {
  const Oid relation_id = follow_views(view_id, CatalogState::kCommitted);
  return relation_id == view_id ? InvalidOid : relation_id;
}

bool is_committed_partition(Oid relation_id) {
  bool has_parent = false;
  scan_rows(CatalogState::kCommitted, DependRelationId, DependDependerIndexId, Anum_pg_depend_objid,
            relation_id, [&](HeapTuple tuple) {
              // See set_partition_parent.
              const auto* row = static_cast<Form_pg_depend>(GETSTRUCT(tuple));
              has_parent |= row->classid == RelationRelationId &&
                            row->refclassid == RelationRelationId &&
                            row->deptype == DEPENDENCY_AUTO;
            });
  return has_parent;
}

bool is_committed_name_in_use(Oid relation_id) {
  return OidIsValid(resolve_committed_name(relation_id));
}

RelationName get_committed_name(Oid relation_id) {
  NameData name{};
  NameData schema_name{};
  Oid schema_id = InvalidOid;
  scan_rows(CatalogState::kCommitted, RelationRelationId, ClassOidIndexId, Anum_pg_class_oid,
            relation_id, [&](HeapTuple tuple) {
              const auto* row = static_cast<Form_pg_class>(GETSTRUCT(tuple));
              name = row->relname;
              schema_id = row->relnamespace;
            });
  scan_rows(CatalogState::kCommitted, NamespaceRelationId, NamespaceOidIndexId,
            Anum_pg_namespace_oid, schema_id, [&](HeapTuple tuple) {
              schema_name = static_cast<Form_pg_namespace>(GETSTRUCT(tuple))->nspname;
            });
  return {NameStr(schema_name), NameStr(name)};
}

bool has_redirected_name(Oid relation_id, Oid table_id) {
  const Oid written_id = follow_views(resolve_committed_name(relation_id), CatalogState::kCurrent);
  return OidIsValid(written_id) && written_id != table_id;
}

bool is_locked_against_writes(Oid relation_id) {
  return pg_call([&] { return CheckRelationOidLockedByMe(relation_id, ShareLock, true); });
}

bool has_locked_write_path(Oid table_id) {
  return is_locked_against_writes(table_id) ||
         get_transaction().get_ddl().has_locked_view(table_id);
}

// Such locks never take the fast path.
std::vector<Oid> list_locked_relations() {
  constexpr LOCKMASK kModes = LOCKBIT_ON(ShareLock) | LOCKBIT_ON(ShareRowExclusiveLock) |
                              LOCKBIT_ON(ExclusiveLock) | LOCKBIT_ON(AccessExclusiveLock);
  List* ids = pg_call([] {
    List* result = NIL;
    for (int partition = 0; partition < NUM_LOCK_PARTITIONS; ++partition) {
      LWLockAcquire(LockHashPartitionLockByIndex(partition), LW_SHARED);
      const dlist_node* head = &MyProc->myProcLocks[partition].head;
      for (const dlist_node* node = head->next; node != head; node = node->next) {
        // dlist_container does not compile as C++.
        const auto* held = reinterpret_cast<const PROCLOCK*>(reinterpret_cast<const char*>(node) -
                                                             offsetof(PROCLOCK, procLink));
        const LOCKTAG& tag = held->tag.myLock->tag;
        if (tag.locktag_type == LOCKTAG_RELATION && (held->holdMask & kModes) != 0)
          result = lappend_oid(result, tag.locktag_field2);
      }
      LWLockRelease(LockHashPartitionLockByIndex(partition));
    }
    return result;
  });
  std::vector<Oid> relation_ids;
  foreach_oid(id, ids) relation_ids.push_back(id);
  list_free(ids);
  return relation_ids;
}

bool has_local_writer(Oid relation_id) {
  LOCKTAG tag;
  SET_LOCKTAG_RELATION(tag, MyDatabaseId, relation_id);
  int holder_count = 0;
  pg_call([&] { GetLockConflicts(&tag, ShareLock, &holder_count); });
  return holder_count != 0;
}

}  // namespace nyala
