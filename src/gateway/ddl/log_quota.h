// Limits what a role without any rights adds to the DDL log, which never shrinks. Every role may
// change its own password, settings and default privileges. Requires C++ mode and the DDL lock.
#pragma once

#include "protocol/ddl_payload.h"

namespace nyala {

/// True unless the current role owns a permanent object, or may create one or a role.
bool has_log_quota();

/// Adds `statement` to the current role's use of its quota, in the local catalog. Unless the
/// statement is being replayed, throws SQLSTATE 54000 if that exceeds the quota.
void charge_log_quota(const LoggedStatement& statement);

}  // namespace nyala
