// Makes pg_relation_size, pg_table_size and pg_total_relation_size return the masters' estimate of
// a Nyala table's files, for one replica of each tablet.
#pragma once

#include <string>

namespace nyala {

/// Requires the support function of make_sequence_bootstrap_sql.
std::string make_relation_size_bootstrap_sql(const std::string& quoted_library_path);

}  // namespace nyala
