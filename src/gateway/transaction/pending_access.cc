#include "gateway/transaction/pending_access.h"

#include <algorithm>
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

bool is_written(Oid relation_id) {
  GatewayTransaction& transaction = get_transaction();
  return transaction.get_writes().has_writes(relation_id) ||
         transaction.get_ddl().get_definition(relation_id).is_truncated;
}

void require_unwritten(const std::vector<Oid>& relation_ids) {
  for (const Oid relation_id : relation_ids) {
    if (is_written(relation_id)) reject_written_table(relation_id);
  }
}

/// The relations of a statement that decide which rows a role sees.
struct AccessRelations {
  /// The statement applies their policies.
  std::vector<Oid> secured_table_ids;
  /// Views access them with privileges that the role lacks.
  std::vector<Oid> view_table_ids;
  /// All views, unless both of those are empty.
  std::vector<Oid> view_ids;
};

AccessRelations list_access_relations(const PlannedStmt* statement, Oid chooser_id) {
  AccessRelations relations;
  foreach_node(RTEPermissionInfo, permission, statement->permInfos) {
    const Oid relation_id = permission->relid;
    const Oid role_id = permission->checkAsUser;
    if (pg_call([&] { return get_rel_relkind(relation_id); }) == RELKIND_VIEW)
      relations.view_ids.push_back(relation_id);
    if (!pg_call([&] { return is_nyala_relation(relation_id); })) continue;
    if (OidIsValid(role_id) && !pg_call([&] { return has_privs_of_role(chooser_id, role_id); }))
      relations.view_table_ids.push_back(relation_id);
    if (pg_call([&] { return check_enable_rls(relation_id, role_id, true); }) == RLS_ENABLED)
      relations.secured_table_ids.push_back(relation_id);
  }
  if (relations.secured_table_ids.empty() && relations.view_table_ids.empty()) return {};
  return relations;
}

}  // namespace

void check_pending_access(const PlannedStmt* statement, Oid chooser_id) {
  if (!get_transaction().has_changes()) return;
  const AccessRelations relations = list_access_relations(statement, chooser_id);
  for (const Oid table_id : relations.secured_table_ids)
    require_unwritten(
        find_policy_tables(OpenRelation(table_id, NoLock).get_relation()).relation_ids);
  if (relations.view_table_ids.empty()) return;
  if (relations.view_table_ids.size() > 1) require_unwritten(relations.view_table_ids);
  // The tables of an inlined function are accessed with the role's own privileges.
  for (const Oid view_id : relations.view_ids) {
    const OpenRelation view(view_id, AccessShareLock);
    require_unwritten(find_view_function_tables(view.get_relation()).relation_ids);
  }
}

void check_pending_policy_access(const PlannedStmt* statement) {
  foreach_node(RTEPermissionInfo, permission, statement->permInfos) {
    const PendingDefinition definition =
        get_transaction().get_ddl().get_definition(permission->relid);
    if (definition.is_truncated || definition.has_added_column)
      require_unwritten({permission->relid});
  }
}

Oid find_written_table(const PlannedStmt* statement) {
  foreach_node(RTEPermissionInfo, permission, statement->permInfos) {
    // The table of a partition is read without any required privilege.
    if (permission->requiredPerms != ACL_INSERT && is_written(permission->relid))
      return permission->relid;
  }
  return InvalidOid;
}

void reject_written_table(Oid relation_id) {
  throw SqlError{
      .sqlstate = get_sqlstate(ErrorCode::kSnapshotTooOld),
      .message = fmt::format("the transaction has written table \"{}\", which may decide what the "
                             "role sees at the chosen snapshot",
                             pg_call([&] { return get_rel_name(relation_id); })),
      .hint = "Read before that write, or in another transaction."};
}

bool has_access_function(const PlannedStmt* statement, Oid chooser_id) {
  const AccessRelations relations = list_access_relations(statement, chooser_id);
  const auto has_function = [](Oid relation_id) {
    return calls_user_code(OpenRelation(relation_id, AccessShareLock).get_relation());
  };
  return std::ranges::any_of(relations.secured_table_ids, has_function) ||
         std::ranges::any_of(relations.view_ids, has_function);
}

}  // namespace nyala
