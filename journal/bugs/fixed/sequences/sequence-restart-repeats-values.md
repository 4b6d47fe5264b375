# A restarted sequence repeated values

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** While a transaction delayed the replay of `setval(100)` on one gateway, a second gateway returned 101, and the
first later returned 101 too. And a row with an old ID survived `TRUNCATE ... RESTART IDENTITY`.

**Cause:** A restart begins a second counter, which gateways used as soon as they had applied it. A commit followed the
truncation under the older catalog.

**Fix:** A gateway's first block of such a counter is reserved only once the catalog is in force on all gateways. The truncation now
[takes two phases](../ddl/truncate-lags-behind-its-ddl.md), and a commit to its tablets [needs its
DDL](../ddl/blind-write-sees-half-of-ddl-transaction.md).

That alone made the first `nextval` wait until the idle transaction on the other gateway was disconnected, after 3 s. In
PostgreSQL, `setval` waits for no transaction. Its replay now changes only the sequence's ID, under a lock that `nextval`
shares. Each `nextval` reads the latest ID, and a block is valid only for the ID under which it was reserved. So the open
transaction continues with the new values.

A second review had rejected that, because the exclusive lock is what fails an open `INSERT` with an old ID after
`TRUNCATE; setval`. A transaction that also changes a table's tablets, columns or name therefore keeps the lock, as
`ALTER SEQUENCE` does.

**Cost:** That first `nextval` waits as DDL does. The DDL payload has format version 4, which marks a `setval`.

**Test:** `tests/sql/ddl/test_sequence_restarts.py`, `test_restarted_sequence_waits_for_the_previous_counter` in
`tests/sql/gateway/test_lagging_gateway.py`, which now delays the replay with `ALTER SEQUENCE`, and
`test_restarted_identity_meets_no_earlier_value` in `tests/sql/ddl/test_ddl_isolation.py`. See also
[a restart that takes a value itself](restart-with-nextval-repeats-values.md) and
[one that has not committed](uncommitted-restart-repeats-values.md).
