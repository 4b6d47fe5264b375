// Ends a transaction that blocks the replay of the DDL log. A running statement fails with SQLSTATE
// 40001, and an idle session ends with it. The backend itself decides, because that error must not
// reach a transaction whose commit may have taken effect. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Call it last, so that these hooks enclose all others.
void install_replay_conflict_hooks();

/// Does nothing if the backend has begun to commit `transaction_id`, or has ended it.
void send_replay_conflict(int pid, LocalTransactionId transaction_id);

}  // namespace nyala
