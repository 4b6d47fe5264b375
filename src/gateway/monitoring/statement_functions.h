// The SQL functions that list and cancel the statements of all gateways.
#pragma once

#include <string>

namespace nyala {

std::string make_statement_bootstrap_sql(const std::string& quoted_library_path);

}  // namespace nyala
