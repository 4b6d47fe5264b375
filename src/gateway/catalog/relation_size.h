// Makes PostgreSQL's size functions use the masters' estimate of a Nyala table's files, for one
// replica of each tablet. Those files include the index of the key, which has no size of its own.
#pragma once

#include <string>

namespace nyala {

/// Requires the support function of make_sequence_bootstrap_sql.
std::string make_relation_size_bootstrap_sql(const std::string& quoted_library_path);

}  // namespace nyala
