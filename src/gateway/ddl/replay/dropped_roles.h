// The replay of a DROP ROLE that fails. In a log of version 0.3.0 or earlier, a skipped statement
// or a temporary function can leave the role with objects that it did not have on its own gateway.
#pragma once

#include "protocol/ddl_payload.h"

namespace nyala {

/// If `statement` is DROP ROLE, drops each of its roles that can be dropped. Each other role keeps
/// its objects, and loses its name, attributes and memberships. Requires C++ mode.
void remove_dropped_roles(const LoggedStatement& statement);

}  // namespace nyala
