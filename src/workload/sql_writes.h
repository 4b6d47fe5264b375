// The write mix as SQL statements with one binary array per column.
#pragma once

#include "workload/operations.h"
#include "workload/sql_connection.h"

namespace nyala::workload {

struct SqlWrite {
  std::string sql;
  std::vector<std::string> parameters;
};

/// Returns one statement per run of equal kinds, with one row per key. Requires one run per kind.
std::vector<SqlWrite> make_sql_writes(const Dataset& dataset, const Schema& schema,
                                      std::span<const Event> events);

/// Executes `statements` as one batch, or each in its own transaction and round trip. Returns the
/// last commit timestamp.
Result<Timestamp> execute_sql_writes(SqlConnection& connection,
                                     std::span<const SqlWrite> statements, bool is_one_batch);

/// Returns the number of commits of the session that a conflict has aborted.
Result<uint64_t> read_conflict_count(SqlConnection& connection);

}  // namespace nyala::workload
