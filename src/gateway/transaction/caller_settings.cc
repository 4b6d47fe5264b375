#include "gateway/transaction/caller_settings.h"

extern "C" {
#include <utils/acl.h>
#include <utils/guc_tables.h>
}

namespace nyala {
namespace {

bool is_less_privileged(Oid chooser_id, Oid role_id) {
  return OidIsValid(chooser_id) && !has_privs_of_role(chooser_id, role_id);
}

bool is_in_foreign_definer(Oid chooser_id) {
  return GetUserId() != GetOuterUserId() && is_less_privileged(chooser_id, GetUserId());
}

bool writes_through_foreign_view(Oid chooser_id, const PlannedStmt* statement) {
  foreach_node(RTEPermissionInfo, permission, statement->permInfos) {
    if ((permission->requiredPerms & (ACL_INSERT | ACL_UPDATE | ACL_DELETE)) == 0) continue;
    if (OidIsValid(permission->checkAsUser) &&
        is_less_privileged(chooser_id, permission->checkAsUser)) {
      return true;
    }
  }
  return false;
}

}  // namespace

Oid find_setting_role(const char* name) {
  const config_generic* setting = find_option(name, false, false, ERROR);
  // The configuration file and ALTER DATABASE are the operator's.
  if (setting->source < PGC_S_USER) return InvalidOid;
  // PostgreSQL attributes the values of ALTER ROLE to the superuser.
  return setting->source < PGC_S_INTERACTIVE ? GetSessionUserId() : setting->srole;
}

bool is_imposed_on_definer(const char* name) {
  return is_in_foreign_definer(find_setting_role(name));
}

bool is_set_by_function(const char* name) {
  const GucStack* stack = find_option(name, false, false, ERROR)->stack;
  return stack != nullptr && stack->state == GUC_SAVE;
}

void check_chosen_snapshot(Oid chooser_id, const PlannedStmt* statement) {
  if (!is_in_foreign_definer(chooser_id) && !writes_through_foreign_view(chooser_id, statement))
    return;
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg("a chosen snapshot cannot apply to the checks of another role"),
          errdetail("The statement is in a SECURITY DEFINER function, or writes through a view."),
          errhint("Use RESET nyala.snapshot_timestamp, and import a snapshot on the gateway that "
                  "exported it."));
}

}  // namespace nyala
