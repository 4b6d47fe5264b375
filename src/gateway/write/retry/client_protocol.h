// The messages between a write and its client. Requires PostgreSQL mode.
#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/postgres.h"

extern "C" {
#include <utils/portal.h>
}

namespace nyala {

/// The step before a commit. It makes an error of the commit at a Sync message replace the
/// completion of the last statement, if that has not been sent. Drivers expect an error to belong
/// to a statement.
void record_commit_start();
/// Call it once, after the authentication.
void intercept_replies();
/// Call it before a statement runs. Acquires the session's statement
/// slot until the next ReadyForQuery. Does nothing without a client. See acquire_statement_slot for
/// `query`.
void admit_statement(const void* query = nullptr);

/// True if the next message other than Flush and Close is Sync, which ends the transaction. Call it
/// during Execute. It waits for that message, because the client gets no reply before it sends one.
bool is_sync_next();

/// kStatement is Bind, so the client awaits no reply yet. Parse is not: it discards the unnamed
/// statement before any hook runs, and no rollback restores that.
enum class NextMessage : uint8_t { kStatement, kSync, kOtherOrNone };
/// Call it during Execute. It waits at most 10 ms.
NextMessage poll_next_message();
/// True if Bind, Describe or Execute arrives in that time. Call it after any message.
bool is_statement_message_next();
/// True if `planned` is the whole statement of the current Execute message. Raises no error.
bool is_executed_by_message(const PlannedStmt* planned);

/// Keeps back the output of the COPY that `run_attempt` runs, and sends it only if that returns
/// true. Returns the same.
bool hold_copy_output(absl::FunctionRef<bool()> run_attempt);

/// Sends all of `results`, which can be read again afterwards.
void send_results(Tuplestorestate* results, TupleDesc descriptor, DestReceiver* destination);

/// Raises the error that sending `results` to the client of `portal` would raise, such as for a
/// character that client_encoding lacks. Sends nothing. `results` may be null.
void check_output_conversion(Portal portal, Tuplestorestate* results);

}  // namespace nyala
