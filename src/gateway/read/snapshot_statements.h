// pg_export_snapshot, SET TRANSACTION SNAPSHOT and LOCK TABLE, extended to Nyala's snapshots.
//
// An exported identifier is PostgreSQL's, followed by the gateway's ID and the timestamp. So any
// gateway can import it, and the exporting one also imports its catalog snapshot.
#pragma once

#include <string>

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The hook step for the two statements. It passes any other on. Requires PostgreSQL mode.
void run_snapshot_statement(const UtilityCall& call, NextStep<UtilityCall> run_next);

/// Returns the statements that make the planner replace pg_export_snapshot. They must run after
/// those of make_sequence_bootstrap_sql, which define the planner support function.
std::string make_snapshot_bootstrap_sql(const std::string& quoted_library_path);

}  // namespace nyala
