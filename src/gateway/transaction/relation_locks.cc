#include "gateway/transaction/relation_locks.h"

#include <algorithm>
#include <vector>

#include "gateway/catalog/partition_views.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <catalog/pg_depend.h>
#include <catalog/pg_rewrite.h>
#include <storage/lmgr.h>
#include <utils/fmgroids.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// Returns the rows whose `attribute` is `id`, without the changes of this transaction.
template <class Row>
std::vector<Row> read_committed_rows(Oid catalog_id, Oid index_id, AttrNumber attribute, Oid id) {
  ScanKeyData key;
  SnapshotData* const snapshot = pg_call([&] {
    ScanKeyInit(&key, attribute, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(id));
    return RegisterSnapshot(GetCatalogSnapshot(catalog_id));
  });
  // RegisterSnapshot has made a copy.
  snapshot->curcid = FirstCommandId;
  std::vector<Row> rows;
  scan_catalog(
      catalog_id, [&](HeapTuple tuple) { rows.push_back(*static_cast<Row*>(GETSTRUCT(tuple))); },
      snapshot, index_id, &key);
  pg_call([&] { UnregisterSnapshot(snapshot); });
  return rows;
}

/// Adds the views whose committed query uses the relation, unless `relation_ids` has them.
void add_dependent_views(Oid relation_id, std::vector<Oid>& relation_ids) {
  for (const auto& dependency : read_committed_rows<FormData_pg_depend>(
           DependRelationId, DependReferenceIndexId, Anum_pg_depend_refobjid, relation_id)) {
    if (dependency.refclassid != RelationRelationId || dependency.classid != RewriteRelationId)
      continue;
    for (const auto& rule : read_committed_rows<FormData_pg_rewrite>(
             RewriteRelationId, RewriteOidIndexId, Anum_pg_rewrite_oid, dependency.objid)) {
      if (std::ranges::contains(relation_ids, rule.ev_class)) continue;
      for (const auto& owner : read_committed_rows<FormData_pg_class>(
               RelationRelationId, ClassOidIndexId, Anum_pg_class_oid, rule.ev_class)) {
        if (owner.relkind == RELKIND_VIEW && owner.relpersistence != RELPERSISTENCE_TEMP)
          relation_ids.push_back(owner.oid);
      }
    }
  }
}

}  // namespace

bool is_locked_against_writes(Oid relation_id) {
  return pg_call([&] { return CheckRelationOidLockedByMe(relation_id, ShareLock, true); });
}

bool has_locked_write_path(Oid table_id) {
  if (is_locked_against_writes(table_id)) return true;
  const PendingDdl& ddl = get_transaction().get_ddl();
  // The lock on a partition's view does not concern the writers of other ranges.
  if (!ddl.has_started() || ddl.get_definition(table_id).has_dropped_range) return false;
  std::vector<Oid> relation_ids = {table_id};
  for (size_t index = 0; index < relation_ids.size(); ++index) {
    const Oid id = relation_ids[index];
    if (is_locked_against_writes(id) &&
        !OidIsValid(pg_call([&] { return find_partition_parent(id); })))
      return true;
    add_dependent_views(id, relation_ids);
  }
  return false;
}

}  // namespace nyala
