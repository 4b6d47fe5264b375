// Connects the buffered DDL and writes of a backend to PostgreSQL's transactions and savepoints.
#pragma once

namespace nyala {

/// A commit checks for conflicts, appends the DDL to the masters' log and then sends the writes.
void install_transaction_callbacks();

/// Ignores cancellation and statement_timeout until the transaction ends. Call it once the cluster
/// has all of the transaction's changes, when such an error would falsely imply a rollback.
void ignore_cancellation();

}  // namespace nyala
