#include "gateway/ddl/statement/owner_statements.h"

#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <catalog/pg_database.h>
#include <catalog/pg_policy.h>
#include <commands/dbcommands.h>
#include <commands/user.h>
#include <utils/acl.h>
#include <utils/array.h>
}

namespace nyala {
namespace {

/// A role must not remove itself from a restrictive policy (CVE-2026-116311). PostgreSQL 18.7 skips
/// such a policy with a warning, which the statement's replay could not reproduce.
void check_policy_owners(const DropOwnedStmt* statement) {
  const List* role_ids = pg_call([&] { return roleSpecsToIds(statement->roles); });
  scan_catalog(PolicyRelationId, [&](HeapTuple tuple) {
    const auto* policy = static_cast<Form_pg_policy>(GETSTRUCT(tuple));
    if (object_ownercheck(RelationRelationId, policy->polrelid, GetUserId())) return;
    const Relation catalog = table_open(PolicyRelationId, NoLock);
    bool is_null = false;
    ArrayType* roles = DatumGetArrayTypeP(
        heap_getattr(tuple, Anum_pg_policy_polroles, RelationGetDescr(catalog), &is_null));
    table_close(catalog, NoLock);
    for (int index = 0; index < ARR_DIMS(roles)[0]; ++index) {
      const Oid role_id = reinterpret_cast<const Oid*>(ARR_DATA_PTR(roles))[index];
      if (!list_member_oid(role_ids, role_id)) continue;
      ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
              errmsg("must be owner of table %s to remove role \"%s\" from policy \"%s\"",
                     get_rel_name(policy->polrelid), GetUserNameFromId(role_id, false),
                     NameStr(policy->polname)));
    }
  });
}

/// These are the checks of ALTER ... OWNER TO (CVE-2026-120146).
void check_new_owner(const ReassignOwnedStmt* statement) {
  const Oid new_owner_id = pg_call([&] { return get_rolespec_oid(statement->newrole, false); });
  pg_call([&] { check_can_set_role(GetUserId(), new_owner_id); });
  scan_catalog(DatabaseRelationId, [&](HeapTuple tuple) {
    const Oid owner_id = static_cast<Form_pg_database>(GETSTRUCT(tuple))->datdba;
    if (owner_id != new_owner_id && list_member_oid(roleSpecsToIds(statement->roles), owner_id) &&
        !have_createdb_privilege()) {
      ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
              errmsg("permission denied to change owner of database"));
    }
  });
}

}  // namespace

void check_owner_statement(Node* statement) {
  if (IsA(statement, DropOwnedStmt)) check_policy_owners(castNode(DropOwnedStmt, statement));
  if (IsA(statement, ReassignOwnedStmt)) check_new_owner(castNode(ReassignOwnedStmt, statement));
}

}  // namespace nyala
