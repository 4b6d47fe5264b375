#include "gateway/transaction/pending_access.h"

#include <vector>

#include "gateway/catalog/relation_table.h"
#include "gateway/changes/policy_tables.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <utils/acl.h>
#include <utils/rls.h>
}

namespace nyala {
namespace {

void require_unwritten(Oid relation_id) {
  const GatewayTransaction& transaction = get_transaction();
  if (!get_transaction().get_writes().has_writes(relation_id) &&
      !transaction.get_ddl().get_definition(relation_id).is_truncated) {
    return;
  }
  throw SqlError{
      .sqlstate = get_sqlstate(ErrorCode::kSnapshotTooOld),
      .message = fmt::format("the transaction has written table \"{}\", which may decide what the "
                             "role sees at the chosen snapshot",
                             pg_call([&] { return get_rel_name(relation_id); })),
      .hint = "Read before that write, or in another transaction."};
}

}  // namespace

void check_pending_access(const PlannedStmt* statement, Oid chooser_id) {
  if (!get_transaction().has_changes()) return;
  std::vector<Oid> view_table_ids;
  foreach_node(RTEPermissionInfo, permission, statement->permInfos) {
    const Oid relation_id = permission->relid;
    const Oid role_id = permission->checkAsUser;
    if (!pg_call([&] { return is_nyala_relation(relation_id); })) continue;
    if (OidIsValid(role_id) && !pg_call([&] { return has_privs_of_role(chooser_id, role_id); }))
      view_table_ids.push_back(relation_id);
    if (pg_call([&] { return check_enable_rls(relation_id, role_id, true); }) != RLS_ENABLED)
      continue;
    const OpenRelation relation(relation_id, NoLock);
    for (const Oid table_id : find_policy_tables(relation.get_relation()).relation_ids)
      require_unwritten(table_id);
  }
  if (view_table_ids.size() < 2) return;
  for (const Oid table_id : view_table_ids) require_unwritten(table_id);
}

}  // namespace nyala
