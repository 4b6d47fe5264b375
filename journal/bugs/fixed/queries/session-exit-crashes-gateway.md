# A session that ended within a function call crashed the gateway

**Found by.** The independent review of the code.

**How it showed.** A client disconnected, or was terminated, during a query that calls a STABLE function. The backend
died of SIGSEGV in `exit`, and the gateway closed all sessions.

**Cause.** A FATAL error unwinds nothing, so a global list still held leases when the backend deleted its client. Their
destructors then used the deleted `LeaseThread`.

**Fix.** A lease may outlive its `LeaseThread`, which has released it by then. Clearing that one list would have left
every other owner of a lease with the same hazard. The constructor also restores the signal mask if the thread cannot
start.

**Cost.** None.

**Test.** `tests/sql/gateway/test_backend_exit.py`, for SELECT, UPDATE and COPY.
