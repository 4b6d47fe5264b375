// The SQL function that reads the query history.
#pragma once

#include <string>

namespace nyala {

std::string make_history_bootstrap_sql(const std::string& quoted_library_path);

}  // namespace nyala
