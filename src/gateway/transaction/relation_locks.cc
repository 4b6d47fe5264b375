#include "gateway/transaction/relation_locks.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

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
        is_permanent_view(view_id, CatalogState::kCommitted) &&
        may_write_base_relation(view_id, relation_id))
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

/// The same for a locked table or view. The views over a dropped view have locks of their own.
std::vector<Oid> list_locked_paths(Oid relation_id, Oid table_id) {
  if (relation_id != table_id && !is_permanent_view(relation_id, CatalogState::kCurrent))
    return {relation_id};
  return list_write_paths(relation_id);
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

/// Returns by name the table's column that receives the writes to each column of the relation, or
/// InvalidAttrNumber. Requires that follow_views leads from the relation to a table.
std::map<std::string, AttrNumber> map_written_columns(Oid relation_id, CatalogState state) {
  std::map<std::string, AttrNumber> numbers;
  scan_rows(state, AttributeRelationId, AttributeRelidNumIndexId, Anum_pg_attribute_attrelid,
            relation_id, [&](HeapTuple tuple) {
              const auto* row = static_cast<Form_pg_attribute>(GETSTRUCT(tuple));
              if (row->attnum > 0 && !row->attisdropped)
                numbers[NameStr(row->attname)] = row->attnum;
            });
  const OpenRelation rules(RewriteRelationId, AccessShareLock);
  const auto follow_rule = [&](HeapTuple rule) {
    if (static_cast<Form_pg_rewrite>(GETSTRUCT(rule))->ev_type != '0' + CMD_SELECT) return;
    List* targets = read_rule_query(rule, RelationGetDescr(rules.get_relation()))->targetList;
    for (auto& [name, number] : numbers) {
      const TargetEntry* target = get_tle_by_resno(targets, number);
      const bool is_column = target != nullptr && IsA(target->expr, Var);
      number = is_column ? castNode(Var, target->expr)->varattno : AttrNumber{InvalidAttrNumber};
    }
    relation_id = find_base_relation(rule, RelationGetDescr(rules.get_relation()));
  };
  while (is_permanent_view(relation_id, state)) {
    scan_rows(state, RewriteRelationId, RewriteRelRulenameIndexId, Anum_pg_rewrite_ev_class,
              relation_id, follow_rule);
  }
  return numbers;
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

bool has_committed_name(Oid relation_id) {
  return resolve_committed_name(relation_id) == relation_id;
}

bool has_redirected_name(Oid relation_id, Oid table_id) {
  return std::ranges::any_of(list_locked_paths(relation_id, table_id), [&](Oid path_id) {
    const Oid written_id = follow_views(resolve_committed_name(path_id), CatalogState::kCurrent);
    return OidIsValid(written_id) && written_id != table_id;
  });
}

bool has_redirected_column(Oid view_id, Oid table_id) {
  return std::ranges::any_of(list_locked_paths(view_id, table_id), [&](Oid path_id) {
    const Oid named_id = resolve_committed_name(path_id);
    if (follow_views(named_id, CatalogState::kCurrent) != table_id) return false;
    const auto numbers = map_written_columns(named_id, CatalogState::kCurrent);
    const auto is_redirected = [&](const auto& committed) {
      const auto current = numbers.find(committed.first);
      return committed.second > 0 && current != numbers.end() && current->second > 0 &&
             current->second != committed.second;
    };
    return std::ranges::any_of(map_written_columns(path_id, CatalogState::kCommitted),
                               is_redirected);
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
