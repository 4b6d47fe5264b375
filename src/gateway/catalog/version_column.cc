#include "gateway/catalog/version_column.h"

#include "common/data/hidden_key.h"
#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <access/reloptions.h>
#include <commands/defrem.h>
#include <utils/rls.h>
}

namespace nyala {
namespace {

/// Requires PostgreSQL mode, and a lock on the relation.
void require_update_of_all_columns(RTEPermissionInfo& permission) {
  permission.requiredPerms |= ACL_UPDATE;
  const Relation relation = table_open(permission.relid, NoLock);
  for (int index = 0; index < RelationGetNumberOfAttributes(relation); ++index) {
    if (TupleDescAttr(RelationGetDescr(relation), index)->attisdropped) continue;
    permission.updatedCols =
        bms_add_member(permission.updatedCols, index + 1 - FirstLowInvalidHeapAttributeNumber);
  }
  table_close(relation, NoLock);
}

}  // namespace

const char* find_version_column_name(Oid relation_id) {
  const HeapTuple tuple = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(relation_id));
  if (tuple == nullptr) return nullptr;
  bool is_null = false;
  const Datum options = SysCacheGetAttr(RELOID, tuple, Anum_pg_class_reloptions, &is_null);
  foreach_node(DefElem, option, is_null ? NIL : untransformRelOptions(options)) {
    if (strcmp(option->defname, "version_column") == 0) return defGetString(option);
  }
  return nullptr;
}

void define_version_column(Relation relation, Schema& schema) {
  const char* name = pg_call([&] { return find_version_column_name(RelationGetRelid(relation)); });
  if (name == nullptr) return;
  const ColumnSchema* column = schema.find_column(name);
  if (column == nullptr) {
    throw SqlError{.sqlstate = ERRCODE_INVALID_TABLE_DEFINITION,
                   .message = fmt::format("table \"{}\" needs its version column \"{}\"",
                                          RelationGetRelationName(relation), name),
                   .hint = "A version column cannot be dropped or renamed."};
  }
  if (const Result<void> valid = validate_version_column(schema, *column); !valid)
    throw SqlError{.sqlstate = ERRCODE_INVALID_TABLE_DEFINITION, .message = valid.error().message};
  if (!has_hidden_key(schema)) schema.version_column = column->id;
}

bool has_version_column(Relation relation) {
  return cpp_call(
      [&] { return static_cast<bool>(get_relation_table(relation)->schema.version_column); });
}

void check_replacing_insert(Relation relation, List* permissions) {
  if (!has_version_column(relation)) return;
  foreach_node(RTEPermissionInfo, permission, permissions) {
    if ((permission->requiredPerms & ACL_INSERT) == 0) continue;
    require_update_of_all_columns(*permission);
    // The insert also resets the columns that a view omits, which otherwise takes a deletion.
    if (permission->relid != RelationGetRelid(relation) &&
        !OidIsValid(find_partition_parent(permission->relid))) {
      permission->requiredPerms |= ACL_DELETE;
    }
    if (check_enable_rls(permission->relid, permission->checkAsUser, false) == RLS_ENABLED) {
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("under row security, an insert into a table with a version column needs ON "
                     "CONFLICT"));
    }
  }
}

}  // namespace nyala
