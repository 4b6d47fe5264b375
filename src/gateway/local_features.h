// Restricts the features of PostgreSQL whose state is local to one gateway.
//
// Advisory locks, notifications and transaction IDs have PostgreSQL's meaning if all of their users
// share one gateway. So the primary gateway serves them, and the others reject with SQLSTATE 0A000.
// Functions that would describe or change PostgreSQL's own storage instead of Nyala's are refused
// on every gateway.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The hook steps that reject these features. They require PostgreSQL mode.
void check_local_function(Oid function_id);
void check_notification_statement(const UtilityCall& call);

/// Raises SQLSTATE 54000 if the transaction's notifications might not fit into the queue, which
/// PostgreSQL would notice only after the cluster has committed. Requires PostgreSQL mode.
void check_notification_queue();

}  // namespace nyala
