// Chooses the snapshot that a statement reads.
//
// Statements share a snapshot exactly if they share PostgreSQL's: a statement and its STABLE
// functions do, and so does a transaction above READ COMMITTED. It is nyala.snapshot_timestamp if
// that is set, and otherwise the latest. It is taken by the first scan that needs it, when a cursor
// is opened, or at the first query of a transaction block above READ COMMITTED. With
// nyala.max_staleness, a query that only reads may take an earlier one.
//
// A snapshot is leased only for the tables that have been used or locked under it.
//
// A statement is identified by its EState. Requires C++ mode unless stated.
#pragma once

#include <optional>
#include <string>

#include "client/scan.h"
#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Hook steps, which require PostgreSQL mode.
void prepare_query_snapshot(const ExecutorStartCall& call, NextStep<ExecutorStartCall> run_next);
/// Fails a historical read whose functions may have seen DDL from after its start.
void recheck_catalog_dependency(const ExecutorRunCall& call, NextStep<ExecutorRunCall> run_next);
/// Fails a plan if a function that the planner has evaluated for a policy or a view may have read
/// the transaction's writes at a chosen snapshot. See pending_access.h.
PlannedStmt* check_planning_reads(const PlannerCall& call, NextPlanner plan_next);
/// Declares that statements nested in the current context can share the snapshot of `query`.
void set_query_scope(EState* query, bool is_incremental);
/// PL/pgSQL calls functions from simple expressions, outside any statement. The statements of a
/// STABLE function must share a snapshot there too.
bool needs_function_scope(Oid function_id);
void set_function_scope();
/// Applies check_historical_function if the running statement is a historical read. A plan has no
/// trace of the functions that the planner has evaluated, so choosing a timestamp discards all
/// plans.
void check_snapshot_function(Oid function_id);
/// The same for check_historical_types.
void check_snapshot_types(Query* query);
/// The same for check_historical_catalog. `permissions` are those of a query or of COPY.
void check_snapshot_catalogs(const List* permissions);

/// True if nyala.snapshot_timestamp is set, or a change scan is evaluating a policy.
bool has_requested_timestamp();

/// Declares that `planned` can call a function that runs queries. Requires PostgreSQL mode.
void mark_nested_statements(PlannedStmt* planned);

/// Makes the session's SPI queries share a snapshot whenever they share PostgreSQL's. No hook
/// reports the call of a built-in function that runs such queries from a PL/pgSQL expression.
void enable_spi_snapshot_borrowing();

/// Makes the STABLE functions that a utility statement calls in the current context share a
/// snapshot. Like a query, the statement takes the transaction's snapshot and leases it for the
/// locked tables.
void set_utility_scope();

/// Declares a scan while the plan is initialized. `is_parameterized` means that it may be repeated
/// with other parameter values, and so read other tablets.
void register_scan(EState* statement, const TableHandle& table, bool is_parameterized);
/// Makes the statement's snapshot cover `table`, which it need not scan.
void register_written_table(EState* statement, const TableHandle& table);
/// Makes the statement's snapshot cover the rows that the transaction has updated, too.
void register_updated_rows(EState* statement);

/// Returns the snapshot for a registered scan. Returns nothing if that is the statement's only
/// scan: it then reads the latest snapshot, which saves a round trip, and must call
/// adopt_scan_timestamp before it returns a row.
std::optional<Snapshot> get_scan_snapshot(EState* statement);
/// The same for a reader that needs the snapshot in advance, and leased.
Snapshot get_leased_snapshot(EState* statement);
void adopt_scan_timestamp(EState* statement, Timestamp timestamp);
/// Returns the timestamp of the statement's scans, or 0 before the first.
Timestamp find_statement_timestamp(EState* statement);

/// Completes the options of a registered scan, after get_scan_snapshot.
void set_snapshot_options(EState* statement, ScanOptions& options);
/// Returns a sentence for the kSnapshotTooOld error of a registered scan, or an empty string.
std::string explain_expired_snapshot(EState* statement);

/// Leases the transaction's snapshot, if it has one, for the tables that it has locked.
void lease_locked_tables();
/// Returns the timestamp of the transaction's snapshot, or under READ COMMITTED of the latest, and
/// leases it for all tables until the transaction ends.
Timestamp export_snapshot();
/// Sets the snapshot of a transaction above READ COMMITTED that has run no query. `chooser_id` is
/// the role that may have chosen `timestamp`, or InvalidOid.
void import_snapshot(Timestamp timestamp, Oid chooser_id);
/// True if a client may have chosen the timestamp that export_snapshot returns.
bool has_chosen_snapshot();

/// Returns the transaction's snapshot, taking it if necessary, or nothing under READ COMMITTED.
std::optional<Snapshot> get_transaction_snapshot();

}  // namespace nyala
