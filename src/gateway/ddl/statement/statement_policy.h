// The allow-list of utility statements. A statement that is not known to be safe is rejected,
// because PostgreSQL would accept many that Nyala cannot honor. Requires C++ mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

enum class StatementScope {
  /// Affects only the session or its temporary objects, and runs as in PostgreSQL.
  kSession,
  /// Changes the catalog that all gateways share.
  kCluster,
};

/// Throws SQLSTATE 0A000 for a statement that is not supported.
StatementScope classify_statement(Node* statement);

/// The hook step for a replayed statement that names temporary schemas, as version 0.3.0 logged
/// them. It omits a statement that names no other schema, and removes them from a REVOKE on the
/// objects of schemas. Requires PostgreSQL mode.
void omit_temporary_schemas(const UtilityCall& call, NextStep<UtilityCall> run_next);

/// Waits for the transactions that now use a relation which `statement` will change. Unlike the
/// lock request itself, this does not make new queries wait behind a long scan. A replay ends the
/// transactions for which it waits, and so waits only for those whose locks conflict with its own.
void wait_for_table_users(Node* statement);

/// Call it after a statement that has changed nothing, as with IF EXISTS. Waits until the earlier
/// DDL that it relied on is in force, or throws SQLSTATE 40003.
void wait_for_earlier_ddl(Node* statement);

/// False if the lock excludes only DDL that takes its own, or concerns only temporary relations.
bool needs_cluster_lock(const LockStmt* statement);

}  // namespace nyala
