// Records DDL statements for the DDL log, and replays them. Requires C++ mode.
#pragma once

#include <functional>

#include "gateway/postgres.h"
#include "protocol/ddl_payload.h"

namespace nyala {

/// Returns the settings that `statement` stores for a role, the database or a function.
std::vector<const VariableSetStmt*> list_stored_settings(Node* statement);

/// Describes `statement`, which has not run yet. Replaces a password with its verifier both in the
/// result and in `statement`, so that all gateways share one salt and the log has no password.
/// Likewise makes VALID UNTIL absolute. Throws if other gateways could not reproduce a setting.
LoggedStatement capture_statement(PlannedStmt* statement, const char* query_string);

/// Runs `statement` with its roles and settings. Call restore_worker_role afterwards.
void replay_statement(const LoggedStatement& statement);
/// Runs `function`, which defines objects, independently of the gateway's configuration.
void run_with_standard_settings(const std::function<void()>& function);
/// Call it just before a replayed statement runs. replay_statement forbids changes of the role, and
/// PostgreSQL then rejects even to store the setting `role`. A statement that stores settings
/// evaluates no expression, and so does not need the restriction.
void allow_stored_roles(Node* statement);
/// Returns the ID of the statement that the current StatementContext has captured, or replays.
uint64_t get_statement_id();
/// Returns the argument of the running replay_statement, or nullptr.
const LoggedStatement* get_replayed_statement();
/// Makes the bootstrap superuser the current and session role.
void restore_worker_role();

}  // namespace nyala
