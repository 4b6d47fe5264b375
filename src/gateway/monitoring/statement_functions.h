// The SQL functions that list and cancel the statements of all gateways.
#pragma once

#include <string>

namespace nyala {

/// True if the current user may see the texts of the statements of `role_name`, as in
/// pg_stat_activity and pg_stat_statements. Requires PostgreSQL mode.
bool may_see_statements(const char* role_name);

/// Also defines the function of history_function.h.
std::string make_statement_bootstrap_sql(const std::string& quoted_library_path);

}  // namespace nyala
