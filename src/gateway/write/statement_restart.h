// Starts the statement of ActivePortal again in a new transaction, from its text. That releases its
// locks, so the gateway can apply another gateway's DDL, and resolves its names anew.
// Requires PostgreSQL mode, and a statement that is the first of its transaction.
#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/postgres.h"

namespace nyala {

/// Calls `run_statement`, while the output is held. If that fails because of concurrent DDL, and
/// has neither committed nor sent anything, replaces the transaction and returns the error's
/// message. The statement's plan and executor state then no longer exist. Returns null on success.
const char* run_or_roll_back(DestReceiver* destination, absl::FunctionRef<void()> run_statement);

/// After a rollback, gives `query` a new plan and executor state.
void restart_executor(QueryDesc* query);
/// After a rollback, returns the utility statement to run.
PlannedStmt* restart_utility();

}  // namespace nyala
