// A DDL statement as the masters' DDL log holds it: its text, and the session state that gives the
// text the same meaning on every gateway. Requires C++ mode.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/result.h"
#include "gateway/postgres.h"

namespace nyala {

struct LoggedStatement {
  std::string text;
  std::string current_role;
  std::string session_role;
  std::vector<std::pair<std::string, std::string>> settings;
};

/// Describes `statement`, which has not run yet. Replaces a password with its verifier both in the
/// result and in `statement`, so that all gateways share one salt and the log has no password.
/// Likewise makes VALID UNTIL absolute.
LoggedStatement capture_statement(PlannedStmt* statement, const char* query_string);

/// Runs `statement` with its roles and settings. Call restore_worker_role afterwards.
void replay_statement(const LoggedStatement& statement);
/// Makes the bootstrap superuser the current and session role.
void restore_worker_role();

/// The format is a version byte, a count, and each field as a length-prefixed string.
std::string encode_statements(std::span<const LoggedStatement> statements);
Result<std::vector<LoggedStatement>> decode_statements(std::string_view payload);

}  // namespace nyala
