# DDL without effect disconnects readers of other gateways

**Found by** the review of the fixes of locks.

**Symptom.** `CREATE INDEX IF NOT EXISTS` and a copy in one transaction took 3 s, and closed the open readers of that table on other gateways.

**Cause.** Its [change without effect](idempotent-alter-does-not-lock-out-writers.md) set the history window, which they replayed as `ALTER TABLE`.

**Fix.** It sets the indexed columns instead, which no gateway replays.

**Test.** `tests/sql/ddl/test_locks_between_gateways.py`.
