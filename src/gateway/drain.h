// After SIGTERM, the postmaster accepts no connection and waits for every session to end, which a
// pool's never do. So a draining gateway also closes each session that begins new work, and stops
// once no statement or transaction is left.
#pragma once

namespace nyala {

/// Returns true if the postmaster is stopping. Only the status worker calls it.
bool update_drain_state();
/// Closes the session if its transaction began during the drain. Call it only for the first
/// statement after ReadyForQuery. Requires PostgreSQL mode.
void reject_work_during_drain();
/// Closes all sessions.
void stop_postmaster();

}  // namespace nyala
