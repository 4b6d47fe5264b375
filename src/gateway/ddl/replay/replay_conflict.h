// Ends a transaction that blocks the replay of the DDL log. A running statement fails with SQLSTATE
// 40001, and an idle session ends with it. The backend itself decides, because that error must not
// reach a transaction whose commit may have taken effect. Requires PostgreSQL mode.
#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/postgres.h"

namespace nyala {

/// The hook step that lets a new session receive conflicts.
void accept_replay_conflicts();
/// The hook step that gives the cancellation of `run_statement` by a conflict its SQLSTATE.
void convert_replay_conflict(absl::FunctionRef<void()> run_statement);

/// Does nothing if the backend has begun to commit `transaction_id`, or has ended it.
void send_replay_conflict(int pid, LocalTransactionId transaction_id);

}  // namespace nyala
