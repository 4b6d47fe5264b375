// Applies a role's CONNECTION LIMIT to its sessions on all gateways. PostgreSQL counts only those
// of this one, which is also all that a login can do while the masters do not answer.
#pragma once

namespace nyala {

namespace pb {
class SessionCounts;
}

void install_connection_limit_hook();

/// Requires C++ mode.
pb::SessionCounts count_sessions();
/// Follows the renames and drops of roles. Requires C++ mode and a transaction.
void refresh_session_roles();

}  // namespace nyala
