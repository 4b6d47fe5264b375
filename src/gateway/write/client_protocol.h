// The messages between a write and its client. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <utils/portal.h>
}

namespace nyala {

/// True if the next message other than Flush is Sync, which ends the transaction. Call it during
/// Execute. It waits for that message, because the client gets no reply before it sends one.
bool is_sync_next();

/// Sends all of `results`, which can be read again afterwards.
void send_results(Tuplestorestate* results, TupleDesc descriptor, DestReceiver* destination);

/// Raises the error that sending `results` to the client of `portal` would raise, such as for a
/// character that client_encoding lacks. Sends nothing. `results` may be null.
void check_output_conversion(Portal portal, Tuplestorestate* results);

}  // namespace nyala
