// Applies a role's CONNECTION LIMIT to its sessions on all gateways. PostgreSQL counts only those
// of this one, which is also all that a login can do while the masters do not answer.
#pragma once

namespace nyala {

namespace pb {
class SessionCounts;
}

/// The hook step that counts an authenticated session, or ends it. Requires PostgreSQL mode.
void check_connection_limit(const char* role_name);

/// Requires C++ mode.
pb::SessionCounts count_sessions();
/// Follows the renames and drops of roles. Requires C++ mode and a transaction.
void refresh_session_roles();

}  // namespace nyala
