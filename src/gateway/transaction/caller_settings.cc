#include "gateway/transaction/caller_settings.h"

extern "C" {
#include <utils/acl.h>
#include <utils/guc_tables.h>
}

namespace nyala {
namespace {

/// True if the value of a setting comes from a role without the privileges of `role_id`.
bool is_set_by_less_privileged_role(const char* name, Oid role_id) {
  const config_generic* setting = find_option(name, false, false, ERROR);
  // The configuration file and ALTER DATABASE are the operator's.
  if (setting->source < PGC_S_USER) return false;
  // PostgreSQL attributes the values of ALTER ROLE to the superuser.
  return !has_privs_of_role(
      setting->source < PGC_S_INTERACTIVE ? GetSessionUserId() : setting->srole, role_id);
}

bool writes_through_foreign_view(const char* name, const PlannedStmt* statement) {
  foreach_node(RTEPermissionInfo, permission, statement->permInfos) {
    if ((permission->requiredPerms & (ACL_INSERT | ACL_UPDATE | ACL_DELETE)) == 0) continue;
    if (OidIsValid(permission->checkAsUser) &&
        is_set_by_less_privileged_role(name, permission->checkAsUser)) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool is_imposed_on_definer(const char* name) {
  return GetUserId() != GetOuterUserId() && is_set_by_less_privileged_role(name, GetUserId());
}

bool is_set_by_function(const char* name) {
  const GucStack* stack = find_option(name, false, false, ERROR)->stack;
  return stack != nullptr && stack->state == GUC_SAVE;
}

void check_snapshot_setting(const char* name, const PlannedStmt* statement) {
  if (!is_imposed_on_definer(name) && !writes_through_foreign_view(name, statement)) return;
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg("%s cannot apply to the checks of another role", name),
          errdetail("The statement is in a SECURITY DEFINER function, or writes through a view."),
          errhint("Use RESET %s.", name));
}

}  // namespace nyala
