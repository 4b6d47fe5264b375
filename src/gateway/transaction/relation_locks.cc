#include "gateway/transaction/relation_locks.h"

#include <algorithm>
#include <set>
#include <vector>

#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/namespace.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_namespace.h>
#include <catalog/pg_rewrite.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteHandler.h>
#include <storage/lmgr.h>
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

/// Returns the relation that receives the writes to the view of `rule`, or InvalidOid. Requires
/// PostgreSQL mode.
Oid find_base_relation(HeapTuple rule, TupleDesc descriptor) {
  bool is_null = false;
  const Datum action = heap_getattr(rule, Anum_pg_rewrite_ev_action, descriptor, &is_null);
  Query* query = linitial_node(Query, castNode(List, stringToNode(TextDatumGetCString(action))));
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

/// Adds the views whose committed query passes writes to the relation, unless `relation_ids` has
/// them.
void add_writable_views(Oid relation_id, std::vector<Oid>& relation_ids) {
  std::set<Oid> rule_ids;
  scan_rows(CatalogState::kCommitted, DependRelationId, DependReferenceIndexId,
            Anum_pg_depend_refobjid, relation_id, [&](HeapTuple tuple) {
              const auto* row = static_cast<Form_pg_depend>(GETSTRUCT(tuple));
              if (row->refclassid == RelationRelationId && row->classid == RewriteRelationId)
                rule_ids.insert(row->objid);
            });
  const OpenRelation rules(RewriteRelationId, AccessShareLock);
  for (const Oid rule_id : rule_ids) {
    Oid view_id = InvalidOid;
    scan_rows(CatalogState::kCommitted, RewriteRelationId, RewriteOidIndexId, Anum_pg_rewrite_oid,
              rule_id, [&](HeapTuple rule) {
                if (find_base_relation(rule, RelationGetDescr(rules.get_relation())) == relation_id)
                  view_id = static_cast<Form_pg_rewrite>(GETSTRUCT(rule))->ev_class;
              });
    if (!std::ranges::contains(relation_ids, view_id) &&
        is_permanent_view(view_id, CatalogState::kCommitted))
      relation_ids.push_back(view_id);
  }
}

/// Returns the relation, and the views whose committed queries pass writes to it.
std::vector<Oid> list_write_paths(Oid relation_id) {
  std::vector<Oid> relation_ids = {relation_id};
  for (size_t index = 0; index < relation_ids.size(); ++index)
    add_writable_views(relation_ids[index], relation_ids);
  return relation_ids;
}

/// Returns what the committed schema and name of the relation denote in this transaction, or
/// InvalidOid.
Oid resolve_committed_name(Oid relation_id) {
  NameData name{};
  Oid schema_id = InvalidOid;
  scan_rows(CatalogState::kCommitted, RelationRelationId, ClassOidIndexId, Anum_pg_class_oid,
            relation_id, [&](HeapTuple tuple) {
              const auto* row = static_cast<Form_pg_class>(GETSTRUCT(tuple));
              name = row->relname;
              schema_id = row->relnamespace;
            });
  Oid named_id = InvalidOid;
  scan_rows(CatalogState::kCommitted, NamespaceRelationId, NamespaceOidIndexId,
            Anum_pg_namespace_oid, schema_id, [&](HeapTuple tuple) {
              const auto* row = static_cast<Form_pg_namespace>(GETSTRUCT(tuple));
              const Oid current_id = get_namespace_oid(NameStr(row->nspname), /*missing_ok=*/true);
              named_id = get_relname_relid(NameStr(name), current_id);
            });
  return named_id;
}

/// True if a permanent table or view of any schema has the committed name of the relation in this
/// transaction.
bool is_committed_name_in_any_schema(Oid relation_id) {
  NameData name{};
  scan_rows(CatalogState::kCommitted, RelationRelationId, ClassOidIndexId, Anum_pg_class_oid,
            relation_id,
            [&](HeapTuple tuple) { name = static_cast<Form_pg_class>(GETSTRUCT(tuple))->relname; });
  ScanKeyData key;
  pg_call([&] {
    ScanKeyInit(&key, Anum_pg_class_relname, BTEqualStrategyNumber, F_NAMEEQ, NameGetDatum(&name));
  });
  bool is_found = false;
  const auto visit_row = [&](HeapTuple tuple) {
    const auto* row = static_cast<Form_pg_class>(GETSTRUCT(tuple));
    is_found |= (row->relkind == RELKIND_RELATION || row->relkind == RELKIND_VIEW) &&
                row->relpersistence != RELPERSISTENCE_TEMP;
  };
  scan_catalog(RelationRelationId, visit_row, /*snapshot=*/nullptr, ClassNameNspIndexId, &key);
  return is_found;
}

/// Returns the relation that receives the writes to `relation_id`, which may be that one, or
/// InvalidOid.
Oid follow_views(Oid relation_id, CatalogState state) {
  const OpenRelation rules(RewriteRelationId, AccessShareLock);
  // Views can form a cycle.
  std::set<Oid> visited_ids;
  while (is_permanent_view(relation_id, state)) {
    if (!visited_ids.insert(relation_id).second) return InvalidOid;
    scan_rows(state, RewriteRelationId, RewriteRelRulenameIndexId, Anum_pg_rewrite_ev_class,
              relation_id, [&](HeapTuple rule) {
                if (static_cast<Form_pg_rewrite>(GETSTRUCT(rule))->ev_type != '0' + CMD_SELECT)
                  return;
                relation_id = find_base_relation(rule, RelationGetDescr(rules.get_relation()));
              });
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

bool has_redirected_name(Oid relation_id, Oid table_id) {
  return std::ranges::any_of(list_write_paths(relation_id), [&](Oid path_id) {
    const Oid written_id = follow_views(resolve_committed_name(path_id), CatalogState::kCurrent);
    return OidIsValid(written_id) && written_id != table_id;
  });
}

bool has_remaining_write_path(Oid table_id) {
  return std::ranges::any_of(list_write_paths(table_id), is_committed_name_in_use);
}

bool has_fallback_write_path(Oid table_id) {
  return std::ranges::any_of(list_write_paths(table_id), [](Oid path_id) {
    return !is_committed_name_in_use(path_id) && is_committed_name_in_any_schema(path_id);
  });
}

bool is_locked_against_writes(Oid relation_id) {
  return pg_call([&] { return CheckRelationOidLockedByMe(relation_id, ShareLock, true); });
}

bool has_local_writer(Oid relation_id) {
  LOCKTAG tag;
  SET_LOCKTAG_RELATION(tag, MyDatabaseId, relation_id);
  int holder_count = 0;
  pg_call([&] { GetLockConflicts(&tag, ShareLock, &holder_count); });
  return holder_count != 0;
}

bool has_locked_write_path(Oid table_id) {
  if (is_locked_against_writes(table_id)) return true;
  if (!get_transaction().get_ddl().has_started()) return false;
  // The lock on a partition's view does not concern the writers of other ranges.
  return std::ranges::any_of(list_write_paths(table_id), [](Oid id) {
    return is_locked_against_writes(id) && !is_committed_partition(id);
  });
}

}  // namespace nyala
