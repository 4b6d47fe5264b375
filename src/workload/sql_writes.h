// The write mix as SQL statements with one binary array per column.
#pragma once

#include "workload/operations.h"
#include "workload/sql_connection.h"

namespace nyala::workload {

struct SqlWrite {
  std::string sql;
  std::vector<std::string> parameters;
};

/// Returns one statement per run of equal kinds.
std::vector<SqlWrite> make_sql_writes(const Dataset& dataset, const Schema& schema,
                                      std::span<const Event> events);

/// Executes each statement in its own transaction, and returns the last commit timestamp.
Result<Timestamp> execute_sql_writes(SqlConnection& connection,
                                     std::span<const SqlWrite> statements);

}  // namespace nyala::workload
