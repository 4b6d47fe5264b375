// Keeps statements and logins from running under a catalog that is older than acknowledged DDL.
//
// DDL waits for this gateway unless the masters have evicted it, which it cannot know by itself. So
// a statement needs a confirmation of the gateway's generation that was requested after the
// statement began. Its own read of the latest snapshot or its commit is one. Any other statement,
// even one that fails, asks one tablet, or else the masters. See journal/design/gateway-fence.md.
#pragma once

#include <cstdint>

#include "common/ids.h"
#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Hook steps, which require PostgreSQL mode.
void confirm_login();
/// Must precede the rows that deferred writes return. Requires PostgreSQL mode.
void confirm_deferred_results();
/// Must precede an effect that no rollback undoes. Requires PostgreSQL mode.
void confirm_before_side_effect();
/// Makes the session confirm the catalog before it sends an error that can depend on it.
void confirm_later_errors();
void begin_query_check(const ExecutorStartCall& call);
void confirm_query_results(const ExecutorRunCall& call, NextStep<ExecutorRunCall> run_next);
void confirm_utility_statement(const UtilityCall& call);
/// Does nothing unless the protocol's FunctionCall message calls the function. That message reaches
/// no other hook.
void confirm_function_call_message(Oid function_id);
/// The step for the end of a transaction. Raises no error.
void end_statement_check();

/// True if a login would pass its check within `timeout`. Requires C++ mode and a new transaction.
bool can_confirm_catalog(Duration timeout);

/// Declares that tablets have applied rows of the statement, whose error must therefore reach the
/// client. Raises no error.
void mark_statement_confirmed();

/// Implements ClientOptions::get_gateway_generation. Raises no error.
uint64_t get_statement_generation();

}  // namespace nyala
