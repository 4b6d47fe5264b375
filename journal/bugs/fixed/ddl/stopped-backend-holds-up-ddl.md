# A stopped backend holds up other gateways' DDL

**Found by** the independent review of [the DDL queue](short-ddl-starves-migrations.md), which caused it.

**Symptom.** While a backend with uncommitted DDL was stopped by SIGSTOP, DDL on other gateways waited without limit.

**Cause.** The watchdog renewed the claim of every backend that did not report a wait for its client, a lock or a timer.

**Fix.** A backend whose CPU time has not changed for 1 s counts as idle too, and loses its claim 1 s later. One that waits for the cluster keeps it, because it polls for interrupts about ten times a second or more.

**Cost.** The other DDL is then logged, but [its statement still waits for the replay](../../open/limits-of-table-locks.md), as before the queue.
A migration that is blocked for 2 s, as by its disk, can get 40001 beside DDL of another gateway, as it did before the queue.
A backend that loops without end, or whose other thread still renews a lease, counts as working: `lock_timeout` bounds that wait.

**Test.** `tests/sql/ddl/test_stopped_ddl_backend.py`.
