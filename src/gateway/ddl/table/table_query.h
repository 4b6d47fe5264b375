// Runs queries on behalf of DDL.
#pragma once

#include <string>

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Runs the SELECT `sql` of one table without privilege checks, row security or
/// nyala.snapshot_timestamp, and returns its row count. It runs as the table's owner, whose
/// functions the planner may call. Requires C++ mode.
uint64_t run_table_query(Oid relation_id, const std::string& sql, DestReceiver* destination,
                         QueryEnvironment* environment = nullptr);

/// True if `condition`, in which the table is relation 1, holds for one of its rows. The same
/// exemptions apply, but it runs as the current user, with the session's search_path. Requires C++
/// mode.
bool has_matching_row(Oid relation_id, Expr* condition);

/// Rewrites, plans and runs a copy of the SELECT `query`, with the text and parameters of `call`.
/// Requires PostgreSQL mode.
void run_analyzed_query(const Query* query, const UtilityCall& call, DestReceiver* destination);

}  // namespace nyala
