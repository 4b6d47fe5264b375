#include "gateway/catalog/internal_objects.h"

#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/pg_namespace.h>
#include <catalog/pg_proc.h>
#include <parser/parse_func.h>
}

namespace nyala {
namespace {

/// initdb assigns OIDs upward from FirstUnpinnedObjectId, and uses less than half of this range.
constexpr Oid kExtensionId = FirstNormalObjectId - 1;

/// {0} is kExtensionId. pg_dump writes the privileges that differ from those in pg_init_privs.
constexpr char kExtensionSql[] = R"(
INSERT INTO pg_extension (oid, extname, extowner, extnamespace, extrelocatable, extversion)
  VALUES ({0}, 'nyala', current_user::regrole, 'pg_catalog'::regnamespace, false, '1.0');
INSERT INTO pg_depend
  SELECT tableoid, oid, 0, 'pg_extension'::regclass, {0}, 0, 'e' FROM (
    SELECT tableoid, oid FROM pg_namespace WHERE nspname = 'nyala'
    UNION ALL SELECT tableoid, oid FROM pg_am WHERE amname = 'nyala'
    UNION ALL SELECT tableoid, oid FROM pg_proc WHERE pronamespace = 'nyala'::regnamespace);
INSERT INTO pg_init_privs
  SELECT oid, tableoid, 0, 'e', nspacl FROM pg_namespace WHERE nspname = 'nyala';
)";

bool is_internal_object(Oid class_id, Oid object_id) {
  return (class_id == ProcedureRelationId || class_id == NamespaceRelationId) &&
         getExtensionOfObject(class_id, object_id) == kExtensionId;
}

}  // namespace

void create_internal_extension() { execute_sql(fmt::format(kExtensionSql, kExtensionId)); }

Oid find_internal_function(const char* name, std::span<const Oid> argument_types) {
  const oidvector* types =
      buildoidvector(argument_types.data(), static_cast<int>(argument_types.size()));
  const Oid function_id =
      GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum(name),
                      PointerGetDatum(types), ObjectIdGetDatum(get_namespace_oid("nyala", false)));
  if (!OidIsValid(function_id)) elog(ERROR, "function nyala.%s does not exist", name);
  return function_id;
}

void reject_internal_object_change(ObjectAccessType access, Oid class_id, Oid object_id) {
  if ((access != OAT_POST_CREATE && access != OAT_POST_ALTER) ||
      !is_internal_object(class_id, object_id)) {
    return;
  }
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg("cannot change %s because Nyala requires it",
                 getObjectDescriptionOids(class_id, object_id)));
}

void omit_internal_functions(DropStmt* statement) {
  foreach_ptr(Node, object, statement->objects) {
    if (IsA(object, ObjectWithArgs) &&
        is_internal_object(
            ProcedureRelationId,
            LookupFuncWithArgs(statement->removeType, castNode(ObjectWithArgs, object), true))) {
      statement->objects = foreach_delete_current(statement->objects, object);
    }
  }
}

}  // namespace nyala
