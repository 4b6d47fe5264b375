# Replacing a reporting view fails under writes

**Found by** the review of the fixes of locks.

**Symptom.** A transaction that replaced a `GROUP BY` or join view and read its table always got 40001 beside writers.

**Cause.** The [fix for locked views](replaced-view-does-not-lock-out-writers.md) followed every dependent view.

**Fix.** It follows only a view that passes its writes to the table. The tablets cannot tell such a write from a direct one, so both still conflict.

**Test.** `tests/sql/ddl/test_locks_between_gateways.py`.
