// Reads a table on behalf of its DDL, which must see every row. Requires C++ mode.
#pragma once

#include <string>

#include "gateway/postgres.h"

namespace nyala {

/// Runs the SELECT `sql` of one table without privilege checks, row security or
/// nyala.snapshot_timestamp, and returns its row count. It runs as the table's owner, whose
/// functions the planner may call.
uint64_t run_table_query(Oid relation_id, const std::string& sql, DestReceiver* destination);

}  // namespace nyala
