// Connects the buffered DDL and writes of a backend to PostgreSQL's transactions and savepoints.
#pragma once

namespace nyala {

/// A commit first appends the transaction's DDL to the masters' log and then sends its writes.
void install_transaction_callbacks();

}  // namespace nyala
