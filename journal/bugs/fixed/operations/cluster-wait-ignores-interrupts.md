# A wait for the cluster ignored transaction_timeout

**Found by.** The independent review of the code.

**How it showed.** An INSERT that waited for a paused server outlasted `transaction_timeout`, and a long pushed query
ignored a conflict with DDL.

**Cause.** Waits polled only for cancellation and termination.

**Fix.** They also end on `transaction_timeout` and, with `client_connection_check_interval`, on a lost client. Polling
InterruptPending would have failed statements on harmless interrupts. `replay_conflict.cc` already delivers a conflict
with DDL as a cancellation.

**Cost.** None.

**Test.** `tests/sql/read/test_query_limits.py`.
