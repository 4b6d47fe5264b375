// Connects the buffered DDL and writes of a backend to PostgreSQL's transactions and savepoints.
#pragma once

namespace nyala {

/// A commit checks for conflicts, appends the DDL to the masters' log and then sends the writes.
void install_transaction_callbacks();

}  // namespace nyala
