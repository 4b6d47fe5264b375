// Runs SQL from inside the extension. Requires C++ mode and a transaction.
#pragma once

#include <cstdint>
#include <string>

namespace nyala {

/// Runs one or more statements, and returns the row count of the last.
uint64_t execute_sql(const std::string& sql);

std::string quote_sql_identifier(const std::string& name);
std::string quote_sql_literal(const std::string& text);

}  // namespace nyala
